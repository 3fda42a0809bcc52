"""The usual parameters mean what they do in scikit-learn."""

import uuid

import numpy
import pandas
import pytest
import sklearn
from sklearn import ensemble
from sklearn.metrics import balanced_accuracy_score, recall_score
from sklearn.tree import DecisionTreeClassifier, DecisionTreeRegressor
from sklearn.utils.fixes import parse_version

import muster
from muster._forest.rows import Lots, tickets_at
from muster.sklearn import RandomForestClassifier, RandomForestRegressor

#: With gaps, the best splits of scikit-learn 1.6 depend on its seed.
GAPS = 0.1 if parse_version(sklearn.__version__) >= parse_version("1.9") else 0


def table(count, classes, seed=0):
    """Each value has a bin of its own, so both growths can make scikit-learn's very splits."""
    random = numpy.random.default_rng(seed)
    X = random.integers(30, size=(count, 4)).astype(float)
    y = X[:, 0] + X[:, 1] * X[:, 2] / 20 + random.normal(0, 6, count)
    X[random.random(count) < GAPS, 1] = numpy.nan
    return X, numpy.digitize(y, numpy.quantile(y, numpy.arange(1, classes) / classes)) if classes else y


def assert_grows_scikit_learns_tree(growth, classes, has_weights, **settings):
    (X, y), settings["random_state"] = table(3000, classes), 0
    weights = numpy.random.default_rng(1).uniform(1, 1.9, 3000) if has_weights else None
    kind, plain = (
        (RandomForestClassifier, DecisionTreeClassifier) if classes else (RandomForestRegressor, DecisionTreeRegressor)
    )
    (own,) = kind(1, bootstrap=False, max_features=None, growth=growth, **settings).fit(X, y, weights).estimators_
    expected = plain(**settings).fit(X, y, weights).tree_
    assert (own.tree_.node_count, own.tree_.max_depth) == (expected.node_count, expected.max_depth)
    assert own.tree_.node_count > 10
    rows = X.astype("f4")
    numpy.testing.assert_allclose(own.tree_.predict(rows), expected.predict(rows), rtol=1e-6)
    numpy.testing.assert_allclose(numpy.sort(own.tree_.impurity), numpy.sort(expected.impurity), rtol=1e-6, atol=1e-9)


@pytest.mark.parametrize("has_weights", [False, True])
@pytest.mark.parametrize(("classes", "fewest"), [(2, 1), (2, 100), (5, 1), (5, 100)])
def test_entropy(growth, classes, fewest, has_weights):
    settings = {"criterion": "entropy", "max_depth": 4, "min_samples_leaf": fewest}
    assert_grows_scikit_learns_tree(growth, classes, has_weights, **settings)


@pytest.mark.parametrize("has_weights", [False, True])
@pytest.mark.parametrize(
    ("classes", "criterion", "least"), [(0, "squared_error", 0.3), (2, "gini", 0.002), (4, "log_loss", 0.005)]
)
def test_min_impurity_decrease(growth, classes, criterion, least, has_weights):
    assert_grows_scikit_learns_tree(growth, classes, has_weights, criterion=criterion, min_impurity_decrease=least)


@pytest.mark.parametrize("classes", [0, 2, 4])
def test_a_row_that_is_drawn_twice_counts_once_towards_the_limits_on_samples(growth, classes):
    random = numpy.random.default_rng(0)
    X, y = random.integers(200, size=(3000, 3)).astype("f4"), random.integers(classes or 50, size=3000)
    X[random.random(X.shape) < 0.1] = numpy.nan
    kind = RandomForestClassifier if classes else RandomForestRegressor
    model = kind(1, min_samples_leaf=10, min_samples_split=30, oob_score=True, growth=growth, random_state=0)
    with pytest.warns(UserWarning, match="every tree drew"):
        (tree,) = model.fit(X, y).estimators_
    are_drawn = numpy.isnan(model.oob_decision_function_[:, 0] if classes else model.oob_prediction_)
    rows = numpy.asarray(tree.decision_path(X[are_drawn]).sum(axis=0)).ravel()
    assert rows.tolist() == tree.tree_.n_node_samples.tolist()
    assert (rows.min(), rows[tree.tree_.children_left > 0].min() >= 30) == (10, True)


@pytest.mark.parametrize("has_weights", [False, True])
@pytest.mark.parametrize("classes", [0, 2, 4])
def test_min_weight_fraction_leaf(growth, classes, has_weights):
    assert_grows_scikit_learns_tree(growth, classes, has_weights, min_weight_fraction_leaf=0.0401)


