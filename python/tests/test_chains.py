import asyncio
import itertools
import os
import pickle
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from conftest import eventually, fails_with

import muster
from muster import ChainBrokenError, DidNotHappenError, OutcomeUnknownError, Status
from muster._engine.progress import ChainProgress


@pytest.fixture
def ada(run):
    with muster.Client(namespace=run, name="ada") as ada:
        yield ada


def report(chain):
    return chain.counter("sum").add(5), chain.barrier("step", 2).wait(), chain.counter("sum").get()


def play(worker):
    with worker.chain() as chain:
        pending = report(chain)
    return [each.result() for each in pending]


def until_waiting(client):
    eventually(lambda: client.barrier("step", 2).status()["waiting"] == 1)


def release(client):
    client.counter("sum").add(100)
    client.barrier("step", 2).wait()


def test_a_chain_runs_in_order_and_has_the_numbers_of_its_calls(run, ada, client):
    with ThreadPoolExecutor() as pool:
        played = pool.submit(play, ada)
        until_waiting(client)
        release(client)
    assert played.result() == [5, 0, 105]
    assert ada.counter("sum").add() == 106

    with muster.Client(namespace=run, name="ada") as rerun:
        assert report(rerun) == (5, 0, 105)
        assert rerun.counter("sum").add() == 106


def test_a_chain_breaks_at_the_same_call_in_every_run(run):
    for _ in range(2):
        with muster.Client(namespace=run, name="bob") as bob:
            with pytest.raises(ChainBrokenError) as caught, bob.with_wait_limit(0.01).chain() as chain:  # noqa: PT012
                claim = chain.counter("sum").claim(2, 10)
                job = chain.barrier("jobs", 2).wait()
                chain.counter("sum").add(100)
            broken = pickle.loads(pickle.dumps(caught.value))
            assert (broken.status, broken.calls_done) == (Status.WAIT_LIMIT, 1)
            assert claim.result() == range(2)
            with fails_with(ChainBrokenError, Status.WAIT_LIMIT):
                job.result()
            assert bob.barrier("jobs", 2).arrive() == 0
            assert bob.counter("sum").add() == 3


def test_a_chain_whose_first_call_fails_did_not_happen(ada, client):
    client.map("sum").set("key", 1)
    with fails_with(DidNotHappenError, Status.WRONG_TYPE):
        play(ada)
    assert client.barrier("step", 2).status()["waiting"] == 0


def test_after_a_deadline_only_the_whole_chain_goes_on(ada, client):
    ada.ready()
    with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
        play(ada.with_deadline(0.3))
    until_waiting(client)
    with fails_with(DidNotHappenError, Status.DIVERGED):
        ada.barrier("step", 2).wait()
    release(client)
    assert play(ada) == [5, 0, 105]


def test_a_chain_whose_replies_are_lost_runs_once(run, client, proxy):
    with (
        muster.Client(proxy.address, namespace=run, name="ada", nodes="only-given") as ada,
        ThreadPoolExecutor() as pool,
    ):
        played = pool.submit(play, ada)
        until_waiting(client)
        proxy.lose_replies = True
        release(client)
        proxy.cut()
        assert played.result() == [5, 0, 105]


def test_a_cancelled_chain_is_resumed_by_its_repeat(run, client):
    pending = []

    async def play_async(worker):
        async with worker.chain() as chain:
            pending[:] = report(chain)
        return [each.result() for each in pending]

    async def main():
        async with muster.AsyncClient(namespace=run, name="ada") as ada:
            task = asyncio.create_task(play_async(ada))
            await asyncio.to_thread(until_waiting, client)
            task.cancel()
            await asyncio.wait([task])
            with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
                pending[1].result()
            release(client)
            assert await play_async(ada) == [5, 0, 105]

    asyncio.run(main())


def test_a_chain_whose_caller_is_cancelled_just_as_it_ends_can_be_repeated(run):
    async def add_twice(worker):
        async with worker.chain() as chain:
            pending = chain.counter("sum").add(), chain.counter("sum").add()
        return [each.result() for each in pending]

    async def main():
        async with muster.AsyncClient(namespace=run, name="ada") as ada:
            await ada.ready()
            task = asyncio.create_task(add_twice(ada))
            await asyncio.sleep(0)
            while ada._session.driver().engine.calls.by_request_id:
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
            assert task.cancelled()
            assert await add_twice(ada) == [1, 2]
            assert await add_twice(ada) == [3, 4]

    asyncio.run(main())


