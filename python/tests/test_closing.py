import asyncio
import contextlib
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import ROOT, eventually, fails_with, output_of, python

import muster
from muster import DidNotHappenError, Status
from muster._engine.calls import Call
from muster._wire.frames import Result


def has_waiter(client, name):
    slot = 0
    while slot < 1 << 20:
        page = client.object("$range", str(slot)).read("waiting")
        if any(waits["name"] == name for waits in page["objects"]):
            return True
        slot = page["end"]
    return False


@pytest.mark.parametrize("name", [None, "ada"])
def test_closing_withdraws_another_threads_take(client, run, name):
    taker = muster.Client(namespace=run, name=name)
    queue = f"jobs-of-{name}"
    with ThreadPoolExecutor(1) as pool:
        take = pool.submit(taker.queue(queue).take)
        with taker:
            eventually(lambda: has_waiter(client, queue))
        assert take.exception().status is Status.WITHDRAWN
        assert "took the call back" in str(take.exception())
        assert isinstance(take.exception(), DidNotHappenError) == (name is None)
    assert client.queue(queue).put("job") == 1
    with muster.Client(namespace=run, name=name) as rerun:
        assert rerun.queue(queue).take() == "job"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the withdrawal stops at a result that must be confirmed")
@pytest.mark.parametrize("first", ["release", "renew", "acquire"])
def test_closing_withdraws_a_take_that_follows_a_call_on_a_lease(client, run, first):
    name = f"behind-{first}"
    client.semaphore(f"{name}-gpus").init(2)
    worker = muster.Client(namespace=run, name=name)
    lease = worker.semaphore(f"{name}-gpus").acquire()

    def wait():
        with worker.chain() as chain:
            arguments = {"release": [lease], "renew": [lease, 600], "acquire": []}[first]
            getattr(chain.semaphore(f"{name}-gpus"), first)(*arguments)
            chain.queue(name).take()

    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(wait)
        eventually(lambda: has_waiter(client, name))
        with contextlib.suppress(muster.OutcomeUnknownError):
            worker.close()
        assert isinstance(waiting.exception(), muster.OutcomeUnknownError)
    assert not has_waiter(client, name)


def test_closing_hands_a_reruns_chain_no_lease_of_its_earlier_run(client, run):
    client.semaphore("earlier-gpus").init(1)
    client.queue("earlier-jobs").put("job")
    with muster.Client(namespace=run, name="earlier") as first:
        with first.chain() as chain:
            lease = chain.semaphore("earlier-gpus").acquire()
            chain.queue("earlier-jobs").take()
        first.semaphore("earlier-gpus").release(lease.result())
    leases = []

    async def rerun():
        worker = muster.AsyncClient(namespace=run, name="earlier")
        await worker.resume()

        async def work():
            async with worker.chain() as chain:
                leases.append(chain.semaphore("earlier-gpus").acquire())
                chain.queue("earlier-jobs").take()

        await asyncio.gather(work(), worker.aclose(), return_exceptions=True)

    asyncio.run(rerun())
    with pytest.raises(muster.OutcomeUnknownError):
        leases[0].result()


def every_group_holds_to_quota(client, run):
    start = 0
    while start < 1 << 20:
        usage = client.object("$range", str(start)).read("usage")
        if run.generation not in list(usage["over"]):
            return False
        start = usage["end"]
    return True


def test_closing_is_clean_after_calls_that_never_found_room(client):
    run = client.namespaces.create("closing-over-quota", quota=1 << 20)
    with muster.Client(namespace=run) as filler:
        filler.semaphore("gpus").init(1)
        filler.value("filler").set(bytes(1_100_000))
    eventually(lambda: every_group_holds_to_quota(client, run))
    with muster.Client(namespace=run, name="worker") as worker:
        for caller in (worker.step("one"), worker, worker):
            worker.resume()
            with pytest.raises(muster.MusterError, match="NO_ROOM"):
                caller.semaphore("gpus").acquire(1)
        worker.checkpoint(b"")
        client.namespaces.set_quota(run, None)

        def acquires():
            with contextlib.suppress(muster.OutcomeUnknownError):
                return worker.semaphore("gpus").acquire(1)

        eventually(acquires)
    client.namespaces.drop(run)


