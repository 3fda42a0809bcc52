"""Keeps late renewals of a short lease apart, or they would crowd the tasks' own calls out of a slow log."""

from __future__ import annotations

from ._engine.request import Request
from ._errors import Status
from ._typing import Any

_RENEWALS_PER_LEASE = 3
_LATE_SPACING = 1.0


class Pace:
    """It changes nothing for a lease of a second or more."""

    def __init__(self, period: float) -> None:
        self.period = period
        self._lease = period * _RENEWALS_PER_LEASE
        #: How long the latest answer took, or the renewals since then have waited.
        self._waited = 0.0

    def deadline(self) -> float:
        """Short, so that the next can still go another way, unless the lease has lapsed and only news matters."""
        return _LATE_SPACING if self.rest() else self.period

    def note(self, renewal: Request[Any], took: float) -> None:
        self._waited = self._waited + took if is_unanswered(renewal) else took

    def rest(self) -> float:
        """The least seconds from the end of the last renewal to the next."""
        return max(0.0, _LATE_SPACING - self._lease) if self._waited >= self._lease else 0.0


def is_unanswered(renewal: Request[Any]) -> bool:
    return getattr(renewal.error, "status", None) in (Status.NO_ANSWER, Status.NOT_SENT)
