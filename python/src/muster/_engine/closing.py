"""Sees that a client which closes keeps nothing from others, or else says what it may have kept."""

from __future__ import annotations

from .._errors import MusterError, OutcomeUnknownError, Status
from .._wire import frames
from .calls import Call, Calls
from .ledger import Ledger
from .outcomes import NAMESPACE_IS_GONE
from .request import Options, Request
from .timing import NEVER

#: Enough for a failover. What a named client's call has taken is kept for its rerun.
_WITHDRAWAL_LIMIT = 2.0


class Closing:
    """Empties the ledger. Its steps can be repeated, and its report is read from what is left."""

    def __init__(self, calls: Calls, ledger: Ledger, deadline: float) -> None:
        self.has_begun = False
        self._calls = calls
        self._ledger = ledger
        self._deadline = deadline
        self._began_at = NEVER
        self._may_lose_something = False

    def limit(self) -> float:
        """When to stop trying. What an unnamed call has taken is lost then, so that gets as long as any call."""
        return self._began_at + max(_WITHDRAWAL_LIMIT, self._deadline if self._may_lose_something else 0)

    def begin(self, now: float) -> None:
        self._began_at = now
        self.has_begun = True

    def withdraw_all(self) -> None:
        """Ends every call but those that could yet take something, which are withdrawn."""
        for call in self._ledger.calls():
            if call.is_named() and call.result_is_unknown and not call.withdrawing:  # It may still be waiting.
                call.result = None
        unanswered = (call for call in self._ledger.calls() if call.result is None and not call.has_unconfirmed_lease)
        # The last goes first, or its turn for a semaphore's permits could come as those before it leave.
        for call in sorted({*self._calls.by_request_id.values(), *unanswered}, key=lambda call: -call.request_id):
            if call.stage == "over":
                self._calls.add(call)
            if call.result is None and call.may_take():
                self._may_lose_something |= not call.is_named()
                call.is_ending |= call.is_deployed_wait()  # A withdrawal would only join it.
                self._calls.withdraw(call)
            else:
                self._calls.remove(call)

    def give_back(self) -> None:
        """Returns what came for unnamed callers that had given up.

        What a named call took is in its record, where another run may have found it already.
        """
        for call in self._ledger.calls():
            if call.may_hold() and call.has_taken() and call.place() is None and not call.is_deployed_wait():
                self._may_lose_something = True
                undo = call.undo = call.undo or _undoing(call)
                if undo.result is None and undo.stage == "over":
                    self._calls.add(undo)

    def failure(self, why: str) -> MusterError | None:
        """What the closer must be told, once nothing more will be sent."""
        leftovers, items = [], []
        for call in filter(Call.may_hold, self._ledger.calls()):
            if not call.has_taken():
                cause = why if call.result is None else call.result.value
                leftovers.append(
                    f"{call.describe()} could not be withdrawn, and may take or have taken something ({cause})"
                )
            elif call.place() is not None:
                leftovers.append(
                    f"{call.describe()} was served after its caller gave up, and only a rerun under this name gets "
                    "what it took"
                )
            elif call.is_deployed_wait():
                leftovers.append(f"{call.describe()} was served after its caller gave up, and cannot be undone")
                items += [] if call.result is None or call.result.value is None else [call.result.value]
            elif (undo := call.undo or _undoing(call)).result is None or _is_refused(undo.result.status):
                cause = why if undo.result is None else undo.result.value
                leftovers.append(
                    f"what it took for a caller that had given up may be lost, as {undo.describe()} failed ({cause})"
                )
                if call.effect != "acquire" and call.result is not None:
                    items.append(call.result.value)
        if not leftovers:
            return None
        error = OutcomeUnknownError(Status.NO_ANSWER, "the client is closed, but " + "; ".join(leftovers))
        error.items = tuple(items)
        return error


def _is_refused(status: Status) -> bool:
    return status is not Status.OK and status not in NAMESPACE_IS_GONE


def _undoing(call: Call) -> Call:
    assert call.result is not None
    method = "release" if call.effect == "acquire" else "put"
    operation = frames.operation(frames.target_of(call.operation), method, (call.result.value,))
    return Call("generated", Request("change", Options(), operation))
