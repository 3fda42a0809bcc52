"""Leaves named workers half done. Run it with release 0.6.0's client, as: previous_workers.py ADDRESS.

It prints the token of their namespace, and ends as if it had been killed.
"""

import multiprocessing
import os
import sys

import muster
from muster._engine import checkpoints
from muster._engine.procedures import RequestFailedError

driver = muster.Client(sys.argv[1])
run = driver.namespaces.create("half-done", ttl=None).token
plain = muster.Client(sys.argv[1], namespace=run)


def worker(name):
    """Each has a queue and a counter of its own."""
    for item in "xyz":
        plain.queue(f"{name}/jobs").put(item)
    return muster.Client(sys.argv[1], namespace=run, name=name), f"{name}/jobs", f"{name}/count"


def release_one(view, jobs):
    view.queue(jobs).release(view.queue(jobs).receive().lease)


def confirm_one(view, jobs):
    view.queue(jobs).confirm(view.queue(jobs).receive().lease)


def no_room(_follower):
    raise RequestFailedError(muster.OutcomeUnknownError(muster.Status.NO_ROOM, "as over a quota"))
    yield


me, jobs, count = worker("numbered")
me.counter(count).add()
me.checkpoint(b"1")
me.queue(jobs).take()
with me.chain() as chain:
    chain.counter(count).add()
    chain.counter(count).get()

me, jobs, count = worker("keyed")
me.step("first").counter(count).add()
me.checkpoint(b"1")
me.step("job").queue(jobs).take()
me.counter(count).add()

me, jobs, count = worker("confirmed")
confirm_one(me, jobs)
me.counter(count).add()

me, jobs, count = worker("confirmed by key")
me.step("first").counter(count).add()
confirm_one(me.step("job"), jobs)
me.checkpoint(b"1")
me.counter(count).add()

me, jobs, count = worker("released")
release_one(me, jobs)
confirm_one(me, jobs)

me, jobs, count = worker("released by key")
release_one(me.step("job"), jobs)
confirm_one(me.step("job"), jobs)

me, jobs, count = worker("released before a checkpoint")
release_one(me.step("job"), jobs)
me.checkpoint(b"1")
me.counter(count).add()

me, jobs, count = worker("released with no room")
release_one(me.step("job"), jobs)
record, checkpoints.record_unconfirmed_steps = checkpoints.record_unconfirmed_steps, no_room
me.checkpoint(b"1")
checkpoints.record_unconfirmed_steps = record
confirm_one(me.step("job"), jobs)

me, jobs, count = worker("forked")
me.counter(count).add()
child = multiprocessing.get_context("fork").Process(target=me.step("child").counter(count).add)
child.start()
child.join()
me.counter(count).add()

me, jobs, count = worker("holding")
me.counter(count).add()
held = me.queue(jobs).receive()
me.step(f"count/{held.value}").counter(count).add()

print(run, flush=True)
os._exit(0)
