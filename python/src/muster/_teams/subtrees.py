"""The nodes that have left the rounds: their rows are moved, they grow depth first, and they join their tops."""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .._forest.binning import Binned, Binning
from .._forest.loops import sweeps
from .._forest.loops.layout import LEFT_CHILD, Array
from .._forest.rows import Lots
from .._forest.shelf import Parcel, SharedShelf
from .._forest.staff import Desk
from .._forest.table import Table, Tree
from .._run.threads import map_on_threads
from .plan import record_of
from .tops import Outline, Root, Top

_READS_AT_ONCE = 8


class Moved(NamedTuple):
    """One share's drawn rows of one tree, sorted by subtree."""

    #: None if there are none.
    name: str | None
    #: Where each subtree's rows begin, and the last one's end.
    firsts: Array


class Pack(NamedTuple):
    """Neighbouring subtrees, whose rows take one read from each share."""

    rows: int
    tree: int
    roots: list[Root]
    #: By share: its object, and where there each subtree's rows begin, and the last one's end.
    names: list[str | None]
    firsts: Array


def move_all(shelf: SharedShelf, binning: Binning, outlines: Sequence[Outline], share: Binned) -> list[Moved]:
    return [move(shelf, binning, outline, share) for outline in outlines]


def move(shelf: SharedShelf, binning: Binning, outline: Outline, share: Binned) -> Moved:
    """The outline's places are the subtrees' numbers."""
    (draws, terms, room), record = outline.sweep_of(binning, share), record_of(binning)
    subtrees, counts = numpy.full(len(draws), -1, numpy.int32), numpy.zeros(outline.places.max() + 1, numpy.int64)
    sweeps.find_places(share.bins.ravel(), draws, terms, room, subtrees, counts)
    firsts = numpy.append(0, counts.cumsum())
    if not firsts[-1]:
        return Moved(None, firsts)
    fields = share.bins, draws, share.classes.astype(record["class"].base), share.amounts
    in_bytes = [field.ravel().view(numpy.uint8).reshape(len(draws), field.nbytes // len(draws)) for field in fields]
    records = numpy.empty((firsts[-1], record.itemsize), numpy.uint8)
    sweeps.deal_rows(tuple(in_bytes), subtrees, firsts.copy(), records)
    return Moved(shelf.write(records.ravel().data), firsts)


def packs_of(tree: int, top: Top, by_share: Sequence[Moved], most_rows: int) -> list[Pack]:
    names, firsts = [own.name for own in by_share], numpy.array([own.firsts for own in by_share])
    before, packs, first = firsts.sum(axis=0), [], 0
    while first < len(top.subtrees):
        end = max(first + 1, int(before.searchsorted(before[first] + most_rows, "right")) - 1)
        rows = int(before[end] - before[first])
        packs.append(Pack(rows, tree, top.subtrees[first:end], names, firsts[:, first : end + 1]))
        first = end
    return packs


def grow(desk: Desk, binning: Binning, pack: Pack) -> Parcel:
    """Of its subtrees, by their roots' nodes."""
    shelf, record, recipe = desk.shelf, record_of(binning), binning.recipe._replace(bootstrap=False)
    assert isinstance(shelf, SharedShelf)

    def read(share: int) -> list[Array]:
        name, firsts = pack.names[share], pack.firsts[share]
        start, end = (int(row) * record.itemsize for row in firsts[[0, -1]])
        data = shelf.read(name, start, end) if name and start < end else b""
        return numpy.split(numpy.frombuffer(data, record, firsts[-1] - firsts[0]), firsts[1:-1] - firsts[0])

    fetched, grown = map_on_threads("muster-forest", _READS_AT_ONCE, read, range(len(pack.names))), {}
    for root, records in zip(pack.roots, zip(*fetched)):
        table = Table(recipe, binning, sum(map(len, records)), map(_as_binned, filter(len, records)), desk.memory)
        grown[root.node] = table.grow(root.key, root.depth)
    return shelf.put(grown, apart=True)


def _as_binned(records: Array) -> Binned:
    """Whose rows are taken as often as they have copies."""
    lots = Lots(numpy.empty(0, numpy.uint64), records["draws"], None)
    return Binned(records["bins"], lots, records["class"].ravel().astype(numpy.int32), records["amounts"].copy())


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
