"""Keeps a barrier's anonymous parties apart, when threads or tasks share a client."""

from __future__ import annotations

from collections.abc import Iterator
from weakref import WeakValueDictionary

from .._errors import FIRST_UNKNOWN, MisuseError
from .._typing import Any
from .._wire import frames
from .._wire.frames import Result
from .barrier_history import Arrival, BarrierHistory, Party
from .calls import Call, Calls
from .ledger import Ledger
from .outcomes import RELAYS_REFUSALS
from .request import WAITS, Request
from .timing import NEVER

#: How long a wait is held for the repeats that would show it to be another party's.
_PATIENCE = 5.0
_REMEMBERED_BARRIERS = 64


class Arrivals:
    """A given-up arrival is resumed only by its own caller, and not if that may now run a party that has passed.

    Another caller's wait is sent only once it is known to be another party's, as the two have been at the barrier at
    the same time. Any other wait is refused.
    """

    def __init__(self, calls: Calls, ledger: Ledger) -> None:
        self._calls = calls
        self._ledger = ledger
        #: A barrier is kept by its arrivals, and while it is among the latest.
        self._barriers: WeakValueDictionary[bytes, BarrierHistory] = WeakValueDictionary()
        self._latest: dict[BarrierHistory, None] = {}
        self._forgot_arrive = False
        self._held: dict[Call, Arrival] = {}

    def repeated_by(self, request: Request[Any]) -> Call | None:
        """None if the request's caller has given up no arrival. Raises if it cannot be told."""
        party = self._party_of(request, self._history_of(request.operation))
        for call in self._ledger.equal_to(request.operation):
            if call.arrival is not None and call.arrival.party is party:
                if party.is_shared and any(map(Arrival.may_be_passed, self._given_up_like(call))):
                    raise refusal_of(call)
                call.arrival.resume()
                return call
        return None

    def begun(self, call: Call, request: Request[Any], now: float) -> None:
        """Takes note of a new call under a generated id, which is held if it may be a repeat by another caller."""
        waits = call.effect == "arrival" and call.kind in WAITS
        if not waits and call.effect != "arrive":
            return
        barrier = self._history_of(call.operation)
        arrival = call.arrival = Arrival(barrier, self._party_of(request, barrier))
        others = list(filter(arrival.may_repeat, self._given_up_like(call))) if waits else []
        if others:
            is_hopeless = any(other.was_awaited_in_vain for other in others)
            call.held_until = now if is_hopeless else min(now + _PATIENCE, request.wait_limit_at)
            self._calls.hold(call)
            self._calls.due_by(call.held_until)
            self._held[call] = arrival
        else:
            if not waits:
                barrier.arrives_under_way.add(arrival)
            arrival.begin()

    def release_held(self) -> None:
        """Sends the waits that were held for arrivals which have since been resumed, or have ended."""
        for call, arrival in list(self._held.items()):
            if call.request is None:
                del self._held[call]
            elif not any(map(arrival.may_repeat, self._given_up_like(call))):
                arrival.begin()
                call.held_until = NEVER
                self._calls.release(call)
                del self._held[call]

    def gave_up(self, call: Call, arrival: Arrival) -> None:
        if call.held_until != NEVER:  # Or callers that always give up first would never hear of it.
            for other in filter(arrival.may_repeat, self._given_up_like(call)):
                other.was_awaited_in_vain = True
        arrival.give_up()

    def ended(self, call: Call, result: Result | None) -> None:
        """The call has left the ledger, or never entered it. The result is what its caller is told, if anything."""
        arrival = call.arrival
        if arrival is not None and call.effect == "arrive":
            if result is not None and not result.status:
                arrival.barrier.arrived_without_waiting(result.value)
            elif _may_count(call):
                arrival.barrier.arrived_without_waiting(NEVER)
            arrival.barrier.arrives_under_way.discard(arrival)
        elif self._latest and result is not None and not result.status and call.kind in WAITS:
            self._note_round(call, result)
        if arrival is not None:
            arrival.end()

    def answered_late(self, call: Call) -> None:
        """A wait that has no caller has its result."""
        if call not in self._ledger or not _may_count(call):
            self.ended(call, None)

    def start_over(self, calls: list[Call]) -> None:
        """Ends the arrivals that an exception left with no call, or a lone party's next would look like its second."""
        present = {call.arrival.party for call in calls if call.arrival is not None}
        for barrier in list(self._barriers.values()):
            for party in list(barrier.parties.values()):
                if party.last_ended == NEVER and party not in present:
                    party.last_ended = party.last_began

    def _note_round(self, call: Call, result: Result) -> None:
        barrier = None if call.links else self._barriers.get(frames.target_of(call.operation))
        if barrier is not None and type(result.value) is int and call.effect != "change":
            barrier.opened(result.value)
            if call.arrival is not None:
                call.arrival.release(result)
            elif call.effect != "watch":
                barrier.released(result, 0)

    def _given_up_like(self, call: Call) -> Iterator[Arrival]:
        return (kept.arrival for kept in self._ledger.equal_to(call.operation) if kept.arrival and _may_count(kept))

    def _party_of(self, request: Request[Any], barrier: BarrierHistory) -> Party:
        return barrier.parties.setdefault(self if request.caller is None else request.caller, Party())

    def _history_of(self, operation: bytes) -> BarrierHistory:
        """What is forgotten can only lead to more refusals."""
        target = frames.target_of(operation)
        barrier = self._barriers.get(target)
        if barrier is None:
            barrier = BarrierHistory()
            if self._forgot_arrive:
                barrier.arrived_without_waiting(NEVER)
            self._barriers[target] = barrier
        self._latest[barrier] = None
        if len(self._latest) > _REMEMBERED_BARRIERS:
            oldest = next(iter(self._latest))
            self._forgot_arrive |= oldest.has_open_arrive()
            del self._latest[oldest]
        return barrier


def refusal_of(call: Call) -> MisuseError:
    return MisuseError(
        f"cannot tell whose wait this is: an anonymous arrival at barrier {call.object_name!r} was given up on this "
        "client and still counts, and this wait may repeat it or be another party's. Repeat a wait in the thread, task "
        "or pool's job that made it. If several parties share the client, name the parties with `wait_as`, or give "
        "each its own client"
    )


def _may_count(call: Call) -> bool:
    if call.result is None:
        return call.may_have_happened()
    return not 0 < call.result.status < FIRST_UNKNOWN or call.result.status in RELAYS_REFUSALS
