"""Decides when to leave an id whose floor is held by an unanswered call, which makes groups keep every later result.

Leaving has a price: those results then stay until the id is forgotten, even if the call is answered a moment later.
"""

from __future__ import annotations

from .calls import GeneratedId
from .timing import NEVER, draw

_FEW_RESULTS = 128
_MANY_RESULTS = 1 << 18
#: Up to as much again is drawn at random, since a whole fleet may have begun to wait together.
_PATIENCE = 5.0
#: As long as groups take to forget an id.
_SPACING = 120.0


class Renewal:
    def __init__(self) -> None:
        self._watched: GeneratedId | None = None
        self._watched_below = 0
        self._patient_until = NEVER
        self._left: GeneratedId | None = None
        self._spaced_until = -NEVER

    def is_due(self, current_id: GeneratedId, now: float) -> bool:
        """Asked whenever the id has numbered a call."""
        held_up = current_id.results_held_up()
        if held_up <= _FEW_RESULTS:
            return False
        if current_id is not self._watched or current_id.floor >= self._watched_below:
            self._watched, self._watched_below = current_id, current_id.next
            self._patient_until = now + _PATIENCE * (1 + draw(1000) / 1000)
        old, many = now >= self._patient_until, held_up > _MANY_RESULTS
        left_another_lately = current_id is not self._left and now < self._spaced_until
        due = (old and many) if left_another_lately else (old or many)
        if due:
            self._left, self._spaced_until = current_id, now + _SPACING
        return due
