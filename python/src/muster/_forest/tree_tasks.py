"""A forest whose trees are tasks. Each worker makes one call, in which it loads the table and grows tree after tree."""

from __future__ import annotations

import shutil
import threading
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import BrokenExecutor, Future
from contextlib import suppress
from functools import cache, partial
from typing import Any, Callable, NamedTuple

from .. import worker
from .._client import Client
from .._errors import MusterError
from .._handle import Blocking
from .._run.board import patiently
from .._run.pickling import Shared
from .._run.run import Run
from .._run.threads import map_on_threads
from .._tasks import Task, Tasks
from . import shelf
from .binning import Binned, Binning
from .crew import FORESTS, Crew, has_no_answer, run_while_there_is_time
from .recipe import Recipe
from .rows import THREADS
from .shelf import Shelf
from .table import Table, Tree

_LOOK_EVERY_SECONDS = 0.1


class Plan(NamedTuple):
    fingerprint: str
    #: Of this `fit`, as opposed to another driver's of the same forest.
    occasion: str
    shelf: Shelf
    recipe: Recipe
    binning: Binning
    row_count: int
    parts: Sequence[Callable[[], Binned]]


def _tasks(client: Client, name: str, trees: int) -> Tasks[Blocking]:
    return client.tasks(f"{name}/grow", trees)


def _receipts(client: Client | Task, name: str) -> Any:
    """By tree. It also has the occasion of each `fit` that was interrupted."""
    return client.map(f"{name}/receipts")


def grow_trees(plan: Plan) -> None:
    client, name, seeds, grown = worker.client(), plan.shelf.name, plan.recipe.seeds, []

    @cache  # Only once there is a task, as a worker may come too late for any.
    def table() -> Table:
        return Table(plan.recipe, plan.binning, plan.row_count, (part() for part in plan.parts))

    def is_wanted() -> bool:
        return patiently(_receipts(client, name).get, plan.occasion) is None

    def grow(task: Task) -> None:
        grown.append(task.index)
        receipt = plan.shelf.put(client, task.index, table().grow(seeds[task.index]))
        _receipts(task, name).set(str(task.index), receipt)
        if not is_wanted():
            task.leave()

    try:
        if is_wanted():
            run_while_there_is_time(_tasks(client, name, len(seeds)), grow)
    finally:
        # The driver may have cleared the shelf before a late attempt wrote there.
        if grown and patiently(client.map(FORESTS).get, plan.fingerprint) != list(plan.shelf):
            plan.shelf.free(client, grown[-1])


class Job:
    """A forest's objects in a run. A later driver finds them by the fingerprint of all that decides its trees."""

    def __init__(self, run: Run, recipe: Recipe, rows: object) -> None:
        self._run, self._recipe, self._client = run, recipe, run.client
        self._shares: list[Shared] = []
        self._occasion = uuid.uuid4().hex
        self._names, self._fingerprint = run.client.map(FORESTS), Crew(run).fingerprint((recipe, rows))
        is_local, earlier = Crew(run).local_cores > 0, patiently(self._names.get, self._fingerprint)
        #: Whether the trees of an earlier driver are safe from whatever fails now, such as the reading of a file.
        self._is_inherited = earlier is not None
        if earlier is not None:
            self._shelf = Shelf(*earlier)
            if self.folder is None or (is_local and shelf.is_intact(self.folder)):
                return
            self._end()
        # A set is done only once, and an equal forest may follow.
        self._shelf = Shelf(f"run/forest/{uuid.uuid4().hex[:12]}", shelf.new_folder() if is_local else None)
        self._is_inherited = False
        patiently(self._names.set, self._fingerprint, list(self._shelf))

    def __enter__(self) -> Job:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        """An interrupt, or a run that cannot go on, leaves the trees to the next driver."""
        if error is not None and not isinstance(error, Exception):
            # An interrupt must not wait for a cluster that is away.
            threading.Thread(target=self._call_off, name="muster-forest-interrupt", daemon=True).start()
            return
        self._unshare()
        refusal = None if error is None else self._refusal()
        if refusal is not None or isinstance(error, BrokenExecutor):
            if self.folder is not None and "cancelled" in str(refusal):
                shutil.rmtree(self.folder, ignore_errors=True)
            if refusal is not None and isinstance(error, MusterError):  # As its futures would have said.
                raise refusal from error
        elif error is None or not self._is_inherited:
            self._end()

    @property
    def folder(self) -> str | None:
        return self._shelf.folder

    def for_workers(self, part: Callable[[], Binned]) -> Callable[[], Binned]:
        """Of a parcel, which is too large for a plan if it holds the part itself."""
        if self.folder is not None:
            return part
        self._shares.append(shared := self._run.share(part()))
        return partial(shelf.fetch, shared.pickled)

    def grow(self, binning: Binning, row_count: int, parts: Sequence[Callable[[], Binned]]) -> Iterator[Tree]:
        self._is_inherited, count, name = False, len(self._recipe.seeds), self._shelf.name
        plan = self._run.share(
            Plan(self._fingerprint, self._occasion, self._shelf, self._recipe, binning, row_count, parts)
        )
        self._shares.append(plan)
        calls: dict[Future[None], int] = {}
        for number in range(count):
            while (receipt := patiently(_receipts(self._client, name).get, str(number))) is None:
                self._keep_calling(plan, calls, number)
                patiently(partial(_tasks(self._client, name, count).wait, limit=_LOOK_EVERY_SECONDS))
            yield self._shelf.get(self._client, number, receipt)

    def _keep_calling(self, plan: Shared, calls: dict[Future[None], int], trees_read: int) -> None:
        """Replaces the calls of workers that were short of time. `calls` has how many trees had been read by each."""
        for call in [call for call in calls if call.done()]:
            error, read_before = call.exception(), calls.pop(call)
            # A long call outlives many workers. A tree that kills them fails the set.
            has_outlived = isinstance(error, BrokenExecutor) and trees_read > read_before
            if error is not None and not has_outlived and not has_no_answer(error):
                raise error
        trees_left = len(self._recipe.seeds) - trees_read
        lacking = min(self._run.workers or trees_left, trees_left) - len(calls)
        submit: Callable[..., Any] = partial(self._run.executor.submit, grow_trees)
        calls.update(dict.fromkeys(map_on_threads("muster-forest", THREADS, submit, [plan] * lacking), trees_read))

    def _refusal(self) -> BaseException | None:
        """Why the run takes no more calls, if so."""
        try:
            self._run.executor._require_open()
        except Exception as refusal:
            return refusal
        return None

    def _call_off(self) -> None:
        """Frees the workers, which would otherwise grow the whole forest."""
        with suppress(MusterError):  # The run is over.
            patiently(_receipts(self._client, self._shelf.name).set, self._occasion, True)
        self._unshare()

    def _unshare(self) -> None:
        while self._shares:
            self._run._unshare(self._shares.pop())

    def _end(self) -> None:
        client, name, count = self._client, self._shelf.name, len(self._recipe.seeds)
        self._run.executor._require_latest()  # A successor carries on with these objects.
        patiently(self._names.remove, self._fingerprint)
        patiently(_tasks(client, name, count).abort, "the forest has failed")  # Unless it is done.
        patiently(_receipts(client, name).delete)
        numbers = range(count if self.folder is None else 1)
        map_on_threads("muster-forest", THREADS, partial(self._shelf.free, client), numbers)
