"""Open bugs in how a forest uses its run: its memory, its workers' time and its working files."""

import contextlib
import os
import platform
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cloudpickle
import numpy
import pandas
import pytest
from conftest import eventually
from drawn_forests import counted, on_threads
from known_bugs import (
    cancelled_run,
    gate,
    known_bug,
    on_thread,
    should,
    soon,
    start_worker,
)

import muster
import muster.worker
from muster._forest import job, out_of_bag, plain, shelf, table, transfers
from muster._lake import Table
from muster._model import passes
from muster._objects import Allreduce
from muster._run import watch
from muster._run.line import Line
from muster._run.shift import RunCancelled
from muster._storage import Place
from muster._storage.systems import System
from muster._teams import members, subtrees, tops
from muster.sklearn import RandomForestClassifier, RandomForestRegressor

cloudpickle.register_pickle_by_value(sys.modules[__name__])


def noise(rows, features=4):
    X = numpy.random.default_rng(0).random((rows, features + 1))
    return X[:, 1:], X[:, 0]


def fitted(night, trees=2, rows=2000, seed=0, **settings):
    return RandomForestRegressor(trees, growth="levels", random_state=seed, run=night, **settings).fit(*noise(rows))


@pytest.fixture(scope="module", autouse=True)
def compiled_loops():
    """No wait is to include compiling."""
    fitted(None)


def before(monkeypatch, owner, name, action):
    """The action gets the same arguments."""
    original = getattr(owner, name)

    def both(*arguments, **options):
        action(*arguments)
        return original(*arguments, **options)

    monkeypatch.setattr(owner, name, both)


def fail(*_):
    raise ConnectionAbortedError


@pytest.fixture
def sorted_flags(tmp_path):
    """400,000 rows take a few kilobytes."""
    rows = numpy.arange(400_000)
    flags = pandas.DataFrame({f"flag{k}": (rows >= 30_000 * k).astype("int32") for k in range(1, 12)})
    flags.assign(label=rows < 100_000).to_parquet(tmp_path / "flags", index=False, row_group_size=20_000)
    return tmp_path / "flags"


@known_bug("pieces and bundles are cut by their stored bytes")
def test_a_worker_reads_no_more_than_its_memory_at_once_from_a_file_that_is_well_compressed(
    run, sorted_flags, monkeypatch
):
    def read(*arguments, real=Table.read):
        sizes.append((cells := real(*arguments)).arrow.nbytes)
        return cells

    sizes = []
    monkeypatch.setattr(Table, "read", read)
    with on_threads(worker_memory=8 << 20) as night:
        RandomForestClassifier(1, max_depth=1, growth="levels", run=night).fit(sorted_flags, "label")
    should(max(sizes) <= night.worker_memory, max(sizes))


@known_bug("one worker puts a whole tree together")
def test_a_tree_that_is_larger_than_a_workers_memory_is_stored_in_parts_or_refused(run, in_teams, monkeypatch):
    sizes = []
    before(monkeypatch, shelf.SharedShelf, "put", lambda _, value, *rest: sizes.append(len(plain.dumps(value))))
    with on_threads(worker_memory=2 << 20) as night:
        try:
            fitted(night, 1, 100_000)
        except ValueError as refusal:
            if "worker_memory" not in str(refusal):
                raise
    should(max(sizes, default=0) <= night.worker_memory, max(sizes, default=0))


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has these arenas")
@known_bug("glibc keeps a freed heap for each thread")
def test_a_forests_worker_does_not_keep_what_each_of_its_threads_has_freed(run, monkeypatch):
    def kept_pieces():
        def resident():
            return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")

        def transfer():
            with turn:
                bytearray(b"x") * size
            together.wait()

        size, turn, together, at_first = 16 << 20, threading.Lock(), threading.Barrier(8), resident()
        bytearray(b"x") * (size + 4096)
        for thread in [on_thread(transfer) for _ in range(8)]:
            thread.join()
        return (resident() - at_first) / size

    for name in [name for name in os.environ if name.startswith(("MALLOC_", "GLIBC_TUNABLES"))]:
        monkeypatch.delenv(name)
    monkeypatch.setattr("muster.sklearn._training._MOST_CELLS_FOR_THREAD", 0)
    with cancelled_run(1) as night:
        fitted(night, 1)
        should((kept := night.executor.submit(kept_pieces).result(60)) < 3, kept)


