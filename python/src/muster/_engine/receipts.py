"""Tells groups that an unnamed client has its results.

A group frees a result when a later call brings it a higher floor, and a worker may never make one. A receipt is such a
call. It also names the results that the floor has yet to pass, since a wait holds that down.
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
#: A floor that holds up no more results than this is about to move on.
_FEW_HELD_UP = 128


class _Receipt:
    call: Call | None = None
    urgent = False
    highest_number = held_bytes = 0

    def __init__(self, target: bytes, client_id: GeneratedId) -> None:
        self.target, self.id = target, client_id
        #: Of the results that the floor may have yet to pass.
        self.numbers: list[int] = []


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
        receipt = self._remove_or_make(frames.target_of(call.operation), call.id)
        self.owed.append(receipt)
        # All who waited share one copy of these, which is not worth a call from each in every round.
        receipt.urgent |= result_bytes >= _URGENT_BYTES and call.result_use != "shared"
        receipt.numbers.append(call.sequence)
        receipt.highest_number = max(receipt.highest_number, call.sequence)
        receipt.held_bytes += result_bytes

    def _remove_or_make(self, target: bytes, client_id: GeneratedId) -> _Receipt:
        for place, receipt in enumerate(self.owed):
            if receipt.call is None and receipt.id is client_id and receipt.target == target:
                return self.owed.pop(place)
        return _Receipt(target, client_id)

    def send(self, closing: bool, now: float) -> None:
        """Sends those that are due."""
        unsent = [receipt for receipt in self.owed if receipt.call is None]
        for place, receipt in enumerate(unsent):
            if receipt.id.floor > receipt.highest_number:
                receipt.numbers.clear()
                receipt.held_bytes = 0
            surplus = place < len(unsent) - _MOST_KEPT
            last_chance = surplus and receipt.held_bytes > 0 and receipt.id.results_held_up() > _FEW_HELD_UP
            if receipt.urgent or closing or receipt.held_bytes >= _URGENT_BYTES or last_chance:
                call = receipt.call = Call(frames.operation(receipt.target, "$receipt", tuple(receipt.numbers)))
                call.id, call.sequence, call.nonce = receipt.id, receipt.id.take(), nonce(now)
                call.may_change_number = False
                self._calls.add(call)
            elif surplus:
                self.owed.remove(receipt)
