"""A worker's loop over a run's calls."""

from __future__ import annotations

import logging
import math
import time
from contextlib import suppress
from contextvars import ContextVar
from typing import Callable

from .._errors import MusterError, Status
from .._leased import Delivery
from .attempts import Attempts, Made
from .batches import Batch
from .board import Board, patiently
from .cancelling import GONE, RunCancelled, interrupted_by_cancelling
from .pickling import Parts
from .progress import Progress

#: A call may take this much longer than any of its function has so far.
MARGIN = 1.25
_SECONDS_TO_LEAVE = 0.5
_LONGEST_WAIT_SECONDS = 5.0
_DURATION_LIFE_SECONDS = 1.0

#: A new driver has deleted the queue, this worker was thought dead, or the cluster was away.
_PASSING = (Status.DELETED, Status.LEASE_LOST, Status.NO_ANSWER, Status.EXPIRED)

#: The workers of this process that are making a call.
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


class Worker:
    def __init__(self, board: Board, namespace: str, seconds: float, only_driver: int | None, is_local: bool) -> None:
        """One that no driver has started has no `only_driver`, and serves each in turn."""
        self.board = board
        self.namespace = namespace
        self.attempts = Attempts(board, only_driver or 0, is_local)
        self._only_driver = only_driver
        self._end = time.monotonic() + seconds - _SECONDS_TO_LEAVE
        self._calls_made = 0
        #: By function, the most seconds that a call has taken, and when that was read.
        self._durations: dict[str, tuple[float, float]] = {}
        #: Whether a call of the present batch has asked for the client.
        self.has_lent_client = False
        #: Whether someone would start another in its place. A driver replaces only the workers that it has started.
        self.is_replaceable = only_driver is not None
        self.has_made_way = False

    def seconds_left(self) -> float:
        return self._end - time.monotonic()

    def serve(self, idle_seconds: float, has_place: Callable[[], bool]) -> int:
        """Returns how many calls it made, once it is idle, short of time or not needed, or its run is cancelled."""
        with suppress(RunCancelled), interrupted_by_cancelling(self.board, self._only_driver):
            self._make_calls(idle_seconds, has_place)
        return self._calls_made

    def makes_way_for_new_worker(self, batch: Batch) -> bool:
        self.has_made_way = self.is_replaceable and self._calls_made > 0 and self.attempts.is_outdated_for(batch)
        return self.has_made_way

    def make(self, batch: Batch, call: Parts) -> Made:
        self._calls_made += 1
        outer = _calling.set(self)
        busy.append(self)
        try:
            return self.attempts.make(batch, call)
        finally:
            busy.remove(self)
            _calling.reset(outer)

    def note_duration(self, function: str, seconds: float) -> None:
        longest, read_at = self._durations.get(function, (math.inf, 0.0))
        if seconds > longest:
            self.board.asking_for_room(self.board.durations.merge, function, seconds, "max")
            self._durations[function] = seconds, read_at

    def _make_calls(self, idle_seconds: float, has_place: Callable[[], bool]) -> None:
        while self.seconds_left() > 0:
            try:
                if not self._follow_driver():
                    return
                while delivery := self._receive(idle_seconds):
                    batch = Batch(*delivery.value)
                    if self.makes_way_for_new_worker(batch) or not (self._has_time_for(batch) and has_place()):
                        with suppress(MusterError):  # Closing its client gives the batch back too.
                            self.board.calls(self.attempts.driver).release(delivery.lease or 0)
                        return
                    self._attempt(batch, delivery)
                return
            except MusterError as error:
                if error.status in GONE and self._calls_made:
                    return
                if error.status is Status.NOT_SENT:  # Its token has been withdrawn, and its successor gets a new one.
                    logging.getLogger("muster").warning("The worker is leaving: %s", error)
                    return
                if error.status not in _PASSING:
                    raise

    def _follow_driver(self) -> bool:
        latest = patiently(self.board.drivers.get)
        if self._only_driver is None and latest != self.attempts.driver:
            self.attempts = Attempts(self.board, latest, is_local=False, earlier=self.attempts)
        return latest == self.attempts.driver

    def _receive(self, idle_seconds: float) -> Delivery | None:
        def receive() -> Delivery:
            limit = max(0, min(end - time.monotonic(), _LONGEST_WAIT_SECONDS))
            return self.board.calls(self.attempts.driver).receive(limit=limit)

        end = min(self._end, time.monotonic() + idle_seconds)
        while self.seconds_left() > 0:
            delivery = self.board.asking_for_room(receive)
            if delivery.lease is not None:
                return delivery
            served = self.attempts
            if not self._follow_driver() or (time.monotonic() >= end and self.attempts is served):
                break
        return None

    def _has_time_for(self, batch: Batch) -> bool:
        if math.isinf(self._end):
            return True
        longest, read_at = self._durations.get(batch.function, (0.0, -math.inf))
        if time.monotonic() > read_at + _DURATION_LIFE_SECONDS:
            longest = patiently(self.board.durations.get, batch.function) or 0.0
            self._durations[batch.function] = longest, time.monotonic()
        if self._calls_made:
            return self.seconds_left() > longest * MARGIN
        # No worker will have more time than a new one, and a call that outlasted one says little about the next.
        if longest > self.seconds_left():
            patiently(self.board.durations.remove, batch.function)
            self._durations[batch.function] = 0.0, -math.inf
        return True

    def _attempt(self, batch: Batch, delivery: Delivery) -> None:
        with delivery:
            self.has_lent_client = False
            progress = Progress(self, batch)
            if progress.take():
                progress.answer()
            progress.notify()
        progress.await_driver()
