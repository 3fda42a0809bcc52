"""The two ways to keep a run's workers alive. Each is tended from one thread."""

from __future__ import annotations

import logging
import os
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
import uuid
from concurrent.futures import BrokenExecutor
from contextlib import suppress
from typing import Callable

from .._errors import MusterError, Status, without_secrets
from .board import Board, patiently
from .cores import own_cores

#: What a worker is told. As a variable of its environment, a key is in capitals after `MUSTER_`.
Event = dict[str, str]

_THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS")
#: The exit status of a worker that could not work in its run, as opposed to one that a call has ended.
CANNOT_JOIN = 78
_MOST_FAILURES_IN_A_ROW = 8
_SECONDS_TO_COME = 30
#: Far less than a lease lasts.
_SECONDS_SURE_OF_PLACE = 1.0
_FIRST_PAUSE_SECONDS = 0.1
#: For a local worker's call to run its `finally` blocks.
SECONDS_TO_UNWIND = 1.0
#: As `-m` would, but without the current folder ahead of the driver's path.
_RUN_MODULE = """import sys
sys.path[:] = filter(None, sys.path)
import runpy
runpy.run_module(sys.argv.pop(1), run_name="__main__", alter_sys=True)"""


class LaunchTraceback(Exception):
    """Stands for the exception that a launch raised, which may quote the run's token."""


class _LocalWorker(subprocess.Popen[bytes]):
    """Its input is a socket, on which it says that it has started, and is told to end."""

    def __init__(self, environment: dict[str, str], false_starts: int) -> None:
        self.false_starts = false_starts
        self._lifeline, its_end = socket.socketpair()
        self._lifeline.setblocking(False)
        command = [sys.executable, "-u", "-c", _RUN_MODULE, "muster.worker", "--parent", str(os.getpid())]
        with its_end:  # In a session of its own, since a terminal's Ctrl-C is for the driver.
            super().__init__(command, env=environment, stdin=its_end.fileno(), start_new_session=True)

    def has_started(self) -> bool:
        with suppress(OSError):
            return bool(self._lifeline.recv(1, socket.MSG_PEEK))
        return False

    def ask_to_end(self) -> None:
        with suppress(OSError):  # Unlike closing, this works even if a forked child has the socket too.
            self._lifeline.shutdown(socket.SHUT_WR)

    def end_with_its_programs(self) -> None:
        with suppress(ProcessLookupError, PermissionError):
            os.killpg(self.pid, signal.SIGKILL)
        self.wait()
        self._lifeline.close()


class LocalFleet:
    """Processes of this machine, which end when their driver does."""

    def __init__(self, workers: int, event: Callable[[], Event]) -> None:
        self._event = event
        self.cores = own_cores()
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
                false_starts = 0 if process.has_started() else process.false_starts + 1
                if false_starts == _MOST_FAILURES_IN_A_ROW:
                    raise BrokenExecutor(
                        f"{false_starts} workers in a row ended as they started, the last with {process.returncode}"
                    )
                process.end_with_its_programs()
                self.processes[index] = self._start(false_starts)

    def stop(self) -> None:
        for process in self.processes:
            process.ask_to_end()
        end = time.monotonic() + SECONDS_TO_UNWIND
        for process in self.processes:
            with suppress(subprocess.TimeoutExpired):
                process.wait(max(0, end - time.monotonic()) if process.has_started() else 0)
            process.end_with_its_programs()

    def _start(self, false_starts: int = 0) -> _LocalWorker:
        variables = {f"MUSTER_{key.upper()}": value for key, value in self._event().items()}
        return _LocalWorker({**self._environment, **variables}, false_starts)


class Place:
    """A launched worker's place in its fleet. It goes to another if the worker is paused or cut off."""

    def __init__(self, board: Board, workers: int, ticket: str) -> None:
        self._places = board.places(workers)
        self._asked_at = time.time()
        self.lease = patiently(self._places.try_acquire)
        patiently(board.arrivals.add)
        patiently(board.launches.remove, ticket)

    def keep(self) -> bool:
        """Only the wall clock may show that a process was frozen."""
        if self.lease is not None and 0 <= time.time() - self._asked_at < _SECONDS_SURE_OF_PLACE:
            return True
        self._asked_at = time.time()
        try:
            if self.lease is not None and patiently(self._places.renew, self.lease):
                return True
        except MusterError as error:
            if error.status is not Status.LEASE_LOST:
                raise
        self.lease = patiently(self._places.try_acquire)
        return self.lease is not None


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
