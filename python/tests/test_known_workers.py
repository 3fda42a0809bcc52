"""Open bugs in how a run's workers start and end."""

import faulthandler
import os
import signal
import ssl
import sys
import time
import uuid
from concurrent.futures import BrokenExecutor, wait
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import cloudpickle
import pytest
from conftest import eventually, output_of, python, running_cluster
from known_bugs import (
    PATIENCE,
    WorkerProcesses,
    cancelled_run,
    gate,
    hang_in_compiled_code,
    known_bug,
    process_in,
    should,
    should_end,
    should_not_raise,
    soon,
    start_worker,
)
from platforms import Processes, lambda_on_loopback, worker_environment

import muster
import muster.worker
from muster._fleet import launched, pace

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@known_bug("the process is ended only in a run that has call_limit or duplicates")
def test_cancelling_a_run_ends_a_launched_worker_in_compiled_code(run, tmp_path):
    with WorkerProcesses() as platform:
        with cancelled_run(1, launch=platform.launch) as night:
            night.executor.submit(hang_in_compiled_code, tmp_path / "note", False)
            worker = process_in(tmp_path / "note")
        should_end(worker)


@known_bug("only a thread of Python's watches the driver")
def test_a_local_worker_that_holds_the_gil_ends_with_its_driver(run, tmp_path):
    program = f"""import known_bugs, muster
muster.Run({uuid.uuid4().hex!r}, 1).executor.submit(known_bugs.hang_in_compiled_code, "note", True).result()"""
    environment = worker_environment(MUSTER_CLUSTER=os.environ["MUSTER_CLUSTER"])
    environment["PYTHONPATH"] += os.pathsep + str(Path(__file__).parent)
    with Processes() as processes:
        processes.start(sys.executable, "-c", program, env=environment, cwd=tmp_path)
        worker = process_in(tmp_path / "note")
    should_end(worker)


@known_bug("the only timer that needs no GIL is faulthandler's")
def test_an_overdue_call_that_holds_the_gil_is_ended_though_it_uses_faulthandler(run, tmp_path):
    def hang(note):
        faulthandler.dump_traceback_later(600, file=2)
        hang_in_compiled_code(note, True)

    with cancelled_run(1, call_limit=2) as night:
        night.executor.submit(hang, tmp_path / "note")
        should_end(process_in(tmp_path / "note"))


@known_bug("only a thread of Python's learns that the attempt has lost")
def test_a_losing_duplicate_that_holds_the_gil_gives_up_its_worker(run, tmp_path):
    def hang_once(note):
        if note is not None and not note.is_symlink():
            hang_in_compiled_code(note, True)

    with cancelled_run(2, duplicates=True) as night:
        night.executor.submit(hang_once, None).result(60)
        night.executor.submit(hang_once, tmp_path / "note").result(60)
        should_end(process_in(tmp_path / "note"))


@known_bug("the fleet counts a stuck worker as useful")
def test_a_worker_that_is_stuck_in_an_overdue_call_does_not_keep_out_another(run, monkeypatch):
    with cancelled_run(8, launch=start_worker, call_limit=1) as night, gate() as freed:
        monkeypatch.setattr(muster, "freed", freed, raising=False)
        assert isinstance(night.executor.submit(lambda: muster.freed.wait()).exception(60), TimeoutError)
        should(wait([night.executor.submit(abs, -1)], PATIENCE).done, "the next call has no worker")


@known_bug("its place comes back only when its lease has run out")
def test_a_killed_launched_worker_is_replaced_before_its_lease_runs_out(run, tmp_path):
    lasting = """import muster
muster.Semaphore.try_acquire = lambda own, acquire=muster.Semaphore.try_acquire: acquire(own, ttl=600)"""
    with WorkerProcesses(lasting) as platform, cancelled_run(1, launch=platform.launch) as night:
        night.executor.submit(hang_in_compiled_code, tmp_path / "note", False)
        worker, launches = process_in(tmp_path / "note"), len(platform.started)
        os.kill(worker, signal.SIGKILL)
        eventually(lambda: night._board.line.status()["deaths"])
        should(soon(lambda: len(platform.started) > launches), "no other has been launched")


