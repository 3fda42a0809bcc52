"""Runs the procedures that carry out requests, each of which may make several calls and outlive its caller."""

from __future__ import annotations

from collections import deque
from collections.abc import Generator

from .._errors import DidNotHappenError, MisuseError, MusterError, OutcomeUnknownError, Status
from .._typing import TYPE_CHECKING, Any, NamedTuple, TypeVar
from .._wire.frames import Result
from . import outcomes
from .calls import Call, Calls
from .lease_keys import LeaseKeys
from .request import Request
from .timing import NEVER

T = TypeVar("T")

_USUAL_DEADLINE = 30.0
#: A named client's loop takes such a set for done, as its earlier run did.
_DONE_AND_DELETED = Result(
    Status.DELETED, "the tasks were done and then deleted, and cannot be begun again under this name in this namespace"
)

if TYPE_CHECKING:
    #: It yields whenever it must wait, and looks again each time that it is woken.
    Course = Generator[None, None, T]
else:
    Course = Generator


class RequestFailedError(Exception):
    """Ends a procedure's work with the error for its caller. No signal handler's exception can be taken for it."""

    def __init__(self, error: Exception) -> None:
        self.error = error


def misuse(message: str) -> RequestFailedError:
    return RequestFailedError(MisuseError(message))


class Debt(NamedTuple):
    """The latest call for something that its caller has left to the client, and any item that is at stake."""

    call: Call
    what: str
    items: tuple[object, ...] = ()


class Procedure:
    """Does one request's `work`, and then a `wind_up`, however the work ended.

    A signal handler's exception may come between any two statements. Each procedure then begins its work or its wind-up
    again, so it must keep in a field each call that may not be made twice, before it sends that.
    """

    #: Whether its caller will never see the request's outcome, even if it has one.
    is_abandoned = False
    is_winding_up = False
    is_for_named_loop = False
    wakes_at = NEVER
    course: Course[None] | None = None

    def __init__(self, request: Request[Any], procedures: Procedures) -> None:
        self.request = request
        self.procedures = procedures
        #: Those that have no answer yet. They end with it.
        self.calls: dict[Call, None] = {}

    def work(self) -> Course[Any]:
        """Returns the request's value."""
        raise NotImplementedError

    def wind_up(self) -> Course[None] | None:
        """Runs once more if the caller gives up after that."""
        return None

    def before_waiting(self) -> None:
        """For what must go on whatever it is waiting for."""

    def may_have_happened(self) -> bool:
        return any(map(Call.may_have_happened, self.calls))

    def may_remove_item(self) -> bool:
        """Whether an item is lost if neither its caller nor its wind-up sees to it."""
        return False

    def has_caller(self) -> bool:
        return not (self.request.done or self.is_abandoned)

    def unanswered(self, why: str) -> MusterError:
        """What its caller is told if the work is cut off now."""
        if self.may_have_happened():
            return OutcomeUnknownError(Status.NO_ANSWER, f"the outcome of {self.request.describe()} is unknown: {why}")
        return DidNotHappenError(Status.NOT_SENT, f"{self.request.describe()} did not happen: {why}")

    def send(self, call: Call) -> None:
        """Does nothing to a call that is under way or has ended."""
        if call.result is None and call.stage == "out":
            self.calls[call] = None
            call.owner = self
            self.procedures.calls.add(call)

    def make(self, call: Call) -> Course[Result]:
        self.send(call)
        while call.result is None:
            yield
        return call.result

    def drop(self, call: Call) -> None:
        self.procedures.calls.drop(call)
        self.calls.pop(call, None)
        call.owner = None

    def drop_all(self) -> None:
        for call in list(self.calls):
            self.drop(call)

    def value_of(self, call: Call) -> Any:
        """Takes a call that has ended, and fails the request if that failed."""
        assert call.result is not None
        if call.result.status:
            if self.is_for_named_loop and call.result == _DONE_AND_DELETED:
                return None if self.request.describe().endswith((" claim", " finish")) else False
            raise RequestFailedError(outcomes.failure(self.request, call.result, call.retry))
        return call.result.value

    def is_before(self, time: float) -> bool:
        """If so, it is woken then."""
        if self.procedures.now >= time:
            return False
        self.wakes_at = min(self.wakes_at, time)
        self.procedures.due = min(self.procedures.due, time)
        return True

    def whole_course(self) -> Course[None]:
        request = self.request
        if not (request.done or self.is_abandoned):
            try:
                request.finish((yield from self.work()), None)
            except RequestFailedError as failed:
                request.finish(None, failed.error)
            self.procedures.finished.append(request)
        self.is_winding_up = True
        yield from self.wind_up() or ()


