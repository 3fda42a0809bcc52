import errno
import pickle
import subprocess
import sys
import threading
import uuid
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor, wait

import numpy
import pandas
import pytest
from conftest import eventually, fill_quota, reports_of
from sklearn import ensemble
from sklearn.model_selection import GridSearchCV
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from sklearn.utils.estimator_checks import check_estimator

import muster
from muster._forest.loops.compiling import compiled
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, _training, _trees

each_kind = pytest.mark.parametrize("kind", [RandomForestClassifier, RandomForestRegressor])


@pytest.fixture(scope="module")
def night(cluster):
    with muster.Run(uuid.uuid4().hex, workers=3, cluster=cluster.nodes) as night:
        yield night


@pytest.fixture(autouse=True)
def small_forests_go_to_workers(monkeypatch):
    monkeypatch.setattr(_training, "_MOST_CELLS_FOR_THREAD", 0)


def table(kind, rows=3000, seed=0):
    """Only a, b and the gaps in c matter."""
    random = numpy.random.default_rng(seed)
    X = pandas.DataFrame(random.standard_normal((rows, 6)).astype(numpy.float32), columns=list("abcdef"))
    X.loc[random.random(rows) < 0.3, "c"] = None
    score = X.a + numpy.sin(2 * X.b) + 2 * X.c.isna() + random.standard_normal(rows) / 8
    return X, 1e6 + score if kind is RandomForestRegressor else numpy.array(["ash", "élm", "oak"])[
        numpy.digitize(score, [0, 1.5])
    ]


def nodes_of(model):
    return [(tree.tree_.threshold.tobytes(), tree.tree_.value.tobytes()) for tree in model.estimators_]


@pytest.mark.parametrize("is_in_files", [False, True])
@pytest.mark.parametrize("decay", [0.99, 0.9])
def test_light_rows_do_not_outvote_heavy_ones(tmp_path, growth, is_in_files, decay):
    """The truth turns half a circle from the oldest row to the latest."""
    X, latest = numpy.random.default_rng(0).standard_normal((2, 5000, 2))
    age = numpy.arange(5000)
    y = X[:, 0] * numpy.cos(age / 1600) + X[:, 1] * numpy.sin(age / 1600) > 0
    rows = pandas.DataFrame(X, columns=["a", "b"])
    model = RandomForestClassifier(20, growth=growth, random_state=0)
    if is_in_files:
        for k in range(2):
            rows.assign(y=y, weight=decay**age)[2500 * k :][:2500].to_parquet(tmp_path / f"{k}.parquet")
        model.fit(sorted(tmp_path.iterdir()), "y", "weight")
    else:
        model.fit(rows, y, decay**age)
    assert model.score(pandas.DataFrame(latest, columns=rows.columns), latest[:, 0] > 0) > 0.93
    assert model.feature_importances_[0] > model.feature_importances_[1]


@pytest.mark.parametrize("weight", [10, 100])
def test_a_share_of_the_rows_is_the_same_share_of_heavy_ones(growth, weight):
    X, y = table(RandomForestClassifier, 1000)
    model = RandomForestClassifier(1, min_samples_leaf=0.05, bootstrap=False, growth=growth, random_state=0)
    (tree,) = model.fit(X, y, numpy.full(1000, weight)).estimators_
    assert 50 <= numpy.unique(tree.apply(X.to_numpy()), return_counts=True)[1].min() < 100


@pytest.mark.parametrize("are_whole", [False, True])
def test_weights_give_one_model_at_any_scale(growth, are_whole):
    X, y = table(RandomForestRegressor)
    weights = numpy.random.default_rng(0).uniform(500, 1500, len(y)).round(0 if are_whole else 9)
    forest = RandomForestRegressor(20, min_samples_leaf=20, oob_score=True, growth=growth, random_state=0)
    heavy, light = ((nodes_of(forest.fit(X, y, own)), forest.oob_score_) for own in (weights, weights / 2048))
    assert heavy == light


@pytest.mark.usefixtures("each_engine")
def test_the_targets_of_rows_with_no_weight_cost_the_others_no_precision():
    X = numpy.random.default_rng(0).random((3000, 1))
    is_masked = numpy.arange(len(X)) % 100 == 0
    forest = RandomForestRegressor(3, growth="levels", random_state=0)
    assert forest.fit(X, (1.7e9 + X[:, 0]) * ~is_masked, ~is_masked).score(X, 1.7e9 + X[:, 0]) > 0.999


