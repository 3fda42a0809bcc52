"""Extra trees draw their cuts as scikit-learn's do, and alike in every way of growing."""

import uuid

import numpy
import pandas
import pytest
from sklearn import ensemble
from sklearn.utils.estimator_checks import check_estimator

import muster
from muster.sklearn import ExtraTreesClassifier, ExtraTreesRegressor


def table(classes, seed=0, count=3000):
    """With gaps that matter, a column that is mostly zero, and a code that needs two bytes."""
    random = numpy.random.default_rng(seed)
    X = random.normal(size=(count, 6)).astype("f4")
    X[random.random(count) < 0.7, 3], X[:, 4] = 0, random.integers(700, size=count)
    is_gap = random.random(count) < 0.2
    y = X[:, 0] + X[:, 1] * X[:, 2] + X[:, 3] + X[:, 4] / 300 + is_gap + random.normal(0, 0.3, count)
    X[is_gap, 2] = numpy.nan
    return X, numpy.digitize(y, numpy.quantile(y, numpy.arange(1, classes) / classes)) if classes else y


def kind_for(classes):
    return ExtraTreesClassifier if classes else ExtraTreesRegressor


def nodes_of(model):
    return [own.tree_.__getstate__()["nodes"].tolist() for own in model.estimators_]


@pytest.mark.parametrize("growth", ["trees", "levels"])
@pytest.mark.parametrize("classes", [0, 2])
def test_scikit_learns_own_checks(classes, growth):
    check_estimator(kind_for(classes)(10, growth=growth), on_skip=None)


@pytest.mark.parametrize("growth", ["trees", "levels"])
@pytest.mark.parametrize("settings", [{}, {"max_depth": 5}, {"bootstrap": True, "oob_score": True}])
@pytest.mark.parametrize("classes", [0, 2, 4])
def test_they_score_as_scikit_learns_do(classes, settings, growth):
    kind, trees = kind_for(classes), 300 if "max_depth" in settings else 40  # Shallow trees vary more.
    own = kind(trees, growth=growth, random_state=0, **settings).fit(*table(classes))
    plain = getattr(ensemble, kind.__name__)(trees, random_state=0, **settings).fit(*table(classes))
    assert own.score(*table(classes, 1)) == pytest.approx(plain.score(*table(classes, 1)), abs=0.03)
    assert getattr(own, "oob_score_", 0) == pytest.approx(getattr(plain, "oob_score_", 0), abs=0.03)
    assert own.feature_importances_ == pytest.approx(plain.feature_importances_, abs=0.05)
    assert (type(own.to_sklearn()), type(own.estimators_[0])) == (type(plain), type(plain.estimators_[0]))


def test_a_cut_lies_evenly_between_the_least_and_the_greatest_value(growth):
    X = numpy.random.default_rng(0).random((2000, 1)) ** 4
    model = ExtraTreesRegressor(200, max_depth=1, growth=growth, random_state=0).fit(X, X[:, 0])
    cuts = [tree.tree_.threshold[0] for tree in model.estimators_]
    assert numpy.quantile(cuts, [0.1, 0.5, 0.9]) == pytest.approx([0.1, 0.5, 0.9], abs=0.08)


@pytest.mark.parametrize("has_weights", [False, True])
@pytest.mark.parametrize(
    ("classes", "settings"),
    [
        (0, {"max_features": 2}),
        (0, {"min_samples_leaf": 40}),
        (2, {}),
        (5, {"criterion": "entropy", "bootstrap": True}),
    ],
)
def test_teams_grow_the_trees_of_one_worker(request, classes, settings, has_weights):
    (X, y), weights = table(classes), numpy.random.default_rng(0).lognormal(size=3000) if has_weights else None
    model = kind_for(classes)(3, growth="levels", random_state=0, **settings)
    expected = nodes_of(model.fit(X, y, weights))
    assert min(tree.tree_.n_node_samples.min() for tree in model.estimators_) >= settings.get("min_samples_leaf", 1)
    request.getfixturevalue("in_teams")
    assert nodes_of(model.fit(X, y, weights)) == expected


def test_workers_grow_this_processs_model_from_files_with_a_category(cluster, tmp_path, growth):
    X, y = table(3)
    rows = pandas.DataFrame(X).add_prefix("x").astype({"x4": int}).astype({"x4": str}).assign(label=y)
    rows.to_parquet(tmp_path / "0", row_group_size=500)
    model = ExtraTreesClassifier(4, growth=growth, random_state=0)
    expected = nodes_of(model.fit(rows, y, exclude=["label"]))
    with muster.Run(uuid.uuid4().hex, workers=2, cluster=cluster.nodes) as run:
        assert nodes_of(model.set_params(run=run).fit(tmp_path, "label")) == expected
