"""A worker's loop over a run's calls."""

from __future__ import annotations

import logging
import time
from collections.abc import Mapping
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, Callable

from .._errors import MusterError, Status
from .attempts import Attempts, own_name
from .board import GONE, Board, patiently
from .line import NO_TIME, UNKNOWN, Progress, Wish, whole_millis
from .shift import RunCancelled, Shift
from .watch import Watch
from .worker_state import WorkerState

#: A call may take this much longer than any of its function has so far.
MARGIN = 1.25
_LONGEST_WAIT_SECONDS = 5.0
_SHORTEST_PAUSE_SECONDS = 0.01
_LONGEST_PAUSE_SECONDS = 0.5
_STAND_INS_IDLE_SECONDS = 0.5

#: The driver is not the one that it serves, this worker was thought dead, or the cluster was away.
_PASSING = (Status.ABORTED, Status.DELETED, Status.LEASE_LOST, Status.NO_ANSWER, Status.EXPIRED)

#: The workers of this process that are making calls.
busy: list[Worker] = []
_calling: ContextVar[Worker] = ContextVar("the worker whose call this is")


def current_worker() -> Worker:
    """A thread that a call has started lacks its context, but can only be of one run if no other is served here."""
    if (own := _calling.get(None)) is not None:
        return own
    workers = list(busy)
    if not workers:
        raise RuntimeError("this process is not a worker of a run, or is making no call")
    if len({worker.namespace for worker in workers}) > 1:
        raise RuntimeError("this process works for several runs, so ask on the thread on which the call began")
    return workers[-1]


class Worker(WorkerState):
    def __init__(self, board: Board, event: Mapping[str, Any], seconds: float) -> None:
        super().__init__(board, event, seconds)
        self.namespace = event["namespace"]
        self._name = own_name()
        #: The latest batch, until the cluster has heard the last of it.
        self._shift: Shift | None = None
        self._idle_since = time.monotonic()
        self._watch = Watch(self)

    def seconds_left_for_call(self) -> float:
        return min(self._end, self._shift.deadline if self._shift else self._end) - time.monotonic()

    def serve(self, idle_seconds: float, has_place: Callable[[], bool]) -> int:
        """Returns how many calls it made, once it is idle, short of time or not needed, or its run is cancelled."""
        with suppress(RunCancelled), self._watch:
            try:
                self._make_calls(_STAND_INS_IDLE_SECONDS if self.stands_in_for else idle_seconds, has_place)
            except RunCancelled:
                self._hand_back()
                raise
            finally:
                self.surroundings.leave()
                self.attempts.cache.clear()  # A platform may use the process again, and cycles keep this worker.
        return self.calls_made

    def _make_calls(self, idle_seconds: float, has_place: Callable[[], bool]) -> None:
        while self.seconds_left() > 0:
            try:
                if not self._follow_driver():
                    return
                self.seat = self.seat or self.board.asking_for_room(self.board.line.take_seat)
                while taken := self._next(idle_seconds):
                    self._shift = Shift(self, taken, self._watch.attend)
                    if has_place():
                        self._work(self._shift)
                    if self.has_made_way or not self._shift.begun:
                        break
                self._finish()
                return
            except MusterError as error:
                if not self._goes_on_after(error, idle_seconds):
                    return

    def _goes_on_after(self, error: MusterError, idle_seconds: float) -> bool:
        self._shift = None
        if error.status in GONE and (self.calls_made or self.event.get("ticket")):
            return False
        if error.status is Status.NOT_SENT:  # Its token has been withdrawn, and its successor gets a new one.
            logging.getLogger("muster").warning("The worker is leaving: %s", error)
            return False
        if error.status in (Status.LEASE_LOST, Status.DELETED):
            self.seat = 0
        elif error.status in (Status.ABORTED, Status.NO_SUCH_METHOD):
            return self._awaits_driver(idle_seconds)
        elif error.status not in _PASSING:
            raise error
        return True

    def _awaits_driver(self, idle_seconds: float) -> bool:
        """The latest driver may be yet to open the line."""
        served = self.attempts
        if not self._follow_driver():
            return False
        if self.attempts is not served:
            self._idle_since = time.monotonic()
            return True
        idle_for = time.monotonic() - self._idle_since
        time.sleep(min(max(_SHORTEST_PAUSE_SECONDS, idle_for / 4), _LONGEST_PAUSE_SECONDS))
        return idle_for < idle_seconds

    def _follow_driver(self) -> bool:
        latest = patiently(self.board.drivers.get)
        if self.only_driver is None and latest != self.attempts.driver:
            self.attempts = Attempts(self.board, latest, self.surroundings, earlier=self.attempts)
        return latest == self.attempts.driver

    def _next(self, idle_seconds: float) -> list[Any] | None:
        """Each call's number and order, or None if the worker is to leave."""
        self._idle_since = time.monotonic()
        while self.seconds_left() > 0:
            end = min(self._end, self._idle_since + idle_seconds)
            taken = self._ask(max(0, min(end - time.monotonic(), _LONGEST_WAIT_SECONDS)))
            if taken is not None:
                return None if taken == NO_TIME else taken
            served = self.attempts
            if not self._follow_driver() or (time.monotonic() >= end and self.attempts is served):
                break
            if self.stands_in_for:  # Its request does not wait.
                time.sleep(_SHORTEST_PAUSE_SECONDS)
        return None

    def _ask(self, limit: float) -> Any:
        """One call on the cluster ends a batch and brings the next. After any mishap the two are done apart."""
        line, driver, shift = self.board.line, self.attempts.driver, self._shift
        if shift is not None and not shift.has_data():
            try:
                taken = line.finish_and_next(driver, self.seat, self._wish(), shift.progress(), limit)
            except MusterError:
                self._finish()
                return None
            self._shift = None
            return taken
        self._finish()
        return self.board.asking_for_room(lambda: line.next(driver, self.seat, self._wish(), limit))

    def _wish(self) -> Wish:
        is_new = not (self.calls_made or self.stands_in_for)
        return Wish(self._name, whole_millis(self.seconds_left(), UNKNOWN), is_new, self.stands_in_for)

    def _work(self, shift: Shift) -> None:
        self.has_lent_client = False
        outer = _calling.set(self)
        busy.append(self)
        try:
            shift.make_calls()
        finally:
            busy.remove(self)
            _calling.reset(outer)

    def _finish(self) -> None:
        if self._shift is not None:
            self._shift.finish()
            self._shift = None

    def _hand_back(self) -> None:
        """A call that was interrupted stays with it, so that its leaving counts as a failed attempt at that one."""
        if self.seat:
            with suppress(MusterError):
                progress = Progress() if self._shift is None else self._shift.progress_without_data()
                self.board.hasty_line.finish(self.attempts.driver, self.seat, progress)
