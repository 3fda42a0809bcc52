"""Numbered changes that could count twice or not at all are refused, and the programs that resemble them go on."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually
from scripted_node import scripted

import muster


def is_refused(why):
    return pytest.raises(RuntimeError, match=why)


def add(worker):
    return worker.counter("rows").add()


def add_in_chain(worker):
    with worker.chain() as chain:
        chain.counter("other").get()
        chain.counter("rows").add()


@pytest.mark.parametrize(("first", "repeat"), [(add, add), (add, add_in_chain), (add_in_chain, add)])
def test_a_call_whose_thread_was_left_is_not_repeated(run, client, proxy, first, repeat):
    async def work(ada):
        proxy.lose_replies = True
        left = asyncio.ensure_future(asyncio.to_thread(first, ada))
        await asyncio.to_thread(eventually, lambda: client.counter("rows").get())
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(left, 0)
        try:
            with is_refused("might run twice.*with_deadline.*step key"):
                await asyncio.to_thread(repeat, ada.with_deadline(5))
        finally:
            proxy.cut()

    with muster.Client(proxy.address, nodes="only-given", namespace=run, name="ada") as ada:
        ada.counter("connected").get()
        asyncio.run(work(ada))
        assert add(ada) == 2


def test_threads_that_are_still_awaited_make_equal_calls_through_a_stall(run, client, proxy, caplog):
    async def work(ada):
        proxy.lose_replies = True
        first = asyncio.ensure_future(asyncio.to_thread(add, ada))
        await asyncio.to_thread(eventually, lambda: client.counter("rows").get())
        await asyncio.sleep(0.16)
        second = asyncio.ensure_future(asyncio.to_thread(add, ada))
        await asyncio.to_thread(eventually, lambda: "both will count" in caplog.text or second.done())
        proxy.cut()
        return await asyncio.gather(first, second)

    with muster.Client(proxy.address, nodes="only-given", namespace=run, name="ada") as ada:
        ada.counter("connected").get()
        assert asyncio.run(work(ada)) == [1, 2]
    assert "both will count" in caplog.text


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="asyncio.wait leaves no mark on what it stops waiting for"
)
def test_a_call_counts_once_if_it_is_repeated_after_a_wait_that_cancels_nothing(run, client, proxy):
    async def work():
        async with muster.AsyncClient(proxy.address, nodes="only-given", namespace=run, name="ada") as ada:
            await ada.counter("connected").get()
            proxy.lose_replies = True
            left = asyncio.ensure_future(add(ada))
            await asyncio.to_thread(eventually, lambda: client.counter("rows").get())
            await asyncio.wait([left], timeout=0.16)
            repeat = asyncio.ensure_future(add(ada))
            await asyncio.wait([repeat], timeout=0.1)
            proxy.cut()
            await asyncio.gather(left, repeat, return_exceptions=True)

    asyncio.run(work())
    assert client.counter("rows").get() == 1


def test_tasks_that_begin_together_make_equal_calls_however_slowly_they_go_on(run):
    async def count(ada, pause):
        for _ in range(3):
            time.sleep(pause)
            await add(ada)

    async def work():
        async with muster.AsyncClient(namespace=run, name="ada") as ada:
            await asyncio.gather(*(count(ada, 0.16 * number) for number in range(3)))
            assert await ada.counter("rows").get() == 9

    asyncio.run(work())


def test_callers_that_have_taken_turns_at_a_call_go_on_through_a_stall(monkeypatch):
    ada, node = scripted(monkeypatch, name="ada")
    together = [add(ada), add(ada)]
    for answer in (1, 1, 2):  # Its turn comes first.
        node.reply(answer)
    stalled = add(ada)
    node.pass_time(1)
    late = add(ada)
    for answer in (3, 4):
        node.reply(answer)
    assert [request.outcome() for request in (*together, stalled, late)] == [1, 2, 3, 4]


RECEIVES = {
    "one": lambda files: files.receive(),
    "many": lambda files: files.receive_many(2),
    "short ttl": lambda files: files.receive(ttl=9),
    "long ttl": lambda files: files.receive_many(2, ttl=600),
}
FOR_AN_ITEM = "queue 'files' is held.*a step whose key names the item"


@pytest.mark.parametrize("receive", RECEIVES.values(), ids=RECEIVES)
def test_no_numbered_change_is_made_while_an_unnamed_clients_item_is_held(run, client, receive):
    client.queue("files").put("a")
    with muster.Client(namespace=run, name="ada") as ada:
        with receive(client.queue("files")):
            for change in (add, add_in_chain, lambda worker: worker.queue("other").poll()):
                with is_refused(FOR_AN_ITEM):
                    change(ada)
            assert add(ada.step("a")) == ada.counter("rows").get() == 1
        assert add(ada) == 2


def test_nor_when_the_item_is_received_by_name_or_on_another_thread(run, client):
    client.queue("files").put_all(["a", "b"])
    with muster.Client(namespace=run, name="ada") as ada, ThreadPoolExecutor() as pool:
        lease, _ = client.object("queue", "files").wait("receive")
        with is_refused(FOR_AN_ITEM):
            add(ada)
        pool.submit(client.queue("files").confirm, lease).result()
        assert add(ada) == 1
        with pool.submit(client.queue("files").receive).result(), is_refused(FOR_AN_ITEM):
            add(ada)


def test_another_thread_can_end_a_lease_that_has_a_time_to_live(run, client):
    client.queue("files").put("a")
    with muster.Client(namespace=run, name="ada") as ada, ThreadPoolExecutor() as pool:
        lease = client.queue("files").receive(ttl=600).lease
        with is_refused(FOR_AN_ITEM):
            add(ada)
        pool.submit(client.queue("files").confirm, lease).result()
        assert add(ada) == 1


def test_an_item_binds_the_task_that_holds_it_and_no_other(run, client):
    async def work():
        async with muster.AsyncClient(namespace=run) as plain, muster.AsyncClient(namespace=run, name="ada") as ada:
            holding, counted = asyncio.Event(), asyncio.Event()

            async def hold():
                async with plain.queue("files").receive():
                    with is_refused(FOR_AN_ITEM):
                        await add(ada)
                    holding.set()
                    await counted.wait()

            async def count():
                await holding.wait()
                assert await add(ada) == 1
                counted.set()

            async with plain.queue("files").receive():
                pass
            await asyncio.gather(hold(), count())

    client.queue("files").put_all(["a", "b"])
    asyncio.run(work())


def test_a_client_that_is_made_for_an_item_numbers_its_changes(run, client):
    client.queue("files").put("a")
    with client.queue("files").receive() as file, muster.Client(namespace=run, name=f"file-{file}") as own:
        assert add(own) == 1
