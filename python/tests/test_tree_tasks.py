"""Forests by levels on tables that fit one worker, whose trees are tasks."""

import os
import signal
import tempfile
import time
import uuid
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import numpy
import pandas
import pytest
from conftest import eventually, output_of, python
from drawn_forests import nodes_of, on_threads, with_codes

import muster
import muster.worker
from muster._forest import files, shelf, staff, summary, survey, table
from muster.sklearn import RandomForestRegressor, _training

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def scratch(monkeypatch, tmp_path):
    """Small forests go to workers too. A local run's folders are made here."""
    monkeypatch.setattr(_training, "_MOST_CELLS_FOR_THREAD", 0)
    (folder := tmp_path / "scratch").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    monkeypatch.setenv("TMPDIR", str(folder))
    return folder


def test_the_rows_that_a_tree_sends_to_a_leaf_are_those_that_it_counted_there():
    X, y = with_codes(30_000)
    forest = RandomForestRegressor(1, bootstrap=False, min_samples_leaf=2, growth="levels", random_state=0)
    (tree,) = forest.fit(X, y).estimators_
    counted = tree.tree_.n_node_samples * (tree.tree_.children_left < 0)
    assert numpy.bincount(tree.apply(X), minlength=len(counted)).tolist() == counted.tolist()
    assert len(numpy.unique(tree.tree_.threshold[tree.tree_.feature == 1])) > 2000


def test_a_table_with_no_room_for_its_copy_by_columns_gives_the_same_trees(monkeypatch):
    forest, (X, y) = RandomForestRegressor(2, max_depth=9, growth="levels", random_state=0), with_codes(150_000)
    expected = nodes_of(forest.fit(X, y))
    monkeypatch.setattr(table, "has_room", lambda *_: False)
    assert nodes_of(forest.fit(X, y)) == expected


@pytest.mark.filterwarnings("ignore:every tree drew")
@pytest.mark.parametrize("where", ["no run", "local", "launched", "storage"])
def test_no_cut_of_the_rows_into_files_and_no_run_changes_a_bit(run, tmp_path, scratch, monkeypatch, where):
    """The table is larger than its sample, and has copies of its rows in other files."""
    monkeypatch.setattr(files, "_FEWEST_BUNDLE_BYTES", 1)
    monkeypatch.setattr(staff, "_MERGED_AT_ONCE", 2)
    X, y = with_codes(survey.SAMPLE_ROWS)
    random = numpy.random.default_rng(1)
    rows = pandas.DataFrame(X, columns=list("abcde")).assign(y=y).iloc[random.integers(len(y), size=220_000)]
    rows["weight"] = random.lognormal(0, 1, len(rows))
    forest = RandomForestRegressor(3, max_depth=13, oob_score=True, growth="levels", random_state=0)
    assert rows.iloc[:, :5].size > summary._MOST_TINY_CELLS
    forest.fit(rows.iloc[:, :5], rows.y, rows.weight)
    expected, ends = (nodes_of(forest), forest.oob_prediction_.tobytes()), [0, 1, 50, 50, 60_000, 60_100, 90_000, None]
    for k, (first, end) in enumerate(zip(ends, ends[1:])):
        rows[first:end].to_parquet(tmp_path / f"{k}.parquet", index=False, row_group_size=20_000)
    opening = {
        "no run": nullcontext,
        "local": lambda: muster.Run(uuid.uuid4().hex, 2),
        "launched": lambda: on_threads(3, worker_memory=64 << 20),
        "storage": lambda: on_threads(2, storage=tmp_path / "storage"),
    }
    with opening[where]() as night:
        forest.set_params(run=night)
        forest.fit(sorted(tmp_path.glob("*.parquet")), "y", "weight")
    assert (nodes_of(forest), forest.oob_prediction_.tobytes()) == expected
    assert not [*scratch.iterdir(), *tmp_path.glob("storage/*/*")]


def test_weights_that_add_up_to_a_power_of_two_give_one_model_however_they_are_cut(tmp_path):
    X, y = with_codes(1000)
    weights = numpy.random.default_rng(0).random(len(y))
    rows = pandas.DataFrame(X, columns=list("abcde")).assign(y=y, weight=weights / weights.sum())
    forest, models = RandomForestRegressor(1, max_depth=3, growth="levels", random_state=0), []
    for cut in range(50, 1000, 50):
        rows[:cut].to_parquet(tmp_path / "0.parquet", index=False)
        rows[cut:].to_parquet(tmp_path / "1.parquet", index=False)
        models.append(nodes_of(forest.fit(sorted(tmp_path.glob("*.parquet")), "y", "weight")))
    assert models == models[:1] * len(models)


def small_forest(run, trees=6):
    X, y = with_codes(5000)
    return nodes_of(RandomForestRegressor(trees, growth="levels", random_state=0, run=run).fit(X, y))


@pytest.mark.parametrize(("seconds_left", "loads"), [(float("inf"), 1), (0, 6)])
def test_a_worker_loads_the_table_once_and_hands_its_work_back_if_short_of_time(run, monkeypatch, seconds_left, loads):
    loaded = []
    monkeypatch.setattr(muster.worker, "seconds_left", lambda: seconds_left)
    expected, load = small_forest(None), table.Table
    monkeypatch.setattr(table, "Table", lambda *given: loaded.append(1) or load(*given))
    with on_threads() as night:
        assert small_forest(night) == expected
    assert len(loaded) == loads


