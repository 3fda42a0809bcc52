"""Forests on tables that no worker can hold, which must give the trees of growing depth first."""

import hashlib
import signal
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import fsspec
import numpy
import pandas
import pytest
from conftest import eventually, fill_quota, output_of, python
from drawn_forests import counted, drawn_forest, nodes_of, on_threads, with_codes

import muster
import muster.worker
from muster._forest import retries, shelf, table
from muster._forest.rows import Lots
from muster._run import storage
from muster._tasks.teams import Team
from muster._teams import members, subtrees, tops
from muster._teams.plan import Layout, Plan
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, _training


def lay_out(monkeypatch, layout):
    monkeypatch.setattr(_training, "has_room", lambda *_: False)
    monkeypatch.setattr(Layout, "of", lambda *_: layout)


def drawn_layout(seed, rows, teams=1):
    random = numpy.random.default_rng([seed, 1])
    shares, batch, group = random.integers(1, [min(rows, 5) + 1, 4, 4]).tolist()
    return Layout(teams, shares, batch, group, max(2, rows // int(random.choice([1, 4, 30]))))


@pytest.mark.parametrize("seed", range(112))
def test_any_layout_gives_the_trees_of_growing_depth_first(monkeypatch, seed):
    forest, data = drawn_forest(seed, trees=3)
    expected = nodes_of(forest.fit(*data))
    lay_out(monkeypatch, drawn_layout(seed, len(data[1])))
    monkeypatch.setattr(tops, "SUMS_OF_A_ROUND", [1 << 20, 1 << 20, 30_000][seed % 3])
    assert nodes_of(forest.fit(*data)) == expected


@pytest.mark.parametrize("seed", range(12))
def test_so_do_any_teams_with_any_number_of_workers(run, monkeypatch, tmp_path, seed):
    forest, data = drawn_forest(seed, trees=5)
    expected = nodes_of(forest.fit(*data))
    lay_out(monkeypatch, drawn_layout(seed, len(data[1]), teams=1 + seed % 3))
    monkeypatch.setattr(shelf, "_CHUNK_BYTES", 5000)
    with on_threads([1, 2, 7, 4][seed % 4], storage=tmp_path if seed % 5 % 2 else None) as night:
        assert nodes_of(forest.set_params(run=night).fit(*data)) == expected
        assert not night.client.map("run/leftovers").size()
    assert not list(tmp_path.glob("*/*"))


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    X, y = with_codes(30_000)
    rows, folder = pandas.DataFrame(X, columns=list("abcde")).assign(y=y), tmp_path_factory.mktemp("lake")
    for k in range(3):
        rows[10_000 * k :][:10_000].to_parquet(folder / f"{k}.parquet", index=False)
    return folder


def fitted(lake, run=None, trees=6, **settings):
    forest = RandomForestRegressor(trees, max_features=2, growth="levels", random_state=0, run=run, **settings)
    return nodes_of(forest.fit(lake, "y"))


@pytest.fixture(scope="module")
def expected(lake):
    return fitted(lake)


def test_workers_with_little_memory_form_teams_and_move_rows_through_s3(run, lake, expected, s3, caplog):
    with (
        muster.Run(uuid.uuid4().hex, 3, storage=s3, worker_memory=6 << 20) as night,
        caplog.at_level("DEBUG", "muster"),
    ):
        assert fitted(lake, night) == expected
        assert not fsspec.filesystem("s3", skip_instance_cache=True).du(s3)
    assert "teams=1, shares=3" in caplog.text


def test_codes_that_matter_only_beside_another_feature_are_learnt(in_teams):
    random = numpy.random.default_rng(0)
    X = numpy.column_stack([random.integers(1000, size=60_000), random.integers(2, size=60_000)])
    y = random.normal(size=1000)[X[:, 0]] * (2 * X[:, 1] - 1)
    forest = RandomForestRegressor(3, growth="levels", random_state=0).fit(X[:50_000], y[:50_000])
    assert forest.score(X[50_000:], y[50_000:]) > 0.95


def test_a_block_that_is_too_large_for_a_round_takes_several(run, lake, monkeypatch):
    expected, sizes, merge = fitted(lake, trees=1, max_depth=2), [], muster._tasks.task.MapWriter.merge
    lay_out(monkeypatch, Layout(1, 2, 1, 1, 2))
    monkeypatch.setattr(tops, "SUMS_OF_A_ROUND", 20_000)
    monkeypatch.setattr(muster._tasks.task.MapWriter, "merge", lambda *all: sizes.append(len(all[2])) or merge(*all))
    with on_threads(2) as night:
        assert fitted(lake, night, trees=1, max_depth=2) == expected
    assert max(sizes) == 20_000


def test_small_heaps_take_a_wide_tables_rounds(request, monkeypatch):
    monkeypatch.setenv("MUSTER_JAVA_OPTS", "-Xmx256m")
    nodes = request.getfixturevalue("doomed_cluster").nodes
    X = numpy.random.default_rng(0).random((2000, 1200))
    forest = RandomForestRegressor(32, max_depth=1, max_features=None, growth="levels", random_state=0)
    expected = nodes_of(forest.fit(X, X.sum(axis=1)))
    lay_out(monkeypatch, Layout(1, 2, 32, 32, 2))
    with muster.Run("small heaps", workers=2, cluster=nodes) as run:
        assert nodes_of(forest.set_params(run=run).fit(X, X.sum(axis=1))) == expected


@pytest.mark.parametrize("has_room", [True, False])
def test_rows_leave_the_root_once_if_there_is_room_to_remember_their_nodes(monkeypatch, has_room):
    X = numpy.random.default_rng(0).random((20_000, 8))
    forest, y = RandomForestClassifier(1, growth="levels", random_state=0), X[:, :4].sum(axis=1) > 2
    expected = nodes_of(forest.fit(X, y))
    lay_out(monkeypatch, Layout(1, 1, 1, 1, 40))  # Its top outgrows numbers of one byte.
    monkeypatch.setattr(tops, "_TRAILS_TO_MEMORY", 1 if has_room else 1 << 40)
    draws = counted(monkeypatch, Lots, "draws", lambda lots, _seed: len(lots.tickets))
    assert nodes_of(forest.fit(X, y)) == expected
    assert (draws[len(X)] == 1) == has_room


@pytest.mark.parametrize(("depth", "moves"), [(3, False), (None, True)])
def test_rows_move_only_if_the_histograms_that_are_left_would_weigh_more(monkeypatch, depth, moves):
    X = numpy.random.default_rng(0).random((40_000, 20))
    lay_out(monkeypatch, Layout(1, 2, 1, 1, 40_000))
    moved = counted(monkeypatch, subtrees, "move")
    RandomForestClassifier(1, max_depth=depth, growth="levels", random_state=0).fit(X, X[:, :10].sum(axis=1) > 5)
    assert bool(moved) == moves


def test_moved_rows_and_totals_are_freed_as_the_trees_are_finished(run, lake, expected, tmp_path, monkeypatch):
    lay_out(monkeypatch, Layout(1, 2, 3, 1, 5000))
    names, waiting, totals, move = [], [], [], subtrees.move

    def note(*arguments):
        names.append((moved := move(*arguments)).name)
        waiting.append(sum(path.name in names for path in tmp_path.glob("*/*")))
        (name,) = (own for own in night.client.map("run/leftovers").all().popitem()[1][2] if "team" in own)
        totals.extend(key for key in night.client.map(name).keys() if key.startswith("totals"))  # noqa: SIM118
        return moved

    monkeypatch.setattr(subtrees, "move", note)
    with on_threads(storage=tmp_path) as night:
        loads = counted(monkeypatch, Plan, "load")
        assert fitted(lake, night) == expected
    assert (waiting, totals, loads[None]) == ([1, 2] * 6, [], 2)


def test_a_throttled_fleet_fills_one_team_at_a_time(run, lake, expected, monkeypatch):
    lay_out(monkeypatch, Layout(3, 2, 2, 2, 5000))
    allowed, at_work, go_through = threading.Semaphore(2), [], members.go_through

    def launch(event):
        with allowed:
            muster.worker.handler({**event, "idle": 0.3})

    def note(meeting, desk, plan, team):
        at_work.append(team)
        yield from go_through(meeting, desk, plan, team)

    monkeypatch.setattr(members, "go_through", note)
    with muster.Run(uuid.uuid4().hex, 6, launch=launch) as night:
        assert fitted(lake, night) == expected
    assert at_work == sorted(at_work)


def test_workers_that_have_time_for_one_task_each_finish_the_forest(run, lake, monkeypatch):
    expected = fitted(lake, trees=1)
    lay_out(monkeypatch, Layout(1, 2, 1, 1, 15_000))
    monkeypatch.setattr(muster.worker, "seconds_left", lambda: 0)
    tasks = counted(monkeypatch, members._InStore, "_share_of", lambda member, _: member)
    with on_threads(2) as night:
        assert fitted(lake, night, trees=1) == expected
    assert set(tasks.values()) == {1}


def test_a_newcomer_decides_a_round_whose_scribe_left_and_frees_its_totals(run, lake, monkeypatch):
    expected, run_round = fitted(lake, trees=1), members._InStore._run
    lay_out(monkeypatch, Layout(1, 1, 1, 1, 5000))

    def leaving_after_each_task(member, *arguments):
        value = run_round(member, *arguments)
        if member._is_scribe:
            raise members._Left
        return value

    monkeypatch.setattr(members._InStore, "_run", leaving_after_each_task)
    decided = counted(monkeypatch, tops.Tops, "decide", lambda _, own, totals: totals.tobytes())
    with on_threads() as night:
        assert fitted(lake, night, trees=1) == expected
    assert set(decided.values()) == {1}


def test_a_newcomer_makes_no_call_for_the_rounds_that_are_decided_or_reported(run, lake, monkeypatch):
    expected, levels, level = fitted(lake, trees=3), [], Team.level
    lay_out(monkeypatch, Layout(1, 1, 3, 1, 5000))
    monkeypatch.setattr(members._InStore, "_run", leaving_before_its_second_task(members._InStore._run))
    monkeypatch.setattr(
        Team, "level", lambda team, number, **terms: levels.append(number) or level(team, number, **terms)
    )
    with on_threads() as night:
        assert fitted(lake, night, trees=3) == expected
    assert len(set(levels)) > 10
    assert max(map(levels.count, levels)) <= 4  # The rounds of moving and growing are passed until the next report.


def leaving_before_its_second_task(run_round):
    def run(member, *arguments):
        if member._is_scribe:
            raise members._Left
        return run_round(member, *arguments)

    return run


@pytest.mark.parametrize("step", [(Plan, "load"), (subtrees, "move"), (subtrees, "grow")])
@pytest.mark.parametrize("failures", [2, 10**9])
def test_storage_that_fails_is_tried_again_or_leaves_the_finished_work(
    run, lake, expected, tmp_path, monkeypatch, step, failures
):
    """It begins to fail when the step is taken for the second team."""
    lay_out(monkeypatch, Layout(2, 2, 3, 3, 5000))
    monkeypatch.setattr(retries, "SECONDS_OF_TRYING", 30 if failures == 2 else 0)
    steps, left, name = counted(monkeypatch, *step), [failures], uuid.uuid4().hex
    grafts = counted(monkeypatch, subtrees, "grafted")

    def failing(action):
        def act(*arguments):
            if threading.current_thread() is not threading.main_thread() and grafts[None] == 3 and is_due():
                left[0] -= 1
                raise ConnectionResetError("the store is away")
            return action(*arguments)

        return act

    def is_due():
        return left[0] > 0 and steps[None] > (6 if step[1] == "move" else 2)

    for action in "read", "write":
        monkeypatch.setattr(storage, action, failing(getattr(storage, action)))
    if failures > 2:
        with pytest.raises(OSError, match="the forest's file"), on_threads(1, name, storage=tmp_path) as night:
            fitted(lake, night)
        left[0] = 0
    with on_threads(1, name, storage=tmp_path) as night:
        assert fitted(lake, night) == expected
    assert (left[0], grafts[None]) == (0, 6)


@pytest.mark.slow
@pytest.mark.parametrize("step", [(table.Table, "grow"), (Plan, "load"), (subtrees, "move")])
def test_workers_wait_for_room_that_runs_out_while_the_trees_grow(run, lake, expected, monkeypatch, step):
    ballast, take_step = [], getattr(*step)

    def fill_first(*arguments):
        if not ballast:
            ballast.append(fill_quota(night))
        return take_step(*arguments)

    if step[0] is not table.Table:
        lay_out(monkeypatch, Layout(1, 2, 3, 3, 5000))
    monkeypatch.setattr(*step, fill_first)
    with on_threads() as night, ThreadPoolExecutor() as pool:
        fitting = pool.submit(fitted, lake, night)
        eventually(lambda: ballast)
        assert not wait([fitting], timeout=2).done
        ballast[0].delete()
        night.client.namespaces.set_quota(night.namespace, 1 << 30)
        assert fitting.result() == expected


DRIVER = """
import hashlib, os, random, subprocess, sys, threading, time
import muster, muster.sklearn
from muster._forest.job import Job
from muster._teams import leading

cluster, fate, lake, storage = sys.argv[1:]
workers, grow_in_teams, chance = [], leading.grow_in_teams, random.Random(fate)

def launch(event):
    variables = {f"MUSTER_{key.upper()}": value for key, value in event.items()}
    command = [sys.executable, "-m", "muster.worker", "--seconds", "8", "--idle", "1"]
    workers.append(subprocess.Popen(command, env={**os.environ, **variables}, stdout=subprocess.DEVNULL))

def watch(*arguments):
    for number, tree in enumerate(grow_in_teams(*arguments)):
        if number % 8 == 0 and (alive := [each for each in workers if each.poll() is None]):
            chance.choice(alive).kill()
        if fate == "dies" and number == 10:
            os.kill(os.getpid(), 9)
        yield tree

def require_earlier_trees(job, order, *rest, led=Job.led):
    found = sum(key.startswith(f"{order.name}:") for key in job.map.keys())
    assert found > 10 if fate == "ends" else not found, "the trees of the driver that died are to be kept"
    return led(job, order, *rest)

leading.grow_in_teams, Job.led = watch, require_earlier_trees
forest = muster.sklearn.RandomForestRegressor(40, max_features=2, oob_score=True, growth="levels", random_state=0)
workers_asked = 4 if fate == "dies" else 3
with muster.Run("night", workers_asked, launch=launch, cluster=cluster, storage=storage, worker_memory=6 << 20) as run:
    forest.set_params(run=run).fit(lake, "y")
for worker in workers:
    worker.kill()
trees = [tree.tree_.threshold.tobytes() + tree.tree_.value.tobytes() for tree in forest.estimators_]
print(hashlib.sha256(b"".join(trees) + forest.oob_prediction_.tobytes()).hexdigest())
"""


def test_short_lives_kills_a_dead_node_and_a_new_driver_change_no_bit(doomed_cluster, lake, tmp_path):
    forest = RandomForestRegressor(40, max_features=2, oob_score=True, growth="levels", random_state=0).fit(lake, "y")
    trees = [tree.tree_.threshold.tobytes() + tree.tree_.value.tobytes() for tree in forest.estimators_]
    expected = hashlib.sha256(b"".join(trees) + forest.oob_prediction_.tobytes()).hexdigest()
    nodes, folder = ",".join(doomed_cluster.nodes), tmp_path / "storage"
    assert python("-c", DRIVER, nodes, "dies", lake, folder).wait(timeout=240) == -signal.SIGKILL
    doomed_cluster.signal(doomed_cluster.nodes[0])
    assert output_of(python("-c", DRIVER, nodes, "ends", lake, folder)) == f"{expected}\n"
    assert not list(folder.glob("*/*"))
