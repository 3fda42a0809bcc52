"""Brings a client back to the node that it was forced to leave, so that restarts leave the nodes evenly loaded."""

from __future__ import annotations

from .timing import NEVER, draw

_FIRST_WAIT = 5.0
_EAGER_WAIT = 2.0
_EAGER_TRIES = 12
_SETTLED_AFTER = 60.0
_MAX_TRIES = 6


class Failback:
    """A node that is restarting is tried often, to have its clients back before the next node stops.

    Later each try waits twice as long as the last, and the tries end, since that node may be gone or cut off for good.
    """

    def __init__(self) -> None:
        self.try_at = NEVER
        self._favourite = ""
        self._arrived_at = 0.0
        self._tries = 0
        self._eager_tries_left = 0
        self._came_back = False

    def moved(self, address: str, forced: bool, by_silence: bool, now: float) -> None:
        away = self.try_at != NEVER
        if self._favourite in ("", address) or not (forced or away):
            self._favourite, self._arrived_at, self.try_at = address, now, NEVER
            self._came_back = away
        elif not away:
            troubled = self._came_back and now - self._arrived_at < _SETTLED_AFTER
            self._tries = self._tries if troubled else 0
            self._eager_tries_left = 0 if troubled or by_silence else _EAGER_TRIES
            self._plan(now)

    def invited(self, address: str, now: float) -> None:
        """The node gets one try."""
        self._favourite, self.try_at, self._tries, self._eager_tries_left = address, now, _MAX_TRIES, 0

    def begin_try(self, now: float) -> str:
        """Returns the node to try."""
        address = self._favourite
        if self._eager_tries_left > 0:
            self._eager_tries_left -= 1
        else:
            self._tries += 1
        self._plan(now)
        return address

    def _plan(self, now: float) -> None:
        if self._tries < _MAX_TRIES:
            wait = _EAGER_WAIT if self._eager_tries_left > 0 else _FIRST_WAIT * (1 << self._tries)
            self.try_at = now + wait * (1000 + draw(1000)) / 1000
        else:
            self._favourite, self.try_at, self._tries = "", NEVER, 0
