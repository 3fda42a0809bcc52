"""The driver's part in growing a forest level by level, on a table that no worker can hold."""

from __future__ import annotations

import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, BrokenExecutor, wait
from functools import partial
from typing import Any, Callable

import numpy

from .. import worker
from .._errors import MusterError, Status
from .._run.board import patiently
from .._run.run import Run
from .._run.threads import map_on_threads
from . import grove
from .binning import Binned, Binning
from .crew import FORESTS, Crew, has_no_answer
from .front import Part, rows_between
from .grove import Grove, Plan, work_on_pass
from .recipe import Recipe
from .rows import THREADS, even_slices
from .sapling import Sapling
from .shelf import Place, Shelf
from .table import Tree

_TREES_TOGETHER = 32
_LEAST_PASS_BYTES = 4 << 20
_FEWEST_SHARD_ROWS = 20_000
_MOST_SHARD_ROWS = 500_000


class Levels:
    def __init__(self, crew: Crew, recipe: Recipe, binning: Binning, digest: str) -> None:
        self._crew, self._recipe, self._binning, self._digest = crew, recipe, binning, digest

    def grow_on_parts(self, shelf: Shelf | Place, parts: Sequence[Part]) -> Iterator[Tree]:
        total = sum(part.row_count for part in parts)
        # Each shard sends whole histograms, so more of them than there are workers would only add bytes.
        count = max(min(self._crew.size, total // _FEWEST_SHARD_ROWS), -(-total // _MOST_SHARD_ROWS))
        for sapling in self.grow([partial(_shard, shelf, parts, own) for own in even_slices(total, count)]):
            places = numpy.flatnonzero(sapling.sums * (sapling.splits[:, :1] < 0))
            leaves = numpy.column_stack([places, sapling.sums.take(places)])
            yield Tree(sapling.seed, sapling.depth, sapling.splits, leaves, sapling.sums.shape[1])

    def grow(self, shards: Sequence[Callable[[], Binned]]) -> Iterator[Sapling]:
        """The nodes' heaps bound a task's writes, which only a refusal tells. Smaller passes give the same trees."""
        plan = Plan("", self._recipe, self._binning, shards, grove.PASS_BYTES)
        while plan.recipe.seeds:
            job = None if self._crew.run is None else _Job(self._crew.run, plan, self._digest)
            try:
                for sapling in self._grow(plan, job):
                    plan = plan._replace(recipe=plan.recipe._replace(seeds=plan.recipe.seeds[1:]))
                    yield sapling
            except MusterError as error:
                if not _is_of_too_large_task(error) or plan.pass_bytes <= _LEAST_PASS_BYTES:
                    raise
                plan = plan._replace(pass_bytes=plan.pass_bytes // 2)

    def _grow(self, whole: Plan, job: _Job | None) -> Iterator[Sapling]:
        seeds = whole.recipe.seeds
        together = min(_TREES_TOGETHER, whole.nodes_per_pass)
        for first in range(0, len(seeds), together):
            recipe = self._recipe._replace(seeds=seeds[first : first + together])
            trees = Grove(
                whole._replace(name=f"{job and job.name}/{first}", recipe=recipe, job=job.fingerprint if job else "")
            )
            while trees.growing():
                trees.apply(_pass_here(trees) if job is None else job.make_pass(trees))
            yield from trees.saplings
        if job is not None:
            job.end()


def _shard(shelf: Shelf | Place, parts: Sequence[Part], rows: slice) -> Binned:
    own = shelf.shelf(worker.client()) if isinstance(shelf, Place) else shelf
    return Binned.together(list(rows_between(own, parts, rows)))


def _is_of_too_large_task(error: MusterError) -> bool:
    """Its worker is told so. The others only learn why the set was aborted."""
    is_aborted_for_that = error.status is Status.ABORTED and " is too large: " in error.message
    return error.status in (Status.TOO_LARGE, Status.FULL) or is_aborted_for_that


def _pass_here(trees: Grove) -> dict[str, Any]:
    totals: dict[int, Any] = dict.fromkeys(trees.growing(), 0)
    for number in range(len(trees.plan.shards)):
        for tree in totals:
            totals[tree] += trees.saplings[tree].count(number, trees.shard(number))
    return {str(tree): trees.saplings[tree].decide(total) for tree, total in totals.items()}


class _Job:
    """A forest's objects in a run. A later driver finds them by the fingerprint of all that decides their contents."""

    def __init__(self, run: Run, plan: Plan, digest: str) -> None:
        self._run = run
        self._names = run.client.map(FORESTS)
        self.fingerprint = Crew(run).fingerprint((plan.recipe, plan.pass_bytes, len(plan.shards), digest))
        fresh = f"run/forest/{uuid.uuid4().hex[:12]}"  # A set is done only once, and an equal forest may follow.
        self.name = patiently(self._names.put_if_absent, self.fingerprint, fresh) or fresh
        self._passes: list[tuple[Plan, int]] = []

    def make_pass(self, trees: Grove) -> dict[str, Any]:
        plan, number, client = trees.plan, trees.passes, self._run.client
        self._passes.append((plan, number))
        try:
            while not patiently(partial(plan.splitting(client, number).wait, limit=0)):
                self._call_workers(plan, number)
        except BrokenExecutor:
            raise
        except Exception:
            self.end()
            for stand in range(plan.stands):
                plan.totals(client, number, stand).delete()
            raise
        return patiently(plan.decisions(client, number).all)

    def end(self) -> None:
        self._run.executor._require_latest()  # A successor carries on with these objects.
        patiently(self._names.remove, self.fingerprint)
        plan, number = self._passes[-1]
        for tasks in (plan.counting, plan.splitting):
            patiently(tasks(self._run.client, number).abort, "the forest has failed")  # Unless it is done.
        for plan, number in self._passes:
            patiently(plan.decisions(self._run.client, number).delete)

    def _call_workers(self, plan: Plan, number: int) -> None:
        """Each call returns when the whole pass is done, so the first is enough."""
        shared = self._run.share(plan)
        calls = min(self._run.workers or len(plan.shards), len(plan.shards))
        submit: Callable[..., Any] = self._run.executor.submit
        try:
            futures = map_on_threads("muster-forest", THREADS, partial(submit, work_on_pass, shared), [number] * calls)
        finally:
            self._run._unshare(shared)
        for future in wait(futures, return_when=FIRST_COMPLETED).done:
            error = future.exception()
            if error is not None and not has_no_answer(error):
                raise error
