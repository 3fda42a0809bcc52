"""Turns the cluster's reports into the endings of futures."""

from __future__ import annotations

import time
from concurrent.futures import BrokenExecutor
from typing import Any, Callable

from .._errors import MusterError, Status
from .._record.failures import Failures
from .._release import RELEASE
from .board import Board
from .calls import Call, Ending, Ledger
from .dispatch import Dispatch
from .inheritance import Inheritance
from .messages import Outcome, unpack
from .results import Kept, Results
from .versions import other_release_error, overdue_error

_LOOK_EVERY_SECONDS = 1
_SECONDS_FOR_NEXT_CALL = 0.01


class Collector:
    def __init__(
        self,
        board: Board,
        driver: int,
        call_limit: float,
        ledger: Ledger,
        dispatch: Dispatch,
        results: Results,
        inheritance: Inheritance,
        when_idle: Callable[[], object],
    ) -> None:
        self._board = board
        self._driver = driver
        self._call_limit = call_limit
        self._ledger = ledger
        self._dispatch = dispatch
        self._results = results
        self._inheritance = inheritance
        self._when_idle = when_idle
        self.failures = Failures()

    def collect_some(self) -> None:
        """A request for reports that went just ahead of the next call would hold that up for one commit."""
        self._dispatch.await_sent(_SECONDS_FOR_NEXT_CALL)
        reports = self._next_reports()
        for report in reports:
            self._deliver(report)
        self._results.free_oldest()
        if not reports:
            self._when_idle()

    def _next_reports(self) -> list[Any]:
        try:
            return self._board.line.collect(self._driver, self._results.collected, _LOOK_EVERY_SECONDS)
        except MusterError as error:
            if error.status is Status.FULL:  # There is no room even to wait.
                self._results.free([])
                time.sleep(_LOOK_EVERY_SECONDS / 10)
            elif error.status not in (Status.NO_ANSWER, Status.EXPIRED):
                raise
            return []

    def _deliver(self, report: list[Any]) -> None:
        """Room is given back before a future ends, so that its program finds it free."""
        kept, calls, endings = Kept(report), [], []
        for number, packed in zip(report[2::2], report[3::2]):
            outcome = self._read(packed, kept)
            if (call := self._dispatch.sent.get(number)) is not None:
                calls.append(call)
                endings.append(ending := self._ending_of(call, outcome))
                if ending and ending.failure is not None:
                    told = (outcome.worker, outcome.traceback, outcome.printed) if isinstance(outcome, Outcome) else ()
                    self.failures.add(ending.failure, call.name, *told)
        if kept.stored and any(ending and ending.failure is not None for ending in endings):
            self._board.require_latest(self._driver)  # Or it may have failed for the data that a successor cleared.
        self._results.collected = kept.serial
        with self._ledger.lock:  # In one step, since a call that is neither sent nor decided can be cancelled.
            self._dispatch.retire(calls)
            own = [(call, ending) for call, ending in zip(calls, endings) if ending and self._ledger.decide(call)]
        try:
            self._ledger.free(call for call in calls if call.is_decided)
            self._results.keep(kept)
        finally:
            self._ledger.announce(own)
        for call in calls:
            if not call.is_decided:
                self._dispatch.send_again(call)

    def _read(self, packed: bytes | str, kept: Kept) -> Outcome | str | Exception:
        if isinstance(packed, str):
            return packed
        if isinstance(fields := unpack(packed), str):
            return other_release_error(fields, RELEASE)
        outcome = Outcome(*fields)
        kept.add(outcome)
        return outcome

    def _ending_of(self, call: Call, outcome: Outcome | str | Exception) -> Ending | None:
        """None if the call has been cancelled, or must be sent again."""
        if isinstance(outcome, Outcome) and not outcome.pickled:
            return self._inheritance.ending_for(call, verdict=True)
        if call.question:
            self._inheritance.refuse_for(call, verdict=False if isinstance(outcome, Outcome) else None)
        if isinstance(outcome, Outcome):
            return self._results.load(self._driver, outcome, call.is_plain)
        if outcome != "cancelled":
            return Ending(failure=self._error_for(outcome, call) if isinstance(outcome, str) else outcome)
        if self._ledger.decide_to_cancel(call):  # Its caller may never have heard the answer.
            self._dispatch.freeing.run(self._ledger.announce_cancelling, call)
        return None

    def _error_for(self, verdict: str, call: Call) -> Exception:
        if verdict == "overdue":
            return overdue_error(self._call_limit)
        if verdict == "outlasted":
            return BrokenExecutor(
                f"a call of {call.name} outlasted the time limit of its worker's platform twice: "
                "raise that limit, or split the call"
            )
        return BrokenExecutor(f"10 workers died during a call of {call.name}, or were paused or cut off")
