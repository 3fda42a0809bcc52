"""A dead worker's tasks and parts go to others at once. Its lease would last for an hour."""

import contextlib
import json
import signal
import uuid

import pytest
from conftest import command, eventually, python

import muster

WORKER = """
import signal, sys, time, muster, muster._tasks.holdings

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
client = muster.Client(sys.argv[1], namespace=sys.argv[2], nodes="only-given")

def stall(task):
    print("begun", flush=True)
    signal.sigwait([signal.SIGUSR1])

def load_for_an_hour(index):
    muster._tasks.holdings.monotonic = lambda: time.monotonic() + 3600
    return index
"""
#: Far less than the lease, and far more than noticing a death takes.
LIMIT = 60


@contextlib.contextmanager
def worker(address, run, program):
    with python("-c", WORKER + program, address, run) as process:
        try:
            assert process.stdout.readline() == "begun\n"
            yield process
        finally:
            process.kill()


def test_a_killed_workers_batch_starts_elsewhere(cluster, run, client):
    with worker(cluster.nodes[0], run, "client.tasks('t', 3, batch=3, lease=3600, duplicates=False).run(stall)"):
        pass
    client.tasks("t", 3, limit=LIMIT).run(lambda task: task.counter("c").add())
    assert client.counter("c").get() == 3


def test_so_do_all_the_parts_of_a_killed_holder(cluster, run, client):
    program = """
team = client.team("t", 2, room=2, lease=3600)
team.level(0).run(lambda task: team.part(task, load_for_an_hour))
team.level(1).run(stall)
"""
    with worker(cluster.nodes[0], run, program):
        pass
    team = client.team("t", 2)
    team.level(1, limit=LIMIT).run(lambda task: task.counter("c").add())
    assert client.counter("c").get() == 2


def test_a_teams_spare_leaves_a_will_though_it_has_no_task(cluster, run, proxy):
    with worker(cluster.nodes[0], run, "client.team('t', 1, lease=3600).level(0).run(stall)"):
        spare = "print('begun', flush=True); client.team('t', 1).level(0).run(stall)"
        with worker(proxy.address, run, spare):
            eventually(lambda: b"\4will" in proxy.sent)


@pytest.mark.parametrize("how", ["dead", "slow"])
def test_explain_tells_a_dead_worker_from_a_slow_one_when_a_duplicate_wins_at_once(cluster, client, how):
    name = uuid.uuid4().hex
    run = client.namespaces.create(name).token

    def hold_ups():
        rounds = json.loads(command("explain", name, "--json"))["rounds"]
        return [each["hold_ups"] for each in rounds]

    program = "client.tasks('t', 2, holder='tortoise', lease=3600).run(stall)"
    with worker(cluster.nodes[0], run, program) as tortoise, muster.Client(namespace=run) as hare:
        hare.tasks("t", 2).run(lambda task: None)
        tortoise.send_signal(signal.SIGKILL if how == "dead" else signal.SIGUSR1)
        eventually(hold_ups)
    assert hold_ups() == [{"tortoise": how}]
