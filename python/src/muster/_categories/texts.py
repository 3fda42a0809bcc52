"""A column of text, in which a gap is a value like any other."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any, Callable, NamedTuple, TypeVar

import numpy
import pyarrow
import pyarrow.compute

from .._lake.arrays import Array, as_array, as_texts
from .._lake.spellings import GAPS, tidied
from .._run.threads import map_on_threads

_MOST_THREADS = 8

T = TypeVar("T")


def on_columns(function: Callable[[Any], T], columns: Sequence[Any]) -> list[T]:
    """Side by side, since Arrow and NumPy release the interpreter's lock."""
    return list(map_on_threads("muster-categories", min(_MOST_THREADS, pyarrow.cpu_count()), function, columns))


class Texts(NamedTuple):
    #: Arrow's large strings. A value may repeat, or have no row.
    values: Any
    #: Which of them each row has.
    which: Array

    @staticmethod
    def of(values: Any, which: Array) -> Texts:
        """Of what `Cells.texts` gives. The last value is the gap."""
        values, which = tidied(values, which)
        places = numpy.arange(len(values) + 1, dtype=numpy.int32)
        return Texts(pyarrow.concat_arrays([values, as_texts(GAPS[:1])]), places[which])

    @staticmethod
    def joined(parts: Sequence[Texts]) -> Texts:
        if len(parts) == 1:
            return parts[0]
        starts = numpy.cumsum([0, *(len(part.values) for part in parts)]).tolist()
        which = numpy.concatenate([part.which + start for part, start in zip(parts, starts)])
        return Texts(pyarrow.concat_arrays([part.values for part in parts]), which)

    @property
    def nbytes(self) -> int:
        return int(self.values.nbytes + self.which.nbytes)

    def slots_in(self, vocabulary: Any) -> Array:
        """Each row's value's place, counted from 1. Slot 0 is the pool of all other values."""
        slots: Array = (as_array(pyarrow.compute.index_in(self.values, vocabulary), numpy.int32, -1) + 1)[self.which]
        return slots