def test_the_out_of_bag_score_is_that_of_the_trees_as_they_are_cut_back(growth):
    model = RandomForestRegressor(25, min_impurity_decrease=1e6, oob_score=True, growth=growth, random_state=0)
    assert model.fit(*table(500, 0)).oob_score_ == pytest.approx(0, abs=0.01)
    assert {tree.tree_.node_count for tree in model.estimators_} == {1}


@pytest.mark.parametrize("max_samples", [0.05, 200])
def test_max_samples(growth, max_samples):
    settings = {"max_samples": max_samples, "oob_score": True, "random_state": 0}
    model = RandomForestRegressor(30, growth=growth, **settings).fit(*table(4000, 0))
    plain = ensemble.RandomForestRegressor(30, **settings).fit(*table(4000, 0))
    assert numpy.mean([tree.tree_.weighted_n_node_samples[0] for tree in model.estimators_]) == pytest.approx(
        200, abs=8
    )
    assert model.oob_score_ == pytest.approx(plain.oob_score_, abs=0.01)
    assert model.score(*table(4000, 0, seed=1)) == pytest.approx(plain.score(*table(4000, 0, seed=1)), abs=0.01)


@pytest.mark.parametrize("share", [5e-5, 0.9])
def test_even_a_tiny_share_of_the_rows_is_drawn_as_by_poisson(share):
    lots = Lots(tickets_at(0, 4_000_000), numpy.ones(4_000_000, numpy.uint8), None, share)
    draws = lots.draws(0)
    assert draws.mean() == pytest.approx(share, abs=3 * (share / len(draws)) ** 0.5)
    assert draws.var() == pytest.approx(draws.mean(), rel=0.01)


