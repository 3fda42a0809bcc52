"""The nodes that have left the rounds: their rows are moved, they grow depth first, and they join their tops."""

from __future__ import annotations

import heapq
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy

from .._forest.binning import Binned, Binning
from .._forest.loops.layout import LEFT_CHILD, Array
from .._forest.rows import Lots
from .._forest.shelf import Parcel, SharedShelf
from .._forest.staff import Desk
from .._forest.table import Table, Tree
from .._run.threads import map_on_threads
from .plan import Plan, record_of
from .tops import Top

_ROWS_AT_ONCE = 2048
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
    #: In its group.
    tree: int
    first: int
    end: int


def move(shelf: SharedShelf, binning: Binning, top: Top, share: Binned) -> Moved:
    count = len(top.subtrees)
    subtree_of = numpy.full(len(top.splits), count, numpy.min_scalar_type(count))  # Small numbers sort quickest.
    subtree_of[roots := [root.node for root in top.subtrees]] = range(count)
    drawn = list(top.descend(binning, share, roots)) if count else []
    subtrees = numpy.concatenate([subtree_of[:0], *(subtree_of[nodes] for _, nodes, _ in drawn)])
    firsts = numpy.append(0, numpy.bincount(subtrees, minlength=count)[:count].cumsum())
    if not firsts[-1]:
        return Moved(None, firsts)
    rows = numpy.concatenate([rows for rows, _, _ in drawn])[subtrees.argsort(kind="stable")[: firsts[-1]]]
    records = numpy.empty(len(rows), record_of(binning))
    for first in range(0, len(rows), _ROWS_AT_ONCE):
        own, some = records[first : first + _ROWS_AT_ONCE], rows[first : first + _ROWS_AT_ONCE]
        own["bins"], own["amounts"] = share.bins.take(some, 0), share.amounts.take(some, 0)
        own["draws"] = drawn[0][2][some]
        if binning.rule.classes:
            own["class"][:, 0] = share.classes[some]
    return Moved(shelf.write(records.view(numpy.uint8).data), firsts)


def packs_of(plan: Plan, moved: Sequence[Sequence[Moved]], member: int) -> list[Pack]:
    """`moved` is by share and then by tree. The largest packs are dealt first, each to whoever has the fewest rows."""
    packs: list[Pack] = []
    for tree, by_share in enumerate(zip(*moved)):
        for subtree, rows in enumerate(numpy.diff(sum(own.firsts for own in by_share)).tolist()):
            if subtree and packs[-1].rows + rows <= plan.layout.pack_rows:
                packs[-1] = packs[-1]._replace(rows=packs[-1].rows + rows, end=subtree + 1)
            else:
                packs.append(Pack(rows, tree, subtree, subtree + 1))
    loads, dealt = [(0, each) for each in range(plan.layout.shares)], []
    for pack in sorted(packs, reverse=True):
        rows, taker = loads[0]
        heapq.heapreplace(loads, (rows + pack.rows, taker))
        dealt += [pack] * (taker == member)
    return dealt


def grow(
    desk: Desk, binning: Binning, tops: Sequence[Top], moved: Sequence[Sequence[Moved]], packs: Sequence[Pack]
) -> Iterator[tuple[int, Parcel]]:
    """For each pack: its tree, and a parcel of its subtrees by their numbers."""
    shelf, record = desk.shelf, record_of(binning)
    assert isinstance(shelf, SharedShelf)

    def fetch(pack: Pack) -> list[tuple[Array, Array]]:
        def read(own: Moved) -> tuple[Array, Array]:
            firsts = own.firsts[pack.first : pack.end + 1]
            start, end = (int(row) * record.itemsize for row in firsts[[0, -1]])
            data = shelf.read(own.name, start, end) if own.name and start < end else b""
            return numpy.frombuffer(data, record, firsts[-1] - firsts[0]), firsts - firsts[0]

        return map_on_threads("muster-forest", _READS_AT_ONCE, read, [own[pack.tree] for own in moved])

    with ThreadPoolExecutor(1, "muster-forest") as ahead:
        fetches = (ahead.submit(fetch, pack) for pack in packs)
        coming = next(fetches, None)
        for pack in packs:
            assert coming is not None
            fetched, coming, grown = coming.result(), next(fetches, None), {}
            for k, root in enumerate(tops[pack.tree].subtrees[pack.first : pack.end]):
                records = [own[firsts[k] : firsts[k + 1]] for own, firsts in fetched if firsts[k] < firsts[k + 1]]
                recipe, rows = binning.recipe._replace(bootstrap=False), sum(map(len, records))
                table = Table(recipe, binning, rows, map(_as_binned, records), desk.memory)
                grown[pack.first + k] = table.grow(root.key, root.depth)
            yield pack.tree, shelf.put(grown, apart=True)


def _as_binned(records: Array) -> Binned:
    """Whose rows are taken as often as they have copies."""
    lots = Lots(numpy.empty(0, numpy.uint64), records["draws"], None)
    return Binned(records["bins"], lots, records["class"].ravel().astype(numpy.int32), records["amounts"].copy())


def grafted(top: Top, subtrees: dict[int, Tree], channels: int) -> Tree:
    """With its nodes numbered as if it had grown depth first."""
    below = {root.node: subtrees[number] for number, root in enumerate(top.subtrees)}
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
