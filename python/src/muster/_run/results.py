"""A driver's reading of outcomes, and the results that it keeps in the cluster for a driver that is started again."""

from __future__ import annotations

import threading
from collections import deque
from typing import Any, Callable

from .board import Board, patiently
from .calls import Ending
from .data import Store
from .inert import data_in, error_in
from .messages import Outcome
from .pickling import Classes, Loader, size_of

_KEPT_BYTES = 64 << 20
_KEPT_SHARE_OF_ROOM = 1 / 8
#: Small outcomes make way many at a time.
_SHARE_AFTER_FREEING = 15 / 16
_BYTES_PER_REPORT = 200
_FORGOTTEN_AT_ONCE = 10_000


class WorkerTraceback(Exception):
    """The cause of an exception that a call raised, which shows where."""


class Kept:
    """A report in the cluster."""

    __slots__ = ("driver", "serial", "size", "stored")

    def __init__(self, report: list[Any]) -> None:
        self.serial: int = report[0]
        self.driver: int = report[1]
        self.size = _BYTES_PER_REPORT + sum(map(len, report[3::2]))
        #: Its outcomes that have large data, with only what is needed to find that.
        self.stored: tuple[Outcome, ...] = ()

    def add(self, outcome: Outcome) -> None:
        if outcome.attempt:
            large = [part for part in outcome.pickled if not isinstance(part, bytes)]
            self.size += size_of(large)
            self.stored += (outcome._replace(pickled=large, traceback=None, printed=""),)


class Results:
    def __init__(self, board: Board, driver: int, collected: int, classes: Classes, room: Callable[[], float]) -> None:
        self._board = board
        self._driver = driver
        #: The serial of the last report that the driver has dealt with.
        self.collected = collected
        self._classes = classes
        self._room = room
        self._kept: deque[Kept] = deque()
        self.kept_bytes = 0
        self._keeping = threading.Lock()

    def load(self, driver: int, outcome: Outcome, is_plain: bool = False) -> Ending:
        try:
            store = self.store_of(driver, outcome)
            if is_plain:
                stream = part if isinstance(part := outcome.pickled[0], bytes) else store.read(*part)
                value = data_in(stream) if outcome.traceback is None else error_in(stream, outcome.traceback)
            else:
                value = Loader(self._classes, store.read).load(outcome.pickled)
            if outcome.traceback is None:
                return Ending(value)
            failure = value if isinstance(value, BaseException) else RuntimeError(f"the call raised {value!r}")
        except BaseException as error:
            if isinstance(error, KeyboardInterrupt) and driver != self._driver:
                raise  # Only an earlier driver's are read on the program's own threads.
            failure = error
        if outcome.traceback is not None:
            cause = WorkerTraceback("\n" + outcome.traceback.rstrip())
            BaseException.__setattr__(failure, "__cause__", cause)  # Its own class may forbid assignments.
        return Ending(failure=failure)

    def keep(self, kept: Kept) -> None:
        with self._keeping:
            self._kept.append(kept)
            self.kept_bytes += kept.size
        if kept.stored:
            self.free_oldest()

    def free_oldest(self) -> None:
        """Or the run would wait for the room that its own results take."""
        with self._keeping:
            if self._kept and self.kept_bytes > (bound := self.bound()):
                oldest = []
                while self.kept_bytes > bound * _SHARE_AFTER_FREEING:
                    oldest.append(self._kept.popleft())
                    self.kept_bytes -= oldest[-1].size
                self.free(oldest)

    def free(self, reports: list[Kept]) -> None:
        """It also tells the cluster how far the driver has come."""
        for start in range(0, max(1, len(reports)), _FORGOTTEN_AT_ONCE):
            serials = [kept.serial for kept in reports[start : start + _FORGOTTEN_AT_ONCE]]
            patiently(self._board.line.forget, self._driver, self.collected, serials)
        for kept in reports:
            for outcome in kept.stored:
                self.store_of(kept.driver, outcome).free(outcome.pickled)

    def bound(self) -> float:
        return min(_KEPT_BYTES, self._room() * _KEPT_SHARE_OF_ROOM)

    def store_of(self, driver: int, outcome: Outcome) -> Store:
        return Store(self._board, outcome.storage, driver, outcome.attempt)
