"""Who gets a wait that its caller gave up, and under which limit."""

import asyncio
import contextlib
import gc
import random
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually, fails_with

import muster
from muster import DidNotHappenError, OutcomeUnknownError, Status


def give_up(wait):
    with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
        wait()


def on_new_thread(call):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call).result()


def test_a_release_goes_to_the_thread_whose_arrival_earned_it(run, client):
    barrier, hasty = client.barrier("b", 3), client.with_deadline(0.3).barrier("b", 3)
    with muster.Client(namespace=run) as other, ThreadPoolExecutor(1) as bob:
        bobs_rounds = bob.submit(lambda: [barrier.wait(), barrier.wait()])
        eventually(lambda: barrier.status()["waiting"] == 1)
        give_up(hasty.wait)
        assert other.barrier("b", 3).wait() == 0
        eventually(lambda: barrier.status()["waiting"] == 1)
        assert barrier.wait() == 0
        other.barrier("b", 3).arrive()
        assert barrier.wait() == 1
        assert bobs_rounds.result() == [0, 1]


def test_a_release_goes_to_the_task_whose_arrival_earned_it(run, client):
    async def two_parties():
        async with muster.AsyncClient(namespace=run) as shared:
            barrier = shared.barrier("b", 3)

            async def arrivals(count):
                while (await barrier.status())["waiting"] != count:
                    await asyncio.sleep(0.002)

            async def bob():
                return [await barrier.wait(), await barrier.wait()]

            bobs_rounds = asyncio.ensure_future(bob())
            await arrivals(1)
            mine = asyncio.ensure_future(barrier.wait())
            await arrivals(2)
            mine.cancel()
            client.barrier("b", 3).arrive()
            await asyncio.wait_for(arrivals(1), 20)
            assert await asyncio.wait_for(barrier.wait(), 20) == 0
            client.barrier("b", 3).arrive()
            assert await barrier.wait() == 1
            assert await bobs_rounds == [0, 1]

    asyncio.run(two_parties())


def test_a_task_that_cancels_its_wait_and_repeats_it_at_once_arrives_once(run, client):
    async def lone_party():
        async with muster.AsyncClient(namespace=run) as own:
            barrier = own.barrier("b", 2)
            first = asyncio.ensure_future(asyncio.wait_for(barrier.wait(), 60))
            while (await barrier.status())["waiting"] != 1:
                await asyncio.sleep(0.002)
            first.cancel()
            with fails_with(DidNotHappenError, Status.WAIT_LIMIT):
                await barrier.wait(limit=0.01)

    asyncio.run(lone_party())


def test_a_pools_next_job_is_not_taken_for_the_party_that_gave_up_on_its_thread(client):
    barrier, hasty = client.barrier("b", 2), client.with_deadline(0.1).barrier("b", 2)
    client.ready()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(give_up, hasty.wait).result()
        with pytest.raises(RuntimeError, match="name the parties"):
            pool.submit(hasty.wait).result()
    eventually(lambda: barrier.status()["waiting"] == 1)


def test_a_wait_that_could_be_either_partys_is_refused(run, client):
    barrier, hasty = client.barrier("b", 3), client.with_deadline(0.3).barrier("b", 3)
    with ThreadPoolExecutor(1) as bob:
        first = bob.submit(barrier.wait)
        eventually(lambda: barrier.status()["waiting"] == 1)
        give_up(hasty.wait)
        on_new_thread(barrier.arrive)
        assert first.result() == 0
    with pytest.raises(RuntimeError, match="cannot tell whose"):
        on_new_thread(hasty.wait)
    assert barrier.wait() == 0


@pytest.mark.parametrize("name", [None, "ada"])
def test_a_resumed_wait_ends_at_its_own_limit(run, client, name):
    with muster.Client(namespace=run, name=name, deadline=20) as worker:
        worker.ready()
        hasty = worker.with_deadline(0.1)
        give_up(hasty.queue("jobs").take)
        assert worker.queue("jobs").take(limit=0.01) is None
        give_up(hasty.semaphore("slots").acquire)
        assert worker.semaphore("slots").try_acquire() is None
        give_up(hasty.barrier("b", 2).wait)
        with fails_with(DidNotHappenError, Status.WAIT_LIMIT):
            worker.barrier("b", 2).wait(limit=0.01)
    assert client.barrier("b", 2).status()["waiting"] == 0


