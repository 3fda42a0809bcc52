"""A call on a run gives what it gives elsewhere, every future ends, and a run's room is bounded."""

import contextlib
import dataclasses
import enum
import os
import random
import subprocess
import sys
import threading
import time
import traceback
import uuid
import weakref
from concurrent.futures import Future
from typing import NamedTuple

import cloudpickle
import joblib
import numpy
import pytest
from conftest import eventually, output_of, python, running_cluster
from joblib import Parallel, delayed

import muster
import muster.worker
from muster import _run_token
from muster._run import board, intake

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture
def name(run):
    return uuid.uuid4().hex


@pytest.fixture
def night(name):
    with muster.Run(name, workers=2) as night, joblib.parallel_config(backend="muster"):
        yield night
        night.cancel()


def in_thread(event):
    return muster.worker.handler({**event, "idle": 0.3})


def spoil(rows):
    """As compiled code may, it ignores that the array is read-only."""
    import ctypes

    total = rows.sum()
    ctypes.memset(rows.ctypes.data, 1, rows.nbytes)
    return total


def fill(out, row):
    out[row] = 1


@pytest.mark.parametrize("size", [50_000, 2_200_000])
def test_no_call_changes_what_another_gets(night, size):
    assert Parallel()(delayed(spoil)(numpy.zeros(size)) for _ in range(5)) == [0] * 5
    assert list(night.executor.map(spoil, [night.share(numpy.zeros(size))] * 5)) == [0] * 5


def test_joblibs_arrays_are_writable_where_its_own_backends_are(night):
    assert Parallel()([delayed(fill)(numpy.zeros(50_000), 0)]) == [None]
    for settings in ({"mmap_mode": "c"}, {"max_nbytes": None}):
        assert Parallel(**settings)([delayed(fill)(numpy.zeros(500_000), 0)]) == [None]
    with pytest.raises(ValueError, match="read-only"):
        Parallel()([delayed(fill)(numpy.zeros(500_000), 0)])


@pytest.mark.parametrize("columns", [1, 100_000])
def test_a_write_to_a_memmap_is_refused_and_a_read_is_not(night, tmp_path, columns):
    out = numpy.memmap(tmp_path / "out", float, "w+", shape=(4, columns))
    for view in (out, out[::2], numpy.asarray(out)):
        assert Parallel()([delayed(numpy.sum)(view)]) == [0]
        with pytest.raises(ValueError, match="memory-mapped"):
            Parallel()([delayed(fill)(view, 0)])
    assert "memory-mapped" in str(night.executor.submit(fill, out, 0).exception())
    assert "memory-mapped" in str(night.executor.submit(fill, night.share(out), 0).exception())
    private = numpy.memmap(tmp_path / "out", float, "c")
    assert Parallel()(delayed(fill)(own, 0) for own in (private, out.copy())) == [None] * 2


def test_overlapping_parallels_see_changed_arrays_and_fail_apart(night):
    def first_of(weights, waits):
        if waits:
            muster.worker.client().value("go").wait()
        return weights[0]

    weights = numpy.zeros(200_000)
    outer = Parallel(return_as="generator")(delayed(first_of)(weights, waits) for waits in (False, True))
    assert next(outer) == 0
    weights += 1
    inner = Parallel()([delayed(first_of)(weights, False)])
    queued = Parallel(return_as="generator")(delayed(first_of)([2], True) for _ in range(4))
    with pytest.raises(TypeError, match="pickle"):
        Parallel()([delayed(id)(threading.Lock())])
    night.client.value("go").set(True)
    assert (inner, list(outer), list(queued)) == ([1], [0], [2] * 4)


def test_a_result_leaves_its_class_alone_and_a_call_gets_the_class_as_it_is(night):
    class Score:
        threshold = 1

        def limit(self):
            return self.threshold

    def when_told():
        muster.worker.client().value("go").wait()
        return Score()

    method, shared, future = Score.limit, night.share(Score()), night.executor.submit(when_told)
    Score.threshold = 2
    night.client.value("go").set(True)
    assert type(future.result()) is Score
    assert (Score.threshold, Score.limit) == (2, method)
    assert night.executor.submit(lambda score: score.limit(), shared).result() == 2


