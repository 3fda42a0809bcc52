"""A driver's hold on a run."""

from __future__ import annotations

import atexit
import math
import os
import sys
import threading
from collections.abc import Sequence
from concurrent.futures import BrokenExecutor
from contextlib import suppress
from functools import partial
from importlib.util import find_spec
from typing import Any, Callable, Literal

from .._client import Client
from .._errors import DidNotHappenError, MusterError, Status
from .._fleet import Event
from .._fleet.cores import own_cores
from .._fleet.launched import LaunchedFleet
from .._fleet.launcher import Launcher
from .._fleet.local import LocalFleet
from .._handle import Blocking
from .._namespaces import Namespace
from .._objects import Counter
from .._record.recorder import Recorder
from .._release import RELEASE
from .board import GONE, Board, first_of_generation, follows_unfinished, last_of_generation, patiently
from .clients import RunClient
from .data import Inputs, Store, clear_before, delete_own
from .executor import Executor
from .exits import exit_watch
from .messages import Setting
from .pickling import LARGE_BYTES, Shared, SharedPickler
from .storage import folder_in
from .surroundings import name_of_present_folder

_WEEK_SECONDS = 7 * 24 * 3600
_LONGEST_LIMIT_SECONDS = 1e9
_TENDING_SECONDS = 0.05
#: A shorter shared value adds no more to a call than the call's other parts do.
_SHARED_APART_BYTES = 512
#: One group holds the small calls and results of all workers. With many of those, more is spread over the cluster.
_INLINE_BYTES_OF_ALL_WORKERS = 32 << 20
_LEAST_INLINE_BYTES = 8 << 10


