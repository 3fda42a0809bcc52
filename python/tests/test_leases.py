"""Items and permits are held under leases, which their client renews and which expire without it."""

import asyncio
import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from conftest import eventually, fails_with, lacks, output_of, python
from test_closing import has_waiter

import muster
from muster import DidNotHappenError, Status

LONGER_THAN_A_TERM = 12


def lease_is_lost():
    return fails_with(DidNotHappenError, Status.LEASE_LOST)


def test_a_block_confirms_its_item_by_ending_normally_and_else_returns_it_to_its_place(run, client):
    for item in "ab":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run) as worker:
        jobs = worker.queue("jobs")
        with pytest.raises(KeyError), jobs.receive() as item:
            raise KeyError(item)
        with jobs.receive() as item:
            assert (item, jobs.size(), jobs.peek()) == ("a", 2, "b")
        assert (jobs.size(), jobs.take()) == (1, "b")
        with jobs.receive(limit=0) as item:
            assert item is None


def test_so_does_an_asynchronous_block(run):
    async def main():
        async with muster.AsyncClient(namespace=run) as worker:
            jobs, lock = worker.queue("jobs"), worker.semaphore("lock")
            await asyncio.gather(jobs.put("a"), lock.init(1))
            delivery = await asyncio.create_task(jobs.receive())
            with pytest.raises(TypeError, match="async with"), delivery:
                pass
            with pytest.raises(KeyError):
                async with delivery as item:
                    raise KeyError(item)
            async with jobs.receive() as item, lock.hold():
                assert (item, await lock.available()) == ("a", 0)
            assert (await jobs.size(), await lock.available()) == (0, 1)

    asyncio.run(main())


def test_a_block_that_is_cancelled_at_any_moment_keeps_no_lease(run, client):
    async def consume(jobs):
        async with jobs.receive() as item:
            seen.add(item)

    async def main():
        async with muster.AsyncClient(namespace=run) as worker:
            company = asyncio.ensure_future(worker.unrecorded().value("never").wait())
            for steps in range(40):
                client.queue("jobs").put(steps)
                consumer = asyncio.ensure_future(consume(worker.queue("jobs")))
                for _ in range(steps % 20):
                    await asyncio.sleep(0)
                    time.sleep(0.003)
                consumer.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await consumer
            while len(seen) < 40:
                await asyncio.wait_for(consume(worker.queue("jobs")), 60)
            assert not worker._session.driver().engine.tracker.held
            company.cancel()

    seen = set()
    asyncio.run(main())


def test_a_lease_with_a_time_to_live_outlasts_its_client_and_can_be_handed_over(run, client):
    lock = client.semaphore("lock")
    lock.init(3)
    with muster.Client(namespace=run) as first:
        kept, dropped = first.semaphore("lock").acquire(2, ttl=600), first.semaphore("lock").acquire()
        assert (kept < dropped, lock.try_acquire()) == (True, None)
    assert (lock.available(), lock.renew(kept, 600), lock.release(kept), lock.available()) == (1, True, True, 3)
    for lease in (kept, dropped):
        with lease_is_lost():
            lock.release(lease)


def test_closing_leaves_a_lease_to_which_another_client_has_given_a_time_to_live(run, client):
    client.semaphore("lock").init(2)
    with muster.Client(namespace=run) as launcher:
        launcher.semaphore("lock").acquire()
        assert client.semaphore("lock").renew(launcher.semaphore("lock").acquire(), ttl=600)
    eventually(client.semaphore("lock").available)
    assert client.semaphore("lock").try_acquire(2, limit=0.3) is None


@pytest.mark.parametrize("way", ["take", "named take", "receive", "acquire"])
def test_a_delete_just_after_the_grant_ends_the_wait(run, client, way):
    source = client.semaphore("source") if way == "acquire" else client.queue("source")
    source.init(1) if way == "acquire" else source.put("last")
    with muster.Client(namespace=run, name="ada" if way == "named take" else None) as waiter:
        engine = waiter._session.driver().engine

        def delete_at_grant(call, result, now):
            if not call.may_change_number and not result.status:
                source.delete()
            type(engine)._answered(engine, call, result, now)

        engine._answered = delete_at_grant
        wait = getattr(getattr(waiter.with_deadline(20), source.type)("source"), way.split()[-1])
        with fails_with(DidNotHappenError, Status.DELETED):
            wait() if way.endswith("take") else wait(ttl=60)
    assert not source.delete()