def test_a_reruns_chain_goes_on_after_the_loop_has_swallowed_a_signal_amid_its_answers(run, monkeypatch):
    def interrupted(*arguments):
        if (result := on_part(*arguments)) is not None and interrupts:
            raise interrupts.pop()
        return result

    async def add_twice():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: swallowed.append(context["exception"]))
        async with muster.AsyncClient(namespace=run, name="ada") as ada, ada.chain() as chain:
            pending = chain.counter("sum").add(), chain.counter("sum").add()
        return [each.result() for each in pending]

    on_part, alarm, swallowed = ChainProgress.on_part, TimeoutError(), []
    interrupts = [alarm]
    assert asyncio.run(add_twice()) == [1, 2]
    monkeypatch.setattr(ChainProgress, "on_part", interrupted)
    assert (asyncio.run(add_twice()), swallowed) == ([1, 2], [alarm])


@pytest.mark.parametrize(
    ("misuse", "error"),
    [
        (lambda chain: chain.counter("sum").get().result(), RuntimeError),
        (lambda chain: chain.object("counter", "sum").read("add", 1), RuntimeError),
        (lambda chain: chain.object("$namespaces", "all").call("drop", "night"), RuntimeError),
        (lambda chain: chain.value("model").wait(limit=1), RuntimeError),
        (lambda chain: chain.queue("jobs").take(), RuntimeError),
        (lambda chain: chain.semaphore("lock").release(1), DidNotHappenError),
        (lambda chain: chain.value("odd").set(object()), DidNotHappenError),
        (lambda chain: [chain.counter("sum").add() for _ in range(1024)], DidNotHappenError),
        (lambda chain: [chain.value(name).set(bytes(33 << 20)) for name in "ab"], DidNotHappenError),
    ],
)
def test_a_chain_that_is_misused_or_too_large_is_not_sent_and_takes_no_numbers(run, ada, misuse, error):
    with pytest.raises(error), ada.chain() as chain:  # noqa: PT012
        first = chain.counter("sum").add(5)
        misuse(chain)
    with pytest.raises(DidNotHappenError):
        first.result()
    with pytest.raises(RuntimeError, match="has ended"):
        chain.counter("sum").add()
    assert ada.counter("sum").add() == 1
    with muster.Client(namespace=run, name="ada") as rerun:
        assert rerun.counter("sum").add() == 1


def test_the_longest_chain_gets_through_with_a_large_value(ada):
    value = bytes(15 << 20)
    with ada.chain() as chain:
        chain.value("model").set(value)
        counts = [chain.counter("sum").add() for _ in range(1022)]
        model = chain.value("model").get()
    assert [count.result() for count in counts] == list(range(1, 1023))
    assert model.result() == value


def test_a_chain_needs_a_name_program_order_and_a_call(ada, client):
    with pytest.raises(RuntimeError, match="needs a named client"):
        play(client)
    with pytest.raises(RuntimeError, match="no step key"):
        play(ada.step("key"))
    with pytest.raises(RuntimeError, match="at least one call"), ada.chain():
        pass


def test_a_party_whose_chain_reached_its_wait_limit_goes_on_from_that_wait(run, client):
    def rest(worker):
        with worker.chain() as chain:
            chain.barrier("step", 2).wait_as(0, 0)
            total = chain.counter("sum").add()
        return total.result()

    def whole(worker):
        with worker.chain() as chain:
            chain.counter("sum").add(5)
            chain.barrier("step", 2).wait_as(0, 0)
            total = chain.counter("sum").add()
        return total.result()

    for _run in range(2):
        with muster.Client(namespace=run, name="bob") as bob:
            with fails_with(ChainBrokenError, Status.WAIT_LIMIT):
                whole(bob.with_wait_limit(0.01))
            client.barrier("step", 2).wait_as(1, 0)
            assert rest(bob) == 6
    with muster.Client(namespace=run, name="bob") as bob, fails_with(ChainBrokenError, Status.WAIT_LIMIT):
        whole(bob)  # Even with no limit, it breaks as the other runs did.
    assert client.counter("sum").get() == 6


def test_a_broken_chain_counts_once_wherever_a_signal_follows_its_refusal(ada, client):
    package = os.path.dirname(muster.__file__)

    def play_broken():
        with suppress(ChainBrokenError), ada.chain() as chain:
            chain.counter("count").add()
            chain.latch("never set").count_down()

    def interrupt_after(calls):
        def profile(frame, event, _):
            is_ours = event == "call" and frame.f_code.co_filename.startswith(package)
            if is_ours and isinstance(sys.exc_info()[1], ChainBrokenError) and next(countdown, None) is None:
                raise KeyboardInterrupt

        countdown = iter(range(calls))
        sys.setprofile(profile)

    for interrupts in itertools.count():
        try:
            interrupt_after(interrupts)
            play_broken()
            break
        except KeyboardInterrupt:
            play_broken()
        finally:
            sys.setprofile(None)
    assert interrupts > 0
    assert client.counter("count").get() == interrupts + 1
