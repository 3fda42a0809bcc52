"""A driver's hold on a run."""

from __future__ import annotations

import os
import sys
import threading
from collections.abc import Sequence
from concurrent.futures import BrokenExecutor
from functools import partial
from importlib.util import find_spec
from typing import Any, Callable

from .._client import Client
from .._errors import DidNotHappenError, Status
from .._namespaces import Namespace
from .board import Board, patiently
from .data import Shared, Store
from .executor import Executor
from .fleet import Event, LaunchedFleet, LocalFleet

_WEEK_SECONDS = 7 * 24 * 3600
_TENDING_SECONDS = 0.05


class Run:
    """A namespace, and workers that are kept alive to make its calls. Use it in a `with` block."""

    def __init__(
        self,
        name: str,
        workers: int | None = None,
        *,
        launch: Callable[[Event], object] | None = None,
        storage: str | os.PathLike[str] | None = None,
        ttl: float | None = _WEEK_SECONDS,
        cluster: str | Sequence[str] | None = None,
        **settings: Any,
    ) -> None:
        """Creates the run, or takes it over from an earlier driver.

        Args:
            workers: How many work at once. Default: one for each core. With 0, start them yourself.
            launch: Starts one worker elsewhere, by having `muster.worker.handler` called with its argument, which
                is a dict of strings. Default: workers are processes of this machine.
            storage: An fsspec URL that all workers can reach, for large data. Default: it is kept in the cluster.
            ttl: For how many seconds the namespace is kept from now on, or None for ever.
            cluster: As for `Client`, like any further settings.
        """
        self.workers = (os.cpu_count() or 1) if workers is None else workers
        if not isinstance(self.workers, int) or self.workers < (1 if launch else 0):
            raise ValueError(f"a run cannot have {workers!r} workers")
        if launch is not None and not callable(launch):
            raise TypeError(f"launch must be a callable that starts a worker, not {launch!r}")
        with Client(cluster, **settings) as opener:
            self.namespace = _create_or_reopen(opener, name, ttl)
        #: A client in the run's namespace. Names that begin with "run/" are the run's own.
        self.client = Client(cluster, namespace=self.namespace, **settings)
        url = None if storage is None else _folder_in(os.fspath(storage), self.namespace)
        self._board = Board(self.client)
        self._store = Store(self.client, url)
        self._driver = patiently(self._board.drivers.add)
        self._clear_queues(self._driver - 1)
        self._event = partial(_event_for, self.client, self.namespace, url)
        self.executor = Executor(self._board, self._store, self._driver)
        self._fleet = (
            LocalFleet(self.workers, partial(self._event, is_local=True))
            if launch is None
            else LaunchedFleet(self.workers, self._event, self._board, launch)
        )
        self._closing = threading.Event()
        self._tender = threading.Thread(target=self._tend, name="muster-fleet", daemon=True)
        self._tender.start()
        if "joblib" in sys.modules or find_spec("joblib"):
            self._register_with_joblib()

    @property
    def event(self) -> Event:
        """What a worker needs to join the run just now. On a secured cluster it holds a secret."""
        return self._event()

    def share(self, value: object) -> Shared:
        """Stores a large value once. Pass the result to calls in its place; a worker fetches it only once."""
        return Shared(self._store.dump(value))

    def close(self) -> None:
        """Waits for the calls, ends the workers, and frees the results and shared data. Other objects stay."""
        if self._closing.is_set():
            return
        try:
            self.executor.shutdown()
            self._stop_workers()
            if not self.executor._ended and self._board.drivers.get() == self._driver:
                self._board.states.delete()
                self._store.clear()
                self._clear_queues(self._driver)
        finally:
            self._leave()

    def cancel(self) -> None:
        """Drops the namespace, which fails the futures and all waiters, and interrupts the workers' calls."""
        self.executor._end(BrokenExecutor("the run has been cancelled"))
        try:
            self.client.namespaces.drop(self.namespace)
        finally:
            self._leave()

    def __enter__(self) -> Run:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        """After an exception the run is left as it is, for the next driver."""
        self.close() if error is None else self._leave()

    def __repr__(self) -> str:
        return f"Run({self.namespace.name!r}, workers={self.workers})"

    def __deepcopy__(self, _memo: object) -> Run:
        """scikit-learn copies an estimator's parameters, and the copies must use the same workers."""
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """In a pickle it becomes None, so that a saved estimator holds no secret, and loads after the run."""
        return type(None), ()

    def _leave(self) -> None:
        self.executor._end(BrokenExecutor("the run has been closed"))
        try:
            self.client.close()  # First, since the tender may be waiting for a cluster that is away.
        finally:
            self._stop_workers()

    def _stop_workers(self) -> None:
        if not self._closing.is_set():
            self._closing.set()
            self._tender.join()
            self._fleet.stop()

    def _clear_queues(self, driver: int) -> None:
        board = self._board
        for handle in (board.calls, board.finished(driver), board.durations, board.launches):
            handle.delete()

    def _tend(self) -> None:
        try:
            while not self._closing.wait(_TENDING_SECONDS):
                self._fleet.tend(self.executor._unfinished())
        except Exception as error:
            self.executor._end(error)

    def _register_with_joblib(self) -> None:
        import joblib

        from .backend import Backend

        joblib.register_parallel_backend("muster", partial(Backend, self.executor, self._store, self.workers))


def _create_or_reopen(client: Client, name: str, ttl: float | None) -> Namespace:
    try:
        return client.namespaces.create(name, ttl=ttl)
    except DidNotHappenError as error:
        found = client.namespaces.find(name) if error.status is Status.FAILED else None
        if found is None:
            raise
        return client.namespaces.extend(found, ttl).namespace


def _folder_in(storage: str, namespace: Namespace) -> str:
    import hashlib

    import fsspec

    files, path = fsspec.url_to_fs(storage)
    return f"{files.unstrip_protocol(path)}/muster-{hashlib.sha256(namespace.token.encode()).hexdigest()[:16]}"


def _event_for(client: Client, namespace: Namespace, storage: str | None, is_local: bool = False) -> Event:
    driver = client._session.driver()
    settings = driver.engine.settings
    event = {"cluster": ",".join(settings.addresses), "nodes": settings.nodes, "namespace": namespace.token}
    if driver.engine.home.learned.nodes:
        event["known_nodes"] = ",".join(driver.engine.home.learned.nodes)
    if storage is not None:
        event["storage"] = storage
    if driver.tls is not None:
        from .._net.tls import certificates_of, file_of

        event["token"] = client.run_token(namespace)
        # A worker on this machine follows the file, as its driver does.
        followed = file_of(driver.tls) if is_local else None
        event["tls_ca"] = followed if followed and os.path.isfile(followed) else certificates_of(driver.tls)
    return event
