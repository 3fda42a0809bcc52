import concurrent.futures
import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import BrokenExecutor
from pathlib import Path
from types import SimpleNamespace

import cloudpickle
import joblib
import numpy
import pytest
from conftest import eventually, fails_with, fill_quota, output_of, python, reports_of

import muster
import muster.worker
from muster._run import board, results, shift
from muster._run.board import Board, patiently
from muster._run.data import Store
from muster._run.line import Line
from muster._run.pickling import LARGE_BYTES

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture
def name(run):
    return uuid.uuid4().hex


@pytest.fixture
def night(name):
    with muster.Run(name, workers=2) as night:
        yield night


def count(counter, seconds=0):
    number = muster.worker.client().counter(counter).add()
    time.sleep(seconds)
    return number


def wait_for(value):
    return muster.worker.client().value(value).wait()


def in_thread(event):
    muster.worker.handler({**event, "idle": 0.3})


def test_equal_calls_each_run_and_complete(night):
    futures = [night.executor.submit(count, "calls") for _ in range(50)]
    assert sorted(future.result() for future in concurrent.futures.as_completed(futures)) == list(range(1, 51))
    assert list(night.executor.map(pow, [2, 3], [3, 2])) == [8, 9]


def test_an_exception_comes_with_the_workers_traceback(night):
    class Odd(Exception):
        def __init__(self, first, second):
            super().__init__(first)

    def divide(n):
        return 1 / n

    def raise_odd():
        raise Odd("\udc80", 2)

    error = night.executor.submit(divide, 0).exception()
    assert isinstance(error, ZeroDivisionError)
    assert "in divide" in str(error.__cause__)
    assert "Odd" in str(night.executor.submit(raise_odd).exception())
    assert isinstance(night.executor.submit(sys.exit, 3).exception(), SystemExit)
    assert "pickle" in str(night.executor.submit(threading.Lock).exception())
    with pytest.raises(TypeError, match="pickle"):
        night.executor.submit(print, threading.Lock())


def test_only_a_call_that_has_not_begun_can_be_cancelled(night):
    running = [night.executor.submit(wait_for, "go") for _ in range(2)]
    eventually(lambda: all(future.running() for future in running))
    queued = night.executor.submit(count, "cancelled")
    assert queued.cancel()
    assert not running[0].cancel()
    assert concurrent.futures.wait([queued]).done == {queued}
    night.client.value("go").set(1)
    assert night.executor.submit(count, "cancelled").result() == 1


@pytest.mark.parametrize("in_files", [False, True])
def test_large_data_is_stored_once_cached_and_freed(name, tmp_path, in_files):
    rows = numpy.arange(1_000_000.0).reshape(1000, -1).T
    with muster.Run(name, workers=1, storage=tmp_path if in_files else None) as night:
        shared, index = night.share(rows), night.client.map("run/data")
        night.share({"again": rows})
        assert index.size() == 1
        assert len(list(tmp_path.glob("*/*"))) == in_files
        doubled = night.executor.submit(lambda given: given["rows"] * 2, {"rows": shared}).result()
        assert numpy.array_equal(doubled, rows * 2)
        assert doubled.flags.writeable
        night._inputs.store.free(shared.pickled)
        assert night.executor.submit(numpy.sum, shared).result() == rows.sum()
        assert "read-only" in str(night.executor.submit(lambda given: given.fill(0), shared).exception())
    with muster.Client(namespace=night.namespace) as client:
        assert client.map("run/data").size() == len(reports_of(client)) == 0
    assert not list(tmp_path.glob("*/*"))


def test_results_past_the_bound_are_freed_once_delivered(night, monkeypatch):
    monkeypatch.setattr(results, "_KEPT_BYTES", 1 << 20)
    assert list(night.executor.map(bytes, [400_000] * 6)) == [bytes(400_000)] * 6
    assert len(reports_of(night.client)) == night.client.map("run/data").size() == 2