def test_an_instance_with_slots_comes_back_whole(night):
    class Pair(NamedTuple):
        first: int
        second: int

    class Point:
        __slots__ = ("x",)

        def __init__(self, x):
            self.x = x

    assert night.executor.submit(lambda point: Point(point.x + 1), Point(1)).result().x == 2
    assert night.executor.submit(Pair, 1, 2).result() == Pair(1, 2)


def test_joblib_raises_for_a_late_item_that_cannot_be_submitted(night):
    with pytest.raises(TypeError, match="pickle"):
        Parallel(timeout=30)(delayed(id)(threading.Lock() if n == 50 else n) for n in range(100))


def test_the_run_can_feed_joblib_and_a_callback_can_wait_for_it(night):
    one_by_one = (night.executor.submit(abs, -n).result(30) for n in range(20))
    texts = Parallel(return_as="generator", timeout=30)(delayed(str)(n) for n in one_by_one)
    assert Parallel(timeout=30)(delayed(int)(text) for text in texts) == list(range(20))

    chained = Future()
    first = night.executor.submit(lambda: muster.worker.client().value("go").wait())
    first.add_done_callback(lambda done: chained.set_result(night.executor.submit(abs, done.result()).result(30)))
    night.client.value("go").set(-1)
    assert chained.result(30) == 1


def test_shutting_down_waits_for_the_callbacks(night):
    seen = []
    for n in range(4):
        night.executor.submit(abs, n).add_done_callback(lambda done: time.sleep(0.05) or seen.append(done.result()))
    night.executor.shutdown()
    assert sorted(seen) == [0, 1, 2, 3]


def test_joblib_keeps_only_the_chunks_that_it_reads_ahead(night):
    made, alive = [], []

    def chunks():
        for n in range(40):
            made.append(weakref.ref(chunk := numpy.full(50_000, n)))
            alive.append(sum(each() is not None for each in made))
            yield chunk

    assert Parallel(2, batch_size=1)(delayed(numpy.max)(chunk) for chunk in chunks()) == list(range(40))
    assert max(alive) <= 8


