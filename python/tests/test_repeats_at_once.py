"""A call that is given up and made again with no pause loses nothing, and counts once."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import muster
from muster._engine.engine import Engine


async def cancel_and_repeat(call, meanwhile):
    first = asyncio.ensure_future(call())
    await asyncio.sleep(0)
    assert first.cancel()
    asyncio.get_running_loop().call_later(0.3, meanwhile)
    return await call()


def test_a_take_that_is_cancelled_and_repeated_in_one_step_of_the_loop_gets_the_first_item(run, client):
    def put_two():
        client.queue("q").put("first")
        client.queue("q").put("second")

    async def main():
        async with muster.AsyncClient(namespace=run) as taker:
            await taker.queue("q").size()
            return await cancel_and_repeat(taker.queue("q").take, put_two)

    assert asyncio.run(main()) == "first"


def test_a_named_workers_change_is_resumed_in_the_same_step_of_the_loop(run, client):
    async def main():
        async with muster.AsyncClient(namespace=run, name="worker") as worker:
            await worker.resume()
            await cancel_and_repeat(worker.counter("n").add, lambda: None)

    asyncio.run(main())
    assert client.counter("n").get() == 1


def test_the_threads_of_a_forked_child_share_one_driver(run, monkeypatch):
    both_have_begun = threading.Barrier(2)
    successor = Engine.successor

    def slow_successor(engine):
        both_have_begun.wait(30)
        return successor(engine)

    with muster.Client(namespace=run) as inherited, ThreadPoolExecutor(2) as pool:
        session = inherited._runner
        session.driver().pid = -1
        monkeypatch.setattr(Engine, "successor", slow_successor)
        one, other = pool.map(lambda _: session.driver(), range(2))
        assert one is other
