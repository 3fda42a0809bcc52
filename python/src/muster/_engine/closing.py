"""Sees that a client which closes keeps nothing from others, or else says what it may have kept."""

from __future__ import annotations

from .._errors import FIRST_UNKNOWN, MusterError, OutcomeUnknownError, Status
from .._wire.frames import Result
from .abandoned import AbandonedWaits
from .calls import Call, Calls
from .effect import takes
from .timing import NEVER

#: Enough for a failover. What a named client's call has taken is kept for its rerun.
_WITHDRAWAL_LIMIT = 2.0


class Closing:
    def __init__(self, calls: Calls, abandoned: AbandonedWaits, deadline: float) -> None:
        self.has_begun = False
        #: Named calls whose callers gave up, and which may still wait in their objects.
        self.left_waiting: dict[object, Call] = {}
        #: Each `reacquire` that was withdrawn, which may have been granted first, and the place of its named call.
        self.questions: dict[Call, object] = {}
        #: Named calls that were given up while a lease that this client may have taken was being confirmed.
        self._unconfirmed: dict[object, Call] = {}
        self._calls = calls
        self._abandoned = abandoned
        self._deadline = deadline
        self._giving_back: dict[Call, list[object]] = {}
        self._leftovers: list[str] = []
        self._items: list[object] = []
        self._began_at = NEVER
        self._may_lose_something = False

    def limit(self) -> float:
        """When to stop trying. What an unnamed call has taken is lost then, so that gets as long as any call."""
        return self._began_at + max(_WITHDRAWAL_LIMIT, self._deadline if self._may_lose_something else 0)

    def gave_up(self, call: Call) -> None:
        """A call that is being confirmed may hold a lease, and its question may take another."""
        if call.is_named() and call.may_take() and (call.question is None or call.result_may_be_own):
            (self.left_waiting if call.question is None else self._unconfirmed)[_place_of(call)] = call
        if call.question is not None and call.question.may_take():
            self.questions[call.question] = _place_of(call)

    def has_loose_calls(self) -> bool:
        """Whether any call that was given up is yet to be withdrawn or reported."""
        return bool(self.left_waiting or self._unconfirmed or self.questions)

    def is_withdrawing_question_of(self, call: Call) -> bool:
        return any(asked.result is None and place == _place_of(call) for asked, place in self.questions.items())

    def begin(self, now: float) -> None:
        """Ends every call but those that could yet take something, which are withdrawn."""
        self.has_begun, self._began_at = True, now
        left = {*self._calls.by_request_id.values(), *self.left_waiting.values()}
        # The last goes first, or its turn for a semaphore's permits could come as those before it leave.
        for call in sorted(left, key=lambda call: -call.request_id):
            if call.stage == "over":
                self._calls.add(call)
            if call.may_take():
                self._may_lose_something |= not call.is_named()
                self._calls.withdraw(call)
            else:
                self._calls.remove(call)
        self.give_back()

    def give_back(self) -> None:
        """Returns what came for callers that had given up."""
        if self.has_begun:
            for call, items in self._abandoned.give_back().items():
                self._may_lose_something = True
                self._giving_back[call] = items
                self._calls.add(call)

    def answered(self, call: Call, result: Result) -> None:
        in_doubt = result.status >= FIRST_UNKNOWN or result.status in (Status.MALFORMED, Status.DENIED)
        if call.request is not None:
            if self.has_loose_calls() and call.is_named() and not in_doubt:
                settled = _place_of(call)
                self.left_waiting.pop(settled, None)
                self._unconfirmed.pop(settled, None)
                self.questions = {asked: place for asked, place in self.questions.items() if place != settled}
            if call.withdrawing and in_doubt and result.status is not Status.DROPPED:
                self._not_withdrawn(call, result.value)
        elif not self.has_begun or result.status in (Status.DROPPED, Status.NO_NAMESPACE):
            return
        elif call in self._giving_back:
            if result.status:
                self._not_given_back(call, result.value)
            del self._giving_back[call]
        elif takes(call.current().operation):
            # What a named call took is in its record, where another run may have found it already.
            if call.is_named() and result.status in (Status.OK, Status.CONFIRM):
                self._kept_for_rerun(call)
            elif in_doubt:
                self._not_withdrawn(call, result.value)

    def failure(self, why: str) -> MusterError | None:
        """What the closer must be told, once nothing more will be sent."""
        for call in self._unconfirmed.values():
            self._kept_for_rerun(call)
        for question in self.questions:
            if question.result is not None and not question.result.status:
                self._kept_for_rerun(question)
        for call in self._calls.by_request_id.values():
            if call in self._giving_back:
                self._not_given_back(call, why)
            elif call.may_take():
                self._not_withdrawn(call, why)
        if not self._leftovers:
            return None
        error = OutcomeUnknownError(Status.NO_ANSWER, "the client is closed, but " + "; ".join(self._leftovers))
        error.items = tuple(self._items)
        return error

    def _kept_for_rerun(self, call: Call) -> None:
        self._leftovers.append(
            f"{call.describe()} was served after its caller gave up, and only a rerun under this name gets what it took"
        )

    def _not_given_back(self, call: Call, why: str) -> None:
        self._leftovers.append(
            f"what it took for a caller that had given up may be lost, as {call.describe()} failed ({why})"
        )
        self._items += self._giving_back[call]

    def _not_withdrawn(self, call: Call, why: str) -> None:
        self._leftovers.append(
            f"{call.describe()} could not be withdrawn, and may take or have taken something ({why})"
        )


def _place_of(call: Call) -> object:
    """Equal for all copies of one named call."""
    return call.positions or call.step or call.sequence
