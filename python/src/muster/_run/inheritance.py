"""The results that earlier drivers have left, each of which one equal call may get."""

from __future__ import annotations

import sys
import threading
from collections import deque
from typing import NamedTuple

from .board import Board, patiently
from .calls import Call, Ending
from .code import Code, Imports
from .data import clear_results_but
from .messages import Outcome, digest_of_arguments, unpack
from .results import Kept, Results
from .reuse import Reuse


class _Estate:
    """An earlier driver's report, which stays until calls have got or refused all of its results."""

    was_used = False

    def __init__(self, kept: Kept) -> None:
        self.kept = kept
        #: Those that may be reused, by their calls' numbers.
        self.outcomes: dict[int, Outcome] = {}
        self.claimed = 0


class _Inherited(NamedTuple):
    estate: _Estate
    outcome: Outcome


class Inheritance:
    def __init__(self, board: Board, driver: int, imports: Imports, reuse: Reuse, results: Results) -> None:
        self._board = board
        self._driver = driver
        self._imports = imports
        self._reuse = reuse
        self._results = results
        self._codes: dict[str, Code] = {}
        #: What workers have said of the codes that the driver cannot judge.
        self._verdicts: dict[str, bool] = {}
        self.by_digest: dict[str, deque[_Inherited]] = {}
        #: For the calls that wait for a worker's verdict.
        self._reserved: dict[Call, _Inherited] = {}
        self._lock = threading.Lock()
        self._refusing = threading.RLock()

    def take_over(self) -> None:
        """Keeps the latest driver's results, and older ones within the bound, or failing drivers would fill the run.

        Those that this driver may not reuse go at once, so that no later one mixes them with this one's.
        """
        found, left, kept, dropped = self._find_estates(), self._results.bound(), [], []
        latest = max((estate.kept.driver for estate in found if estate.outcomes), default=0)
        for estate in reversed(found):
            left -= estate.kept.size if estate.outcomes else 0
            is_kept = estate.outcomes and (left >= 0 or estate.kept.driver == latest)
            kept.append(estate) if is_kept else dropped.append(estate.kept)
        self._results.free(dropped)
        stored = {outcome.attempt for estate in kept for outcome in estate.kept.stored}
        clear_results_but(self._board, self._driver, stored)
        by_order = {
            (estate.kept.driver, number): _Inherited(estate, outcome)
            for estate in kept
            for number, outcome in estate.outcomes.items()
        }
        for order in sorted(by_order):
            self.by_digest.setdefault(by_order[order].outcome.digest, deque()).append(by_order[order])
        self._reuse.announce()

    def ending_for(self, call: Call, verdict: bool | None = None) -> Ending | None:
        """None if the call goes to a worker. It then has a question, if a worker must first compare some code."""
        self._note(call, verdict)
        while inherited := self._claim(call):
            is_unchanged = self._is_code_unchanged(inherited.outcome.code)
            if is_unchanged is None:
                self._reserved[call], call.question = inherited, inherited.outcome.code
                return None
            driver = inherited.estate.kept.driver
            ending = self._results.load(driver, inherited.outcome, call.is_plain) if is_unchanged else None
            is_used = ending is not None and ending.failure is None
            self._release(inherited, is_used)
            if is_used:
                self._reuse.count(call.name)
                return ending
        return None

    def refuse_for(self, call: Call, verdict: bool | None = None) -> None:
        """For a call that has been cancelled, or made after all."""
        self._note(call, verdict)
        with self._refusing:  # If the collector hears of a cancelled call first, `cancel` waits for it here.
            if inherited := self._reserved.pop(call, None):
                self._release(inherited, is_used=False)

    def _note(self, call: Call, verdict: bool | None) -> None:
        if verdict is not None:
            self._verdicts[call.question], call.question = verdict, ""

    def _release(self, inherited: _Inherited, is_used: bool) -> None:
        estate = inherited.estate
        with self._lock:
            estate.was_used |= is_used
            estate.claimed += 1
            is_last = estate.claimed == len(estate.outcomes)
        if is_last:
            self._results.keep(estate.kept) if estate.was_used else self._results.free([estate.kept])

    def _claim(self, call: Call) -> _Inherited | None:
        with self._lock:
            inherited, equals = self._reserved.pop(call, None), self.by_digest.get(call.digest)
            return inherited or (equals.popleft() if equals and not call.is_decided else None)

    def _find_estates(self) -> list[_Estate]:
        """A call that failed may have been mended, so only results count."""
        estates: list[_Estate] = []
        arguments = digest_of_arguments(sys.argv)
        while page := patiently(self._board.line.reports, estates[-1].kept.serial if estates else 0):
            for report in page:
                estates.append(estate := _Estate(Kept(report)))
                for number, packed in zip(report[2::2], report[3::2]):
                    if isinstance(packed, bytes) and not isinstance(fields := unpack(packed), str):
                        estate.kept.add(outcome := Outcome(*fields))
                        is_valid = outcome.traceback is None and outcome.arguments in (None, arguments)
                        if outcome.pickled and is_valid and self._reuse.allows(outcome.is_pure):
                            estate.outcomes[number] = outcome
        return estates

    def _is_code_unchanged(self, key: str) -> bool | None:
        """None until a worker has compared what the driver cannot."""
        if key not in self._codes:
            self._codes[key] = Code.unpack(patiently(self._board.codes(self._driver).get, key))
        code = self._codes[key]
        verdict = not code.other_versions(self._imports.look()) and code.is_on_drivers_disk
        return self._verdicts.get(key) if verdict is None else verdict
