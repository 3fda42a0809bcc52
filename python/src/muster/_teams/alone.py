"""A process that has no run is its own captain, and does all the chores."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Callable

from .._forest.loops.layout import Array
from .._forest.shelf import Parcel, SharedShelf
from .._forest.staff import Desk
from . import subtrees
from .plan import Plan
from .program import grow_batch
from .shares import Shares
from .subtrees import Moved, Pack, Workplace
from .tops import Outline, Pass


def grow_alone(desk: Desk, plan: Plan) -> Iterator[Parcel]:
    assert isinstance(desk.shelf, SharedShelf)
    desk.clear()
    alone = _Alone(Workplace(desk.shelf, desk.memory), plan)
    return (tree for batch in plan.batches for _, tree in grow_batch(alone, desk.shelf, plan, batch))


class _Alone:
    def __init__(self, place: Workplace, plan: Plan) -> None:
        self._place, self._shelf, self._plan = place, place.shelf, plan
        self._shares, self._numbers = Shares(partial(plan.load, place.shelf)), range(plan.layout.shares)

    def decide(self, step: int, own: Pass, decide: Callable[[Array], Array]) -> Array:
        count = partial(own.census.sums_in, self._plan.binning)
        totals = self._shares.use(0, count)
        for share in self._numbers[1:]:
            totals += self._shares.use(share, count)
        return decide(totals)

    def move(self, step: int, outlines: Sequence[Outline]) -> list[list[Moved]]:
        move = partial(subtrees.move_all, self._place, self._plan, outlines)
        return [self._shares.use(share, move) for share in self._numbers]

    def grow(self, step: int, packs: Sequence[Pack]) -> list[Parcel]:
        return [self._shelf.put(subtrees.grow(self._place, self._plan, pack), apart=True) for pack in packs]

    def is_reported(self, tree: int) -> bool:
        return False
