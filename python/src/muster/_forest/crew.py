"""Who does a forest's work: a run's workers, or else this process."""

from __future__ import annotations

import importlib
import zlib
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from functools import partial
from typing import Any, Callable, NamedTuple, TypeVar

from .._errors import OutcomeUnknownError, Status
from .._fleet.local import LocalFleet
from .._run.inert import gives_plain_data
from .._run.reuse import PureFunction
from .._run.run import Run
from . import plain
from .losses import MOST_LOSSES, warn_of
from .shelf import LostError

T = TypeVar("T")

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

    def map(self, function: Callable[[Any, Any], T], common: object, items: Iterable[Any]) -> Iterator[T]:
        """Calls `function(common, item)` for each item, and sends `common` only once. It must give plain data.

        A later driver reuses the results, so `common` or the item must pin the contents of any file that is read.
        """
        if self.run is None:
            return map(partial(function, common), items)
        return _results_on(self.run, _Compressing(function), common, items)

    def prepare(self, most_workers: int, function: Callable[..., object], *arguments: object) -> None:
        """Importing and compiling take a worker seconds, in which the driver can prepare and send the data."""
        if self.run is not None:
            for _ in range(min(self.size, most_workers)):
                self.run.executor.submit(function, *arguments)


def _results_on(run: Run, function: Callable[[Any, Any], bytes], common: object, items: Iterable[Any]) -> Iterator[Any]:
    """If a result or the common value is lost, only the calls that have failed by that are made again."""

    def submit(earlier: Iterable[tuple[Any, Future[bytes] | None]]) -> deque[tuple[Any, Future[bytes]]]:
        shared = run.share(common)
        try:
            return deque((item, call or run.executor.submit(function, shared, item)) for item, call in earlier)
        finally:
            run._unshare(shared)

    calls, losses = submit((item, None) for item in items), 0
    try:
        while calls:
            if isinstance(error := calls[0][1].exception(), LostError) and (losses := losses + 1) < MOST_LOSSES:
                warn_of(error)
                # It waits for them all. The common value is then freed, and so is stored anew.
                calls = submit([(item, None if isinstance(own.exception(), LostError) else own) for item, own in calls])
            else:
                yield plain.loads(zlib.decompress(calls.popleft()[1].result()))
                losses = 0
    finally:
        for _, call in reversed(calls):
            call.cancel()


@gives_plain_data
def import_module(name: str) -> None:
    importlib.import_module(name)


def has_no_answer(error: BaseException) -> bool:
    """Whether a call failed only because the cluster was away."""
    return isinstance(error, OutcomeUnknownError) and error.status is Status.NO_ANSWER


@gives_plain_data
class _Compressing(PureFunction):
    """Compresses a function's result, since a tree with many classes is mostly zeros."""

    def __init__(self, function: Callable[..., object]) -> None:
        self._function = function
        self.__qualname__ = function.__qualname__  # Workers foresee a call's time by its function's name.

    def __call__(self, *arguments: object) -> bytes:
        return zlib.compress(plain.dumps(self._function(*arguments)), level=1)
