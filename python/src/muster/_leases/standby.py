"""A second process, which renews the leases that this one is late with, as when a call keeps the GIL.

It is told of each lease before the holder gets that, and of each renewal. It also leaves the holder's `wills`.
"""

from __future__ import annotations

import _socket  # Eventlet and gevent leave these sockets alone, so any thread can use them.
import os
import pickle
import posix  # Likewise. Gevent's `waitpid` waits for ever for a child that ended before it was watched.
import struct
import sys
import time  # Its `sleep` is looked up late, since eventlet and gevent may replace it after this import.
from contextlib import suppress
from io import BytesIO
from itertools import count
from time import CLOCK_MONOTONIC, clock_gettime, monotonic
from weakref import ref

from .._engine.settings import numpy_finder
from .._engine.timing import NEVER
from .._followed_file import Followed
from .._net.interrupts import is_from_system
from .._typing import TYPE_CHECKING, Any, Callable, NamedTuple
from .reaping import reap_standbys

if TYPE_CHECKING:
    from .._net.driver import Driver

MOST_MESSAGE_BYTES = 1 << 20
#: The standby's descriptors. It ends when the lifeline does.
INBOX, LIFELINE, LOCKER_IN, LOCKER_OUT = 3, 4, 5, 6
#: A scheduler may send these to all of a job's processes, and the program may survive them.
_IGNORING_SIGNALS = "trap '' HUP INT QUIT TERM USR1 USR2 ALRM XCPU"
#: Through a shell that exits, so that the program has no child of which it does not know.
_IN_BACKGROUND = f'{_IGNORING_SIGNALS}; exec {INBOX}<&0 {LIFELINE}<&1; "$@" </dev/null >/dev/null 2>&1 &'
_PROGRAM = """import sys
sys.path[:] = *filter(None, sys.path), sys.argv[1]
from muster._leases.standby_process import serve
serve()"""
SECONDS_BETWEEN_STARTS = 3.0
#: A `timeval`, for a standby that has stopped reading.
_PATIENCE = struct.pack("ll", 2, 0)
_SETTINGS_LIFE = 1.0
_LONGEST_START = 30.0

_numbers = count()


class Terms(NamedTuple):
    settings: bytes
    renewal: bytes
    period: float
    due: float


class _Message(NamedTuple):
    client: int
    holder: int
    #: The standby heeds only a holder's highest.
    number: int
    #: None for a withdrawal.
    terms: Terms | None


class Cover:
    """Some of one client's leases. Only the thread that renews them withdraws them, since no signal interrupts it."""

    def __init__(self, own: Driver) -> None:
        self._own = own
        self._number = next(_numbers)
        #: By its number, the message that told the standby of each lease, and the holder.
        self._told: dict[int, tuple[_Message, ref[Any]]] = {}
        #: Those that `keep_only` last kept, by the holder's id.
        self._latest: dict[int, _Message] = {}
        self._settings, self._settings_at = b"", -NEVER

    def is_empty(self) -> bool:
        return not self._told

    def add(self, holder: object, renewal: bytes, period: float, due: float) -> None:
        """The standby takes over half a period after a renewal was due."""
        if settings := self._pickled_settings():
            terms = Terms(settings, renewal, period, _by_shared_clock(due))
            message = _Message(self._number, id(holder), next(_numbers), terms)
            self._told[message.number] = message, ref(holder)
            _standby.tell(message)

    def postpone(self, holder: object, due: float) -> None:
        """Only after a renewal has succeeded: a thread that gets the GIL now and then may never finish one."""
        if (message := self._latest.get(id(holder))) is not None and message.terms is not None:
            terms = message.terms._replace(settings=self._pickled_settings(), due=_by_shared_clock(due))
            _standby.tell(message._replace(terms=terms))

    def keep_only(self, is_held: Callable[[Any], bool]) -> None:
        """A withdrawal names the message that it ends, so that it cannot end one which a caller sends meanwhile."""
        told = [entry for _, entry in sorted(self._told.copy().items())]
        self._latest = {message.holder: message for message, _ in told}
        for message, holder in told:
            if message is not self._latest[message.holder]:
                _standby.told.pop(message.number, None)
            elif (living := holder()) is not None and is_held(living):
                continue
            else:
                _standby.tell(self._latest.pop(message.holder)._replace(terms=None))
            self._told.pop(message.number, None)

    def _pickled_settings(self) -> bytes:
        own, now = self._own, monotonic()
        if now >= self._settings_at + _SETTINGS_LIFE:
            tls = None
            if own.tls is not None:
                from .._net.tls import for_standby

                if (tls := for_standby(own.tls)) is None:
                    return b""
            settings = own.engine.settings_for_copy()
            settings = settings._replace(client_name=None, numpy=numpy_finder("array"), seen_eras=None)
            pickler = pickle.Pickler(pickled := BytesIO())
            # Unlike other copies, the standby sees the same files.
            pickler.dispatch_table = {Followed: lambda followed: (Followed, (followed(), followed.path))}
            pickler.dump((settings, tls))
            self._settings, self._settings_at = pickled.getvalue(), now
        return self._settings


