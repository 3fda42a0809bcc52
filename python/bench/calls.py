"""Times every method, then values of every size, against MUSTER_CLUSTER. It prints median microseconds."""

import asyncio
import random
import statistics
import subprocess
import sys
import time

import numpy

import muster

SECONDS = 0.1
ONES = numpy.ones(16, dtype=numpy.int64)


def methods(client):
    """Each is a label, a call, the result that it must give, and the calls that come before it, untimed."""
    counter = client.counter("bench-counter")
    five = [lambda: counter.set(5)]
    yield "counter get", counter.get, 5, five
    yield "counter set", lambda: counter.set(7), 5, five
    yield "counter add", counter.add, 6, five
    yield "counter get-and-add", counter.get_and_add, 5, five
    yield "counter compare-and-set", lambda: counter.compare_and_set(5, 7), True, five
    yield "counter claim", lambda: counter.claim(4, 7), range(5, 7), five
    yield "counter delete", counter.delete, True, five

    table = client.map("bench-map")
    held = [table.delete, lambda: table.set("k", 1)]
    yield "map get", lambda: table.get("k"), 1, held
    yield "map put", lambda: table.put("k", 2), 1, held
    yield "map set", lambda: table.set("k", 2), False, held
    yield "map put-if-absent", lambda: table.put_if_absent("j", 2), None, held
    yield "map remove", lambda: table.remove("k"), 1, held
    yield "map compare-and-set", lambda: table.compare_and_set("k", 1, 2), True, held
    yield "map size", table.size, 1, held
    yield "map all", table.all, {"k": 1}, held
    yield "map page", lambda: table.page(None, 10), ({"k": 1}, None), held
    yield "map merge", lambda: table.merge("j", ONES), None, held
    yield "map merge-all", lambda: table.merge_all({"j": ONES}), None, held
    yield "map merge-and-get", lambda: table.merge_and_get("j", ONES), ONES, held

    latch = client.latch("bench-latch")
    two = [latch.delete, lambda: latch.init(2)]
    yield "latch init", lambda: latch.init(2), True, [latch.delete]
    yield "latch count", latch.count, 2, two
    yield "latch count-down", latch.count_down, 1, two
    yield "latch await", latch.wait, True, [latch.delete, lambda: latch.init(0)]

    barrier = client.barrier("bench-barrier", 1)
    yield "barrier await", barrier.wait, 0, [barrier.delete]
    yield "barrier abort", barrier.abort, 0, [barrier.delete]

    cell = client.value("bench-value")
    yield "value compare-and-set", lambda: cell.compare_and_set(1, 2), True, [lambda: cell.set(1)]
    yield "value await", cell.wait, 1, [lambda: cell.set(1)]

    queue = client.queue("bench-queue")
    one = [queue.delete, lambda: queue.put("job")]
    yield "queue put", lambda: queue.put("job"), 2, one
    yield "queue size", queue.size, 1, one
    for take in ("peek", "poll", "take"):
        yield f"queue {take}", getattr(queue, take), "job", one

    semaphore = client.semaphore("bench-semaphore")
    three = [semaphore.delete, lambda: semaphore.init(3)]
    yield "semaphore init", lambda: semaphore.init(3), True, [semaphore.delete]
    yield "semaphore available", semaphore.available, 3, three
    yield "semaphore release", lambda: semaphore.release(0), False, three
    yield "semaphore renew", lambda: semaphore.renew(0, 60), False, three


def sizes(client):
    cell = client.value("bench-value")
    values = {f"{size} bytes": random.Random(size).randbytes(size) for size in (8, 1 << 16, 1 << 20, 16 << 20)}
    values.update({f"{length} longs": numpy.arange(length) % 1000 for length in (1 << 10, 1 << 20)})
    for label, value in values.items():
        yield f"value set, {label}", lambda value=value: cell.set(value), None, []
        yield f"value get, {label}", cell.get, value, []


async def finish(result):
    return await result if asyncio.iscoroutine(result) else result


async def median_micros(call, expected, preparation):
    times, end = [], time.perf_counter() + SECONDS
    while time.perf_counter() < end or len(times) < 5:
        for step in preparation:
            await finish(step())
        start = time.perf_counter()
        result = await finish(call())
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
    with muster.Client(nodes="only-given") as blocking:
        async with muster.AsyncClient(nodes="only-given") as evented:
            print("call", "blocking", "asyncio", sep="\t")
            for rows in (methods, sizes):
                for (label, *one), (_, *other) in zip(rows(blocking), rows(evented)):
                    print(label, await median_micros(*one), await median_micros(*other), sep="\t")
            print("increments a second from 64 tasks:", await increments_a_second(evented, 64))
    first_result = process_millis("import muster; muster.Client().counter('bench-counter').add()")
    print(f"a process that makes one call: {first_result} ms; an empty one: {process_millis('pass')} ms")


asyncio.run(main())
