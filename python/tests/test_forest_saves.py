import copy
import hashlib
import json
import os
import signal
from pathlib import Path

import fsspec
import numpy
import pandas
import pytest
from conftest import python
from fitted_models import FEATURES, classifier, regressor, sales
from numpy.testing import assert_array_equal
from sklearn.exceptions import NotFittedError

from muster._model import saving
from muster._model.forest import Batch
from muster._model.trees import Tree
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, load

SAVED = Path(__file__).parent / "saved_models"


def assert_same(model, other, rows):
    assert type(other) is type(model)
    assert other.get_params() == model.get_params()
    for name in "classes_", "feature_names_in_", "n_features_in_", "feature_importances_", "growth_", "oob_score_":
        assert_array_equal(getattr(other, name, None), getattr(model, name, None), strict=True)
    for name in "predict", "apply":
        assert_array_equal(getattr(other, name)(rows), getattr(model, name)(rows), strict=True)
    assert_array_equal(other.to_sklearn().predict(rows), model.predict(rows))
    for tree, its in zip(model.estimators_, other.estimators_):
        assert (its.random_state, its.get_depth()) == (tree.random_state, tree.get_depth())
        for name in "nodes", "values":
            assert_array_equal(its.tree_.__getstate__()[name], tree.tree_.__getstate__()[name])


@pytest.fixture(params=["fetched", "left in its file"])
def either_size(request, monkeypatch):
    if request.param != "fetched":
        monkeypatch.setattr(saving, "_MOST_FETCHED_BYTES", 0)


@pytest.mark.parametrize("model", [classifier, regressor])
def test_a_loaded_model_is_the_saved_one(model, tmp_path, either_size):
    path = tmp_path / "new [folder]" / "model"
    model().save(path)
    assert_same(model(), load(path), sales(500, 5))
    first = path.read_bytes()
    load(path).save(path)
    assert path.read_bytes() == first
    assert os.listdir(path.parent) == ["model"]


def test_a_model_is_saved_over_another_on_s3(s3, either_size):
    for model in classifier(), regressor():
        model.save(f"{s3}/model")
        assert_same(model, load(f"{s3}/model"), sales(500, 5))
    assert len(fsspec.filesystem("s3").find(s3)) == 1


@pytest.mark.parametrize(
    "classes",
    [
        numpy.array([False, True]),
        numpy.array([3, 2**64 - 1], "u8"),
        numpy.array([1, 5], "f4"),
        numpy.array(["é\n", "b"]),
        numpy.array(["a", "b"], object),
        numpy.array(["2027-01-01", "2027-01-02"], "M8[D]"),
        numpy.array([1, 2], "m8[ns]"),
    ],
    ids=lambda classes: classes.dtype.name,
)
def test_classes_and_parameters_keep_their_types(classes, tmp_path):
    X, weights = numpy.arange(80.0)[:, None], {classes[0]: numpy.float32(2)} if classes.dtype.kind not in "mM" else None
    model = RandomForestClassifier(numpy.int64(30), max_samples=1.0, oob_score=True, class_weight=weights)
    model.fit(X, classes.repeat(40)).save(tmp_path / "model")
    assert_same(model, load(tmp_path / "model"), X)
    assert isinstance(load(tmp_path / "model").max_samples, float)


def test_labels_that_are_numpys_strings_of_any_length_are_saved(tmp_path):
    X, y = numpy.arange(80.0)[:, None], numpy.array(["é", "oak"], numpy.dtypes.StringDType()).repeat(40)
    RandomForestClassifier(5, bootstrap=False).fit(X, y).save(tmp_path / "model")
    assert load(tmp_path / "model").predict(X).tolist() == y.tolist()


def test_a_subclass_with_parameters_of_its_own_is_saved_as_the_class_that_it_extends(tmp_path):
    class Stumps(RandomForestRegressor):
        def __init__(self, note="mine"):
            super().__init__(3, max_depth=1)
            self.note = note

    Stumps().fit([[0], [1]], [0, 1]).save(tmp_path / "model")
    assert load(tmp_path / "model").get_params() == RandomForestRegressor(3, max_depth=1).get_params()


