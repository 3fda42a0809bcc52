"""What a client must still do for callers that have gone, and tells its closer if it cannot."""

from __future__ import annotations

from .._errors import MusterError, OutcomeUnknownError, Status
from .._typing import Any
from .._wire import frames
from .calls import Call
from .outcomes import NAMESPACE_IS_GONE
from .procedures import Course, Debt, Procedure

#: After these, nothing is left of the lease or the set that a call was to end.
ENDED = (Status.OK, Status.LEASE_LOST, Status.DELETED, Status.WRONG_TYPE, *NAMESPACE_IS_GONE)


class Debtor(Procedure):
    """Its wind-up needs turns, even while its client has no caller."""

    def insist(self, call: Call, owed_for: object = None, what: str = "") -> Course[None]:
        """Goes on until a call that is harmless to repeat has been answered. Closing waits for one that is owed."""
        while True:
            if owed_for is not None:
                self.procedures.owed[owed_for] = Debt(call, what)
            status = (yield from self.make(call)).status
            if status is not Status.EXPIRED:
                break
            call = Call(call.operation)
        if status in ENDED:
            self.procedures.owed.pop(owed_for, None)


class Errand(Debtor):
    """A call that another connection could not make in time."""

    is_abandoned = True

    def wind_up(self) -> Course[None]:
        return self.insist(Call(self.request.operation), self.request.operation)


def report_of(owed: dict[Any, Debt], why: str) -> MusterError | None:
    """What the closer must be told, once nothing more will be sent."""
    if not owed:
        return None
    failures = (
        f"{frames.describe(call.operation)}{what and ', '}{what} ({_failure_of(call) or why})"
        for call, what, _ in owed.values()
    )
    error = OutcomeUnknownError(
        Status.NO_ANSWER,
        "the client is closed, but what it got for callers who had given up may be lost or still held. Any items are "
        f"in this error's `items`. These calls failed: {'; '.join(failures)}",
    )
    error.items = tuple(item for debt in owed.values() for item in debt.items)
    return error


def _failure_of(call: Call) -> str | None:
    if call.result is None:
        return None
    return str(call.result.value) if call.result.status else "its caller had gone"
