"""No part decides for the whole: files, workers, cores and memory change no model, summary, refusal or key."""

import uuid
import warnings
from fractions import Fraction

import numpy
import pandas
import pytest
import scipy.sparse
from drawn_forests import counted, nodes_of, on_threads
from threadpoolctl import threadpool_limits

from muster._forest import files, fingerprint, front, job, summary, table
from muster._forest.exact import exact_sum, exact_sums
from muster._teams import program
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, _training

pytestmark = pytest.mark.filterwarnings("ignore:every tree drew")

ROWS = 3000


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    """So that a small table is cut as a large one is."""
    monkeypatch.setattr(summary, "_MOST_TINY_CELLS", 100)
    monkeypatch.setattr(front, "_FEWEST_HELD_CELLS", 100)
    monkeypatch.setattr(files, "_FEWEST_BUNDLE_BYTES", 100)


def drawn_table(seed):
    """Each kind of column has stretches that would mislead anyone who saw only those."""
    random, place = numpy.random.default_rng(seed), numpy.arange(ROWS)
    start = random.integers(ROWS // 8, ROWS // 2)
    is_within = (start <= place) & (place < start + ROWS // 50)
    codes = random.integers(1, 6, ROWS).astype(str)
    columns = {
        "x": random.normal(size=ROWS).astype("f4"),
        "late": numpy.where(place < start, numpy.nan, random.integers(9, size=ROWS)),
        "code": numpy.where(is_within, "other", codes),
    }
    if seed % 4 == 1:
        columns["diagnosis"] = [f"{code // 100}.{code % 100:02}" for code in random.integers(10_000, 10_300, ROWS)]
    if seed % 4 == 2:
        columns["id"] = place + 7
    if seed == 7:
        columns["price"] = [f"{cents // 100}.{cents % 100:02}" for cents in random.permutation(10**6)[:ROWS]]
    target = columns["x"] + (codes == "2") + 3 * is_within + random.normal(size=ROWS)
    label = target if seed % 3 == 0 else numpy.where(is_within, 0, 1 + numpy.digitize(target, [0, 1.5][: seed % 3]))
    weights = random.lognormal(0, 2, ROWS) * (random.random(ROWS) < 0.9)
    frame = pandas.DataFrame({**columns, "label": label, "weight": weights})
    return pandas.concat([frame[: ROWS // 2]] * 2, ignore_index=True) if seed == 5 else frame


def drawn_settings(seed):
    settings = {"growth": ["levels", "trees"][seed // 2 % 2], "max_samples": [None, None, 0.5, 1, None][seed % 5]}
    return settings if seed % 3 == 0 else {**settings, "class_weight": "balanced"}


def written(frame, folder, count, random, as_csv=False):
    folder.mkdir()
    cuts = [0, *numpy.sort(random.integers(len(frame), size=count - 1)), len(frame)]
    for number, rows in enumerate(map(slice, cuts, cuts[1:])):
        if as_csv:
            frame[rows].to_csv(folder / f"{number:03}.csv", index=False)
        else:
            frame[rows].to_parquet(folder / f"{number:03}.parquet", index=False, row_group_size=200)
    return str(folder)


def outcome_of(seed, source, cores, memory=2 << 30, run=None):
    """The decisions, the model and the warnings, or else the refusal."""
    decided, grow, weight = [], _training.Training.grow, "weight" if seed % 2 else None

    def note(training, recipe, *others):
        decided.append((training._summary, training._digest, recipe))
        return grow(training, recipe, *others)

    kind = RandomForestRegressor if seed % 3 == 0 else RandomForestClassifier
    model = kind(4, max_depth=6, oob_score=True, random_state=seed, run=run, **drawn_settings(seed))
    with pytest.MonkeyPatch.context() as patch, threadpool_limits(cores), warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always", UserWarning)
        patch.setattr(_training.Training, "grow", note)
        patch.setattr(_training, "USUAL_MEMORY", memory)
        patch.setattr(fingerprint, "_CELLS_OF_A_SLICE", 9000 // cores)
        for module in _training, front, fingerprint:
            patch.setattr(module, "THREADS", cores)
        try:
            if isinstance(source, str):
                model.fit(source, "label", weight, exclude=None if weight else ["weight"])
            else:
                model.fit(source, source.label, weight and source.weight, exclude=["label", "weight"])
        except ValueError as refusal:
            return str(refusal)
    messages = [str(own.message) for own in said if own.category is UserWarning]
    return decided, nodes_of(model), model.oob_score_, messages


@pytest.mark.parametrize("seed", range(10))
def test_files_workers_cores_and_memory_change_nothing(run, tmp_path, seed):
    frame, random = drawn_table(seed), numpy.random.default_rng(seed)
    expected = outcome_of(seed, frame, 1)
    assert isinstance(expected, str) == ("price" in frame)
    assert outcome_of(seed, frame, 3) == expected
    has_only_words = "diagnosis" not in frame and "price" not in frame  # A CSV file cannot say that digits are text.
    for count, cores, memory in (1, 1, 2 << 30), (1, 4, 1 << 20), (5, 2, 2 << 30), (60, 8, 4 << 20):
        source = written(frame, tmp_path / f"{count}-{cores}", count, random, as_csv=count > 5 and has_only_words)
        assert outcome_of(seed, source, cores, memory) == expected
    with on_threads(2 + seed % 3) as night:
        assert outcome_of(seed, source, 2, run=night) == expected


@pytest.mark.parametrize("is_in_files", [False, True])
@pytest.mark.parametrize("engine", ["depth first", "in teams"])
def test_a_driver_with_other_cores_workers_and_memory_keeps_the_finished_trees(
    run, tmp_path, monkeypatch, request, is_in_files, engine
):
    if engine == "in teams":
        request.getfixturevalue("in_teams")
    frame, name, keys = drawn_table(1), uuid.uuid4().hex, []
    source = written(frame, tmp_path / "table", 2, numpy.random.default_rng(0)) if is_in_files else frame
    monkeypatch.setattr(_training, "_MOST_CELLS_FOR_THREAD", 0)
    monkeypatch.setattr(files, "_PIECES_TO_MEMORY", 1 << 14)
    enter = job.Job.__enter__
    monkeypatch.setattr(job.Job, "__enter__", lambda own: keys.append(own._digest) or enter(own))
    expected = outcome_of(1, source, 1)

    def fail(*_):
        raise OSError("after the last tree")

    with on_threads(2, name, storage=tmp_path / "storage", worker_memory=1 << 30) as night:
        with monkeypatch.context() as failing:
            failing.setattr(_training.Training, "out_of_bag", fail)
            with pytest.raises(OSError, match="after the last tree"):
                outcome_of(1, source, 3, run=night)
        grown = [counted(monkeypatch, table.Table, "grow"), counted(monkeypatch, program, "_finish")]
        night.worker_memory, night.workers = 256 << 20, 3
        assert outcome_of(1, source, 2, run=night) == expected
    assert (len(keys), len(set(keys)), grown) == (2, 1, [{}, {}])


@pytest.mark.parametrize("seed", [1113, 5977])
def test_a_total_weight_at_the_boundary_of_a_rounding_gives_one_model(tmp_path, seed):
    random = numpy.random.default_rng(seed)
    labels = (random.random(60_000) < random.uniform(0.02, 0.4)).astype(int)
    frame = pandas.DataFrame({"x": random.normal(size=len(labels)) + labels, "label": labels})
    model = RandomForestClassifier(1, max_depth=3, class_weight="balanced", random_state=0)
    expected = nodes_of(model.fit(frame[["x"]], labels))
    assert nodes_of(model.fit(written(frame, tmp_path / "table", 1, random), "label")) == expected


@pytest.mark.parametrize("seed", range(6))
def test_sums_are_exact(seed):
    random = numpy.random.default_rng(seed)
    terms = random.normal(size=70_000) * 10.0 ** random.integers(*[(0, 1), (-323, 300)][seed % 2], size=70_000)
    groups = random.integers(count := [1, 3, 500][seed % 3], size=len(terms))
    assert exact_sums(terms, groups, count)[-1] == sum(map(Fraction, terms[groups == count - 1].tolist()))
    assert (
        exact_sum(terms) == sum(exact_sums(terms[::-1], groups, count)) == exact_sum(terms[:9]) + exact_sum(terms[9:])
    )


def test_any_change_of_a_table_changes_its_digest():
    def digest_of(frame):
        [(_, digest, _)], *_ = outcome_of(1, frame, 1)
        return digest

    frame = drawn_table(1)[:400]
    changes = {"x": 0.5, "late": 0, "code": "9", "label": frame.label[77] % 2 + 1, "weight": 1.5}
    others = [frame.assign(**{name: frame[name].mask(frame.index == 77, cell)}) for name, cell in changes.items()]
    others += [frame.iloc[[1, 0, *range(2, 400)]], frame[:-1], frame.assign(code=frame.diagnosis, diagnosis=frame.code)]
    assert len(set(map(digest_of, [frame, *others]))) == 1 + len(others)


@pytest.mark.parametrize("kind", [RandomForestClassifier, RandomForestRegressor])
def test_threads_change_no_bit_of_a_sparse_prediction(kind):
    random = numpy.random.default_rng(0)
    X = scipy.sparse.csr_matrix(random.random((6000, 9)) * (random.random((6000, 9)) < 0.3))
    model = kind(40, max_depth=5, random_state=0).fit(X[:500], random.integers(3, size=500))
    methods = model.apply, getattr(model, "predict_proba", model.predict)
    expected = [method(X.toarray()).tobytes() for method in methods]
    for model.n_jobs in None, 2, 5:
        assert [method(X).tobytes() for method in methods] == expected


def noise(rows, features):
    random = numpy.random.default_rng(0)
    return random.normal(size=(rows, features)), random.integers(2, size=rows)


def test_a_warm_start_notices_a_change_in_any_row():
    X, y = noise(3000, 100)
    model = RandomForestClassifier(6, warm_start=True, oob_score=True, random_state=0).fit(X, y)
    X[1::2, 0] = 0
    assert model.set_params(n_estimators=8).fit(X, y).oob_score_ < 0.55


@pytest.mark.parametrize("growth", ["trees", "levels"])
def test_a_rolling_forest_scores_only_the_trees_of_its_table(growth):
    X, y = noise(3000, 5)
    model = RandomForestClassifier(10, growth=growth, warm_start=True, oob_score=True, random_state=0).fit(X[9:], y[9:])
    model.estimators_ = model.estimators_[5:]
    for trees in 10, 11:
        model.set_params(n_estimators=trees).fit(X, y)
    alone = RandomForestClassifier(5, growth=growth, warm_start=True, random_state=0).fit(X[9:], y[9:])
    alone.set_params(n_estimators=11, oob_score=True).fit(X, y)
    numpy.testing.assert_array_equal(model.oob_decision_function_, alone.oob_decision_function_)


def test_a_warm_start_knows_its_table_in_other_files(tmp_path):
    frame, model = drawn_table(0), RandomForestRegressor(2, warm_start=True, oob_score=True, random_state=0)
    model.fit(frame, frame.label, exclude=["label"])
    model.set_params(n_estimators=4).fit(written(frame, tmp_path / "table", 3, numpy.random.default_rng(0)), "label")
    cold = RandomForestRegressor(4, oob_score=True, random_state=0).fit(frame, frame.label, exclude=["label"])
    assert model.oob_score_ == cold.oob_score_


@pytest.mark.parametrize("growth", ["trees", "levels"])
@pytest.mark.parametrize("kind", [RandomForestClassifier, RandomForestRegressor])
def test_a_tree_that_draws_no_row_predicts_the_mean(growth, kind):
    X, y = noise(2000, 5)
    model = kind(40, max_samples=1, oob_score=True, growth=growth, random_state=0).fit(X, y, 1 + y)
    empty = [own.tree_ for own in model.estimators_ if not own.tree_.n_node_samples[0]]
    assert [own.value.ravel()[-1] for own in empty] == pytest.approx([numpy.average(y, weights=1 + y)] * len(empty))
    assert len(empty) > 5
    assert model.oob_score_ < (0.55 if kind is RandomForestClassifier else 0.01)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a doubtful column is judged by each of a few files")
@pytest.mark.filterwarnings("ignore:the columns")
def test_small_files_do_not_make_a_feature_look_like_row_numbers(tmp_path):
    frame = drawn_table(0)[["x", "label"]][:1000].assign(V1=numpy.arange(1000) * 7 % 900)
    sources = [written(frame, tmp_path / str(count), count, numpy.random.default_rng(0)) for count in (1, 100)]
    whole, cut = (RandomForestRegressor(1).fit(source, "label").feature_names_in_.tolist() for source in sources)
    assert whole == cut
