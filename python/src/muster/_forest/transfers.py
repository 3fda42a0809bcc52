"""A worker's shelf where others wait for it. Storage answers a few requests very late, and one would hold up all."""

from __future__ import annotations

import statistics
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager
from functools import partial
from typing import Any, Callable, TypeVar

from .._run.threads import settle
from .shelf import SharedShelf, StorageShelf

T = TypeVar("T")

#: A request is late after so many times the median of the last ones like it, and at least so many seconds.
_LATE_AT_TIMES, _LEAST_PATIENCE_SECONDS = 3, 0.5
_REMEMBERED, _FIRST_PATIENCE_SECONDS = 32, 5.0
#: Each counts until both requests have ended. If all are late, repeats only add to the load.
_MOST_REPEATS_AT_ONCE = 8
#: Requests are alike if their sizes have as many digits of so many bits.
_BITS_OF_A_DIGIT = 2


class Closed(Exception):
    """The forest needs no more of this worker's writes."""


class Transfers(SharedShelf):
    """It makes a late request once more, and takes the first answer. A write that loses deletes its file."""

    def __init__(self, shelf: SharedShelf, first_patience: float | None = None) -> None:
        """`first_patience` is for a request that is like none so far."""
        self._shelf, self._first_patience = shelf, first_patience or _FIRST_PATIENCE_SECONDS
        self._repeats = threading.Semaphore(_MOST_REPEATS_AT_ONCE)
        #: Of the last requests, by their kind and size.
        self._seconds: dict[tuple[str, int], deque[float]] = {}
        self._writes, self._is_closed, self._changed = 0, False, threading.Condition()

    def write(self, data: bytes | memoryview) -> str:
        names: dict[None, str] = {}

        def write() -> str:
            with self._writing():
                name = self._shelf.write(data)
                if self._is_closed:
                    self._shelf.delete(name)
                    raise Closed
                if names.setdefault(None, name) != name:
                    self._shelf.delete(name)
            return names[None]

        return self._first_answer("write", len(data), write)

    def read(self, name: str, start: int = 0, end: int | None = None) -> bytes:
        size = 0 if end is None else end - start
        return self._first_answer("read", size, partial(self._shelf.read, name, start, end))

    def delete(self, name: str) -> None:
        if not self._is_closed:  # Its whole folder will go.
            self._shelf.delete(name)

    def close(self, limit: float) -> None:
        """Refuses further writes, and gives those that are under way so many seconds to delete their files."""
        with self._changed:
            self._is_closed = True
            self._changed.wait_for(lambda: not self._writes, limit)

    @contextmanager
    def _writing(self) -> Iterator[None]:
        with self._changed:
            if self._is_closed:
                raise Closed
            self._writes += 1
        try:
            yield
        finally:
            with self._changed:
                self._writes -= 1
                self._changed.notify_all()

    def _first_answer(self, kind: str, size: int, request: Callable[[], T]) -> T:
        if not isinstance(self._shelf, StorageShelf):  # Another request would wait for the same disk or node.
            return request()
        seconds = self._seconds.setdefault((kind, size.bit_length() // _BITS_OF_A_DIGIT), deque(maxlen=_REMEMBERED))
        start, answers = time.monotonic(), [_begun(request)]
        while not (done := wait(answers, self._patience_after(seconds.copy()), FIRST_COMPLETED).done):
            if len(answers) == 1 and self._repeats.acquire(blocking=False):
                answers.append(_begun(request))
                _after_both(answers[0], answers[1], self._repeats.release)
        seconds.append(time.monotonic() - start)
        return done.pop().result()

    def _patience_after(self, seconds: deque[float]) -> float:
        if not seconds:
            return self._first_patience
        return max(_LEAST_PATIENCE_SECONDS, _LATE_AT_TIMES * statistics.median(seconds))


def _begun(request: Callable[[], T]) -> Future[T]:
    answer: Future[T] = Future()
    arguments = answer, lambda _: request(), None
    threading.Thread(target=settle, args=arguments, name="muster-forest", daemon=True).start()
    return answer


def _after_both(one: Future[Any], other: Future[Any], then: Callable[[], object]) -> None:
    one.add_done_callback(lambda _: other.add_done_callback(lambda _: then()))
