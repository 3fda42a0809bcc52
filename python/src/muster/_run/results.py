"""A driver's reading of answers, and the results that it keeps in the cluster for a driver that is started again."""

from __future__ import annotations

import threading
from collections import deque
from typing import Callable, NamedTuple

from .batches import Answer, Outcome
from .board import Board
from .calls import Ending
from .data import Store
from .pickling import Classes, Loader, size_of
from .pipelining import patiently_together

_KEPT_BYTES = 64 << 20
_KEPT_SHARE_OF_ROOM = 1 / 8
_BYTES_PER_OUTCOME = 400


class WorkerTraceback(Exception):
    """The cause of an exception that a call raised, which shows where."""


class Kept(NamedTuple):
    key: str
    size: int
    #: With only what is needed to find its large data.
    outcome: Outcome

    @staticmethod
    def of(key: str, outcome: Outcome) -> Kept:
        size = size_of(outcome.pickled) + len(outcome.traceback or "") + _BYTES_PER_OUTCOME
        stored = [part for part in outcome.pickled if not isinstance(part, bytes)]
        return Kept(key, size, outcome._replace(pickled=stored, traceback=None))


class Results:
    def __init__(self, board: Board, driver: int, classes: Classes, room: Callable[[], float]) -> None:
        self._board = board
        self._driver = driver
        self._states = board.states(driver)
        self._classes = classes
        self._room = room
        self._kept: deque[Kept] = deque()
        self.kept_bytes = 0
        self._keeping = threading.Lock()

    def load(self, outcome: Outcome, answer: Answer) -> Ending:
        try:
            value = Loader(self._classes, self._store_of(outcome).read).load(answer.pickled)
            if answer.traceback is None:
                return Ending(value)
            failure = value if isinstance(value, BaseException) else RuntimeError(f"the call raised {value!r}")
        except BaseException as error:
            if isinstance(error, KeyboardInterrupt) and outcome.driver != self._driver:
                raise  # Only an earlier driver's are read on the program's own threads.
            failure = error
        if answer.traceback is not None:
            cause = WorkerTraceback("\n" + answer.traceback.rstrip())
            BaseException.__setattr__(failure, "__cause__", cause)  # Its own class may forbid assignments.
        return Ending(failure=failure)

    def keep(self, kept: Kept) -> None:
        """Small outcomes make way later, many in one round trip."""
        with self._keeping:
            self._kept.append(kept)
            self.kept_bytes += kept.size
        if kept.outcome.pickled:
            self.free_oldest()

    def free_oldest(self) -> None:
        """Or the run would wait for the room that its own results take."""
        with self._keeping:
            oldest, bound = [], self.bound() if self._kept else 0
            while self.kept_bytes > bound:
                oldest.append(self._kept.popleft())
                self.kept_bytes -= oldest[-1].size
            self.free(oldest)

    def free(self, outcomes: list[Kept]) -> None:
        patiently_together(self._states, "remove", [(kept.key,) for kept in outcomes])
        for kept in outcomes:
            self._store_of(kept.outcome).free(kept.outcome.pickled)

    def bound(self) -> float:
        return min(_KEPT_BYTES, self._room() * _KEPT_SHARE_OF_ROOM)

    def _store_of(self, outcome: Outcome) -> Store:
        return Store(self._board, outcome.folder, outcome.driver, outcome.attempt)
