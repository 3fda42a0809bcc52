"""A second process, which renews the leases that this one is late with, as when a call keeps the GIL.

It is told of each lease before the holder gets that, and of each renewal. So it usually never connects.
"""

from __future__ import annotations

import _socket  # Eventlet and gevent leave these sockets alone, so any thread can use them.
import os
import pickle
import posix  # Likewise. Gevent's `waitpid` waits for ever for a child that ended before it was watched.
import struct
import sys
from contextlib import suppress
from itertools import count
from time import CLOCK_MONOTONIC, clock_gettime, monotonic
from weakref import ref

from ._engine.settings import numpy_finder
from ._engine.timing import NEVER
from ._typing import TYPE_CHECKING, Any, Callable

if TYPE_CHECKING:
    from ._net.driver import Driver

MOST_MESSAGE_BYTES = 1 << 20
#: The standby's descriptors. It ends when the lifeline does.
INBOX, LIFELINE = 3, 4
#: Through a shell that exits, so that the program has no child of which it does not know.
_IN_BACKGROUND = f'exec {INBOX}<&0 {LIFELINE}<&1; "$@" </dev/null >/dev/null 2>&1 &'
_PROGRAM = """import sys
sys.path[:] = *filter(None, sys.path), sys.argv[1]
from muster._standby_process import serve
serve()"""
_SECONDS_BETWEEN_STARTS = 3.0
#: A `timeval`, for a standby that has stopped reading.
_PATIENCE = struct.pack("ll", 2, 0)
_SETTINGS_LIFE = 1.0

_numbers = count()


class Cover:
    """Some of one client's leases. Only the thread that renews them withdraws them, since no signal interrupts it."""

    def __init__(self, own: Driver) -> None:
        self._own = own
        self._number = next(_numbers)
        #: The holder of each lease that the standby has, by the number of the message that told of it.
        self._told: dict[int, tuple[int, ref[Any]]] = {}
        self._settings, self._settings_at = b"", -NEVER

    def add(self, holder: object, renewal: bytes, period: float, due: float) -> None:
        """The standby takes over half a period after a renewal was due."""
        if settings := self._pickled_settings():
            number = next(_numbers)
            self._told[number] = id(holder), ref(holder)
            _standby.tell((self._number, id(holder), number, (settings, renewal, period, _by_shared_clock(due))))

    def postpone(self, holder: object, due: float) -> None:
        """Only after a renewal has succeeded: a thread that gets the GIL now and then may never finish one."""
        if self._told:
            _standby.tell((self._number, id(holder), next(_numbers), _by_shared_clock(due)))

    def keep_only(self, is_held: Callable[[Any], bool]) -> None:
        """A withdrawal names the message that it ends, so that it cannot end one which a caller sends meanwhile."""
        told = self._told.copy()
        latest = {told[number][0]: number for number in sorted(told)}
        for number, (key, holder) in told.items():
            if number == latest[key]:
                if (living := holder()) is not None and is_held(living):
                    continue
                _standby.tell((self._number, key, number, None))
            self._told.pop(number, None)

    def _pickled_settings(self) -> bytes:
        own, now = self._own, monotonic()
        if now >= self._settings_at + _SETTINGS_LIFE:
            if own.tls is not None:
                from ._net.tls import can_be_pickled

                if not can_be_pickled(own.tls):
                    return b""
            settings = own.engine.settings_for_copy()
            settings = settings._replace(client_name=None, numpy=numpy_finder("array"), seen_eras=None)
            self._settings, self._settings_at = pickle.dumps((settings, own.tls)), now
        return self._settings


def shared_clock() -> float:
    """Unlike `monotonic`, it is the same in all processes on every system."""
    return clock_gettime(CLOCK_MONOTONIC)


def _by_shared_clock(time: float) -> float:
    return shared_clock() + time - monotonic()


class _Standby:
    """It takes no lock, which a signal's exception could leave held. Each message is one datagram."""

    def __init__(self) -> None:
        #: This process's ends of the inbox and the lifeline, under None.
        self._ends: dict[None, tuple[_socket.socket, _socket.socket]] = {}
        self._may_start_at = -NEVER

    def tell(self, message: object) -> None:
        for _ in range(2):
            try:
                if not self._ends and monotonic() >= self._may_start_at:
                    self._start()
                if (ends := self._ends.get(None)) is not None:
                    ends[0].send(pickle.dumps(message))
                return
            except OSError as error:
                if error.errno is None:  # A signal's handler has raised it.
                    raise
                import logging

                logging.getLogger("muster").warning("The process that stands by to renew leases failed: %s", error)
                self._close()

    def forget(self) -> None:
        """A forked child must not keep its parent's standby alive."""
        self._close()
        self._may_start_at = -NEVER

    def _close(self) -> None:
        for end in self._ends.pop(None, ()):
            end.close()

    def _start(self) -> None:
        if getattr(sys, "frozen", False) or not sys.executable:  # A frozen program would start itself again.
            return
        outbox, inbox = _socket.socketpair(_socket.AF_UNIX, _socket.SOCK_DGRAM)
        held_end, lifeline = _socket.socketpair()
        try:
            for end in outbox, inbox, lifeline:
                end.setblocking(True)
            outbox.setsockopt(_socket.SOL_SOCKET, _socket.SO_SNDTIMEO, _PATIENCE)
            outbox.setsockopt(_socket.SOL_SOCKET, _socket.SO_SNDBUF, MOST_MESSAGE_BYTES)
            inbox.setsockopt(_socket.SOL_SOCKET, _socket.SO_RCVBUF, MOST_MESSAGE_BYTES)
            if self._ends.setdefault(None, (outbox, held_end))[0] is outbox:
                self._may_start_at = monotonic() + _SECONDS_BETWEEN_STARTS
                _spawn(inbox.fileno(), lifeline.fileno())
        finally:
            inbox.close()
            lifeline.close()


def _spawn(inbox: int, lifeline: int) -> None:
    sources = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
    command = ["sh", "-c", _IN_BACKGROUND, "sh", sys.executable, "-S", "-c", _PROGRAM, sources, str(os.getpid())]
    files = [(os.POSIX_SPAWN_DUP2, inbox, 0), (os.POSIX_SPAWN_DUP2, lifeline, 1)]
    environment = {**os.environ, "PYTHONPATH": ""}
    # In a group of its own, since the program may survive a signal to its group.
    shell = posix.posix_spawn("/bin/sh", command, environment, file_actions=files, setpgroup=0)
    with suppress(ChildProcessError):  # The program may reap all its children.
        posix.waitpid(shell, 0)


_standby = _Standby()
os.register_at_fork(after_in_child=_standby.forget)
