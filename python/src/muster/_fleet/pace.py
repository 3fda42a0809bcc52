"""When a fleet asks again, after a platform has refused a launch or has been slow to carry it out."""

from __future__ import annotations

import math

_FIRST_PAUSE_SECONDS = 0.1
_MOST_DOUBLINGS = 7
_SECONDS_BETWEEN_WARNINGS = 60.0
_WIDEST_WINDOW = 1000
#: A launch that has brought no worker in this time is late. It may be lost, or wait in a queue.
SECONDS_TO_COME = 30.0
_SHARE_TO_REPEAT = 1 / 8
_GROWTH_OF_GAP = 4


class Backoff:
    """A pause that doubles with each failure. Launches that were under way together count once."""

    def __init__(self) -> None:
        self._doublings = 0
        self._failed_at = self._warned_at = -math.inf
        #: The failures since the fleet last had reason to hope.
        self.in_a_row = 0

    def fail(self, asked_at: float, now: float) -> bool:
        """Says whether this failure counts."""
        if asked_at < self._failed_at:
            return False
        self._doublings = min(self._doublings + 1, _MOST_DOUBLINGS)
        self._failed_at = now
        self.in_a_row += 1
        return True

    def is_worth_a_warning(self, now: float) -> bool:
        """A platform that throttles refuses several times a second."""
        if now < self._warned_at + _SECONDS_BETWEEN_WARNINGS:
            return False
        self._warned_at = now
        return True

    def shorten(self) -> None:
        self._doublings = 0

    def is_over(self, now: float) -> bool:
        return bool(now >= self._failed_at + _FIRST_PAUSE_SECONDS * 2**self._doublings)


class Window:
    """How many workers may be asked for before the platform has answered. It finds a throttle's rate as TCP does."""

    def __init__(self) -> None:
        self.size = _WIDEST_WINDOW
        self._narrowed_at = -math.inf

    def narrow(self, now: float) -> None:
        self.size, self._narrowed_at = 1, now

    def widen(self, asked_at: float) -> None:
        if asked_at >= self._narrowed_at:
            self.size = min(self.size + 1, _WIDEST_WINDOW)


class Repeats:
    """Finds out whether late launches are lost or waiting, by repeating a few.

    If those come in time, the platform has room, and more are repeated. If not, the next few follow ever later.
    """

    def __init__(self) -> None:
        self._earned = 0
        self._gap = SECONDS_TO_COME
        self._next_at = -math.inf

    def note_prompt_worker(self, is_repeat: bool, late: int) -> None:
        if not late:
            self._earned, self._gap, self._next_at = 0, SECONDS_TO_COME, -math.inf
        elif is_repeat:
            self._earned += 2

    def take(self, late: int, now: float) -> int:
        """How many of the late launches to repeat now."""
        count, self._earned = self._earned, 0
        if late and now >= self._next_at:
            count += math.ceil(late * _SHARE_TO_REPEAT)
            self._gap *= _GROWTH_OF_GAP
            self._next_at = now + self._gap
        return min(count, late)
