"""Mutual exclusion that survives an exception at any instruction, also in the code that would clean up after one."""

from __future__ import annotations

import os
import threading  # Its names are looked up late, since eventlet and gevent may replace them after this import.

from .._errors import MisuseError
from .._typing import TYPE_CHECKING, Any, Callable, cast
from .interrupts import is_from_builtin

if TYPE_CHECKING:
    from collections.abc import Iterator

REENTERED = "a signal handler cannot use a client that its thread is already using"
#: How late a waiter can be to notice that the turn before it was cut short.
_PATIENCE = 0.1


class Visit:
    """One thread's stay in a function, of which any thread can tell whether it is over.

    A second signal can skip a `finally` block. So the function runs in a generator, whose state the interpreter keeps.
    """

    def __init__(self, work: Callable[..., None], *arguments: object) -> None:
        self.thread = threading.get_ident()
        self._steps = self._do(work, arguments)

    def make(self) -> None:
        for _ in self._steps:
            pass

    def is_over(self) -> bool:
        return not cast("Any", self._steps).gi_running

    def _do(self, work: Callable[..., None], arguments: tuple[object, ...]) -> Iterator[None]:
        work(self, *arguments)
        yield from ()


class Turns:
    """Runs one action at a time. After one that was cut short, it runs `recover` before the next.

    A lock would stay locked if an exception came just after it was taken, so the one here only wakes those who wait.
    """

    def __init__(self, recover: Callable[[], None]) -> None:
        self._recover = recover
        self._pid = os.getpid()
        #: The visit that began a turn, under None. Under a visit that was cut short, the one that took over from it.
        self._holders: dict[Visit | None, Visit] = {}
        self._vacancy = threading.Lock()

    def take(self, action: Callable[..., None], *arguments: object) -> None:
        if self._pid != os.getpid():  # Green threads live on in a forked child.
            raise MisuseError("this call was begun before a fork, and goes on only in the parent")
        Visit(self._take, action, arguments).make()

    def was_cut_short(self) -> bool:
        """Whether the last turn is unfinished, if none is under way."""
        return bool(self._holders)

    def _take(self, visit: Visit, action: Callable[..., None], arguments: tuple[object, ...]) -> None:
        self._enter(visit)
        if len(self._holders) > 1:
            self._recover()
        action(*arguments)
        self._holders = {}
        wake(self._vacancy)

    def _enter(self, visit: Visit) -> None:
        while True:
            holders = self._holders
            holder = holders.setdefault(None, visit)
            while holder is not visit and holder.is_over():
                holder = holders.setdefault(holder, visit)
            if holders is not self._holders:
                continue
            if holder is visit:
                return
            if holder.thread == visit.thread:
                raise MisuseError(REENTERED)
            self._vacancy.acquire(timeout=_PATIENCE)


def wake(sleep: threading.Lock) -> None:
    """Lets one thread through that sleeps, or will sleep, by acquiring the lock."""
    if sleep.locked():
        try:
            sleep.release()
        except RuntimeError as error:  # Another thread has just done so.
            if not is_from_builtin(error):
                raise
