"""The last lines that a worker's call has printed through `sys.stdout` and `sys.stderr`."""

from __future__ import annotations

import sys
from collections import deque
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, Callable

from . import showable_end

_MOST_LINES = 20
_MOST_CHARACTERS = 1500
_MOST_WRITES = 400

_writes: ContextVar[deque[str] | None] = ContextVar("what this thread's call has printed", default=None)


class _CopyingWrite:
    """It takes the place of a stream's method, since logging's handlers and others hold the stream itself."""

    def __init__(self, write: Callable[[str], Any]) -> None:
        self._write = write

    def __call__(self, text: str) -> Any:
        written = self._write(text)
        if (writes := _writes.get()) is not None and isinstance(text, str):
            writes.append(text[-2 * _MOST_CHARACTERS :])  # So a secret that this cuts is not among what is shown.
        return written


class Printed:
    """Keeps what the thread prints in its `with` block."""

    def __init__(self) -> None:
        self._writes: deque[str] = deque(maxlen=_MOST_WRITES)

    def __enter__(self) -> None:
        for stream in sys.stdout, sys.stderr:
            if not isinstance(getattr(stream, "write", None), _CopyingWrite):
                with suppress(AttributeError):  # There is no stream, or it takes no attribute.
                    stream.write = _CopyingWrite(stream.write)  # type: ignore[method-assign]
        self._writes.clear()
        self._outer = _writes.set(self._writes)

    def __exit__(self, *_: object) -> None:
        _writes.reset(self._outer)

    def last_lines(self) -> str:
        return "\n".join(showable_end("".join(self._writes.copy()), _MOST_CHARACTERS).splitlines()[-_MOST_LINES:])