def test_a_repeated_chain_ends_at_its_own_limit(run):
    def send(view):
        with view.chain() as chain:
            chain.counter("trees").add()
            chain.latch("never").wait()

    with muster.Client(namespace=run, name="ada", deadline=20) as worker:
        worker.counter("connected").add()
        give_up(lambda: send(worker.with_deadline(0.5)))
        with fails_with(muster.ChainBrokenError, Status.WAIT_LIMIT):
            send(worker.with_wait_limit(0.01))


@pytest.mark.parametrize("seed", range(4))
def test_random_waits_give_ups_and_deletes_lose_no_item_or_permit(run, client, proxy, seed):
    """Only what was put before a delete may be missing. Now and then replies are lost, and the connection is cut."""
    draw, put, taken, deleted = random.Random(seed), [], [], set()
    client.semaphore("slots").init(2)
    with muster.Client(proxy.address, nodes="only-given", namespace=run) as worker:
        for turn in range(150):
            hasty = worker.with_deadline(draw.choice([0.0005, 0.003, 0.02]))
            action, limit = draw.randrange(14), draw.choice([None, 0, 0.01])
            worker.counter("connected").get()
            loses_replies = proxy.lose_replies = draw.random() < 0.1 and action < 13
            with contextlib.suppress(muster.MusterError):
                if action < 6:
                    put.append(len(put))
                    client.queue("jobs").put(put[-1])
                elif action < 9:
                    taken.append(hasty.queue("jobs").take(limit=limit))
                elif action < 11:
                    taken.append(hasty.queue("jobs").poll())
                elif action < 13:
                    client.semaphore("slots").release(hasty.semaphore("slots").acquire())
                elif turn < 50:
                    worker.queue("jobs").delete()
                    deleted.update(put)
            if loses_replies:
                proxy.cut()
    found = [item for item in taken if item is not None] + list(iter(client.queue("jobs").poll, None))
    assert len(found) == len(set(found))
    assert set(put) - deleted <= set(found)
    assert client.semaphore("slots").available() == 2


def test_a_taker_between_two_tries_holds_up_no_put(run, client):
    with muster.Client(namespace=run) as poller:
        poller.queue("polled").poll()
        with contextlib.suppress(muster.OutcomeUnknownError):
            poller.with_deadline(0.5).queue("polled").take()
        time.sleep(5.5)  # The middle of the time for which its wait is in doubt.
        client.with_deadline(1).queue("polled").put("job")
        assert poller.queue("polled").take() == "job"


@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_client_that_is_dropped_does_not_keep_its_given_up_take(run, client):
    def give_up_and_drop():
        dropped = muster.Client(namespace=run)
        dropped.queue("left").poll()
        give_up(dropped.with_deadline(0.5).queue("left").take)
        return weakref.ref(dropped._session.driver())

    driver = give_up_and_drop()

    def is_collected():
        gc.collect()
        return driver() is None

    eventually(is_collected)
    time.sleep(0.5)  # For its node to see the connection end.
    client.queue("left").put("job")
    assert client.queue("left").poll() == "job"


@pytest.mark.parametrize("kind", ["unnamed", "named", "step"])
def test_a_take_that_is_resumed_with_a_longer_limit_keeps_its_place(run, client, kind):
    name = None if kind == "unnamed" else "ada"
    with muster.Client(namespace=run, name=name) as early, ThreadPoolExecutor(1) as pool:
        early.queue("jobs").size()
        view = early.step("job") if kind == "step" else early
        give_up(lambda: view.with_deadline(0.5).queue("jobs").take(limit=3))
        resumed = pool.submit(view.queue("jobs").take, limit=60)
        give_up(client.with_deadline(3).queue("jobs").take)
        for job in ("first", "second"):
            client.queue("jobs").put(job)
        assert [resumed.result(), client.queue("jobs").take()] == ["first", "second"]