def test_large_trees_pass_through_the_cluster_in_chunks_and_are_freed(run, monkeypatch):
    monkeypatch.setattr(shelf, "_CHUNK_BYTES", 20_000)
    names, read = [], shelf.ClusterShelf.read
    monkeypatch.setattr(shelf.ClusterShelf, "read", lambda own, name: names.append((own, name)) or read(own, name))
    with on_threads(2) as night:
        assert small_forest(night) == small_forest(None)
        assert len({name for _, name in names if not name.endswith("-1")}) > 6
        assert not any(
            chunks.size() for own, _ in names if own._maps[0]._runner is night.client._runner for chunks in own._maps
        )


def test_a_tree_that_fails_fails_the_fit_and_leaves_nothing(run, tmp_path, monkeypatch):
    monkeypatch.setattr(table, "Table", lambda *_: 1 / 0)
    with on_threads(storage=tmp_path / "storage") as night:
        with pytest.raises(ZeroDivisionError):
            small_forest(night)
        assert night.client.map("run/leftovers").size() == 0
        assert not list(tmp_path.glob("storage/*/*"))


def test_an_interrupted_fit_frees_its_workers(run, monkeypatch):
    grown, grow = [], table.Table.grow

    def interrupt(_training, trees):
        next(iter(trees))
        raise KeyboardInterrupt

    monkeypatch.setattr(table.Table, "grow", lambda own, seed: grown.append(seed) or grow(own, seed))
    monkeypatch.setattr(_training.Training, "_with_progress", interrupt)
    with on_threads() as night, pytest.raises(KeyboardInterrupt):
        small_forest(night, 2000)
    assert 0 < len(grown) < 2000


def test_a_cancelled_run_leaves_no_folder(run, scratch):
    with muster.Run(uuid.uuid4().hex, 1) as night, ThreadPoolExecutor() as pool:
        fitting = pool.submit(small_forest, night, 5000)
        eventually(lambda: len(list(scratch.glob("muster-forest-*/*"))) > 3)
        night.cancel()
        assert isinstance(fitting.exception(60), BrokenExecutor)
    assert not list(scratch.glob("muster-forest-*"))


def test_folders_that_no_driver_came_back_to_are_removed_after_a_week(scratch):
    old, recent = Path(shelf.new_folder("a")), Path(shelf.new_folder("b"))
    os.utime(old, (0, time.time() - 8 * 24 * 3600))
    assert {Path(shelf.new_folder("c")), recent} == set(scratch.iterdir())


def test_workers_need_neither_scikit_learn_nor_scipy(run, tmp_path, monkeypatch):
    for name in "sklearn", "scipy":
        (tmp_path / f"{name}.py").write_text("raise ImportError('not installed')")
    monkeypatch.syspath_prepend(tmp_path)
    X, y = with_codes(2000)
    pandas.DataFrame(X, columns=list("abcde")).assign(y=y).to_parquet(tmp_path / "0.parquet")
    with muster.Run(uuid.uuid4().hex, 1) as night:
        forest = RandomForestRegressor(30, max_depth=2, oob_score=True, growth="levels", random_state=0, run=night)
        assert forest.fit([tmp_path / "0.parquet"], "y").oob_score_ > 0
        assert "not installed" in str(night.executor.submit(exec, "import scipy").exception())


DRIVER = """
import os, sys, muster, muster.sklearn, numpy, pandas
from muster._forest import job

cluster, fate, path = sys.argv[1:]
parcels, found = job.Job.parcels, []

def watch(own, stage):
    kind = stage.name.partition("-")[0]
    found.append((kind, sum(key.startswith(stage.name + ":") for key in own.map.keys())))
    for number, parcel in enumerate(parcels(own, stage)):
        if (fate, kind, number) == ("dies", "trees", 0):
            run._fleet.processes[0].kill()
        if (fate, kind, number) == ("dies", "trees", 20):
            os.kill(os.getpid(), 9)
        yield parcel

job.Job.parcels = watch
forest = muster.sklearn.RandomForestRegressor(120, random_state=0, growth="levels")
rows = pandas.read_parquet(path).drop(columns="y")
with muster.Run("night", workers=2 if fate == "dies" else 3, cluster=cluster) as run:
    grown = forest.set_params(run=run).fit([path], "y").predict(rows)
alone = forest.set_params(run=None).fit([path], "y").predict(rows)
print(dict(found)["trees"] > 20 and dict(found)["bin"] > 0, numpy.array_equal(grown, alone))
"""


@pytest.mark.parametrize("is_folder_lost", [False, True])
def test_a_forest_carries_on_after_a_worker_the_driver_and_a_node_are_killed(
    doomed_cluster, tmp_path, scratch, is_folder_lost
):
    X, y = with_codes(20_000)
    pandas.DataFrame(X, columns=list("abcde")).assign(y=y).to_parquet(path := tmp_path / "0.parquet")
    nodes = ",".join(doomed_cluster.nodes)
    assert python("-c", DRIVER, nodes, "dies", path).wait(timeout=240) == -signal.SIGKILL
    doomed_cluster.signal(doomed_cluster.nodes[0])
    (folder,) = scratch.glob("muster-forest-*")
    if is_folder_lost:
        folder.rename(tmp_path / "lost")
    assert output_of(python("-c", DRIVER, nodes, "ends", path)) == f"{not is_folder_lost} True\n"
    assert not list(scratch.glob("muster-forest-*"))
