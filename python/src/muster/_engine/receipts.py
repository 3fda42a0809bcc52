"""Tells groups that an unnamed client has its results.

A group frees a result when a later call brings it a higher floor, and a worker may never make one. A receipt is such a
call, and does nothing else.
"""

from __future__ import annotations

from .._wire import frames
from .calls import Call, Calls, GeneratedId
from .timing import nonce

#: A smaller result takes little more than the floor that must stay.
LEAST_BYTES = 256
#: From this size, a receipt is sent at once, since the worker may vanish. Others wait until the client closes.
_URGENT_BYTES = 16 << 10
_MOST_KEPT = 16


class _Receipt:
    call: Call | None = None

    def __init__(self, target: bytes, client_id: GeneratedId, sequence: int, urgent: bool) -> None:
        self.target, self.id, self.sequence, self.urgent = target, client_id, sequence, urgent


class Receipts:
    def __init__(self, calls: Calls) -> None:
        self._calls = calls
        #: Oldest first.
        self.owed: list[_Receipt] = []

    def answered(self, call: Call) -> None:
        self.owed = [receipt for receipt in self.owed if receipt.call is not call]

    def note(self, call: Call, result_bytes: int) -> None:
        """One receipt serves for an object's earlier results too."""
        if call.id is None or call.system or call.result_use == "not kept":
            return
        # All who waited share one copy of these, which is not worth a call from each in every round.
        urgent = result_bytes >= _URGENT_BYTES and call.result_use != "shared"
        added = _Receipt(frames.target_of(call.operation), call.id, call.sequence, urgent)
        unsent = [receipt for receipt in self.owed if receipt.call is None]
        for older in unsent:
            if older.id is added.id and older.sequence < added.sequence and older.target == added.target:
                added.urgent |= older.urgent
                self.owed.remove(older)
        self.owed.append(added)
        if len(self.owed) > _MOST_KEPT:
            self.owed.remove(next(receipt for receipt in self.owed if receipt.call is None))

    def send(self, closing: bool, now: float) -> None:
        """Sends those that are due, once the floor has passed their results."""
        for receipt in self.owed:
            if (receipt.urgent or closing) and receipt.call is None and receipt.id.floor > receipt.sequence:
                call = receipt.call = Call(frames.operation(receipt.target, "$receipt", ()))
                call.id, call.sequence, call.nonce = receipt.id, receipt.id.take(), nonce(now)
                call.may_change_number = False
                self._calls.add(call)
