"""Lets the driver's request for reports share a commit with its next call."""

from __future__ import annotations

import threading
from typing import Any, Callable

from .._engine.request import Request
from .._net.driver import Sender
from .._session import Session

_SECONDS_FOR_NEXT_CALL = 0.01


class Escort:
    """Runs a line's `put` and `collect`. A `collect` by itself would hold up the next call, or that call's outcome."""

    def __init__(self, session: Session, lock: threading.RLock, has_calls_out: Callable[[], bool]) -> None:
        """The lock guards what `has_calls_out` looks at."""
        self._session = session
        self._lock = lock
        self._has_left = threading.Condition(lock)
        self._has_calls_out = has_calls_out
        self._waiting: Request[Any] | None = None

    def run(self, request: Request[Any]) -> Any:
        return self._collect(request) if request.may_wait() else self._put(request)

    def _collect(self, collect: Request[Any]) -> Any:
        with self._lock:
            if not self._has_calls_out():
                self._waiting = collect
                self._has_left.wait(_SECONDS_FOR_NEXT_CALL)
                self._waiting = None
        return self._session.run(collect)

    def _put(self, put: Request[Any]) -> Any:
        sender = Sender()
        try:
            with self._lock:
                if self._waiting is not None:
                    self._session.driver().send_ahead({put: sender, self._waiting: Sender()})
                    self._waiting = None
                    self._has_left.notify()
            return self._session.run(put)
        finally:
            sender.ended = True
