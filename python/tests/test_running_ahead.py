"""`run` begins a task while the last one's writes are being made, and the body cannot tell."""

import time
from array import array
from unittest.mock import patch

import pytest
from conftest import eventually, fails_with, output_of, python

import muster
from muster import DidNotHappenError, Status

#: Large enough for a wave, which waits for the worker's next task, and to have to ask for room.
WIDE = array("q", [1 << 40] * 40_000)


@pytest.fixture(autouse=True)
def alone(monkeypatch):
    """The tests' own threads and children would keep a worker in this process from running ahead."""
    monkeypatch.setattr("muster._task_company.Company.is_present", lambda _: False)


def merge(task):
    task.map("sums").merge("total", WIDE)


def merged(client):
    total = client.map("sums").get("total")
    return 0 if total is None else total[0] >> 40


def merged_as_others_see_it(client):
    with patch("muster._session.BACKLOGS", {}):
        return merged(client)


def test_a_workers_two_tasks_count_in_one_wave(client, run):
    seen = []

    def body(task):
        merge(task)
        seen.append(merged_as_others_see_it(client))
        time.sleep(2 if len(seen) == 1 else 0)  # A wave waits for as long as tasks have taken.
        if len(seen) == 2:
            task.leave()

    slow = iter(client.tasks("t", 3, lease=600, duplicates=False))
    next(slow)
    with muster.Client(namespace=run) as worker:
        worker.tasks("t", 3, lease=600).run(body)
    assert (seen, merged(client)) == ([0, 0], 2)


@pytest.mark.parametrize("through_another_client", [False, True])
def test_a_body_reads_its_workers_earlier_writes(client, run, through_another_client):
    seen = []
    with muster.Client(namespace=run) as worker:
        reader = client if through_another_client else worker
        worker.tasks("t", 4).run(lambda task: (seen.append(merged(reader)), merge(task)))
    assert seen == [0, 1, 2, 3]


def test_a_change_that_a_body_makes_follows_its_workers_earlier_writes(client, run):
    seen = []

    def body(task):
        worker.counter("begun").add()
        seen.append(merged_as_others_see_it(client))
        merge(task)

    with muster.Client(namespace=run) as worker:
        worker.tasks("t", 3).run(body)
    assert seen == [0, 1, 2]


def test_one_workers_tasks_are_written_in_their_order(client):
    def body(task):
        if task.index % 3 == 2:
            task.map("sums").delete()
            task.queue("order").put(task.index)
        else:
            merge(task)

    client.tasks("t", 31).run(body)
    assert [client.queue("order").poll() for _ in range(10)] == list(range(2, 31, 3))
    assert merged(client) == 1


def test_the_tasks_before_a_body_that_raises_have_counted_when_the_run_ends(client):
    def body(task):
        merge(task)
        if task.index == 2:
            raise OSError("the shard is away")

    tasks = client.tasks("t", 4, lease=600)
    with pytest.raises(OSError, match="away"):
        tasks.run(body)
    assert merged(client) == 2
    assert [failure["task"] for failure in tasks.failures()] == [2]


def test_a_refused_write_ends_the_run_that_has_gone_on_from_it(client):
    client.counter("sums").add()
    with fails_with(DidNotHappenError, Status.ABORTED):
        client.tasks("t", 1000).run(merge)


DYING_WORKER = """
import os, sys, muster
from array import array
def body(task):
    if task.index == 1:
        os._exit(0)
    task.map("sums").merge("total", array("q", [1 << 40] * 900_000))
    task.counter("done").add()
muster.Client(namespace=sys.argv[1]).tasks("t", 2, lease=600).run(body)
"""


def test_a_body_that_kills_its_worker_does_not_cost_the_task_before_it(client, run):
    assert output_of(python("-c", DYING_WORKER, run)) == ""
    eventually(lambda: client.counter("done").get() == 1)


WORKER_WITH_HELPERS = """
import multiprocessing, subprocess, sys, time, muster
from array import array
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from muster._task_backlog import BACKLOGS
def read():
    return muster.Client(namespace=sys.argv[1]).counter("done").get()
def threads():
    return ThreadPoolExecutor(1)
def processes():
    return ProcessPoolExecutor(1, multiprocessing.get_context("fork"))
def in_new(kind):
    with kind() as pool:
        return pool.submit(read).result()
def in_lasting(kind, pools={}):
    return pools.setdefault(kind, kind()).submit(read).result()
def body(task):
    print(eval(sys.argv[2]), end=" ", flush=True)
    task.map("sums").merge("total", array("q", [1 << 40] * 40_000))
    task.counter("done").add()
    time.sleep(1 - task.index)  # A wave waits for as long as tasks have taken.
muster.Client(namespace=sys.argv[1]).tasks("t", 2).run(body)
"""


@pytest.mark.parametrize("pool", ["threads", "processes"])
@pytest.mark.parametrize("reading", ["in_lasting({})", "task.index and in_new({})"])
def test_a_bodys_helpers_read_its_workers_earlier_writes(run, reading, pool):
    assert output_of(python("-c", WORKER_WITH_HELPERS, run, reading.format(pool))) == "0 1 "


@pytest.mark.parametrize(
    ("doing", "runs_ahead"),
    [
        ("None", True),
        ("in_new(threads)", True),
        ("in_lasting(threads)", False),
        ("subprocess.run('true')", False),
        ("subprocess.Popen('true')", False),
    ],
)
def test_only_a_worker_that_is_alone_runs_ahead(run, doing, runs_ahead):
    said = output_of(python("-c", WORKER_WITH_HELPERS, run, f"({doing}, bool(BACKLOGS))[1]"))
    assert said == f"False {runs_ahead} "
