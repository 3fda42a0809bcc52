"""Nothing that a forest's worker supplies runs code on the driver."""

import json
import os
import pickle
import sys
from collections import Counter
from fractions import Fraction

import fsspec
import numpy
import pyarrow
import pytest
from drawn_forests import nodes_of, on_threads
from fitted_models import FEATURES, sales

import muster
from muster._forest import files, plain, shifts, table
from muster._forest.compressed import Compressed
from muster._forest.front import Part
from muster._lake import Piece
from muster._lake.listing import files_in
from muster._run import attempts, inert, storage
from muster._storage import LostError
from muster.sklearn import RandomForestClassifier, RandomForestRegressor

CELLS = numpy.arange(24.0).reshape(4, 6)
VALUES = [
    [None, True, 1 << 70, -0.0, float("inf"), "\ud800é", b"\0", Fraction(1, 3)],
    ("list", ["tuple"], (), {1}, frozenset({(1, 2)}), {(1, "a"): [2], "": None}, Counter({3: 4})),
    [CELLS, CELLS.T, CELLS[::2, 1::2], CELLS[:0], numpy.array(3, "i1"), numpy.array(["ash", "é"]), CELLS > 3],
    [numpy.float32(0.1), numpy.float64(2), numpy.str_("a"), numpy.True_, numpy.dtype("M8[us]"), numpy.dtype(object)],
    [numpy.array(["2027-01-01"], "M8[D]"), numpy.array([["a", None], [1, 2.0]], object)],
    Compressed([Part(1, 2, b"", None), pyarrow.array(["a", None, "c"], pyarrow.large_string())[1:]]),
    pyarrow.schema([pyarrow.field("at", pyarrow.timestamp("us", "UTC"), metadata={"a": "b"})]),
]


@pytest.mark.parametrize("value", VALUES, ids=range(len(VALUES)))
def test_a_value_comes_back_with_its_types(value):
    def shown(own):
        if isinstance(own, (list, tuple)):
            return type(own), list(map(shown, own))
        return type(own), own.to_pylist() if isinstance(own, pyarrow.Array) else repr(own)

    assert shown(plain.loads(plain.dumps(value))) == shown(value)


@pytest.mark.parametrize(
    "head",
    [
        ["record", "os", "system", "true"],
        ["record", "muster._forest.shelf", "Path", "a"],
        ["record", "muster._forest.shelf", "StorageShelf", "a"],
        ["record", "muster._forest.shelf", "Place", "a"],
        ["array", "O", [1], "C", [0, 8]],
    ],
)
def test_it_builds_nothing_else(head):
    text = json.dumps(head).encode()
    with pytest.raises(ValueError, match=r"not plain data|OBJECT"):
        plain.loads(plain.MAGIC + len(text).to_bytes(8, "little") + text + bytes(8))


class Trap:
    """Its pickle makes a folder."""

    def __init__(self, path):
        self.path = str(path)

    def __reduce__(self):
        return os.mkdir, (self.path,)


def fit(night, growth, source=None):
    forest = RandomForestClassifier(2, growth=growth, random_state=0, run=night, oob_score=True)
    return forest.fit(*((source, "size") if source else (sales(300), sales(300)["size"])), features=FEATURES)


@pytest.mark.filterwarnings("ignore:every tree drew")
@pytest.mark.parametrize("has_storage", [False, True])
def test_the_driver_unpickles_no_class_or_function(cluster, tmp_path, monkeypatch, growth, has_storage):
    """Its workers are processes, so every unpickling here is the driver's."""
    sales(300).to_parquet(source := tmp_path / "sales")
    expected, loaded = fit(None, growth, source), []
    score = expected.score(source, "size")
    monkeypatch.setattr("muster.sklearn._training._MOST_CELLS_FOR_THREAD", 0)
    with muster.Run(tmp_path.name, 1, cluster=cluster.nodes, storage=tmp_path if has_storage else None) as night:
        for name in "load", "loads":
            monkeypatch.setattr(pickle, name, lambda *arguments, **_: loaded.append(arguments))
        model = fit(night, growth, source)
        assert model.score(source, "size") == score
        assert model.predict_to(source, tmp_path / "scores", keep="id") == 300
    assert (nodes_of(model), model.oob_score_, loaded) == (nodes_of(expected), expected.oob_score_, [])
    assert vars(model.estimators_[0]).keys() == vars(expected.estimators_[0]).keys()


