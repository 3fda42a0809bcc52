"""The survey and the edges, and how near they bring levels to an exact forest."""

import logging

import hard_tables
import numpy
import pandas
import pytest
from drawn_forests import nodes_of
from sklearn import ensemble, metrics

import muster.sklearn
from muster._forest import edges, survey
from muster._forest.edges import Edges
from muster._forest.rows import Rows, part_of, tickets_at
from muster._forest.summary import Summary
from muster._forest.survey import Survey
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, _training

pytestmark = pytest.mark.slow

#: How far levels may fall short of scikit-learn's R², or its average precision on the last class. Each is the mean
#: shortfall over ten seeds and four of its deviations, or 0.01 if that is more. Running this file prints them.
TOLERANCES = {
    "lognormal": 0.05,
    "pareto": 0.015,
    "heavy_target": 0.016,
    "mostly_zero": 0.02,
    "outliers": 0.052,
    "smooth": 0.01,
    "codes": 0.01,
    "classes_by_code": 0.01,
    "codes_beside_a_switch": 0.01,
    "scaled_codes_beside_a_switch": 0.01,
    "codes_of_very_few_rows": 0.092,
    "class_in_the_tail": 0.082,
    "class_in_a_band": 0.114,
    "band_beside_gaps": 0.091,
    "band_among_many_classes": 0.17,
}
WEIGHTED = "lognormal", "class_in_the_tail", "class_in_a_band"


def shortfall(table, seed, is_weighted=False):
    """The table has more rows than the sample."""
    random = numpy.random.default_rng(seed)
    (X, y), (new, truth) = (getattr(hard_tables, table)(random, rows) for rows in (150_000, 400_000))
    weights = random.random(len(y)) if is_weighted else None
    is_regression = y.dtype.kind == "f"
    kind = "RandomForestRegressor" if is_regression else "RandomForestClassifier"
    settings = {"n_estimators": 3 if is_regression else 12, "max_depth": 12, "random_state": seed}
    if "code" in table:  # It takes deep trees to part them.
        settings |= {"max_depth": None, "min_samples_leaf": 20}
    elif "many" in table:  # With two features to a node, the seed alone moves either forest's score by 0.1.
        settings |= {"n_estimators": 6, "max_features": None}

    def score(model):
        if is_regression:
            return model.fit(X, y, weights).score(new, truth)
        return metrics.average_precision_score(truth == y.max(), model.fit(X, y, weights).predict_proba(new)[:, -1])

    return score(getattr(ensemble, kind)(**settings)) - score(
        getattr(muster.sklearn, kind)(**settings, growth="levels")
    )


@pytest.mark.filterwarnings("error::UserWarning", "error::RuntimeWarning")
@pytest.mark.parametrize(("table", "is_weighted"), [(t, False) for t in TOLERANCES] + [(t, True) for t in WEIGHTED])
def test_levels_come_close_to_an_exact_forest(table, is_weighted):
    assert shortfall(table, 100, is_weighted) < TOLERANCES[table]


@pytest.mark.parametrize(("table", "is_weighted"), [(t, False) for t in TOLERANCES] + [(t, True) for t in WEIGHTED])
def test_a_table_that_no_worker_holds_gives_the_same_trees(request, table, is_weighted):
    random = numpy.random.default_rng(100)
    X, y = getattr(hard_tables, table)(random, 150_000)
    forest = (RandomForestRegressor if y.dtype.kind == "f" else RandomForestClassifier)(1, min_samples_leaf=20)
    data = X, y, random.random(len(y)) if is_weighted else None
    expected = nodes_of(forest.set_params(growth="levels", random_state=0).fit(*data))
    request.getfixturevalue("in_teams")
    assert nodes_of(forest.fit(*data)) == expected


def survey_of(X, y, weights=None, cuts=()):
    rows = Rows(numpy.asarray(X, numpy.float32).reshape(len(y), -1), y, weights)
    parts = numpy.split(numpy.arange(len(y)), cuts)[::-1]
    table, tickets = Summary.together([Summary.of(part_of(rows, part)) for part in parts]), tickets_at(0, len(y))
    return Survey.together(Survey.of(part_of(rows, part), tickets[part], table) for part in parts)


def bytes_of(found):
    return [array.tobytes() for array in (*found.sample, *found[1:])]


@pytest.mark.parametrize("table", ["outliers", "band_beside_gaps", "band_among_many_classes"])
def test_the_survey_is_bounded_and_the_same_however_the_table_is_cut(table):
    random = numpy.random.default_rng(0)
    X, y = getattr(hard_tables, table)(random, 500_000)
    weights = random.lognormal(0, 2, len(y)) * (random.random(len(y)) < 0.9)
    whole = survey_of(X, y, weights)
    assert bytes_of(survey_of(X, y, weights, [1, 700, 90_000, 400_000])) == bytes_of(whole)
    assert survey.SAMPLE_ROWS < len(whole.chances) < 1.75 * survey.SAMPLE_ROWS
    assert (1 / whole.chances).sum() == pytest.approx(numpy.count_nonzero(weights), rel=0.02)
    assert whole.lowest.tolist() == numpy.sort(X[weights > 0].T)[:, : survey.EXTREMES].tolist()


