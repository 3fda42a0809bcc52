import asyncio

import muster
from muster._engine import renewal
from muster._engine.calls import GeneratedId


def seconds_of_moves(calls_per_second, wait_seconds, seconds):
    """Runs a client that begins each wait as the last one ends."""
    rule, current, moves = renewal.Renewal(), GeneratedId(b""), []
    waiting, wait = current, 0
    for call in range(calls_per_second * seconds):
        if call % (calls_per_second * wait_seconds) == 0:
            waiting.release(wait)
            waiting, wait = current, current.take()
        current.release(current.take())
        if rule.is_due(current, call / calls_per_second):
            moves.append(call // calls_per_second)
            current = GeneratedId(b"")
    return moves


def test_a_fleet_that_began_to_wait_together_moves_over_several_seconds():
    assert {tuple(seconds_of_moves(50, 20, 20)) for _ in range(300)} == {(second,) for second in range(7, 13)}


def test_short_waits_never_move_a_slow_client_and_long_ones_once_in_two_minutes():
    assert seconds_of_moves(500, 4, 80) == []
    assert len(seconds_of_moves(50, 20, 360)) == 3


def test_a_fast_client_moves_once_for_short_waits_and_for_every_long_one(monkeypatch):
    monkeypatch.setattr(renewal, "_MANY_RESULTS", 1000)
    assert seconds_of_moves(4000, 1, 15) == [0]
    assert len(seconds_of_moves(400, 20, 60)) == 3


def test_a_long_wait_moves_the_client_and_still_arrives_once(proxy, run, monkeypatch):
    monkeypatch.setattr(renewal, "_PATIENCE", 0.01)

    async def main():
        async with muster.AsyncClient(proxy.address, nodes="only-given", namespace=run) as client:
            barrier, counter = client.barrier("step", 2), client.counter("c")
            first = asyncio.ensure_future(barrier.wait())
            added = 0
            while proxy.connections < 2:
                added += 1
                assert await counter.add() == added < 100_000
            await asyncio.sleep(0.5)
            assert not first.done()
            assert await asyncio.gather(first, barrier.wait()) == [0, 0]

    asyncio.run(main())