@known_bug("the cluster compares the limit with all the time for which the worker held the call")
def test_a_call_whose_worker_dies_within_its_limit_runs_again_however_long_it_took_to_load(run, tmp_path):
    class SlowToLoad:
        def __reduce__(self):
            return time.sleep, (2.5,)

    def die_once(mark, _):
        if not mark.exists():
            mark.touch()
            os.kill(os.getpid(), signal.SIGKILL)

    with cancelled_run(1, call_limit=2) as night, should_not_raise(TimeoutError, "call_limit"):
        night.executor.submit(die_once, tmp_path / "mark", SlowToLoad()).result(60)


@pytest.fixture
def quick_launches(run, monkeypatch):
    monkeypatch.setattr(pace, "_FIRST_PAUSE_SECONDS", 0.001)
    monkeypatch.setattr(launched, "_SHORTEST_GAP_BETWEEN_LOOKS", 0.02)


@known_bug("the run waits for a day")
def test_a_launch_function_that_brings_no_worker_fails_the_run_within_hours(quick_launches, monkeypatch):
    launches = []
    with cancelled_run(1, launch=launches.append) as night:
        future = night.executor.submit(abs, -1)
        eventually(lambda: launches)
        monkeypatch.setattr(launched, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 6 * 3600))
        should(wait([future], PATIENCE).done, "it is still waiting")
        assert isinstance(future.exception(), BrokenExecutor)


@known_bug("three refused looks count as three workers that could not start")
def test_a_run_waits_for_a_lambda_function_that_is_waking(quick_launches, monkeypatch):
    with lambda_on_loopback() as aws:
        aws.hindrance = 502, "ResourceNotReadyException", "The function is inactive, and is being made ready"
        with cancelled_run(1, launch=muster.launch.aws_lambda("muster-worker")) as night:
            future = night.executor.submit(abs, -1)
            with should_not_raise(BrokenExecutor, "ResourceNotReady"):
                for ended in wait([future], 30).done:
                    ended.result()


@pytest.fixture
def secured(tmp_path):
    yield from running_cluster(tmp_path, "--secure")


@known_bug("every authority of the context goes into one variable, which Linux limits to 128 KiB")
def test_a_context_that_trusts_the_usual_authorities_too_starts_workers(secured):
    import botocore

    folder = secured.folder / "credentials" / "worker"
    context = ssl.create_default_context(cafile=Path(botocore.__file__).with_name("cacert.pem"))
    context.load_verify_locations(folder / "ca.pem")
    opened = partial(cancelled_run, 1, cluster=secured.nodes, tls=context, token=(folder / "token").read_text())
    with should_not_raise(OSError, "Argument list too long"), opened() as night:
        assert night.executor.submit(abs, -1).result(60) == 1


@known_bug("it patches the loader to learn which version of each module was loaded")
def test_importing_the_client_leaves_pythons_loader_as_it_is():
    program = """from importlib.machinery import SourceFileLoader
before = dict(vars(SourceFileLoader))
from muster import Client
print(before == dict(vars(SourceFileLoader)))"""
    should(output_of(python("-c", program)) == "True\n")


@known_bug("a worker has no will between two levels")
def test_a_teams_next_level_does_not_wait_for_a_worker_that_has_died(run, client):
    program = f"""import itertools, os, muster, muster._tasks.holdings as holdings
holdings.monotonic = itertools.count(0, 3600).__next__  # A load seems to take an hour.
team = muster.Client(namespace={run!r}).team("t", 1)
for level in 0, 1:
    team.level(level).run(lambda task: team.part(task, str))
os.kill(os.getpid(), 9)"""
    assert python("-c", program).wait(60) == -signal.SIGKILL
    spare, done = client.team("t", 1), []
    for level in range(3):
        spare.level(level, limit=PATIENCE if level == 2 else None).run(lambda task: done.append(task.index))
    should(done == [0], "the level waits for the dead worker")
