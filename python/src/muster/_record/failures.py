"""A run's first and latest errors."""

from __future__ import annotations

import time
import traceback
from typing import TypeVar

from . import showable_end

T = TypeVar("T")

#: The first errors are often the cause of the others.
_FIRST = 3
_LATEST = 5
_LONGEST_TRACEBACK = 3000
_LONGEST_LINE = 300


def first_and_latest(errors: list[T]) -> list[T]:
    return errors[:_FIRST] + errors[_FIRST:][-_LATEST:]


class Failures:
    def __init__(self) -> None:
        self.count = 0
        #: It is replaced, never changed, since another thread reads it.
        self.kept: list[dict[str, str]] = []

    def add(
        self, error: BaseException, function: str = "", worker: str = "", trace: str | None = None, printed: str = ""
    ) -> None:
        """Without a function it is the driver's own. The exception is not kept, since it may hold much."""
        trace = trace or "".join(traceback.format_exception(type(error), error, error.__traceback__))
        failure = {
            "function": showable_end(function, _LONGEST_LINE),
            "worker": showable_end(worker, _LONGEST_LINE),
            "at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()),
            "error": showable_end(_gist_of(trace, error), len(trace))[:_LONGEST_LINE],
            "traceback": showable_end(trace.rstrip(), _LONGEST_TRACEBACK),
            "printed": printed,
        }
        self.count += 1
        self.kept = first_and_latest([*self.kept, failure])


def _gist_of(trace: str, error: BaseException) -> str:
    """The line that names the exception, which is found without running any of its code."""
    name = type(error).__name__
    return next((line for line in reversed(trace.splitlines()) if line.partition(":")[0].endswith(name)), name)
