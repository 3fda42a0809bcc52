"""The nodes that have left the rounds: their rows are moved, they grow depth first, and they join their tops."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .._forest.binning import Binned
from .._forest.loops import sweeps
from .._forest.loops.codes import SLACK
from .._forest.loops.layout import LEFT_CHILD, Array
from .._forest.shelf import SharedShelf
from .._forest.staff import Desk
from .._forest.table import Table, Tree
from .._run.threads import map_on_threads
from .plan import Plan
from .records import sorted_records
from .tops import Outline, Root, Top

_READS_AT_ONCE = 8
_ROWS, _BYTES = range(2)


class Moved(NamedTuple):
    """One share's drawn rows of one tree, sorted by subtree."""

    #: None if there are none.
    name: str | None
    #: The rows and the bytes before each subtree's, and before the end.
    firsts: Array


class Pack(NamedTuple):
    """Neighbouring subtrees, whose rows take one read from each share."""

    rows: int
    tree: int
    roots: list[Root]
    #: By share, from what it has moved.
    names: list[str | None]
    firsts: Array


def move_all(shelf: SharedShelf, plan: Plan, outlines: Sequence[Outline], share: Binned) -> list[Moved]:
    return [move(shelf, plan, outline, share) for outline in outlines]


def move(shelf: SharedShelf, plan: Plan, outline: Outline, share: Binned) -> Moved:
    """The outline's places are the subtrees' numbers."""
    draws, terms, room = outline.sweep_of(plan.binning, share)
    subtrees, counts = numpy.full(len(draws), -1, numpy.int32), numpy.zeros(outline.places.max() + 1, numpy.int64)
    sweeps.find_places(share.bins.ravel(), draws, terms, room, subtrees, counts)
    firsts = numpy.append(0, counts.cumsum())
    coded, starts = plan.coder.encode(sorted_records(plan.binning, share, draws, subtrees, firsts), firsts)
    return Moved(shelf.write(coded) if firsts[-1] else None, numpy.column_stack([firsts, starts]))


def packs_of(tree: int, top: Top, by_share: Sequence[Moved], most_rows: int) -> list[Pack]:
    """A subtree with more rows goes alone."""
    names, firsts = [own.name for own in by_share], numpy.array([own.firsts for own in by_share])
    before, packs, first = firsts[..., _ROWS].sum(axis=0), [], 0
    while first < len(top.subtrees):
        end = max(first + 1, int(before.searchsorted(before[first] + most_rows, "right")) - 1)
        rows = int(before[end] - before[first])
        packs.append(Pack(rows, tree, top.subtrees[first:end], names, firsts[:, first : end + 1]))
        first = end
    return packs


def grow(desk: Desk, plan: Plan, pack: Pack) -> dict[int, Tree]:
    """Its subtrees, by their roots' nodes."""
    shelf, recipe, grown = desk.shelf, plan.binning.recipe._replace(bootstrap=False), {}
    assert isinstance(shelf, SharedShelf)

    def read(share: int) -> list[Array]:
        name, starts = pack.names[share], pack.firsts[share, :, _BYTES].tolist()
        size = starts[-1] - starts[0] + SLACK
        data = shelf.read(name, starts[0], starts[0] + size) if name and size > SLACK else bytes(SLACK)
        return [numpy.frombuffer(data, numpy.uint8, size)[start - starts[0] :] for start in starts[:-1]]

    fetched = map_on_threads("muster-forest", _READS_AT_ONCE, read, range(len(pack.names)))
    for root, coded, rows in zip(pack.roots, zip(*fetched), numpy.diff(pack.firsts[..., _ROWS]).T.tolist()):
        parts = (plan.coder.decode(own, count) for own, count in zip(coded, rows) if count)
        grown[root.node] = Table(recipe, plan.binning, sum(rows), parts, desk.memory).grow(root.key, root.depth)
    return grown


def grafted(top: Top, below: dict[int, Tree], channels: int) -> Tree:
    """With its nodes numbered as if it had grown depth first. `below` has the subtrees by their roots' nodes."""
    splits = numpy.empty((len(top.splits) + sum(len(own.splits) - 1 for own in below.values()), 4), numpy.int32)
    waiting, leaves, count, deepest = [(0, 0, 0)], [numpy.empty((0, 2), numpy.int64)], 1, 0
    while waiting:
        node, number, depth = waiting.pop()
        deepest = max(deepest, depth)
        if subtree := below.get(node):
            numbers = numpy.append(number, numpy.arange(count, count + len(subtree.splits) - 1))
            splits[numbers] = subtree.splits
            children = subtree.splits[:, LEFT_CHILD]
            splits[numbers, LEFT_CHILD] = numpy.where(children < 0, children, children + count - 1)
            nodes, channel = numpy.divmod(subtree.leaves[:, 0], channels)
            leaves.append(numpy.column_stack([numbers[nodes] * channels + channel, subtree.leaves[:, 1]]))
            count, deepest = count + len(numbers) - 1, max(deepest, depth + subtree.depth)
        elif (left := top.splits[node][LEFT_CHILD]) >= 0:
            splits[number] = [*top.splits[node][:LEFT_CHILD], count]
            waiting += [(left + 1, count + 1, depth + 1), (left, count, depth + 1)]
            count += 2
        else:
            splits[number], channel = -1, numpy.flatnonzero(top.leaves[node])
            leaves.append(numpy.column_stack([number * channels + channel, top.leaves[node][channel]]))
    return Tree(top.seed, deepest, splits, numpy.concatenate(leaves), channels)
