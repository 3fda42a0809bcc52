"""Times every method, with values of up to 16 MiB, against MUSTER_CLUSTER. It prints median microseconds."""

import asyncio
import statistics
import subprocess
import sys
import time
import uuid

import numpy

import muster

SECONDS = 0.03
SIZES = 8, 1 << 16, 1 << 20, 16 << 20
ANYTHING = object()
ONES = numpy.ones(16, dtype=numpy.int64)


def methods(client):
    """Those without a value. Each is a label, a call, the result that it must give, and the untimed calls before it."""
    counter = client.counter("bench-counter")
    five = [lambda: counter.set(5)]
    yield "counter get", counter.get, 5, five
    yield "counter set", lambda: counter.set(7), 5, five
    yield "counter add", counter.add, 6, five
    yield "counter get-and-add", counter.get_and_add, 5, five
    yield "counter compare-and-set", lambda: counter.compare_and_set(5, 7), True, five
    yield "counter claim", lambda: counter.claim(4, 7), range(5, 7), five
    yield "counter delete", counter.delete, True, five

    latch = client.latch("bench-latch")
    two = [latch.delete, lambda: latch.init(2)]
    yield "latch init", lambda: latch.init(2), True, [latch.delete]
    yield "latch count", latch.count, 2, two
    yield "latch count-down", latch.count_down, 1, two
    yield "latch await", latch.wait, True, [latch.delete, lambda: latch.init(0)]

    barrier = client.barrier("bench-barrier", 1)
    yield "barrier await", barrier.wait, 0, [barrier.delete]
    yield "barrier arrive", barrier.arrive, 0, [barrier.delete]
    yield "barrier await-round", lambda: barrier.wait_for(0), 0, [barrier.delete, barrier.arrive]
    yield "barrier abort", barrier.abort, 0, [barrier.delete]

    ring = client.allreduce("bench-allreduce", 1)
    begun = [ring.delete, lambda: ring.contribute(0, 0, ONES)]
    yield "allreduce keep-from", lambda: ring.keep_from(0), None, begun
    yield "allreduce abort", ring.abort, 0, begun

    semaphore = client.semaphore("bench-semaphore")
    three = [semaphore.delete, lambda: semaphore.init(3)]
    yield "semaphore init", lambda: semaphore.init(3), True, [semaphore.delete]
    yield "semaphore available", semaphore.available, 3, three
    yield "semaphore acquire", semaphore.acquire, ANYTHING, three
    leases = []

    async def acquire():
        leases.append(await finish(semaphore.acquire()))

    yield "semaphore release", lambda: semaphore.release(leases.pop()), True, [*three, acquire]
    yield "semaphore renew", lambda: semaphore.renew(leases.pop(), 60), True, [*three, acquire]


def methods_with(client, value):
    """The methods that carry a value."""
    cell = client.value("bench-value")
    stored = [lambda: cell.set(value)]
    yield "value set", lambda: cell.set(value), None, []
    yield "value get", cell.get, value, []
    yield "value await", cell.wait, value, []
    yield "value compare-and-set", lambda: cell.compare_and_set(None, value), True, [cell.delete]
    yield "value delete", cell.delete, True, stored

    queue = client.queue("bench-queue")
    one = [queue.delete, lambda: queue.put(value)]
    yield "queue put", lambda: queue.put(value), 1, [queue.delete]
    yield "queue size", queue.size, 1, []
    yield "queue peek", queue.peek, value, []
    yield "queue poll", queue.poll, value, one
    yield "queue take", queue.take, value, one

    table = client.map("bench-map")
    held = [table.delete, lambda: table.set("k", value)]
    yield "map remove", lambda: table.remove("k"), value, held
    yield "map put-if-absent", lambda: table.put_if_absent("k", value), None, [table.delete]
    yield "map compare-and-set", lambda: table.compare_and_set("k", None, value), True, [table.delete]
    yield "map put", lambda: table.put("k", value), value, []
    yield "map set", lambda: table.set("k", value), False, []
    yield "map get", lambda: table.get("k"), value, []
    yield "map size", table.size, 1, []
    yield "map keys", table.keys, ["k"], []
    yield "map all", table.all, {"k": value}, []
    yield "map page", lambda: table.page(None, 10), ({"k": value}, None), []

    ring = client.allreduce("bench-allreduce", 1)
    yield "allreduce allgather", lambda: ring.allgather(0, 0, value), [value], [ring.delete]
    yield "allreduce broadcast", lambda: ring.broadcast(0, 0, value), value, [ring.delete]
    if not isinstance(value, numpy.ndarray):
        return
    yield "allreduce reduce", lambda: ring.reduce(0, 0, value), value, [ring.delete]
    yield "allreduce contribute", lambda: ring.contribute(0, 0, value), None, [ring.delete]
    yield "allreduce total", lambda: ring.total(0), value, []
    yield "map merge", lambda: table.merge("k", value), None, held
    yield "map merge-all", lambda: table.merge_all({"k": value}), None, held
    yield "map merge-and-get", lambda: table.merge_and_get("k", value), 2 * value, held

    def one_task():
        tasks = client.tasks(f"bench-{uuid.uuid4()}", 1)
        return tasks.run(lambda task: task.map("bench-map").merge("k", value), then_get=("bench-map", "k"))

    yield "tasks run, with one merge", one_task, 2 * value, held


def sizes(client):
    random = numpy.random.default_rng(1)
    for size in SIZES:
        for kind, value in (("bytes", random.bytes(size)), ("bytes of doubles", random.standard_normal(size // 8))):
            for label, *row in methods_with(client, value):
                yield f"{label}, {size} {kind}", *row


def same(result, expected):
    if isinstance(expected, dict):
        return same(sorted(result.items()), sorted(expected.items()))
    if isinstance(expected, (list, tuple)):
        return len(result) == len(expected) and all(map(same, result, expected))
    if isinstance(expected, numpy.ndarray):
        return numpy.array_equal(result, expected)
    return expected is ANYTHING or result == expected


async def finish(result):
    return await result if asyncio.iscoroutine(result) else result


async def median_micros(call, expected, preparation):
    times, end = [], time.perf_counter() + SECONDS
    while time.perf_counter() < end or len(times) < 3:
        for step in preparation:
            await finish(step())
        start = time.perf_counter()
        result = await finish(call())
        times.append(time.perf_counter() - start)
        assert same(result, expected)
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
