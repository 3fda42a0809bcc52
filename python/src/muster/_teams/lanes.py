"""What a worker knows of one of its threads, each of which takes items from a queue."""

from __future__ import annotations

import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from .._errors import MusterError
from .._handle import Blocking
from .._objects import Leaser


class Lane:
    def __init__(self, kind: str) -> None:
        self.kind = kind
        #: It holds this while it has an item.
        self.busy = threading.Lock()
        self.has_given_back = False
        self._leases: dict[str, tuple[Leaser[Blocking], int | None]] = {}
        self._moved_at = time.monotonic()

    def note_lease(self, leaser: Leaser[Blocking], lease: int | None) -> None:
        self._leases[leaser.name], self.has_given_back = (leaser, lease), False
        self.note_progress()

    def note_progress(self) -> None:
        self._moved_at = time.monotonic()

    def is_held_up_for(self, seconds: float) -> bool:
        return self.busy.locked() and time.monotonic() - self._moved_at > seconds

    def give_back(self) -> None:
        """Its item before its permit, so that whoever gets the permit finds the item."""
        leases, self._leases, self.has_given_back = self._leases, {}, True
        with ExitStack() as stack:
            for own in leases.values():
                stack.enter_context(given_back(*own))


@contextmanager
def given_back(leaser: Leaser[Blocking], lease: int | None) -> Iterator[None]:
    try:
        yield
    finally:
        if lease is not None:
            with suppress(MusterError):  # It has lapsed, or will.
                leaser.release(lease)
