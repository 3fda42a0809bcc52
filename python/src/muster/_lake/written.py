"""Cells that declare no type, as in a CSV file or a folder's name: which are numbers, gaps or text."""

from __future__ import annotations

import re
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import numpy
import pyarrow

from .arrays import Array, as_array
from .labels import MISSING, MISSING_AMONG_NUMBERS, NUMBER, number_in

#: The metadata of a column of such cells.
UNDECLARED = {b"muster": b"undeclared"}
#: A terminal's colours, and characters that take no room. Both Python's and Arrow's patterns can hold it.
INVISIBLE = "\x1b\\[[0-9;]*m|[\x01-\x08\x0e-\x1b\x7f\xad\u200b-\u200f\u202a-\u202e\u2060-\u206f\ufeff]"
#: With a decimal comma, with its thousands apart, or with a unit. As categories they would lose their order unnoticed.
_OTHER_NOTATION = re.compile(
    r"[-+\u2212]?[$€£¥]? ?(\d+([.,]\d+)?|\d{1,3}([,.' \xa0]\d{3})+([.,]\d+)?|(?i:inf(inity)?))\s?[%€]?"
)
_TIME = re.compile(r"\d{4}-\d\d-\d\d([T ]\d\d:\d\d.*)?")
#: A column with more different numbers for each different word holds numbers, and its words are mistakes.
_MOST_NUMBERS_TO_A_WORD = 10


def is_number_or_gap(cell: str) -> bool:
    return _is_gap(cell := _bare(cell)) or number_in(cell) is not None


def are_plain_numbers(column: Any) -> bool:
    with suppress(pyarrow.ArrowInvalid):
        column.cast(pyarrow.float64())
        return True
    return False


def kind_of(cells: Iterable[str]) -> str:
    """Is "number", "text" or "time"."""
    filled = {cell for cell in map(_bare, cells) if not _is_gap(cell)}
    words = [cell for cell in filled if number_in(cell) is None and not _OTHER_NOTATION.fullmatch(cell)]
    if len(filled) - len(words) >= _MOST_NUMBERS_TO_A_WORD * len(words):
        return "number"
    return "time" if all(map(_TIME.fullmatch, words)) else "text"


def numbers_in(column: Any) -> tuple[Array, Array]:
    """With NaN for gaps, and whether each cell is neither a number nor a gap."""
    with suppress(pyarrow.ArrowInvalid):
        return as_array(column.cast(pyarrow.float64()), float, numpy.nan), numpy.zeros(len(column), bool)
    from pyarrow import compute

    column = compute.utf8_trim_whitespace(column)
    is_plain = compute.match_substring_regex(column, f"^({NUMBER.pattern})$", ignore_case=True)
    plain, other = as_array(is_plain, bool), as_array(compute.invert(is_plain), bool)
    numbers, is_bad = numpy.full(len(column), numpy.nan), numpy.zeros(len(column), bool)
    numbers[plain] = as_array(compute.utf8_ltrim(column.filter(is_plain), "+").cast(pyarrow.float64()), float)
    rest = column.filter(compute.invert(is_plain)).combine_chunks().dictionary_encode()
    cells, which = list(map(_bare, rest.dictionary.to_pylist())), as_array(rest.indices, numpy.int32)
    numbers[other] = numpy.array([numpy.nan if (each := number_in(cell)) is None else each for cell in cells])[which]
    is_bad[other] = numpy.array([not is_number_or_gap(cell) for cell in cells], bool)[which]
    return numbers, is_bad


def _bare(cell: str) -> str:
    return re.sub(INVISIBLE, "", cell).strip()


def _is_gap(cell: str) -> bool:
    return not cell or bool(MISSING.fullmatch(cell) or MISSING_AMONG_NUMBERS.fullmatch(cell))