@known_bug("a forest's long call passes for one that waits for the call that has come back")
def test_a_forests_worker_starts_no_second_one_when_another_has_died(run, monkeypatch):
    def take_seat(line, real=Line.take_seat):
        seats.append(real(line))
        return seats[-1]

    seats, growing = [], []
    monkeypatch.setattr(Line, "take_seat", take_seat)
    monkeypatch.setattr(watch, "_BUSY_SHARE_OF_CORE", 1000)  # The driver shares this process.
    monkeypatch.setitem(watch._SECONDS_UNTIL_BLOCKED, "return", (0.1, 600))
    monkeypatch.setattr(watch.Watch, "_start_stand_in", lambda *_: None)
    stand_ins = counted(monkeypatch, watch.Watch, "_start_stand_in")
    with ThreadPoolExecutor() as pool, cancelled_run(2, launch=False) as night, gate() as freed:
        before(monkeypatch, table.Table, "grow", lambda *_: growing.append(True) or freed.wait())
        pool.submit(fitted, night)
        for count in 1, 2:
            start_worker(night.event)
            eventually(lambda count=count: len(growing) == count)
        night._board.line.release(seats[0])
        should(not soon(lambda: stand_ins, 20), "it has started a stand-in")


@known_bug("only the stuck worker itself gives its batch back")
def test_another_worker_leads_the_batch_of_one_that_is_stuck_with_the_gil(run, in_teams, monkeypatch):
    def stuck_once(*_):
        if first.acquire(blocking=False):
            seen.append(soon(lambda: grafts[None] > 1))

    first, seen = threading.Lock(), []
    monkeypatch.setattr(members, "_STUCK_AS_CAPTAIN_SECONDS", 0.5)
    monkeypatch.setattr(members._Member, "_hand_over_if_stuck", lambda _: None)  # It would need the GIL.
    before(monkeypatch, subtrees, "grafted", stuck_once)
    grafts = counted(monkeypatch, subtrees, "grafted")
    with on_threads(2) as night:
        fitted(night, 1)
    should(seen == [True], "nobody has taken over")


@known_bug("tasks are cut by their files' stored bytes")
def test_a_task_of_scoring_has_few_rows_however_well_they_are_compressed(sorted_flags, monkeypatch):
    def rows_of_largest_task(source):
        rows.clear()
        model.score(source, "label")
        return max(rows)

    def predict(desk, terms, pieces, real=passes._predict):
        rows.append(sum(terms.table.read(piece).row_count for piece in pieces))
        return real(desk, terms, pieces)

    flags, rows = pandas.read_parquet(sorted_flags), []
    model = RandomForestClassifier(1, max_depth=1).fit(flags[::100].drop(columns="label"), flags.label[::100])
    loose = sorted_flags.with_name("loose")
    flags.to_parquet(loose, row_group_size=20_000, compression="none", use_dictionary=False)
    monkeypatch.setattr(passes, "_MOST_WORK_OF_A_TASK", 2 << 20)
    monkeypatch.setattr(passes, "_predict", predict)
    usual, compressed = map(rows_of_largest_task, (loose, sorted_flags))
    assert usual < len(flags) / 4
    should(compressed <= 2 * usual, (usual, compressed))