def test_closing_asks_after_an_acquire_that_found_no_room(client, run):
    client.semaphore("crowded").init(1)
    worker = muster.Client(namespace=run, name="crowded-out")
    tracker = worker._session.driver().engine.tracker
    answered = tracker.answered
    # As when one copy is refused, and another finds room.
    tracker.answered = lambda call, _: answered(call, Result(Status.NO_ROOM, ""))
    with pytest.raises(muster.OutcomeUnknownError):
        worker.semaphore("crowded").acquire(1)
    tracker.answered = answered
    with pytest.raises(muster.OutcomeUnknownError, match="only a rerun"):
        worker.close()


@pytest.mark.parametrize("inside_loop", [True, False])
def test_closing_withdraws_a_cancelled_acquire(client, run, inside_loop):
    slots = client.semaphore(f"slots-{inside_loop}")
    worker = muster.AsyncClient(namespace=run)

    async def give_up():
        acquire = asyncio.ensure_future(worker.semaphore(f"slots-{inside_loop}").acquire(1))
        await asyncio.to_thread(eventually, lambda: has_waiter(client, f"slots-{inside_loop}"))
        acquire.cancel()
        if inside_loop:
            await worker.aclose()
            assert not has_waiter(client, f"slots-{inside_loop}")

    asyncio.run(give_up())
    worker.close()
    eventually(lambda: not has_waiter(client, f"slots-{inside_loop}"))
    slots.init(1)
    assert slots.available() == 1


def test_an_interrupted_program_withdraws_its_take(client, run):
    program = f"""
import muster, signal
signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits one that ignores it.
with muster.Client(namespace={run!r}) as taker:
    taker.queue("interrupted").take()
"""
    with python("-c", program) as process:
        eventually(lambda: has_waiter(client, "interrupted"))
        process.send_signal(signal.SIGINT)
    assert client.queue("interrupted").put("job") == 1


def test_the_interrupted_command_withdraws_its_take(client, run):
    with subprocess.Popen([ROOT / "muster", "call", "--namespace", run, "queue", "command", "take"]) as process:
        eventually(lambda: has_waiter(client, "command"))
        process.terminate()
    assert client.queue("command").put("job") == 1


def test_what_came_for_a_caller_that_had_given_up_is_given_back(run, client):
    with muster.Client(namespace=run) as hasty:
        for wait in (hasty.with_deadline(0.1).queue("jobs").take, hasty.with_deadline(0.1).semaphore("lock").acquire):
            with pytest.raises(muster.OutcomeUnknownError):
                wait()
        client.queue("jobs").put(["job", 1])
        client.semaphore("lock").init(1)
    assert client.queue("jobs").poll() == ["job", 1]
    assert client.semaphore("lock").available() == 1


def test_a_program_that_ends_without_closing_withdraws_the_take_that_it_gave_up(run, client):
    program = f"""
import contextlib, muster
client = muster.Client(namespace={run!r})
client.ready()
with contextlib.suppress(muster.OutcomeUnknownError):
    client.with_deadline(0.2).queue("jobs").take()
"""
    output_of(python("-c", program))
    client.queue("jobs").put("job")
    assert client.queue("jobs").size() == 1


def give_up_a_take(client, queue="jobs"):
    client.ready()
    with pytest.raises(muster.OutcomeUnknownError):
        client.with_deadline(0.1).queue(queue).take()


@pytest.mark.parametrize("inside_loop", [True, False])
def test_an_async_client_sees_its_give_back_through(run, client, proxy, inside_loop):
    worker = muster.AsyncClient(proxy.address, namespace=run, nodes="only-given")

    async def give_up():
        await worker.ready()
        with pytest.raises(muster.OutcomeUnknownError):
            await worker.with_deadline(0.1).queue("jobs").take()
        client.queue("jobs").put("job")
        await worker.queue("jobs").size()
        await asyncio.to_thread(proxy.cut)  # The put now needs a new connection.
        if inside_loop:
            await worker.aclose()

    asyncio.run(give_up())
    if not inside_loop:
        worker.close()
    assert client.queue("jobs").poll() == "job"


def test_a_named_client_withdraws_the_take_that_it_gave_up(run, client):
    with muster.Client(namespace=run, name="ada") as ada:
        give_up_a_take(ada)
        eventually(lambda: has_waiter(client, "jobs"))
    assert client.queue("jobs").put("job") == 1