@pytest.mark.parametrize("weight", [1e-300, 1e303])
def test_weights_whose_sum_cannot_be_scaled_are_refused(weight):
    with pytest.raises(ValueError, match="scale them"):
        RandomForestClassifier(growth="levels").fit([[0], [1]], [0, 1], [weight, weight])


@pytest.mark.parametrize(("size", "weight"), [(1e-9, 1), (1e-130, 1), (1, 1e250), (1e60, 1e100), (1e-9, 1e-200)])
def test_targets_and_weights_of_any_size_are_learnt(growth, size, weight):
    X = numpy.random.default_rng(0).normal(size=(500, 3))
    model = RandomForestRegressor(5, min_impurity_decrease=1e-4 * size**2, growth=growth, random_state=0)
    model.fit(X, X[:, 0] * size, numpy.full(500, weight))
    assert model.predict(X) / size == pytest.approx(X[:, 0], abs=0.7)
    assert model.feature_importances_[0] > 0.99
    root = model.estimators_[0].tree_
    assert [root.impurity[0] / size**2, root.weighted_n_node_samples[0] / weight / 500] == pytest.approx([1, 1], 0.2)
    assert 30 < root.n_leaves < 100


@pytest.mark.parametrize(("size", "weight"), [(1e-170, 1), (1e130, 1e100), (1e-100, 1e-200)])
def test_targets_whose_importances_could_not_be_numbers_are_refused(size, weight):
    with pytest.raises(ValueError, match="squared errors would not fit floats: scale"):
        RandomForestRegressor().fit([[0], [1]], [0, size], [weight, weight])


def test_the_bits_of_gaps_and_zeros_change_no_model(growth):
    X, y = table(RandomForestClassifier)
    X = X.round(1).to_numpy()
    forest = RandomForestClassifier(3, growth=growth, random_state=0)
    plain, signed = (numpy.where(numpy.isnan(X) | (X == 0), numpy.copysign(X, sign), X) for sign in (1, -1))
    assert nodes_of(forest.fit(plain, y)) == nodes_of(forest.fit(signed, y))


def test_trees_on_bins_become_scikit_learns_only_when_they_are_used(monkeypatch):
    made, from_bins = [], _trees.from_bins
    monkeypatch.setattr(_trees, "from_bins", lambda *given: made.append(1) or from_bins(*given))
    X, y = table(RandomForestClassifier)
    model = RandomForestClassifier(5, growth="levels").fit(X, y).fit(X, y)
    assert not made
    assert type(pickle.loads(pickle.dumps(model)).estimators_) is list
    assert (len(model.estimators_[1:] + model.estimators_), model.score(X, y) > 0.9, len(made)) == (9, True, 5)


@each_kind
def test_scikit_learns_own_checks(kind, growth):
    check_estimator(kind(10, growth=growth), on_skip=None)


@each_kind
def test_workers_grow_this_processs_model_which_is_as_good_as_scikit_learns(night, kind, growth):
    (X, y), test = table(kind), table(kind, seed=1)
    weights = numpy.random.default_rng(0).random(len(y))
    settings = {"n_estimators": 40, "max_depth": 7, "min_samples_leaf": 3, "oob_score": True, "random_state": 0}
    model = kind(**settings, growth=growth, run=night).fit(X, y, weights)

    assert nodes_of(model) == nodes_of(kind(**settings, growth=growth).fit(X, y, weights))
    theirs = getattr(ensemble, kind.__name__)(**settings).fit(X, y, weights)
    assert model.score(*test) > theirs.score(*test) - 0.02
    assert model.oob_score_ == pytest.approx(model.score(*test), abs=0.03)
    assert model.feature_importances_ == pytest.approx(theirs.feature_importances_, abs=0.05)
    assert min(tree.tree_.n_node_samples.min() for tree in model.estimators_) == 3
    assert night.client.map("run/leftovers").size() == 0


@each_kind
@pytest.mark.parametrize("gap", [numpy.nan, 0])
def test_the_driver_of_local_workers_grows_a_small_forest_itself_as_they_would(night, kind, gap, monkeypatch):
    X, y = table(kind)
    X = X.fillna(gap)
    monkeypatch.setattr(_training.Crew, "prepare", lambda *_: None)  # No fit waits for its calls, so one may end late.
    counts, models = [len(reports_of(night.client))], []
    for _ in range(2):
        models.append(nodes_of(kind(7, random_state=5, run=night).fit(X, y)))
        counts.append(len(reports_of(night.client)))
        monkeypatch.undo()
    assert counts[0] < counts[1] == counts[2]
    assert models[0] == models[1]


