"""Ties requests to calls: which call a request makes or resumes, and what its caller is told when it ends."""

from __future__ import annotations

from .._errors import FIRST_UNKNOWN, ChainBrokenError, DidNotHappenError, MusterError, OutcomeUnknownError, Status
from .._typing import Any, cast
from .._wire.frames import Result
from . import confirmation
from .calls import Call, Calls
from .closing import Closing
from .effect import ON_LEASE
from .ledger import Ledger
from .program import ProgramOrder
from .request import WAITS, Identity, Request
from .settings import Settings
from .timing import NEVER

USUAL_DEADLINE = 30.0
# A relay can make these refusals by itself, without seeing the call's record.
_RELAYS_REFUSALS = (Status.MALFORMED, Status.DENIED)
_NOT_THE_OBJECTS_ANSWER = (*_RELAYS_REFUSALS, Status.FULL, Status.NO_NAMESPACE)
_INTERRUPTED = "the client was interrupted"


class RequestTracker:
    def __init__(self, settings: Settings, calls: Calls) -> None:
        self.program = ProgramOrder(settings.client_name)
        #: Requests whose callers have yet to be woken.
        self.finished: list[Request[Any]] = []
        self.ledger = Ledger()
        #: Whether a caller has been left without the outcome of a named call, which it may repeat to find out.
        self.left_in_doubt = False
        self._default_deadline = USUAL_DEADLINE if settings.deadline is None else settings.deadline
        self._calls = calls
        self.closing = Closing(calls, self.ledger, self._default_deadline)

    def begin(self, request: Request[Any], now: float) -> None:
        if request.options.wait_limit is not None:
            request.wait_limit_at = now + request.options.wait_limit
        try:
            identity = self._identity_of(request)
            call = self._resume(request) if identity == "generated" and request.kind in WAITS else None
            call = call or self._start(request, identity)
        except (MusterError, RuntimeError, ValueError) as error:
            self.finish(request, None, error)
            return
        request.progress = call.progress
        request.deadline = self._deadline_of(request, now)
        call.request = request
        request.call = call
        self.ledger.remove(call)
        self._calls.due_by(request.deadline)
        if call.result is not None:
            self._calls.add(call)
            self.answered(call, call.result)

    def start_over(self, requests: list[Request[Any]]) -> None:
        """Makes the calls again from the ledger and the requests, after an exception that left any step undone.

        Where the two disagree on who owns a call, the ledger does. Only the place in a program cannot be recovered.
        """
        kept = set(self.ledger.calls())
        for call in kept:
            call.request = call.question = call.confirms = None
            call.detach()
            if call.undo is not None:
                call.undo.detach()
        owned = []
        for request in requests:
            if request.call in kept or not (request.done or request.call):
                request.finish(None, OutcomeUnknownError(Status.NO_ANSWER, _INTERRUPTED))
                request.call = None
            elif isinstance(request.call, Call):
                request.call.detach()
                request.call.request = None if request.done else request
                owned += [] if request.done else [request.call]
        for call in sorted([*kept, *owned], key=lambda call: call.request_id):
            if call.request is not None or (call.result is None and not call.is_named()):
                self._calls.add(call)
                if call.asked_for is not None:
                    self._discard(call)
        for call in owned:
            if call.question is not None:
                call.question.detach()
                if call.question.result is None:
                    self._calls.add(call.question)
                self._drop_question(call)
            call.followers = []
            if call.identity == "program order" or call.kind == "resume":
                self.fail(cast("Request[Any]", call.request), _INTERRUPTED)
            elif call.result is not None:
                self.answered(call, call.result)
        self.program.lose_place()
        self.finished[:] = [request for request in requests if request.done]

    def refuse(self, request: Request[Any], status: Status, message: str) -> None:
        """Answers a request to a client that has ended. It may be the repeat of a call that did happen."""
        repeats_wait = request.kind in WAITS and self.ledger.is_in_doubt(request.operation)
        if repeats_wait or (self.left_in_doubt and request.kind != "ready"):
            message += ", and an earlier copy of this call may have got through"
            self.finish(request, None, OutcomeUnknownError(status, message))
        else:
            self.finish(request, None, DidNotHappenError(status, message))

    def answered(self, call: Call, result: Result) -> None:
        if call.withdrawing:
            self._withdrawal_answered(call, result)
        elif result.status and call.is_named() and self._must_ask_again(call, result):
            if result.status is Status.WITHDRAWN:
                call.nonce = b""  # Its copies so far are bound by a withdrawal.
            self._calls.hold(call)
            self._calls.release(call)
        elif call.confirms is not None:
            self._confirmed(call, *call.confirms, result)
        elif result.status is Status.CONFLICT and call.identity == "generated" and not call.restarted:
            self._restart(call)  # A clone of this process has used the number.
            call.restarted = True
        elif result.status is Status.DELETED and call.outlived_delete and call.request is not None:
            self._restart(call)  # A caller that has deleted an object means its next wait for the new one.
        elif result.status is Status.WAIT_LIMIT and call.request is not None and _waits_on(call, call.request):
            self._wait_again(call, call.request, result)
        elif call.request is not None and confirmation.is_needed(call, result):
            if call.is_named():
                call.has_unconfirmed_lease |= call.retry and call.current().effect == "acquire"
            else:
                call.result = result
            self._calls.hold(call)
            question = confirmation.question(call, result)
            question.confirms, question.asked_for = (call, result), call.place()
            call.question = question
            self._calls.add(question)
        else:
            self._settle(call, result)

    def give_up(self, request: Request[Any]) -> None:
        """The caller will never see the request's outcome, even if it has one: so an equal request must get it."""
        call = request.call
        if not isinstance(call, Call):
            return
        self.left_in_doubt |= call.is_named()
        if call.effect == "named arrival" and call.may_have_happened():
            self.ledger.doubt(call)
        is_replayed = call.is_named() and call.question is not None and not call.has_taken()
        self._drop_question(call)
        if not is_replayed:  # Otherwise what it took is an earlier run's.
            self.ledger.keep(call)
        request.call = None
        call.request = None
        if call.stage == "over":
            if call.identity == "program order":
                self.program.must_repeat(call)
        elif call.result is not None or not (call.withdrawing or (call.can_be_resumed() and call.may_have_happened())):
            self._end(call, None)

    def take_back(self, request: Request[Any], why: str) -> None:
        """For a caller that may never come for what its request holds, but may also come late."""
        if isinstance(request.call, Call) and request.call.may_hold():
            self.fail(request, why)

    def fail(self, request: Request[Any], why: str) -> None:
        """An earlier run of a named client may have made a call that this run never sent."""
        call = request.call
        if not isinstance(call, Call):  # It has failed with a call that it follows.
            return
        what = "connecting" if call.kind == "ready" else call.describe()
        error: MusterError
        if call.is_named() or call.may_have_happened() or self._repeats_arrival(call):
            error = OutcomeUnknownError(Status.NO_ANSWER, f"the outcome of {what} is unknown: {why}")
        else:
            error = DidNotHappenError(Status.NOT_SENT, f"{what} did not happen: {why}")
        self.give_up(request)
        self.finish(request, None, error)

    def close(self) -> None:
        """Ends every call but those that could yet take something, which are withdrawn."""
        for call in list(self._calls.by_request_id.values()):
            if call.request is not None and (call.question is not None or not call.may_take()):
                self.fail(call.request, "the client was closed")
        self.closing.withdraw_all()

    def unfinished(self) -> list[Request[Any]]:
        return [call.request for call in self._calls.by_request_id.values() if call.request is not None]

    def finish(self, request: Request[Any], value: Any, error: Exception | None) -> None:
        request.finish(value, error)
        self.finished.append(request)

    def _must_ask_again(self, call: Call, result: Result) -> bool:
        """Another run may have withdrawn the call as it closed.

        And an earlier copy's `reacquire` must have ended before the next begins, or it could take the lease again after
        the caller has released it.
        """
        if result.status is Status.CONFIRM:
            return self.ledger.is_withdrawing_question_of(call)
        return result.status is Status.WITHDRAWN

    def _withdrawal_answered(self, call: Call, result: Result) -> None:
        """The result may be the call's own, if that came first. A named call's withdrawal does not bind a rerun."""
        call.in_doubt |= call.is_named() and result.status is Status.WITHDRAWN
        if call.request is not None and confirmation.is_needed(call, result):
            self.fail(call.request, "the client was closed")  # Its caller gets no lease, so closing must see to that.
        self._settle(call, result)

    def _repeats_arrival(self, call: Call) -> bool:
        return call.effect == "named arrival" and self.ledger.is_in_doubt(call.operation)

    def _drop_question(self, call: Call) -> None:
        question = call.question
        if question is not None:
            self.ledger.keep(question)
            call.question = question.confirms = None
            if question.stage != "over":
                self._discard(question)

    def _discard(self, call: Call) -> None:
        """Nobody wants this call of a generated id any more, so it must not be left waiting in its object."""
        if call.may_take() or (call.may_have_happened() and call.effect == "watch"):
            self._calls.withdraw(call)
        else:
            self._calls.remove(call)

    def _confirmed(self, question: Call, call: Call, old: Result, answer: Result) -> None:
        question.result = answer
        self._calls.remove(question)
        result = confirmation.verdict(call, old, answer)
        if result is None:
            call.question = None
            self._restart(call)
        elif (request := call.request) is not None and confirmation.leaves_lease_in_doubt(call, result):
            self.give_up(request)  # As at a deadline, the lease is kept for the caller's repeat, or for closing.
            self.finish(request, None, OutcomeUnknownError(result.status, result.value))
        else:
            call.has_unconfirmed_lease &= bool(result.status) and bool(call.links)
            self._settle(call, result)
            call.question = None
            self._calls.release(call)

    def _wait_again(self, call: Call, request: Request[Any], result: Result) -> None:
        """A named client's call keeps its recorded outcome, so the rest of the request moves on to new positions."""
        if call.identity == "generated":
            self._restart(call)
            return
        call.result = result
        request.call = call.request = None
        self._end(call, result)
        self.program.diverged(call.operation)
        try:
            following = self._start(request, "program order")
        except (DidNotHappenError, RuntimeError):
            self.finish(request, None, _failure(call, result))
        else:
            request.call, following.request = following, request

    def _restart(self, call: Call) -> None:
        if call.request is not None:
            call.wait_limit_at = call.request.wait_limit_at
        self._calls.restart(call)

    def _settle(self, call: Call, result: Result) -> None:
        if not result.status and call.progress is not None and call.progress.advance(result.value):
            return
        call.result_is_unknown = _leaves_open_what_it_took(call, result.status)
        call.result = result
        request = call.request
        if request is None:
            if call in self.ledger:
                self.ledger.keep(call)
        else:
            self._tell(request, call, result)
            call.request = None
        if call.stage != "over":
            self._end(call, result)

    def _tell(self, request: Request[Any], call: Call, result: Result) -> None:
        if result.status in _NOT_THE_OBJECTS_ANSWER and self._repeats_arrival(call):
            call.in_doubt = True
        error = _failure(call, result) if result.status else None
        is_unknown = isinstance(error, OutcomeUnknownError)
        self.left_in_doubt |= is_unknown and call.is_named()
        if call.effect == "named arrival":
            (self.ledger.doubt if is_unknown else self.ledger.lift_doubt)(call)
        if call.has_unconfirmed_lease or (call.result_is_unknown and call.may_take()):
            call.is_spent = True
            self.ledger.keep(call)
        elif self.ledger and call.is_named() and result.status < FIRST_UNKNOWN and not call.result_is_unknown:
            self.ledger.settled(call)
        if call.effect == "delete" and error is None:
            self.ledger.deleted(call)
        self.finish(request, None if error else result.value, error)

    def _end(self, call: Call, result: Result | None) -> None:
        self._calls.remove(call)
        if call.kind == "resume":
            self.program.resumed(result)
        elif call.identity == "program order":
            settled = result is not None and _settles(call, result.status)
            call.found_no_room = result is not None and result.status is Status.NO_ROOM
            self.program.ended(call, settled)
            for follower in call.followers:
                if not settled and follower.request is not None:
                    self.fail(follower.request, f"it follows {call.describe()}, which has no outcome")
                elif not follower.prerequisites:
                    self._calls.release(follower)
            if settled:
                call.followers.clear()

    def _resume(self, request: Request[Any]) -> Call | None:
        call = next(iter(self.ledger.equal_to(request.operation)), None) if self.ledger else None
        if call is not None and call.is_repeatable():  # Its answer may be on its way from before this request.
            self.ledger.remove(call)
            self._discard(call)
            return None
        if call is not None:
            call.resumed = True
        return call

    def _start(self, request: Request[Any], identity: Identity) -> Call:
        if request.kind == "checkpoint":
            call = self.program.checkpoint(request)
        elif request.kind == "resume":
            call = self.program.resume(request)
        else:
            call = self.program.number(request) if identity == "program order" else Call(identity, request)
        call.wait_limit_at = request.wait_limit_at
        call.result, call.in_doubt = None, False
        if call.effect == "delete":
            call.answered_before = [kept for kept in self.ledger.calls() if kept.result and not kept.is_named()]
        self._calls.add(call)
        if call.prerequisites:
            self._calls.hold(call)
        return call

    def _identity_of(self, request: Request[Any]) -> Identity:
        if request.identity is not None:
            return request.identity
        if request.kind in ("unrecorded", "ready"):
            return "none"
        if request.links:
            self.program.check_chain([link.operation for link in request.links])
        if request.options.step is not None or request.options.sequence:
            self.program.require_name("a step key or a sequence number")
            return "explicit"
        if self.program.is_for_task(request):
            if request.links:
                raise RuntimeError("a task cannot make a chain: write through the task")
        # The system's objects are outside every namespace, where a named client's records would never be freed.
        elif self.program.name is not None and not request.system:
            return "generated" if request.effect in ON_LEASE and self.program.is_blocked(request) else "program order"
        return "none" if request.kind == "read" else "generated"

    def _deadline_of(self, request: Request[Any], now: float) -> float:
        options = request.options
        if options.deadline is not None:
            return now + options.deadline
        if options.wait_limit is not None:
            return now + options.wait_limit + self._default_deadline
        return NEVER if request.kind == "wait" else now + self._default_deadline


