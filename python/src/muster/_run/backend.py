"""A run's workers as a backend of joblib, and so of scikit-learn's `n_jobs`."""

from __future__ import annotations

import math
import threading
from collections import deque
from concurrent.futures import Future
from contextvars import ContextVar
from functools import partial
from typing import Any, Callable, NamedTuple

import joblib
from joblib.parallel import AutoBatchingMixin, FallbackToBackend, ParallelBackendBase

from .decimals import packed_context
from .executor import Executor
from .pickling import Access
from .threads import Threads


class _Offer(NamedTuple):
    executor: Executor
    workers: int


_in_process: set[_Offer] = set()
_in_context: ContextVar[tuple[_Offer, ...]] = ContextVar("the runs of this thread or task", default=())


def offer(executor: Executor, workers: int) -> None:
    """Makes a run the one that the backend "muster" means in this thread or task, until it is withdrawn."""
    _in_process.add(_Offer(executor, workers))
    _in_context.set((*(each for each in _in_context.get() if each in _in_process), _Offer(executor, workers)))
    joblib.register_parallel_backend("muster", lambda **options: Backend(_meant(), **options))


def withdraw(executor: Executor) -> None:
    _in_process.difference_update([each for each in list(_in_process) if each.executor is executor])


def _meant() -> _Offer:
    offers = [each for each in _in_context.get() if each in _in_process][-1:] or list(_in_process)
    if len(offers) != 1:
        problem = "several runs are open" if offers else "its run has been closed"
        raise RuntimeError(f'{problem}: choose the backend "muster" in a run\'s block, on the thread of that block')
    return offers[0]


class Backend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    default_n_jobs = -1
    supports_retrieve_callback = True

    def __init__(self, run: _Offer, **options: Any) -> None:
        super().__init__(**options)
        self._run = run

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        if n_jobs == 0:
            raise ValueError("n_jobs == 0 has no meaning")
        # With 1, joblib would make the calls in this process.
        return n_jobs if n_jobs and n_jobs > 0 else max(2, self._run.workers + 1 + (n_jobs or -1))

    def configure(self, n_jobs: int = 1, parallel: Any = None, **options: Any) -> Any:
        """All the `Parallel`s of a block are given one backend, but must not hold up or cancel each other's calls."""
        if options.get("initializer") or getattr(self, "backend_kwargs", {}).get("initializer"):
            raise ValueError('the backend "muster" shares its workers, so it runs no initializer: set up in each call')
        raise FallbackToBackend(_BackendOfOneParallel(self._run, nesting_level=self.nesting_level))


class _BackendOfOneParallel(Backend):
    def __init__(self, run: _Offer, **options: Any) -> None:
        super().__init__(run, **options)
        self._futures: set[Future[Any]] = set()
        #: A callback reads the input, which may wait for any other of the run's calls or callbacks.
        self._callbacks = Threads("muster-joblib")
        self._sending = Threads("muster-joblib-calls")
        self._held: list[str] = []
        self._holding = threading.Lock()
        #: joblib submits ahead of `n_jobs`, and counts on a pool of that size to hold the rest back.
        self._most_at_once = math.inf
        self._under_way = 0
        self._waiting: deque[tuple[Any, Future[Any]]] = deque()
        self._counting = threading.Lock()
        self._decimals = b""

    def configure(self, n_jobs: int = 1, parallel: Any = None, **options: Any) -> Any:
        self.parallel = parallel
        self._access_by_size = partial(_access, options.get("max_nbytes"), options.get("mmap_mode"))
        effective, workers = self.effective_n_jobs(n_jobs), self._run.workers
        is_bound = effective < workers if workers else (n_jobs or 0) > 0
        self._most_at_once = effective if is_bound else math.inf
        return effective

    def submit(self, func: Any, callback: Callable[[Future[Any]], object] | None = None) -> Future[Any]:
        future: Future[Any] = Future()
        if callback is not None:
            future.add_done_callback(partial(self._callbacks.run, callback))
        self._waiting.append((func, future))
        self._send_waiting()
        return future

    def _send_waiting(self) -> None:
        while True:
            with self._counting:
                if not self._waiting or self._under_way >= self._most_at_once:
                    return
                self._under_way += 1
                func, outer = self._waiting.popleft()
            try:
                made = self._run.executor._pickle((func, (), {}), self._access_by_size)
                self._hold_only(list(made.data))
                future = self._run.executor._submit(func.items[0][0], made, self._decimals)
            except Exception as error:  # Raised in a callback, it would reach nobody.
                future = Future()
                future.set_exception(error)
            self._futures.add(future)
            Future.add_done_callback(future, partial(self._pass_on, outer))

    def _pass_on(self, outer: Future[Any], ended: Future[Any]) -> None:
        self._futures.discard(ended)
        with self._counting:
            self._under_way -= 1
        if ended.cancelled():
            outer.cancel()
        elif (error := ended.exception()) is not None:
            outer.set_exception(error)
        else:
            outer.set_result(ended.result())
        if self._most_at_once < math.inf:
            self._sending.run(self._send_waiting)

    def retrieve_result_callback(self, out: Future[Any]) -> Any:
        try:
            return out.result()
        except BaseException as error:
            try:
                error.__traceback__ = error.__traceback__
            except Exception:  # joblib assigns to it, and would wait for ever if that failed.
                raise RuntimeError(f"the call raised {error!r}") from error
            raise

    def start_call(self) -> None:
        """Later batches are submitted from other threads, each of which has a context of its own."""
        self._decimals = packed_context()

    def stop_call(self) -> None:
        self._hold_only([])

    def terminate(self) -> None:
        self.reset_batch_stats()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        with self._counting:
            waiting, self._waiting = self._waiting, deque()
        for future in [*(outer for _, outer in waiting), *self._futures.copy()]:
            future.cancel()

    def _hold_only(self, digests: list[str]) -> None:
        """The next batch is likely to have the last one's arrays, and may be submitted only after that has ended."""
        with self._holding:
            self._run.executor._inputs.hold(digests)
            earlier, self._held = self._held, digests
        self._run.executor._release_soon(earlier)


def _access(max_nbytes: int | None, mmap_mode: str | None, size: int) -> Access:
    """As under joblib's own backend, which maps larger arrays into its workers' memory."""
    if max_nbytes is None or size <= max_nbytes or mmap_mode in (None, "c"):
        return "writable"
    return "read-only" if mmap_mode == "r" else "watched"
