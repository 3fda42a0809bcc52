"""A `concurrent.futures.Executor` whose calls run on a run's workers."""

from __future__ import annotations

import concurrent.futures
import os
import sys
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
from .calls import Call, Ending, Ledger
from .code import Imports, current_folders
from .collector import Collector
from .data import Inputs
from .decimals import packed_context
from .dispatch import Dispatch
from .inert import is_marked
from .inheritance import Inheritance
from .intake import Intake
from .limits import Teller
from .messages import Setting
from .pickling import Access, CallPickler, Classes, Pickle
from .plain_calls import PlainCalls
from .results import Results
from .reuse import PureFunction, Reuse
from .surroundings import VariablesFile
from .threads import Threads

T = TypeVar("T")


class RemoteFuture(Future[T]):
    def __init__(self, executor: Executor, call: Call) -> None:
        super().__init__()
        self._executor = executor
        self._call = call

    def cancel(self) -> bool:
        self._executor._require_own_process()
        if not self.done() and self._executor._dispatch.withdraw(self._call):
            self._executor._inheritance.refuse_for(self._call)
            self._executor._ledger.announce_cancelling(self._call)
        return self.cancelled()

    def running(self) -> bool:
        return not self.done() and self._executor._dispatch.is_taken(self._call)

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
        self, board: Board, inputs: Inputs, driver: int, collected: int, workers: int, setting: Setting
    ) -> None:
        """What may change in the setting is filled in for each call."""
        self._pid = os.getpid()
        self._variables = VariablesFile()
        self._board = board
        self._inputs = inputs
        self._driver = driver
        self._classes = Classes()
        self._plain_calls = PlainCalls()
        self._imports = Imports(with_installed=False)
        self._first_setting = setting
        #: What the last call's setting was made of, that setting, and its key. Threads replace all of it at once.
        self._latest: tuple[tuple[object, ...], Setting, str] = (), setting, ""
        self._callbacks = Threads("muster-callbacks")
        self._equal_works: Counter[str] = Counter()
        self._refusal: BaseException | None = None
        self._ended = False
        #: Why calls have been left unmade, if any have.
        self._dropped_by: BaseException | None = None
        self._submitted = 0
        self._ledger = Ledger(inputs)
        self._reuse = Reuse(setting.reuse)
        intake = Intake(board, inputs, lambda: results.kept_bytes)
        results: Results = Results(board, driver, collected, self._classes, intake.room)
        self._teller = Teller(board)
        self._inheritance = Inheritance(board, driver, self._imports, self._reuse, results)
        if follows_unfinished(driver):
            self._inheritance.take_over()
        self._dispatch = Dispatch(board, driver, workers, self._ledger, inputs, intake, self._break)
        self._collector = Collector(
            board,
            driver,
            setting.call_limit,
            self._ledger,
            self._dispatch,
            results,
            self._inheritance,
            self._require_latest,
        )
        threading.Thread(target=self._collect, name="muster-results", daemon=True).start()

    def submit(self, function: Callable[..., T], /, *arguments: Any, **keywords: Any) -> Future[T]:
        self._require_own_process()
        made = self._plain_calls.pickle(function, arguments, keywords, self._first_setting.inline_bytes)
        return self._submit(function, made or self._pickle((function, arguments, keywords)))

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
        if self._pid != os.getpid():  # A forked child leaves the calls to its parent.
            return
        with self._ledger.lock:
            self._refusal = self._refusal or RuntimeError("cannot schedule new futures after shutdown")
            futures = list(self._ledger.futures.values())
        if cancel_futures:
            for future in reversed(futures):
                future.cancel()
        if wait:
            self._wait()

    def _wait(self) -> None:
        self._ledger.wait_until_empty()
        self._callbacks.join()

    def _pickle(self, call: tuple[Any, ...], access_by_size: Callable[[int], Access] | None = None) -> Pickle:
        self._require_own_process()
        self._require_open()
        return CallPickler(self._classes, access_by_size).pickle(call, bytes, self._first_setting.inline_bytes)

    def _submit(self, function: Callable[..., Any], made: Pickle, decimals: bytes | None = None) -> Future[Any]:
        """`decimals` is for a call that is submitted on behalf of another thread."""
        call = self._call_of(function, made, decimals)
        future: RemoteFuture[Any] = RemoteFuture(self, call)
        with self._ledger.lock:
            self._require_open()
            self._ledger.enter(call, future)
            self._submitted += 1
        try:
            if not (call.digest and self._inherits(call)):
                self._dispatch.add(call)
        except BaseException as error:
            self._dispatch.fail(call, error)
            raise
        return future

    def _call_of(self, function: Callable[..., Any], made: Pickle, decimals: bytes | None) -> Call:
        if made.data:
            self._inputs.store.require_fitting(made.data)
        self._require_open()
        setting, key = self._present_setting()
        name, is_pure = _identity_of(function)
        decimals = b"" if is_pure or is_marked(function) else packed_context() if decimals is None else decimals
        call = Call(name, is_pure, key, made, decimals)
        call.is_plain = is_marked(function)
        if self._inheritance.by_digest:
            call.digest = setting.digest_of_call(made.parts, decimals)
        return call

    def _present_setting(self) -> tuple[Setting, str]:
        code, folders, variables = self._imports.look(), current_folders(), self._variables.look()
        command_line = None if self._first_setting.command_line is None else [*sys.argv]
        has_numpy, latest = "numpy" in sys.modules, self._latest
        if (parts := (code, folders, variables, command_line, has_numpy)) != latest[0]:
            setting = self._first_setting._replace(
                code=code.packed, folders=folders, variables=variables, command_line=command_line, has_numpy=has_numpy
            )
            key, packed = setting.packed()
            self._dispatch.settings.setdefault(key, packed)
            latest = self._latest = parts, setting, key
        return latest[1], latest[2]

    def _inherits(self, call: Call) -> bool:
        """Says whether an earlier driver's result has ended the call."""
        ending = self._inheritance.ending_for(call)
        if ending is not None:
            self._ledger.free([call])
            self._ledger.settle(call, ending)
        return ending is not None

    def _release_soon(self, digests: list[str]) -> None:
        def release() -> None:
            with suppress(MusterError):  # The run is over, and its data goes with it.
                self._inputs.release(digests)

        if digests:
            self._dispatch.freeing.run(release)

    def _require_own_process(self) -> None:
        """A child's calls would have the numbers of its parent's, and so be taken for those."""
        if self._pid != os.getpid():
            raise RuntimeError("only the process that opened a run can use it: use a thread, or open another run here")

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

    def _counts(self) -> tuple[int, int]:
        """Of the calls that have been submitted, and of those that have ended."""
        with self._ledger.lock:
            return self._submitted, self._submitted - self._unfinished()

    def _end(self, reason: BaseException) -> None:
        """Fails the futures that are left. Their calls may still run, for a later driver."""
        with self._ledger.lock:
            self._refusal, self._ended = self._refusal or reason, True
            calls = list(self._ledger.futures)
            self._dropped_by = self._dropped_by or (reason if calls else None)
        self._dispatch.stop()
        for call in calls:
            self._ledger.settle(call, Ending(failure=reason))
        self._reuse.report()

    def _break(self, error: BaseException) -> None:
        broken = BrokenExecutor(f"the run cannot go on: {self._board.reason_for(error)}")
        broken.__cause__ = error
        self._end(broken)

    def _collect(self) -> None:
        try:
            while not self._ended:
                self._collector.collect_some()
                self._teller.look()
        except BaseException as error:
            self._break(error)


def _identity_of(function: Callable[..., Any], suffix: str = "") -> tuple[str, bool]:
    """Its name and line, and whether it is pure."""
    while isinstance(function, partial):
        function = function.func
    if isinstance(function, _OnChunk):
        return _identity_of(function.function, " in chunks")
    name = str(getattr(function, "__qualname__", type(function).__qualname__))[:200]
    line = function.__code__.co_firstlineno if isinstance(function, FunctionType) else 0
    name = name if name.isascii() else name.encode(errors="backslashreplace").decode()[:200]
    return f"{name}{suffix}:{line}", isinstance(function, PureFunction)