def test_the_driver_and_the_workers_wait_for_room(night, caplog):
    def large_when_full():
        client = muster.worker.client()
        while client.value("filling").get():
            time.sleep(0.01)
        return bytes(LARGE_BYTES)

    night.client.value("filling").set(True)
    under_way = night.executor.submit(large_when_full)
    eventually(under_way.running)
    ballast = fill_quota(night)
    night.client.value("filling").delete()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        submitted = pool.submit(lambda: night.executor.submit(len, night.share(bytes(LARGE_BYTES))).result())
        assert not concurrent.futures.wait([under_way, submitted], timeout=2).done
        ballast.delete()
    assert (under_way.result(), submitted.result()) == (bytes(LARGE_BYTES), LARGE_BYTES)
    assert "waiting for room" in caplog.text


def test_a_worker_that_has_no_room_for_an_outcome_says_so_and_keeps_it(name, monkeypatch):
    def refuse_until_told(method):
        def refusing(*arguments):
            if night._board.refusals.get() < before + 2:
                raise muster.DidNotHappenError(muster.Status.FULL, "there is no room")
            return real(*arguments)

        real = getattr(Line, method)
        monkeypatch.setattr(Line, method, refusing)

    with muster.Run(name, workers=0) as night:
        future, before = night.executor.submit(count, "made"), night._board.refusals.get()
        refuse_until_told("finish_and_next")
        refuse_until_told("finish")
        in_thread(night.event)
        assert future.result(30) == 1


def test_a_run_outlasts_nodes_that_have_no_room_even_for_its_waits(name, monkeypatch):
    refused = []

    def refuse_once(kind, method):
        real = getattr(kind, method)

        def refusing(*arguments, **keywords):
            if method in refused:
                return real(*arguments, **keywords)
            refused.append(method)
            raise muster.DidNotHappenError(muster.Status.FULL, "there is no room")

        monkeypatch.setattr(kind, method, refusing)

    refuse_once(Line, "collect")
    refuse_once(Line, "next")
    with muster.Run(name, workers=0) as night:
        future = night.executor.submit(pow, 2, 3)
        in_thread(night.event)
        assert future.result() == 8
    assert sorted(refused) == ["collect", "next"]


def test_a_run_gives_up_on_room_that_does_not_come_or_could_not_help(night, monkeypatch):
    ballast = fill_quota(night)
    with monkeypatch.context() as patched:
        patched.setattr(board, "_SECONDS_FOR_ROOM", 0.2)
        with pytest.raises(muster.DidNotHappenError, match=r"FULL.*quota.*waited 0.2 s"):
            night.executor.submit(int)
    ballast.delete()
    with fails_with(muster.DidNotHappenError, muster.Status.FULL):
        night.share(bytes(9 << 20))
    assert "can never fit" in str(night.executor.submit(bytes, 9 << 20).exception())
    assert night.executor.submit(int).result() == 0


def test_delivered_results_make_way_under_a_quota(night):
    for size in range(400_000, 400_040):
        if size == 400_020:
            night.client.namespaces.set_quota(night.namespace, 2 << 20)
        assert night.executor.submit(bytes, size).result() == bytes(size)


def test_joblib_stores_each_array_once_and_sees_later_changes(night, monkeypatch):
    def look(rows):
        return rows.sum(), muster.worker.client().map("run/data").size(), os.getpid()

    rows, writes, write = numpy.ones(100_000), [], Store.write
    monkeypatch.setattr(Store, "write", lambda *arguments: writes.append(write(*arguments)))
    with joblib.parallel_config(backend="muster"), joblib.Parallel(pre_dispatch=1) as parallel:
        for round in (1, 2):
            seen = parallel(joblib.delayed(look)(rows) for _ in range(10))
            assert {(total, stored) for total, stored, _ in seen} == {(100_000 * round, 1)}
            assert os.getpid() not in {pid for _, _, pid in seen}
            eventually(lambda: night.client.map("run/data").size() == 0)
            assert len(writes) == round
            rows += 1


def test_a_frozen_worker_and_a_killed_one_leave_one_result_each(name):
    def once(how):
        attempt = count(how.name)
        if attempt == 1:
            muster.worker.client().value(f"pid-{how.name}").set(os.getpid())
            os.kill(os.getpid(), how)
            count("woke")
        return attempt

    with muster.Run(name, workers=2) as night:
        assert list(night.executor.map(once, [signal.SIGSTOP, signal.SIGKILL])) == [2, 2]
        stored = reports_of(night.client)
        frozen = night.client.value("pid-SIGSTOP").get()
        os.kill(frozen, signal.SIGCONT)
        eventually(lambda: night.executor.submit(os.getpid).result() == frozen)
        assert night.client.counter("woke").get() == 1
        later = reports_of(night.client)
        assert later[: len(stored)] == stored
        assert not {1, 2} & {number for report in later[len(stored) :] for number in report[2::2]}