@pytest.mark.parametrize("is_sorted", [True, False])
def test_a_tail_gets_its_bins_however_the_rows_lie_in_files(is_sorted):
    """The target tells nothing of it, and most of it lies beyond the extremes that one file sends."""
    random = numpy.random.default_rng(0)
    size = random.lognormal(0, 1.3, 400_000).astype("f4")
    y = random.integers(2, size=len(size))
    whole = survey_of(numpy.sort(size) if is_sorted else size, y, cuts=range(10_000, len(y), 10_000))
    (own,) = Edges.of(whole, 2, 255).usual
    ranks = numpy.unique(len(size) - numpy.sort(size).searchsorted(own))
    assert (ranks[1:] / ranks[:-1])[ranks[:-1] > 50].max() < 2


def test_the_survey_of_a_wide_table_of_few_rows_is_about_as_large_as_the_table():
    X = numpy.random.default_rng(0).random((20, 1000), numpy.float32)
    assert sum(map(len, bytes_of(survey_of(X, numpy.arange(20) % 2, numpy.ones(20), [5, 10])))) < 4 * X.nbytes


def test_codes_that_matter_in_few_of_the_rows_get_a_bin_each():
    X, y = hard_tables.codes_of_few_rows(numpy.random.default_rng(0), 150_000)
    assert Edges.of(survey_of(X, y), 0, 255).finer == {0: 999}


def test_common_codes_among_many_rare_ones_get_a_bin_each():
    random = numpy.random.default_rng(0)
    hashes = random.integers(2**32, size=20_000).astype("f4")
    x = numpy.where(random.random(len(hashes)) < 0.7, random.choice(hashes[:600], len(hashes)), hashes)
    (own,) = Edges.of(survey_of(x, random.integers(2, size=len(x))), 2, 255).wide.values()
    assert len(numpy.unique(own.searchsorted(x))) == len(numpy.unique(x))


def test_whole_numbers_that_the_sample_missed_get_a_bin_each():
    x = numpy.random.default_rng(0).integers(65_000, size=1_000_000)
    (own,) = Edges.of(survey_of(x, numpy.arange(len(x)) % 2), 2, 255).wide.values()
    assert own.tolist() == (numpy.arange(64_999) + 0.5).tolist()


def test_a_target_that_changes_within_the_bins_of_a_continuous_feature_makes_it_wide():
    X = numpy.random.default_rng(0).random((50_000, 2))
    assert list(Edges.of(survey_of(X, numpy.sin(3000 * X[:, 1])), 0, 255).wide) == [1]


@pytest.mark.parametrize("told_by", ["class", "target", "weight"])
def test_a_band_that_an_even_sample_would_miss_gets_a_bin(monkeypatch, told_by):
    """As 0.001% of a table would be to the usual sample."""
    monkeypatch.setattr(survey, "SAMPLE_ROWS", 10_000)
    x = numpy.random.default_rng(0).permutation(1_000_000)
    is_inside = abs(x - 370_000) < 50
    y = {"class": is_inside.astype(int), "target": 1 + 99.0 * is_inside, "weight": 1 + 0.5 * is_inside}[told_by]
    found = survey_of(x, y, 1 + 1e4 * (abs(x - 370_000) < 500) if told_by == "weight" else None)
    (own,) = Edges.of(found, 2 * (told_by == "class"), 255).usual
    assert [abs(own - end).min() < 5 for end in (369_950.5, 370_049.5)] == [True, True]


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("bins", [2, 3, 8, 32, 255])
@pytest.mark.parametrize("classes", [0, 1, 3, 200])
def test_every_bin_is_used_whatever_the_spikes(bins, classes):
    random = numpy.random.default_rng(bins)
    for _ in range(25):
        distinct = numpy.unique(random.normal(random.normal(), size=random.integers(1, 3 * bins)).astype("f4"))
        values = distinct.repeat(random.zipf(1.5, len(distinct)).clip(max=500))
        y = random.integers(classes, size=len(values)) if classes else random.standard_cauchy(len(values))
        (own,) = Edges.of(survey_of(values, y), classes, bins).usual
        assert len(numpy.unique(own.searchsorted(values))) == len(own) + 1 == min(bins, len(distinct))


