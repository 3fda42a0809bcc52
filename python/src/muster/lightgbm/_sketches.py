"""Each feature's values and their counts, in a bounded size. Bins depend on nothing else, so ranks exchange no rows."""

from __future__ import annotations

import io
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import numpy
from numpy.typing import NDArray
from scipy.sparse import csc_matrix


class Sketch(NamedTuple):
    """It leaves out the zeros, as LightGBM's own sample does."""

    #: Feature after feature, in ascending order with any gap last.
    values: NDArray[Any]
    counts: NDArray[Any]
    #: Where each feature's begin, and where the last ones end.
    starts: NDArray[Any]

    @staticmethod
    def of(columns: Iterable[tuple[NDArray[Any], float]], stagger: float) -> Sketch:
        """Each column comes with about how many values to keep. Ranks stagger theirs, or like rows would give like."""
        values, counts = zip(*(_thinned(cells[cells != 0], most, stagger) for cells, most in columns))
        return Sketch(numpy.concatenate(values), numpy.concatenate(counts), numpy.cumsum([0, *map(len, values)]))

    def to_bytes(self) -> bytes:
        numpy.savez_compressed(file := io.BytesIO(), *self)
        return file.getvalue()

    @staticmethod
    def from_bytes(data: bytes) -> Sketch:
        with numpy.load(io.BytesIO(data)) as arrays:
            return Sketch(*arrays.values())

    def cells_of(self, feature: int) -> NDArray[Any]:
        own = slice(self.starts[feature], self.starts[feature + 1])
        return self.values[own].repeat(self.counts[own])


def table_like(sketches: Sequence[Sketch], row_count: int) -> Any:
    """Its features have the values of all the sketches, though its rows are made up."""
    starts = sum(numpy.append(0, own.counts.cumsum())[own.starts] for own in sketches)
    cells, rows = numpy.empty(starts[-1]), numpy.empty(starts[-1], numpy.int32)
    for feature, (start, end) in enumerate(zip(starts, starts[1:])):
        numpy.concatenate([own.cells_of(feature) for own in sketches], out=cells[start:end])
        rows[start:end] = numpy.arange(end - start)
    return csc_matrix((cells, rows, starts), (row_count, len(starts) - 1))


def _thinned(cells: NDArray[Any], most: float, stagger: float) -> tuple[NDArray[Any], NDArray[Any]]:
    """A value that is left out counts as the next that stays. The extremes and all common values stay."""
    values, counts = numpy.unique(cells.astype(float), return_counts=True)
    if len(values) <= most:
        return values, counts
    shares = counts.clip(max=len(cells) / most).cumsum()
    stays = numpy.diff(numpy.floor(shares / shares[-1] * most + stagger), prepend=-1) > 0
    stays[-2:] = True
    return values[stays], numpy.diff(counts.cumsum()[stays], prepend=0)
