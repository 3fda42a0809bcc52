"""What shows whose an arrival at a barrier is. A barrier's time counts its events on this client.

An exception may come between any two statements. Whatever it leaves undone here can only lead to more refusals.
"""

from __future__ import annotations

from weakref import WeakKeyDictionary

from .._wire.frames import Result
from .timing import NEVER

_NO_ROUND = -1


class Party:
    """A thread or task at one barrier."""

    #: Whether it has had two arrivals at once, so that it runs several parties.
    is_shared = False
    last_began = last_ended = 0.0


class BarrierHistory:
    """Which of a client's callers have been at a barrier, and when one of its parties last passed."""

    def __init__(self) -> None:
        self.parties: WeakKeyDictionary[object, Party] = WeakKeyDictionary()
        self.arrives_under_way: set[Arrival] = set()
        self.released_at = 0
        self._time = self._passed_at = self._arrived_at = 0
        self._last_release: Result | None = None
        #: The last round in which an `arrive` may count, until that is known to have opened.
        self._arrive_round: float = _NO_ROUND

    def tick(self) -> int:
        self._time += 1
        return self._time

    def arrived_without_waiting(self, round: float) -> None:
        """Such a party can pass its round at any time without the client's knowing."""
        self._arrived_at = self.tick()
        self._arrive_round = max(self._arrive_round, round)

    def has_open_arrive(self) -> bool:
        return bool(self.arrives_under_way) or self._arrive_round != _NO_ROUND

    def released(self, release: Result, began: float) -> None:
        """An arrival that began after a round's first release is in a later round, which the others do not pass."""
        self.released_at = self.tick()
        if release != self._last_release or began > self._passed_at:
            self._passed_at = self.released_at
            self._last_release = release
        if began > self._arrived_at:
            self.opened(NEVER)

    def opened(self, round: float) -> None:
        if round >= self._arrive_round != _NO_ROUND:
            self._passed_at = self.tick()
            self._arrive_round = _NO_ROUND

    def may_be_passed_since(self, since: float) -> bool:
        return self._passed_at > since or self.has_open_arrive()


class Arrival:
    #: Whether a wait has been held for its repeat, and has ended first.
    was_awaited_in_vain = False
    began = _given_up_at = _ended = NEVER
    _previous_began = _previous_ended = 0.0
    #: Whether another party may have passed its round by the time of its own release.
    _was_passed = False
    _released_at = NEVER

    def __init__(self, barrier: BarrierHistory, party: Party) -> None:
        self.barrier = barrier
        self.party = party
        self._asked_at = barrier.tick()

    def begin(self) -> None:
        """From now on it may count, so it must be known to be of another party than any that has not ended."""
        party = self.party
        party.is_shared |= party.last_ended == NEVER
        self._previous_began, self._previous_ended = party.last_began, party.last_ended
        party.last_ended = NEVER
        party.last_began = self.began = self.barrier.tick()

    def give_up(self) -> None:
        """Its caller can do so even after its release, and may have made another arrival by then."""
        self.party.is_shared |= self.began < self.party.last_began
        self._given_up_at = self.barrier.tick()

    def resume(self) -> None:
        """With a shared caller it may have passed to another party, of which its past shows nothing."""
        if self.party.is_shared:
            self.began = self.barrier.tick()

    def release(self, result: Result) -> None:
        self._was_passed = self.may_be_passed()
        self.barrier.released(result, self.began)
        self._released_at = self.barrier.tick()

    def end(self) -> None:
        if self._ended == NEVER and self.began != NEVER:
            self._ended = self.party.last_ended = self.barrier.tick()

    def may_be_passed(self) -> bool:
        """Whether another party of this client may have passed its round."""
        barrier, released_at = self.barrier, self._released_at
        if released_at == NEVER:
            return barrier.may_be_passed_since(self.began)
        return self._was_passed or barrier.released_at > released_at or barrier.may_be_passed_since(released_at)

    def may_repeat(self, other: Arrival) -> bool:
        """Whether this one, which has not begun, may be from the party that gave up the other."""
        party = self.party
        # A shared caller's arrivals change hands, so any of them may be left over for this one's party.
        if other._given_up_at > self._asked_at and not other.party.is_shared:
            return False
        met_before = party.last_ended > other._previous_began and other._previous_ended > party.last_began
        has_met = party.last_ended > other.began or (met_before and not other.party.is_shared)
        return party.is_shared or party.last_ended == NEVER or not has_met
