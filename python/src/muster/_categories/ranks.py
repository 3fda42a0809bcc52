"""What a model keeps of a category's order."""

from __future__ import annotations

from collections.abc import Iterable
from functools import cached_property
from typing import Any, NamedTuple

import numpy

from .._lake.arrays import Array
from .._lake.cells import Cells
from .._lake.spellings import WORDS_FOR_GAPS
from . import format_1
from .lookup import Lookup, Way
from .misses import Misses
from .order import Order
from .texts import Texts

#: In fewer rows, a value may well be absent.
_FEWEST_ROWS_TO_MISS_A_WORD = 100


class _Ranks(NamedTuple):
    by_value: dict[str, int]
    of_others: int
    #: The format whose rules look a cell up. A pickle of release 0.7.0 lacks it.
    lookup: int = 1
    #: If the category has several columns, a value's number is no rank, but its place in each of these arrays.
    columns: tuple[bytes, ...] = ()


class Ranks(_Ranks):
    @staticmethod
    def of(order: Order) -> Ranks:
        numbers, table = _numbered(order) if order.further else (order.ranks[:, -1], [])
        of_others, *own = numbers.tolist()
        return Ranks(dict(zip(_listed(order.vocabulary), own)), of_others, 2, as_bytes(table))

    @property
    def table(self) -> list[Array]:
        """Each column's ranks, if there are several."""
        return [numpy.frombuffer(own, "<f4") for own in self.columns]

    @property
    def ways(self) -> list[Way]:
        """The first that finds a cell gives its rank."""
        return [Way((), self.by_value)] if self.lookup == 1 else self._lookup.ways

    def of_rows(self, cells: Cells, name: str, may_have_lost_words: bool = False) -> tuple[Array, Misses]:
        """The last is true of pandas's frames, whose readers turn words such as NA into gaps."""
        values, which = format_1.texts_in(cells, name) if self.lookup == 1 else Texts.of(*cells.texts(name))
        counts = numpy.bincount(which, minlength=len(values))
        used, ranks = numpy.flatnonzero(counts), numpy.full(len(values), numpy.nan, numpy.float32)
        texts = values.to_numpy(zero_copy_only=False)
        ranks[used] = Way((), self.by_value).ranks_of(texts[used])
        unseen = used[numpy.isnan(ranks[used])]
        for way in self.ways if len(unseen) else ():
            ranks[unseen] = way.ranks_of(texts[unseen])
            unseen = unseen[numpy.isnan(ranks[unseen])]
        ranks[unseen] = self.of_others
        if not self._tells_values_apart:  # A column of ids is all new, and nothing is lost by that.
            return ranks[which], Misses()
        rivals: tuple[str, ...] = ()
        if self.lookup > 1 and cells.has_lost_spellings(name) and self._lookup.rivals:
            rivals = max(map(self._lookup.rivals_for, texts[used]), default=())
        if self.lookup > 1 and may_have_lost_words and counts[-1] and len(which) >= _FEWEST_ROWS_TO_MISS_A_WORD:
            lost = (word for word in WORDS_FOR_GAPS if self.by_value.get(word, ranks[-1]) != ranks[-1])
            rivals = next(((word, "") for word in lost if word not in texts[used]), rivals)
        example = min(filter(None, texts[unseen]), default=None)
        return ranks[which], Misses(len(which), int(counts[unseen].sum()), example, rivals)

    @cached_property
    def _lookup(self) -> Lookup:
        return Lookup(self.by_value)

    @cached_property
    def _tells_values_apart(self) -> bool:
        gaps = ("", format_1.GAP, "nan", "<NA>") if self.lookup == 1 else ("",)
        return any(rank != self.of_others for value, rank in self.by_value.items() if value not in gaps)

    def __getstate__(self) -> None:
        """What it has derived stays out of pickles."""


def as_bytes(table: Iterable[Any]) -> tuple[bytes, ...]:
    """Unlike arrays, bytes compare and print whole."""
    return tuple(numpy.asarray(own, "<f4").tobytes() for own in table)


def _numbered(order: Order) -> tuple[Array, list[Array]]:
    """Slots that have the same ranks in all columns get one number."""
    ranks = numpy.column_stack([own[:, -1] for own in (order.ranks, *order.further)])
    found: Any = numpy.unique(ranks, axis=0, return_inverse=True)
    return found[1].ravel(), list(found[0].T)


def _listed(values: Any) -> list[str]:
    """Ten times as fast as `to_pylist`."""
    return list(values.to_numpy(zero_copy_only=False))
