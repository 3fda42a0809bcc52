"""What the text of a category's cell means, whichever file or frame it comes from."""

from __future__ import annotations

import unicodedata
from functools import partial
from typing import Any

import numpy

from .arrays import Array, as_array, as_texts, taken

#: One reader or writer keeps these around a cell and another drops them: Unicode's spaces, and marks that take no room.
PADDING = "".join(filter(str.isspace, map(chr, range(0x3001)))) + "\0\u200b\u200e\u200f\u2060\ufeff"
#: These are gaps wherever they stand. A CSV file cannot tell the first from one, and a model spells its gap so.
GAPS = "", "\\N", "#N/A", "#NA", "#NULL!", "#DIV/0!", "#VALUE!", "#REF!", "#NUM!", "#NAME?"
#: These are values of their own, as NA is Namibia's. But some programs write a gap so, and pandas reads them as gaps.
WORDS_FOR_GAPS = (
    *("NA", "N/A", "n/a", "NULL", "null", "None", "NaN", "nan", "-NaN", "-nan", "<NA>", "NaT"),
    *("#N/A N/A", "1.#IND", "-1.#IND", "1.#QNAN", "-1.#QNAN"),
)
#: A Mac may write an accent apart from its letter.
composed = partial(unicodedata.normalize, "NFC")


def tidied(values: Any, which: Array) -> tuple[Any, Array]:
    """The values without their padding and with their accents composed, and which each row has, or -1 for a gap."""
    from pyarrow import compute

    values = compute.utf8_trim(values, PADDING)
    # Arrow's own normalization composes nothing.
    foreign = values.filter(compute.invert(compute.string_is_ascii(values))).to_pylist()
    if list(map(composed, foreign)) != foreign:
        values = as_texts(list(map(composed, values.to_pylist())))
    is_gap = as_array(compute.is_in(values, as_texts(GAPS)), bool)
    return values, numpy.where(numpy.append(is_gap, True)[which], -1, which) if is_gap.any() else which


def merged_in(values: Any, which: Array) -> tuple[str, ...]:
    """Two different cells that count as one value, as a message shows them, if there are any."""
    tidy, places = tidied(values, numpy.arange(len(values)))
    if tidy.equals(values) and (places >= 0).all():
        return ()
    used = numpy.flatnonzero(numpy.bincount(which + 1)[1:])
    first = {"": "a gap"} if (which < 0).any() else {}
    for cell, value, place in zip(taken(values, used).to_pylist(), taken(tidy, used).to_pylist(), places[used]):
        if (other := first.setdefault("" if place < 0 else value, repr(cell[:80]))) != repr(cell[:80]):
            return other, repr(cell[:80])
    return ()
