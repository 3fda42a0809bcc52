"""Interrupts a worker's call when its run is cancelled, or the driver that started it has been succeeded."""

from __future__ import annotations

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from .._errors import MusterError, Status
from .board import Board

GONE = (Status.NO_NAMESPACE, Status.DROPPED)
_LOOK_EVERY_SECONDS = 2.0


class RunCancelled(BaseException):
    """Like KeyboardInterrupt, it passes a function's own handlers of errors."""


@contextmanager
def interrupted_by_cancelling(board: Board, driver: int | None) -> Iterator[None]:
    """Python can interrupt only its main thread. On any other, the block runs until it next calls the cluster."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    ended, signalling, worker = threading.Event(), threading.Lock(), threading.get_ident()

    def interrupt(*_: object) -> None:
        if not ended.is_set():
            raise RunCancelled

    def is_over() -> bool:
        try:
            return driver not in (board.drivers.get(), None)
        except MusterError as error:
            return error.status in GONE

    def watch() -> None:
        while not ended.wait(_LOOK_EVERY_SECONDS):
            if is_over():
                with signalling:
                    if not ended.is_set():
                        signal.pthread_kill(worker, signal.SIGUSR2)
                return

    previous = signal.signal(signal.SIGUSR2, interrupt)
    try:
        threading.Thread(target=watch, name="muster-cancelling", daemon=True).start()
        yield
    finally:
        ended.set()
        with signalling:
            signal.signal(signal.SIGUSR2, previous)
