"""Trees that grow together, and a worker's part in one pass over their rows."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from functools import cache
from typing import Any, Callable, NamedTuple

from .. import worker
from .._client import Client
from .._handle import Blocking
from .._objects import Map
from .._tasks import Task, Tasks
from .binning import Binned, Binning
from .recipe import Recipe
from .rows import Array
from .sapling import Sapling
from .shifts import run_while_there_is_time

#: Of one shard's histograms in one pass. A level that needs more takes several.
PASS_BYTES = 64 << 20
_DECISION_BYTES = 8 << 20
_KEPT_ROWS = 2_000_000


class Plan(NamedTuple):
    #: What its objects' names begin with.
    name: str
    recipe: Recipe
    binning: Binning
    shards: Sequence[Callable[[], Binned]]
    pass_bytes: int
    #: The fingerprint of all the rest.
    job: str = ""

    def decisions(self, client: Client, number: int) -> Map[Blocking]:
        return client.map(f"{self.name}/{number}/decisions")

    @property
    def nodes_per_pass(self) -> int:
        """Of all its trees together."""
        tried, _, channels = self.binning.shape
        return max(1, min(self.features_per_pass // tried, _DECISION_BYTES // (16 * channels + 24)))

    @property
    def features_per_pass(self) -> int:
        """Of all its nodes together."""
        return max(1, self.pass_bytes // (math.prod(self.binning.shape[1:]) * self.binning.dtype.itemsize))

    @property
    def stands(self) -> int:
        """Trees are dealt into stands, each with one map of totals and one task to split it."""
        return min(len(self.shards), len(self.recipe.seeds))

    def totals(self, client: Client | Task, number: int, stand: int) -> Any:
        return client.map(f"{self.name}/{number}/totals/{stand}")

    def counting(self, client: Client, number: int) -> Tasks[Blocking]:
        return client.tasks(f"{self.name}/{number}/count", len(self.shards), job=self.job)

    def splitting(self, client: Client, number: int) -> Tasks[Blocking]:
        return client.tasks(f"{self.name}/{number}/split", self.stands, job=self.job)


class Grove:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.passes = 0
        seeds = plan.recipe.seeds
        nodes = plan.nodes_per_pass // len(seeds)
        self.saplings = [Sapling(plan.recipe, plan.binning, seed, nodes, plan.features_per_pass) for seed in seeds]
        self._shards: dict[int, Binned] = {}

    def growing(self) -> dict[int, Sapling]:
        return {tree: sapling for tree, sapling in enumerate(self.saplings) if sapling.is_growing()}

    def shard(self, number: int) -> Binned:
        if number not in self._shards:
            while sum(len(shard.bins) for shard in self._shards.values()) > _KEPT_ROWS:
                dropped, _ = self._shards.popitem()
                for sapling in self.saplings:
                    sapling.forget(dropped)
            self._shards[number] = self.plan.shards[number]()
        return self._shards[number]

    def apply(self, decisions: Mapping[str, Array]) -> None:
        for tree, sapling in self.growing().items():
            sapling.apply(decisions[str(tree)])
        self.passes += 1

    def catch_up(self, client: Client, passes: int) -> bool:
        """Returns false if the forest has been finished meanwhile, and its decisions deleted."""
        while self.passes < passes and (decisions := self.plan.decisions(client, self.passes).all()):
            self.apply(decisions)
        return self.passes == passes


_latest: list[Grove] = []


def work_on_pass(plan: Plan, number: int) -> None:
    client = worker.client()

    @cache  # Only once there is a task, or a late worker would fetch every past level.
    def grove() -> Grove | None:
        own = _latest.pop() if _latest else None
        if own is None or own.plan.name != plan.name or own.passes > number:
            own = Grove(plan)
        return own if own.catch_up(client, number) else None

    def count(task: Task) -> None:
        if own := grove():
            for tree, sapling in own.growing().items():
                histograms = sapling.count(task.index, own.shard(task.index))
                plan.totals(task, number, tree % plan.stands).merge(str(tree), histograms)

    def split(task: Task) -> None:
        own = grove()
        for tree, sapling in own.growing().items() if own else ():
            if tree % plan.stands == task.index:
                totals = plan.totals(client, number, task.index).get(str(tree))
                if totals is None:  # Another attempt has won.
                    return
                task.map(plan.decisions(client, number).name).set(str(tree), sapling.decide(totals))
        plan.totals(task, number, task.index).delete()

    if run_while_there_is_time(plan.counting(client, number), count):
        run_while_there_is_time(plan.splitting(client, number), split)
    if grove.cache_info().currsize and (kept := grove()):
        _latest[:] = [kept]
