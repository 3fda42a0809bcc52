"""A run's workers as a backend of joblib, and so of scikit-learn's `n_jobs`."""

from __future__ import annotations

from concurrent.futures import Future
from typing import Any, Callable

from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from .data import LARGE_BYTES, Shared, Store
from .executor import Executor, name_of


class Backend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    default_n_jobs = -1
    supports_retrieve_callback = True

    def __init__(self, executor: Executor, store: Store, workers: int, **options: Any) -> None:
        super().__init__(**options)
        self._executor = executor
        self._store = store
        self._workers = workers
        #: By id, for one call of `Parallel`. Each array is kept, so that its id is not used again.
        self._arrays: dict[int, tuple[Any, Shared]] = {}
        self._futures: set[Future[Any]] = set()

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        if n_jobs == 0:
            raise ValueError("n_jobs == 0 has no meaning")
        # With 1, joblib would make the calls in this process.
        return n_jobs if n_jobs and n_jobs > 0 else max(2, self._workers + 1 + (n_jobs or -1))

    def submit(self, func: Any, callback: Callable[[Future[Any]], object] | None = None) -> Future[Any]:
        pickled = self._store.dump((func, (), {}), stand_in=self._share_once)
        future = self._executor._submit_pickled(name_of(func.items[0][0]), pickled)
        self._futures.add(future)
        future.add_done_callback(self._futures.discard)
        if callback is not None:
            future.add_done_callback(callback)
        return future

    def retrieve_result_callback(self, out: Future[Any]) -> Any:
        return out.result()

    def stop_call(self) -> None:
        self._arrays.clear()

    def terminate(self) -> None:
        self.reset_batch_stats()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        for future in list(self._futures):
            future.cancel()

    def _share_once(self, value: Any) -> Shared | None:
        if type(value).__module__ != "numpy" or getattr(value, "nbytes", 0) < LARGE_BYTES:
            return None
        if id(value) not in self._arrays:
            self._arrays[id(value)] = value, Shared(self._store.dump(value))
        return self._arrays[id(value)][1]
