"""Tells whether a worker's link or its core sets the pace. Codes spare the one and cost the other."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

#: It is the limit if it has had transfers under way for this share of about the last so many seconds.
_FULL_SHARE, _REMEMBERED_SECONDS = 0.8, 4.0


class Link:
    def __init__(self, is_always_limit: bool = False) -> None:
        self._is_always_limit = is_always_limit
        self._transfers, self._busy_share, self._changed_at = 0, 0.0, time.monotonic()
        self._changing = threading.Lock()

    def is_limit(self) -> bool:
        return self._is_always_limit or self._add(0) > _FULL_SHARE

    @contextmanager
    def in_use(self) -> Iterator[None]:
        self._add(1)
        try:
            yield
        finally:
            self._add(-1)

    def _add(self, transfers: int) -> float:
        with self._changing:
            before, self._changed_at = self._changed_at, time.monotonic()
            kept = math.exp((before - self._changed_at) / _REMEMBERED_SECONDS)
            self._busy_share = kept * self._busy_share + (1 - kept) * (self._transfers > 0)
            self._transfers += transfers
            return self._busy_share
