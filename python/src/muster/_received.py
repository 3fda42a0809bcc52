"""The items that a thread or a task holds, beside which a named client makes no numbered change."""

from __future__ import annotations

from contextvars import ContextVar
from functools import partial
from itertools import count
from time import monotonic
from weakref import ref

from ._engine.leases import HeldLeases, LeaseName
from ._typing import NamedTuple

#: Puts the making of clients and the receiving of items in order.
next_serial = count().__next__


class Receipt:
    is_ended = False

    def __init__(self, queue: str, lease: LeaseName, held: HeldLeases, ttl: float) -> None:
        self.queue = queue
        self.lease = lease
        self.serial = next_serial()
        self._held = ref(held)
        self._ends_at = monotonic() + ttl
        # A callback written in Python, like that of a WeakValueDictionary, would swallow a signal.
        _receipts[lease] = ref(self, partial(_receipts.pop, lease))

    def is_held(self) -> bool:
        held = self._held()
        return not self.is_ended and (monotonic() < self._ends_at or (held is not None and held.is_own(self.lease)))

    def note(self) -> None:
        """The running thread or task holds it, and so do the tasks and `to_thread` calls that it then begins."""
        receipts, sweep_at = _holdings.get(_Holdings({}, 0))
        if len(receipts) >= sweep_at or not receipts:  # One that was inherited empty is not shared with siblings.
            receipts = {name: each for name, each in receipts.copy().items() if each.is_held()}
            _holdings.set(_Holdings(receipts, 2 * len(receipts) + 1))
        receipts[self.lease] = self


class _Holdings(NamedTuple):
    receipts: dict[LeaseName, Receipt]
    sweep_at: int


_holdings: ContextVar[_Holdings] = ContextVar("muster-items")
#: Any thread may end a lease, and not only one that holds its item.
_receipts: dict[LeaseName, ref[Receipt]] = {}


def forget(lease: LeaseName) -> None:
    own = _holdings.get(_Holdings({}, 0)).receipts.pop(lease, None)
    anyones = _receipts.get(lease)
    if receipt := own or (anyones() if anyones else None):
        receipt.is_ended = True


def queue_held_since(serial: int) -> str | None:
    """A client that was made after an item came may be named after it, and its rerun then has the same item."""
    holdings = _holdings.get(None)
    receipts = holdings.receipts.copy().values() if holdings else ()
    return next((each.queue for each in receipts if each.serial > serial and each.is_held()), None)
