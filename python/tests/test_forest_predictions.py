import copy
import os
import pickle
import subprocess
import sys
from functools import partial

import numpy
import pandas
import pyarrow
import pytest
from fitted_models import classifier, regressor, sales
from numpy.testing import assert_array_equal

from muster._model import forest
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, _serving, _trees, load


def rows(count, seed):
    random = numpy.random.default_rng(seed)
    X = random.normal(size=(count, 6)).astype(numpy.float32) * [1, 1e-40, 1e30, 1, 1, 1]
    X[:, 3] = X[:, 3].round()
    y = X[:, 0] + X[:, 1] * 1e40 + X[:, 2] / 1e30 + X[:, 3]
    X[:, 3 + (seed == 0) :][random.random((count, 3 - (seed == 0))) < 0.3] = numpy.nan  # Training saw fewer gaps.
    return X.astype(numpy.float32), y


@pytest.mark.parametrize("growth", ["trees", "levels"])
@pytest.mark.parametrize("classes", [0, 1, 2, 7])
def test_predictions_and_leaves_are_scikit_learns_bit_for_bit(growth, classes, monkeypatch):
    monkeypatch.setattr(forest, "MOST_GROVE_BYTES", 50_000)
    (X, y), method = rows(1500, 0), "predict_proba" if classes else "predict"
    kind = RandomForestClassifier if classes else RandomForestRegressor
    model = kind(9, growth=growth, random_state=0).fit(X, y.argsort().argsort() * classes // len(y) if classes else y)
    plain, new = model.to_sklearn(), rows(20_000, 1)[0]
    for tree in plain.estimators_:  # Cells on either side of each threshold.
        splits = numpy.flatnonzero((tree.tree_.feature >= 0) & numpy.isfinite(tree.tree_.threshold))
        near = tree.tree_.threshold[splits].astype(numpy.float32)
        for cells in near, numpy.nextafter(near, numpy.float32("inf")), numpy.nextafter(near, -numpy.float32("inf")):
            new[
                numpy.random.default_rng(len(cells)).integers(len(new), size=len(cells)), tree.tree_.feature[splits]
            ] = cells
    for model.n_jobs, stamped in (None, 0), (None, 10**9), (3, 10**9):  # By the trees themselves, and packed.
        monkeypatch.setattr(_serving, "_NODES_STAMPED_IN_A_WALK", stamped)
        for given in new, numpy.asfortranarray(new), new[::-2], new[:1], new[:5].tolist():
            for name in {method, "predict", "apply"}:
                assert_array_equal(getattr(model, name)(given), getattr(plain, name)(given), strict=True)


@pytest.mark.parametrize("model", [classifier, regressor])
def test_a_frame_with_categories_gets_the_plain_pipelines_answers(model):
    model, new = model(), sales(3000, 5)
    plain = model.to_sklearn()
    assert_array_equal(model.predict(new), plain.predict(new))
    assert_array_equal(model.apply(new), plain[-1].apply(plain[0].transform(new)))
    price, *shop, age = plain[-1].feature_importances_  # The shop has further columns.
    assert model.feature_importances_ == pytest.approx([price, sum(shop), age], rel=1e-14)


def test_predictions_follow_a_change_of_the_trees():
    model, new = pickle.loads(pickle.dumps(regressor())), sales(100, 5)
    before = model.predict(new)
    del model.estimators_[3:]
    assert_array_equal(model.predict(new), model.to_sklearn().predict(new))
    assert (model.predict(new) != before).any()
    assert (model.fit(new, -new.amount, features=["price"]).predict(new) != before).all()


@pytest.mark.parametrize("growth", ["trees", "levels"])
def test_a_tree_keeps_its_categories_orders_wherever_it_is_put(growth):
    def fit(model, seed):
        return model.fit(sales(500, seed), sales(500, seed).amount, features=["price", "shop"])

    model, new = fit(RandomForestRegressor(2, growth=growth, warm_start=True, random_state=0), 0), sales(100, 5)
    leaves = fit(model.set_params(n_estimators=5), 1).apply(new)
    model.estimators_ = model.estimators_[:0:-1]
    assert_array_equal(pickle.loads(pickle.dumps(model)).apply(new), leaves[:, :0:-1])
    assert_array_equal(model.to_sklearn().predict(new), model.predict(new))
    other = fit(RandomForestRegressor(4, growth=growth), 2).estimators_
    for trees in other, [*model.estimators_, *pickle.loads(pickle.dumps(other))]:
        model.estimators_ = trees
        with pytest.raises(ValueError, match="trees of another forest"):
            model.predict(new)


def test_the_gaps_of_an_arrow_dictionary_are_gaps():
    frame, y = pandas.DataFrame({"x": pandas.Categorical([0.5, 1.5, None] * 30)}), [0, 1, 2] * 30
    for fitted, given in (frame, pyarrow.table(frame)), (pyarrow.table(frame), frame):
        assert RandomForestClassifier(3, random_state=0).fit(fitted, y).predict(given).tolist() == y


def test_lazy_trees_stay_unmade():
    X, y = rows(200, 0)
    model = RandomForestRegressor(3, growth="levels").fit(X, y)
    assert len(model.predict(X)) == len(model.apply(X)) == 200
    assert len(model.feature_importances_) == 6
    assert "data" not in vars(model.estimators_)


def test_importances_make_the_trees_only_once(monkeypatch):
    model = RandomForestRegressor(3, growth="levels").fit(*rows(200, 0))
    model.feature_importances_[:] = 0
    monkeypatch.delattr("muster.sklearn._trees._filled")
    assert model.feature_importances_.sum() == pytest.approx(1)


@pytest.mark.skipif(
    not os.environ.get("MUSTER_PREVIOUS"), reason="MUSTER_PREVIOUS is not set: see scripts/previous-release"
)
def test_a_pickle_of_the_previous_release_predicts_and_can_be_saved(tmp_path):
    program = """
import pickle, sys, numpy, muster.sklearn
X = numpy.random.default_rng(0).random((50, 3))
model = muster.sklearn.RandomForestClassifier(3).fit(X, X[:, 0] > 0.5)
pickle.dump((model, X, model.predict_proba(X)), sys.stdout.buffer)
"""
    environment = {**os.environ, "PYTHONPATH": f"{os.environ['MUSTER_PREVIOUS']}/python/src"}
    model, X, expected = pickle.loads(subprocess.check_output([sys.executable, "-Bc", program], env=environment))
    model.save(tmp_path / "model")
    for each in model, model.to_sklearn(), load(tmp_path / "model"):
        assert_array_equal(each.predict_proba(X), expected)
    assert len(model.set_params(n_estimators=5, warm_start=True).fit(X, X[:, 0] > 0.5).estimators_) == 5


def test_bad_rows_are_refused():
    X, y = rows(200, 0)
    model = RandomForestRegressor(3).fit(X, y)
    for bad, words in (X[:, :5], "expecting 6 features"), (X + numpy.inf, "infinity"), ("lake", "predict_to"):
        with pytest.raises(ValueError, match=words):
            model.predict(bad)
    with pytest.raises(ValueError, match="needs a data frame"):
        copy.copy(classifier()).predict(X[:, :3])


@pytest.mark.parametrize("growth", ["trees", "levels"])
@pytest.mark.parametrize("count", [1, 3000])
def test_a_change_inside_a_tree_counts_at_once(growth, count):
    (X, y), new = rows(300, 0), rows(count, 1)[0]
    model = RandomForestRegressor(3, growth=growth, warm_start=True, random_state=0).fit(X, y)
    tree = model.estimators_[1]
    for step in range(6):
        if step == 3:
            model.set_params(n_estimators=4).fit(X, y)
        change = [partial(tree.tree_.value.fill, 7), partial(tree.tree_.threshold.fill, -9), partial(tree.fit, X, -y)]
        before = model.predict(new).tolist(), model.apply(new).tolist()
        change[step % 3]()
        found = model.predict(new).tolist(), model.apply(new).tolist()
        plain = copy.copy(model)
        plain.estimators_ = list(_trees.snapshot(model.estimators_))  # The model's own stay unmade.
        assert before != found == (plain.to_sklearn().predict(new).tolist(), plain.to_sklearn().apply(new).tolist())


def test_a_change_through_the_list_from_before_a_warm_start_counts():
    X, y = rows(300, 0)
    earlier = (model := RandomForestRegressor(2, warm_start=True).fit(X, y)).estimators_
    before = model.set_params(n_estimators=3).fit(X, y).predict(X)
    earlier[0].tree_.value.fill(7)
    assert before.tolist() != model.predict(X).tolist() == model.to_sklearn().predict(X).tolist()