def await_standby() -> None:
    """Starts it, by telling it of a lease that is never due. On a busy machine that takes longer than a short lease."""
    if _standby.has_spoken():
        return
    message = _Message(-1, number := next(_numbers), number, Terms(b"", b"", NEVER, NEVER))
    try:
        _standby.tell(message)
        end = monotonic() + _LONGEST_START
        while _standby.has_spoken() is False and monotonic() < end:
            time.sleep(0.005)
    finally:
        _standby.tell(message._replace(terms=None))


def shared_clock() -> float:
    """Unlike `monotonic`, it is the same in all processes on every system."""
    return clock_gettime(CLOCK_MONOTONIC)


def _by_shared_clock(moment: float) -> float:
    return shared_clock() + moment - monotonic()


class _Standby:
    """It takes no lock, which a signal's exception could leave held. Each message is one datagram."""

    def __init__(self) -> None:
        #: This process's ends of the inbox and the lifeline, under None.
        self._ends: dict[None, tuple[_socket.socket, _socket.socket]] = {}
        #: The same for the locker, which outlasts any one standby.
        self._locker: dict[None, tuple[_socket.socket, _socket.socket]] = {}
        self._may_start_at = -NEVER
        #: By their numbers, the messages that a new standby must be given.
        self.told: dict[int, _Message] = {}

    def tell(self, message: _Message) -> None:
        if message.terms is None:
            self.told.pop(message.number, None)
        else:
            self.told[message.number] = message
        if (failed := self._try_to_tell(message)) is not None:
            # One that has stopped listening stands by until the next has been told.
            for end in (*(self._try_to_tell(message) or ()), *failed):
                end.close()

    def has_spoken(self) -> bool | None:
        """Whether it has said that it is ready, or has ended. None if there is no standby."""
        if (ends := self._ends.get(None)) is None:
            return None
        try:
            ends[1].recv(1, _socket.MSG_PEEK)
        except OSError as error:
            if not is_from_system(error):
                raise
            return not isinstance(error, BlockingIOError)
        return True

    def forget(self) -> None:
        """A forked child must not keep its parent's standby alive."""
        for end in (*self._ends.pop(None, ()), *self._locker.pop(None, ())):
            end.close()
        self.told.clear()
        self._may_start_at = -NEVER

    def _try_to_tell(self, message: _Message) -> tuple[_socket.socket, ...] | None:
        """After a failure, returns the ends that are to be closed."""
        ends = None
        try:
            starts = not self._ends and bool(self.told) and monotonic() >= self._may_start_at
            if starts:
                self._start()
            if (ends := self._ends.get(None)) is not None:
                ends[0].send(pickle.dumps(message))
                if starts:
                    self._tell_all(ends[0])
            return None
        except OSError as error:
            if error.errno is None:  # A signal's handler has raised it.
                raise
            if not isinstance(error, ConnectionError) or monotonic() < self._may_start_at:
                import logging

                logging.getLogger("muster").warning("The process that stands by to renew leases failed: %s", error)
            return self._ends.pop(None, ()) if self._ends.get(None) is ends else ()

    def _tell_all(self, outbox: _socket.socket) -> None:
        for number, message in self.told.copy().items():
            outbox.send(pickle.dumps(message))
            if number not in self.told:  # Its withdrawal may have come first.
                outbox.send(pickle.dumps(message._replace(terms=None)))

    def _start(self) -> None:
        if getattr(sys, "frozen", False) or not sys.executable:  # A frozen program would start itself again.
            return
        outbox, inbox = _socket.socketpair(_socket.AF_UNIX, _socket.SOCK_DGRAM)
        held_end, lifeline = _socket.socketpair()
        try:
            for end in outbox, inbox, lifeline:
                end.setblocking(True)
            held_end.setblocking(False)
            outbox.setsockopt(_socket.SOL_SOCKET, _socket.SO_SNDTIMEO, _PATIENCE)
            outbox.setsockopt(_socket.SOL_SOCKET, _socket.SO_SNDBUF, MOST_MESSAGE_BYTES)
            inbox.setsockopt(_socket.SOL_SOCKET, _socket.SO_RCVBUF, MOST_MESSAGE_BYTES)
            if not self._ends:
                # The ends are shared only once it runs, since a thread that has used them may then keep the GIL.
                locker = self._locker.get(None) or self._locker.setdefault(None, _new_locker())
                shell = _spawn(inbox.fileno(), lifeline.fileno(), *(end.fileno() for end in locker))
                self._ends.setdefault(None, (outbox, held_end))
                with suppress(ChildProcessError):  # The program may reap all its children.
                    posix.waitpid(shell, 0)
                self._may_start_at = monotonic() + SECONDS_BETWEEN_STARTS
        except OSError:
            self._may_start_at = monotonic() + SECONDS_BETWEEN_STARTS
            raise
        finally:
            for end in {inbox, lifeline, outbox, held_end}.difference(self._ends.get(None, ())):
                end.close()
        reap_standbys()


