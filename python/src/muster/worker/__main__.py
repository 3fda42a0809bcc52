"""`python -m muster.worker`. It takes no secret as an argument, since other users can read those."""

from __future__ import annotations

import argparse
import math
import os
import select
import signal
import socket
import sys
import threading
import time
from contextlib import suppress

from .._errors import MusterError, Status
from .._fleet import present_path, take_event, worker_command
from .._fleet.local import CANNOT_JOIN, SECONDS_TO_UNWIND
from .._run.code import current_folders
from .._run.serving import busy
from .._run.shift import RunCancelled
from . import IDLE_SECONDS, handler

_LOOK_EVERY_SECONDS = 0.2
_SECONDS_TO_HAND_BACK = 2.0
_SECONDS_FOR_THREADS = 2.0
#: Held while the worker is being ended, so that it does not exit before the programs that its calls started.
_ending = threading.Lock()


def _end_with_parent(parent: int) -> None:
    """The parent holds the other end of this process's input. So do its forked children, which may outlive it."""
    lifeline = socket.socket(fileno=os.dup(0))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    signal.signal(signal.SIGUSR2, lambda *_: None)
    with suppress(BrokenPipeError):
        lifeline.send(b"!")

    def watch() -> None:
        while os.getppid() == parent and not select.select([lifeline], [], [], _LOOK_EVERY_SECONDS)[0]:
            pass
        with _ending:
            for worker in list(busy):
                worker.is_dismissed = True
                signal.pthread_kill(main, signal.SIGUSR2)
            end = time.monotonic() + SECONDS_TO_UNWIND
            while busy and time.monotonic() < end:
                time.sleep(0.01)
            os.killpg(os.getpid(), signal.SIGKILL)

    main = threading.get_ident()
    threading.Thread(target=watch, name="muster-parent", daemon=True).start()


def _leave_on_sigterm() -> None:
    """A container's first process would otherwise ignore it. A thread ends a call that Python cannot interrupt."""
    is_worker = True
    heard, telling = os.pipe()
    os.set_blocking(telling, False)

    def interrupt(*_: object) -> None:
        for worker in busy:
            worker.is_dismissed = True
        signal.signal(signal.SIGTERM, lambda *_: None)
        raise RunCancelled

    def end_soon() -> None:
        while signal.SIGTERM not in os.read(heard, 4096):
            pass
        time.sleep(_SECONDS_TO_HAND_BACK)
        os._exit(0)

    def let_signal_through() -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])

    def forget_in_child() -> None:
        """A pool ends its processes with this signal."""
        nonlocal is_worker
        if is_worker:
            is_worker = False
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        let_signal_through()

    os.register_at_fork(
        before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]),
        after_in_parent=let_signal_through,
        after_in_child=forget_in_child,
    )
    signal.set_wakeup_fd(telling, warn_on_full_buffer=False)
    signal.signal(signal.SIGTERM, interrupt)
    threading.Thread(target=end_soon, name="muster-sigterm", daemon=True).start()


def _start_again(options: dict[str, float], folder: bytes, environment: dict[str, str]) -> None:
    """Only a new interpreter is sure to have nothing left of a module's other version."""
    arguments = [f"--{name}={value}" for name, value in options.items()]
    for stream in sys.stdout, sys.stderr:
        stream.flush()
    with suppress(OSError):
        os.chdir(folder)
    os.execve(sys.executable, [*worker_command(), *arguments], environment)


def _exit_despite_threads() -> None:
    """Python would wait for ever for a thread that a call has left, and the job would keep its place."""

    def end() -> None:
        time.sleep(_SECONDS_FOR_THREADS)
        if any(thread.is_alive() and not thread.daemon for thread in threading.enumerate()):
            os._exit(0)

    for stream in sys.stdout, sys.stderr:
        stream.flush()
    threading.Thread(target=end, name="muster-exit", daemon=True).start()


def _main() -> None:
    parser = argparse.ArgumentParser(
        "python -m muster.worker",
        description="Makes the calls of the run in MUSTER_NAMESPACE, in the cluster at MUSTER_CLUSTER.",
        argument_default=argparse.SUPPRESS,
    )
    parser.add_argument("--seconds", type=float, help="its time limit, within which it plans to leave")
    parser.add_argument("--idle", type=float, help=f"it leaves after so many idle seconds (default {IDLE_SECONDS:g})")
    parser.add_argument("--parent", type=int, help=argparse.SUPPRESS)
    options = vars(parser.parse_args())
    if "parent" in options:
        _end_with_parent(options["parent"])
        options.setdefault("idle", math.inf)
    began, folder, environment = time.monotonic(), current_folders()[0], {**os.environ, **present_path()}
    given = take_event()
    try:
        _leave_on_sigterm()
        ending = handler({**given, **options, "restarts_itself": True})
    except RunCancelled:
        _exit_despite_threads()
        return
    except (MusterError, ValueError) as error:
        print(f"muster.worker: {error}", file=sys.stderr)
        sys.exit(1 if getattr(error, "status", None) is Status.NO_ANSWER else CANNOT_JOIN)
    finally:
        with _ending:
            pass
    if "parent" in options:
        os._exit(0)  # A thread that a call has left must not keep the worker from being replaced.
    if ending.get("outdated"):
        seconds = options.get("seconds", float(given.get("seconds", math.inf))) - (time.monotonic() - began)
        _start_again({**options, "seconds": seconds}, folder, environment)
    _exit_despite_threads()


if __name__ == "__main__":
    _main()
