"""Keeps late renewals of a short lease apart, or they would crowd the tasks' own calls out of a slow log."""

from __future__ import annotations

from .._engine.request import Request
from .._errors import Status
from .._typing import Any

_RENEWALS_PER_LEASE = 3
_LATE_SPACING = 1.0
#: A late answer that follows so many prompt ones may just have met a pause, which takes nothing from the lease.
_PROMPT_RUN = 2


class Pace:
    """It changes nothing for a lease of a second or more."""

    def __init__(self, period: float) -> None:
        self.period = period
        self._lease = period * _RENEWALS_PER_LEASE
        #: How long the latest answer took, or the renewals since then have waited.
        self._waited = 0.0
        self._prompt_in_a_row = _PROMPT_RUN
        self._must_rest = False

    def deadline(self) -> float:
        """Short, so that the next can still go another way. Once they are late, a long one keeps them apart."""
        return _LATE_SPACING if self._lease <= self._waited and self._lease < _LATE_SPACING else self.period

    def note(self, renewal: Request[Any], took: float) -> None:
        if is_unanswered(renewal):
            self._waited += took
            self._must_rest = False  # The next must be waiting when a pause ends.
        else:
            is_late = took >= self._lease
            self._waited = took
            self._must_rest = is_late and self._prompt_in_a_row < _PROMPT_RUN
            self._prompt_in_a_row = 0 if is_late else self._prompt_in_a_row + 1

    def rest(self) -> float:
        """The least seconds from the end of the last renewal to the next."""
        return max(0.0, _LATE_SPACING - self._lease) if self._must_rest else 0.0


def is_unanswered(renewal: Request[Any]) -> bool:
    return getattr(renewal.error, "status", None) in (Status.NO_ANSWER, Status.NOT_SENT)
