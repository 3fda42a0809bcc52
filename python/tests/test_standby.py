"""A holder keeps its leases through a call that holds the GIL, unless it is killed or stopped meanwhile."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually, output_of, python

HOLDER = """
import asyncio, ctypes, os, sys, time
import muster
run, name, seconds = sys.argv[1:]

def compute(_task):
    if name == "killed" and os.fork() == 0:
        os.close(1)
        muster.Client(namespace=run).value("over").wait(limit=100)
        os._exit(0)
    print("holding", flush=True)
    until = time.monotonic() + int(seconds)
    while time.monotonic() < until:
        ctypes.PyDLL(None).usleep(400_000 if name == "busy" else 1_000_000 * int(seconds))

async def main():
    async with muster.AsyncClient(namespace=run) as client:
        async with client.semaphore(name + " lock").hold(), client.queue(name).receive():
            compute(None)

if name in ("asyncio", "busy"):
    asyncio.run(main())
else:
    with muster.Client(namespace=run) as client, client.semaphore(name + " lock").hold(), client.queue(name).receive():
        client.tasks(name + " tasks", 1, duplicates=False).run(compute)
"""


def start_holder(run, client, name, seconds):
    client.queue(name).put("job")
    client.semaphore(f"{name} lock").init(1)
    holder = python("-W", "ignore", "-c", HOLDER, run, name, seconds)
    assert holder.stdout.readline() == "holding\n"
    return holder


def tasks_done_by_rival(client, name):
    done = []
    client.tasks(f"{name} tasks", 1, duplicates=False).run(done.append)
    return len(done)


def a_blocking_holder_keeps_all(run, client):
    holder = start_holder(run, client, "blocking", 15)
    assert tasks_done_by_rival(client, "blocking") == 0
    assert (output_of(holder), client.queue("blocking").size()) == ("", 0)


def so_does_a_coroutine(run, client):
    assert (output_of(start_holder(run, client, "asyncio", 15)), client.queue("asyncio").size()) == ("", 0)


def so_does_one_that_makes_many_shorter_calls(run, client):
    assert (output_of(start_holder(run, client, "busy", 15)), client.queue("busy").size()) == ("", 0)


def a_stopped_holder_loses_all(run, client, name="stopped", number=signal.SIGSTOP):
    with start_holder(run, client, name, 600) as holder:
        try:
            assert client.queue(name).take(limit=6) is None  # The standby has taken over by then.
            holder.send_signal(number)
            assert client.queue(name).take(limit=60) == "job"
            assert client.semaphore(f"{name} lock").try_acquire(limit=60) is not None
            assert tasks_done_by_rival(client, name) == 1
        finally:
            holder.kill()


def so_does_a_killed_one_whose_child_lives(run, client):
    a_stopped_holder_loses_all(run, client, "killed", signal.SIGKILL)
    client.value("over").set(1)


def what_a_holder_has_dropped_is_not_kept_for_it(run, client):
    client.semaphore("dropped").init(1)
    client.semaphore("dropped").hold()
    eventually(client.semaphore("dropped").available)


def test_what_takes_more_than_a_term(run, client):
    """They only wait, so they run at once."""
    stories = [
        a_blocking_holder_keeps_all,
        so_does_a_coroutine,
        so_does_one_that_makes_many_shorter_calls,
        a_stopped_holder_loses_all,
        so_does_a_killed_one_whose_child_lives,
        what_a_holder_has_dropped_is_not_kept_for_it,
    ]
    with ThreadPoolExecutor(len(stories)) as pool:
        for story in [pool.submit(story, run, client) for story in stories]:
            story.result()


def test_a_program_has_no_child_that_it_did_not_start(run):
    program = f"""
import muster, os
muster.Client(namespace={run!r}).tasks("t", 1).run(lambda task: None)
try:
    print(os.waitpid(-1, os.WNOHANG))
except ChildProcessError:
    print("none")
"""
    assert output_of(python("-c", program)) == "none\n"


@pytest.mark.parametrize(
    "is_frozen",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="a frozen executable has no standby"))],
)
def test_a_short_lease_of_a_task_is_kept_too(run, client, is_frozen):
    program = f"""
import ctypes, muster, sys
sys.frozen = {is_frozen}
def compute(_task):
    print(flush=True)
    ctypes.PyDLL(None).sleep(600)
muster.Client(namespace={run!r}).tasks("t", 1, lease=5).run(compute)
"""
    with python("-c", program) as holder:
        try:
            holder.stdout.readline()
            client.value("never").wait(limit=7)
            assert client.tasks("t", 1).status()["lapsed"] == 0
        finally:
            holder.kill()
