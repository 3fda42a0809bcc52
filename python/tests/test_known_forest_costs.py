"""Open bugs that cost a forest only time. Each counts the work that takes it."""

from concurrent.futures import BrokenExecutor
from contextlib import suppress

import numpy
import pandas
from conftest import eventually
from drawn_forests import counted, on_threads
from known_bugs import WorkerProcesses, cancelled_run, known_bug, on_thread, should

import muster
from muster._forest.warming import load_growing_loops
from muster._lake import Table
from muster._teams import tops
from muster._teams.plan import Layout, Plan
from muster.sklearn import RandomForestRegressor


def forest(trees, night=None, **settings):
    return RandomForestRegressor(trees, growth="levels", random_state=0, run=night, **settings)


@known_bug("the top grows until every node fits a worker, and each of these levels splits off a few rows")
def test_one_hot_columns_take_few_rounds_over_a_table_that_no_worker_holds(in_teams, monkeypatch):
    codes, rounds = numpy.arange(4000) % 100, counted(monkeypatch, tops.Tops, "decide")
    forest(1).fit(numpy.eye(100)[codes], numpy.random.default_rng(0).lognormal(0, 3, 100)[codes])
    assert rounds
    should(rounds[None] <= 30, rounds)


@known_bug("rows that no worker holds are read again for each stage")
def test_each_file_is_read_once_though_the_workers_cannot_hold_the_rows(run, tmp_path, monkeypatch):
    for number in range(8):
        rows = pandas.DataFrame(numpy.random.default_rng(number).random((10_000, 10)))
        rows.add_prefix("x").to_parquet(tmp_path / f"{number}.parquet")
    readings = counted(monkeypatch, Table, "read", lambda _, piece: piece)
    with on_threads(worker_memory=2 << 20) as night:
        forest(1, night, max_depth=2).fit(tmp_path, "x0")
    should(max(readings.values()) == 1, max(readings.values()))


@known_bug("a worker that has many shares goes through them for every few trees")
def test_too_few_workers_load_their_shares_no_more_often_for_more_trees(run, monkeypatch):
    def loads_for(trees):
        loads.clear()
        forest(trees, night, min_samples_leaf=100).fit(X[:, 1:], X[:, 0] + X[:, 1])
        return sum(loads.values())

    X, loads = numpy.random.default_rng(0).random((6000, 11)), counted(monkeypatch, Plan, "load")
    monkeypatch.setattr(Layout, "of", lambda *sizes, of=Layout.of: of(*sizes)._replace(pack_rows=4000))  # Few packs.
    with on_threads(worker_memory=200_000) as night:
        few, many = loads_for(2), loads_for(12)
    assert few
    should(many <= 2 * few, (few, many))


@known_bug("each worker compiles the loops for itself")
def test_a_worker_with_no_compiled_loops_gets_them_from_its_run(run, tmp_path):
    def fit():
        with suppress(muster.MusterError, BrokenExecutor):
            forest(1, night).fit(X, X[:, 0])

    telling = f"""import os, time, numba.core.event as events
class Telling(events.Listener):
    on_start = on_end = lambda *_: os.mkdir({str(tmp_path / "compiles")!r}) or time.sleep(600)
events.register("numba:compile", Telling())"""
    X = numpy.random.default_rng(0).random((100, 2))
    load_growing_loops()
    with WorkerProcesses(telling, NUMBA_CACHE_DIR=str(tmp_path / "empty")) as platform:
        with cancelled_run(1, launch=platform.launch) as night:
            fitting = on_thread(fit)
            eventually(lambda: (tmp_path / "compiles").exists() or not fitting.is_alive())
        fitting.join()
    should(not (tmp_path / "compiles").exists(), "it has begun to compile")
