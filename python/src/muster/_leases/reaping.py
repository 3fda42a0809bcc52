"""Reaps standbys in a process that adopts orphans, as a container's first does. It touches no other child."""

from __future__ import annotations

import os
import posix  # Gevent leaves its `waitpid` alone.
import sys
from _thread import start_new_thread
from contextlib import suppress
from time import sleep  # A program may replace it later, with a mock or with one for green threads.

if (_monkey := sys.modules.get("gevent.monkey")) is not None:  # A greenlet that never ends would hang `gevent.wait()`.
    start_new_thread = _monkey.get_original("_thread", "start_new_thread")
    sleep = _monkey.get_original("time", "sleep")

#: All that Linux still tells of a process that has ended.
PROCESS_NAME = "muster-standby"
_PR_GET_CHILD_SUBREAPER = 37
_LOOK_EVERY_SECONDS = 1.0

#: The processes that have a thread for it. A forked child inherits only the number.
_reaping: set[int] = set()


def take_standbys_name() -> None:
    with suppress(OSError), open("/proc/self/comm", "w") as file:
        file.write(PROCESS_NAME)


def reap_standbys() -> None:
    if sys.platform == "linux":
        with suppress(OSError):  # It may have no child, no /proc, or no descriptor just now.
            if posix.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None:
                for process in filter(str.isdigit, os.listdir("/proc")):
                    _reap_if_standby(process)


def _reap_if_standby(process: str) -> None:
    with suppress(FileNotFoundError, ProcessLookupError, PermissionError, ChildProcessError):
        with open(f"/proc/{process}/stat", "rb") as file:
            is_ours = file.read().startswith(f"{process} ({PROCESS_NAME}) Z {os.getpid()} ".encode())
        if is_ours:
            posix.waitpid(int(process), os.WNOHANG)


def _adopts_orphans() -> bool:
    if sys.platform != "linux":
        return False
    if os.getpid() == 1:
        return True
    # A program needs it to become a subreaper, and it is slow to import.
    ctypes = sys.modules.get("ctypes")
    with suppress(AttributeError, OSError):
        if ctypes is not None:
            flag = ctypes.c_int()
            ctypes.CDLL(None).prctl(_PR_GET_CHILD_SUBREAPER, ctypes.byref(flag), 0, 0, 0)
            return bool(flag.value)
    return False


def _reap_from_now_on() -> None:
    """A child's standby outlives it, and the child may end without running any code."""

    def reap() -> None:
        while os.getpid() == adopter:  # A green thread lives on in a forked child.
            reap_standbys()
            sleep(_LOOK_EVERY_SECONDS)

    if (adopter := os.getpid()) not in _reaping and _adopts_orphans():
        _reaping.add(adopter)
        with suppress(RuntimeError):  # It has no thread to spare, or is exiting.
            start_new_thread(reap, ())


_reap_from_now_on()
os.register_at_fork(after_in_parent=_reap_from_now_on)
