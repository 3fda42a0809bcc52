"""Turns what workers have stored into the endings of futures."""

from __future__ import annotations

import time
from typing import Any, Callable

from .._errors import MusterError, Status
from .._release import RELEASE
from .batches import Outcome
from .board import Board, patiently
from .calls import Call, Ending, Ledger, Posting
from .dispatch import Dispatch
from .pickling import size_of
from .pipelining import together
from .results import Kept, Results
from .versions import other_release_error, release_of

_LOOK_EVERY_SECONDS = 1
_NOTICES_AT_ONCE = 256


class Collector:
    """A worker's notice is a batch's key, or a list of that and its state. It may be lost, late or repeated."""

    def __init__(
        self,
        board: Board,
        driver: int,
        ledger: Ledger,
        dispatch: Dispatch,
        results: Results,
        inherits: Callable[[Call], bool],
    ) -> None:
        self._board = board
        self._driver = driver
        self._states = board.states(driver)
        self._finished = board.finished(driver)
        self._ledger = ledger
        self._dispatch = dispatch
        self._results = results
        self._inherits = inherits
        self._refusals_seen = 0

    def collect_some(self) -> None:
        for notice in self._notices():
            key, state = notice if isinstance(notice, list) else (notice, None)
            posting = self._dispatch.postings.get(key)
            if posting is not None and posting.is_posted:
                self._look_at(posting, state or patiently(self._states.get, key))
        self._results.free_oldest()

    def _notices(self) -> list[Any]:
        keys = []
        try:
            if notices := self._take_notices():
                return notices
            keys = self._unannounced()
        except MusterError as error:
            if error.status is Status.FULL:  # There is no room even to wait, but reads need none.
                time.sleep(_LOOK_EVERY_SECONDS)
            elif error.status not in (Status.NO_ANSWER, Status.EXPIRED, Status.DELETED):
                raise
            keys = list(self._dispatch.postings)
        self._board.require_latest(self._driver)
        return keys

    def _take_notices(self) -> list[Any]:
        waiting = min(self._finished.size(), _NOTICES_AT_ONCE) if len(self._dispatch.postings) > 1 else 0
        notices = [notice for notice in together(self._finished, "poll", [()] * waiting) if notice is not None]
        for notice in notices:
            if isinstance(notice, Exception):
                raise notice
        return notices or list(filter(None, [self._finished.take(limit=_LOOK_EVERY_SECONDS)]))

    def _unannounced(self) -> list[str]:
        """A result may take the room that its notice needs. Reading every state is too slow to do unasked."""
        refusals = patiently(self._board.refusals.get)
        if refusals == self._refusals_seen:
            return []
        self._refusals_seen = refusals
        return [key for key in list(self._dispatch.postings) if isinstance(patiently(self._states.get, key), list)]

    def _look_at(self, posting: Posting, state: Any) -> None:
        if isinstance(state, list):
            self._deliver(posting, Outcome(*state))
        elif state is None:
            if posting.calls:  # It is just being taken back, unless a successor has removed it.
                self._board.require_latest(self._driver)
                self._dispatch.put_back(self._dispatch.detach(posting))
            self._dispatch.retire(posting)

    def _deliver(self, posting: Posting, outcome: Outcome) -> None:
        """Room is given back before a future ends, so that its program finds it free."""
        report = outcome.report()
        if report is None:
            endings = [Ending(failure=other_release_error(release_of(outcome.code), RELEASE)) for _ in posting.calls]
        elif posting.kind.question:
            self._dispatch.put_back([call for call in self._dispatch.detach(posting) if not self._inherits(call)])
            endings = []
        else:
            self._dispatch.follow(posting, report, size_of(outcome.pickled))
            endings = [self._results.load(outcome, answer) for answer in report.answers[posting.answered :]]
        calls = posting.calls[posting.answered : posting.answered + len(endings)]
        has_data = len(outcome.pickled) > 1 or any(call.held for call in calls)
        if has_data and any(ending.failure is not None for ending in endings):
            self._board.require_latest(self._driver)  # Or it may have failed for the data that a successor cleared.
        posting.answered += len(endings)
        own = [(call, ending) for call, ending in zip(calls, endings) if self._ledger.decide(call)]
        try:
            self._ledger.free(calls)
            if report is None or report.is_last:
                self._dispatch.retire(posting)
                self._results.keep(Kept.of(posting.key, outcome))
        finally:
            for call, ending in own:
                self._ledger.announce(call, ending)
