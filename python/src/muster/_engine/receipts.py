"""Tells groups that an unnamed client has its results.

A group frees a result when a later call brings it a higher floor, and a worker may never make one. A receipt is such a
call, withdrawn from the start so that it does nothing else.
"""

from __future__ import annotations

from .._wire import frames
from .calls import Call, Calls, GeneratedId
from .request import Options, Request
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

    def takes_answer(self, call: Call) -> bool:
        """Whether the call was a receipt, and so has been dealt with."""
        for receipt in self.owed:
            if receipt.call is call:
                self.owed.remove(receipt)
                self._calls.remove(call)
                return True
        return False

    def note(self, call: Call, result_bytes: int) -> None:
        """One receipt serves for an object's earlier results too."""
        if call.id is None or call.system:
            return
        # All who waited share one copy of these, which is not worth a call from each in every round.
        urgent = result_bytes >= _URGENT_BYTES and not call.is_repeatable()
        added = _Receipt(frames.target_of(call.operation), call.id, call.sequence, urgent)
        unsent = [receipt for receipt in self.owed if receipt.call is None]
        for older in unsent:
            if older.id is added.id and older.sequence < added.sequence and older.target == added.target:
                added.urgent |= older.urgent
                self.owed.remove(older)
        self.owed.append(added)
        if len(self.owed) > _MOST_KEPT:
            self.owed.remove(next(receipt for receipt in self.owed if receipt.call is None))

    def send(self, cluster_time: int, closing: bool, now: float) -> None:
        """Sends those that are due, once the floor has passed their results."""
        for receipt in self.owed:
            under_way = receipt.call is not None and receipt.call.stage != "over"
            if (receipt.urgent or closing) and not under_way and receipt.id.floor > receipt.sequence:
                operation = frames.operation(receipt.target, "receipt", ())
                call = receipt.call = Call("generated", Request("change", Options(), operation))
                call.id, call.sequence, call.nonce, call.stamp = receipt.id, receipt.id.take(), nonce(now), cluster_time
                call.retry = call.withdrawing = True
                self._calls.add(call)
