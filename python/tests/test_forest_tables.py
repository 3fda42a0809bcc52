"""Forests on untypical tables, beside scikit-learn's and LightGBM's."""

import lightgbm
import numpy
import pandas
import pytest
from sklearn import ensemble, metrics

from muster.sklearn import RandomForestClassifier, RandomForestRegressor

#: A feature, made from two uniform ones, and the rule on it.
SPIKES = {
    "a few negatives": (lambda x, kind: x * numpy.select([kind < 0.02, kind > 0.7], [-1, 1]), lambda x: x < 0),
    "very few negatives": (lambda x, kind: numpy.where(kind < 0.003, -x, x), lambda x: x < 0),
    "nearly all zero": (lambda x, kind: x * (kind < 0.03), lambda x: x > 0.7),
    "a spike in the middle": (lambda x, kind: numpy.where(kind < 0.9, 0.5, x), lambda x: x < 0.3),
    "a spike at the top": (lambda x, kind: numpy.where(kind < 0.97, 999, x), lambda x: x < 0.3),
    "a small spike": (lambda x, kind: numpy.where(kind < 0.08, 0.4, x), lambda x: x == 0.4),
}


@pytest.mark.parametrize("table", SPIKES)
def test_a_rule_beside_a_common_value_is_learnt_within_a_twentieth_of_lightgbms_f1(table, growth):
    feature, rule = SPIKES[table]
    random = numpy.random.default_rng(0)
    X = random.random((40_000, 3))
    X[:, 0] = feature(X[:, 0], random.random(len(X)))
    X[::50, 0] = numpy.nan
    (X, new), (y, truth) = numpy.split(X, 2), numpy.split(rule(X[:, 0]), 2)
    ours = RandomForestClassifier(10, growth=growth, random_state=0).fit(X, y)
    params = {"objective": "binary", "max_bin": 255, "num_threads": 1, "verbosity": -1}
    theirs = lightgbm.train(params, lightgbm.Dataset(X, y), 30)
    assert metrics.f1_score(truth, ours.predict(new)) > metrics.f1_score(truth, theirs.predict(new) > 0.5) - 0.05


@pytest.mark.usefixtures("each_engine")
def test_flags_that_are_too_rare_for_the_sample_are_learnt():
    X = numpy.zeros((400_000, 8), numpy.float32)
    X[:8] = numpy.diag([1, -1] * 4)
    model = RandomForestClassifier(1, growth="levels", bootstrap=False, max_features=None, random_state=0).fit(
        X, X.any(axis=1)
    )
    assert model.predict(X[:9]).tolist() == [True] * 8 + [False]


def median_errors(growth, X, y, new, truth, weights=None):
    ours = RandomForestRegressor(4, growth=growth, random_state=0, bootstrap=weights is None)
    theirs = ensemble.RandomForestRegressor(4, random_state=0, bootstrap=weights is None)
    return [numpy.median(abs(model.fit(X, y, weights).predict(new) - truth)) for model in (ours, theirs)]


def grid():
    """Its features have 32 values each, so bins lose nothing. The noise is 0.5."""
    random = numpy.random.default_rng(0)
    X, new = random.integers(32, size=(2, 10_000, 3))
    return X, X @ [3, 1, 0] + random.normal(0, 0.5, len(X)), new, new @ [3, 1, 0]


@pytest.mark.parametrize("outlier", [99_999_999, -1e12, 2.0**63, 3.4e38, -1e140])
@pytest.mark.parametrize("offset", [0, 1e6])
@pytest.mark.usefixtures("each_engine")
def test_five_outliers_leave_the_other_rows_error_within_a_fifth_of_scikit_learns_without_them(outlier, offset):
    X, y, new, truth = grid()
    _, theirs = median_errors("trees", X, y, new, truth)
    y += offset
    y[:5] = outlier
    model = RandomForestRegressor(4, growth="levels", random_state=0).fit(X, y)
    assert numpy.median(abs(model.predict(new) - offset - truth)) < 1.2 * theirs


def test_targets_over_many_powers_of_ten_keep_their_low_end(growth):
    X = numpy.arange(32).repeat(100)[:, None]
    model = RandomForestRegressor(3, growth=growth, random_state=0).fit(X, 4.0 ** X[:, 0])
    assert model.predict(X) == pytest.approx(4.0 ** X[:, 0], rel=1e-6)


@pytest.mark.parametrize("size", [1e-30, 1, 1e30])
@pytest.mark.parametrize("weighted", [False, True])
@pytest.mark.usefixtures("each_engine")
def test_rounding_splits_no_node_whose_targets_are_equal(size, weighted):
    X = grid()[0]
    y = numpy.array([-0.3, 1e-3, 0.7, 12345.678])[X[:, 0] // 8] * size
    weights = numpy.random.default_rng(0).lognormal(0, 4, len(y)) if weighted else None
    model = RandomForestRegressor(3, growth="levels", random_state=0).fit(X, y, weights)
    assert [tree.tree_.n_leaves for tree in model.estimators_] == [4] * 3
    assert model.predict(X) / y == pytest.approx(1, rel=1e-4)


def test_very_light_rows_are_learnt_within_a_fifth_of_scikit_learns_error(growth):
    X, y, new, truth = grid()
    ours, theirs = median_errors(growth, X, y, new, truth, numpy.where(X[:, 0] < 4, 1, 1e-14))
    assert ours < 1.2 * min(theirs, 0.5)


def test_a_target_whose_square_overflows_is_refused(growth):
    with pytest.raises(ValueError, match=r"the target -1e\+308 is too large"):
        RandomForestRegressor(growth=growth).fit([[0], [1]], [1, -1e308])


@pytest.mark.parametrize("history_first", [True, False])
@pytest.mark.usefixtures("each_engine")
def test_one_large_shard_among_small_ones_comes_within_a_fiftieth_of_scikit_learns_r2(tmp_path, history_first):
    day = numpy.arange(770).repeat(1000)
    table = pandas.DataFrame({"day": day, "sales": numpy.sin(day * 2 * numpy.pi / 365)})
    files = []
    for last_day, rows in table.groupby(day.clip(min=729)):
        files.insert(len(files) if history_first else 0, tmp_path / f"{last_day}.parquet")
        rows.to_parquet(tmp_path / f"{last_day}.parquet")
    ours = RandomForestRegressor(1, max_depth=7, growth="levels", random_state=0).fit(files, "sales")
    days = table[["day"]][::1000], table.sales[::1000]
    theirs = ensemble.RandomForestRegressor(1, max_depth=7, random_state=0).fit(*days)
    assert ours.score(*days) > theirs.score(*days) - 0.02
