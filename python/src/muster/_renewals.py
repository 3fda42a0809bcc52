"""Keeps the leases of one client's workers."""

from __future__ import annotations

import os
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from time import monotonic

from ._errors import MusterError, Status
from ._typing import TYPE_CHECKING, Any, Callable, Protocol

if TYPE_CHECKING:
    from ._engine.request import Request
    from ._net.driver import Driver


class Holder(Protocol):
    #: Seconds between renewals.
    period: float

    def renewal(self) -> Request[Any] | None: ...


class _Round:
    """The caller of the renewals that are sent together."""

    ended = False

    def is_over(self) -> bool:
        return self.ended


class Renewals:
    """Has a thread of its own, since a body that computes gives an event loop no turn.

    The thread outlives a worker by one period, so that a run's short rounds do not each start one. It uses a blocking
    client's own connection, and changes to a spare one, or back, when a renewal is late, as behind a large call.
    """

    def __init__(
        self, own: Callable[[], Driver], spare: Callable[[], AbstractContextManager[Driver]], blocking: bool
    ) -> None:
        self._own = own
        self._spare = spare
        self._blocking = blocking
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
        pid = os.getpid()  # As a green thread, it would live on in a forked child.
        with ExitStack() as opened:
            spare = None
            apart = not self._blocking
            while (holders := self._await_due()) is not None and pid == os.getpid():
                with _reporting_errors():
                    renewals = _renewals_of(holders)
                    if renewals and self._own().engine.refusal is None:
                        if apart and spare is None:
                            spare = opened.enter_context(self._spare())
                        late = _send(renewals, spare if apart and spare else self._own())
                        apart ^= late and self._blocking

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


def _renewals_of(holders: list[Holder]) -> list[Request[Any]]:
    renewals = []
    for holder in holders:
        with _reporting_errors():
            if (renewal := holder.renewal()) is not None:
                renewals.append(renewal)
    return renewals


def _send(renewals: list[Request[Any]], driver: Driver) -> bool:
    """Returns whether any went unanswered."""
    late = False
    caller = _Round()
    try:
        driver.send_ahead(renewals, caller)
        for renewal in renewals:
            try:
                driver.run(renewal)
            except MusterError as error:
                late |= error.status in (Status.NO_ANSWER, Status.NOT_SENT)
    finally:
        caller.ended = True
    return late


@contextmanager
def _reporting_errors() -> Iterator[None]:
    """All the client's leases depend on this thread."""
    try:
        yield
    except Exception:
        import logging

        logging.getLogger("muster").exception("A lease could not be renewed")
