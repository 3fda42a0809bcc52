"""The shares of the table that one worker holds."""

from __future__ import annotations

import threading
from typing import Callable, TypeVar

from .._forest.binning import Binned
from .plan import SHARES_HELD

T = TypeVar("T")


class _Slot:
    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.held: dict[int, Binned] = {}


class Shares:
    """The first ones stay, since going round too many would otherwise find none. The others take turns in one slot."""

    def __init__(self, load: Callable[[int], Binned]) -> None:
        self._load = load
        self._slots: dict[int, _Slot] = {}
        self._spare, self._choosing = _Slot(), threading.Lock()

    def clear(self) -> None:
        with self._choosing:
            self._slots, self._spare = {}, _Slot()

    def use(self, number: int, body: Callable[[Binned], T]) -> T:
        """Threads may call it side by side."""
        with self._choosing:
            has_room = len(self._slots) < SHARES_HELD - 1
            slot = self._slots.setdefault(number, _Slot()) if has_room else self._slots.get(number, self._spare)
        with slot.lock:
            if number not in slot.held:
                slot.held.clear()
                slot.held[number] = self._load(number)
            if slot is self._spare:
                return body(slot.held[number])
        return body(slot.held[number])
