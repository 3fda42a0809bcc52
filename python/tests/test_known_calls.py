"""Open bugs in how a run makes its calls, and in what it keeps of them."""

import contextlib
import os
import signal
import sys
import time
import uuid
from concurrent.futures import wait

import cloudpickle
import joblib
from conftest import eventually
from known_bugs import (
    PATIENCE,
    WorkerProcesses,
    cancelled_run,
    hang_in_compiled_code,
    known_bug,
    process_in,
    should,
    should_not_raise,
    soon,
    start_worker,
)

import muster
import muster.worker
from muster._run import data, shift

cloudpickle.register_pickle_by_value(sys.modules[__name__])


def step(path=None, hangs=False):
    """It waits for a file, or else notes there that it hangs."""
    if hangs:
        hang_in_compiled_code(path, True)
    while path is not None and not path.exists():
        time.sleep(0.01)


def as_one_batch(night, monkeypatch, *steps):
    """The run has no workers yet. It learns first that steps are quick, however busy the machine is."""
    monkeypatch.setattr(shift, "BATCH_SECONDS", 1000)
    first = night.executor.submit(step)
    while not first.done():
        start_worker(night.event, idle=0.1).join()
    futures = [night.executor.submit(step, *arguments) for arguments in steps]
    eventually(lambda: night._board.line.waiting(night._driver) == len(steps))
    return futures


@known_bug("only a thread of Python's hands the rest of a batch back")
def test_a_call_that_holds_the_gil_does_not_hold_up_the_rest_of_its_batch(run, tmp_path, monkeypatch):
    patient = "from muster._run import shift; shift.LONGEST_BATCH_SECONDS = 600"
    with WorkerProcesses(patient) as platform, cancelled_run(0) as night:
        _, behind = as_one_batch(night, monkeypatch, (tmp_path / "note", True), ())
        platform.launch(night.event)
        process_in(tmp_path / "note")
        start_worker(night.event)
        should(wait([behind], PATIENCE).done, "the call behind it has not been made")


@known_bug("nothing takes a worker back from a duplicate")
def test_a_duplicate_gives_way_to_the_call_that_its_original_waits_for(run, tmp_path):
    with cancelled_run(2, duplicates=True) as night:
        night.executor.submit(step).result(60)
        reader = night.executor.submit(step, tmp_path / "go")
        eventually(lambda: night._board.line.status()["working"] == 2)
        writer = night.executor.submit((tmp_path / "go").touch)
        should(not wait([reader, writer], PATIENCE).not_done, "both calls hang")


def in_batches_of(size):
    return joblib.Parallel(2, backend="muster", batch_size=size, pre_dispatch="all")


@known_bug("a batch of joblib's is one call")
def test_the_limit_of_a_call_holds_for_each_of_joblibs_calls_by_itself(run):
    with cancelled_run(1, call_limit=2), should_not_raise(TimeoutError, "call_limit"):
        in_batches_of(25)(joblib.delayed(time.sleep)(0.1) for _ in range(50))


@known_bug("a batch of joblib's is one call, and the batches' sizes follow the calls' speed")
def test_a_restarted_driver_reuses_joblibs_calls_however_they_are_batched(run):
    def draw(_):
        return uuid.uuid4()

    name, drawn = uuid.uuid4().hex, []
    for size in 1, 4:
        with contextlib.suppress(ConnectionAbortedError), muster.Run(name, 1, reuse=True):
            drawn.append(in_batches_of(size)(map(joblib.delayed(draw), range(16))))
            raise ConnectionAbortedError
    should(drawn[0] == drawn[1], "calls were made again")


@known_bug("a worker takes every KeyboardInterrupt for a signal")
def test_a_call_that_raises_keyboard_interrupt_fails_once_and_ends_no_worker(run):
    def stop_early():
        raise KeyboardInterrupt

    with cancelled_run(1) as night:
        future = night.executor.submit(stop_early)
        eventually(lambda: future.done() or night._board.line.status()["deaths"])
        should(not night._board.line.status()["deaths"], "its worker has ended")
        assert isinstance(future.exception(), KeyboardInterrupt)


@known_bug("only the worker that wrote it, or the next driver, deletes an unreported result")
def test_what_a_dead_worker_had_stored_of_its_result_is_freed(run, tmp_path):
    def die_once_it_is_stored(mark):
        def write_and_die(*arguments, write=data.Store.write):
            write(*arguments)
            os.kill(os.getpid(), signal.SIGKILL)

        if not mark.exists():
            mark.touch()
            data.Store.write = write_and_die
            return bytes(4 << 20)

    with cancelled_run(1) as night:
        assert night.executor.submit(die_once_it_is_stored, tmp_path / "mark").result(60) is None
        should(soon(lambda: not night.client.map("run/data").size()), "the first attempt's result stays")


@known_bug("the queue of release 0.5.0 has the name of today's line of calls")
def test_a_run_that_a_driver_of_release_0_5_0_left_can_be_opened(run, client):
    namespace = client.namespaces.create(uuid.uuid4().hex)
    with muster.Client(namespace=namespace) as earlier:
        earlier.queue("run/calls").put(b"a call")
    with should_not_raise(muster.MusterError, "WRONG_TYPE"):
        muster.Run(namespace.name, 0).close()