def test_a_block_whose_lease_expired_says_so(client):
    client.queue("jobs").put("a")
    client.semaphore("lock").init(1)
    with lease_is_lost(), client.queue("jobs").receive(ttl=1):
        assert client.queue("jobs").take() == "a"
    with lease_is_lost(), client.semaphore("lock").hold(ttl=1) as lease:
        assert client.semaphore("lock").acquire() > lease


def calls_on_leases(view, item, permit):
    jobs, lock = view.queue("jobs"), view.semaphore("lock")
    by_name = view.object("queue", "jobs")
    return [
        *(jobs.receive, lock.acquire, lock.try_acquire, lock.hold),
        *(partial(method, item) for method in (jobs.confirm, jobs.release, jobs.renew)),
        *(partial(method, permit) for method in (lock.release, lock.renew)),
        partial(by_name.wait, "receive"),
        partial(by_name.call, "try-receive", bytes(16)),
        partial(by_name.call, "let-go", item),
    ]


@pytest.mark.parametrize("kind", [muster.Client, muster.AsyncClient])
def test_a_named_client_holds_no_lease_and_its_refusal_changes_nothing(run, client, kind):
    async def outcome(result):
        return await result if hasattr(result, "__await__") else result

    async def work(asks_for_leases):
        ada = kind(namespace=run, name="ada")
        views = (ada, ada.step("lease"), ada.with_sequence(1), ada.unrecorded()) if asks_for_leases else ()
        for call in (call for view in views for call in calls_on_leases(view, item, permit)):
            with pytest.raises(DidNotHappenError, match=r"BAD_ARGUMENT: .* cannot hold a lease.* use take or tasks"):
                await outcome(call())
        try:
            return await outcome(ada.queue("jobs").take())
        finally:
            await outcome(getattr(ada, "aclose", ada.close)())

    for job in "abc":
        client.queue("jobs").put(job)
    client.semaphore("lock").init(2)
    item, permit = client.queue("jobs").receive().lease, client.semaphore("lock").acquire()
    assert [asyncio.run(work(asks_for_leases)) for asks_for_leases in (True, False)] == ["b", "b"]
    assert (client.queue("jobs").peek(), client.semaphore("lock").available()) == ("c", 1)
    assert (client.queue("jobs").confirm(item), client.semaphore("lock").release(permit)) == (True, True)


def test_nor_does_it_in_a_chain_or_during_tasks(run):
    with muster.Client(namespace=run, name="ada") as ada:
        with pytest.raises(DidNotHappenError, match="cannot hold a lease"), ada.chain() as chain:  # noqa: PT012
            chain.counter("c").add()
            chain.queue("jobs").confirm(1)
        for task in ada.tasks("t", 1):
            with task, pytest.raises(DidNotHappenError, match="cannot hold a lease"):
                ada.step("job").queue("jobs").receive()
        assert ada.counter("c").get() == 0


def test_a_step_that_is_keyed_by_its_item_counts_once_though_its_holder_fails(run, client):
    def count(fails):
        with muster.Client(namespace=run, name="counts") as named, client.queue("jobs").receive() as item:
            named.step(f"count/{item}").map("seen").merge(item, 1)
            if fails:
                raise KeyError(item)

    for item in "ab":
        client.queue("jobs").put(item)
    for _ in "ab":
        with pytest.raises(KeyError):
            count(fails=True)
        count(fails=False)
    assert (client.map("seen").all(), client.queue("jobs").size()) == ({"a": 1, "b": 1}, 0)