@pytest.mark.parametrize("rows", [12_500, 125_000])
def test_ten_quotas_of_arguments_pass_through_a_run(night, rows, caplog):
    def checked(chunk, _shared):
        muster.worker.client().value("go").wait()
        if chunk[0] % 7 == 3:
            raise ValueError(chunk[0])
        return chunk[: rows // 4] * 2

    night.client.namespaces.set_quota(night.namespace, 4 << 20)
    shared = night.share(numpy.ones(200_000))
    chunk, futures = numpy.zeros(rows), []
    for n in range((40 << 20) // chunk.nbytes):
        chunk[:] = n
        futures.append(night.executor.submit(checked, chunk, shared))
        assert "waiting for room" not in caplog.text
    cancelled = [future for future in futures[2::5] if future.cancel()]
    assert cancelled
    night.client.value("go").set(True)
    for n, future in enumerate(futures):
        if future not in cancelled:
            assert future.exception(60).args == (n,) if n % 7 == 3 else set(future.result(60)) == {2 * n}
    eventually(lambda: night._inputs.stored_bytes == 1_600_000)


@pytest.mark.slow
def test_a_value_that_no_empty_cluster_would_hold_is_refused_at_once(tmp_path, monkeypatch):
    monkeypatch.setenv("MUSTER_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Xmx256m")
    with contextlib.contextmanager(running_cluster)(tmp_path) as small:
        rows = numpy.zeros(15_000_000)
        with muster.Run("night", workers=1, cluster=small.nodes) as night:
            for refused in night.share, lambda rows: night.executor.submit(len, rows):
                with pytest.raises(muster.DidNotHappenError, match=r"can never fit in the cluster.*storage="):
                    refused(rows)
            assert "storage=" in str(night.executor.submit(numpy.zeros, len(rows)).exception(60))
            assert night.executor.submit(len, night.share(rows[:3_000_000])).result() == 3_000_000
        with muster.Run("night", workers=1, cluster=small.nodes, storage=tmp_path / "files") as night:
            assert night.executor.submit(len, night.share(rows)).result() == len(rows)


def test_calls_leave_room_for_the_programs_own_objects(name, monkeypatch):
    monkeypatch.setattr(board, "_SECONDS_FOR_ROOM", 30)
    with muster.Client() as opener, muster.Client(namespace=opener.namespaces.create(name, quota=16 << 20)) as client:
        client.value("own").set(bytes(15 << 20))
    with muster.Run(name, workers=0) as night:
        futures = [night.executor.submit(len, bytes(100_000)) for _ in range(40)]
        assert night._board.line.waiting(1) * 100_000 < 1 << 20
        eventually(lambda: in_thread(night.event) and futures[-1].done())
        assert [future.result() for future in futures] == [100_000] * 40


def test_a_writer_holds_no_room_while_it_waits_for_more(name, monkeypatch):
    def refuse_last_part_once(value, data):
        if value.name.endswith("/2") and len(data) not in refused:
            refused[len(data)] = night.client.value(value.name[:-1] + "0")
            raise muster.DidNotHappenError(muster.Status.FULL, "a node is short of memory")
        set_value(value, data)

    def note_first_part(*_):
        was_held.append([*refused.values()][-1].get() is not None)

    refused, was_held, set_value = {}, [], muster.Value.set
    monkeypatch.setattr(muster.Value, "set", refuse_last_part_once)
    monkeypatch.setattr(board, "_wait_for_room", note_first_part)
    with muster.Run(name, workers=1, launch=in_thread) as night:
        assert night.executor.submit(bytes, bytes(5 << 20)).result() == bytes(5 << 20)
    assert was_held == [False, False]


def test_kept_results_make_way_in_a_cluster_that_is_full(name, monkeypatch):
    def set_unless_full(value, data):
        if night.client.map("run/data").size() > 6:
            raise muster.DidNotHappenError(muster.Status.FULL, "a node is short of memory")
        set_value(value, data)

    set_value = muster.Value.set
    monkeypatch.setattr(muster.Value, "set", set_unless_full)
    with muster.Run(name, workers=1, launch=in_thread) as night:
        for _ in range(10):
            assert night.executor.submit(bytes, 1 << 20).result(60) == bytes(1 << 20)


def test_an_argument_is_freed_when_the_last_call_that_has_it_ends(night):
    def total(rows, value):
        muster.worker.client().value(value).wait()
        return rows.sum()

    futures = [night.executor.submit(total, numpy.ones(100_000), value) for value in ("a", "b", "b", "b")]
    night.client.value("a").set(True)
    assert (futures[0].result(), night.client.map("run/data").size()) == (100_000, 1)
    night.client.value("b").set(True)
    assert [future.result() for future in futures] == [100_000] * 4
    assert night.client.map("run/data").size() == 0


@pytest.mark.parametrize("quota", [None, 4 << 20])
def test_calls_with_large_arguments_can_wait_for_each_other(night, monkeypatch, quota):
    def meet(rows):
        muster.worker.client().barrier("both", 2).wait()
        return rows[0]

    monkeypatch.setattr(intake, "_QUEUED_BYTES", 1)
    monkeypatch.setattr(intake, "_STALLED_SECONDS", 0.3)
    night.client.namespaces.set_quota(night.namespace, quota)
    assert list(night.executor.map(meet, [numpy.full(200_000, n) for n in (1, 2)], timeout=60)) == [1, 2]


def test_an_odd_exception_or_result_fails_only_its_own_future(night):
    @dataclasses.dataclass(frozen=True)
    class Frozen(Exception):
        pass

    class Mute(Exception):
        def __repr__(self):
            raise ValueError

        __str__ = __reduce__ = __repr__

    class ExitsWhenLoaded:
        def __reduce__(self):
            return sys.exit, (3,)

    def throw(kind):
        raise kind

    frozen = night.executor.submit(throw, Frozen).exception()
    assert type(frozen) is Frozen
    assert "in throw" in str(frozen.__cause__)
    assert "Mute" in str(night.executor.submit(throw, Mute).exception())
    assert isinstance(night.executor.submit(ExitsWhenLoaded).exception(), SystemExit)
    with pytest.raises(RuntimeError, match="Frozen"):
        Parallel(timeout=30)([delayed(throw)(Frozen)])
    assert night.executor.submit(abs, -1).result() == 1


AFTER_MAIN = """
import sys, threading, muster

def job():
    with muster.Run(sys.argv[1], workers=1) as run:
        opened.set()
        threading.main_thread().join()
        print(len(run.executor.submit(bytes, run.share(bytes(5_000_000))).result()))

opened = threading.Event()
threading.Thread(target=job).start()
opened.wait()
"""


def test_large_values_travel_after_the_main_thread_has_ended(name):
    assert output_of(python("-c", AFTER_MAIN, name)) == "5000000\n"


def test_a_worker_whose_place_has_gone_to_another_begins_no_more_calls(name, monkeypatch):
    leases, ended, try_acquire = [], [], muster.Semaphore.try_acquire
    monkeypatch.setattr(
        "muster._fleet.places._SECONDS_SURE_OF_PLACE", 0
    )  # No real lease ends as soon as this one does.
    monkeypatch.setattr(muster.Semaphore, "try_acquire", lambda own: leases.append(try_acquire(own)) or leases[-1])
    with muster.Run(name, 1, launch=lambda event: ended.append(muster.worker.handler({**event, "idle": 600}))) as night:
        night.executor.submit(int).result()
        places = night.client.semaphore("run/places/1")
        places.release(leases[0])
        places.acquire()
        future = night.executor.submit(int)
        eventually(lambda: {"calls": 1} in ended or future.done())
        assert future.cancel()


def test_no_run_token_is_quoted_from_a_failed_launch_call_or_task(night, name, monkeypatch, caplog):
    token = _run_token.derive("parent", night.namespace)

    def fail(_):
        raise subprocess.CalledProcessError(127, ["env", f"MUSTER_TOKEN={token}"])

    monkeypatch.setattr("muster._fleet.pace._FIRST_PAUSE_SECONDS", 0.0001)
    with muster.Run(f"{name}-launched", workers=1, launch=fail) as launched:
        errors = [launched.executor.submit(int).exception(), night.executor.submit(fail, 0).exception()]
    assert errors[1].returncode == 127
    with pytest.raises(subprocess.CalledProcessError):
        night.client.tasks("set", 1).run(fail)
    texts = ["".join(traceback.format_exception(type(error), error, None)) for error in errors]
    for text in (*texts, caplog.text, str(night.client.tasks("set", 1).failures())):
        assert "MUSTER_TOKEN=run." in text
        assert token[-64:-50] not in text


DRAWN_DRIVER = os.path.join(os.path.dirname(__file__), "drawn_driver.py")
DRAWN_SEEDS = range(int(os.environ.get("MUSTER_DRAWN_DRIVERS", "2")))


@pytest.mark.parametrize("seed", DRAWN_SEEDS)
def test_a_drawn_program_sees_what_it_sees_with_a_process_pool_and_joblibs_own_backend(name, seed, tmp_path):
    on_run, standard = (output_of(python(DRAWN_DRIVER, seed, how, tmp_path)).splitlines() for how in (name, "standard"))
    assert len(standard) == 50
    assert on_run == standard


@pytest.mark.parametrize("seed", DRAWN_SEEDS[::2])
def test_and_so_it_does_while_its_workers_a_node_and_its_driver_are_killed(doomed_cluster, seed, tmp_path, monkeypatch):
    monkeypatch.setenv("MUSTER_CLUSTER", ",".join(doomed_cluster.nodes))
    standard, dice = output_of(python(DRAWN_DRIVER, seed, "standard", tmp_path)).splitlines(), random.Random(seed)
    for last_line in dice.randrange(10, 25), len(standard):
        nodes_line = last_line // 2 if last_line < len(standard) else None
        with python(DRAWN_DRIVER, seed, "drawn", tmp_path, "killing") as driver:
            try:
                for number in range(last_line):
                    assert driver.stdout.readline().rstrip() == standard[number]
                    if number == nodes_line:
                        doomed_cluster.signal(dice.choice(doomed_cluster.nodes))
                if last_line == len(standard):
                    assert driver.wait() == 0
                time.sleep(dice.random() / 20)
            finally:
                driver.kill()


def test_other_cloudpickles_of_a_class_mean_the_same_class(night):
    class Mode(enum.Enum):
        ADD = 1

    adds = joblib.wrap_non_picklable_objects(lambda mode: mode is Mode.ADD)
    assert Parallel(2)(delayed(adds)(Mode.ADD) for _ in range(3)) == [True] * 3
    assert cloudpickle.loads(night.executor.submit(cloudpickle.dumps, Mode.ADD).result()) is Mode.ADD


def test_a_worker_on_a_thread_neither_twins_nor_overwrites_the_drivers_class(name):
    class Point:
        def norm(self):
            return 0

    norm, is_point = Point.norm, joblib.wrap_non_picklable_objects(lambda value: isinstance(value, Point))
    with muster.Run(name, workers=1, launch=in_thread) as night:
        assert type(night.executor.submit(Point).result()) is Point
        assert Point.norm is norm
        assert night.executor.submit(is_point, Point()).result()


def test_a_call_whose_folder_has_gone_fails_only_if_it_uses_the_folder(name, tmp_path, monkeypatch):
    (tmp_path / "scratch").mkdir()
    (tmp_path / "input").touch()
    monkeypatch.chdir(tmp_path)
    with muster.Run(name, workers=1) as night:
        night.executor.submit(lambda: muster.worker.client().value("go").wait())
        monkeypatch.chdir("scratch")
        square, size = night.executor.submit(pow, 3, 2), night.executor.submit(os.path.getsize, "input")
        monkeypatch.chdir(tmp_path)
        (tmp_path / "scratch").rmdir()
        night.client.value("go").set(True)
        assert square.result() == 9
        assert isinstance(size.exception(), FileNotFoundError)
        assert night.executor.submit(os.path.getsize, "input").result() == 0


def test_a_worker_keeps_what_its_calls_added_to_its_path(name, tmp_path, monkeypatch):
    with muster.Run(name, workers=1) as night:
        night.executor.submit(lambda: sys.path.append("plugins")).result()
        monkeypatch.syspath_prepend(tmp_path)
        assert {str(tmp_path), "plugins"} <= night.executor.submit(lambda: set(sys.path)).result()


def test_only_a_write_to_a_memmap_of_padded_records_fails(night, tmp_path):
    def total(rows):
        numpy.random.rand(rows.size * 3)  # It leaves other bytes in freed memory.
        return rows["price"].sum()

    kind = numpy.dtype([("flag", "u1"), ("price", "f8"), ("count", "u2")], align=True)
    numpy.ones(60_000, kind).tofile(tmp_path / "rows")
    rows = numpy.memmap(tmp_path / "rows", kind).reshape(300, 200).T
    assert list(night.executor.map(total, [rows, rows[["flag", "price"]]] * 6)) == [60_000] * 12
    assert "wrote to" in str(night.executor.submit(lambda rows: rows["price"].fill(2), rows).exception())
