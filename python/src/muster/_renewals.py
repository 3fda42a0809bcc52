"""Keeps the leases of one client's workers."""

from __future__ import annotations

import os
import threading
from contextlib import AbstractContextManager, ExitStack, suppress
from time import monotonic

from ._errors import MusterError
from ._typing import TYPE_CHECKING, Any, Callable, Protocol

if TYPE_CHECKING:
    from ._engine.request import Request
    from ._net.driver import Driver


class Holder(Protocol):
    #: Seconds between renewals.
    period: float

    def renewal(self) -> Request[Any] | None: ...


class Renewals:
    """Has a thread of its own, since a body that computes gives an event loop no turn.

    The thread outlives a worker by one period, so that a run's short rounds do not each start one.
    """

    def __init__(self, connect: Callable[[], AbstractContextManager[Driver]]) -> None:
        self.pid = os.getpid()
        self._connect = connect
        self._changed = threading.Condition()
        self._due: dict[Holder, float] = {}
        #: None while there is no thread.
        self._wakes_at: float | None = None

    def add(self, holder: Holder) -> None:
        with self._changed:
            due = self._due[holder] = monotonic() + holder.period
            if self._wakes_at is None:
                threading.Thread(target=self._run, name="muster-leases", daemon=True).start()
                self._wakes_at = due
            elif due < self._wakes_at:
                self._changed.notify()

    def discard(self, holder: Holder) -> None:
        with self._changed:
            self._due.pop(holder, None)

    def _run(self) -> None:
        with ExitStack() as opened:
            driver = None
            while (holders := self._await_due()) is not None:
                for renewal in filter(None, (holder.renewal() for holder in holders)):
                    driver = driver or opened.enter_context(self._connect())
                    with suppress(MusterError):
                        driver.run(renewal)

    def _await_due(self) -> list[Holder] | None:
        with self._changed:
            # A copy, because the collector can close a loop, on this thread too.
            self._wakes_at = min(self._due.copy().values(), default=None)
            if self._wakes_at is None:
                return None
            self._changed.wait(self._wakes_at - monotonic())
            now = monotonic()
            holders = [holder for holder, due in self._due.copy().items() if due <= now]
            for holder in holders:
                if holder in self._due:
                    self._due[holder] = now + holder.period
            return holders
