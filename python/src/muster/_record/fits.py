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
        self._began_growing = self._last_tree_at = 0.0

    def __enter__(self) -> None:
        self.phase = "reading"

    def __exit__(self, kind: object, *_: object) -> None:
        self.phase = "done" if kind is None else "stopped"

    def begin_growing(self) -> None:
        self._began_growing, self.phase = time.monotonic(), _GROWING

    def add_tree(self) -> None:
        self._last_tree_at = time.monotonic()
        self.trees_done += 1

    def seconds_left(self) -> float | None:
        """By the pace up to the last tree. None before the first, and when that estimate has run out."""
        if self.phase != _GROWING or not self.trees_done:
            return None
        whole = (self._last_tree_at - self._began_growing) * self.trees / self.trees_done
        left = self._began_growing + whole - time.monotonic()
        return round(left, 1) if left > 0 else None
