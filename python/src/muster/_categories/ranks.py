"""What a model keeps of a category's order."""

from __future__ import annotations

import re
from itertools import repeat
from typing import Any, NamedTuple

import numpy
import pyarrow.compute

from .._lake.arrays import Array
from .order import Order
from .texts import GAPS, Texts

#: Values in a CSV file that pandas reads as gaps, and gaps in one that other readers take for values.
_READ_AS_GAPS = "NA", "N/A", "n/a", "NULL", "null", "NaN"
_GAPS_IN_CSV = "", "\\N", "#N/A", "#NA", "#NULL!", "#DIV/0!", "#VALUE!", "#REF!", "#NUM!", "#NAME?"
_FRACTION = r"^-?[0-9]{1,16}\.[0-9]{1,24}$"
_INTERVAL, _DAY = r"[(\[]-?\d+(\.0)?, -?\d+(\.0)?[)\]]", r"\d{4}-\d\d-\d\d 00:00:00"


class Ranks(NamedTuple):
    by_value: dict[str, int]
    of_others: int

    @staticmethod
    def of(order: Order) -> Ranks:
        """A value gets further spellings: a gap has several, and pandas turns 007 into 7, or beside a gap into 7.0."""
        values, (of_others, *ranks) = order.vocabulary, order.ranks[:, -1].tolist()
        by_value = dict(zip(_listed(values), ranks))
        for whole in _listed(values.filter(pyarrow.compute.match_substring_regex(values, r"^-?[0-9]{1,20}(\.0)?$"))):
            number = int(whole.removesuffix(".0"))
            for spelling in str(number), f"{number}.0", str(float(number)):
                by_value.setdefault(spelling, by_value[whole])
        # pandas spells the ends of a whole interval likewise, and writes a day to a CSV file without its midnight.
        for value in _listed(values.filter(pyarrow.compute.match_substring_regex(values, f"^({_INTERVAL}|{_DAY})$"))):
            plain = re.sub(r"\.0\b| 00:00:00$", "", value)
            for spelling in plain, re.sub(r"(?<=\d)(?=[,)\]])", ".0", plain):
                by_value.setdefault(spelling, by_value[value])
        # A fraction of 32 bits has a short spelling, and a long one once it has been widened.
        for value in _listed(values.filter(pyarrow.compute.match_substring_regex(values, _FRACTION))):
            narrow = numpy.float32(value)
            if value in (spellings := (str(narrow), str(float(narrow)))):
                for spelling in spellings:
                    by_value.setdefault(spelling, by_value[value])
        of_gaps = next((by_value[text] for text in (GAPS[0], *_READ_AS_GAPS) if text in by_value), of_others)
        by_value = {**dict.fromkeys(_GAPS_IN_CSV, of_gaps), **by_value, **dict.fromkeys(GAPS, of_gaps)}
        return Ranks(by_value, of_others)

    def of_rows(self, texts: Texts) -> Array:
        ranks = map(self.by_value.get, _listed(texts.values), repeat(self.of_others))
        of_rows: Array = numpy.fromiter(ranks, numpy.float32, len(texts.values))[texts.which]
        return of_rows


def _listed(values: Any) -> list[str]:
    """Ten times as fast as `to_pylist`."""
    return list(values.to_numpy(zero_copy_only=False))
