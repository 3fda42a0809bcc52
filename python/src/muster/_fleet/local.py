"""Workers that are processes of the driver's machine."""

from __future__ import annotations

import json
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import BrokenExecutor
from contextlib import suppress
from itertools import cycle, islice
from typing import Callable

from . import WHOLE_EVENT, Event, present_path, worker_command
from .cores import own_cores

_THREAD_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS")
#: The exit status of a worker that could not work in its run, as opposed to one that a call has ended.
CANNOT_JOIN = 78
_MOST_FAILURES_IN_A_ROW = 8
#: Each look at a process takes the GIL from a thread that submits.
_LOOKED_AT_TOGETHER = 32
#: For a local worker's call to run its `finally` blocks.
SECONDS_TO_UNWIND = 1.0


class _LocalWorker(subprocess.Popen[bytes]):
    """Its input is a socket, on which it says that it has started, and is told to end."""

    def __init__(self, event: Event, environment: dict[str, str], folder: bytes, false_starts: int) -> None:
        self.false_starts = false_starts
        self._lifeline, its_end = socket.socketpair()
        self._lifeline.setblocking(False)
        with its_end:
            super().__init__(
                [*worker_command(), "--parent", str(os.getpid())],
                env={**environment, WHOLE_EVENT: json.dumps(event)},
                cwd=folder if os.path.isdir(folder) else None,
                stdin=its_end.fileno(),
                pass_fds=[int(event["variables_file"])] if "variables_file" in event else [],
                start_new_session=True,  # A terminal's Ctrl-C is for the driver.
            )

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

    def __init__(
        self, workers: int, event: Callable[[], Event], variables: dict[str, str] | None = None, folder: bytes = b""
    ) -> None:
        """By default they start with this process's variables and path, and in its folder."""
        self._event = event
        self._folder = folder
        self.cores = own_cores()
        self._environment = {
            **dict.fromkeys(_THREAD_VARIABLES, str(max(1, self.cores // max(1, workers)))),
            **(variables or {**os.environ, **present_path()}),
        }
        self._turns = cycle(range(workers))
        self.processes = [self._start() for _ in range(workers)]

    def tend(self, _unfinished: int) -> None:
        for index in islice(self._turns, min(len(self.processes), _LOOKED_AT_TOGETHER)):
            process = self.processes[index]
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
        return _LocalWorker(self._event(), self._environment, self._folder, false_starts)
