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

#: By table and whether it has weights: scikit-learn's R², or its average precision on the last class, as the mean and
#: the deviation over its forests of ten seeds. Running this file prints them.
EXACT = {
    ("smooth", False): (0.9155, 0.0008),
    ("codes", False): (0.9068, 0.0001),
    ("classes_by_code", False): (0.6730, 0.0286),
    ("codes_beside_a_switch", False): (0.9509, 0.0001),
    ("scaled_codes_beside_a_switch", False): (0.9509, 0.0001),
    ("lognormal", False): (0.9737, 0.0040),
    ("pareto", False): (0.9776, 0.0032),
    ("heavy_target", False): (0.9840, 0.0019),
    ("mostly_zero", False): (0.9698, 0.0069),
    ("outliers", False): (0.9772, 0.0046),
    ("codes_of_few_rows", False): (0.4042, 0.0399),
    ("codes_of_very_few_rows", False): (-0.0711, 0.0106),
    ("class_in_the_tail", False): (0.6649, 0.0075),
    ("class_in_a_band", False): (0.7728, 0.0099),
    ("band_beside_gaps", False): (0.7267, 0.0117),
    ("band_among_many_classes", False): (0.6744, 0.0238),
    ("twins", False): (0.9356, 0.0002),
    ("twins_with_gaps", False): (0.5626, 0.0028),
    ("ratio", False): (0.9727, 0.0003),
    ("paid_and_due", False): (0.9471, 0.0007),
    ("paid_in_part", False): (0.9354, 0.0007),
    ("price_and_cost", False): (0.9767, 0.0005),
    ("total_and_parts", False): (0.6916, 0.0021),
    ("fine_map", False): (0.6616, 0.0022),
    ("band_beside_a_sign", False): (0.7467, 0.0051),
    ("two_noisy_features", False): (0.2638, 0.0011),
    ("lognormal", True): (0.9759, 0.0039),
    ("class_in_the_tail", True): (0.6659, 0.0092),
    ("class_in_a_band", True): (0.7759, 0.0085),
}
#: Where levels do so much better than scikit-learn that its score would not show a loss.
FLOORS = {"classes_by_code": 0.89}
PLAIN = "smooth", "codes", "classes_by_code", "codes_beside_a_switch", "scaled_codes_beside_a_switch"
UNEVEN = "lognormal", "pareto", "heavy_target", "mostly_zero", "outliers", "codes_of_few_rows", "codes_of_very_few_rows"
RARE = "class_in_the_tail", "class_in_a_band", "band_beside_gaps", "band_among_many_classes"
DETAILED = (
    "twins",
    "twins_with_gaps",
    "ratio",
    "paid_and_due",
    "paid_in_part",
    "price_and_cost",
    "total_and_parts",
    "fine_map",
    "band_beside_a_sign",
    "two_noisy_features",
)
WEIGHTED = "lognormal", "class_in_the_tail", "class_in_a_band"
TABLES = [(table, False) for table in (*PLAIN, *UNEVEN, *RARE, *DETAILED)] + [(table, True) for table in WEIGHTED]


def score(library, table, is_weighted, seed, **settings):
    """Most tables have more rows than the sample."""
    random, make = numpy.random.default_rng(100), getattr(hard_tables, table)
    (X, y), (new, truth) = make(random, 10_000 if "noisy" in table else 150_000), make(random, 400_000)
    weights = random.random(len(y)) if is_weighted else None
    is_regression = y.dtype.kind == "f"
    settings |= {"n_estimators": 3 if is_regression else 12, "max_depth": 12, "random_state": seed}
    if "code" in table:  # It takes deep trees to part them.
        settings |= {"max_depth": None, "min_samples_leaf": 20}
    elif table in DETAILED:
        settings |= {"max_depth": None, "n_estimators": 30 if "noisy" in table else 3}
    elif "many" in table:  # With two features to a node, the seed alone moves either forest's score by 0.1.
        settings |= {"n_estimators": 6, "max_features": None}
    if is_regression:
        return library.RandomForestRegressor(**settings).fit(X, y, weights).score(new, truth)
    model = library.RandomForestClassifier(**settings).fit(X, y, weights)
    return metrics.average_precision_score(truth == y.max(), model.predict_proba(new)[:, -1])


@pytest.fixture
def never_small(monkeypatch):
    """These tables stand for larger ones."""
    monkeypatch.setattr(edges, "_CELLS_OF_A_SMALL_TABLE", 0)