@pytest.mark.parametrize(
    ("class_weight", "factors"),
    [({"oak": 2.5, "elm": 0}, [1, 0, 2.5]), ("balanced", [0.5, 2, 2]), ("balanced_subsample", [0.5, 2, 2])],
)
@pytest.mark.parametrize("weight", [None, "weight"])
def test_class_weight_multiplies_the_rows_weights(tmp_path, growth, class_weight, factors, weight):
    X = pandas.DataFrame(table(600, 0)[0]).add_prefix("x")
    numbers = numpy.array([0, 0, 0, 0, 1, 2] * 100 if weight is None else [0, 1, 2] * 200)
    y, weights = (
        numpy.array(["ash", "elm", "oak"])[numbers],
        None if weight is None else numpy.array([2, 0.5, 0.5])[numbers],
    )
    model = RandomForestClassifier(3, max_depth=5, growth=growth, random_state=0)
    expected = model.fit(X, y, numpy.array(factors)[numbers] * (1 if weights is None else weights)).predict_proba(X)
    for label, rows in X.assign(label=y, weight=weights).groupby(numpy.arange(600) // 250):
        rows.to_parquet(tmp_path / str(label))
    model.set_params(class_weight=class_weight)
    assert model.fit(X, y, weights).predict_proba(X).tolist() == expected.tolist()
    assert model.fit(tmp_path, "label", weight, features=list(X)).predict_proba(X).tolist() == expected.tolist()


def test_balanced_classes_find_a_rare_class_as_scikit_learns_do(growth):
    (X, y), (new, truth) = table(8000, 30), table(8000, 30, seed=1)
    settings = {"class_weight": "balanced", "max_depth": 5, "random_state": 0}
    own, plain = (
        recall_score(truth == 29, model.fit(X, y == 29).predict(new))
        for model in (
            RandomForestClassifier(20, growth=growth, **settings),
            ensemble.RandomForestClassifier(20, **settings),
        )
    )
    assert own == pytest.approx(plain, abs=0.05)
    assert own > 0.85


@pytest.mark.parametrize("growth", ["trees", "levels"])
@pytest.mark.filterwarnings("ignore:every tree drew")
def test_workers_heed_them_all(cluster, tmp_path, growth):
    X, y = table(6000, 3)
    rows = pandas.DataFrame(X).add_prefix("x").assign(x0=X[:, 0].astype(str), weight=X[:, 3] / 7, label=y)
    rows.to_parquet(tmp_path / "0", row_group_size=500)
    settings = {"criterion": "entropy", "class_weight": "balanced", "max_samples": 0.5, "min_impurity_decrease": 1e-3}
    model = RandomForestClassifier(4, oob_score=True, growth=growth, random_state=0, **settings)
    model.fit(rows, y, rows.weight, exclude=["weight", "label"])
    expected = model.predict_proba(rows).tolist(), model.oob_score_
    with muster.Run(uuid.uuid4().hex, workers=2, cluster=cluster.nodes) as run:
        model.set_params(run=run).fit(tmp_path, "label", "weight")
    assert (model.to_sklearn().predict_proba(rows).tolist(), model.oob_score_) == expected


@pytest.mark.parametrize(
    ("model", "cause"),
    [
        (RandomForestRegressor(criterion="poisson"), "criterion must be one of"),
        (RandomForestClassifier(criterion="squared_error"), "criterion"),
        (RandomForestRegressor(max_samples=0.5, bootstrap=False), "max_samples needs bootstrap"),
        (RandomForestRegressor(max_samples=1.5), "max_samples"),
        (RandomForestRegressor(max_samples=3), "max_samples is 3, but the table has only 2 rows"),
        (RandomForestRegressor(min_impurity_decrease=-1), "min_impurity_decrease"),
        (RandomForestClassifier(class_weight={0: -1}), "class_weight must give 0 a finite weight"),
        (RandomForestClassifier(class_weight=[{0: 1}]), "class_weight must be one dict"),
        (RandomForestClassifier(class_weight={"0": 2}), "not in class_weight"),
        (RandomForestClassifier(class_weight={0: 0, 1: 0}), "all sample weights are zero"),
    ],
)
def test_a_bad_parameter_is_named(model, cause):
    with pytest.raises(ValueError, match=cause):
        model.fit([[0], [1]], [0, 1])


def test_a_small_sample_is_drawn_by_weight(growth):
    X = numpy.random.default_rng(0).normal(size=(40_000, 2))
    model = RandomForestClassifier(20, max_depth=1, class_weight="balanced", max_samples=0.02, oob_score=True)
    model.set_params(growth=growth, random_state=0).fit(X, y := X[:, 0] > 2.5)
    roots = numpy.array([[own.tree_.weighted_n_node_samples[0], own.tree_.value[0, 0, 1]] for own in model.estimators_])
    assert roots.mean(axis=0) == pytest.approx([800, 0.5], rel=0.05)
    assert roots[:, 1].std() < 0.04  # With five rows of the rare class it would be 0.11.
    assert y.sum() < 300


def test_a_class_weight_that_is_whole_repeats_no_row(growth):
    X = numpy.random.default_rng(0).normal(size=(2000, 2))
    model = RandomForestClassifier(30, class_weight={False: 1, True: 15}, oob_score=True, growth=growth, random_state=0)
    assert not numpy.isnan(model.fit(X, X[:, 0] > 1).oob_decision_function_).any()


@pytest.mark.parametrize("divisor", [10, 1 / 1.01])
def test_small_whole_weights_give_the_model_of_any_other_scale(growth, divisor):
    (X, y), weights = table(2000, 0), numpy.random.default_rng(0).integers(12, size=2000)
    model = RandomForestRegressor(30, min_samples_leaf=5, oob_score=True, growth=growth, random_state=0)
    whole, scaled = (model.fit(X, y, own).oob_prediction_ for own in (weights, weights / divisor))
    assert numpy.mean(abs(whole - scaled)) < 0.02 * y.std()


def test_class_weight_may_name_a_text_that_looks_like_a_number():
    model = RandomForestClassifier(1, bootstrap=False, class_weight={"1": 3}).fit([[0], [0]], ["1", "b"])
    assert model.predict_proba([[0]]).tolist() == [[0.75, 0.25]]


def test_a_function_scores_the_rows_that_were_out_of_bag(growth):
    (X, y), model = table(500, 3), RandomForestClassifier(30, oob_score=balanced_accuracy_score, growth=growth)
    model.set_params(random_state=0).fit(X, y)
    assert model.oob_score_ == balanced_accuracy_score(y, model.oob_decision_function_.argmax(1))
    assert model.set_params(oob_score=True).fit(X, y).oob_score_ == (y == model.oob_decision_function_.argmax(1)).mean()


def test_a_whole_class_weight_is_that_weight_of_its_rows(growth):
    X, y = table(2000, 2)
    model = RandomForestClassifier(5, growth=growth, random_state=0)
    expected = model.fit(X, y, 1 + 14 * y).predict_proba(X)
    assert model.set_params(class_weight={0: 1, 1: 15}).fit(X, y).predict_proba(X).tolist() == expected.tolist()