@pytest.mark.parametrize("bins", [24, 100, 255])
@pytest.mark.parametrize("zeros", [0, 50_000])
def test_the_target_and_the_tails_leave_no_bin_with_over_three_times_its_share(bins, zeros):
    values = numpy.linspace(-0.3, 0.7, 10_000)
    y = numpy.random.default_rng(0).integers(2, size=len(values) + zeros)
    (own,) = Edges.of(survey_of(numpy.pad(values, (0, zeros)), y), 2, bins).usual
    assert numpy.bincount(own.searchsorted(values)).max() < 3 * len(values) / bins


@pytest.mark.parametrize("rows", [2000, 150_000])
@pytest.mark.parametrize("table", [table for table in TOLERANCES if "code" not in table])
def test_only_codes_pay_for_finer_bins(table, rows):
    X, y = getattr(hard_tables, table)(numpy.random.default_rng(0), rows)
    classes, y = (0, y.astype(float)) if y.dtype.kind == "f" else (y.max() + 1, y.astype(int))
    found = Edges.of(survey_of(X, y), classes, 255)
    assert (found.finer, found.wide) == ({}, {})


@pytest.mark.parametrize(("features", "is_codes"), [(1, True), (2, True), (4, False)])
def test_rows_that_repeat_are_taken_for_codes_only_if_they_have_few_features(features, is_codes):
    random = numpy.random.default_rng(0)
    X, y = random.random((3000, features)), random.integers(2, size=3000)
    found = Edges.of(survey_of(X.repeat(5, axis=0), y.repeat(5)), 2, 255)
    assert (found.finer, bool(found.wide)) == ({}, is_codes)


@pytest.mark.parametrize("noise", [0, 1])
def test_codes_in_a_table_of_equal_rows_are_tried_more_often(noise):
    random = numpy.random.default_rng(0)
    X = random.integers([1000, 3], size=(60_000, 2))
    y = random.normal(size=1000)[X[:, 0]] + noise * random.normal(size=len(X)) > 0
    assert list(Edges.of(survey_of(X, y.astype(int)), 2, 255).finer) == [0]


@pytest.mark.usefixtures("each_engine")
def test_codes_beyond_the_finer_bins_are_named_and_a_lower_max_bins_is_kept(monkeypatch):
    monkeypatch.setattr(edges, "MOST_WIDE_BINS", 500)
    monkeypatch.setattr(edges, "MOST_FINER_BINS", 500)
    X, y = hard_tables.codes(numpy.random.default_rng(0), 10_000)
    model = RandomForestRegressor(1, max_depth=1, growth="levels", random_state=0)
    with pytest.warns(UserWarning, match=r"features \['zip'\] have more meaningful values"):
        model.fit(pandas.DataFrame(X, columns=["zip", *"abc"]), y)
    (tree,) = model.set_params(max_bins=20, max_depth=None).fit(X[:, :1], y).estimators_
    assert tree.get_n_leaves() == 20


@pytest.mark.usefixtures("each_engine")
def test_a_threshold_lies_midway_across_the_values_that_its_node_lacks():
    X = numpy.array([[0, 0], [0, 100], *([1, value] for value in range(101))])
    model = RandomForestRegressor(1, bootstrap=False, growth="levels", random_state=0).fit(X, [0, 1] + [50] * 101)
    assert model.predict([[0, 48], [0, 52]]).tolist() == [0, 1]


@pytest.mark.usefixtures("each_engine")
def test_new_values_stay_apart_from_gaps_that_a_node_set_apart():
    X = numpy.array([[0, 1], [0, numpy.nan], *([1, value] for value in range(9))])
    model = RandomForestRegressor(1, bootstrap=False, growth="levels", random_state=0).fit(X, [0, 1] + [50] * 9)
    assert model.predict([[0, 8], [0, numpy.nan]]).tolist() == [0, 1]


@pytest.mark.parametrize(("rows", "growth"), [(10, "trees"), (11, "levels")])
def test_fit_logs_which_growth_it_chose(caplog, monkeypatch, rows, growth):
    monkeypatch.setattr(_training, "_MOST_CELLS_FOR_TREES", 20)
    with caplog.at_level(logging.INFO, "muster"):
        RandomForestClassifier(1).fit(numpy.eye(rows, 2), numpy.arange(rows) % 2)
    assert caplog.messages == [f"growing a forest by {growth}, on {rows} rows of 2 features"]


if __name__ == "__main__":
    from joblib import Parallel, delayed

    for table, is_weighted in [(t, False) for t in TOLERANCES] + [(t, True) for t in WEIGHTED]:
        found = numpy.array(Parallel(-1)(delayed(shortfall)(table, seed, is_weighted) for seed in range(10)))
        print(
            f"{table}, weighted {is_weighted}: mean {found.mean():.4f}, deviation {found.std(ddof=1):.4f}", flush=True
        )