class Run:
    """A namespace, and workers that are kept alive to make its calls. Use it in a `with` block."""

    def __init__(
        self,
        name: str,
        workers: int | None = None,
        *,
        launch: Callable[[Event], object] | Literal[False] | None = None,
        storage: str | os.PathLike[str] | None = None,
        worker_memory: int = 2 << 30,
        call_limit: float | None = None,
        duplicates: bool = False,
        reuse: bool = False,
        ttl: float | None = _WEEK_SECONDS,
        cluster: str | Sequence[str] | None = None,
        **settings: Any,
    ) -> None:
        """Creates the run, or takes it over from an earlier driver.

        Args:
            workers: How many work at once. Default: one for each core of this process. With 0, you start any number.
            launch: Starts one worker elsewhere, by having `muster.worker.handler` called with its argument, which
                is a dict of strings. Default: workers are processes of this machine. With False, you start them
                yourself, and `workers` only tells the run how many to plan for.
            storage: An fsspec URL that all workers can reach, for large data. Default: `MUSTER_STORAGE`, and
                without that the data is kept in the cluster.
            worker_memory: The bytes that one worker may use, which set the size of a forest's parts and subtrees.
            call_limit: A call whose function takes more seconds than this fails with `TimeoutError`.
            duplicates: Whether an idle worker may make a late call again. The first outcome counts.
            reuse: Whether a call may get the result of an equal one that an earlier driver made before it failed.
                Nobody checks the files that such a call has read. Forests carry on either way.
            ttl: For how many seconds the namespace is kept from now on, or None for ever.
            cluster: As for `Client`, like any further settings.
        """
        self.workers = workers if workers is not None else 0 if launch is False else own_cores()
        if not isinstance(self.workers, int) or self.workers < (1 if launch else 0):
            raise ValueError(f"a run cannot have {workers!r} workers")
        if launch is not None and launch is not False and not callable(launch):
            raise TypeError(f"launch must be a callable that starts a worker, or False, not {launch!r}")
        if isinstance(worker_memory, (str, bool)) or not 1 <= worker_memory < math.inf:
            raise ValueError(f"worker_memory must be a positive number of bytes, not {worker_memory!r}")
        self.worker_memory = int(worker_memory)
        if call_limit is not None and (isinstance(call_limit, (str, bool)) or not call_limit > 0):
            raise ValueError(f"call_limit must be a positive number of seconds or None, not {call_limit!r}")
        for option, value in ("reuse", reuse), ("duplicates", duplicates):
            if not isinstance(value, bool):  # The text "false" from a scheduler's settings would count as true.
                raise TypeError(f"{option} must be True or False, not {value!r}")
        with Client(cluster, **settings) as opener:
            self.namespace = _create_or_reopen(opener, name, ttl)
        client = RunClient(cluster, namespace=self.namespace, **settings)
        #: A client in the run's namespace. Names that begin with "run/" are the run's own.
        self.client: Client = client
        storage = (os.environ.get("MUSTER_STORAGE") or None) if storage is None else storage
        self._folder = None if storage is None else folder_in(os.fspath(storage), self.client)
        self._board = Board(self.client)
        setting = Setting(
            code=b"",
            folders=[],
            shares_folder=launch is None or (isinstance(launch, Launcher) and launch.shares_folder),
            command_line=None if launch is None and self.workers else [],
            variables=(0, 0),
            client_variables=_variables_hidden_by(cluster),
            vectors=settings.get("vectors", "auto"),
            reuse=reuse,
            has_numpy=False,
            storage=self._folder,
            inline_bytes=max(
                _LEAST_INLINE_BYTES, min(LARGE_BYTES, _INLINE_BYTES_OF_ALL_WORKERS // (self.workers or 1))
            ),
            call_limit=float(call_limit) if call_limit and call_limit < _LONGEST_LIMIT_SECONDS else math.inf,
            duplicates=duplicates,
        )
        self._require_version_7()
        self._driver = patiently(self._board.drivers.add)
        client._driver, client._may_inherit = self._driver, reuse
        collected = self._take_over(self._driver, self._driver - 1, setting.call_limit, duplicates)
        self._inputs = Inputs(Store(self._board, self._folder, self._driver))
        self.executor = Executor(self._board, self._inputs, self._driver, collected, self.workers, setting)
        self._event = partial(_event_for, self.client, self.namespace)

        def own_event() -> Event:
            local = (
                {} if launch else {"follows": "folder path", "variables_file": str(self.executor._variables.fileno())}
            )
            return {**self._event(is_local=launch is None), **local, "driver": str(self._driver)}

        self._fleet = (
            LaunchedFleet(self.workers, own_event, self._board, launch)
            if launch is not None and launch is not False
            else LocalFleet(self.workers if launch is None else 0, own_event)
        )
        self._record = Recorder(
            self.client,
            self.namespace,
            self._driver,
            follows_unfinished(self._driver),
            self.workers,
            self.executor._collector.failures,
            self._board.hasty_line.status,
            self.executor._counts,
        )
        self._pid = os.getpid()
        self._is_left = False
        self._cancelling = threading.RLock()
        self._closing = threading.Event()
        self._tender = threading.Thread(target=self._tend, name="muster-fleet", daemon=True)
        self._tender.start()
        self._has_joblib = "joblib" in sys.modules or find_spec("joblib") is not None
        self._offer_to_joblib()
        atexit.register(self._end_with_program)
        exit_watch.begin_for(self, self._await_calls)

    @property
    def event(self) -> Event:
        """What a worker needs to join the run just now. On a secured cluster it holds a secret."""
        return self._event()

    def share(self, value: object) -> Shared:
        """Stores a large value once. Pass the result to calls in its place; a worker fetches it only once."""
        self.executor._require_own_process()
        made = SharedPickler().pickle(value, large_bytes=_SHARED_APART_BYTES)
        self._inputs.store.require_fitting(made.data)
        shared = Shared(made.parts, made.classes)
        shared.needs = [*made.data, *made.needs]
        self._inputs.hold(shared.needs)
        try:
            self._inputs.write(made.data)
        except Exception:
            self._unshare(shared)
            raise
        return shared

    def close(self) -> None:
        """Waits for the calls, ends the workers, and frees the results and shared data. Other objects stay."""
        if self._is_left or self._pid != os.getpid():
            return
        try:
            self.executor.shutdown()
            self.executor._end(BrokenExecutor("the run has been closed"))
            self._stop_workers()
            self._record.end("finished")
            if not self._is_left and patiently(self._end_generation, self._board.drivers):
                self._take_over(last_of_generation(self._driver) + 1, self._driver)
        except MusterError as error:
            if error.status not in GONE and not self._is_left:
                raise
        finally:
            self._leave(sys.exc_info()[1])

    def cancel(self) -> None:
        """Drops the namespace, which fails the futures and all waiters, and interrupts the workers' calls."""
        self.executor._require_own_process()
        folders = [self._folder]
        try:
            with self._cancelling:
                self._is_left = True
                self._record.end("cancelled")
                self.executor._end(BrokenExecutor("the run has been cancelled"))
                with suppress(MusterError):
                    folders += [folder for _, folder, _ in self.client.map(self._board.leftovers.name).all().values()]
                self.client.namespaces.drop(self.namespace)
        finally:
            self._leave()
        for folder in filter(None, folders):
            delete_own(self.client, folder)

    def __enter__(self) -> Run:
        self._part_from_program()
        self._offer_to_joblib()
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        """After a failure the run is left as it is, for the next driver. A forked child leaves it to its parent."""
        if self._pid != os.getpid():
            return
        if isinstance(error, GeneratorExit):  # Its reader wants no more results.
            self.executor._end(BrokenExecutor("the run has been closed"))
        self._leave(error) if _is_failure(error) else self.close()

    def __repr__(self) -> str:
        return f"Run({self.namespace.name!r}, workers={self.workers})"

    def __deepcopy__(self, _memo: object) -> Run:
        """scikit-learn copies an estimator's parameters, and the copies must use the same workers."""
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """In a pickle it becomes None, so that a saved estimator holds no secret, and loads after the run."""
        return type(None), ()

    def _unshare(self, shared: Shared) -> None:
        """Frees a shared value once the calls that have been submitted with it have ended."""
        self.executor._release_soon(shared.needs)

    def _end_generation(self, drivers: Counter[Blocking]) -> bool:
        """Says whether no driver will use its results any more, as opposed to one having taken over."""
        last = last_of_generation(self._driver)
        return drivers.compare_and_set(self._driver, last + 1) or drivers.get() > last

    def _await_calls(self) -> None:
        """As with any executor, a program does not end before its calls, unless it has failed."""
        if self._pid == os.getpid() and not _is_failure(exit_watch.error()):
            try:
                self.executor._wait()
            except BaseException as interruption:
                self.executor._end(interruption)

    def _end_with_program(self) -> None:
        """A program that never closes its run has still not failed, unless an exception has ended it."""
        if self._pid != os.getpid():
            return
        self._await_calls()  # Its other threads may have submitted more.
        error = exit_watch.error() if _is_failure(exit_watch.error()) else self.executor._dropped_by
        self.executor._reuse.report()
        self._record.end("finished" if error is None else "failed", error)
        if error is None:
            with suppress(MusterError):
                self._end_generation(self.client.counter(self._board.drivers.name))

    def _part_from_program(self) -> None:
        atexit.unregister(self._end_with_program)
        exit_watch.end_for(self)

    def _require_version_7(self) -> None:
        """It comes before any change, which would end an earlier release's driver for nothing."""
        try:
            patiently(self._board.line.reports, sys.maxsize)
        except MusterError as error:
            self.client.close()
            if error.status is not Status.NO_SUCH_METHOD:
                raise
            advice = f"muster.Run needs a cluster at version 7 or later: run release {RELEASE} on every node"
            raise DidNotHappenError(error.status, f"{advice}, and then `muster upgrade finish`") from None

    def _take_over(self, driver: int, previous: int, call_limit: float = math.inf, duplicates: bool = False) -> int:
        """Shuts earlier drivers out, and frees what only they needed. Returns the serial of their last report."""
        collected = 0
        try:
            collected = patiently(self._board.line.open, driver, first_of_generation(driver), call_limit, duplicates)
        except MusterError as error:
            if error.status is not Status.ABORTED:  # Or a later driver has done so already.
                raise
        if previous:
            self._board.clear_before(driver)
            clear_before(self._board, driver)
        return collected

    def _leave(self, error: BaseException | None = None) -> None:
        with self._cancelling:  # Another thread's drop must not be cut short.
            self._is_left = True
        self._part_from_program()
        try:
            self._record.end("failed", error)  # Unless it has ended otherwise.
        finally:
            self._disconnect()

    def _disconnect(self) -> None:
        self.executor._end(BrokenExecutor("the run has been closed"))
        if self._has_joblib:
            from .backend import withdraw

            withdraw(self.executor)
        try:
            self.client.close()  # First, since the tender may be waiting for a cluster that is away.
        finally:
            self._stop_workers()
            self.executor._variables.close()

    def _stop_workers(self) -> None:
        self._closing.set()
        self._tender.join()

    def _tend(self) -> None:
        try:
            while not self._closing.wait(_TENDING_SECONDS) and not self.executor._ended:
                self._fleet.tend(self.executor._unfinished())
        except Exception as error:
            self.executor._end(error)
        finally:
            self._fleet.stop()

    def _offer_to_joblib(self) -> None:
        if self._has_joblib and not self._is_left:
            from .backend import offer

            offer(self.executor, self.workers)


def _is_failure(error: BaseException | None) -> bool:
    if isinstance(error, SystemExit):
        return error.code not in (None, 0)
    # Click and Typer end a command with an exception of their own.
    return not (error is None or isinstance(error, GeneratorExit) or getattr(error, "exit_code", None) == 0)


def _variables_hidden_by(cluster: str | Sequence[str] | None) -> dict[str, str]:
    """A launched worker's `MUSTER_CLUSTER` is its run's, which need not be the one that the driver's clients reach."""
    default = os.environ.get("MUSTER_CLUSTER")
    return {"MUSTER_CLUSTER": default} if default and cluster not in (None, default, default.split(",")) else {}


def _create_or_reopen(client: Client, name: str, ttl: float | None) -> Namespace:
    try:
        return client.namespaces.create(name, ttl=ttl)
    except DidNotHappenError as error:
        if error.status is Status.NOT_SENT:
            advice = "start one with `muster local start`, or name yours with cluster= or MUSTER_CLUSTER"
            raise DidNotHappenError(error.status, f"no cluster answered: {advice} ({error.message})") from None
        found = client.namespaces.find(name) if error.status is Status.FAILED else None
        if found is None:
            raise
        return client.namespaces.extend(found, ttl).namespace


def _event_for(client: Client, namespace: Namespace, is_local: bool = False) -> Event:
    driver = client._session.driver()
    settings = driver.engine.settings
    event = {"cluster": ",".join(settings.addresses), "nodes": settings.nodes, "namespace": namespace.token}
    event["drivers_folder"] = name_of_present_folder()
    if driver.engine.home.learned.nodes:
        event["known_nodes"] = ",".join(driver.engine.home.learned.nodes)
    if driver.tls is not None:
        from .._net.tls import certificates_of, file_of

        event["token"] = client.run_token(namespace)
        # A worker on this machine follows the file, as its driver does.
        followed = file_of(driver.tls) if is_local else None
        event["tls_ca"] = followed if followed and os.path.isfile(followed) else certificates_of(driver.tls)
    return event
