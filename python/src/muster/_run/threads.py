"""Threads for a run's own work. Unlike a ThreadPoolExecutor's, they can be had after the main thread has ended."""

from __future__ import annotations

import logging
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager
from functools import partial
from typing import Any, Callable, TypeVar

T = TypeVar("T")


class Threads:
    """Begins jobs in their order, on at most so many threads, which last only while there are jobs."""

    def __init__(self, name: str, most: int = 1) -> None:
        self._name = name
        self._most = most
        self._jobs: deque[Callable[[], object]] = deque()
        self._working: set[threading.Thread] = set()
        self._changed = threading.Condition()

    def run(self, job: Callable[..., object], *arguments: object) -> None:
        with self._changed:
            self._jobs.append(partial(job, *arguments))
            if len(self._working) < self._most:
                thread = threading.Thread(target=self._work, name=self._name, daemon=True)
                thread.start()
                self._working.add(thread)

    def join(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._working <= {threading.current_thread()})

    def _work(self) -> None:
        while job := self._next():
            try:
                job()
            except BaseException:
                logging.getLogger("muster").exception("A job on the thread %s has failed", self._name)

    def _next(self) -> Callable[[], object] | None:
        with self._changed:
            if self._jobs:
                return self._jobs.popleft()
            self._working.discard(threading.current_thread())
            self._changed.notify_all()
            return None


def settle(future: Future[T], function: Callable[[Any], T], item: object) -> None:
    if future.set_running_or_notify_cancel():
        try:
            future.set_result(function(item))
        except BaseException as error:
            future.set_exception(error)


@contextmanager
def on_threads(name: str, most: int, function: Callable[[Any], T], items: Iterable[Any]) -> Iterator[list[Future[T]]]:
    """Leaving the block cancels the items that have not begun, and does not wait for the others."""
    threads = Threads(name, most)
    futures: list[Future[T]] = []
    try:
        for item in items:
            futures.append(Future())
            threads.run(settle, futures[-1], function, item)
        yield futures
    finally:
        for future in futures:
            future.cancel()


def map_on_threads(name: str, most: int, function: Callable[[Any], T], items: Iterable[Any]) -> list[T]:
    """After a failure it waits for the items that have begun, but not after an interrupt."""
    with on_threads(name, most, function, items) as futures:
        try:
            return [future.result() for future in futures]
        except Exception:
            wait([future for future in futures if not future.cancel()])
            raise
