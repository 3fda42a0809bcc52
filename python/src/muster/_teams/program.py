"""The steps that grow a batch of trees. A captain goes through them, and others do their chores."""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Callable, Protocol

from .._forest.loops.layout import Array
from .._forest.shelf import Parcel, SharedShelf
from .._run.threads import map_on_threads
from . import subtrees
from .plan import Plan
from .subtrees import Moved, Pack
from .tops import Outline, Pass, Top, Tops

_REQUESTS_AT_ONCE = 32


class Hands(Protocol):
    """Who does the chores. A step's number tells it from its batch's other steps of that kind."""

    def decide(self, step: int, own: Pass, decide: Callable[[Array], Array]) -> Array:
        """From the totals of the shares' histograms."""

    def move(self, step: int, outlines: Sequence[Outline]) -> list[list[Moved]]:
        """By share, and then by outline."""

    def grow(self, step: int, packs: Sequence[Pack]) -> list[Parcel]: ...

    def is_reported(self, tree: int) -> bool: ...


def grow_tops(hands: Hands, plan: Plan, batch: int) -> list[Top]:
    tops = Tops(plan, [plan.binning.recipe.seeds[tree] for tree in plan.trees_of(batch)])
    for step, own in enumerate(iter(tops.next_pass, None)):
        tops.apply(own, hands.decide(step, own, partial(tops.decide, own)))
    return tops.tops


def grow_batch(hands: Hands, shelf: SharedShelf, plan: Plan, batch: int) -> Iterator[tuple[int, Parcel]]:
    """The trees with their numbers, in order. Report each before asking for the next, which frees its moved rows."""
    numbers, group, tops = plan.trees_of(batch), plan.layout.group, grow_tops(hands, plan, batch)
    for first in range(0, len(numbers), group):
        if not hands.is_reported(numbers[first:][:group][-1]):
            yield from _finish(hands, shelf, plan, dict(zip(numbers[first:][:group], tops[first:])))


def _finish(hands: Hands, shelf: SharedShelf, plan: Plan, tops: dict[int, Top]) -> Iterator[tuple[int, Parcel]]:
    step, moving = min(tops), {number: top for number, top in tops.items() if top.subtrees}
    outlines = [top.outline({root.node: k for k, root in enumerate(top.subtrees)}) for top in moving.values()]
    moved = hands.move(step, outlines) if moving else []
    packs = [
        pack
        for (number, top), by_share in zip(moving.items(), zip(*moved))
        for pack in subtrees.packs_of(number, top, by_share, plan)
    ]
    packs.sort(key=lambda pack: -pack.rows)
    grown = hands.grow(step, packs) if packs else []
    for number, top in tops.items():
        parcels = [parcel for pack, parcel in zip(packs, grown) if pack.tree == number]
        fetched = map_on_threads("muster-forest", _REQUESTS_AT_ONCE, shelf.get, parcels)
        below = {node: subtree for own in fetched for node, subtree in own.items()}
        yield number, shelf.put(subtrees.grafted(top, below, plan.binning.rule.channels))
    names = [name for own in itertools.chain(*moved) for name in own.names]
    map_on_threads("muster-forest", _REQUESTS_AT_ONCE, shelf.free, names + grown)