@pytest.mark.parametrize("cause", ["a foreign tree", "a head that cannot be read", "a damaged write"])
def test_a_model_that_would_not_load_replaces_no_other(tmp_path, monkeypatch, cause):
    classifier().save(tmp_path / "model")
    model, parts_of = RandomForestRegressor(2).fit([[0], [1]], [0, 1]), saving._parts_of
    with monkeypatch.context() as patch:
        if cause == "a foreign tree":
            model.estimators_ = RandomForestRegressor(2, bootstrap=False).fit([[0, 0], [0, 1]], [0, 1]).estimators_
        elif cause == "a damaged write":
            patch.setattr(saving, "_parts_of", lambda *own: (part[:-1] + b"?" for part in parts_of(*own)))
        else:
            model = classifier(1)
            patch.setattr(saving, "array_as_json", lambda _: {"dtype": "<U1", "values": [["a"], []]})
        with pytest.raises(ValueError, match=r"does not exist|could not be loaded again"):
            model.save(tmp_path / "model")
    assert os.listdir(tmp_path) == ["model"]
    assert_same(classifier(), load(tmp_path / "model"), sales(50))


def test_parameters_that_are_code_are_left_out(tmp_path):
    X = numpy.arange(80.0)[:, None]
    model = RandomForestRegressor(30, random_state=numpy.random.RandomState(0), oob_score=lambda *_: numpy.nan)
    model.fit(X, X[:, 0]).save(tmp_path / "model")
    assert_same(model.set_params(random_state=None, oob_score=True), load(tmp_path / "model"), X)


def test_each_batch_keeps_its_own_orders(tmp_path):
    first, second, new = classifier(), copy.copy(classifier(1)), sales(300, 5)
    (ranks,) = second._batches[0].categories.values()
    second._batches = [Batch(8, {1: ranks._replace(columns=ranks.columns[::-1])})]
    second._take(copy.deepcopy(second.estimators_), second._batches)
    both = copy.copy(first)
    both._take(copy.deepcopy(first.estimators_ + second.estimators_), first._batches + second._batches)
    both.save(tmp_path / "model")
    new.to_parquet(tmp_path / "new")
    load(tmp_path / "model").predict_to(tmp_path / "new", tmp_path / "out")
    expected = (first.predict_proba(new) + second.predict_proba(new)) / 2
    numpy.testing.assert_allclose(load(tmp_path / "model").predict_proba(new), expected)
    numpy.testing.assert_allclose(pandas.read_parquet(tmp_path / "out").iloc[:, 1:], expected)


@pytest.mark.parametrize("name", ["classifier", "regressor"])
def test_version_1_of_the_format_is_read(name):
    """These files are stored data. Never write them again."""
    model, expected = load(SAVED / f"{name}-1.muster"), json.loads((SAVED / "expected-1.json").read_text())
    rows = pandas.DataFrame(expected["rows"])
    assert list(model.feature_names_in_) == FEATURES
    assert model.get_params().items() >= {"max_depth": 3, "random_state": 7}.items()
    for each in model, model.to_sklearn():
        assert each.predict(rows).tolist() == expected[name]["predict"]
    assert model.apply(rows).tolist() == expected[name]["apply"]
    assert model.feature_importances_.tolist() == pytest.approx(expected[name]["importances"])
    if name == "classifier":
        assert model.predict_proba(rows).tolist() == expected[name]["predict_proba"]
        assert model.class_weight == {"large": 2}


def test_no_cut_or_changed_file_is_loaded(tmp_path, either_size):
    whole, path = (SAVED / "classifier-1.muster").read_bytes(), tmp_path / "model"
    for place in [*range(0, len(whole), 7), *range(20), *range(len(whole) - 60, len(whole))]:
        for bad in whole[:place], whole[:place] + bytes([whole[place] ^ 4]) + whole[place + 1 :], whole + b"\0":
            path.write_bytes(bad)
            with pytest.raises(ValueError, match=r"model: it (is damaged|has been cut|is not a model|has version)"):
                load(path)


