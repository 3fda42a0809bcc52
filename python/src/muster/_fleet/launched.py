"""Workers that a platform starts."""

from __future__ import annotations

import logging
import threading
import time
import traceback
import uuid
from concurrent.futures import BrokenExecutor
from typing import Callable

from .._errors import without_secrets
from .._run.board import Board, patiently
from . import Event

_MOST_FAILURES_IN_A_ROW = 8
_SECONDS_TO_COME = 30
_FIRST_PAUSE_SECONDS = 0.1


class LaunchTraceback(Exception):
    """Stands for the exception that a launch raised, which may quote the run's token."""


class LaunchedFleet:
    """Workers that a platform starts when it is asked to: perhaps late, twice or never."""

    def __init__(
        self, workers: int, event: Callable[[], Event], board: Board, launch: Callable[[Event], object]
    ) -> None:
        self._workers = workers
        self._event = event
        self._board = board
        self._launch = launch
        self._places = board.places(workers)
        patiently(self._places.init, workers)
        self._coming: dict[str, float] = {}
        self._errors: dict[str, Exception] = {}
        self._arrivals = 0
        #: Since a worker last came, and since one was last at work.
        self._failures = self._failures_without_workers = 0
        self._last_failure = 0.0

    def tend(self, unfinished: int) -> None:
        if not unfinished:
            return
        # Before the places are counted, since a worker takes its place and then says that it has come.
        awaited = set(patiently(self._board.launches.keys)) if self._coming else set()
        working = self._workers - patiently(self._places.available)
        if self._failures and (arrivals := patiently(self._board.arrivals.get)) != self._arrivals:
            self._arrivals, self._failures = arrivals, 0
        if working or not self._failures:
            self._failures_without_workers = 0
        for ticket, launched_at in list(self._coming.items()):
            if ticket not in awaited:
                del self._coming[ticket]
                self._failures = 0
            elif ticket in self._errors or time.monotonic() > launched_at + _SECONDS_TO_COME:
                self._give_up_on(ticket)
        if time.monotonic() > self._last_failure + _FIRST_PAUSE_SECONDS * 2**self._failures:
            for _ in range(min(self._workers, unfinished) - working - len(self._coming)):
                self._start()

    def stop(self) -> None:
        """Its workers leave by themselves once they are idle."""

    def _give_up_on(self, ticket: str) -> None:
        error = self._errors.pop(ticket, None)
        patiently(self._board.launches.remove, ticket)
        if self._coming.pop(ticket) < self._last_failure:  # Those that were under way together count once.
            return
        if not self._failures:
            self._arrivals = patiently(self._board.arrivals.get)
        self._failures = min(self._failures + 1, _MOST_FAILURES_IN_A_ROW)
        self._failures_without_workers += 1
        self._last_failure = time.monotonic()
        cause = f"brought no worker in {_SECONDS_TO_COME} s" if error is None else without_secrets(f"raised {error!r}")
        if self._failures_without_workers == _MOST_FAILURES_IN_A_ROW:
            broken = BrokenExecutor(f"{_MOST_FAILURES_IN_A_ROW} launches in a row have failed, and the last {cause}")
            if error is not None:
                lines = traceback.format_exception(type(error), error, error.__traceback__)
                broken.__cause__ = LaunchTraceback(without_secrets("\n" + "".join(lines).rstrip()))
            raise broken
        logging.getLogger("muster").warning("A launch %s", cause)

    def _start(self) -> None:
        ticket = uuid.uuid4().hex
        patiently(self._board.launches.set, ticket, True)
        self._coming[ticket] = time.monotonic()

        def launch() -> None:
            try:
                self._launch({**self._event(), "workers": str(self._workers), "ticket": ticket})
            except Exception as error:
                if ticket in self._coming:
                    self._errors[ticket] = error

        # The callable may return only when its worker has.
        threading.Thread(target=launch, name="muster-launch", daemon=True).start()
