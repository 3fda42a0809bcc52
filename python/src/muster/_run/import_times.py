"""The earliest time at which a module can have been imported, for one whose import was not witnessed."""

from __future__ import annotations

import os
import subprocess
import sys
import time
from contextlib import suppress
from functools import cache

#: Among a process's flags. Such a process has its parent's modules.
_FORKED_WITHOUT_EXEC = 0x40


def earliest_import_of(name: str) -> float:
    """The line in `muster.pth` notes the interpreter's start. A shell may have written files in its process before."""
    noted = getattr(sys, "_muster_start", None)
    return _start_of_process() if noted is None or name in noted[1] else float(noted[0])


@cache
def _start_of_process() -> float:
    """It is 0 if the system does not tell."""
    with suppress(OSError, ValueError):
        return _start_by_proc() if sys.platform == "linux" else _start_by_ps()
    return 0.0


def _start_by_proc(pid: str = "self") -> float:
    with open(f"/proc/{pid}/stat", "rb") as file:
        _, parent, _, _, _, _, flags, *rest = file.read().rpartition(b")")[2].split()
    if int(flags) & _FORKED_WITHOUT_EXEC:
        return _start_by_proc(parent.decode())
    # Rounded up, for a file that was written just before. No interpreter starts within a tick.
    since_boot = (int(rest[12]) + 1) / os.sysconf("SC_CLK_TCK")
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + since_boot


def _start_by_ps() -> float:
    command = ["ps", "-o", "lstart=", "-p", str(os.getpid())]
    printed = subprocess.run(command, capture_output=True, text=True, env={**os.environ, "LC_ALL": "C"}).stdout
    return time.mktime(time.strptime(printed.strip()))
