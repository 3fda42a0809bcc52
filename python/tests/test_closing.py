import asyncio
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import ROOT, eventually, lacks, output_of, python

import muster
from muster._engine.calls import Call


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
        assert "the client was closed" in str(take.exception())
    assert not has_waiter(client, queue)
    assert client.queue(queue).put("job") == 1
    with muster.Client(namespace=run, name=name) as rerun:
        assert rerun.queue(queue).take() == "job"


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
        hasty.ready()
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
    assert client.queue("jobs").poll() == "job"


def give_up_a_take(client, queue="jobs"):
    client.ready()
    with pytest.raises(muster.OutcomeUnknownError):
        client.with_deadline(0.1).queue(queue).take()


@pytest.mark.parametrize("inside_loop", [True, False])
def test_an_async_client_sees_its_give_back_through(run, client, proxy, inside_loop):
    worker = muster.AsyncClient(proxy.address, namespace=run, nodes="only-given")

    async def give_up():
        client.queue("jobs").put("job")
        proxy.lose_replies_from = b"confirm"
        take = asyncio.ensure_future(worker.queue("jobs").take())
        await asyncio.to_thread(eventually, lambda: not client.queue("jobs").size())
        take.cancel()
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
    assert (client.queue("jobs").put("job"), client.queue("jobs").poll()) == (1, "job")


def give_up_after_the_confirm(hasty, client, proxy, item):
    client.queue("jobs").put(item)
    hasty.queue("jobs").size()
    proxy.lose_replies_from = b"confirm"
    with pytest.raises(muster.OutcomeUnknownError) as raised:
        hasty.with_deadline(1).queue("jobs").take()
    eventually(lambda: not client.queue("jobs").size())
    return raised.value


@pytest.mark.parametrize("name", [None, "ada"])
def test_a_late_copy_of_a_poll_removes_nothing_after_a_clean_close(run, client, monkeypatch, name):
    late, frame = [], Call.frame

    def hold_up(call, *arguments):
        if b"try-receive" not in call.operation:
            return frame(call, *arguments)
        late.append(call.operation)
        return b"", b""

    with muster.Client(namespace=run, name=name) as first, monkeypatch.context() as patch:
        patch.setattr(Call, "frame", hold_up)
        while not late:
            with pytest.raises(muster.MusterError):
                first.with_deadline(0.1).queue("late").poll()
    client.queue("late").put("job")
    assert client.object("queue", "late").call("try-receive", late[0][-16:])[1] == "job"
    assert client.queue("late").size() == 1


def test_what_a_named_client_confirmed_and_never_heard_of_is_its_reruns(run, client, proxy):
    with muster.Client(proxy.address, namespace=run, nodes="only-given", name="ada") as ada:
        give_up_after_the_confirm(ada, client, proxy, "job")
    with muster.Client(namespace=run, name="ada") as rerun:
        assert (rerun.queue("jobs").size(), rerun.queue("jobs").take()) == (1, "job")


def test_an_item_whose_reply_was_lost_is_put_back_after_an_outage(run, client, proxy):
    hasty = muster.Client(proxy.address, namespace=run, nodes="only-given")
    assert give_up_after_the_confirm(hasty, client, proxy, "job").items == ()
    threading.Timer(3, proxy.cut).start()
    hasty.close()
    assert client.queue("jobs").poll() == "job"


def test_an_idle_client_puts_its_item_back_without_being_closed(run, client, proxy):
    with muster.Client(proxy.address, namespace=run, nodes="only-given") as idle:
        give_up_after_the_confirm(idle, client, proxy, "job")
        proxy.cut()
        assert client.queue("jobs").take(limit=60) == "job"


