"""How many connections a process needs."""

import multiprocessing
import time

import pytest

import muster


def receive_one(client):
    with client.queue("jobs").receive():
        time.sleep(0.1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each copy of a client keeps a connection of its own for its wills"
)
def test_jobs_that_are_passed_a_client_share_their_process_s_connections(run, proxy):
    jobs = 30
    with muster.Client(proxy.address, namespace=run, nodes="only-given") as client:
        client.queue("jobs").put_all(range(jobs))
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            pool.map(receive_one, [client] * jobs, chunksize=1)

    assert proxy.connections <= 6