def test_a_tree_that_leads_outside_itself_is_refused():
    state = classifier().estimators_[0].tree_.__getstate__()
    for name, bad in ("left_child", 0), ("left_child", -2), ("right_child", state["node_count"]), ("feature", 3):
        nodes = state["nodes"].copy()
        nodes[name][0] = bad
        with pytest.raises(ValueError, match="does not exist"):
            Tree.from_bytes(Tree(0, 1, nodes, state["values"][:, 0]).to_bytes(), 3, 3)


def test_a_large_model_notices_that_its_file_has_been_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(saving, "_MOST_FETCHED_BYTES", 0)
    classifier().save(tmp_path / "model")
    model = load(tmp_path / "model")
    classifier(1).save(tmp_path / "model")
    with pytest.raises(ValueError, match="model: it has changed since the model was loaded"):
        model.predict(sales(5))


@pytest.mark.parametrize("place", ["tmp_path", pytest.param("s3", marks=pytest.mark.slow)])
def test_a_failed_save_leaves_the_earlier_model(place, request, monkeypatch):
    folder = request.getfixturevalue(place)
    classifier().save(f"{folder}/model")
    before = signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job ignores it.
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, before))
    with monkeypatch.context() as patch:
        patch.setattr(Tree, "to_bytes", lambda _: signal.raise_signal(signal.SIGINT))
        with pytest.raises(KeyboardInterrupt):
            regressor().save(f"{folder}/model")
    assert_same(classifier(), load(f"{folder}/model"), sales(50))
    files, path = fsspec.url_to_fs(str(folder))
    assert len(files.find(path)) == 1


def failing(monkeypatch, method, errors):
    system = fsspec.get_filesystem_class("memory")
    original = getattr(system, method)

    def call(*arguments, **keywords):
        if errors:
            raise errors.pop()
        return original(*arguments, **keywords)

    monkeypatch.setattr(system, method, call)
    return errors


@pytest.mark.parametrize("method", ["info", "_open", "mv", "cat_file"])
def test_saving_and_loading_outlast_a_short_outage(monkeypatch, tmp_path, either_size, method):
    url, errors = f"memory://{tmp_path}/model", failing(monkeypatch, method, [OSError("it is away")] * 2)
    classifier().save(url)
    assert_same(classifier(), load(url), sales(50))
    assert (errors, len(fsspec.filesystem("memory").find(str(tmp_path)))) == ([], 1)


def test_a_save_that_is_forbidden_fails_at_once(monkeypatch):
    failing(monkeypatch, "_open", [PermissionError("no such key")] * 2)
    with pytest.raises(PermissionError, match="memory://lake/model: no such key"):
        classifier().save("memory://lake/model")


def test_a_killed_save_leaves_the_earlier_model(tmp_path):
    classifier().save(tmp_path / "model")
    digest = hashlib.sha256((tmp_path / "model").read_bytes()).digest()
    program = """
import os, sys, muster.sklearn, muster._model.trees
muster._model.trees.Tree.to_bytes = lambda _: os.kill(os.getpid(), 9)
muster.sklearn.load(sys.argv[1]).save(sys.argv[1])
"""
    with python("-c", program, tmp_path / "model") as saver:
        assert saver.wait() == -signal.SIGKILL
    assert hashlib.sha256((tmp_path / "model").read_bytes()).digest() == digest


def test_bad_places_are_named(tmp_path):
    with pytest.raises(FileNotFoundError, match="nowhere does not exist"):
        load(tmp_path / "nowhere")
    for call in load, classifier().save:
        with pytest.raises(ValueError, match=f"{tmp_path.name}: it is a folder"):
            call(tmp_path)
        with pytest.raises(ValueError, match="must be a path or an fsspec URL, not None"):
            call(None)
    with pytest.raises(NotFittedError):
        RandomForestClassifier().save(tmp_path / "model")
    with pytest.raises(TypeError, match=r"run must be a muster\.Run"):
        load(SAVED / "regressor-1.muster", run="night")
    assert not os.listdir(tmp_path)
