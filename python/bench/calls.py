"""Times small and large calls against MUSTER_CLUSTER, and prints median microseconds. Calls.java is its twin."""

import asyncio
import os
import random
import statistics
import subprocess
import sys
import time

import numpy

import muster

NODE = os.environ["MUSTER_CLUSTER"].split(",")[0]
SECONDS = 0.4


def rows(client):
    """Each is a label, a call and the result that it must give."""
    cell = client.value("bench-value")
    for size in (8, 1 << 10, 64 << 10, 1 << 20, 16 << 20):
        data = random.Random(size).randbytes(size)
        yield f"set {size}", lambda data=data: cell.set(data), None
        yield f"get {size}", cell.get, data
    for length in (1 << 10, 1 << 20):
        vector = numpy.arange(length) % 1000
        yield f"set longs {length}", lambda vector=vector: cell.set(vector), None
        yield f"get longs {length}", cell.get, vector


async def median_micros(call, expected):
    times, end = [], time.perf_counter() + SECONDS
    while (start := time.perf_counter()) < end or len(times) < 9:
        result = call()
        if asyncio.iscoroutine(result):
            result = await result
        times.append(time.perf_counter() - start)
        assert numpy.array_equal(result, expected) if isinstance(expected, numpy.ndarray) else result == expected
    return round(statistics.median(times) * 1e6)


async def increments_a_second(client, tasks):
    counter, results = client.counter("bench-counter"), []

    async def increment():
        while time.perf_counter() < end:
            results.append(await counter.add())

    await counter.set(0)
    end = time.perf_counter() + 1
    await asyncio.gather(*(increment() for _ in range(tasks)))
    assert sorted(results) == list(range(1, len(results) + 1))
    return len(results)


def process_millis(program):
    times = []
    for _ in range(15):
        start = time.perf_counter()
        subprocess.run([sys.executable, "-c", program], check=True)
        times.append(time.perf_counter() - start)
    return round(statistics.median(times) * 1e3, 1)


async def main():
    with muster.Client(NODE, nodes="only-given") as blocking:
        async with muster.AsyncClient(NODE, nodes="only-given") as evented:
            print("call", "blocking", "asyncio", sep="\t")
            for (label, *one), (_, *other) in zip(rows(blocking), rows(evented)):
                print(label, await median_micros(*one), await median_micros(*other), sep="\t")
            print("increments a second from 64 tasks:", await increments_a_second(evented, 64))
    first_result = process_millis("import muster; muster.Client().counter('bench-counter').add()")
    print(f"a process that makes one call: {first_result} ms; an empty one: {process_millis('pass')} ms")


asyncio.run(main())
