"""Counts the exceptions that signal handlers raise. One can land just behind a call, where no client sees it.

Each handler is wrapped in a witness. The two functions under the `signal` module are replaced too, so that a handler
which is installed later is wrapped at once, and whoever asks for one gets the very object that was installed.
"""

from __future__ import annotations

import sys
from functools import wraps
from types import FrameType

from .._typing import Any, Callable
from .interrupts import is_from_builtin

#: Programs keep references to the public module's functions, but those look up this one's at each call.
_signal: Any = sys.modules["_signal"]
_install, _installed = _signal.signal, _signal.getsignal
_NUMBERS = sorted(_signal.valid_signals())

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
                _set_handler(number, handler)
        _checked_handlers = handlers
    return True


def _runs_handlers() -> bool:
    """Asks the interpreter, since `threading` takes each green thread on the main one for another thread."""
    try:
        _install(_signal.SIGKILL, _signal.SIG_DFL)
    except (ValueError, OSError) as error:  # Other threads may not ask, and the system refuses the main one.
        if not is_from_builtin(error):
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
