"""Sees that a client which closes keeps nothing from others, or else says what it may have kept."""

from __future__ import annotations

from .._errors import FIRST_UNKNOWN, MusterError, OutcomeUnknownError, Status
from .._wire.frames import Result
from .abandoned import AbandonedWaits
from .calls import Call, Calls
from .effect import takes
from .timing import NEVER

#: Enough for a failover. After it, an unnamed client's waits lapse by themselves.
_WITHDRAWAL_LIMIT = 2.0


class Closing:
    def __init__(self, calls: Calls, abandoned: AbandonedWaits, deadline: float) -> None:
        self.has_begun = False
        #: Named calls whose callers gave up, and which may still wait in their objects.
        self.left_waiting: dict[object, Call] = {}
        self._calls = calls
        self._abandoned = abandoned
        self._deadline = deadline
        self._giving_back: set[Call] = set()
        self._leftovers: list[str] = []
        self._began_at = NEVER

    def limit(self) -> float:
        """When to stop trying. What is in the client's hands is lost then, so that gets as long as any call."""
        return self._began_at + max(_WITHDRAWAL_LIMIT, self._deadline if self._giving_back else 0)

    def gave_up(self, call: Call) -> None:
        """A call that is being confirmed has had its answer. Only its question may still wait."""
        if call.is_named() and call.question is None and call.may_take():
            self.left_waiting[_place_of(call)] = call

    def begin(self, now: float) -> None:
        """Ends every call but those that could yet take something, which are withdrawn."""
        self.has_begun, self._began_at = True, now
        left = {*self._calls.by_request_id.values(), *self.left_waiting.values()}
        # The last goes first, or its turn for a semaphore's permits could come as those before it leave.
        for call in sorted(left, key=lambda call: -call.request_id):
            if call.stage == "over":
                self._calls.add(call)
            if call.may_take():
                self._calls.withdraw(call)
            else:
                self._calls.remove(call)
        self.give_back()

    def give_back(self) -> None:
        """Returns what came for callers that had given up."""
        if self.has_begun:
            for call in self._abandoned.give_back():
                self._giving_back.add(call)
                self._calls.add(call)

    def answered(self, call: Call, result: Result) -> None:
        in_doubt = result.status >= FIRST_UNKNOWN or result.status in (Status.MALFORMED, Status.DENIED)
        if call.request is not None:
            if self.left_waiting and call.is_named() and not in_doubt:
                self.left_waiting.pop(_place_of(call), None)
        elif not self.has_begun or result.status in (Status.DROPPED, Status.NO_NAMESPACE):
            return
        elif call in self._giving_back:
            self._giving_back.remove(call)
            if result.status:
                self._leftovers.append(_not_given_back(call, result.value))
        elif takes(call.current().operation):
            # What a named call took is in its record, where another run may have found it already.
            if call.is_named() and result.status in (Status.OK, Status.CONFIRM):
                self._leftovers.append(
                    f"{call.describe()} was served after its caller gave up, "
                    "and only a rerun under this name gets what it took"
                )
            elif in_doubt:
                self._leftovers.append(_not_withdrawn(call, result.value))

    def failure(self, why: str) -> MusterError | None:
        """What the closer must be told, once nothing more will be sent."""
        leftovers = list(self._leftovers)
        for call in self._calls.by_request_id.values():
            if call in self._giving_back:
                leftovers.append(_not_given_back(call, why))
            elif call.request is None and call.may_take():
                leftovers.append(_not_withdrawn(call, why))
        if not leftovers:
            return None
        return OutcomeUnknownError(Status.NO_ANSWER, "the client is closed, but " + "; ".join(leftovers))


def _place_of(call: Call) -> object:
    """Equal for all copies of one named call."""
    return call.positions or call.step or call.sequence


def _not_given_back(call: Call, why: str) -> str:
    return f"what it took for a caller that had given up may be lost, as {call.describe()} failed ({why})"


def _not_withdrawn(call: Call, why: str) -> str:
    return f"{call.describe()} could not be withdrawn, and may take or have taken something ({why})"
