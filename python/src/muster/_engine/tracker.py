"""Ties requests to calls: which call a request makes or resumes, and what its caller is told when it ends."""

from __future__ import annotations

from .._errors import FIRST_UNKNOWN, DidNotHappenError, MisuseError, MusterError, OutcomeUnknownError, Status
from .._typing import Any
from .._wire import frames
from .._wire.frames import Result
from . import confirmation, outcomes
from .arrivals import Arrivals, refusal_of
from .calls import Call, Calls
from .closing import Closing
from .deployed_kinds import DeployedKinds, question_about
from .effect import BY_PARTY, ON_LEASE
from .ledger import Ledger
from .program import ProgramOrder
from .request import WAITS, Identity, Request
from .settings import Settings
from .timing import NEVER

USUAL_DEADLINE = 30.0
#: How long after its request's limit a wait is taken to be running under an earlier copy's.
_LIMIT_GRACE = 0.2
_NOT_THE_OBJECTS_ANSWER = (*outcomes.RELAYS_REFUSALS, Status.FULL, Status.NO_NAMESPACE)


class RequestTracker:
    def __init__(self, settings: Settings, calls: Calls) -> None:
        self.program = ProgramOrder(settings.client_name)
        #: Requests whose callers have yet to be woken.
        self.finished: list[Request[Any]] = []
        self.ledger = Ledger()
        #: Whether a caller has been left without the outcome of a named call, which it may repeat to find out.
        self.left_in_doubt = False
        #: A dropped namespace hides how far a chain got in other runs, so no later position can be trusted.
        self.is_dropped = False
        self._default_deadline = USUAL_DEADLINE if settings.deadline is None else settings.deadline
        self._calls = calls
        self._kinds = DeployedKinds(self.ledger)
        self.arrivals = Arrivals(calls, self.ledger)
        self.closing = Closing(calls, self.ledger, self._default_deadline)

    def begin(self, request: Request[Any], now: float) -> None:
        if request.options.wait_limit is not None:
            request.wait_limit_at = now + request.options.wait_limit
        try:
            identity = self._identity_of(request)
            if identity == "generated" and not self._kinds.correct(request, now):
                call = question_about(request, now)
                self.send(call)
            else:
                call = self._make_or_resume(request, identity)
                if identity == "generated" and request.effect in BY_PARTY and not call.resumed:
                    self.arrivals.begun(call, request, now)
        except (MusterError, MisuseError) as error:
            self.finish(request, None, error)
            return
        request.deadline = self._deadline_of(request, now)
        self._calls.due_by(request.deadline)
        if request.may_wait() and call.result is None:
            self._extend_limit(call, request, now)
        self._hand_over(request, call)

    def _make_or_resume(self, request: Request[Any], identity: Identity) -> Call:
        resumable = identity == "generated" and (request.kind in WAITS or request.effect == "poll")
        call = self._resume(request) if resumable and self.ledger else None
        return self._start(request, identity) if call is None else call

    def _hand_over(self, request: Request[Any], call: Call) -> None:
        self._tie(request, call)
        if call.result is not None:
            self._calls.add(call)
            self.answered(call, call.result)

    def send(self, call: Call) -> None:
        self._calls.add(call)
        if self._must_wait(call):
            self._calls.hold(call)

    def refuse(self, request: Request[Any], status: Status, message: str) -> None:
        """Answers a request to a client that has ended. It may be the repeat of a call that did happen."""
        may_be_wait = request.kind in WAITS or request.guessed_for is not None
        repeats_wait = may_be_wait and self.ledger.is_in_doubt(request.operation)
        if repeats_wait or (self.left_in_doubt and request.kind != "ready"):
            message += ", and an earlier copy of this call may have got through"
            self.finish(request, None, OutcomeUnknownError(status, message))
        else:
            self.finish(request, None, DidNotHappenError(status, message))

    def answered(self, call: Call, result: Result) -> None:
        call.met_old_refusal = result.is_old_refusal
        if call.as_step is not None and result.status is Status.ELSEWHERE:
            self.program.stray_steps.was_first_begun_at(call.as_step, int(result.value))
            self._calls.send_again_at(call, 0, 0)  # That copy never reached its group.
        elif call.withdrawing:
            self._withdrawal_answered(call, result)
        elif call.resumed and result.status is Status.WITHDRAWN:  # Its old limit had passed.
            call.extends_limit = False
            self.answered(call, Result(Status.WAIT_LIMIT, result.value))
        elif result.status and call.is_named() and self._must_ask_again(call, result):
            if result.status is Status.WITHDRAWN:
                call.nonce = b""  # Its copies so far are bound by a withdrawal.
            self._calls.hold(call)
            self._calls.release(call)
        elif call.confirms is not None:
            self._confirmed(call, *call.confirms, result)
        elif result.status is Status.CONFLICT and call.identity == "generated" and not call.restarted:
            self._calls.restart(call)  # A clone of this process has used the number.
            call.restarted = True
        elif call.request is None:
            self._settle(call, result)
        elif call.asks_kind and result.status is not Status.NO_SUCH_METHOD:
            self._kind_answered(call, call.request, result)
        elif call.survey is not None and not result.status:
            self._surveyed(call, call.request, result)
        elif _came_to_nothing_for_another(call, call.request, result):
            self._wait_again(call, call.request, result)
        elif confirmation.is_needed(call, result):
            self._ask(call, result)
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
        call.was_given_up = True
        self.drop_question(call)
        if call.arrival is not None:
            self.arrivals.gave_up(call, call.arrival)
        self.ledger.keep(call)
        if call not in self.ledger:
            self.arrivals.ended(call, None)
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

    def expire(self, request: Request[Any], why: str) -> None:
        """Fails a request that is overdue."""
        call = request.call
        if isinstance(call, Call) and call.held_until != NEVER:
            self.give_up(request)
            self.finish(request, None, refusal_of(call))
        else:
            self.fail(request, why)

    def fail(self, request: Request[Any], why: str) -> None:
        """An earlier run of a named client may have made a call that this run never sent."""
        call = request.call
        if not isinstance(call, Call):  # It has failed with a call that it follows.
            return
        what = "connecting" if call.kind == "ready" else call.describe()
        error: MusterError
        if call.asks_kind:
            error = DidNotHappenError(Status.NOT_SENT, f"{frames.describe(request.operation)} did not happen: {why}")
        elif call.is_named() or call.may_have_happened() or self._repeats_arrival(call):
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

    def drop_question(self, call: Call) -> None:
        question = call.question
        if question is not None:
            self.ledger.keep(question)
            call.question = question.confirms = None
            if question.stage != "over":
                self.discard(question)

    def discard(self, call: Call) -> None:
        """Nobody wants this call of a generated id any more, so it must not be left waiting in its object."""
        if call.may_take() or (call.may_have_happened() and call.effect == "watch"):
            self._calls.withdraw(call)
        else:
            self._calls.remove(call)

    def _extend_limit(self, call: Call, request: Request[Any], now: float) -> None:
        is_ending = call.is_ending or now >= call.wait_limit_at
        call.may_end_early |= is_ending or call.is_deployed_wait()
        if call.identity == "explicit":
            call.extends_limit = self.left_in_doubt  # A step's repeat is a new call to this client.
        elif call.resumed and is_ending:
            call.extends_limit = False  # A copy that ends the wait may be on its way.
        elif call.may_have_happened() and (request.wait_limit_at > call.wait_limit_at or call.is_deployed_wait()):
            self._calls.extend_wait(call)

    def _tie(self, request: Request[Any], call: Call) -> None:
        request.progress = call.progress
        call.had_longer_limit |= call.retry and call.wait_limit_at > request.wait_limit_at
        call.wait_limit_at, call.is_ending, call.ends_at = request.wait_limit_at, False, NEVER
        # A wait that lapses is made again by its node, with the whole of its limit.
        if request.may_wait() and (call.resumed or call.is_named() or call.may_lapse()) and not call.links:
            call.ends_at = request.wait_limit_at + _LIMIT_GRACE
        elif call.links and call.had_longer_limit and request.options.wait_limit is not None:
            further_waits = sum(link.may_wait() for link in call.links) - 1
            call.ends_at = request.wait_limit_at + further_waits * request.options.wait_limit + _LIMIT_GRACE
        self._calls.due_by(call.ends_at)
        call.request = request
        request.call = call
        if self.ledger:
            self.ledger.remove(call)
        deletion, call.deleted_by = call.deleted_by, None
        if deletion is not None:
            self._release(deletion)

    def _must_wait(self, call: Call) -> bool:
        if call.effect == "delete" and any(kept.result is None for kept in self.ledger.deleted_by(call)):
            return True
        return bool(call.prerequisites) or call.held_until != NEVER

    def _release(self, call: Call) -> None:
        if not self._must_wait(call):
            self._calls.release(call)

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
        is_stale = call.resumed and not result.status and call.is_judged_by_result() and call.took_nothing(result)
        if call.request is not None and (is_stale or confirmation.is_needed(call, result)):
            self.fail(call.request, "the client was closed")  # Its caller gets no lease, so closing must see to that.
        self._settle(call, result)

    def _repeats_arrival(self, call: Call) -> bool:
        return call.effect == "named arrival" and self.ledger.is_in_doubt(call.operation)

    def _ask(self, call: Call, result: Result) -> None:
        if call.is_named():
            call.has_unconfirmed_lease |= call.current().effect == "acquire"
            # A first copy that finds a record has taken nothing. One that went unanswered may have.
            call.may_follow_own_grant |= (call.retry and not call.was_questioned) or self.ledger.may_hold_for(call)
            call.was_questioned = True
        else:
            call.result = result
        self._calls.hold(call)
        question = confirmation.question(call, result, self.program.name)
        question.confirms, question.asked_for = (call, result), call.place()
        question.may_follow_own_grant = call.may_follow_own_grant
        call.question = question
        self._calls.add(question)

    def _confirmed(self, question: Call, call: Call, old: Result, answer: Result) -> None:
        question.result = answer
        self._calls.remove(question)
        call.has_unconfirmed_lease &= bool(answer.status) and not confirmation.shows_not_held(question, answer.status)
        call.may_follow_own_grant |= call.has_unconfirmed_lease
        if (request := call.request) is not None and (told := confirmation.leaves_call_open(call, answer)):
            if call.is_named() and not call.has_unconfirmed_lease:
                call.result = answer  # Closing has nothing to withdraw.
            self.give_up(request)  # As at a deadline, the call is kept for the caller's repeat, or for closing.
            self.finish(request, None, OutcomeUnknownError(told.status, told.value))
        elif (result := confirmation.verdict(call, old, answer)) is None:
            call.question = None
            self._calls.restart(call)
        else:
            self._settle(call, result)
            call.question = None
            self._calls.release(call)

    def _kind_answered(self, question: Call, request: Request[Any], answer: Result) -> None:
        """A refusal of the question is left for the call itself to meet."""
        self._calls.remove(question)
        self._kinds.answered(request, answer)
        self._hand_over(request, self._make_or_resume(request, "generated"))
        question.request = None

    def _surveyed(self, call: Call, request: Request[Any], result: Result) -> None:
        self._calls.remove(call)
        try:
            if call.survey.is_done_after(*result.value):
                self.program.survey_ended()
                refused = [kept for kept in self.ledger.calls() if kept.found_no_room and kept.positions]
                given_up = [*self.program.unsettled(), *refused]  # A resume makes the program forget its calls.
                following = self.program.checkpoint(request, after_survey=True)
                following.nonce = call.survey.ballot.to_bytes(4, "little")
                for unmade in given_up:
                    self.ledger.remove(unmade)
            else:
                following = call.survey.next_call()
        except DidNotHappenError as error:
            self.program.survey_ended()
            self.finish(request, None, error)
        else:
            self.send(following)
            self._tie(request, following)
        call.request = None

    def _wait_again(self, call: Call, request: Request[Any], result: Result) -> None:
        """A named client's call keeps its recorded outcome, so the rest of the request moves on to new positions."""
        if call.identity == "generated":
            self._calls.restart(call)
            self._tie(request, call)
            return
        call.result = result
        request.call = call.request = None
        self._end(call, result)
        self.program.diverged(call.operation)
        try:
            self._tie(request, self._start(request, "program order"))
        except (DidNotHappenError, MisuseError):
            self.finish(request, None, outcomes.failure(call, result))

    def _settle(self, call: Call, result: Result) -> None:
        if not result.status and call.progress is not None and call.progress.advance(result.value):
            return
        call.result_is_unknown = outcomes.leaves_open_what_it_took(call, result.status)
        call.result = result
        request = call.request
        if request is not None:
            self.arrivals.ended(call, result)
            self._tell(request, call, result)
            call.request = None
        elif call in self.ledger:
            if call.asked_for is not None and confirmation.shows_not_held(call, result.status):
                self.ledger.lease_is_not_held(call.asked_for)
            self.ledger.keep(call)
            self.arrivals.answered_late(call)
        if call.deleted_by is not None:
            self._release(call.deleted_by)
        if call.stage != "over":
            self._end(call, result)

    def _tell(self, request: Request[Any], call: Call, result: Result) -> None:
        if result.status in _NOT_THE_OBJECTS_ANSWER and self._repeats_arrival(call):
            call.in_doubt = True
        error = outcomes.failure(call, result) if result.status else None
        is_unknown = isinstance(error, OutcomeUnknownError)
        self.left_in_doubt |= is_unknown and call.is_named()
        if call.effect == "named arrival" and (is_unknown or error is None):
            (self.ledger.doubt if is_unknown else self.ledger.lift_doubt)(call)
        if call.has_unconfirmed_lease or (call.result_is_unknown and call.may_take()):
            call.is_spent = True
            self.ledger.keep(call)
        elif self.ledger and call.is_named() and result.status < FIRST_UNKNOWN and not call.result_is_unknown:
            self.ledger.settled(call)
        if call.effect == "delete" and error is None:
            for kept in self.ledger.deleted_by(call):
                self.arrivals.ended(kept, None)
                self.ledger.remove(kept)
        self.finish(request, None if error else result.value, error)

    def _end(self, call: Call, result: Result | None) -> None:
        self._calls.remove(call)
        call.found_no_room = result is not None and result.status is Status.NO_ROOM
        if call.kind == "resume":
            self.program.resumed(result)
        elif call.survey is not None:
            self.program.survey_ended()
        elif call.as_step is not None:
            self.program.end_step(call.as_step, result is not None and outcomes.uses_up_position(call, result.status))
        elif call.identity == "program order":
            settled = result is not None and outcomes.uses_up_position(call, result.status)
            self.is_dropped |= result is not None and result.status is Status.DROPPED and bool(call.links)
            self.program.ended(call, settled)
            for follower in call.followers:
                unanswered = next((first for first in follower.prerequisites if first.stage == "over"), None)
                if unanswered is None:
                    self._release(follower)
                elif follower.request is not None:
                    self.fail(follower.request, f"it follows {unanswered.describe()}, which has no outcome")
            if settled:
                call.followers.clear()

    def _resume(self, request: Request[Any]) -> Call | None:
        given_up = self.ledger.equal_to(request.operation)
        call = self.arrivals.repeated_by(request) if request.effect == "arrival" else next(given_up, None)
        if call is not None and call.is_repeatable():  # Its answer may be on its way from before this request.
            self.ledger.remove(call)
            self.discard(call)
            if call.deleted_by is not None:
                self._release(call.deleted_by)
            return None
        if call is not None:
            call.rejoined, call.resumed_after_request_id = False, call.request_id
            call.resumed = True
        return call

    def _start(self, request: Request[Any], identity: Identity) -> Call:
        if request.kind == "checkpoint":
            survey = self.program.survey()
            call = self.program.checkpoint(request) if survey is None else survey.next_call()
        elif request.kind == "resume":
            call = self.program.resume(request)
        elif identity == "program order":
            call = self.program.number(request)
        else:
            call = Call(identity, request)
            if identity == "explicit":
                call.as_step = self.program.begin_step(request)
            elif call.effect == "release":
                call.operation = confirmation.signed(call.operation, self.program.name)
        call.result, call.in_doubt = None, False
        if call.effect == "delete":
            self._end_waits_before(call)
        self.send(call)
        return call

    def _end_waits_before(self, deletion: Call) -> None:
        """A delete that overtook a given-up wait would leave it to count in the next object of that name."""
        for kept in self.ledger.calls():
            if kept.object_name == deletion.object_name and kept.place() is None:
                kept.deleted_by = deletion
                if kept.result is None:
                    self._calls.end_wait(kept)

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
                raise MisuseError("a task cannot make a chain: write through the task")
        # The system's objects are outside every namespace, where a named client's records would never be freed.
        elif self.program.name is not None and not request.system:
            return "generated" if request.effect in ON_LEASE and self.program.lets_pass(request) else "program order"
        return "none" if request.kind == "read" else "generated"

    def _deadline_of(self, request: Request[Any], now: float) -> float:
        options = request.options
        if options.deadline is not None:
            return now + options.deadline
        if options.wait_limit is not None:
            return now + options.wait_limit + self._default_deadline
        return NEVER if request.kind == "wait" else now + self._default_deadline


def _came_to_nothing_for_another(call: Call, request: Request[Any], result: Result) -> bool:
    """Whether it ended at an earlier request's or run's limit, or found nothing for one, so that this one goes on."""
    if result.status is not Status.WAIT_LIMIT:
        return call.resumed and not call.rejoined and call.is_judged_by_result() and call.took_nothing(result)
    if call.identity == "generated":
        is_early = request.wait_limit_at == NEVER or (call.may_end_early and call.answered_at < request.wait_limit_at)
        had_own_limit = call.is_ending or (call.extends_limit and not is_early)
        return call.resumed and not had_own_limit
    return call.identity == "program order" and request.wait_limit_at == NEVER
