"""How far a forest's training has come."""

from __future__ import annotations

import time

_GROWING = "growing trees"


class FitProgress:
    """The fit's thread changes it in its `with` block, and the run's record reads it."""

    def __init__(self, trees: int) -> None:
        self.phase = "starting"
        self.trees = trees
        self.trees_done = 0
        #: When growing began, and when each tree came.
        self._times: list[float] = []

    def __enter__(self) -> None:
        self.phase = "reading"

    def __exit__(self, kind: object, *_: object) -> None:
        self.phase = "done" if kind is None else "stopped"

    def begin_growing(self) -> None:
        self._times, self.phase = [time.monotonic()], _GROWING

    def add_tree(self) -> None:
        self._times.append(time.monotonic())
        self.trees_done += 1

    def reach(self, trees: int) -> None:
        """At least so many are grown."""
        while self.phase == _GROWING and self.trees_done < min(trees, self.trees):
            self.add_tree()

    def seconds_left(self, inherited: int = 0) -> float | None:
        """By the pace from the last inherited tree to the latest. None before that, and once the estimate runs out."""
        done = len(self._times) - 1
        if self.phase != _GROWING or done <= inherited:
            return None
        pace = (self._times[done] - self._times[inherited]) / (done - inherited)
        left = self._times[done] + pace * (self.trees - done) - time.monotonic()
        return round(left, 1) if left > 0 else None
