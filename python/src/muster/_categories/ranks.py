"""What a model keeps of a category's order."""

from __future__ import annotations

import re
from typing import Any, NamedTuple

import numpy
import pyarrow

from .._lake.arrays import Array, as_texts
from .order import Order
from .texts import GAPS, Texts

_WHOLE = re.compile(r"(-?[0-9]+)(\.0)?")


class Ranks(NamedTuple):
    #: Arrow's large strings, each once.
    values: Any
    #: First that of any other value, and then each of theirs.
    ranks: Array

    @staticmethod
    def of(order: Order) -> Ranks:
        """A value gets further spellings: a gap has several, and pandas turns 7 into 7.0 in a column with gaps."""
        slots = {value: slot for slot, value in enumerate(order.vocabulary.to_pylist(), 1)}
        wholes = filter(None, map(_WHOLE.fullmatch, slots))
        further = {whole[1] if whole[2] else f"{whole[1]}.0": slots[whole[0]] for whole in wholes}
        further.update(dict.fromkeys(GAPS, slots.get(GAPS[0], 0)))
        further = {value: slot for value, slot in further.items() if value not in slots}
        ranks = order.ranks[:, -1]
        values = pyarrow.concat_arrays([order.vocabulary, as_texts(list(further))])
        return Ranks(values, numpy.append(ranks, ranks[list(further.values())]))

    def of_rows(self, texts: Texts) -> Array:
        ranks: Array = self.ranks[texts.slots_in(self.values)]
        return ranks
