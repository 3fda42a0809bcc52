"""A worker that never heard of its task costs that no attempt, and one that the task killed does."""

from functools import partial

import pytest
from conftest import eventually, python
from proxy import Proxy

from muster import DidNotHappenError

DIES_IN_ITS_TASK = """
import os, sys, muster
address, run, limit = sys.argv[1:]
client = muster.Client(address, nodes="only-given", namespace=run)
client.tasks("t", 1, lease=0.5, max_attempts=int(limit), duplicates=False).run(lambda task: os._exit(9))
"""


def start_worker(address, run, limit):
    return python("-c", DIES_IN_ITS_TASK, address, run, limit)


def has_had(tasks, attempts):
    return [task["attempts"] for task in tasks.status()["outstanding"]] == [attempts]


def test_workers_that_die_before_their_grants_arrive_leave_the_only_attempt_unused(cluster, run, client):
    tasks = client.tasks("t", 1, max_attempts=1)
    for attempts in (1, 2):
        with Proxy(cluster.nodes[0]) as proxy:
            proxy.lose_replies_from = b"claim"
            with start_worker(proxy.address, run, 1) as worker:
                try:
                    eventually(partial(has_had, tasks, attempts))
                finally:
                    worker.kill()
        eventually(lambda: tasks.status()["outstanding"][0]["state"] == "lapsed")
    tasks.run(lambda task: task.counter("c").add())
    assert client.counter("c").get() == 1


@pytest.mark.parametrize("limit", [1, 2])
def test_a_task_that_kills_its_workers_at_once_aborts_its_set(cluster, run, client, limit):
    for _ in range(limit):
        with start_worker(cluster.nodes[0], run, limit) as worker:
            assert worker.wait() == 9
    with pytest.raises(DidNotHappenError, match=r"task 0 failed .* died or went silent"):
        client.tasks("t", 1, duplicates=False).run(lambda task: None)
