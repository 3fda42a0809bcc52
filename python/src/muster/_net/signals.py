"""Counts the exceptions that signal handlers raise. One can land just behind a call, where no client sees it.

Each handler is wrapped in a witness. The two functions under the `signal` module are replaced too, so that a handler
which is installed later is wrapped at once, and whoever asks for one gets the very object that was installed.
"""

from __future__ import annotations

import sys
from functools import wraps
from types import FrameType

from .._typing import Any, Callable
from .interrupts import is_from_handler

#: Programs keep references to the public module's functions, but those look up this one's at each call.
_signal: Any = sys.modules["_signal"]
_install, _installed = _signal.signal, _signal.getsignal
_NUMBERS = sorted(_signal.valid_signals())
#: More than any system's `struct sigaction` takes.
_ACTION_BYTES = 1024

_raised = 0
_checked_handlers: list[object] = []


class _Witness:
    def __init__(self, handler: Callable[[int, FrameType | None], object]) -> None:
        self.handler = handler

    def __call__(self, number: int, frame: FrameType | None) -> None:
        global _raised
        try:
            self.handler(number, frame)
        except BaseException:
            _raised += 1  # Only another handler's exception can skip this, and that one is counted.
            raise
        _watch_cancellation()


def _watch_cancellation() -> None:
    """If a handler cancels the running task, as `asyncio.run`'s does, the task may end with that for its result."""
    asyncio: Any = sys.modules.get("asyncio")
    if hasattr(asyncio, "current_task") and (loop := asyncio._get_running_loop()) is not None:
        task = asyncio.current_task()
        if getattr(task, "_must_cancel", False):
            loop.call_soon(_count_if_cancelled, task)  # Before its waiters wake, or its next `await` raises.


def _count_if_cancelled(task: Any) -> None:
    global _raised
    if task.cancelled():
        _raised += 1


def exceptions_so_far() -> int:
    return _raised


def watch() -> bool:
    """Returns whether handlers can interrupt this thread. If so, their exceptions are counted from now on."""
    global _checked_handlers
    if not _runs_handlers():
        return False
    if (handlers := list(map(_installed, _NUMBERS))) != _checked_handlers:
        _signal.getsignal, _signal.signal = _get_handler, _set_handler
        for number, handler in zip(_NUMBERS, handlers):
            if callable(handler) and not isinstance(handler, _Witness):
                _wrap(number, handler)
        _checked_handlers = handlers
    return True


def _wrap(number: int, handler: object) -> None:
    """Keeps the system's action: gevent and extensions put their own over Python's, and asyncio sets flags."""
    import ctypes

    sigaction, action = ctypes.CDLL(None).sigaction, ctypes.create_string_buffer(_ACTION_BYTES)
    sigaction(number, None, action)
    try:
        _set_handler(number, handler)
    finally:
        sigaction(number, action, None)


def _runs_handlers() -> bool:
    """Asks the interpreter, since `threading` takes each green thread on the main one for another thread."""
    try:
        _install(_signal.SIGKILL, _signal.SIG_DFL)
    except (ValueError, OSError) as error:  # Other threads may not ask, and the system refuses the main one.
        if is_from_handler(error):
            raise
        return isinstance(error, OSError)
    return True


@wraps(_install)
def _set_handler(number: int, handler: Any, /) -> object:
    return _unwrapped(_install(number, _Witness(handler) if callable(handler) else handler))


@wraps(_installed)
def _get_handler(number: int, /) -> object:
    return _unwrapped(_installed(number))


def _unwrapped(handler: object) -> object:
    return handler.handler if isinstance(handler, _Witness) else handler