def standby_command(holder: int) -> list[str]:
    sources = os.path.abspath(os.path.join(__file__, os.pardir, os.pardir, os.pardir))
    return [sys.executable, "-S", "-c", _PROGRAM, sources, str(holder)]


def _new_locker() -> tuple[_socket.socket, _socket.socket]:
    """Its descriptors are above those that the standby knows it by, so that giving it one cannot replace the other."""
    from fcntl import F_DUPFD_CLOEXEC, fcntl

    ends = _socket.socketpair(_socket.AF_UNIX, _socket.SOCK_DGRAM)
    try:
        first, second = (_socket.socket(fileno=fcntl(end, F_DUPFD_CLOEXEC, LOCKER_OUT + 1)) for end in ends)
    finally:
        for end in ends:
            end.close()
    return first, second


def _spawn(inbox: int, lifeline: int, locker_in: int, locker_out: int) -> int:
    command = ["sh", "-c", _IN_BACKGROUND, "sh", *standby_command(os.getpid())]
    places = {inbox: 0, lifeline: 1, locker_in: LOCKER_IN, locker_out: LOCKER_OUT}
    files = [(os.POSIX_SPAWN_DUP2, own, its) for own, its in places.items()]
    environment = {**os.environ, "PYTHONPATH": ""}
    # In a group of its own, since the program may survive a signal to its group.
    return posix.posix_spawn("/bin/sh", command, environment, file_actions=files, setpgroup=0)


_standby = _Standby()
os.register_at_fork(after_in_child=_standby.forget)
