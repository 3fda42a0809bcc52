"""The parts that one of a team's workers holds, and what its claims say of them."""

from __future__ import annotations

from array import array
from collections.abc import Iterator
from contextlib import contextmanager
from time import monotonic

from .._typing import Any


class Holdings:
    """Lasts from level to level."""

    def __init__(self, room: int) -> None:
        self.room = room
        #: The last used comes last.
        self.parts: dict[int, Any] = {}
        self.has_left = False
        self.last_load = self.all_loads = 0.0
        #: How long its last task has waited behind its others, added over the levels since it last gave one up.
        self.waited = 0.0
        #: How many tasks it did in its last level.
        self.share = 0
        #: What its last level left for the next, under that one's number.
        self.handovers: dict[int, bytes] = {}

    def use(self, index: int) -> Any:
        part = self.parts[index] = self.parts.pop(index)
        return part

    @contextmanager
    def loading(self) -> Iterator[None]:
        """Makes room first, so that no more than `room` parts are ever in memory."""
        if len(self.parts) >= self.room:
            del self.parts[next(iter(self.parts))]
        began = monotonic()
        yield
        self.last_load = monotonic() - began
        self.all_loads += self.last_load


class Stint:
    """One loop over one level. It takes the place of a `Trail`."""

    def __init__(self, holdings: Holdings, level: int) -> None:
        self._holdings = holdings
        self._level = level
        self._done = 0
        self._first_grant_at: float | None = None
        self._waited = 0.0
        self._is_over = False
        holdings.has_left = True

    def wishes(self, batch: int) -> tuple[object, ...]:
        own = self._holdings
        handover = own.handovers.get(self._level, b"")
        wants_more = self._done < own.share or own.share == 0
        times = round(own.last_load * 1000), round(own.waited * 1000)
        return handover, self._level == 0, own.room, *times, wants_more, array("q", reversed(own.parts))

    def granted(self, batch: int, tasks: tuple[int, ...]) -> None:
        if tasks:
            now = monotonic() - self._holdings.all_loads  # This clock stands still during loads.
            self._first_grant_at = now if self._first_grant_at is None else self._first_grant_at
            self._waited = max(0.0, now - self._first_grant_at)

    def did(self, task: int) -> None:
        self._done += 1

    def hand_over(self, handover: bytes | None) -> None:
        """The level is done."""
        self._holdings.handovers = {self._level + 1: handover or b""}
        self._holdings.has_left = False

    def give_back(self) -> None:
        own = self._holdings
        if not self._is_over:
            self._is_over = True
            own.waited = own.waited + self._waited if self._done >= max(2, own.share) else 0.0
            own.share = self._done
