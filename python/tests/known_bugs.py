"""What the tests of open bugs share. Each states the right behaviour, so mending a bug means deleting one mark."""

import contextlib
import ctypes
import os
import signal
import sys
import threading
import time
import uuid
from pathlib import Path

import cloudpickle
import pytest
from platforms import Processes, worker_environment

import muster
import muster.worker

cloudpickle.register_pickle_by_value(sys.modules[__name__])

#: For what never happens while its bug is open. Wait with `eventually` once that is mended.
PATIENCE = 5


class BugShown(Exception):
    """Any other failure, such as one on the way to the bug, fails the test."""


def known_bug(reason):
    return pytest.mark.xfail(strict=True, raises=BugShown, reason=reason)


def should(is_right, seen=""):
    if not is_right:
        raise BugShown(seen)


def soon(condition, seconds=PATIENCE):
    end = time.monotonic() + seconds
    while not (is_met := condition()) and time.monotonic() < end:
        time.sleep(0.02)
    return is_met


@contextlib.contextmanager
def should_not_raise(kind, words):
    try:
        yield
    except kind as error:
        if words not in str(error):
            raise
        raise BugShown(repr(error)) from error


@contextlib.contextmanager
def cancelled_run(workers, **settings):
    """Closing it would wait for calls that hang."""
    night = muster.Run(uuid.uuid4().hex, workers, **settings)
    try:
        yield night
    finally:
        night.cancel()


@contextlib.contextmanager
def gate():
    """It opens at the latest when its block ends, so that nothing stays waiting."""
    event = threading.Event()
    try:
        yield event
    finally:
        event.set()


def on_thread(function, *arguments):
    (thread := threading.Thread(target=function, args=arguments, daemon=True)).start()
    return thread


def start_worker(event, idle=60):
    """It leaves when its run is cancelled."""

    def work():
        with contextlib.suppress(muster.MusterError):
            muster.worker.handler({**event, "idle": idle})

    return on_thread(work)


class WorkerProcesses(Processes):
    """A platform whose workers are processes, which first run the prelude."""

    def __init__(self, prelude="", **variables):
        super().__init__()
        self.started, self._prelude, self._variables = [], prelude, variables

    def launch(self, event):
        variables = {f"MUSTER_{key.upper()}": value for key, value in event.items()}
        program = f"{self._prelude}\nimport runpy; runpy.run_module('muster.worker', run_name='__main__')"
        command = sys.executable, "-c", program, "--idle=60"
        self.started.append(self.start(*command, env=worker_environment(**variables, **self._variables)))


def hang_in_compiled_code(note, holds_gil):
    """It notes its process, and then neither computes nor heeds a signal."""
    library, mutex = (ctypes.PyDLL if holds_gil else ctypes.CDLL)(None), ctypes.create_string_buffer(256)
    library.pthread_mutex_init(mutex, None)
    library.pthread_mutex_lock(mutex)
    library.symlink(b"%d" % os.getpid(), os.fsencode(note))
    library.pthread_mutex_lock(mutex)


def process_in(note):
    assert soon(note.is_symlink, 60)
    return int(os.readlink(note))


def has_ended(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
    except (FileNotFoundError, ProcessLookupError):
        return True


def should_end(pid):
    """It is killed if it does not."""
    if not soon(lambda: has_ended(pid)):
        os.kill(pid, signal.SIGKILL)
        raise BugShown("the worker is still there")