def test_a_call_that_kills_its_workers_fails_alone(name):
    def deadly():
        count("deaths")
        raise KeyboardInterrupt

    with muster.Run(name, workers=1) as night:
        assert "10 workers died during a call of" in str(night.executor.submit(deadly).exception())
        assert night.executor.submit(count, "deaths").result() == 11


DRIVER = """
import os, sys, muster, muster.worker

def square(n):
    muster.worker.client().counter("made").add()
    return n * n, os.getpid()

with muster.Run(sys.argv[1], workers=1, reuse=True) as run:
    results = [run.executor.submit(square, n).result() for n in range(int(sys.argv[2]))]
    if len(results) == 3:
        print(results[0][1], flush=True)
        os.kill(os.getpid(), 9)
    print([square for square, _ in results], run.client.counter("made").get())
"""


def test_a_killed_driver_takes_its_workers_along_and_carries_on_when_started_again(name):
    killed = python("-c", DRIVER, name, 3)
    assert killed.communicate(timeout=120)[0].strip().isdigit()  # Its worker has the same output, so it has ended too.
    assert output_of(python("-c", DRIVER, name, 5)) == "[0, 1, 4, 9, 16] 5\n"


def test_a_later_driver_takes_over_and_makes_failed_calls_again(name):
    def needs_mending():
        return 1 / muster.worker.client().counter("mended").get()

    with muster.Run(name, workers=1) as first:
        assert first.executor.submit(needs_mending).exception()
        left = first.executor.submit(wait_for, "never")
        eventually(left.running)
        with muster.Run(name, workers=1, reuse=True) as second:
            second.client.counter("mended").add()
            assert second.executor.submit(needs_mending).result() == 1
            assert "another driver" in str(left.exception())


def test_dropping_the_namespace_fails_the_futures(night):
    future = night.executor.submit(time.sleep, 600)
    night.client.namespaces.drop(night.namespace)
    assert isinstance(future.exception(), BrokenExecutor)


def test_a_platform_may_start_workers_late_or_twice_and_kill_them_at_a_time_limit(name):
    processes, dice = [], random.Random(1)

    def invoke(event):
        variables = {f"MUSTER_{key.upper()}": value for key, value in event.items()}
        environment = {**os.environ, **variables, "PYTHONPATH": str(Path(muster.__file__).parents[1])}
        process = subprocess.Popen([sys.executable, "-m", "muster.worker", "--idle", "1"], env=environment)
        processes.append(process)
        try:
            process.wait(timeout=4)
        except subprocess.TimeoutExpired:
            process.kill()

    def launch(event):
        time.sleep(dice.random())
        threading.Thread(target=invoke, args=(event,)).start()
        invoke(event)

    def timed(n):
        start = time.time()
        time.sleep(0.5)
        return n, start, time.time()

    with muster.Run(name, workers=2, launch=launch) as night:
        time.sleep(0.3)
        assert not night.client.map("run/launches").size()
        results = list(night.executor.map(timed, range(18)))
    assert [n for n, _, _ in results] == list(range(18))
    assert max(sum(start <= instant < end for _, start, end in results) for _, instant, _ in results) <= 2
    assert {process.wait() for process in processes} == {0, -signal.SIGKILL}


def as_if_it_took(seconds, night, *call):
    with pytest.MonkeyPatch.context() as patched:
        patched.setattr(shift, "whole_millis", lambda *_: seconds * 1000)
        future = night.executor.submit(*call)
        in_thread(night.event)
        future.result(60)


