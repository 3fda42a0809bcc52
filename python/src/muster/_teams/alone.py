"""A team of one, for a process that has no run."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from functools import cache, partial
from typing import Callable, TypeVar

from .._forest.binning import Binned
from .._forest.loops.layout import Array
from .._forest.shelf import Parcel
from .._forest.staff import Desk
from .plan import SHARES_HELD, Plan
from .program import go_through

T = TypeVar("T")


def grow_alone(desk: Desk, plan: Plan) -> Iterator[Parcel]:
    alone = _Alone(desk, plan)
    for _ in go_through(alone, desk, plan, 0):
        yield from map(alone.trees.pop, sorted(alone.trees))


class _Alone:
    def __init__(self, desk: Desk, plan: Plan) -> None:
        self._desk, self._plan, self._shares = desk, plan, range(plan.layout.shares)
        self.trees: dict[int, Parcel] = {}

    def batches(self, count: int) -> Iterator[int]:
        return iter(range(count))

    def decide(
        self, windows: Sequence[slice], count: Callable[[Binned], Array], decide: Callable[[Array], Array]
    ) -> Array:
        totals = count(self._load(0))
        for share in self._shares[1:]:
            totals += count(self._load(share))
        return decide(totals)

    def each(self, body: Callable[[int, Callable[[], Binned]], T]) -> Callable[[], list[T]]:
        return [body(share, cache(partial(self._load, share))) for share in self._shares].copy

    def report(self, body: Callable[[int], dict[int, Parcel]]) -> None:
        for share in self._shares:
            self.trees.update(body(share))

    def _load(self, number: int) -> Binned:
        share: Binned = self._desk.held(number) or self._plan.load(self._desk.shelf, number)
        self._desk.hold(number, share, self._desk.memory // (2 * SHARES_HELD))
        return share
