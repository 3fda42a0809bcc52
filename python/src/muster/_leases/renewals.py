"""Renews a client's leases from threads of their own, since a caller that computes gives its client no turn."""

from __future__ import annotations

import _thread  # Its names and time's are looked up late, since eventlet and gevent may replace them after this import.
import os
import threading
import time
import weakref
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from time import monotonic

from .._engine.leases import RENEW_EVERY, RENEWAL_TICK, TERM, Lease, LeaseName
from .._engine.request import Options, Request
from .._engine.timing import NEVER
from .._errors import MusterError, Status
from .._leased import Delivery
from .._typing import TYPE_CHECKING, Any, Callable, Protocol
from .._wire import frames
from .pace import Pace, is_unanswered
from .standby import Cover, await_standby

if TYPE_CHECKING:
    from .._net.driver import Driver

    Spare = Callable[[Driver], AbstractContextManager[Driver]]

_LEASE_IS_GONE = (Status.LEASE_LOST, Status.NO_NAMESPACE, Status.WRONG_TYPE)


class Holder(Protocol):
    #: Seconds between renewals.
    period: float
    pace: Pace

    def renewal(self) -> Request[Any] | None: ...
    def holds_tasks(self) -> bool: ...
    def is_left(self) -> bool: ...


class _Round:
    """The caller of the renewals that are sent together."""

    ended = False

    def is_over(self) -> bool:
        return self.ended


class _Courier(ExitStack):
    """Uses a blocking client's own connection, and changes to a spare one, or back, when a renewal is late."""

    def __init__(self, own: Driver, spare_for: Spare) -> None:
        super().__init__()
        self._own = own
        self._spare_for = spare_for
        self._spare: Driver | None = None
        self._is_apart = not own.blocks

    def send(self, renewals: list[Request[Any]]) -> None:
        if renewals and self._own.engine.refusal is None:
            if self._is_apart and self._spare is None:
                self._spare = self.enter_context(self._spare_for(self._own))
            late = send_together(renewals, self._spare if self._is_apart and self._spare else self._own)
            self._is_apart ^= late and self._own.blocks


class _Wait:
    """A request for a lease, which needs a will even before its grant: a dead waiter would be given the next item."""

    def __init__(self, lease: Lease) -> None:
        self.lease = weakref.ref(lease)
        self.is_covered = False

    def goes_on(self) -> bool:
        lease = self.lease()
        return lease is not None and lease.request.result is None and monotonic() < lease.renews_at + TERM


class LeaseKeeper:
    """Renews the items and permits that callers hold. It takes no lock, which a signal's exception could leave held."""

    def __init__(self, own: Driver, spare_for: Spare) -> None:
        self._own = own
        self._spare_for = spare_for
        self._held = own.engine.tracker.held
        self._cover = Cover(own)
        #: The thread that does the work, under None.
        self._claim: dict[None, object] = {}
        self._waits: dict[_Wait, None] = {}

    def keeping(self, operation: bytes, is_kept: bool, grant: Any) -> Any:
        """Passes on a grant, whose lease is held by now."""
        number = grant._lease if isinstance(grant, Delivery) else grant[0] if isinstance(grant, list) else grant
        lease = self._held.get(LeaseName(frames.target_of(operation), number))
        if isinstance(grant, Delivery) and lease is not None:
            lease.is_left = partial(grant._custody.is_over, weakref.ref(grant))
        if lease is not None and not is_kept:
            self.keep(lease)
        return grant

    def keep(self, lease: Lease) -> None:
        """May come in the turn that finds the grant, since other work may keep the GIL before the caller wakes."""
        self._start()
        self._cover.add(lease, lease.operation("renew"), RENEW_EVERY, lease.renews_at)

    def note_request(self, lease: Lease) -> None:
        """The standby is told only of those that are still waiting at the next tick."""
        self._waits[_Wait(lease)] = None
        self._start()

    def _start(self) -> None:
        if not self._claim:
            _thread.start_new_thread(self._run, ())  # Unlike a `Thread`, it starts in one step.

    def _run(self) -> None:
        own_claim = object()
        while self._is_needed() and self._claim.setdefault(None, own_claim) is own_claim:
            with _reporting_errors(), _Courier(self._own, self._spare_for) as courier:
                time.sleep(RENEWAL_TICK)
                while self._is_needed():
                    self._renew_those_due(courier)
                    time.sleep(RENEWAL_TICK)
            self._sweep()
            self._claim.clear()

    def _sweep(self) -> None:
        if self._own.pid == os.getpid():
            self._cover_waits()
            self._cover.keep_only(
                lambda each: each in self._waits if type(each) is _Wait else each.name() in self._held
            )

    def _cover_waits(self) -> None:
        for wait in self._waits.copy():
            if not wait.goes_on():
                del self._waits[wait]
            elif not wait.is_covered and (lease := wait.lease()) is not None:
                wait.is_covered = True
                self._cover.add(wait, lease.operation("renew"), RENEW_EVERY, NEVER)

    def _is_needed(self) -> bool:
        has_work = bool(self._held or self._waits) or not self._cover.is_empty()
        return has_work and self._own.pid == os.getpid()  # A green thread lives on in a forked child.

    def _renew_those_due(self, courier: _Courier) -> None:
        now = monotonic()
        renewals: dict[Lease, Request[Any]] = {}
        for name, lease in self._held.copy().items():
            if lease.is_left is not None and lease.is_left():
                self._held.pop(name, None)
            elif now >= lease.renews_at:
                lease.plan_renewal(now)
                renewals[lease] = Request("change", Options(deadline=RENEW_EVERY), lease.operation("renew"))
        self._sweep()
        courier.send(list(renewals.values()))
        for lease, renewal in renewals.items():
            if renewal.value:
                self._cover.postpone(lease, lease.renews_at)
            elif isinstance(renewal.error, MusterError) and renewal.error.status in _LEASE_IS_GONE:
                self._held.pop(lease.name(), None)


