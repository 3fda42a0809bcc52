import asyncio
import os
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest
from scripted_node import reply_to, scripted

import muster
from muster._wire import frames
from muster._wire.primitives import Reader, varint


def test_a_read_gets_one_version_of_a_model_that_is_being_replaced(client, run):
    versions = [os.urandom(50_000_000) for _ in range(2)]
    client.value("model").set(versions[0])
    with muster.Client(namespace=run) as writer, ThreadPoolExecutor(1) as pool:
        replaced = pool.submit(writer.value("model").set, versions[1])
        while not replaced.done():
            assert versions.count(client.value("model").get()) == 1
        replaced.result()
    assert versions.index(client.value("model").get()) == 1


def test_a_map_that_is_too_large_for_one_result_is_looped_over(client, run):
    async def read():
        async with muster.AsyncClient(namespace=run) as other:
            return [entry async for entry in other.map("large").items()]

    entries = [(f"key-{number:02}", os.urandom(500_000)) for number in range(40)]
    for entry in entries:
        client.map("large").set(*entry)
    with pytest.raises(muster.DidNotHappenError, match=r"TOO_LARGE.*items\(\)"):
        client.map("large").all()
    assert list(client.map("large").items()) == asyncio.run(read()) == entries


def test_limits_in_bytes_count_packed_arrays(client):
    level = numpy.zeros(8 << 20, "int32")
    level[::1000] = 7
    client.map("levels").merge_all({"a": level, "b": level, "c": level})
    totals = client.map("levels").all()
    assert [numpy.array_equal(total, level) for total in totals.values()] == [True] * 3


def test_a_task_sets_a_model(client):
    weights = numpy.random.default_rng().random(12_500_000, "float32")
    client.tasks("train", 1).run(lambda task: task.map("models").set("latest", weights))
    assert client.map("models").keys() == ["latest"]
    assert numpy.array_equal(client.map("models").get("latest"), weights)


def test_a_histogram_of_four_million_elements_is_merged_and_reduced(client):
    first, second = numpy.random.default_rng().normal(size=(2, 16, 500, 256, 2))
    for party, histogram in enumerate((first, second)):
        client.map("stats").merge("level", histogram)
        client.allreduce("sums", 2).contribute(party, 0, histogram)
    assert numpy.array_equal(client.map("stats").get("level"), first + second)
    assert numpy.array_equal(client.allreduce("sums", 2).total(0), first + second)


def test_only_the_start_is_sent_of_a_call_that_its_node_could_never_take(monkeypatch):
    client, node = scripted(monkeypatch)
    node.room = varint(500_000)
    request = client.value("model").set(os.urandom(600_000))

    (start,) = node.starts
    reader = Reader(start)
    assert 600_000 < reader.varint() < 600_100
    assert len(start) - reader.position == 16 << 10
    assert reader.byte() == frames.CALL
    node.send(reply_to(reader.varint(), None, muster.Status.FULL.value))
    assert request.error.status is muster.Status.FULL
    assert not node.calls
