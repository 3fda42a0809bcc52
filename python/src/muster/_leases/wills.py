"""The standby's wills, by which a node ends the holder's leases as soon as the holder has died.

They go on connections of the standby's, which ends when its holder does. So a holder that keeps the GIL still comes
back after a proxy has dropped it, and no child that it has forked hides its death.
"""

from __future__ import annotations

import pickle
import socket
import struct
import threading
import time
from contextlib import suppress
from weakref import WeakKeyDictionary

from .._engine.effect import SEMAPHORE
from .._engine.engine import Engine
from .._engine.leases import RENEW_EVERY, TERM
from .._engine.request import Options, Request
from .._engine.timing import NEVER
from .._errors import MusterError
from .._net.blocking import BlockingDriver
from .._net.link import Link
from .._typing import Any, Callable
from .._wire import frames, values
from .._wire.primitives import Reader
from .standby import LOCKER_IN, LOCKER_OUT, shared_clock

_TIME = struct.Struct("d")
#: The difference is longer than a node keeps a will.
_LOCKED_AGAIN_AFTER, _KEPT_IN_LOCKER = 20.0, 30.0
_PATIENCE_AT_DEATH = 1.0


def will_for(renewal: bytes) -> bytes | None:
    """A renewal's first argument is a worker, or a lease's key, which begins with its holder."""
    if not renewal or renewal.startswith(SEMAPHORE):
        return None
    target = frames.target_of(renewal)
    reader = Reader(renewal[len(target) :])
    reader.text()
    holder = values.read(reader, None)
    if isinstance(holder, bytes):
        holder = int.from_bytes(holder[:8], "little", signed=True)
    return frames.operation(target, "will", (holder,))


class _Locker:
    """Has copies of sockets in transit between two others, which the holder keeps open too.

    A connection then outlasts the wills that were left on it, unless the holder dies. Otherwise a move to another node,
    or the end of the standby alone, would look like a death.
    """

    def __init__(self) -> None:
        self._in, self._out = socket.socket(fileno=LOCKER_IN), socket.socket(fileno=LOCKER_OUT)
        for end in self._in, self._out:
            end.setblocking(False)
        self._locked_at: WeakKeyDictionary[Link, float] = WeakKeyDictionary()

    def keep(self, link: Link) -> None:
        now = shared_clock()
        if link.socket is not None and now >= self._locked_at.get(link, -NEVER) + _LOCKED_AGAIN_AFTER:
            with suppress(OSError):  # It is full. A client that comes back in time still revokes its wills.
                socket.send_fds(self._in, [_TIME.pack(now)], [link.socket.fileno()])
                self._locked_at[link] = now

    def discard_old(self) -> None:
        with suppress(BlockingIOError):
            while _TIME.unpack(self._out.recv(_TIME.size, socket.MSG_PEEK))[0] < shared_clock() - _KEPT_IN_LOCKER:
                self._out.recv(_TIME.size)


class _Lifeline(BlockingDriver):
    """One client's wills. A thread waits for each, and so sends it again at once on a new connection."""

    def __init__(self, settings: bytes, locker: _Locker) -> None:
        unpickled, tls = pickle.loads(settings)
        super().__init__(Engine(unpickled), tls)
        self._locker = locker
        self._latest: dict[bytes, tuple[float, Request[Any]]] = {}

    def leave_one_that_is_due(self, wills: list[bytes]) -> bool:
        """Says whether there was one."""
        now = shared_clock()
        for will, (left_at, request) in list(self._latest.items()):
            # One that is answered early has been revoked, because its connection ended.
            if request.done and (request.error is None or now >= left_at + RENEW_EVERY):
                del self._latest[will]
        for will in wills:
            if will not in self._latest or now >= self._latest[will][0] + RENEW_EVERY:
                self._latest[will] = now, (request := Request("change", Options(deadline=TERM), will))
                threading.Thread(target=self._await, args=(request,), daemon=True).start()
                return True
        return False

    def is_idle(self) -> bool:
        return not self._latest

    def has_sent_all(self) -> bool:
        has_sent = all(
            request.done or (request.procedure is not None and request.procedure.may_be_waiting())
            for _, request in self._latest.values()
        )
        self._turn()  # A call counts as sent from the middle of the turn that sends it.
        return has_sent

    def _await(self, will: Request[Any]) -> None:
        with suppress(MusterError):
            self.run(will)

    def _advance(self) -> None:
        for link in self._links.values():
            self._locker.keep(link)
        super()._advance()


class Wills:
    def __init__(self, wanted: Callable[[], dict[int, tuple[bytes, list[bytes]]]]) -> None:
        #: For each client that has leases, it gives its settings and its wills, from the newest to the oldest.
        self._wanted = wanted
        self._locker = _Locker()
        self._lifelines: dict[int, _Lifeline] = {}
        self._lock = threading.Lock()

    def review(self) -> bool:
        """Leaves at most one will for each client, which bounds what many short loops over tasks cost."""
        with self._lock:
            self._locker.discard_old()
            wanted, has_left = self._wanted(), False
            for client, (settings, _) in wanted.items():
                if client not in self._lifelines:
                    self._lifelines[client] = _Lifeline(settings, self._locker)
            for client, lifeline in list(self._lifelines.items()):
                has_left |= lifeline.leave_one_that_is_due(wanted[client][1] if client in wanted else [])
                if lifeline.is_idle():
                    self._lifelines.pop(client).close()
            return has_left

    def complete(self, has_unread: Callable[[], bool]) -> None:
        """The holder may have died before its newest wills were left, or even before this process had started."""
        end = shared_clock() + _PATIENCE_AT_DEATH
        while shared_clock() < end and (has_unread() or self.review() or not self._has_sent_all()):
            time.sleep(0.005)

    def _has_sent_all(self) -> bool:
        with self._lock:
            return all(lifeline.has_sent_all() for lifeline in self._lifelines.values())
