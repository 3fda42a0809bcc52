import asyncio
import json
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import ROOT, eventually, fails_with, output_of, python

import muster
from muster import DidNotHappenError, OutcomeUnknownError, Status


def test_a_thread_at_a_barrier_does_not_hold_up_others(client):
    barrier = client.barrier("b", 2)
    with ThreadPoolExecutor(9) as pool:
        waiting = pool.submit(barrier.wait)
        eventually(lambda: barrier.status()["waiting"] == 1)
        assert sorted(pool.map(client.counter("c").add, [1] * 2000)) == list(range(1, 2001))
        with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
            client.with_deadline(0.05).value("never").wait()
        assert client.value("large").set(bytes(16 << 20)) is None
        assert not waiting.done()
        assert barrier.wait() == waiting.result() == 0


def test_closing_wakes_every_waiting_thread(client):
    barrier = client.barrier("b", 4)
    with ThreadPoolExecutor(3) as pool:
        waits = [pool.submit(barrier.wait) for _ in range(3)]
        eventually(lambda: barrier.status()["waiting"] == 3)
        client.close()
        assert all(isinstance(wait.exception(), OutcomeUnknownError) for wait in waits)
    with fails_with(DidNotHappenError, Status.NOT_SENT):
        barrier.status()


def test_a_wait_limit_withdraws_but_a_deadline_leaves_a_named_clients_arrival_to_resume(run):
    client = muster.Client(namespace=run, name="ada").unrecorded()
    barrier = client.barrier("b", 2)
    with fails_with(DidNotHappenError, Status.WAIT_LIMIT):
        barrier.wait(limit=0.02)
    assert barrier.status()["waiting"] == 0
    for _ in range(2):
        with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
            client.with_deadline(0.2).barrier("b", 2).wait()
    assert barrier.status()["waiting"] == 1
    with muster.Client(namespace=run) as other:
        assert other.barrier("b", 2).wait() == 0
    assert barrier.wait() == 0
    client.close()


def interrupt_after(seconds, action):
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        signal.setitimer(signal.ITIMER_REAL, seconds, 5)  # Again, as one that lands in a finalizer is swallowed.
        action()
    except KeyboardInterrupt:
        return
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous)


def test_an_interrupted_take_keeps_no_item_from_the_next(client):
    client.ready()
    interrupt_after(0.1, client.queue("q").take)
    client.queue("q").put("item")
    assert client.queue("q").take(limit=5) == "item"


def test_interrupts_at_any_moment_double_nothing(client):
    counter = client.counter("c")
    results, begun = [], 0

    def keep_adding():
        nonlocal begun
        while True:
            begun += 1
            results.append(counter.add())

    for attempt in range(300):
        interrupt_after(0.001 + attempt * 7e-6, keep_adding)
    assert len(set(results)) == len(results) <= counter.add() - 1 <= begun


def test_an_interrupt_as_a_call_ends_leaves_the_client_usable(client):
    def interrupt_on_leaving(frame, event, _):
        if event == "call" and frame.f_code.co_name == "_find_leader":
            raise KeyboardInterrupt

    client.ready()
    sys.setprofile(interrupt_on_leaving)
    with pytest.raises(KeyboardInterrupt):
        client.counter("c").add()
    assert client.counter("c").add() == 2


def test_forked_children_share_no_socket_or_id(run):
    program = f"""
import multiprocessing, muster
client = muster.Client(namespace={run!r})
named = muster.Client(namespace={run!r}, name="parent")
assert named.counter("n").add() == client.counter("c").add() == 1

def child(index):
    taken = [client.counter("c").add() for _ in range(100)]
    client.close()
    try:
        named.counter("n").add()
    except RuntimeError:
        return taken

with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
    children = pool.map_async(child, range(4))
    taken = [client.counter("c").add() for _ in range(100)] + sum(children.get(), [])
assert sorted(taken) == list(range(2, 502))
assert named.counter("n").add() == 2
"""
    output_of(python("-c", program))


def test_after_a_jump_of_the_wall_clock_a_dead_connections_id_is_not_used(proxy, run, monkeypatch):
    with muster.Client(proxy.address, nodes="only-given", namespace=run) as client:
        client.counter("c").add()
        proxy.lose_replies = True
        monkeypatch.setattr("muster._net.driver.time", lambda: time.time() + 60)
        with fails_with(DidNotHappenError, Status.NOT_SENT):
            client.with_deadline(0.1).counter("c").add()
        proxy.cut()
        assert client.counter("c").add() == 2


def test_tasks_share_one_client_across_loops(run):
    client = muster.AsyncClient(namespace=run)

    async def work():
        assert await asyncio.gather(*(client.barrier("b", 500).wait() for _ in range(500))) in ([0] * 500, [1] * 500)
        await asyncio.gather(*(client.map("m").set(str(key), bytes([key]) * (1 << 20)) for key in range(8)))
        assert await client.map("m").get("7") == b"\7" * (1 << 20)
        return await asyncio.gather(*(client.counter("c").add() for _ in range(1000)))

    assert sorted(asyncio.run(work()) + asyncio.run(work())) == list(range(1, 2001))
    client.close()


@pytest.mark.parametrize("name", [None, "worker"])
def test_a_take_cancelled_at_any_moment_loses_no_item(client, run, name):
    cancelled = set()
    for item in range(100):
        client.queue("q").put(item)

    async def take_all():
        taken = []
        async with muster.AsyncClient(namespace=run, name=name) as taker:
            for attempt in range(100):
                take = asyncio.ensure_future(taker.queue("q").take())
                for _ in range(attempt % 5):
                    await asyncio.sleep(0)
                    time.sleep(0.002)
                if await was_cancelled(take):
                    cancelled.add(attempt)
                taken.append(await taker.queue("q").take(limit=5) if attempt in cancelled else take.result())
        return taken

    async def was_cancelled(task):
        task.cancel()
        await asyncio.wait([task])
        return task.cancelled()

    taken = asyncio.run(take_all())
    assert (taken if name else sorted(taken)) == list(range(100))
    in_place = list(range(100))
    for attempt, item in enumerate(taken):
        if attempt in cancelled and in_place[:1] != [item]:
            del in_place[:1]  # The cancelled take has put it back, at the end.
        assert not in_place or in_place.pop(0) == item, (attempt, taken, cancelled)
    assert client.queue("q").size() == 0


def test_a_named_worker_survives_being_killed_rerun_and_duplicated(client, run):
    batches = 2000

    def invoke(task):
        event = {"run": run, "task": task, "tasks": 2, "batches": batches}
        return python(ROOT / "python/tests/named_worker.py", json.dumps(event))

    for claimed in (15, 150, 400):
        with invoke(0) as doomed:
            eventually(lambda: client.counter("next-batch").get() >= claimed)  # noqa: B023
            doomed.kill()
        assert doomed.returncode == -signal.SIGKILL
    first, duplicate, second = (json.loads(output_of(process)) for process in [invoke(0), invoke(0), invoke(1)])

    assert first == duplicate == json.loads(output_of(invoke(0)))
    assert sorted(first["batches"] + second["batches"]) == list(range(batches))
    expected = [sum(batch % (position + 2) for batch in range(batches)) for position in range(16)]
    assert first["histogram"] == second["histogram"] == client.map("stats").get("histogram").tolist() == expected
