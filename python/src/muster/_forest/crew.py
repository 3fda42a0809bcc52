"""Who does a forest's work: a run's workers, or else this process."""

from __future__ import annotations

import importlib
import math
import pickle
import time
import zlib
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import wait
from functools import partial
from itertools import chain
from typing import Any, Callable, NamedTuple, TypeVar

import cloudpickle

from .. import worker
from .._errors import OutcomeUnknownError, Status
from .._fleet.local import LocalFleet
from .._handle import Blocking
from .._release import RELEASE
from .._run.board import patiently
from .._run.reuse import PureFunction
from .._run.run import Run
from .._run.serving import MARGIN
from .._run.threads import on_threads
from .._tasks import Task, Tasks

T = TypeVar("T")

#: The map in which a later driver finds the forests that are under way.
FORESTS = "run/forests"
_LOOK_EVERY_SECONDS = 0.1
#: So that a call stays short beside a worker's life.
_MOST_ITEMS_OF_A_CALL = 32
_WORKERS_IF_UNKNOWN = 32


class Crew(NamedTuple):
    run: Run | None

    @property
    def size(self) -> int:
        return 1 if self.run is None else max(1, self.run.workers)

    @property
    def expected_size(self) -> int:
        """A guess, if the user starts the workers."""
        return 1 if self.run is None else self.run.workers or _WORKERS_IF_UNKNOWN

    @property
    def local_cores(self) -> int:
        """How many of this machine's cores its workers use."""
        fleet = None if self.run is None else self.run._fleet
        return min(len(fleet.processes), fleet.cores) if isinstance(fleet, LocalFleet) else 0

    def map_on_threads(self, function: Callable[[Any, Any], T], common: object, items: Iterable[Any]) -> Iterator[T]:
        """Like `map`, on those cores but in this process, for brief work that releases the interpreter's lock."""
        assert self.run is not None
        require_open = self.run.executor._require_open
        require_open()
        with on_threads("muster-forest", self.local_cores, partial(function, common), items) as futures:
            for future in futures:
                while not wait([future], _LOOK_EVERY_SECONDS).done:
                    require_open()
                require_open()
                yield future.result()

    def map(self, function: Callable[[Any, Any], T], common: object, items: Iterable[Any]) -> Iterator[T]:
        """Calls `function(common, item)` for each item, and sends `common` only once.

        A later driver reuses the results, so `common` or the item must pin the contents of any file that is read.
        """
        if self.run is None:
            return map(partial(function, common), items)
        shared = self.run.share(common)
        try:
            results = self.run.executor.map(partial(_Compressing(function), shared), items)
        finally:
            self.run._unshare(shared)
        return (pickle.loads(zlib.decompress(result)) for result in results)

    def map_in_bundles(self, function: Callable[[Any, Any], T], common: object, items: Sequence[Any]) -> Iterator[T]:
        """Like `map`, with few calls however many the items are."""
        size = min(_MOST_ITEMS_OF_A_CALL, math.ceil(len(items) / self.expected_size)) or 1
        bundles = [items[first : first + size] for first in range(0, len(items), size)]
        return chain.from_iterable(self.map(_for_each, (function, common), bundles))

    def prepare(self, most_workers: int, function: Callable[..., object], *arguments: object) -> None:
        """Importing and compiling take a worker seconds, in which the driver can prepare and send the data."""
        if self.run is not None:
            for _ in range(min(self.size, most_workers)):
                self.run.executor.submit(function, *arguments)

    def fingerprint(self, description: object) -> str:
        """The same for the next driver's equal forest, but not for this one's."""
        import joblib

        assert self.run is not None
        return self.run.executor._numbered(joblib.hash((RELEASE, description), "sha1"))


def import_module(name: str) -> None:
    importlib.import_module(name)


def run_while_there_is_time(tasks: Tasks[Blocking], body: Callable[[Task], None]) -> bool:
    """Says whether all are done. A set may outlast any number of short-lived workers."""
    longest, has_left = 0.0, False

    def timed(task: Task) -> None:
        nonlocal longest, has_left
        start = time.monotonic()
        body(task)
        longest = max(longest, time.monotonic() - start)
        if worker.seconds_left() < longest * MARGIN:
            has_left = True
            task.leave()

    patiently(tasks.run, timed)
    return not has_left


def has_no_answer(error: BaseException) -> bool:
    """Whether a call failed only because the cluster was away."""
    return isinstance(error, OutcomeUnknownError) and error.status is Status.NO_ANSWER


def _for_each(terms: tuple[Callable[[Any, Any], T], object], items: Sequence[Any]) -> list[T]:
    function, common = terms
    return [function(common, item) for item in items]


class _Compressing(PureFunction):
    """Compresses a function's result, since a tree with many classes is mostly zeros."""

    def __init__(self, function: Callable[..., object]) -> None:
        self._function = function
        self.__qualname__ = function.__qualname__  # Workers foresee a call's time by its function's name.

    def __call__(self, *arguments: object) -> bytes:
        return zlib.compress(cloudpickle.dumps(self._function(*arguments)), level=1)
