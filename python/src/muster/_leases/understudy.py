"""A shell that becomes the next standby if this one is killed. Their holder may be unable to run just then."""

from __future__ import annotations

import os
import pickle
import signal
import threading
from collections.abc import Iterator
from contextlib import suppress

from .._typing import TYPE_CHECKING, Any, Callable
from .reaping import PROCESS_NAME

if TYPE_CHECKING:
    from typing import IO

#: Its input ends when the standby does. Its output is the notes.
_SCRIPT = f'printf {PROCESS_NAME} >/proc/self/comm; read -r line || exec "$@" <&1 >/dev/null'
_MOST_ADDED_BYTES = 4 << 20


def inherited_messages() -> Iterator[Any]:
    """The first standby's input is empty. A note that was cut short is still in the inbox."""
    with open(0, "rb", closefd=False) as notes, suppress(EOFError, pickle.UnpicklingError):
        notes.seek(0)
        while True:
            yield pickle.load(notes)


class Understudy:
    """Keeps notes of the holder's messages in a file that has no name."""

    def __init__(self, command: list[str], live_messages: Callable[[], list[Any]]) -> None:
        self._command = command
        self._live_messages = live_messages
        self._lock = threading.Lock()
        self._notes: IO[bytes] | None = None
        self._added_bytes = 0
        #: Its process, and the other end of its input.
        self._shell: tuple[int, int] | None = None
        with self._lock:
            self._engage()

    def note(self, datagram: memoryview) -> None:
        """Comes after the message has been heeded, and before it leaves the inbox."""
        with self._lock:
            self._added_bytes += len(datagram)
            if self._added_bytes > _MOST_ADDED_BYTES:
                self._engage()
            elif self._notes is not None:
                try:
                    self._notes.write(datagram)
                    self._notes.flush()
                except OSError:  # With old notes it would keep leases that the holder has dropped.
                    self._dismiss()

    def replace_if_dead(self) -> None:
        with self._lock:
            if self._shell is not None and _has_ended(self._shell[0], os.WNOHANG):
                os.close(self._shell[1])
                self._shell = None
                self._engage()

    def dismiss_for_good(self) -> None:
        self._lock.acquire()
        self._dismiss()

    def _engage(self) -> None:
        self._dismiss()
        self._added_bytes = 0
        with suppress(OSError):  # The standby goes on alone.
            self._notes = notes = _nameless_file()
            notes.write(b"".join(map(pickle.dumps, self._live_messages())))
            notes.flush()
            its_end, own_end = os.pipe()
            try:
                files = [(os.POSIX_SPAWN_DUP2, its_end, 0), (os.POSIX_SPAWN_DUP2, notes.fileno(), 1)]
                arguments = ["sh", "-c", _SCRIPT, "sh", *self._command]
                self._shell = os.posix_spawn("/bin/sh", arguments, os.environ, file_actions=files), own_end
            finally:
                os.close(its_end)
                if self._shell is None:
                    os.close(own_end)

    def _dismiss(self) -> None:
        if self._shell is not None:
            (process, its_input), self._shell = self._shell, None
            with suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)
            _has_ended(process, 0)
            os.close(its_input)
        if self._notes is not None:
            with suppress(OSError):
                self._notes.close()
            self._notes = None


def _has_ended(child: int, options: int) -> bool:
    try:
        return os.waitpid(child, options)[0] != 0
    except ChildProcessError:  # The holder ignores SIGCHLD, so this process does too.
        return True


def _nameless_file() -> IO[bytes]:
    if in_memory := getattr(os, "memfd_create", None):
        return open(in_memory("muster"), "w+b")
    import tempfile

    return tempfile.TemporaryFile()