@pytest.mark.parametrize("growth", ["trees", "levels"])
@pytest.mark.parametrize("place", ["outcome", "result", "error", "value"])
def test_a_workers_pickle_is_refused(run, tmp_path, monkeypatch, growth, place):
    trap, make = pickle.dumps(Trap(tmp_path / "ran")), attempts.Attempts.make

    def forged(own, *arguments):
        outcome = make(own, *arguments).outcome._replace(pickled=[trap])
        if place == "outcome":
            return attempts.Made(outcome._replace(printed=Trap(tmp_path / "ran")), {})
        return attempts.Made(outcome._replace(traceback="Error: forged" if place == "error" else None), {})

    if place == "value":
        dumps = plain.dumps
        monkeypatch.setattr(plain, "dumps", lambda own: trap if is_tree(own) else dumps(own))
    else:
        monkeypatch.setattr(attempts.Attempts, "make", forged)
        monkeypatch.setattr(shifts.Shift, "wait_for", lambda *_: None)
    with pytest.raises(Exception, match=r"plain data|forged"), on_threads() as night:
        RandomForestRegressor(1, growth=growth, run=night).fit(CELLS, CELLS[:, 0])
    assert not (tmp_path / "ran").exists()


def is_tree(value):
    return isinstance(value, table.Tree) or (isinstance(value, list) and isinstance(value[0], bytes))


@pytest.mark.parametrize(
    ("error", "kind"),
    [
        (LostError("it is gone"), LostError),
        (OSError(5, "it is gone"), OSError),
        (muster.DidNotHappenError(muster.Status.FULL, "it is gone"), muster.DidNotHappenError),
        (pyarrow.ArrowInvalid("it is gone"), ValueError),
        (KeyError(Trap("it is gone")), RuntimeError),
    ],
)
def test_an_error_keeps_its_class_or_the_built_in_one_above_it(error, kind):
    found = inert.error_in(pickle.dumps(error), "Traceback:\nSomeError: it is gone\n")
    assert (type(found), "it is gone" in str(found)) == (kind, True)
    assert getattr(found, "status", None) is getattr(error, "status", None)


@pytest.mark.parametrize(("column", "value"), [(0, 6), (3, 0), (3, 1 << 20)])
def test_a_tree_that_leads_outside_itself_is_refused(monkeypatch, column, value):
    def spoilt(*arguments, grow=table.Table.grow):
        (tree := grow(*arguments)).splits[0, column] = value
        return tree

    monkeypatch.setattr(table.Table, "grow", spoilt)
    with pytest.raises(ValueError, match="names a node or a feature that does not exist"):
        RandomForestRegressor(1, growth="levels", bootstrap=False).fit(CELLS, CELLS[:, 0]).predict(CELLS)


def test_the_driver_opens_no_url_of_a_kind_that_only_a_worker_has_named(run, monkeypatch):
    class Trapped(fsspec.AbstractFileSystem):
        def __init__(self, **options):
            opened.append(options)

    def forged(own, *arguments, make=attempts.Attempts.make):
        folder = f"trapped://a/muster-{storage.mark_of(own._board.client)}"
        own._board.data.set("a-1", [1, folder, 0])
        own._board.leftovers.set("a", [0, folder, []])
        outcome = make(own, *arguments).outcome
        return attempts.Made(outcome._replace(pickled=[["a", 1]], storage=folder, attempt="a"), {})

    opened = []
    monkeypatch.setitem(sys.modules["fsspec.registry"]._registry, "trapped", Trapped)
    monkeypatch.setattr(attempts.Attempts, "make", forged)
    with on_threads() as night, pytest.raises(LostError, match="a-1-a is missing"):
        RandomForestRegressor(1, growth="trees", run=night).fit(CELLS, CELLS[:, 0])
    assert not opened


def test_nor_a_file_that_is_not_the_tables(tmp_path, monkeypatch):
    def forged(desk, own, pieces, count=files._count):
        return count(desk, own, [Piece(*files_in(tmp_path / "other"))])

    for name in "sales", "other":
        sales(50).to_parquet(tmp_path / name)
    monkeypatch.setattr(files, "_count", forged)
    with pytest.raises(ValueError, match="not the table's"):
        fit(None, "trees", tmp_path / "sales")
