"""A signal can end a `with` block before it has released its lease."""

import asyncio

import pytest

import muster

LONGER_THAN_A_TERM = 12


def interrupt(*_):
    raise KeyboardInterrupt


def test_a_lease_expires_if_an_interrupt_cuts_the_end_of_its_block_short(client, monkeypatch):
    lock = client.semaphore("lock")
    lock.init(3)
    with lock.hold():
        without_block = lock.hold()
        assert hasattr(without_block, "__exit__")
        without_block.__enter__()
        with monkeypatch.context() as patch:
            patch.setattr(type(without_block), "_is_own", interrupt)
            with pytest.raises(KeyboardInterrupt), lock.hold():
                pass
        assert lock.try_acquire(limit=3 * LONGER_THAN_A_TERM) is not None
        assert lock.release(without_block.lease)


def test_a_lease_expires_if_an_interrupt_comes_before_its_block_begins(client, monkeypatch):
    lock = client.semaphore("lock")
    lock.init(1)
    monkeypatch.setattr("muster.Delivery.__enter__", interrupt)
    with pytest.raises(KeyboardInterrupt), lock.hold():
        pass
    assert lock.try_acquire(limit=LONGER_THAN_A_TERM + 3) is not None


def test_a_lease_expires_if_its_delivery_is_dropped_unread_or_its_async_block_is_cut_short(run, monkeypatch):
    async def work():
        async with muster.AsyncClient(namespace=run) as client:
            lock = client.semaphore("lock")
            await lock.init(4)
            kept = (await lock.hold()).lease
            await lock.hold()
            monkeypatch.setattr(muster.Delivery, "_is_own", interrupt)
            with pytest.raises(KeyboardInterrupt):
                async with lock.hold(), await lock.hold():
                    pass
            assert await lock.try_acquire(3, limit=3 * LONGER_THAN_A_TERM) is not None
            assert await lock.release(kept)

    asyncio.run(work())