def _waits_on(call: Call, request: Request[Any]) -> bool:
    """Whether the limit that ended the call was an earlier request's or run's, and this one can wait afresh."""
    return request.wait_limit_at == NEVER and call.identity in ("generated", "program order")


def _leaves_open_what_it_took(call: Call, status: Status) -> bool:
    """Whatever a named call took is its rerun's, unless closing asked for it."""
    if status in _RELAYS_REFUSALS:
        return call.retry
    return status >= FIRST_UNKNOWN and status is not Status.DROPPED and (call.withdrawing or not call.is_named())


def _failure(call: Call, result: Result) -> MusterError:
    status, message = result.status, result.value
    done = 0 if call.progress is None else len(call.progress.results)
    if status is Status.WAIT_LIMIT and call.current().effect == "named arrival":
        message += ", and a named party's arrival still counts"
        return ChainBrokenError(status, message, done + 1) if call.links else OutcomeUnknownError(status, message)
    if status is Status.DROPPED:
        return OutcomeUnknownError(Status.NO_NAMESPACE, message)
    if status >= FIRST_UNKNOWN or call.in_doubt:
        return OutcomeUnknownError(status, message)
    if status in _RELAYS_REFUSALS and call.retry:
        return OutcomeUnknownError(status, f"{message}; an earlier copy of the call may have got through")
    return ChainBrokenError(status, message, done) if done else DidNotHappenError(status, message)


def _settles(call: Call, status: Status) -> bool:
    """A dropped namespace has no reruns to keep in step with. The calls after a checkpoint depend on its success."""
    if call.kind == "checkpoint":
        return status in (Status.OK, Status.DROPPED)
    return status is Status.DROPPED or (status < FIRST_UNKNOWN and status not in (*_RELAYS_REFUSALS, Status.CONFLICT))