class Procedures:
    """The procedures that have yet to end. Events only mark them, and `run` lets them go on, one at a time."""

    def __init__(self, calls: Calls, chosen_deadline: float | None) -> None:
        self.calls = calls
        self.lease_keys = LeaseKeys()
        self.default_deadline = chosen_deadline or _USUAL_DEADLINE
        self._is_patient = chosen_deadline is None
        self.live: dict[Procedure, None] = {}
        self.woken: deque[Procedure] = deque()
        #: Requests whose callers have yet to be woken.
        self.finished: list[Request[Any]] = []
        #: What the closer would have to be told of, such as items and permits that are neither free nor with a caller.
        self.owed: dict[Any, Debt] = {}
        self.now = 0.0
        #: No deadline or pause ends before this. One bound for all procedures saves each a timer.
        self.due = NEVER
        #: A deadline that the user did not choose is put off until then.
        self._patient_until = -NEVER
        self.is_closing = False

    def begin(self, procedure: Procedure) -> None:
        request, options = procedure.request, procedure.request.options
        if options.wait_limit is not None:
            request.wait_limit_at = self.now + options.wait_limit
        if options.deadline is not None:
            request.deadline = self.now + options.deadline
        elif request.kind != "wait" or options.wait_limit is not None:
            request.deadline = self.now + request.longest_wait() + self.default_deadline
        if request.deadline < self.due:
            self.due = request.deadline
        request.procedure = procedure
        self._restart(procedure)

    def run(self, now: float) -> None:
        self.now = now
        woken = self.woken
        while woken:
            procedure = woken.popleft()
            if procedure.course is not None:
                procedure.wakes_at = NEVER
                if next(procedure.course, True):
                    self._end(procedure)
                else:
                    procedure.before_waiting()

    def answered(self, call: Call) -> None:
        self.woken.append(call.owner)
        del call.owner.calls[call]
        call.owner = None

    def line_has_moved(self, now: float) -> None:
        """Calls are slow but getting through, so only a deadline that the user chose ends those that are queued."""
        if self._is_patient:
            self._patient_until = now + _USUAL_DEADLINE

    def review(self, now: float) -> list[Procedure]:
        """Wakes those whose pause is over, and returns those whose deadline has passed."""
        overdue = []
        self.due = NEVER
        for procedure in self.live:
            request = procedure.request
            deadline = request.deadline if procedure.has_caller() else NEVER
            if deadline < self._patient_until and request.options.deadline is None:
                deadline = self._patient_until
            if now >= deadline:
                overdue.append(procedure)
                continue
            if now >= procedure.wakes_at:
                procedure.wakes_at = NEVER
                self.woken.append(procedure)
            self.due = min(self.due, deadline, procedure.wakes_at)
        return overdue

    def with_callers(self) -> list[Procedure]:
        """After they have made use of the answers that have come."""
        self.run(self.now)
        return list(filter(Procedure.has_caller, self.live))

    def fail(self, procedure: Procedure, error: MusterError) -> None:
        if procedure.has_caller():
            procedure.request.finish(None, error)
            self.finished.append(procedure.request)
            self._restart(procedure)

    def abandon(self, request: Request[Any]) -> None:
        procedure: Procedure | None = request.procedure
        if procedure is not None and not procedure.is_abandoned:
            procedure.request = request
            self.live[procedure] = None
            procedure.is_abandoned = procedure.is_winding_up = True
            self._restart(procedure)

    def reopen(self, request: Request[Any]) -> None:
        """Has the procedure go over its work again, since the outcome has grown old before its caller came for it."""
        request.procedure.request = request
        request.done = request.procedure.is_winding_up = False
        self.due = min(self.due, request.deadline)
        self._restart(request.procedure)

    def start_over(self, requests: list[Request[Any]]) -> None:
        """An exception has cut a turn short. Takes the callers' requests. May itself be cut short, and be repeated."""
        self.calls.clear()
        self.woken.clear()
        self.due = -NEVER
        for request in requests:
            procedure: Procedure | None = request.procedure
            if (procedure and procedure.is_abandoned) or not (request.done or procedure in self.live):
                request.finish(None, OutcomeUnknownError(Status.NO_ANSWER, "the client was interrupted"))
        self.finished[:] = [request for request in requests if request.done]
        for procedure in self.live:
            for call in list(procedure.calls):
                call.detach()
                procedure.send(call) if call.result is None else procedure.drop(call)
            self._restart(procedure)

    def end_all(self) -> None:
        for procedure in list(self.live):
            self._stop(procedure)
            self._end(procedure)

    def _restart(self, procedure: Procedure) -> None:
        self._stop(procedure)
        self.live[procedure] = None
        procedure.course = procedure.whole_course()
        self.woken.append(procedure)

    def _stop(self, procedure: Procedure) -> None:
        """Left to its finalizer, a generator would swallow a signal's exception."""
        if procedure.course is not None:
            procedure.course.close()

    def _end(self, procedure: Procedure) -> None:
        if procedure.calls:
            procedure.drop_all()
        procedure.course = None
        del self.live[procedure]
        del procedure.request  # Or their cycle would leave large arguments and results to the collector.