def test_workers_grow_whole_trees_on_shared_rows_with_a_gap(night):
    X, y = table(RandomForestClassifier, 20_000)
    settings = {"n_estimators": 2, "max_depth": 3, "random_state": 0}
    model = RandomForestClassifier(**settings, run=night).fit(X, y)
    assert nodes_of(model) == nodes_of(RandomForestClassifier(**settings).fit(X, y))


def test_a_failed_fit_leaves_the_earlier_model_whole(monkeypatch):
    X = pandas.DataFrame({"height": numpy.arange(200.0)})
    model = RandomForestClassifier(30, oob_score=True, random_state=0).fit(X, numpy.repeat(["oak", "elm"], 100))
    later = X.rename(columns={"height": "girth"}), numpy.repeat(["elm", "ash"], 100)
    with monkeypatch.context() as failing:
        failing.setattr(_training.Training, "grow", lambda *_: 1 / 0)
        with pytest.raises(ZeroDivisionError):
            model.fit(*later)
    assert model.predict(X[::150]).tolist() == ["oak", "elm"]
    assert not hasattr(model.set_params(oob_score=False).fit(*later), "oob_score_")


@pytest.mark.parametrize("damage", ["an empty index", "empty code", "another type's code"])
def test_a_kernel_whose_cache_is_damaged_is_compiled_again(tmp_path, monkeypatch, damage):
    def twice(number):
        return 2 * number

    monkeypatch.setattr("numba.config.CACHE_DIR", str(tmp_path))
    assert [compiled(twice)(number) for number in (2, 1.25)] == [4, 2.5]
    (index,), (for_integers, for_floats) = tmp_path.rglob("*.nbi"), sorted(tmp_path.rglob("*.nbc"))
    damaged = index if "index" in damage else for_floats
    damaged.write_bytes(b"" if "empty" in damage else for_integers.read_bytes())
    first, second = compiled(twice), compiled(twice)
    assert first(1.25) == second(1.25) == 2.5
    assert second.stats.cache_hits


@pytest.mark.parametrize("is_filled", [False, True])
def test_a_cache_that_cannot_be_written_is_read_or_done_without(tmp_path, monkeypatch, is_filled):
    def twice(number):
        return 2 * number

    def refuse(*_, **__):
        raise OSError(errno.EROFS, "Read-only file system")

    monkeypatch.setattr("numba.config.CACHE_DIR", str(tmp_path) if is_filled else "")
    if is_filled:
        compiled(twice)(1)
    for writing in "tempfile.TemporaryFile", "numba.core.caching.IndexDataCacheFile._open_for_write":
        monkeypatch.setattr(writing, refuse)
    loop = compiled(twice)
    assert (loop(2), loop(1.25), sum(loop.stats.cache_hits.values())) == (4, 2.5, is_filled)


@pytest.mark.usefixtures("each_engine")
def test_levels_try_further_features_where_the_first_are_constant():
    X, y = numpy.eye(40), numpy.arange(40) % 2
    assert RandomForestClassifier(2, growth="levels", bootstrap=False, max_features=2).fit(X, y).score(X, y) == 1


@pytest.mark.parametrize("features", [1, 1100])
def test_equal_rows_are_drawn_one_by_one(growth, features):
    X, y = numpy.zeros((1000, features)), numpy.arange(1000) < 100
    model = RandomForestClassifier(20, growth=growth, random_state=0).fit(X, y)
    assert [tree.predict_proba(X[:1])[0, 1] for tree in model.estimators_] == pytest.approx([0.1] * 20, abs=0.04)


def test_a_search_over_a_pipeline_uses_the_run_and_gives_a_forest_that_loads_without_muster(night, growth):
    X, y = table(RandomForestClassifier, 600)
    pipeline = make_pipeline(StandardScaler(), RandomForestClassifier(4, growth=growth, random_state=0, run=night))
    search = GridSearchCV(pipeline, {"randomforestclassifier__max_depth": [1, 5, 5]}, cv=2).fit(X, y)
    best = search.best_estimator_[-1]
    assert (best.max_depth, best.run) == (5, night)
    assert pickle.loads(pickle.dumps(best)).run is None
    program = (
        "import pickle, sys; sys.modules['muster'] = None;"
        "print(pickle.load(sys.stdin.buffer).predict([[1, 0.5, float('nan'), 0, 0, 0]]))"
    )
    assert (
        subprocess.check_output([sys.executable, "-c", program], input=pickle.dumps(best.to_sklearn())) == b"['oak']\n"
    )


