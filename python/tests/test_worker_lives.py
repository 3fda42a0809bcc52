"""A worker waits for its cluster, and does not outstay its run. Its job waits in a queue that can start it."""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import free_ports
from known_bugs import WorkerProcesses, cancelled_run, start_worker

import muster
import muster.worker
from muster._fleet.launcher import ticket_of


def test_a_local_worker_that_starts_in_an_outage_waits_for_the_cluster(client, proxy, monkeypatch):
    def connect(*arguments, real=muster.worker.RunClient, **settings):
        own = real(*arguments, **settings)
        own._session.driver().engine.procedures.default_deadline = 0.2
        return own

    client.ready()
    nodes, proxy.nodes = proxy.nodes, [f"127.0.0.1:{free_ports(1)}"]
    monkeypatch.setattr(muster.worker, "RunClient", connect)
    with cancelled_run(0) as night:
        future = night.executor.submit(abs, -1)
        behind = {"cluster": f"{client.cluster_id}@{proxy.address}", "nodes": "only-given"}
        worker = start_worker({**night.event, **behind, "parent": os.getpid()})
        worker.join(2)
        assert worker.is_alive()
        proxy.nodes = nodes
        assert future.result(60) == 1


@pytest.mark.parametrize("has_pool", [False, True])
def test_a_launched_worker_leaves_though_a_call_has_left_a_thread(run, has_pool):
    def leave_thread():
        if has_pool:
            ThreadPoolExecutor().submit(time.sleep, 600)
        else:
            threading.Thread(target=time.sleep, args=[600]).start()

    with WorkerProcesses() as platform:
        with cancelled_run(1, launch=platform.launch) as night:
            night.executor.submit(leave_thread).result(60)
        assert platform.started[0].wait(60) == 0


SQUEUE = """import re, sys
fields = dict(k="fleet-0", F="7", K="0", T="PENDING", r={reason!r}, P={partitions!r})
print(re.sub("%(.)", lambda found: fields[found[1]], sys.argv[-1].removeprefix("--format=")))
"""


@pytest.mark.parametrize(
    ("partitions", "reason", "is_hopeless"),
    [("long,short", "PartitionTimeLimit", False), ("short", "PartitionTimeLimit", True), ("a,b", "InvalidQOS", True)],
)
def test_a_job_that_another_of_its_partitions_may_allow_keeps_waiting(
    tmp_path, monkeypatch, partitions, reason, is_hopeless
):
    programs = {"squeue": SQUEUE.format(reason=reason, partitions=partitions), "sbatch": "", "scancel": ""}
    for program, text in programs.items():
        (tmp_path / program).write_text(f"#!{sys.executable}\n{text}")
        (tmp_path / program).chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path))
    failures = muster.launch.slurm().failures({}, "fleet", [ticket_of("fleet-0", 0)])
    assert [reason in cause for cause in failures.values()] == [True] * is_hopeless
