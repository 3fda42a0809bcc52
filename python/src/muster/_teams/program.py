"""The rounds of a team, which each of its members goes through. A round has one task for each share."""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Callable, Protocol, TypeVar

from .._forest.binning import Binned
from .._forest.loops.layout import Array
from .._forest.shelf import Parcel, SharedShelf
from .._forest.staff import Desk
from . import subtrees
from .plan import Plan
from .tops import Top, Tops

T = TypeVar("T")


class Meeting(Protocol):
    """Where the members meet. Each method returns once all its rounds' tasks are done, by whichever members."""

    def batches(self, count: int) -> Iterator[int]:
        """From the one that is under way."""

    def decide(
        self, windows: Sequence[slice], count: Callable[[Binned], Array], decide: Callable[[Array], Array]
    ) -> Array:
        """Adds up the shares' vectors, in a round for each window."""

    def each(self, body: Callable[[int, Callable[[], Binned]], T]) -> Callable[[], list[T]]:
        """The body gets a share's number, and what loads it. The result fetches all the bodies' results."""

    def report(self, body: Callable[[int], dict[int, Parcel]]) -> None:
        """The body gives finished trees, by their numbers."""


def go_through(meeting: Meeting, desk: Desk, plan: Plan, team: int) -> Iterator[None]:
    """It pauses whenever trees have been reported."""
    batches, seeds, group = plan.batches_of(team), plan.binning.recipe.seeds, plan.layout.group
    for batch in meeting.batches(len(batches)):
        tops = Tops(plan, [seeds[tree] for tree in batches[batch]], desk.memory)
        while own := tops.next_pass():
            tops.apply(own, meeting.decide(own.windows, partial(tops.count, own), partial(tops.decide, own)))
        for first in range(0, len(tops.tops), group):
            _finish(meeting, desk, plan, batches[batch][first:][:group], tops.tops[first:][:group])
            yield


def _finish(meeting: Meeting, desk: Desk, plan: Plan, numbers: Sequence[int], tops: Sequence[Top]) -> None:
    shelf, binning, has_subtrees = desk.shelf, plan.binning, any(top.subtrees for top in tops)
    assert isinstance(shelf, SharedShelf)

    def move(_share: int, load: Callable[[], Binned]) -> list[subtrees.Moved]:
        return [subtrees.move(shelf, binning, top, load()) for top in tops]

    def grow(member: int, _load: object) -> list[tuple[int, Parcel]]:
        return list(subtrees.grow(desk, binning, tops, moved(), subtrees.packs_of(plan, moved(), member)))

    def graft(member: int) -> dict[int, Parcel]:
        for own in moved()[member] if has_subtrees else ():
            if own.name:
                shelf.delete(own.name)
        trees = {}
        for tree in range(member, len(tops), plan.layout.shares):
            parcels = [parcel for own in grown() for its, parcel in own if its == tree] if has_subtrees else []
            below = {number: subtree for pack in shelf.get_all(parcels) for number, subtree in pack.items()}
            trees[numbers[tree]] = shelf.put(subtrees.grafted(tops[tree], below, binning.rule.channels))
        return trees

    if has_subtrees:
        moved = meeting.each(move)
        grown = meeting.each(grow)
    meeting.report(graft)
