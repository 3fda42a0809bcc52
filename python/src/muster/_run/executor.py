"""A `concurrent.futures.Executor` whose calls run on a run's workers."""

from __future__ import annotations

import concurrent.futures
import pickle
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import BrokenExecutor, Future
from contextlib import suppress
from functools import partial
from itertools import islice
from types import FunctionType
from typing import Any, Callable, TypeVar

from .._errors import MusterError
from .board import Board, follows_unfinished
from .calls import Call, Ending, Kind, Ledger
from .code import Imports, current_folders
from .collector import Collector
from .data import Inputs
from .dispatch import Dispatch
from .inheritance import Inheritance
from .intake import Intake
from .pickling import Access, CallPickler, Classes, Pickle, digest_of
from .results import Results
from .reuse import Reuse, key_prefix_for
from .threads import Threads

T = TypeVar("T")


class RemoteFuture(Future[T]):
    def __init__(self, executor: Executor, call: Call) -> None:
        super().__init__()
        self._executor = executor
        self._call = call

    def cancel(self) -> bool:
        if not self.done() and self._executor._withdraw(self._call) and super().cancel():
            self.set_running_or_notify_cancel()
        return self.cancelled()

    def running(self) -> bool:
        return not self.done() and (self._call.was_lost or self._executor._dispatch.is_taken(self._call.posting))

    def add_done_callback(self, fn: Callable[[Future[T]], object]) -> None:
        """A callback may wait for another future, so it must not hold up the thread that collects results."""
        was_done, threads = self.done(), self._executor._callbacks
        super().add_done_callback(lambda done: fn(done) if was_done or done.cancelled() else threads.run(fn, done))


class _OnChunk:
    """Makes several calls of a function as one."""

    def __init__(self, function: Callable[..., object]) -> None:
        self.function = function

    def __call__(self, chunk: list[tuple[Any, ...]]) -> list[object]:
        return [self.function(*arguments) for arguments in chunk]