@each_kind
def test_shards_may_differ_in_format_order_of_columns_and_labels(night, kind, growth, tmp_path):
    X, y = table(kind)
    rows = X.assign(label=y, weight=0.5).sort_values("label")
    rows[:900].to_parquet(tmp_path / "0.parquet")
    rows[900:2000].iloc[:, ::-1].to_csv(tmp_path / "1.csv", index=False, encoding="utf-8-sig", lineterminator="\r\n")
    rows[2000:].to_csv(tmp_path / "2.csv.gz", index=False)
    files = sorted(tmp_path.iterdir())
    settings = {"n_estimators": 3, "max_depth": 5, "random_state": 0, "growth": growth}

    model = kind(**settings, bootstrap=False, run=night).fit(files, "label", "weight")
    assert nodes_of(model) == nodes_of(kind(**settings, bootstrap=False).fit(rows[X.columns], rows.label, rows.weight))
    model.set_params(n_estimators=30, bootstrap=True, oob_score=True).fit(files, "label", "weight")
    assert model.oob_score_ == pytest.approx(model.score(*table(kind, seed=1)), abs=0.05)


def test_a_bad_file_that_only_a_worker_sees_is_named_with_the_cause(night, tmp_path):
    for k in range(40):
        (tmp_path / f"{k}.csv").write_text("a,b,label\n1,2,x\n")
    (tmp_path / "17.csv").write_text("a,b,label\n1,2,x\n1,1e99,x\n")
    with pytest.raises(ValueError, match=r"17\.csv: .*'b' is infinite or too large in row 2"):
        RandomForestClassifier(run=night).fit(tmp_path, "label")
    assert night.client.map("run/leftovers").size() == 0


def test_a_table_of_empty_files_is_refused(tmp_path):
    (tmp_path / "0.csv").write_text("a,b,label\n")
    with pytest.raises(ValueError, match="no rows"):
        RandomForestClassifier().fit(tmp_path, "label")


def test_a_csv_files_labels_are_numbers_only_if_all_shards_have_numbers(tmp_path):
    (tmp_path / "0.csv").write_text("a,label\n1,10\n2,9\n")
    (tmp_path / "1.csv").write_text("a,label\n3,x\n")
    assert RandomForestClassifier(1).fit([tmp_path / "0.csv"], "label").classes_.tolist() == [9, 10]
    assert RandomForestClassifier(1).fit(sorted(tmp_path.iterdir()), "label").classes_.tolist() == ["10", "9", "x"]


def test_cancelling_stops_a_forest_on_the_drivers_threads(cluster, monkeypatch):
    monkeypatch.undo()
    begun, may_end, grown = threading.Event(), threading.Event(), []

    def grow_slowly(_job, seeds):
        grown.extend(seeds)
        begun.set()
        may_end.wait(60)

    monkeypatch.setattr(_trees, "grow_whole", grow_slowly)
    with muster.Run(uuid.uuid4().hex, workers=2, cluster=cluster.nodes) as night, ThreadPoolExecutor() as pool:
        fitting = pool.submit(RandomForestClassifier(50, run=night).fit, *table(RandomForestClassifier))
        assert begun.wait(60)
        night.cancel()
        try:
            assert isinstance(fitting.exception(30), BrokenExecutor)
        finally:
            may_end.set()
    for thread in threading.enumerate():
        if thread.name.startswith("muster-forest"):
            thread.join()
    assert len(grown) <= 2


@pytest.mark.usefixtures("each_engine")
def test_a_forest_by_levels_waits_for_room(cluster):
    X, y = table(RandomForestClassifier)
    with muster.Run(uuid.uuid4().hex, workers=2, cluster=cluster.nodes) as night, ThreadPoolExecutor() as pool:
        fitting = pool.submit(RandomForestClassifier(4, random_state=5, growth="levels", run=night).fit, X, y)
        eventually(lambda: night.client.map("run/leftovers").size())
        ballast = fill_quota(night)
        assert not wait([fitting], timeout=4).done
        ballast.delete()
        expected = RandomForestClassifier(4, random_state=5, growth="levels").fit(X, y)
        assert nodes_of(fitting.result()) == nodes_of(expected)
