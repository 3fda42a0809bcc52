"""A dead, stuck or late worker costs a run little, and a node that stops costs it no call."""

import contextlib
import ctypes
import faulthandler
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

import cloudpickle
import pytest
from conftest import command, eventually

import muster
import muster.worker

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture
def name(run):
    return uuid.uuid4().hex


def count(counter):
    return muster.worker.client().counter(counter).add()


def stick_at_first(how):
    """Returns the number of its attempt, unless that is the first."""
    if (attempt := count(how)) == 1:
        try:
            stick(how)
        finally:
            count("unwound")
    return attempt


def sleep_long():
    muster.worker.client().value("pid").set(os.getpid())
    time.sleep(600)


def stick(how):
    if how == "sleeping":
        sleep_long()
    elif how == "holding the GIL":
        ctypes.PyDLL(None).system(b"sleep 600")
    elif how == "swallowing":
        with contextlib.suppress(BaseException):
            sleep_long()
    elif how == "wrapping":
        try:
            sleep_long()
        except BaseException as error:
            raise ValueError("the fit has failed") from error
    elif how == "deaf, with its own timer":
        faulthandler.dump_traceback_later(600)
        stick("deaf")
    elif how == "deaf":
        while True:
            with contextlib.suppress(BaseException):
                sleep_long()


@contextlib.contextmanager
def own_worker(night, *before):
    environment = {**os.environ, "MUSTER_NAMESPACE": night.event["namespace"]}
    environment["PYTHONPATH"] = str(Path(muster.__file__).parents[1])
    with subprocess.Popen([*before, sys.executable, "-m", "muster.worker", "--idle", "600"], env=environment) as worker:
        try:
            yield worker
        finally:
            worker.kill()


@pytest.mark.parametrize("how", ["sleeping", "wrapping", "holding the GIL", "deaf", "deaf, with its own timer"])
def test_a_call_past_its_limit_fails_once_and_frees_its_worker(name, how):
    with muster.Run(name, workers=1, call_limit=1) as night:
        with pytest.raises(TimeoutError, match="call_limit of 1 s"):
            night.executor.submit(stick_at_first, how).result()
        assert night.executor.submit(count, how).result(60) == 2
        assert 0 < night.executor.submit(muster.worker.seconds_left).result() <= 1


def test_a_limit_counts_for_each_call_of_a_batch_and_on_any_thread(name):
    def launch(event):
        muster.worker.handler({**event, "idle": 0.3})

    def wait_if(is_stuck):
        return is_stuck and muster.worker.client().value("go").wait()

    with muster.Run(name, workers=2, launch=launch, call_limit=2) as night:
        futures = [night.executor.submit(wait_if, number == 50) for number in range(100)]
        assert [number for number, future in enumerate(futures) if future.exception(60)] == [50]
        assert isinstance(futures[50].exception(), TimeoutError)
        night.client.value("go").set(True)


def test_a_late_call_is_duplicated_for_a_user_who_asks_and_its_first_worker_is_freed(name):
    with muster.Run(name, workers=2, duplicates=True) as night:
        night.client.counter("quick").add()
        assert night.executor.submit(stick_at_first, "quick").result() == 2
        assert night.executor.submit(stick_at_first, "sleeping").result(60) == 2
        eventually(night.client.counter("unwound").get)


def test_a_losing_attempt_that_catches_its_interruption_makes_way_for_a_new_worker(name):
    with muster.Run(name, workers=2, duplicates=True) as night:
        night.client.counter("quick").add()
        assert night.executor.submit(stick_at_first, "quick").result() == 2
        assert night.executor.submit(stick_at_first, "deaf").result(60) == 2
        both = [night.executor.submit(lambda: muster.worker.client().barrier("both", 2).wait()) for _ in range(2)]
        try:
            assert [future.exception(60) for future in both] == [None, None]
        finally:
            night.cancel()


