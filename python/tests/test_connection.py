"""How a client treats a connection that is slow, old or too much for it."""

import asyncio
import time

import pytest
from scripted_node import reply_to, scripted

import muster
from muster import Status
from muster._wire import frames


def test_an_upload_that_buffers_hide_is_not_begun_again_for_ever(monkeypatch):
    client, node = scripted(monkeypatch, "a:1,b:1,c:1", deadline=75)
    stored = client.value("large").set(bytes(16_000_000))
    quiet_for = 0
    while quiet_for < 11 and not stored.done:  # At 1.5 MB/s.
        copies = len(node.calls)
        node.pass_time(0.5)
        quiet_for = quiet_for + 0.5 if len(node.calls) == copies else 0
    node.reply()
    assert stored.outcome() is None
    assert len(node.calls) == 3


@pytest.mark.parametrize(("size", "tenths"), [(100_000, 3), (200_000, 17)])
def test_only_a_bulk_call_outwaits_a_pause(monkeypatch, size, tenths):
    client, node = scripted(monkeypatch, "a:1,b:1,c:1")
    client.value("large").set(bytes(size))
    for _ in range(tenths):
        node.pass_time(0.1)
    assert len(node.calls) == 1
    for _ in range(4):
        node.pass_time(0.1)
    assert len(node.calls) == 2


def test_a_namespace_look_up_that_is_turned_back_passes_the_calls_that_wait_for_it(monkeypatch):
    client, node = scripted(monkeypatch, namespace="forest")
    added = client.counter("c").add()
    node.reply(status=Status.NOT_SENT)
    assert [b"resolve" in call for _, call in node.calls] == [True, True]
    node.reply(7)
    node.reply(1)
    assert added.outcome() == 1


def test_a_reply_that_may_have_waited_through_a_pause_gives_no_stamp(monkeypatch):
    client, node = scripted(monkeypatch)
    client.counter("before").add()
    node.engine.doubt_connection()
    client.counter("after").add()
    node.reply(1)
    assert len(node.calls) == 1
    node.send(frames.frame(frames.PONG, bytes(2)))
    assert len(node.calls) == 2


def test_an_async_call_after_a_pause_is_not_sent_into_the_connection_that_ended(run, proxy, monkeypatch):
    async def pause_between_calls():
        async with muster.AsyncClient(proxy.address, nodes="only-given", namespace=run) as client:
            await client.queue("jobs").put(bytes(100_000))
            await client.queue("jobs").take()
            time.sleep(0.3)  # The reply to the receipt for that result comes meanwhile.
            proxy.cut()
            monkeypatch.setattr("muster._net.driver.time", lambda: time.time() + 150)
            proxy.sent.clear()
            assert await client.counter("c").add() == 1

    asyncio.run(pause_between_calls())
    hello_end = 4 + int.from_bytes(proxy.sent[:4], "little")
    seen_end = hello_end + 4 + int.from_bytes(proxy.sent[hello_end : hello_end + 4], "little")
    frame_type, _request_id, flags = proxy.sent[seen_end + 4 : seen_end + 7]
    assert (frame_type, flags & frames.RETRY) == (frames.CALL, 0)  # A retry would have to keep its old stamp.


@pytest.mark.parametrize("piece_bytes", [7, 1000])
def test_a_result_that_memory_cannot_hold_fails_only_its_own_call(monkeypatch, piece_bytes):
    def refuse(size):
        raise MemoryError

    client, node = scripted(monkeypatch)
    large, small = client.value("large").wait(), client.counter("small").add()
    monkeypatch.setattr("muster._engine.channel.bytearray", refuse, raising=False)
    replies = reply_to(node.calls[0][0], bytes(5000)) + reply_to(node.calls[1][0], 1)
    for start in range(0, len(replies), piece_bytes):
        node.send(replies[start : start + piece_bytes])
    assert isinstance(large.error, muster.OutcomeUnknownError)
    assert small.outcome() == 1


def test_a_client_that_only_receives_still_shows_that_it_is_there(monkeypatch):
    client, node = scripted(monkeypatch)
    for _ in range(100):
        client.value("job").wait()
    for request_id, _ in node.calls[:90]:
        node.pass_time(0.05)
        node.send(reply_to(request_id, "job"))
    assert node.pings == 4
