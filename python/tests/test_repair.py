import os
import time
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from contextlib import suppress

import pytest
from conftest import command, eventually, fails_with, python

import muster
from muster import DidNotHappenError, Status


def add(task):
    task.counter("sum").add(1 << task.index)


def read_bad_shard():
    raise ValueError("no such column")


def test_a_set_that_one_task_aborted_is_finished_after_reopening(client, run):
    tasks = client.tasks("level", 20, max_attempts=1, holder="host-7")
    begun = []

    def fragile(task):
        begun.append(task.index)
        add(task)
        if len(begun) == 15:
            read_bad_shard()

    with ThreadPoolExecutor(1) as pool:
        waiter = pool.submit(tasks.wait)
        with pytest.raises(ValueError, match="column"):
            tasks.run(fragile)
        with fails_with(DidNotHappenError, Status.ABORTED):
            waiter.result()
    with fails_with(DidNotHappenError, Status.ABORTED):
        tasks.run(add)

    (failure,) = tasks.failures()
    assert (failure["task"], failure["holder"]) == (begun[-1], "host-7")
    assert "in read_bad_shard" in failure["traceback"]
    assert tasks.status()["outstanding"][0]["holders"] == ["host-7"]
    assert "in read_bad_shard" in command("tasks", "level", "--failures", "--namespace", run)

    command("tasks", "level", "--reopen", "--namespace", run)
    assert not tasks.reopen()
    tasks.run(fragile)
    assert (len(begun), client.counter("sum").get(), tasks.failures()) == (21, (1 << 20) - 1, [])


def test_a_set_with_a_refused_write_stays_aborted(client):
    client.value("sum").set("not a counter")
    with fails_with(DidNotHappenError, Status.ABORTED):
        client.tasks("level", 2).run(add)
    with fails_with(DidNotHappenError, Status.FAILED):
        client.tasks("level", 2).reopen()


@pytest.mark.parametrize(("first", "other"), [("depth=12", "depth=8"), ("depth=12", None), (None, "depth=8")])
def test_a_worker_with_another_job_is_refused(client, first, other):
    client.tasks("level", 2, job=first).run(lambda task: (add(task), task.leave()))
    with fails_with(DidNotHappenError, Status.FAILED):
        client.tasks("level", 2, job=other).run(add)
    client.tasks("level", 2, job=first).run(add)
    assert client.tasks("level", 2).wait()
    assert client.counter("sum").get() == 3


def test_both_clients_know_a_job_alike(client, run):
    client.tasks("level", 2, job="höhe=12").run(lambda task: task.leave())
    command("tasks", "level", "--count", "2", "--job", "höhe=12", "--namespace", run, "--", "true")
    assert client.tasks("level", 2).status()["done"] == 2


def test_a_body_that_stopped_early_does_not_count_in_the_reopened_set(client):
    tasks = client.tasks("level", 2, lease=1.5, max_attempts=1, duplicates=False)

    def was_cancelled(task):
        try:
            task.check()
        except DidNotHappenError:
            return True
        return False

    def body(task):
        with pytest.raises(ValueError, match="column"):
            tasks.run(lambda _: read_bad_shard())
        eventually(lambda: was_cancelled(task))
        assert tasks.reopen()

    with fails_with(DidNotHappenError, Status.ABORTED):
        tasks.run(body)
    tasks.run(add)
    assert client.counter("sum").get() == 3


def test_renewals_go_on_after_a_loop_whose_lease_was_refused(client):
    with fails_with(DidNotHappenError, Status.BAD_ARGUMENT):
        client.tasks("endless", 1, lease=1e12).run(id)
    tasks = client.tasks("level", 1, lease=3)

    def body(task):
        tasks.abort("stop")
        for _ in range(1200):
            task.check()
            time.sleep(0.05)
        pytest.fail("check() did not raise")

    with fails_with(DidNotHappenError, Status.ABORTED):
        tasks.run(body)


def test_a_body_hears_of_an_abort_though_its_lease_has_ended(client):
    tasks = client.tasks("level", 3, lease=0.3)

    def body(task):
        def win_it(other):
            if other.index == task.index:
                other.leave()

        tasks.run(win_it)
        time.sleep(1)
        tasks.delete()
        for _ in range(400):
            task.check()
            time.sleep(0.05)
        pytest.fail("check() did not raise")

    with fails_with(DidNotHappenError, Status.DELETED):
        tasks.run(body)


@pytest.mark.parametrize("goes_on", [False, True])
def test_too_many_writes_abort_the_set(client, goes_on):
    def body(task):
        with suppress(*[DidNotHappenError] * goes_on):
            for _ in range(65_537):
                add(task)

    with fails_with(DidNotHappenError, Status.TOO_LARGE):
        client.tasks("level", 1).run(body)
    assert "task 0 is too large" in client.tasks("level", 1).status()["aborted"]
    assert client.counter("sum").get() == 0


def test_cancelling_a_run_reaches_a_running_call_and_a_waiter(run, monkeypatch):
    def sleep():
        muster.worker.client().value("begun").set(True)
        time.sleep(600)

    with muster.Run(f"cancelled-{os.getpid()}", workers=0) as night, ThreadPoolExecutor(1) as pool:
        for key, value in night.event.items():
            monkeypatch.setenv(f"MUSTER_{key.upper()}", value)
        future = night.executor.submit(sleep)
        worker = python("-m", "muster.worker")
        try:
            with muster.Client(namespace=night.namespace) as other:
                other.value("begun").wait()
                waiter = pool.submit(other.value("never").wait)
                night.cancel()
                assert waiter.exception().status is Status.NO_NAMESPACE
            assert isinstance(future.exception(), BrokenExecutor)
            assert worker.wait(60) == 0
        finally:
            worker.kill()
            worker.communicate()
