"""The nodes that have left the rounds: their rows are moved, they grow depth first, and they join their tops."""

from __future__ import annotations

import hashlib
import threading
from collections.abc import Sequence
from typing import NamedTuple

import numpy

from .._forest.binning import Binned
from .._forest.loops import sweeps
from .._forest.loops.codes import SLACK
from .._forest.loops.layout import LEFT_CHILD, Array
from .._forest.shelf import MOST_READINGS, LostError, SharedShelf
from .._forest.table import Table, Tree
from .._run.threads import map_on_threads
from .link import Link
from .plan import Plan
from .records import sorted_records
from .tops import Outline, Root, Top

_READS_AT_ONCE, _WRITES_AT_ONCE = 8, 3
_ROWS, _BYTES, _DIGEST = range(3)


class Moved(NamedTuple):
    """One share's drawn rows of one tree, sorted by subtree."""

    #: Of its pieces.
    names: list[str]
    #: The rows and the bytes before each subtree's, and before the end. Beside those, the digest of its bytes.
    firsts: Array
    is_coded: bool


class Pack(NamedTuple):
    """Neighbouring subtrees, whose rows are one range of what each share has moved."""

    rows: int
    tree: int
    roots: list[Root]
    #: By share: the pieces that hold any of its rows. Bytes are counted from the first one's start.
    names: list[list[str]]
    firsts: Array
    are_coded: list[bool]


class Workplace:
    def __init__(self, shelf: SharedShelf, memory: int, needs_room: bool = False) -> None:
        """`needs_room` says that moved rows wait in the cluster."""
        self.shelf, self.memory, self.link = shelf, memory, Link(is_always_limit=needs_room)
        #: There is memory to sort one move and to grow one pack, while others' rows travel.
        self.sorting, self.growing = threading.Lock(), threading.Lock()


def move_all(place: Workplace, plan: Plan, outlines: Sequence[Outline], share: Binned) -> list[Moved]:
    return [move(place, plan, outline, share) for outline in outlines]


def move(place: Workplace, plan: Plan, outline: Outline, share: Binned) -> Moved:
    """The outline's places are the subtrees' numbers."""
    with place.sorting:
        is_coded = place.link.is_limit()
        data, firsts = _sorted(plan, outline, share, is_coded)

    def write(start: int) -> str:
        return place.shelf.write(bytes(data[start:][: plan.piece_bytes]))  # One that loses must not keep all in memory.

    with place.link.in_use():
        pieces = range(0, len(data) if firsts.any() else 0, plan.piece_bytes)
        return Moved(map_on_threads("muster-forest", _WRITES_AT_ONCE, write, pieces), firsts, is_coded)


def _sorted(plan: Plan, outline: Outline, share: Binned, is_coded: bool) -> tuple[memoryview, Array]:
    draws, terms, room = outline.sweep_of(plan.binning, share)
    subtrees, counts = numpy.full(len(draws), -1, numpy.int32), numpy.zeros(outline.places.max() + 1, numpy.int64)
    sweeps.find_places(share.bins.T, draws, terms, room, subtrees, counts)
    firsts = numpy.append(0, counts.cumsum())
    records = sorted_records(plan.binning, share, draws, subtrees, firsts)
    data, starts = plan.coder.encode(records, firsts) if is_coded else (records.ravel().data, firsts * records.shape[1])
    return data, numpy.column_stack([firsts, starts, [*_digests_of(data, starts.tolist()), 0]])


def _digests_of(data: memoryview, starts: list[int]) -> list[int]:
    spans = (data[start:end] for start, end in zip(starts, starts[1:]))
    return [int.from_bytes(hashlib.sha256(span).digest()[:8], "little", signed=True) for span in spans]


def packs_of(tree: int, top: Top, by_share: Sequence[Moved], plan: Plan) -> list[Pack]:
    """A subtree with over half of the rows that a worker can take goes alone."""
    firsts, most_rows = numpy.array([own.firsts for own in by_share]), plan.layout.pack_rows // 2
    are_coded = [own.is_coded for own in by_share]
    before, packs, first = firsts[..., _ROWS].sum(axis=0), [], 0
    while first < len(top.subtrees):
        end = max(first + 1, int(before.searchsorted(before[first] + most_rows, "right")) - 1)
        own = firsts[:, first : end + 1].copy()
        pieces = (own[:, [0, -1], _BYTES] + [0, SLACK - 1]) // plan.piece_bytes
        names = [moved.names[low : high + 1] for moved, (low, high) in zip(by_share, pieces.tolist())]
        own[..., _BYTES] -= pieces[:, :1] * plan.piece_bytes
        packs.append(Pack(int(before[end] - before[first]), tree, top.subtrees[first:end], names, own, are_coded))
        first = end
    return packs


def grow(place: Workplace, plan: Plan, pack: Pack) -> dict[int, Tree]:
    """Its subtrees, by their roots' nodes."""
    recipe, piece_bytes, grown = plan.binning.recipe._replace(bootstrap=False), plan.piece_bytes, {}

    def read(share: int) -> list[Array]:
        starts = pack.firsts[share, :, _BYTES].tolist()
        first, end = starts[0], starts[-1] + SLACK * pack.are_coded[share]
        pieces = list(zip(pack.names[share], range(0, end if starts[-1] > first else 0, piece_bytes)))
        starts = [start - first for start in starts]
        for _ in range(MOST_READINGS):
            data = b"".join(
                place.shelf.read(name, max(0, first - at), min(piece_bytes, end - at)) for name, at in pieces
            )
            is_whole = len(data) == end - first or not pieces
            if is_whole and _digests_of(memoryview(data), starts) == pack.firsts[share, :-1, _DIGEST].tolist():
                return [numpy.frombuffer(data or bytes(SLACK), numpy.uint8, end - first)[own:] for own in starts[:-1]]
        raise LostError(f"one of the forest's files {pack.names[share]} is damaged")

    with place.link.in_use():
        fetched = map_on_threads("muster-forest", _READS_AT_ONCE, read, range(len(pack.names)))
    with place.growing:
        for root, data, rows in zip(pack.roots, zip(*fetched), numpy.diff(pack.firsts[..., _ROWS]).T.tolist()):
            parts = (plan.coder.decode(*own) for own in zip(data, rows, pack.are_coded) if own[1])
            grown[root.node] = Table(recipe, plan.binning, sum(rows), parts, place.memory).grow(root.key, root.depth)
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
