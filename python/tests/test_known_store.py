"""Open bugs of the store and its clients. Each test states what should happen."""

import json
import multiprocessing
import time
import urllib.request

import numpy
import pytest
from conftest import NODE_PORT_OFFSETS, eventually, fill_quota

import muster


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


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


@known("clients widen the terms of a sum, and nodes do not widen what the key holds", muster.DidNotHappenError)
def test_an_array_of_bytes_can_be_added_to_one_that_was_set(client):
    counts = client.map("counts")
    counts.set("root", numpy.zeros(3, "uint8"))
    counts.merge("root", numpy.ones(3, "uint8"))

    assert list(counts.get("root")) == [1, 1, 1]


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