@pytest.mark.parametrize("patch", ["eventlet.monkey_patch", "gevent.monkey.patch_all"])
def test_so_does_a_green_one_whose_earlier_takes_timed_out(run, client, proxy, patch):
    if lacks(patch.partition(".")[0]):
        pytest.skip("the library is not installed")
    program = f"""
import {patch.rpartition(".")[0]}
{patch}()
import time, muster
Timeout = {patch.partition(".")[0]}.Timeout
client = muster.Client({proxy.address!r}, namespace={run!r}, nodes="only-given")
client.ready()
for _ in range(10):
    with Timeout(0.1, False):
        client.queue("empty").take()
    time.sleep(0.005)
with Timeout(2, False):
    client.queue("jobs").take()
print("gave up", flush=True)
time.sleep(100)
"""
    client.queue("jobs").put("job")
    proxy.lose_replies_from = b"confirm"
    with python("-W", "ignore", "-c", program) as worker:
        try:
            worker.stdout.readline()
            proxy.cut()
            assert client.queue("jobs").take(limit=30) == "job"
        finally:
            worker.kill()


def test_a_take_that_is_being_confirmed_as_its_client_closes_gets_its_item(run, client, proxy):
    client.queue("jobs").put("job")
    proxy.lose_replies_from = b"confirm"
    with ThreadPoolExecutor() as pool, muster.Client(proxy.address, namespace=run, nodes="only-given") as worker:
        take = pool.submit(worker.queue("jobs").take)
        eventually(lambda: not client.queue("jobs").size())
        threading.Timer(0.3, proxy.cut).start()
    assert (take.result(), client.queue("jobs").size()) == ("job", 0)


def test_an_item_that_cannot_be_put_back_is_handed_to_the_closer(run, client, proxy):
    hasty = muster.Client(proxy.address, namespace=run, nodes="only-given")
    give_up_after_the_confirm(hasty, client, proxy, ["job", 1])
    client.queue("jobs").delete()
    client.counter("jobs").add()
    proxy.cut()
    with pytest.raises(muster.OutcomeUnknownError) as raised:
        hasty.close()
    assert raised.value.items == (["job", 1],)


def test_a_block_that_is_raising_still_gets_the_items_that_could_not_be_put_back(run, client, proxy):
    hasty = muster.Client(proxy.address, namespace=run, nodes="only-given", deadline=2)
    give_up_after_the_confirm(hasty, client, proxy, "job")
    with pytest.raises(muster.OutcomeUnknownError) as raised, hasty:
        raise KeyError
    assert raised.value.items == ("job",)
    assert isinstance(raised.value.__context__, KeyError)


def test_a_release_that_fails_is_reported_and_hides_no_other_error(run, client, proxy, caplog):
    client.semaphore("lock").init(1)
    hasty = muster.Client(proxy.address, namespace=run, nodes="only-given", deadline=2)
    with pytest.raises(KeyError), hasty, hasty.semaphore("lock").hold(ttl=3600):  # noqa: PT012
        proxy.lose_replies = True
        raise KeyError
    assert "may be lost or still held" in caplog.text


def test_a_lease_that_comes_as_its_client_closes_is_released(run, client, proxy):
    async def close_in_mid_acquire():
        hasty = muster.AsyncClient(proxy.address, namespace=run, nodes="only-given")
        acquire = asyncio.ensure_future(hasty.semaphore("late").acquire())
        await asyncio.to_thread(eventually, lambda: has_waiter(client, "late"))
        proxy.lose_replies = True
        client.semaphore("late").init(1)
        await hasty.aclose()
        with pytest.raises(muster.OutcomeUnknownError):
            await acquire

    asyncio.run(close_in_mid_acquire())
    assert client.semaphore("late").available() == 1


def test_a_closed_client_does_not_deny_a_named_arrival_that_counts(client):
    barrier = client.with_wait_limit(0).object("barrier", "step")
    with pytest.raises(muster.OutcomeUnknownError):
        barrier.wait("await", 2, 0, 0)
    client.close()
    with pytest.raises(muster.OutcomeUnknownError):
        barrier.wait("await", 2, 0, 0)
    with pytest.raises(muster.DidNotHappenError):
        barrier.wait("await", 2, 1, 0)
