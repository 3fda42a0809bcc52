"""Says who is calling, so that a barrier's anonymous parties, and a named worker's threads, can be told apart."""

from __future__ import annotations

import sys
import threading  # Its names are looked up late, since eventlet and gevent may replace them after this import.
from types import FrameType
from weakref import ref

from .._typing import Any, Callable

#: The loops of the standard library's pools, and what in their variables tells one job from the next.
_JOB_OF: dict[tuple[object, str], Callable[[Any], object]] = {
    ("concurrent.futures.thread", "_worker"): lambda variables: ref(variables["work_item"]),
    ("concurrent.futures.process", "_process_worker"): lambda variables: ref(variables["call_item"]),
    ("multiprocessing.pool", "worker"): lambda variables: (variables["job"], variables["i"]),
}


class _Caller:
    def __init__(self, job: object) -> None:
        self.job = job


class ThreadCallers:
    """Each thread or green thread is one caller, except that a pool's thread is a new one for each job."""

    def __init__(self) -> None:
        #: Unlike a thread's number, what is in here never passes to another.
        self._of_thread = threading.local()

    def current(self) -> object:
        job, caller = _current_job(), getattr(self._of_thread, "caller", None)
        if caller is None or caller.job != job:
            caller = self._of_thread.caller = _Caller(job)
        return caller


def _current_job() -> object:
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        job_of = _JOB_OF.get((frame.f_globals.get("__name__"), frame.f_code.co_name))
        if job_of is not None:
            try:
                return job_of(frame.f_locals)
            except KeyError:  # The pool is running its initializer.
                return None
        frame = frame.f_back
    return None