def test_a_late_copy_of_a_named_poll_takes_nothing_after_a_clean_close(run, client, monkeypatch):
    headers = []

    def hold_up(call, *arguments):
        headers.append(call._header(0, *arguments))
        return b"", b""

    with muster.Client(namespace=run, name="ada") as ada:
        ada.resume()
        with monkeypatch.context() as patch:
            patch.setattr(Call, "frame", hold_up)
            while not headers:
                with pytest.raises(muster.OutcomeUnknownError):
                    ada.with_deadline(0.05).queue("late").poll()
    client.queue("late").put("job")
    with monkeypatch.context() as patch, fails_with(DidNotHappenError, Status.WITHDRAWN):
        patch.setattr(Call, "_header", lambda *_: headers[0])
        client.queue("late").poll()
    with muster.Client(namespace=run, name="ada") as rerun:
        rerun.resume()
        assert rerun.queue("late").poll() == "job"


def test_a_named_client_says_that_an_item_is_left_for_its_rerun(run, client):
    ada = muster.Client(namespace=run, name="ada")
    give_up_a_take(ada, "kept")
    eventually(lambda: has_waiter(client, "kept"))
    client.queue("kept").put("job")
    with pytest.raises(muster.OutcomeUnknownError, match="only a rerun"):
        ada.close()
    with muster.Client(namespace=run, name="ada") as rerun:
        assert rerun.queue("kept").take() == "job"


def test_an_item_whose_reply_was_lost_is_put_back_after_an_outage(run, client, proxy):
    hasty = muster.Client(proxy.address, namespace=run, nodes="only-given")
    give_up_a_take(hasty, "outage")
    eventually(lambda: has_waiter(client, "outage"))
    proxy.lose_replies = True
    client.queue("outage").put("job")
    threading.Timer(3, proxy.cut).start()
    hasty.close()
    assert client.queue("outage").poll() == "job"


def test_an_item_that_cannot_be_put_back_is_handed_to_the_closer(run, client):
    hasty = muster.Client(namespace=run)
    give_up_a_take(hasty, "replaced")
    eventually(lambda: has_waiter(client, "replaced"))
    client.queue("replaced").put(["job", 1])
    client.queue("replaced").delete()
    client.counter("replaced").add()
    with pytest.raises(muster.OutcomeUnknownError) as raised:
        hasty.close()
    assert raised.value.items == (["job", 1],)


def test_a_give_back_that_fails_is_reported_and_hides_no_other_error(run, proxy, caplog):
    hasty = muster.Client(proxy.address, namespace=run, nodes="only-given", deadline=2)
    give_up_a_take(hasty)
    proxy.lose_replies = True
    with pytest.raises(KeyError), hasty:
        raise KeyError
    assert "could not be withdrawn" in caplog.text


@pytest.mark.parametrize("name", [None, "ada"])
def test_a_lease_that_comes_as_its_client_closes_is_released_or_reported(run, client, proxy, name):
    lock = f"late-{name}"
    hasty = muster.AsyncClient(proxy.address, namespace=run, nodes="only-given", name=name)

    async def close_in_mid_acquire():
        await hasty.ready()
        with pytest.raises(muster.OutcomeUnknownError):
            await hasty.with_deadline(0.1).semaphore(lock).acquire()
        repeat = asyncio.ensure_future(hasty.semaphore(lock).acquire())
        await asyncio.to_thread(eventually, lambda: has_waiter(client, lock))
        proxy.lose_replies = True
        client.semaphore(lock).init(1)
        await asyncio.sleep(0.1)
        proxy.lose_replies = False
        with pytest.raises(muster.OutcomeUnknownError, match="only a rerun") if name else contextlib.nullcontext():
            await hasty.aclose()
        with pytest.raises(muster.OutcomeUnknownError):
            await repeat

    asyncio.run(close_in_mid_acquire())
    assert client.semaphore(lock).available() == (0 if name else 1)


def test_a_rerun_that_gave_up_waiting_for_its_lost_lease_closes_cleanly(run, client):
    client.semaphore("lost").init(1)
    with muster.Client(namespace=run, name="ada") as first:
        first.semaphore("lost").release(first.semaphore("lost").acquire())
    client.semaphore("lost").acquire()

    async def give_up_and_close():
        async with muster.AsyncClient(namespace=run, name="ada") as rerun:
            acquire = asyncio.ensure_future(rerun.semaphore("lost").acquire())
            await asyncio.to_thread(eventually, lambda: has_waiter(client, "lost"))
            acquire.cancel()

    asyncio.run(give_up_and_close())
    assert not has_waiter(client, "lost")