@known_bug("a task is bounded by its work and its bytes, but not by its requests")
def test_a_task_out_of_bag_ends_within_its_workers_life_though_reads_are_slow(run, tmp_path, monkeypatch):
    def seconds_left(real=muster.worker.seconds_left):
        return min(real(), life - 0.3 * reads[None]) if scoring else real()

    def score(*arguments, real=out_of_bag._score):
        reads.clear()
        scoring.append(True)
        try:
            return real(*arguments)
        finally:
            left.append(seconds_left())
            scoring.clear()

    life, scoring, left = 8, [], []
    monkeypatch.setattr(shelf, "_LARGE_BYTES", 1000)
    monkeypatch.setattr(muster.worker, "seconds_left", seconds_left)
    score.__module__, score.__qualname__ = out_of_bag.__name__, "_score"  # It is pickled by its name.
    monkeypatch.setattr(out_of_bag, "_score", score)
    reads = counted(monkeypatch, shelf.StorageShelf, "read")
    with on_threads(storage=tmp_path) as night:
        fitted(night, 200, 100, oob_score=True)
    # Its reads may go side by side.
    should((life - min(left)) / shelf.StorageShelf.requests_at_once < life, left)


def short_lives(seconds, ended):
    def launch(event):
        with contextlib.suppress(muster.MusterError):
            muster.worker.handler({**event, "idle": 0.3, "seconds": seconds})
        ended.append(threading.current_thread())

    return launch


@known_bug("a request is tried for its minute, whatever time the worker has left")
def test_a_worker_leaves_before_its_limit_while_storage_is_away(run, tmp_path, monkeypatch):
    def refuse(_system, method, path, *_):
        if method == "cat_file" and "-forest-" in path and not seen:
            with contextlib.suppress(RuntimeError):  # The driver's reads pass.
                if muster.worker.seconds_left() < -1:
                    seen.append("late")
                lives.append(len(ended))
                if lives[0] < lives[-1]:
                    seen.append("left")
                raise ConnectionResetError

    seen, ended, lives = [], [], []
    monkeypatch.setattr(shelf, "_LARGE_BYTES", 1000)
    before(monkeypatch, System, "ask", refuse)
    with cancelled_run(1, launch=short_lives(3, ended), storage=tmp_path) as night:
        fitted(night, 1)
    should(seen[0] == "left", "it was still trying after its limit")


@known_bug("a captain's steps do not look at the clock")
def test_a_worker_leaves_before_its_limit_while_deletes_are_slow(run, in_teams, tmp_path, monkeypatch):
    def slow_once(*_):
        with first:
            if not seen:
                lives = len(ended)
                seen.append(soon(lambda: len(ended) > lives, life + 1))

    life, first, seen, ended = 4, threading.Lock(), [], []
    fitted(None, 1)  # It compiles the loops of teams.
    before(monkeypatch, shelf.SharedShelf, "free", slow_once)
    with cancelled_run(1, launch=short_lives(life, ended), storage=tmp_path) as night:
        fitted(night, 2)
        eventually(lambda: seen)
    should(seen[0], "it was still deleting after its limit")


@known_bug("the driver records the loss of a forest's long call before it forgives that")
def test_a_fit_that_outlives_its_workers_records_no_error(run, monkeypatch):
    def end_at_every_other_tree(*_):
        grown.append(True)
        if len(grown) <= 20 and len(grown) % 2 == 0:
            raise RunCancelled  # As at SIGTERM.

    grown = []
    before(monkeypatch, table.Table, "grow", end_at_every_other_tree)
    with on_threads() as night:
        fitted(night, 12, 100)
        should(not night.executor._collector.failures.count, night.executor._collector.failures.kept)


@known_bug("a fit deletes its working files before it returns")
def test_a_fit_gives_its_model_without_waiting_for_slow_deletes(run, tmp_path, monkeypatch):
    with ThreadPoolExecutor() as pool, on_threads(storage=tmp_path) as night, gate() as deleted:
        deleting = []
        before(monkeypatch, Place, "remove_folder", lambda _: deleting.append(True) or deleted.wait())
        fit = pool.submit(fitted, night)
        eventually(lambda: deleting or fit.done())
        has_returned = soon(fit.done)
        deleted.set()
        assert len(fit.result(60).estimators_) == 2
    should(has_returned, "it is still deleting")


