"""Open bugs of the store and its clients. Each test states what should happen."""

import json
import multiprocessing
import time
import urllib.request

import pytest
from conftest import NODE_PORT_OFFSETS, eventually, fill_quota

import muster


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def receive_one(client):
    with client.queue("jobs").receive():
        time.sleep(0.1)


@known("each copy of a client opens a connection for its wills, and keeps it after its lease")
def test_jobs_that_are_passed_a_client_share_their_process_s_connections(run, proxy):
    jobs = 30
    with muster.Client(proxy.address, namespace=run, nodes="only-given") as client:
        client.queue("jobs").put_all(range(jobs))
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            pool.map(receive_one, [client] * jobs, chunksize=1)

    assert proxy.connections <= 6


@known("the headline looks only at which groups have a primary")
def test_the_status_page_does_not_say_that_all_calls_are_served_while_some_are_refused(cluster, run):
    host, port = cluster.nodes[0].split(":")

    def overview():
        with urllib.request.urlopen(f"http://{host}:{int(port) + NODE_PORT_OFFSETS[2]}/status.json") as page:
            return json.load(page)

    with muster.Run("over-its-quota", workers=0) as night:
        fill_quota(night)
        eventually(lambda: overview()["verdict"]["state"] == "strained")

        assert "All calls are served" not in overview()["verdict"]["text"]
