"""The two ways to keep a run's workers alive. Each is tended from one thread."""

from __future__ import annotations

import logging
import os
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import BrokenExecutor
from typing import Callable

from .board import Board, patiently

#: What a worker is told. As a variable of its environment, a key is in capitals after `MUSTER_`.
Event = dict[str, str]

_THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS")
#: The exit status of a worker that could not work in its run, as opposed to one that a call has ended.
CANNOT_JOIN = 78
_MOST_FAILURES_IN_A_ROW = 8
_SECONDS_TO_COME = 30
_FIRST_PAUSE_SECONDS = 0.1


class LocalFleet:
    """Processes of this machine, which end when their driver does."""

    def __init__(self, workers: int, event: Callable[[], Event]) -> None:
        self._event = event
        self.cores = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
        self._environment = {
            **dict.fromkeys(_THREAD_VARIABLES, str(max(1, self.cores // max(1, workers)))),
            **os.environ,
            "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)),
        }
        self.processes = [self._start() for _ in range(workers)]

    def tend(self, _unfinished: int) -> None:
        for index, process in enumerate(self.processes):
            if process.poll() == CANNOT_JOIN:
                raise BrokenExecutor("a worker could not join the run or had no room in it, and has printed why")
            if process.returncode is not None:
                process.communicate()
                self.processes[index] = self._start()

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.communicate()

    def _start(self) -> subprocess.Popen[bytes]:
        command = [sys.executable, "-u", "-m", "muster.worker", "--with-parent"]
        environment = {**self._environment, **{f"MUSTER_{key.upper()}": value for key, value in self._event().items()}}
        # In a session of its own, since a terminal's Ctrl-C is for the driver.
        return subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, start_new_session=True)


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
        self._failures = 0
        self._last_failure = 0.0

    def tend(self, unfinished: int) -> None:
        if not unfinished:
            return
        # Before the places are counted, since a worker takes its place and then says that it has come.
        awaited = set(patiently(self._board.launches.keys)) if self._coming else set()
        working = self._workers - patiently(self._places.available)
        for ticket, launched_at in list(self._coming.items()):
            if ticket not in awaited:
                del self._coming[ticket]
                self._failures = 0
            elif ticket in self._errors or time.monotonic() > launched_at + _SECONDS_TO_COME:
                self._give_up_on(ticket, working)
        if time.monotonic() > self._last_failure + _FIRST_PAUSE_SECONDS * 2**self._failures:
            for _ in range(min(self._workers, unfinished) - working - len(self._coming)):
                self._start()

    def stop(self) -> None:
        """Its workers leave by themselves once they are idle."""

    def _give_up_on(self, ticket: str, working: int) -> None:
        error = self._errors.pop(ticket, None)
        patiently(self._board.launches.remove, ticket)
        if self._coming.pop(ticket) < self._last_failure:  # Those that were under way together count once.
            return
        self._failures = min(self._failures + 1, _MOST_FAILURES_IN_A_ROW)
        self._last_failure = time.monotonic()
        cause = f"raised {error!r}" if error else f"brought no worker in {_SECONDS_TO_COME} s"
        if self._failures == _MOST_FAILURES_IN_A_ROW and not working:
            raise BrokenExecutor(f"{self._failures} launches in a row have failed, and the last {cause}") from error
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
