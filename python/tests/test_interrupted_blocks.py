"""A signal can end a `with` block before it has released its lease."""

import pytest

LONGER_THAN_A_TERM = 12


def test_a_lease_expires_if_an_interrupt_cuts_the_end_of_its_block_short(client, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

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


@pytest.mark.xfail(strict=True, reason="it looks like a lease that is kept by its number")
def test_a_lease_expires_if_an_interrupt_comes_before_its_block_begins(client, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    lock = client.semaphore("lock")
    lock.init(1)
    monkeypatch.setattr("muster.Delivery.__enter__", interrupt)
    with pytest.raises(KeyboardInterrupt), lock.hold():
        pass
    assert lock.try_acquire(limit=LONGER_THAN_A_TERM + 3) is not None
