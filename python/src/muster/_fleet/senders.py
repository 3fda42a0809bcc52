"""The threads on which a fleet makes its requests."""

from __future__ import annotations

import threading
from collections import deque
from functools import partial
from typing import Callable

_SECONDS_KEPT_IDLE = 1.0


class Senders:
    """Has as many threads as its jobs keep waiting, up to `most`.

    Starting a thread takes longer than many a request does. So they start each other, one at a time, and stay a while.
    """

    def __init__(self, most: int) -> None:
        self._most = most
        self._jobs: deque[Callable[[], None]] = deque()
        self._threads = self._idle = self._unfinished = 0
        self._is_growing = False
        lock = threading.Lock()
        self._added, self._finished = threading.Condition(lock), threading.Condition(lock)

    def run(self, job: Callable[..., None], *arguments: object) -> None:
        """The job must not raise."""
        with self._added:
            self._jobs.append(partial(job, *arguments))
            self._unfinished += 1
            self._added.notify()
        self._grow()

    def join(self) -> None:
        with self._finished:
            self._finished.wait_for(lambda: not self._unfinished)

    def _grow(self) -> None:
        with self._added:
            if not self._jobs or self._idle or self._is_growing or self._threads >= self._most:
                return
            self._is_growing = True
            self._threads += 1
        try:
            threading.Thread(target=self._work, name="muster-launch", daemon=True).start()
        except RuntimeError:  # The process may have no more, so the jobs wait for those that it has.
            with self._added:
                self._is_growing = False
                self._threads -= 1
                if not self._threads:
                    raise

    def _work(self) -> None:
        self._is_growing = False
        while job := self._next():
            self._grow()
            try:
                job()
            finally:
                with self._finished:
                    self._unfinished -= 1
                    self._finished.notify_all()

    def _next(self) -> Callable[[], None] | None:
        with self._added:
            self._idle += 1
            self._added.wait_for(lambda: self._jobs, _SECONDS_KEPT_IDLE)
            self._idle -= 1
            if self._jobs:
                return self._jobs.popleft()
            self._threads -= 1
            return None
