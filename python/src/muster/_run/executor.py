"""A `concurrent.futures.Executor` whose calls run on a run's workers."""

from __future__ import annotations

import concurrent.futures
import hashlib
import math
import pickle
import threading
import time
from collections import Counter, deque
from concurrent.futures import BrokenExecutor, Future
from contextlib import suppress
from functools import partial
from typing import Any, Callable, TypeVar

from .._errors import MusterError, Status
from .board import NOT_BEGUN, Board, Call, Outcome, patiently, quota_of
from .data import SMALLEST_QUOTA_BYTES, Store, size_of

T = TypeVar("T")

#: So much of the latest results stays in the cluster, for a driver that is started again.
_KEPT_BYTES = 64 << 20
_KEPT_SHARE_OF_QUOTA = 1 / 8
_BYTES_PER_OUTCOME = 200
_LOOK_EVERY_SECONDS = 1


class WorkerTraceback(Exception):
    """The cause of an exception that a call raised, which shows where."""


class _RemoteFuture(Future[T]):
    def __init__(self, executor: Executor, key: str) -> None:
        super().__init__()
        self._executor = executor
        self._key = key

    def cancel(self) -> bool:
        if not self.done() and self._executor._withdraw(self._key) and super().cancel():
            self.set_running_or_notify_cancel()
        return self.cancelled()

    def running(self) -> bool:
        return not self.done() and self._executor._has_begun(self._key)


class Executor(concurrent.futures.Executor):
    """A call is run again if its worker dies, and the first outcome that is stored is its only one."""

    def __init__(self, board: Board, store: Store, driver: int) -> None:
        self._board = board
        self._store = store
        self._driver = driver
        self._lock = threading.Lock()
        self._pending: dict[str, Future[Any]] = {}
        self._equal_calls: Counter[str] = Counter()
        self._refusal: BaseException | None = None
        self._ended = False
        self._kept: deque[tuple[str, list[Any], int]] = deque()
        self._kept_bytes = 0
        self._quota = math.inf
        self._quota_read_at = -math.inf
        threading.Thread(target=self._collect, name="muster-results", daemon=True).start()

    def submit(self, function: Callable[..., T], /, *arguments: Any, **keywords: Any) -> Future[T]:
        return self._submit_pickled(name_of(function), self._store.dump((function, arguments, keywords)))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._refusal = self._refusal or RuntimeError("cannot schedule new futures after shutdown")
            futures = list(self._pending.values())
        if cancel_futures:
            for future in reversed(futures):
                future.cancel()
        if wait:
            concurrent.futures.wait(futures)

    def _submit_pickled(self, function: str, pickled: list[Any]) -> Future[Any]:
        key = self._numbered(hashlib.sha256(pickle.dumps(pickled)).hexdigest()[:32])
        with self._lock:
            self._require_open()
            future = self._pending[key] = _RemoteFuture(self, key)
        try:
            earlier = patiently(self._board.states.put_if_absent, key, NOT_BEGUN)
            if isinstance(earlier, list) and Outcome(*earlier).traceback is None:
                patiently(self._board.finished(self._driver).put, key)
                return future
            if earlier:  # An earlier driver's failure may have been mended since.
                patiently(self._board.states.compare_and_set, key, earlier, NOT_BEGUN)
            patiently(self._board.calls.put, list(Call(key, function, pickled, self._driver)))
        except BaseException:
            self._pending.pop(key, None)
            raise
        return future

    def _require_open(self) -> None:
        if self._refusal is not None:
            raise self._refusal

    def _numbered(self, digest: str) -> str:
        """Tells this driver's equal pieces of work apart, as the next driver will."""
        with self._lock:
            self._equal_calls[digest] += 1
            return f"{digest}-{self._equal_calls[digest]}"

    def _unfinished(self) -> int:
        return len(self._pending)

    def _end(self, reason: BaseException) -> None:
        """Fails the futures that are left. Their calls may still run, for a later driver."""
        with self._lock:
            self._refusal, self._ended = self._refusal or reason, True
        with suppress(KeyError):
            while True:
                self._pending.popitem()[1].set_exception(reason)

    def _withdraw(self, key: str) -> bool:
        states = self._board.states
        gone = patiently(states.compare_and_set, key, NOT_BEGUN, None) or patiently(states.get, key) is None
        return gone and self._pending.pop(key, None) is not None

    def _has_begun(self, key: str) -> bool:
        return bool(patiently(self._board.states.get, key))

    def _collect(self) -> None:
        try:
            while not self._ended:
                self._collect_one()
                self._free_oldest()
        except BaseException as error:
            broken = BrokenExecutor(f"the run's results cannot be collected: {error}")
            broken.__cause__ = error
            self._end(broken)

    def _collect_one(self) -> None:
        try:
            keys = [self._board.finished(self._driver).take(limit=_LOOK_EVERY_SECONDS)]
        except MusterError as error:
            if error.status is Status.FULL:  # There is no room even to wait, but reads need none.
                time.sleep(_LOOK_EVERY_SECONDS)
            elif error.status not in (Status.NO_ANSWER, Status.EXPIRED, Status.DELETED):
                raise
            keys = [None, *list(self._pending)]
        if None in keys and patiently(self._board.drivers.get) != self._driver:
            raise RuntimeError("another driver has opened the run")
        for key in keys:
            state = patiently(self._board.states.get, key) if key in self._pending else None
            if isinstance(state, list):
                self._deliver(key, Outcome(*state))

    def _deliver(self, key: str, outcome: Outcome) -> None:
        failure: BaseException | None = None
        try:
            value = self._store.load(outcome.pickled)
            failure = None if outcome.traceback is None else value
        except MusterError:
            raise
        except Exception as error:
            failure = error
        if failure is not None and outcome.traceback is not None:
            failure.__cause__ = WorkerTraceback("\n" + outcome.traceback.rstrip())
        self._keep(key, outcome.pickled)
        future = self._pending.pop(key, None)
        if future is not None:
            future.set_result(value) if failure is None else future.set_exception(failure)

    def _keep(self, key: str, pickled: list[Any]) -> None:
        size = size_of(pickled) + _BYTES_PER_OUTCOME
        self._kept.append((key, [part for part in pickled if not isinstance(part, bytes)], size))
        self._kept_bytes += size
        self._free_oldest()

    def _free_oldest(self) -> None:
        """Or the run would wait for the room that its own results take."""
        may_matter = self._kept_bytes > SMALLEST_QUOTA_BYTES * _KEPT_SHARE_OF_QUOTA
        if may_matter and time.monotonic() > self._quota_read_at + _LOOK_EVERY_SECONDS:
            self._quota, self._quota_read_at = quota_of(self._board.client), time.monotonic()
        while self._kept_bytes > min(_KEPT_BYTES, self._quota * _KEPT_SHARE_OF_QUOTA):
            oldest, stored, size = self._kept.popleft()
            self._kept_bytes -= size
            patiently(self._board.states.remove, oldest)
            self._store.free(stored)


def name_of(function: Callable[..., Any]) -> str:
    while isinstance(function, partial):
        function = function.func
    return str(getattr(function, "__qualname__", type(function).__qualname__))[:200]
