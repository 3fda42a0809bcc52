"""Ties requests to calls: which call a request makes or resumes, and what its caller is told when it ends."""

from __future__ import annotations

from collections import deque

from .._errors import FIRST_UNKNOWN, ChainBrokenError, DidNotHappenError, MusterError, OutcomeUnknownError, Status
from .._typing import Any
from .._wire.frames import Result
from .calls import Call, Calls, Identity
from .program import ProgramOrder
from .request import WAITS, Request
from .settings import Settings
from .timing import NEVER

# A relay can make these refusals by itself, without seeing the call's record.
_RELAYS_REFUSALS = (Status.MALFORMED, Status.DENIED)


class Ledger:
    def __init__(self, settings: Settings, calls: Calls) -> None:
        self.program = ProgramOrder(settings.client_name)
        #: Requests whose callers have yet to be woken.
        self.finished: list[Request[Any]] = []
        #: Waits whose callers gave up, by operation. Their arrivals still count, so an equal request takes one over.
        self.abandoned: dict[bytes, deque[Call]] = {}
        self._default_deadline = settings.deadline
        self._calls = calls

    def begin(self, request: Request[Any], now: float) -> None:
        try:
            identity = self._identity_of(request)
            call = self._take_abandoned(request) if identity == "generated" and request.kind in WAITS else None
            call = call or self._start(request, identity, now)
        except (DidNotHappenError, RuntimeError, ValueError) as error:
            self.finish(request, None, error)
            return
        request.call = call
        request.earlier_results = call.earlier_results
        if call.result is not None:
            self._deliver(request, call, call.result)
            return
        call.request = request
        request.deadline = self._deadline_of(request, now)
        self._calls.due_by(request.deadline)

    def answered(self, call: Call, result: Result) -> None:
        if call.chain and not result.status and len(call.earlier_results) + 1 < len(call.chain):
            call.earlier_results.append(result.value)
            return
        request, call.request = call.request, None
        call.result = result
        if request is not None:
            self._deliver(request, call, result)
        elif result.status is Status.WAIT_LIMIT:
            self._forget_abandoned(call)
        if call.identity == "program order" and _uses_up_number(result.status):
            self.program.recorded(call, result.status)
        else:
            self._end_unrecorded(call, None if result.status else result.value)
        self._calls.remove(call)

    def give_up(self, request: Request[Any]) -> None:
        """The caller will never see the request's outcome, even if it has one: so an equal request must get it."""
        call, request.call = request.call, None
        if call is None:
            return
        resumable = call.identity == "generated" and call.kind in WAITS
        if call.result is None:
            call.request = None
            if resumable and call.may_have_happened():
                self._abandon(call)
            else:
                self._end_unrecorded(call, None)
                self._calls.remove(call)
        elif call.identity == "program order":
            self.program.must_repeat(call)
        elif resumable and call.result.status is not Status.WAIT_LIMIT:
            self._abandon(call)

    def fail(self, request: Request[Any], why: str) -> None:
        """An earlier run of a named client may have made a call that this run never sent."""
        call = request.call
        assert call is not None
        what = "connecting" if call.kind == "ready" else call.describe()
        error: MusterError
        if call.identity in ("program order", "explicit") or call.may_have_happened():
            error = OutcomeUnknownError(Status.NO_ANSWER, f"the outcome of {what} is unknown: {why}")
        else:
            error = DidNotHappenError(Status.NOT_SENT, f"{what} did not happen: {why}")
        self.give_up(request)
        self.finish(request, None, error)

    def unfinished(self) -> list[Request[Any]]:
        return [call.request for call in self._calls.by_request_id.values() if call.request is not None]

    def finish(self, request: Request[Any], value: Any, error: Exception | None) -> None:
        request.finish(value, error)
        self.finished.append(request)

    def _deliver(self, request: Request[Any], call: Call, result: Result) -> None:
        status, value = result
        if not status:
            self.finish(request, value, None)
        elif status >= FIRST_UNKNOWN:
            self.finish(request, None, OutcomeUnknownError(status, value))
        elif status in _RELAYS_REFUSALS and call.retry:
            message = f"{value}; an earlier copy of the call may have got through"
            self.finish(request, None, OutcomeUnknownError(status, message))
        elif call.earlier_results:
            self.finish(request, None, ChainBrokenError(status, value, len(call.earlier_results)))
        else:
            self.finish(request, None, DidNotHappenError(status, value))

    def _start(self, request: Request[Any], identity: Identity, now: float) -> Call:
        if request.kind == "checkpoint":
            call = self.program.checkpoint(request)
        elif request.kind == "resume":
            call = self.program.resume(request)
        else:
            call = self.program.number(request) if identity == "program order" else Call(identity, request)
        limit = request.options.wait_limit
        call.wait_limit_at = NEVER if limit is None else now + limit
        call.result = None
        self._calls.add(call)
        return call

    def _identity_of(self, request: Request[Any]) -> Identity:
        if request.kind in ("unrecorded", "ready"):
            return "none"
        if request.chain:
            self.program.check_chain(request.chain)
        if request.options.step is not None or request.options.sequence:
            self.program.require_name("a step key or a sequence number")
            return "explicit"
        # The system's objects are outside every namespace, where a named client's records would never be freed.
        if self.program.name is not None and not request.system:
            return "program order"
        return "none" if request.kind == "read" else "generated"

    def _deadline_of(self, request: Request[Any], now: float) -> float:
        options = request.options
        if options.deadline is not None:
            return now + options.deadline
        if options.wait_limit is not None:
            return now + options.wait_limit + self._default_deadline
        return NEVER if request.kind == "wait" else now + self._default_deadline

    def _end_unrecorded(self, call: Call, value: Any) -> None:
        if call.identity == "program order":
            self.program.not_recorded(call)
        elif call.kind == "resume":
            self.program.resumed(value)

    def _abandon(self, call: Call) -> None:
        self.abandoned.setdefault(call.operation, deque()).append(call)

    def _take_abandoned(self, request: Request[Any]) -> Call | None:
        waits = self.abandoned.get(request.operation)
        if waits is None:
            return None
        call = waits[0]
        self._forget_abandoned(call)
        return call

    def _forget_abandoned(self, call: Call) -> None:
        waits = self.abandoned[call.operation]
        waits.remove(call)
        if not waits:
            del self.abandoned[call.operation]


def _uses_up_number(status: Status) -> bool:
    return status < FIRST_UNKNOWN and status not in (Status.MALFORMED, Status.DENIED, Status.CONFLICT)
