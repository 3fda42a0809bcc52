"""What becomes of a wait that its caller gave up, and of the next one."""

import asyncio
import contextlib
import gc
import random
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually, fails_with
from test_closing import has_waiter

import muster
from muster import DidNotHappenError, OutcomeUnknownError, Status


def give_up(wait):
    with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
        wait()


def on_new_thread(call):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(call).result()


def is_refused():
    return pytest.raises(RuntimeError, match=r"could count a party twice.*wait_as\(party, round\)")


def test_a_barrier_where_an_arrival_was_given_up_takes_no_anonymous_arrival_from_any_thread(run, client):
    barrier = client.barrier("b", 4)
    client.ready()
    give_up(client.with_deadline(0.1).barrier("b", 4).wait)
    for wait in (barrier.wait, barrier.arrive, lambda: on_new_thread(barrier.wait)):
        with is_refused():
            wait()
    assert client.barrier("another", 1).wait() == 0
    assert (barrier.arrive_as("ada", 0), barrier.arrive_as("bob", 0), barrier.wait_as("cyd", 0)) == (0,) * 3
    assert barrier.wait_for(0) == 0
    with is_refused():  # Its party may not have heard that it was released.
        barrier.wait()
    assert barrier.arrive_as("dan", 1) == 1


def test_the_refusal_ends_when_the_arrival_is_known_to_be_withdrawn(client):
    barrier = client.barrier("b", 2)
    client.ready()
    give_up(lambda: client.with_deadline(0.05).barrier("b", 2).wait(limit=0.5))

    def reaches_its_limit():
        with contextlib.suppress(RuntimeError):
            with fails_with(DidNotHappenError, Status.WAIT_LIMIT):
                barrier.wait(limit=0)
            return True

    eventually(reaches_its_limit)
    assert barrier.status()["waiting"] == 0


def test_the_refusal_ends_when_the_client_deletes_the_barrier(client):
    client.ready()
    give_up(client.with_deadline(0.05).barrier("b", 2).wait)
    client.barrier("b", 2).delete()
    with fails_with(DidNotHappenError, Status.WAIT_LIMIT):
        client.barrier("b", 2).wait(limit=0.01)


def test_parties_that_poll_by_name_on_one_thread_all_pass(client):
    barrier, waiting = client.barrier("b", 3), ["ada", "bob", "cyd"]
    while waiting:
        waiting.append(waiting.pop(0))
        with contextlib.suppress(muster.MusterError):
            assert barrier.wait_as(waiting[0], 0, deadline=0.05) == 0
            del waiting[0]
    assert (barrier.status()["round"], barrier.status()["waiting"]) == (1, 0)


def test_a_watch_that_was_given_up_leaves_its_object(client):
    client.ready()
    give_up(client.with_deadline(0.1).value("unwatched").wait)
    eventually(lambda: not has_waiter(client, "unwatched"))


def test_a_task_that_cancels_its_wait_and_repeats_it_at_once_arrives_once(run, client):
    async def lone_party():
        async with muster.AsyncClient(namespace=run) as own:
            barrier = own.barrier("b", 2)
            first = asyncio.ensure_future(asyncio.wait_for(barrier.wait(), 60))
            while (await barrier.status())["waiting"] != 1:
                await asyncio.sleep(0.002)
            first.cancel()
            with is_refused():
                await barrier.wait(limit=0.01)
            assert (await barrier.status())["waiting"] == 1

    asyncio.run(lone_party())


@pytest.mark.parametrize("name", [None, "ada"])
def test_a_repeated_wait_ends_at_its_own_limit(run, client, name):
    with muster.Client(namespace=run, name=name, deadline=20) as worker:
        worker.ready()
        hasty = worker.with_deadline(0.1)
        give_up(hasty.queue("jobs").take)
        assert worker.queue("jobs").take(limit=0.01) is None
        if name is None:
            give_up(hasty.semaphore("slots").acquire)
            assert worker.semaphore("slots").try_acquire() is None
        else:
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
    found = [item for item in taken if item is not None]
    found += [client.queue("jobs").take(limit=60) for _ in range(client.queue("jobs").size())]
    assert None not in found
    assert len(found) == len(set(found))
    assert set(put) - deleted <= set(found)
    assert client.semaphore("slots").try_acquire(2, limit=60)
    assert client.semaphore("slots").available() == client.queue("jobs").size() == 0


def test_an_idle_client_does_not_keep_its_given_up_take(run, client):
    with muster.Client(namespace=run) as idle:
        idle.queue("polled").poll()
        give_up(idle.with_deadline(0.5).queue("polled").take)
        eventually(lambda: not idle._session.driver().engine.procedures.live)
        client.with_deadline(1).queue("polled").put("first")
        assert client.queue("polled").poll() == "first"
        client.queue("polled").put("second")
        assert idle.queue("polled").take() == "second"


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


@pytest.mark.parametrize("is_step", [False, True])
def test_a_named_wait_that_is_repeated_with_a_longer_limit_outlasts_its_first(run, client, is_step):
    with muster.Client(namespace=run, name="ada") as ada, ThreadPoolExecutor(1) as pool:
        ada.counter("begun").get()
        view = ada.step("model") if is_step else ada
        give_up(lambda: view.with_deadline(0.2).value("model").wait(limit=2))
        repeated = pool.submit(view.value("model").wait, limit=60)
        assert client.value("model").wait(limit=2.5) is None
        client.value("model").set("oak")
        assert repeated.result() == "oak"
