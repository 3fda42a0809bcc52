"""An unnamed client's arrivals at barriers and allreduces, which may still count after their callers have given up."""

from __future__ import annotations

from .._errors import OutcomeUnknownError, Status
from .._typing import Any
from .calls import Call
from .outcomes import had_no_effect, unknown
from .procedures import Course, Procedures, RequestFailedError, misuse
from .request import Request
from .unnamed import SingleCall

_MOST_KEPT = 1024
_MOST_BARRIERS = 1 << 16
_BEFORE_ITS_OBJECT = (Status.FULL, Status.DENIED, Status.MALFORMED)


class GivenUpArrivals:
    def __init__(self) -> None:
        #: By barrier, the anonymous ones that may count.
        self.in_doubt: dict[str, set[Call]] = {}
        #: Named parties' that are still under way, oldest first. Of a party's equal ones, the latest is enough.
        self.named: dict[bytes, NamedArrival] = {}
        #: The hashes of the latest named arrivals whose outcome was unknown.
        self.named_in_doubt: dict[int, None] = {}

    def end_doubt(self, barrier: str, calls: set[Call]) -> None:
        left = self.in_doubt.get(barrier, set()) - calls
        if left:
            self.in_doubt[barrier] = left
        else:
            self.in_doubt.pop(barrier, None)


class _AtBarrier(SingleCall):
    def __init__(self, request: Request[Any], procedures: Procedures, given_up: GivenUpArrivals) -> None:
        super().__init__(request, procedures)
        self.given_up = given_up
        #: They wait for its answer.
        self.deletes: set[Delete] = set()

    def _stay_under_way(self) -> Course[None]:
        while self.may_be_waiting() and not self.procedures.is_closing:
            yield
        self.drop(self.call)
        self.procedures.woken.extend(self.deletes)


class AnonymousArrival(_AtBarrier):
    """Nothing tells a party's repeat from another party's arrival, so a barrier that is in doubt takes neither."""

    def work(self) -> Course[Any]:
        barrier, in_doubt = self.request.object_name, self.given_up.in_doubt
        if not self.call.request_id and (barrier in in_doubt or len(in_doubt) >= _MOST_BARRIERS):
            where = f"barrier '{barrier}'" if barrier in in_doubt else f"each of {_MOST_BARRIERS} barriers"
            raise misuse(
                f"an anonymous arrival at {where} was given up on this client and may count, so another could count "
                "a party twice. Name the party in every round, as in wait_as(party, round). To go on waiting for this "
                "round, use wait_for(round) alone"
            )
        return super().work()

    def wind_up(self) -> Course[None]:
        if self.is_abandoned or self.request.error is not None:
            self.given_up.in_doubt.setdefault(self.request.object_name, set()).add(self.call)
            if self.request.effect == "arrive":
                self.drop(self.call)
            yield from self._stay_under_way()
            if had_no_effect(self.call):
                self.given_up.end_doubt(self.request.object_name, {self.call})


class NamedArrival(_AtBarrier):
    """It stays under way when its caller gives up, since the other parties wait for it."""

    def work(self) -> Course[Any]:
        self.call.result_use = "shared"
        return super().work()

    def may_have_happened(self) -> bool:
        return super().may_have_happened() or self._may_repeat_one_that_counts()

    def value_of(self, call: Call) -> Any:
        if call.result and call.result.status in _BEFORE_ITS_OBJECT and self._may_repeat_one_that_counts():
            raise RequestFailedError(unknown(call.result))
        return super().value_of(call)

    def _may_repeat_one_that_counts(self) -> bool:
        """A party's tries are all one arrival, so one that never reached its object does not show that it is absent."""
        return hash(self.call.operation) in self.given_up.named_in_doubt

    def wind_up(self) -> Course[None]:
        if self.is_abandoned or isinstance(self.request.error, OutcomeUnknownError):
            in_doubt = self.given_up.named_in_doubt
            in_doubt[hash(self.call.operation)] = None
            if len(in_doubt) > _MOST_BARRIERS:
                del in_doubt[next(iter(in_doubt))]
        kept, operation = self.given_up.named, self.call.operation
        if self.may_be_waiting() and kept.get(operation) is not self:
            older = kept.get(operation) or (next(iter(kept.values())) if len(kept) >= _MOST_KEPT else None)
            if older is not None:
                older.drop(older.call)
                self.procedures.woken.append(older)
                del kept[older.call.operation]
            kept[operation] = self
        if self.is_abandoned or self.request.error is not None:
            yield from self._stay_under_way()
            if kept.get(operation) is self:
                del kept[operation]


class Delete(SingleCall):
    """A delete that overtook a given-up arrival would leave it to count in the next object of that name."""

    def __init__(self, request: Request[Any], procedures: Procedures, given_up: GivenUpArrivals) -> None:
        super().__init__(request, procedures)
        self._given_up = given_up
        self._in_doubt = set(given_up.in_doubt.get(request.object_name, ()))
        named = (kept.call for kept in given_up.named.values() if kept.request.object_name == request.object_name)
        self._arrivals = sorted([*self._in_doubt, *named], key=lambda call: call.request_id)

    def work(self) -> Course[Any]:
        while unanswered := [call for call in self._arrivals if call.result is None]:
            for call in unanswered:
                call.owner.deletes.add(self)
                self.procedures.calls.end_wait(call)
            yield
        existed = yield from super().work()
        self._given_up.end_doubt(self.request.object_name, self._in_doubt)
        return existed