@pytest.mark.filterwarnings("error::UserWarning", "error::RuntimeWarning")
@pytest.mark.parametrize(("table", "is_weighted"), TABLES)
def test_levels_come_close_to_an_exact_forest(request, table, is_weighted):
    """Within three deviations of the two means' difference, as scikit-learn's spread gives those, or else 0.01."""
    if "noisy" not in table:
        request.getfixturevalue("never_small")
    mean, deviation = EXACT[table, is_weighted]
    ours = numpy.mean([score(muster.sklearn, table, is_weighted, seed, growth="levels") for seed in range(3)])
    assert ours > mean - max(0.01, 3 * deviation * (1 / 3 + 1 / 10) ** 0.5)
    assert ours > FLOORS.get(table, -numpy.inf)


@pytest.mark.parametrize(
    ("table", "is_weighted", "is_small"),
    [*((*own, False) for own in TABLES if own[0] != "twins"), ("smooth", False, True)],
)
def test_a_table_that_no_worker_holds_gives_the_same_trees(request, table, is_weighted, is_small):
    """All features of a small table are wide."""
    if not is_small:
        request.getfixturevalue("never_small")
    random = numpy.random.default_rng(100)
    X, y = getattr(hard_tables, table)(random, 20_000 if is_small else 150_000)
    forest = (RandomForestRegressor if y.dtype.kind == "f" else RandomForestClassifier)(1, min_samples_leaf=20)
    data = X, y, random.random(len(y)) if is_weighted else None
    expected = nodes_of(forest.set_params(growth="levels", random_state=0).fit(*data))
    request.getfixturevalue("in_teams")
    assert nodes_of(forest.fit(*data)) == expected


@pytest.mark.xfail(strict=True, reason="no feature shows the band by itself, so it gets no edges")
@pytest.mark.usefixtures("never_small")
def test_a_narrow_band_that_only_turns_another_features_effect_round_is_learnt():
    X = numpy.random.default_rng(0).random((105_000, 4), "f4")
    X[100_000:, 0] = 0.369 + 0.002 * X[100_000:, 0]
    y = (abs(X[:, 0] - 0.37) < 0.001) ^ (X[:, 1] > 0.5)
    theirs, ours = (
        model.set_params(max_features=None, random_state=0)
        .fit(X[:100_000], y[:100_000])
        .score(X[100_000:], y[100_000:])
        for model in (ensemble.RandomForestClassifier(3), RandomForestClassifier(3, growth="levels"))
    )
    assert ours > theirs - 0.03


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


@pytest.mark.usefixtures("never_small")
def test_so_do_codes_that_matter_in_too_few_rows_for_the_sample_to_show_it():
    X, y = hard_tables.codes_of_very_few_rows(numpy.random.default_rng(0), 150_000)
    assert len(Edges.of(survey_of(X, y), 0, 255).wide[0]) == 999


@pytest.mark.usefixtures("never_small")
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


@pytest.mark.usefixtures("never_small")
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
    """They take at most 162 of 255 edges, or 16 of 24, so over a third are spread evenly."""
    values = numpy.linspace(-0.3, 0.7, 10_000)
    for seed in range(40):
        y = numpy.random.default_rng(seed).integers(2, size=len(values) + zeros)
        (own,) = Edges.of(survey_of(numpy.pad(values, (0, zeros)), y), 2, bins).usual
        assert numpy.bincount(own.searchsorted(values)).max() < 3 * len(values) / bins


@pytest.mark.usefixtures("never_small")
@pytest.mark.parametrize("rows", [2000, 150_000])
@pytest.mark.parametrize("table", [table for table in (*PLAIN, *UNEVEN, *RARE) if "code" not in table])
def test_only_codes_are_tried_more_often_and_smooth_or_idle_features_keep_one_byte(table, rows):
    X, y = getattr(hard_tables, table)(numpy.random.default_rng(0), rows)
    classes, y = (0, y.astype(float)) if y.dtype.kind == "f" else (y.max() + 1, y.astype(int))
    found = Edges.of(survey_of(X, y), classes, 255)
    assert found.finer == {}
    of_few_rows = {"outliers": [0, 1]}.get(table, [])
    of_many_rows = {"smooth": [], "outliers": [0, 1], "band_among_many_classes": [0, 1]}.get(table, [0])
    assert list(found.wide) == (of_few_rows if rows == 2000 else of_many_rows)


@pytest.mark.parametrize(("rows", "is_wide"), [(20_000, True), (300_000, False)])
def test_all_features_of_a_small_table_are_wide(rows, is_wide):
    X, y = hard_tables.smooth(numpy.random.default_rng(0), rows)
    assert list(Edges.of(survey_of(X, y), 0, 255).wide) == [0, 1, 2, 3] * is_wide


@pytest.mark.usefixtures("never_small")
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

    for own in TABLES:
        found = numpy.array(Parallel(-1)(delayed(score)(ensemble, *own, seed) for seed in range(10)))
        print(f"{own}: ({found.mean():.4f}, {found.std(ddof=1):.4f}),", flush=True)
