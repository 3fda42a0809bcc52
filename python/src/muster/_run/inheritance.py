"""The results that earlier drivers have left, each of which one equal call may get."""

from __future__ import annotations

import threading
from collections import deque
from typing import NamedTuple

from .batches import Answer, Outcome, driver_of, verdict_key
from .board import Board, patiently
from .calls import Call, Ending
from .code import Code, Imports
from .pipelining import patiently_together
from .results import Kept, Results
from .reuse import Reuse


class _Estate:
    """An earlier driver's outcome, which stays until calls have got or refused all of its results."""

    was_used = False

    def __init__(self, kept: Kept, answers: list[Answer]) -> None:
        self.kept = kept
        self.unclaimed = len(answers)


class Inherited(NamedTuple):
    estate: _Estate
    answer: Answer


class Inheritance:
    def __init__(self, board: Board, driver: int, imports: Imports, reuse: Reuse, results: Results) -> None:
        self._board = board
        self._driver = driver
        self._imports = imports
        self._reuse = reuse
        self._results = results
        self._codes: dict[str, Code] = {}
        self._verdicts: dict[str, bool | None] = {}
        self._by_digest: dict[str, deque[Inherited]] = {}
        #: For the calls that wait for a worker's verdict.
        self._reserved: dict[Call, Inherited] = {}
        self._lock = threading.Lock()

    def take_over(self) -> None:
        """Keeps the latest driver's results, and older ones within the bound, or failing drivers would fill the run.

        Those that this driver may not reuse go at once, so that no later one mixes them with this one's.
        """
        found = sorted(self._find_usable(), key=lambda each: -each[0].outcome.driver)
        left, dropped, inherited = self._results.bound(), [], []
        for kept, answers in found:
            left -= kept.size
            if left < 0 and kept.outcome.driver < found[0][0].outcome.driver:
                dropped.append(kept)
            else:
                estate = _Estate(kept, answers)
                inherited += [Inherited(estate, answer) for answer in answers]
        self._results.free(dropped)
        for each in sorted(inherited, key=lambda each: (each.estate.kept.outcome.driver, each.answer.number)):
            self._by_digest.setdefault(each.answer.digest, deque()).append(each)
        self._reuse.announce()

    def ending_for(self, call: Call) -> Ending | None:
        """None if the call goes to a worker. Its kind then has a question, if a worker must first compare some code."""
        while inherited := self._claim(call):
            verdict = self._is_code_unchanged(inherited.answer.code)
            if verdict is None:
                self._reserved[call], call.kind = inherited, call.kind._replace(question=inherited.answer.code)
                return None
            ending = self._results.load(inherited.estate.kept.outcome, inherited.answer) if verdict else None
            is_used = ending is not None and ending.failure is None
            call.kind = call.kind._replace(question="")
            self._release(inherited, is_used)
            if is_used:
                self._reuse.count(call.kind.function)
                return ending
        return None

    def refuse_for(self, call: Call) -> None:
        """For a call that has been cancelled."""
        if inherited := self._reserved.pop(call, None):
            self._release(inherited, is_used=False)

    def _release(self, inherited: Inherited, is_used: bool) -> None:
        estate = inherited.estate
        with self._lock:
            estate.was_used |= is_used
            estate.unclaimed -= 1
            is_last = estate.unclaimed == 0
        if is_last:
            self._results.keep(estate.kept) if estate.was_used else self._results.free([estate.kept])

    def _claim(self, call: Call) -> Inherited | None:
        with self._lock:
            inherited, equals = self._reserved.pop(call, None), self._by_digest.get(call.digest)
            return inherited or (equals.popleft() if equals and not call.is_decided else None)

    def _find_usable(self) -> list[tuple[Kept, list[Answer]]]:
        """Removes all other states, so that earlier drivers' workers store nothing more. What failed may be mended."""
        states, usable, after = self._board.states(self._driver), [], None
        while page := patiently(states.page, after, 1000)[0]:
            after, useless = list(page)[-1], []
            earlier = {key: state for key, state in page.items() if driver_of(key) < self._driver}
            patiently_together(states, "remove", [(key,) for key, state in earlier.items() if isinstance(state, int)])
            for key, outcome in ((key, Outcome(*state)) for key, state in earlier.items() if isinstance(state, list)):
                report = outcome.report() if self._reuse.allows(key) else None
                if answers := [answer for answer in (report.answers if report else ()) if answer.traceback is None]:
                    usable.append((Kept.of(key, outcome), answers))
                else:
                    useless.append(Kept.of(key, outcome))
            self._results.free(useless)
        return usable

    def _is_code_unchanged(self, key: str) -> bool | None:
        """None until a worker has compared what the driver cannot."""
        codes = self._board.codes(self._driver)
        if key not in self._codes:
            self._codes[key] = Code.unpack(patiently(codes.get, key))
        code = self._codes[key]
        verdict = not code.other_versions(self._imports.look()) and code.is_on_drivers_disk
        if verdict is None and self._verdicts.get(key) is None:
            self._verdicts[key] = patiently(codes.get, verdict_key(key, self._driver))
        return self._verdicts[key] if verdict is None else verdict