def test_a_take_that_a_delete_ended_does_so_in_every_run(run, client):
    def work():
        with muster.Client(namespace=run, name="ada") as ada:
            with fails_with(DidNotHappenError, Status.DELETED):
                ada.queue("ended").take()
            return ada.counter("finished").add()

    with ThreadPoolExecutor() as pool:
        first = pool.submit(work)
        eventually(lambda: has_waiter(client, "ended"))
        client.queue("ended").delete()
    assert first.result() == work() == 1


HOLDER = """
import os, sys, time
if sys.argv[2] == "gevent":
    import gevent.monkey
    gevent.monkey.patch_all()
import muster
run, name, seconds = sys.argv[1:]
client = muster.Client(namespace=run)
try:
    with client.semaphore(name + " lock").hold() as lease, client.queue(name).receive():
        if os.fork() == 0:
            time.sleep(float(seconds) / 3)
            sys.exit()
        print(lease, flush=True)
        time.sleep(float(seconds))
except muster.MusterError as error:
    print(error.status.name)
"""


def start_holder(run, client, name, seconds):
    client.queue(name).put("job")
    client.semaphore(f"{name} lock").init(1)
    holder = python("-W", "ignore", "-c", HOLDER, run, name, seconds)
    return holder, int(holder.stdout.readline())


def an_idle_holder_keeps_its_leases_whatever_its_child_does(run, client, name="idle"):
    holder, _ = start_holder(run, client, name, LONGER_THAN_A_TERM)
    assert (output_of(holder), client.queue(name).size()) == ("", 0)


def so_does_a_green_thread(run, client):
    an_idle_holder_keeps_its_leases_whatever_its_child_does(run, client, "gevent")


def a_frozen_holder_loses_its_leases_to_a_higher_number(run, client):
    holder, lease = start_holder(run, client, "frozen", 8)
    holder.send_signal(signal.SIGSTOP)
    try:
        assert client.queue("frozen").take(limit=60) == "job"
        assert client.semaphore("frozen lock").try_acquire(limit=60) > lease
    finally:
        holder.send_signal(signal.SIGCONT)
    assert output_of(holder) == "LEASE_LOST\n"


def a_long_wait_keeps_its_place(run, client):
    with muster.Client(namespace=run) as early, ThreadPoolExecutor() as pool:
        first = pool.submit(early.queue("line").take)
        time.sleep(LONGER_THAN_A_TERM / 2)
        second = pool.submit(client.queue("line").take)
        time.sleep(LONGER_THAN_A_TERM / 2)
        for item in "ab":
            client.queue("line").put(item)
        assert (first.result(), second.result()) == ("a", "b")


def a_coroutine_that_computes_keeps_its_lease(run, client):
    async def main():
        async with muster.AsyncClient(namespace=run) as worker, worker.queue("computed").receive():
            time.sleep(LONGER_THAN_A_TERM)

    client.queue("computed").put("job")
    asyncio.run(main())
    assert client.queue("computed").size() == 0


def a_grant_that_expired_while_its_loop_was_busy_is_not_returned(run, client):
    async def main():
        async with muster.AsyncClient(namespace=run) as worker:
            acquire = worker.semaphore("stale").acquire()
            await asyncio.wait([acquire.send(None)])  # The grant has come, and its caller has yet to run.
            others = client.semaphore("stale").acquire()
            client.semaphore("stale").release(others)
            with pytest.raises(StopIteration) as returned:  # noqa: PT012
                while True:
                    await asyncio.wait([acquire.send(None)])
            assert returned.value.value > others

    client.semaphore("stale").init(1)
    asyncio.run(main())


def test_what_takes_a_whole_term(run, client):
    """They only wait, so they run at once."""
    stories = [
        an_idle_holder_keeps_its_leases_whatever_its_child_does,
        *([] if lacks("gevent") else [so_does_a_green_thread]),
        a_frozen_holder_loses_its_leases_to_a_higher_number,
        a_long_wait_keeps_its_place,
        a_coroutine_that_computes_keeps_its_lease,
        a_grant_that_expired_while_its_loop_was_busy_is_not_returned,
    ]
    with ThreadPoolExecutor(len(stories)) as pool:
        for story in [pool.submit(story, run, client) for story in stories]:
            story.result()
