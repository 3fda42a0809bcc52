"""A driver's reading of outcomes, and the results that it keeps in the cluster for a driver that is started again."""

from __future__ import annotations

import threading
from collections import deque
from typing import Any, Callable, NamedTuple

from .._release import RELEASE
from .board import Board, Outcome, patiently
from .code import Code, Imports
from .data import Store
from .pickling import Classes, Loader, size_of
from .reuse import Reuse
from .versions import other_release_error, release_of

_KEPT_BYTES = 64 << 20
_KEPT_SHARE_OF_ROOM = 1 / 8
_BYTES_PER_OUTCOME = 400


class WorkerTraceback(Exception):
    """The cause of an exception that a call raised, which shows where."""


class Ending(NamedTuple):
    value: Any = None
    failure: BaseException | None = None


class _Kept(NamedTuple):
    key: str
    size: int
    #: With only what is needed to free it.
    outcome: Outcome

    @staticmethod
    def of(key: str, outcome: Outcome) -> _Kept:
        size = size_of(outcome.pickled) + len(outcome.traceback or "") + _BYTES_PER_OUTCOME
        stored = [part for part in outcome.pickled if not isinstance(part, bytes)]
        return _Kept(key, size, outcome._replace(pickled=stored, traceback=None))


class Results:
    def __init__(
        self, board: Board, driver: int, classes: Classes, imports: Imports, reuse: Reuse, room: Callable[[], float]
    ) -> None:
        self._board = board
        self._driver = driver
        self._states = board.states(driver)
        self._classes = classes
        self._reuse = reuse
        self._room = room
        self._imports = imports
        self._codes: dict[str, Code] = {}
        self._kept: deque[_Kept] = deque()
        self.kept_bytes = 0
        self._keeping = threading.Lock()

    def inherit(self) -> None:
        """Keeps the latest driver's results, and older ones within the bound, or failing drivers would fill the run.

        Those that this driver may not reuse go at once, so that no later one mixes them with this one's.
        """
        found, after = [], None
        while states := patiently(self._states.page, after, 100)[0]:
            for key, state in states.items():
                if isinstance(state, list):
                    kept = _Kept.of(key, Outcome(*state))
                    if self._reuse.allows(key):
                        found.append(kept)
                    elif kept.outcome.driver < self._driver:
                        self._free(kept)
                after = key
        found.sort(key=lambda kept: -kept.outcome.driver)
        left = self._bound()
        for kept in found:
            left -= kept.size
            if left < 0 and kept.outcome.driver < min(found[0].outcome.driver, self._driver):
                self._free(kept)
        self._reuse.announce()

    def awaits_verdict(self, key: str, outcome: Outcome) -> bool:
        """Whether a worker must first be given the call, to say if the outcome's code has changed."""
        return outcome.driver != self._driver and self._may_reuse(key, outcome) is None

    def read(self, key: str, outcome: Outcome) -> Ending | None:
        """Returns None if the call must be made again. Whatever failed for an earlier driver may have been mended."""
        if outcome.driver == self._driver:
            return self._load(outcome)
        if not self._may_reuse(key, outcome):
            return None
        ending = self._load(outcome)
        return ending if ending.failure is None else None

    def keep(self, key: str, outcome: Outcome) -> None:
        with self._keeping:
            self._kept.append(_Kept.of(key, outcome))
            self.kept_bytes += self._kept[-1].size
        self.free_oldest()

    def free_oldest(self) -> None:
        """Or the run would wait for the room that its own results take."""
        with self._keeping:
            while self._kept and self.kept_bytes > self._bound():
                self.kept_bytes -= self._kept[0].size
                self._free(self._kept.popleft())

    def free_data(self, outcome: Outcome) -> None:
        self._store_of(outcome).free(outcome.pickled)

    def _store_of(self, outcome: Outcome) -> Store:
        return Store(self._board, outcome.folder, outcome.driver, outcome.attempt)

    def _bound(self) -> float:
        return min(_KEPT_BYTES, self._room() * _KEPT_SHARE_OF_ROOM)

    def _free(self, kept: _Kept) -> None:
        patiently(self._states.remove, kept.key)
        self.free_data(kept.outcome)

    def _load(self, outcome: Outcome) -> Ending:
        if (workers := release_of(outcome.code)) != RELEASE:
            return Ending(failure=other_release_error(workers, RELEASE))
        try:
            value = Loader(self._classes, self._store_of(outcome).read).load(outcome.pickled)
            if outcome.traceback is None:
                return Ending(value)
            failure = value if isinstance(value, BaseException) else RuntimeError(f"the call raised {value!r}")
        except BaseException as error:
            if isinstance(error, KeyboardInterrupt) and outcome.driver != self._driver:
                raise  # Only an earlier driver's are read on the program's own threads.
            failure = error
        if outcome.traceback is not None:
            cause = WorkerTraceback("\n" + outcome.traceback.rstrip())
            BaseException.__setattr__(failure, "__cause__", cause)  # Its own class may forbid assignments.
        return Ending(failure=failure)

    def _may_reuse(self, key: str, outcome: Outcome) -> bool | None:
        if not self._reuse.allows(key) or outcome.traceback is not None or not outcome.code:
            return False
        codes = self._board.codes(self._driver)
        if outcome.code not in self._codes:
            self._codes[outcome.code] = Code.unpack(patiently(codes.get, outcome.code))
        code = self._codes[outcome.code]
        verdict = not code.other_versions(self._imports.look()) and code.is_on_drivers_disk
        return patiently(codes.get, outcome.verdict_key(self._driver)) if verdict is None else verdict