class Renewals:
    """Renews tasks' leases. Its thread outlives a worker by one period, so short rounds do not each start one."""

    def __init__(self, own: Driver, spare_for: Spare) -> None:
        self._own = own
        self._spare_for = spare_for
        self._cover = Cover(own)
        #: It is entered directly, since a signal could stop the condition's exit before that lets go of it.
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._due: dict[Holder, float] = {}
        #: None while there is no thread.
        self._wakes_at: float | None = None

    def add(self, holder: Holder) -> None:
        """Comes before its first claim."""
        if holder.period < RENEW_EVERY:
            await_standby()
        with self._lock:
            due = self._due[holder] = monotonic() + holder.period
            if self._wakes_at is None:
                threading.Thread(target=self._run, name="muster-leases", daemon=True).start()
                self._wakes_at = due
            elif due < self._wakes_at:
                self._changed.notify()

    def cover(self, holder: Holder, renewal: bytes) -> None:
        """Comes before a body that may leave no other thread a turn."""
        self._cover.add(holder, renewal, holder.period, monotonic() + holder.period)

    def discard(self, holder: Holder) -> None:
        with self._lock:
            self._due.pop(holder, None)

    def _run(self) -> None:
        pid = os.getpid()  # As a green thread, it would live on in a forked child.
        with _Courier(self._own, self._spare_for) as courier:
            while (holders := self._await_due()) is not None and pid == os.getpid():
                with _reporting_errors():
                    self._renew(holders, courier)
        if pid == os.getpid():
            self._cover.keep_only(self._is_renewed)

    def _is_renewed(self, holder: Any) -> bool:
        return holder in self._due and self._own.engine.refusal is None and holder.holds_tasks()

    def _renew(self, holders: list[Holder], courier: _Courier) -> None:
        began = monotonic()
        renewals: dict[Holder, Request[Any]] = {}
        for holder in holders:
            with _reporting_errors():
                if holder.is_left():
                    self.discard(holder)
                elif (renewal := holder.renewal()) is not None:
                    renewals[holder] = renewal
        self._cover.keep_only(self._is_renewed)
        courier.send(list(renewals.values()))
        ended = monotonic()
        for holder, renewal in renewals.items():
            due = began + holder.period
            holder.pace.note(renewal, ended - began)
            if rest := holder.pace.rest():
                due = ended + rest
                with self._lock:
                    if holder in self._due:
                        self._due[holder] = due
            if renewal.value is True:
                self._cover.postpone(holder, due)

    def _await_due(self) -> list[Holder] | None:
        with self._lock:
            # A copy, because the collector can close a loop, on this thread too.
            self._wakes_at = min(self._due.copy().values(), default=None)
            if self._wakes_at is None:
                return None
            # A lease that the cluster will refuse may be too long for any timer.
            self._changed.wait(min(self._wakes_at - monotonic(), RENEW_EVERY))
            now = monotonic()
            holders = [holder for holder, due in self._due.copy().items() if due <= now]
            for holder in holders:
                if holder in self._due:
                    self._due[holder] = now + holder.period
            return holders


def send_together(renewals: list[Request[Any]], driver: Driver) -> bool:
    """Returns whether any went unanswered."""
    caller = _Round()
    try:
        driver.send_ahead(renewals, caller)
        for renewal in renewals:
            with suppress(MusterError):
                driver.run(renewal)
    finally:
        caller.ended = True
    return any(map(is_unanswered, renewals))


@contextmanager
def _reporting_errors() -> Iterator[None]:
    """All the client's leases depend on this thread."""
    try:
        yield
    except Exception:
        import logging

        logging.getLogger("muster").exception("A lease could not be renewed")