@known_bug("closing waits up to a minute for a write that has lost to delete its file")
def test_a_stalled_write_that_was_made_again_holds_up_neither_the_fit_nor_closing(run, tmp_path, monkeypatch):
    def stall_once(*_):
        if first.acquire(blocking=False):
            stored.wait()

    def night():
        with on_threads(storage=tmp_path) as own:
            before(monkeypatch, job.Job, "_dismiss", lambda _: dismissed.append(True))
            return fitted(own, 1)

    first, dismissed = threading.Lock(), []
    monkeypatch.setattr(shelf, "_LARGE_BYTES", 0)
    with ThreadPoolExecutor() as pool, gate() as stored:
        before(monkeypatch, shelf.StorageShelf, "write", stall_once)
        whole = pool.submit(night)
        eventually(lambda: dismissed or whole.done())
        has_ended = soon(whole.done)
    assert whole.result()
    assert first.locked()
    should(has_ended, "it is waiting for the write")


@known_bug("a late request is made again even if all are late")
def test_a_storage_that_is_slow_for_all_gets_few_requests_twice(tmp_path, monkeypatch):
    own = transfers.Transfers(shelf.StorageShelf(str(tmp_path / "work")), first_patience=0.1)
    with ThreadPoolExecutor(8) as pool, gate() as answered:
        before(monkeypatch, System, "ask", lambda *_: answered.wait())
        writes = counted(monkeypatch, shelf.StorageShelf, "write")
        for _ in range(8):
            pool.submit(own.write, b"rows")
        has_added_load = soon(lambda: writes[None] > 12, 20)
    own.close(60)
    should(not has_added_load, writes)


class Room:
    """Counts what forests ask for and hold in the cluster, which itself tells that only after some seconds."""

    def __init__(self, monkeypatch):
        self.asked, self.held, self.most_held = [], {}, 0

        def write(own, data, real=shelf.ClusterShelf.write):
            self.held[name := real(own, data)] = len(data)
            self.most_held = max(self.most_held, sum(self.held.copy().values()))
            return name

        monkeypatch.setattr(shelf.ClusterShelf, "write", write)
        before(monkeypatch, shelf.ClusterShelf, "delete", lambda _, name: self.held.pop(name, None))
        before(monkeypatch, job.Job, "require_room", lambda _, size: self.asked.append(size))


@known_bug("the check counts the least that a forest needs")
def test_a_fit_that_passes_its_check_of_room_needs_little_more(run, monkeypatch):
    room, (X, y) = Room(monkeypatch), noise(20_000)
    with on_threads() as night:
        RandomForestClassifier(20, growth="levels", run=night).fit(X, y < 0.5)
    should(room.most_held <= 1.5 * sum(room.asked), (room.asked, room.most_held))


@known_bug("a job lists only its maps for clearing")
def test_closing_a_run_frees_the_totals_of_an_unfinished_fit(run, in_teams, monkeypatch):
    name, given = uuid.uuid4().hex, counted(monkeypatch, Allreduce, "contribute", lambda own, *_: own.name)
    before(monkeypatch, tops.Tops, "decide", fail)
    with pytest.raises(ConnectionAbortedError), on_threads(1, name) as first:
        fitted(first, 1)
    (last := muster.Run(name, 0)).close()
    with muster.Client(namespace=last.namespace) as client:
        kept = [own for own in given if client.allreduce(own, 3).total(0, limit=0) is not None]
    assert given
    should(not kept, kept)


@known_bug("they were never written")
def test_a_fitted_classifier_has_the_rest_of_scikit_learns_methods():
    X, y = noise(100)
    model = RandomForestClassifier(2).fit(X, y < 0.5)
    lacking = [
        name for name in ("predict_log_proba", "n_outputs_", "estimator_", "__len__") if not hasattr(model, name)
    ]
    should(not lacking, lacking)