def test_a_worker_begins_no_call_that_it_cannot_finish(name):
    with muster.Run(name, workers=0) as night:
        as_if_it_took(500, night, count, "first")
        quick, slow = night.executor.submit(abs, -1), night.executor.submit(count, "slow")
        event = {**night.event, "idle": 0.3}
        assert muster.worker.handler(event, SimpleNamespace(get_remaining_time_in_millis=lambda: 600_000)) == {
            "calls": 1
        }
        assert quick.result() == 1
        assert not slow.running()
        assert muster.worker.handler({**event, "seconds": 600}) == {"calls": 1}
        assert slow.result() == 1


def test_one_call_that_outlasted_its_worker_holds_up_no_later_one(name):
    with muster.Run(name, workers=0) as night:
        as_if_it_took(500, night, count, "first")
        futures = [night.executor.submit(count, "quick") for _ in range(2)]
        assert muster.worker.handler({**night.event, "idle": 0.3, "seconds": 100}) == {"calls": 2}
        assert [future.result() for future in futures] == [1, 2]


@pytest.mark.parametrize(("seconds", "tries", "words"), [(100, 10, "10 workers died"), (2, 2, "time limit of its")])
def test_a_call_that_outlasts_its_platforms_limit_fails_sooner_than_one_that_kills(name, seconds, tries, words):
    def end_with_the_worker():
        count("tries")
        time.sleep(max(0, muster.worker.seconds_left() + 0.5) if seconds < 100 else 0)
        raise KeyboardInterrupt  # As a platform does at its time limit.

    def launch(event):
        with contextlib.suppress(KeyboardInterrupt):
            in_thread({**event, "seconds": seconds})

    with muster.Run(name, workers=1, launch=launch) as night:
        assert words in str(night.executor.submit(end_with_the_worker).exception(200))
        assert night.client.counter("tries").get() == tries


def test_a_call_for_which_no_worker_has_time_is_still_tried_and_fails(name):
    def outlast_the_worker():
        if count("slow") > 1:
            raise KeyboardInterrupt

    def work():
        with contextlib.suppress(KeyboardInterrupt):
            in_thread({**night.event, "seconds": 100})

    with muster.Run(name, workers=0) as night:
        as_if_it_took(500, night, outlast_the_worker)
        future = night.executor.submit(outlast_the_worker)
        eventually(lambda: work() or future.done())
        assert "10 workers died" in str(future.exception())
        assert night.client.counter("slow").get() == 1 + 10


def test_a_launch_that_raises_is_repeated_and_at_last_fails_the_futures(name, monkeypatch):
    monkeypatch.setattr("muster._fleet.pace._FIRST_PAUSE_SECONDS", 0.001)
    outcomes = iter([False, False, True])

    def launch(event):
        if not next(outcomes, False):
            raise PermissionError("throttled")
        in_thread(event)

    with muster.Run(name, workers=1, launch=launch) as night:
        assert night.executor.submit(abs, -1).result() == 1
        eventually(lambda: night.client.semaphore("run/places/1").available())
        with pytest.raises(BrokenExecutor, match="throttled"):
            night.executor.submit(abs, -1).result()


def test_plain_workers_import_nothing_of_runs():
    program = "import sys, muster; print({'cloudpickle', 'muster._run', 'concurrent'} & set(sys.modules))"
    assert output_of(python("-c", program)) == "set()\n"


def test_a_runs_own_calls_wait_for_a_cluster_that_is_away_until_their_client_is_closed():
    with socket.socket() as deaf, concurrent.futures.ThreadPoolExecutor() as pool:
        deaf.bind(("127.0.0.1", 0))
        with muster.Client(f"127.0.0.1:{deaf.getsockname()[1]}", deadline=0.01) as client:
            calls = [
                pool.submit(patiently, Board(client).line.put, 1, 1, []),
                pool.submit(Store(Board(client), None, 1).write, "digest", memoryview(bytes(LARGE_BYTES))),
            ]
            assert not concurrent.futures.wait(calls, timeout=0.5).done
        assert [call.exception().status for call in calls] == [muster.Status.NOT_SENT] * 2


def test_a_run_with_no_cluster_says_how_to_get_one():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        with pytest.raises(muster.DidNotHappenError, match=r"no cluster answered.*MUSTER_CLUSTER.*refused"):
            muster.Run("alone", 0, cluster=f"127.0.0.1:{unused.getsockname()[1]}", deadline=1)
