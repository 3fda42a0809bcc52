"""Forests on tables that no worker can hold, which must give the trees of growing depth first."""

import hashlib
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import cycle
from random import Random
from types import SimpleNamespace

import fsspec
import numpy
import pandas
import pytest
from conftest import eventually, fill_quota, output_of, python
from drawn_forests import counted, drawn_forest, nodes_of, on_threads, with_codes

import muster
import muster.worker
from muster._forest import front, shelf, table, transfers
from muster._objects import Allreduce, Queue
from muster._storage import retries
from muster._storage.systems import System
from muster._teams import captains, chores, members, subtrees, tops
from muster._teams.board import Board
from muster._teams.link import Link
from muster._teams.plan import Layout, Plan
from muster._teams.records import record_of
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, _training


def lay_out(monkeypatch, layout):
    monkeypatch.setattr(_training, "has_room", lambda *_: False)
    monkeypatch.setattr(Layout, "of", lambda *_: layout)
    are_coded = cycle([True, False, True])
    monkeypatch.setattr(Link, "is_limit", lambda _: next(are_coded))


def layout_of(shares, *, places=1, holders=1, at_once=1, batch=1, group=1, pack_rows=5000):
    return Layout(shares, places, holders, at_once, at_once, batch, group, pack_rows)


def drawn_layout(seed, rows, at_once=1):
    random = numpy.random.default_rng([seed, 1])
    shares, batch, group, holders = random.integers(1, [min(rows, 5) + 1, 4, 4, 4]).tolist()
    pack_rows = max(2, rows // int(random.choice([1, 4, 30])))
    return Layout(shares, int(random.integers(shares)) + 1, holders, at_once, at_once, batch, group, pack_rows)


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
    lay_out(monkeypatch, drawn_layout(seed, len(data[1]), at_once=1 + seed % 3))
    monkeypatch.setattr(shelf, "_CHUNK_BYTES", 5000)
    with on_threads([1, 2, 7, 4][seed % 4], storage=tmp_path if seed % 5 % 2 else None) as night:
        assert nodes_of(forest.set_params(run=night).fit(*data)) == expected
        assert not night.client.map("run/leftovers").size()
    assert not list(tmp_path.glob("*/*"))


@pytest.mark.parametrize("piece_bytes", [5, 64, 1001])
def test_moved_rows_may_be_cut_into_pieces_anywhere(monkeypatch, piece_bytes):
    X = numpy.random.default_rng(0).random((400, 6))
    X[:, 0].sort()  # So some shares have no row of a pack.
    forest = RandomForestRegressor(2, growth="levels", random_state=0)
    expected = nodes_of(forest.fit(X, X[:, 0] + X[:, 1] / 4))
    lay_out(monkeypatch, layout_of(3, pack_rows=100))
    monkeypatch.setattr(Plan, "piece_bytes", piece_bytes)
    pieces = counted(monkeypatch, subtrees, "grow", lambda _place, _plan, pack: max(map(len, pack.names)))
    assert nodes_of(forest.fit(X, X[:, 0] + X[:, 1] / 4)) == expected
    assert max(pieces) > 1


@pytest.mark.parametrize("action", ["read", "write"])
def test_a_late_request_is_made_again_and_leaves_no_second_file(monkeypatch, tmp_path, action):
    own = transfers.Transfers(shelf.StorageShelf(str(tmp_path / "work")))
    own.read(name := own.write(b"rows"))
    own.delete(name)
    first, act, may_go_on = threading.Lock(), getattr(shelf.StorageShelf, action), threading.Event()

    def late_once(*arguments):
        if first.acquire(blocking=False):
            assert may_go_on.wait(60)
        return act(*arguments)

    monkeypatch.setattr(shelf.StorageShelf, action, late_once)
    name = own.write(b"rows")
    assert own.read(name) == b"rows"
    may_go_on.set()
    own.close(60)
    assert [path.name for path in tmp_path.glob("*/*")] == [name]
    with pytest.raises(transfers.Closed):
        own.write(b"rows")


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
    assert "shares=3, places=3, holders=1" in caplog.text


def test_codes_that_matter_only_beside_another_feature_are_learnt(in_teams):
    random = numpy.random.default_rng(0)
    X = numpy.column_stack([random.integers(1000, size=60_000), random.integers(2, size=60_000)])
    y = random.normal(size=1000)[X[:, 0]] * (2 * X[:, 1] - 1)
    forest = RandomForestRegressor(3, growth="levels", random_state=0).fit(X[:50_000], y[:50_000])
    assert forest.score(X[50_000:], y[50_000:]) > 0.95


def test_a_block_that_is_too_large_for_a_round_takes_several(run, lake, monkeypatch):
    expected = fitted(lake, trees=1, max_depth=2)
    lay_out(monkeypatch, layout_of(2, places=2, pack_rows=2))
    monkeypatch.setattr(tops, "SUMS_OF_A_ROUND", 20_000)
    sizes = counted(monkeypatch, Allreduce, "contribute", lambda _totals, _party, _round, sums: len(sums))
    with on_threads(2) as night:
        assert fitted(lake, night, trees=1, max_depth=2) == expected
    assert max(sizes) == 20_000


def test_small_heaps_take_a_wide_tables_rounds(request, monkeypatch):
    monkeypatch.setenv("MUSTER_JAVA_OPTS", "-Xmx256m")
    nodes = request.getfixturevalue("doomed_cluster").nodes
    X = numpy.random.default_rng(0).random((2000, 1200))
    forest = RandomForestRegressor(32, max_depth=1, max_features=None, growth="levels", random_state=0)
    expected = nodes_of(forest.fit(X, X.sum(axis=1)))
    lay_out(monkeypatch, layout_of(2, places=2, at_once=2, batch=16, group=16, pack_rows=2))
    with muster.Run("small heaps", workers=2, cluster=nodes) as run:
        assert nodes_of(forest.set_params(run=run).fit(X, X.sum(axis=1))) == expected


@pytest.mark.parametrize("has_weights", [False, True])
def test_a_node_leaves_the_top_as_soon_as_its_rows_are_known_to_fit(monkeypatch, has_weights):
    X = numpy.random.default_rng(0).random((20_000, 8))
    y, weights = X[:, 0] + X[:, 1] / 4, numpy.where(X[:, 0] > 0.9, 30.5, 1.5) if has_weights else None
    lay_out(monkeypatch, layout_of(1, pack_rows=12_000))
    packs = counted(monkeypatch, subtrees, "grow", lambda _desk, _plan, pack: (pack.roots[0].depth, pack.rows))
    RandomForestRegressor(1, bootstrap=False, growth="levels", random_state=0).fit(X, y, weights)
    depths, rows = zip(*packs)
    assert max(rows) <= 12_000
    assert (depths == (1, 1)) != has_weights


@pytest.mark.parametrize(("depth", "moves"), [(3, False), (None, True)])
def test_rows_move_only_if_the_histograms_that_are_left_would_weigh_more(monkeypatch, depth, moves):
    X = numpy.random.default_rng(0).random((40_000, 20))
    lay_out(monkeypatch, layout_of(2, pack_rows=40_000))
    moved = counted(monkeypatch, subtrees, "move")
    RandomForestClassifier(1, max_depth=depth, growth="levels", random_state=0).fit(X, X[:, :10].sum(axis=1) > 5)
    assert bool(moved) == moves


@pytest.mark.parametrize("features", [1, 30, 700])
def test_moved_rows_take_fewer_bytes_and_may_be_unlike_the_sample(monkeypatch, features):
    X = numpy.random.default_rng(0).choice(3, (3000, features), p=[0.9, 0.05, 0.05])
    lay_out(monkeypatch, layout_of(1))
    plans = []
    counted(monkeypatch, Plan, "load", lambda plan, _shelf, _share: plans.append(plan))
    RandomForestClassifier(1, max_depth=1, growth="levels").fit(X, X[:, 0] > 0)
    coder, size = plans[0].coder, record_of(plans[0].binning).itemsize
    odd = numpy.random.default_rng(1).integers(256, size=(3000, size), dtype=numpy.uint8)
    usual = numpy.pad(X, [(0, 0), (0, size - features)]).astype(numpy.uint8)
    coded, starts = coder.encode(numpy.concatenate([usual, odd]), numpy.array([0, 3000, 6000]))
    for records, start in zip([usual, odd], starts):
        decoded = coder.decode(numpy.frombuffer(bytes(coded[start:]), numpy.uint8), 3000)
        assert (numpy.column_stack([decoded.bins, decoded.lots.copies]) == records[:, : features + 1]).all()
    assert starts[1] / 3000 < 5 + size / 5


def test_a_driver_whose_parts_are_cut_elsewhere_makes_the_same_codes(monkeypatch):
    X = numpy.random.default_rng(0).exponential(size=(40_000, 6)).round(1)
    lay_out(monkeypatch, layout_of(2))
    codes = counted(monkeypatch, subtrees, "move", lambda _place, plan, *_: plan.coder._lengths.tobytes())
    for parts_to_memory in 1 << 15, 1 << 17:
        monkeypatch.setattr(front, "_PARTS_TO_MEMORY", parts_to_memory)
        RandomForestClassifier(1, growth="levels", random_state=0).fit(X, X[:, 0] > X[:, 1])
    assert list(codes.values()) == [4]


def test_a_link_is_the_limit_while_it_is_hardly_ever_idle(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now)
    monkeypatch.setattr("muster._teams.link.time", clock)
    now, seen = 0, []
    link = Link()
    for idle_seconds in 1, 0.1, 1:
        for _ in range(20):
            with link.in_use(), link.in_use():
                now += 1
            now += idle_seconds
        seen.append(link.is_limit())
    assert seen == [False, True, False]


def test_moved_rows_and_totals_are_freed_as_the_trees_are_finished(run, lake, expected, tmp_path, monkeypatch):
    lay_out(monkeypatch, layout_of(2, batch=6))
    names, waiting, totals, move = [], [], [], subtrees.move
    given = counted(monkeypatch, Allreduce, "contribute", lambda own, *_: own)

    def note(*arguments):
        names.extend((moved := move(*arguments)).names)
        waiting.append(sum(path.name in names for path in tmp_path.glob("*/*")))
        totals.extend(own.name for own in given if own.total(0, limit=0) is not None)
        return moved

    monkeypatch.setattr(subtrees, "move", note)
    with on_threads(storage=tmp_path) as night:
        loads = counted(monkeypatch, Plan, "load")
        assert fitted(lake, night) == expected
    assert (waiting, totals, loads[None]) == ([1, 2] * 6, [], 2)


def test_a_throttled_fleet_gives_each_place_one_worker_first(run, lake, expected, monkeypatch):
    lay_out(monkeypatch, layout_of(2, places=2, holders=3, at_once=3))
    allowed, places = (
        threading.Semaphore(2),
        counted(monkeypatch, members._Member, "serve", lambda member: member.place),
    )

    def launch(event):
        with allowed:
            muster.worker.handler({**event, "idle": 0.3})

    with muster.Run(uuid.uuid4().hex, 6, launch=launch) as night:
        assert fitted(lake, night) == expected
    assert places == {0: 1, 1: 1}


@pytest.mark.parametrize("step", [(tops.Census, "sums_in"), (subtrees, "move"), (subtrees, "grow")])
def test_a_worker_that_is_stuck_in_a_chore_holds_up_only_that_tree(run, lake, expected, monkeypatch, step):
    lay_out(monkeypatch, layout_of(2, places=2, holders=2, at_once=2))
    first, take_step, reported = threading.Lock(), getattr(*step), counted(monkeypatch, Board, "report")

    def stuck_once(*arguments):
        if first.acquire(blocking=False):
            eventually(lambda: reported[None] >= 5)
        return take_step(*arguments)

    monkeypatch.setattr(*step, stuck_once)
    with on_threads(4) as night:
        assert fitted(lake, night) == expected


def test_progress_counts_the_trees_behind_one_that_is_late(run, lake, expected, monkeypatch):
    lay_out(monkeypatch, layout_of(2, places=2, holders=2, at_once=2))
    report = Board.report

    def first_one_last(board, tree, *rest):
        if tree == 0:
            eventually(lambda: night._record.fit.trees_done == 5)
        return report(board, tree, *rest)

    monkeypatch.setattr(Board, "report", first_one_last)
    with on_threads(4) as night:
        assert fitted(lake, night) == expected


@pytest.mark.parametrize("holders", [1, 2])
@pytest.mark.parametrize("step", [(tops.Census, "sums_in"), (subtrees, "move"), (subtrees, "grow")])
def test_another_does_a_chore_whose_worker_stays_stuck(run, lake, monkeypatch, step, holders):
    expected = fitted(lake, trees=1)
    lay_out(monkeypatch, layout_of(2, places=2, holders=holders, pack_rows=15_000))
    monkeypatch.setattr(captains, "_LOOK_EVERY_SECONDS", 0.05)
    monkeypatch.setattr(captains, "_LEAST_PATIENCE_SECONDS", 0.1)
    first, take_step, reported = threading.Lock(), getattr(*step), counted(monkeypatch, Board, "report")

    def stuck_once(*arguments):
        if first.acquire(blocking=False):
            eventually(lambda: reported)
        return take_step(*arguments)

    monkeypatch.setattr(*step, stuck_once)
    with on_threads(2 * holders) as night:
        assert fitted(lake, night, trees=1) == expected


def test_tops_grow_while_earlier_trees_rows_move_and_few_trees_move_at_once(run, lake, expected, monkeypatch):
    lay_out(monkeypatch, layout_of(2, places=2, holders=2, at_once=2))
    topped, reported, seen = counted(monkeypatch, captains, "grow_tops"), counted(monkeypatch, Board, "report"), []
    moving, move = set(), subtrees.move

    def after_all_tops(shelf, plan, outline, share):
        eventually(lambda: topped[None] == 6)
        moving.add(outline.seed)
        seen.append(len(moving) - reported[None])
        return move(shelf, plan, outline, share)

    monkeypatch.setattr(subtrees, "move", after_all_tops)
    with on_threads(4) as night:
        assert fitted(lake, night) == expected
    assert max(seen) == 2


def test_an_idle_worker_takes_on_the_share_of_one_that_is_far_behind(run, lake, expected, monkeypatch, tmp_path):
    lay_out(monkeypatch, layout_of(2, places=2, at_once=3))
    monkeypatch.setattr(Plan, "transfers", 1)
    monkeypatch.setattr(members, "_STUCK_IN_CHORE_SECONDS", 10**6)
    monkeypatch.setattr(captains, "_MOVES_WORTH_A_LOAD", 2)
    monkeypatch.setattr(captains, "_LEAST_PATIENCE_SECONDS", 10**6)
    first, move, reported = threading.Lock(), subtrees.move, counted(monkeypatch, Board, "report")

    def stuck_once(*arguments):
        if threading.current_thread().name.endswith("move") and first.acquire(blocking=False):
            eventually(lambda: reported[None] >= 3)
        return move(*arguments)

    monkeypatch.setattr(subtrees, "move", stuck_once)
    with on_threads(2, storage=tmp_path) as night:
        assert fitted(lake, night) == expected


def test_near_the_end_another_grows_a_late_pack_and_closing_does_not_wait(run, lake, monkeypatch, tmp_path):
    expected, first, grow = fitted(lake, trees=1), threading.Lock(), subtrees.grow
    lay_out(monkeypatch, layout_of(2, places=2, at_once=2))
    monkeypatch.setattr(captains, "_LEAST_PATIENCE_SECONDS", 10**6)
    is_closed, late = threading.Event(), []

    def late_once(*arguments):
        grown = grow(*arguments)
        if first.acquire(blocking=False):
            late.append(threading.current_thread())
            late.append(is_closed.wait(60))
        return grown

    monkeypatch.setattr(subtrees, "grow", late_once)
    with on_threads(2, storage=tmp_path) as night:
        assert fitted(lake, night, trees=1) == expected
    is_closed.set()
    late[0].join()
    assert late[1]
    assert not list(tmp_path.glob("*/*"))


def test_closing_does_not_wait_for_a_move_that_has_lost(run, lake, monkeypatch, tmp_path):
    expected, first, move = fitted(lake, trees=1), threading.Lock(), subtrees.move
    lay_out(monkeypatch, layout_of(2, places=2, holders=2, at_once=2))
    is_closed, is_over, late = threading.Event(), threading.Event(), []

    def late_once(*arguments):
        if not first.acquire(blocking=False):
            return move(*arguments)
        late.append(is_closed.wait(60))
        try:
            return move(*arguments)
        finally:
            is_over.set()

    monkeypatch.setattr(subtrees, "move", late_once)
    with on_threads(4, storage=tmp_path) as night:
        assert fitted(lake, night, trees=1) == expected
    is_closed.set()
    assert is_over.wait(60)
    assert late == [True]
    assert not list(tmp_path.glob("*/*"))


@pytest.mark.parametrize("step", [(tops.Tops, "decide"), (subtrees, "grafted")])
def test_a_stuck_captain_gives_its_batch_to_another(run, lake, monkeypatch, step):
    expected, first, take_step = fitted(lake, trees=1), threading.Lock(), getattr(*step)
    lay_out(monkeypatch, layout_of(2, places=2, pack_rows=15_000))
    monkeypatch.setattr(members, "_STUCK_AS_CAPTAIN_SECONDS", 0.5)
    reported, seen = counted(monkeypatch, Board, "report"), []

    def stuck_once(*arguments):
        if first.acquire(blocking=False):
            eventually(lambda: reported)
            seen.append(True)
        return take_step(*arguments)

    monkeypatch.setattr(*step, stuck_once)
    with on_threads(2) as night:
        assert fitted(lake, night, trees=1) == expected
    eventually(lambda: seen)


def test_a_worker_that_is_stuck_in_its_counts_calls_visitors_for_the_later_ones(run, lake, expected, monkeypatch):
    lay_out(monkeypatch, layout_of(3, places=3, at_once=3))
    monkeypatch.setattr(captains, "_LEAST_PATIENCE_SECONDS", 10**6)
    monkeypatch.setattr(members, "_STUCK_IN_CHORE_SECONDS", 0.1)
    monkeypatch.setattr(members, "_LOOK_EVERY_SECONDS", 0.05)
    do, reported, stuck = chores.Chores.do, counted(monkeypatch, Board, "report"), []

    def stuck_in_first_place(own, item):
        if item[-2] == 0 and threading.current_thread().name.endswith("count") and not reported:
            stuck.append(item)
            eventually(lambda: reported)
        do(own, item)

    monkeypatch.setattr(chores.Chores, "do", stuck_in_first_place)
    with on_threads(3) as night:
        assert fitted(lake, night) == expected
    assert len(stuck) == 2


def test_workers_that_have_time_for_one_chore_each_finish_the_forest(run, lake, monkeypatch):
    expected = fitted(lake, trees=1)
    lay_out(monkeypatch, layout_of(2, places=2, pack_rows=15_000))
    monkeypatch.setattr(muster.worker, "seconds_left", lambda: 0)
    done = counted(monkeypatch, chores.Chores, "do", lambda own, _: (own, threading.current_thread().name))
    with on_threads(2) as night:
        assert fitted(lake, night, trees=1) == expected
    assert set(done.values()) == {1}


@pytest.mark.parametrize("step", ["move", "grow"])
def test_a_chore_that_no_worker_survives_fails_the_fit_and_the_next_driver_tries_again(run, lake, monkeypatch, step):
    expected, name, take_step, lost = fitted(lake, trees=1), uuid.uuid4().hex, getattr(subtrees, step), []
    lay_out(monkeypatch, layout_of(1))

    def leaving(*arguments):
        if len(lost) < 10:
            lost.append(members._Left())
            raise lost[-1]
        return take_step(*arguments)

    monkeypatch.setattr(subtrees, step, leaving)
    with pytest.raises(muster.MusterError, match="10 workers have begun"), on_threads(1, name) as night:
        fitted(lake, night, trees=1)
    with on_threads(1, name) as night:
        assert fitted(lake, night, trees=1) == expected


def test_a_new_captain_repeats_no_chore_and_no_decision(run, lake, monkeypatch):
    expected, post = fitted(lake, trees=3), captains._Captain._post
    lay_out(monkeypatch, layout_of(2, batch=3))

    def leaving(*arguments):
        post(*arguments)
        raise members._Left

    monkeypatch.setattr(captains._Captain, "_post", leaving)
    decided = counted(monkeypatch, tops.Tops, "decide", lambda _, own, totals: totals.tobytes())
    done = counted(monkeypatch, chores.Chores, "do", lambda _, item: tuple(item))
    with on_threads() as night:
        assert fitted(lake, night, trees=3) == expected
    assert set(decided.values()) == set(done.values()) == {1}
    assert len(done) > 20


@pytest.mark.parametrize("seed", range(8))
def test_chores_and_batches_that_are_given_twice_or_late_change_no_bit(run, monkeypatch, tmp_path, seed):
    """As when a worker freezes until its leases have lapsed, and then carries on."""
    forest, data = drawn_forest([1, 2, 4, 5, 9, 10, 11, 14][seed], trees=4)
    expected, chance, put_all = nodes_of(forest.fit(*data)), Random(seed), Queue.put_all
    lay_out(monkeypatch, drawn_layout(seed, len(data[1]), at_once=2 + seed % 2)._replace(holders=3))

    def some_twice(queue, items):
        is_work = "teams-" in queue.name and not queue.name.endswith(("seats", "topping", "moving"))
        copies = [item for item in items if is_work and (queue.name.endswith("unbegun") or chance.random() < 0.3)]
        return put_all(queue, [*items, *copies])

    def sometimes_late(step):
        def take(*arguments):
            time.sleep(0.2 * (chance.random() < 0.1))
            return step(*arguments)

        return take

    monkeypatch.setattr(Queue, "put_all", some_twice)
    monkeypatch.setattr(captains, "_LOOK_EVERY_SECONDS", 0.05)
    for step in (tops.Census, "sums_in"), (tops.Tops, "decide"), *((subtrees, own) for own in ("move", "grow")):
        monkeypatch.setattr(*step, sometimes_late(getattr(*step)))
    monkeypatch.setattr(subtrees, "packs_of", sometimes_late(subtrees.packs_of))
    with on_threads(5, storage=tmp_path if seed % 3 else None) as night:
        assert nodes_of(forest.set_params(run=night).fit(*data)) == expected


def test_a_step_whose_totals_found_no_room_is_posted_again(run, lake, expected, monkeypatch):
    lay_out(monkeypatch, layout_of(2, places=2, batch=3, group=3))
    aborted, contribute = {}, Allreduce.contribute

    def failing_once(totals, party, *rest):
        if party and aborted.setdefault(totals.name.split("/")[-3].partition("-")[0], totals) is totals:
            totals.abort("no room")
        return contribute(totals, party, *rest)

    monkeypatch.setattr(Allreduce, "contribute", failing_once)
    with on_threads(2) as night:
        assert fitted(lake, night) == expected
    assert set(aborted) == {"count", "move", "pack"}


@pytest.mark.parametrize("step", [(Plan, "load"), (subtrees, "move"), (subtrees, "grow")])
@pytest.mark.parametrize("failures", [2, 10**9])
def test_storage_that_fails_is_tried_again_or_leaves_the_finished_work(
    run, lake, expected, tmp_path, monkeypatch, step, failures
):
    """It begins to fail when the step is taken for the second batch. The worker has no room for all the shares."""
    lay_out(monkeypatch, layout_of(4, batch=3, group=3))
    monkeypatch.setattr(retries, "SECONDS_OF_TRYING", 30 if failures == 2 else 0)
    grafts = counted(monkeypatch, subtrees, "grafted")
    steps, left, name = counted(monkeypatch, *step, lambda *_: grafts[None]), [failures], uuid.uuid4().hex

    def failing(system, method, *arguments, ask=System.ask, **options):
        is_workers = threading.current_thread() is not threading.main_thread()
        if method in ("cat_file", "open") and is_workers and grafts[None] == 3 and left[0] > 0 and steps[3] > 0:
            left[0] -= 1
            raise ConnectionResetError("the store is away")
        return ask(system, method, *arguments, **options)

    monkeypatch.setattr(System, "ask", failing)
    if failures > 2:
        with (
            pytest.raises(OSError, match=r"-forest-\w+/[0-9a-f]{32}-\d+ has failed for"),
            on_threads(1, name, storage=tmp_path) as night,
        ):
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
        lay_out(monkeypatch, layout_of(2, batch=3, group=3))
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