@pytest.mark.parametrize("settings", [{"call_limit": 0}, {"call_limit": "5"}, {"duplicates": "no"}])
def test_bad_settings_are_refused(settings):
    with pytest.raises((TypeError, ValueError), match=next(iter(settings))):
        muster.Run("never opened", 0, **settings)


@pytest.mark.parametrize("how", ["sleeping", "swallowing", "wrapping", "deaf"])
def test_on_sigterm_a_worker_hands_its_call_back_and_takes_no_other(name, how):
    with muster.Run(name, workers=0) as night, own_worker(night) as first:
        futures = [night.executor.submit(stick_at_first, how), night.executor.submit(count, "next")]
        night.client.value("pid").wait()
        first.terminate()
        assert first.wait(60) == 0
        assert (night.client.counter("next").get(), futures[0].cancel()) == (0, False)
        if how != "deaf":
            assert night._board.line.status()["waiting"] == 2
        with own_worker(night):
            assert [future.result(60) for future in futures] == [2, 1]


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("unshare"), reason="only root can make a first process")
def test_and_so_it_does_as_a_containers_first_process(name):
    with muster.Run(name, workers=0) as night, own_worker(night, "unshare", "--pid", "--kill-child") as container:
        assert night.executor.submit(os.getpid).result(60) == 1
        (child,) = Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text().split()
        os.kill(int(child), signal.SIGTERM)
        assert container.wait(60) == 0
        assert night._board.line.status() | {"workers": 0, "deaths": 0} == night._board.line.status()


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_sigterm_still_ends_a_calls_own_processes_and_not_their_worker(name):
    def end_children():
        children = [multiprocessing.get_context("fork").Process(target=time.sleep, args=[600]) for _ in range(5)]
        for child in children:
            child.start()
            child.terminate()
            child.join()
        return os.getpid(), {child.exitcode for child in children}

    with muster.Run(name, workers=1) as night:
        worker, codes = night.executor.submit(end_children).result(60)
        assert codes == {-signal.SIGTERM}
        assert night.executor.submit(lambda: time.sleep(2.5) or os.getpid()).result(60) == worker


def test_a_call_can_wait_for_an_earlier_one_whose_worker_has_died(name, tmp_path):
    def first():
        if count("first") == 1:
            muster.worker.client().value("second has begun").wait()
            raise KeyboardInterrupt
        (tmp_path / "done").touch()

    def second():
        muster.worker.client().value("second has begun").set(True)
        while not (tmp_path / "done").exists():
            time.sleep(0.05)

    with muster.Run(name, workers=0) as night, own_worker(night), own_worker(night):
        futures = [night.executor.submit(first), night.executor.submit(second)]
        assert [future.result(60) for future in futures] == [None, None]


def test_a_rolling_restart_begins_no_call_twice(doomed_cluster):
    def wait_for_go(number):
        count(f"begun-{number}")
        return muster.worker.client().with_deadline(600).value("go").wait()

    with muster.Run("night", workers=6, cluster=doomed_cluster.nodes) as night:
        futures = [night.executor.submit(wait_for_go, number) for number in range(5)]
        begun = [night.client.counter(f"begun-{number}") for number in range(5)]
        eventually(lambda: all(counter.get() for counter in begun))
        for index, node in enumerate(doomed_cluster.nodes):
            pid = (doomed_cluster.folder / f"node-{index}/pid").read_text().split()[0]
            doomed_cluster.signal(node, signal.SIGKILL if index == 1 else signal.SIGTERM)
            eventually(lambda: not Path(f"/proc/{pid}/exe").exists())  # noqa: B023
            command("local", "start", "--dir", doomed_cluster.folder, "--only", index)
            command("status", "--wait", "2m", "--cluster", ",".join(doomed_cluster.nodes))
        night.client.value("go").set(True)
        assert [future.result(60) for future in futures] == [True] * 5
        assert [counter.get() for counter in begun] == [1] * 5
        assert night._board.line.status()["deaths"] == 0