class Executor(concurrent.futures.Executor):
    """A call is run again if its worker dies, and the first outcome that is stored is its only one."""

    def __init__(
        self, board: Board, inputs: Inputs, driver: int, workers: int, has_local_workers: bool, reuse: bool
    ) -> None:
        self._has_local_workers = has_local_workers
        self._board = board
        self._inputs = inputs
        self._driver = driver
        self._classes = Classes()
        self._imports = Imports(with_installed=False)
        self._first_folders = current_folders()
        self._callbacks = Threads("muster-callbacks")
        self._equal_works: Counter[str] = Counter()
        self._refusal: BaseException | None = None
        self._ended = False
        self._ledger = Ledger(inputs)
        self._reuse = Reuse(reuse)
        intake = Intake(board, inputs, lambda: results.kept_bytes)
        results: Results = Results(board, driver, self._classes, intake.room)
        self._inheritance = Inheritance(board, driver, self._imports, self._reuse, results)
        if follows_unfinished(driver):
            self._inheritance.take_over()
        self._dispatch = Dispatch(board, driver, workers, self._ledger, inputs, intake, self._break)
        self._collector = Collector(board, driver, self._ledger, self._dispatch, results, self._inherits)
        threading.Thread(target=self._collect, name="muster-results", daemon=True).start()

    def submit(self, function: Callable[..., T], /, *arguments: Any, **keywords: Any) -> Future[T]:
        return self._submit(function, self._pickle((function, arguments, keywords)))

    def map(self, fn: Callable[..., T], *iterables: Iterable[Any], chunksize: int = 1, **options: Any) -> Iterator[T]:
        """As in a `ProcessPoolExecutor`, each chunk of `chunksize` items is one call."""
        if chunksize < 1:
            raise ValueError(f"chunksize must be at least 1, not {chunksize!r}")
        if chunksize == 1:
            return super().map(fn, *iterables, **options)
        items = zip(*iterables)
        chunks = super().map(_OnChunk(fn), iter(lambda: list(islice(items, chunksize)), []), **options)
        return (result for chunk in chunks for result in chunk)  # type: ignore[misc]

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._ledger.lock:
            self._refusal = self._refusal or RuntimeError("cannot schedule new futures after shutdown")
            futures = list(self._ledger.futures.values())
        if cancel_futures:
            for future in reversed(futures):
                future.cancel()
        if wait:
            self._ledger.wait_until_empty()
            self._callbacks.join()

    def _pickle(self, call: tuple[Any, ...], access_by_size: Callable[[int], Access] | None = None) -> Pickle:
        self._require_open()
        return CallPickler(self._classes, access_by_size).pickle(call)

    def _submit(self, function: Callable[..., Any], made: Pickle) -> Future[Any]:
        call = self._call_of(function, made)
        future: RemoteFuture[Any] = RemoteFuture(self, call)
        with self._ledger.lock:
            self._require_open()
            self._ledger.enter(call, future)
        try:
            if not self._inherits(call):
                self._dispatch.add(call)
        except BaseException as error:
            self._dispatch.fail(call, error)
            raise
        return future

    def _call_of(self, function: Callable[..., Any], made: Pickle) -> Call:
        self._inputs.store.require_within_quota(made.data)
        code, folders = self._imports.look(), current_folders()
        self._dispatch.codes.setdefault(code.key, code)
        name, line, prefix = _identity_of(function)
        kind = Kind(name, line, prefix, code.key, [] if folders == self._first_folders else folders, made.tracking_ids)
        calls_folder = folders[:1] if self._has_local_workers else []
        return Call(kind, digest_of(pickle.dumps([*made.parts, *calls_folder])), made)

    def _inherits(self, call: Call) -> bool:
        """Says whether an earlier driver's result has ended the call."""
        ending = self._inheritance.ending_for(call)
        if ending is not None:
            self._ledger.free([call])
            self._ledger.settle(call, ending)
        return ending is not None

    def _withdraw(self, call: Call) -> bool:
        is_withdrawn = self._dispatch.withdraw(call)
        if is_withdrawn:
            self._ledger.forget(call)
            self._inheritance.refuse_for(call)
        return is_withdrawn

    def _release_soon(self, digests: list[str]) -> None:
        def release() -> None:
            with suppress(MusterError):  # The run is over, and its data goes with it.
                self._inputs.release(digests)

        if digests:
            self._dispatch.freeing.run(release)

    def _require_open(self) -> None:
        if self._refusal is not None:
            raise self._refusal

    def _require_latest(self) -> None:
        self._board.require_latest(self._driver)

    def _numbered(self, digest: str) -> str:
        """Tells this driver's equal pieces of work apart, as the next driver will."""
        with self._ledger.lock:
            self._equal_works[digest] += 1
            return f"{digest}-{self._equal_works[digest]}"

    def _unfinished(self) -> int:
        return len(self._ledger.futures)

    def _end(self, reason: BaseException) -> None:
        """Fails the futures that are left. Their calls may still run, for a later driver."""
        with self._ledger.lock:
            self._refusal, self._ended = self._refusal or reason, True
            calls = list(self._ledger.futures)
        self._dispatch.stop()
        for call in calls:
            self._ledger.settle(call, Ending(failure=reason))
        self._reuse.report()

    def _break(self, error: BaseException) -> None:
        broken = BrokenExecutor(f"the run cannot go on: {error}")
        broken.__cause__ = error
        self._end(broken)

    def _collect(self) -> None:
        try:
            while not self._ended:
                self._collector.collect_some()
        except BaseException as error:
            self._break(error)


def _identity_of(function: Callable[..., Any]) -> tuple[str, int, str]:
    """Its name, the line that tells it from its namesakes, and the prefix of its batches' keys."""
    while isinstance(function, partial):
        function = function.func
    if isinstance(function, _OnChunk):
        name, line, prefix = _identity_of(function.function)
        return f"{name} in chunks", line, prefix
    name = str(getattr(function, "__qualname__", type(function).__qualname__))[:200]
    line = function.__code__.co_firstlineno if isinstance(function, FunctionType) else 0
    return name, line, key_prefix_for(function)
