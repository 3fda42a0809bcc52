"""Unnamed workers that have gone leave no results behind."""

import asyncio
import os
import socket
from array import array

import pytest
from conftest import eventually, output_of, python

import muster

VANISHER = """
import array, os, sys, muster
muster.Client(namespace=sys.argv[1]).map("stats").merge_and_get("root", array.array("d", [1]) * 100_000)
os._exit(0)
"""


def result_bytes(client, *generation):
    slot = total = 0
    while slot < 1 << 20:
        usage = client.object("$range", str(slot)).read("usage", *generation)
        total += sum(usage["results"])
        slot = usage["end"]
    return total


@pytest.mark.parametrize("length", [1000, 100_000])
def test_workers_that_close(client, run, length):
    before = result_bytes(client)
    ones = array("d", [1]) * length
    for number in range(3):
        with muster.Client(namespace=run) as worker:
            assert worker.map("stats").merge_and_get("root", ones)[0] == number + 1
            assert worker.allreduce("sum", 1).reduce(0, number, ones)[0] == 1
    assert result_bytes(client) < before + 4000


def test_workers_that_vanish(client, run):
    before = result_bytes(client)
    for _ in range(3):
        output_of(python("-c", VANISHER, run))
    assert client.map("stats").get("root")[0] == 3
    eventually(lambda: result_bytes(client) < before + 4000)


@pytest.mark.parametrize(("size", "calls", "maps"), [(200_000, 20, 1), (4000, 1000, 1), (4000, 1000, 50)])
def test_results_that_come_beside_a_wait(client, run, size, calls, maps):
    generation = int(run.rpartition("/")[2])

    async def main():
        async with muster.AsyncClient(namespace=run) as worker:
            stop = asyncio.ensure_future(worker.barrier("stop", 2).wait())
            for call in range(calls):
                await worker.map(f"model-{call % maps}").put("latest", os.urandom(size))
            await asyncio.to_thread(eventually, lambda: result_bytes(client, generation) < 1_000_000)
            await asyncio.gather(stop, worker.barrier("stop", 2).wait())

    asyncio.run(main())


@pytest.mark.parametrize("size", [3000, 100_000])
def test_redis_connections(cluster, client, size):
    host, port = cluster.nodes[0].split(":")
    before = result_bytes(client)
    with socket.create_connection((host, int(port) + 1000)) as redis, redis.makefile("rb") as replies:
        redis.sendall(b"*3\r\n$3\r\nSET\r\n$4\r\ngone\r\n$%d\r\n%s\r\nGETDEL gone\r\n" % (size, bytes(size)))
        assert replies.readline() + replies.readline() == b"+OK\r\n$%d\r\n" % size
        assert replies.read(size + 2) == bytes(size) + b"\r\n"
    eventually(lambda: result_bytes(client) < before + 1500)
