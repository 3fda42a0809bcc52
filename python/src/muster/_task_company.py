"""Whether a worker shares its program with others, who could miss its writes or be held up by them if it ran ahead."""

from __future__ import annotations

import os
import resource
import threading


class Company:
    """The program's other threads and children. A body that has run a child to its end will probably run another."""

    def __init__(self) -> None:
        self._ended_children = _trace_of_ended_children()

    def is_present(self) -> bool:
        return _has_other_threads() or _may_have_children() or _trace_of_ended_children() != self._ended_children


def _has_other_threads() -> bool:
    own = threading.current_thread()
    return any(thread is not own and not thread.name.startswith("muster-") for thread in threading.enumerate())


def _may_have_children() -> bool:
    try:
        if hasattr(os, "waitid"):  # On macOS, it came with Python 3.13.
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def _trace_of_ended_children() -> int:
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt
