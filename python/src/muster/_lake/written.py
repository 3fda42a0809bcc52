"""Cells that declare no type, as in a CSV file or a folder's name: which are numbers, gaps or text."""

from __future__ import annotations

import re
from contextlib import suppress
from typing import Any, NamedTuple

import numpy
import pyarrow

from .arrays import Array, as_array, taken
from .labels import MISSING, MISSING_AMONG_NUMBERS, NUMBER, number_in

#: The metadata of a column of such cells.
UNDECLARED, OF_A_FOLDER = {b"muster": b"undeclared"}, {b"muster": b"folder"}
#: A terminal's colours, and characters that take no room. Both Python's and Arrow's patterns can hold it.
INVISIBLE = "\x1b\\[[0-9;]*m|[\x01-\x08\x0e-\x1b\x7f\xad\u200b-\u200f\u202a-\u202e\u2060-\u206f\ufeff]"
# These patterns are Arrow's, and ignore letter case.
_GROUPED = r"\d{1,3}([,.'\x{2019}\pZ]\d{3})+|\d\d?(,\d\d)+,\d{3}"
_FRACTION = rf"(\d*|{_GROUPED})[.,]\d+(e[-+]?\d+)?"
_DIGITS = rf"(\d+|{_GROUPED}|{_FRACTION})".replace(r"\d", r"\p{Nd}")
_SIGN = r"[-+\x{2212}\x{2013}]?"
#: With a currency's symbol, or as accountants write a negative one.
_MONEY = rf"[-(]?(\pL{{0,2}}\p{{Sc}}\pZ?[-(]?{_DIGITS}|{_DIGITS}\pZ?\p{{Sc}})[-)]?|\({_FRACTION}\)|{_FRACTION}-"
#: As categories these would lose their order unnoticed.
_OTHER_NOTATION = rf"{_SIGN}({_DIGITS}\pZ?%?|inf(inity)?|{_MONEY})"
#: Letter case tells a symbol from the letters of a code, such as the flat 22G.
_UNIT = (
    r"(?-i:[kmcµμn]?[gm]|[mµμn]?s|[mcd]?[lL]|[kKMG]i?B|[kKM]|B|bn|[kMG]?(Wh?|Hz)|[hkM]?Pa|k?[JV]|mAh?|dB|[ht]|in)"
    r"|°[cf]?|kgs?|kms?|cm|lbs?|oz|ft|mi|yd|gal|sq\.? ?(ft|m)|mp[hg]|kph|rpm|b?hp|psi|bar|k?cal|ppm|bpm|px|[kmg]bps"
    r"|hrs?|yrs?|pcs|(sec|min|hour|day|week|month|year|mile|byte|unit)s?|usd|eur|gbp|chf|jpy|cny|inr|cad|aud|kr|zł"
)
#: Such as 3.5 kg, 350 km/h and EUR 3.50. Sizes and grades are written so too, but there are only a few of those.
#: A whole number before any other word is a code, such as the postcode 1012 AB.
_WITH_UNIT = (
    rf"{_DIGITS}\pZ?({_UNIT})[23²³]?(/\pL{{1,3}}[23²³]?)?|{_FRACTION}\pZ[^\pN\pZ]{{1,5}}[23²³]?"
    rf"|(\pL{{2,3}}\.?\pZ|\pL{{3}})-?(\d+|{_GROUPED})[.,]\d\d"
)
_AMOUNT = rf"{_SIGN}({_WITH_UNIT}|{_DIGITS}-|\({_DIGITS}\))"
#: Whatever of all that no column of ids would hold.
MEASUREMENT = rf"(?i)^{_SIGN}(\d*[.,]\d+(e[-+]?\d+)?|\d{{1,3}}(,\d{{3}})+\.\d+|{_MONEY}|{_WITH_UNIT})$"
_TIME = r"\d{4}-\d\d-\d\d([T ]\d\d:\d\d.*)?"
#: A column with more different numbers for each different word holds numbers, and its words are mistakes.
_MOST_NUMBERS_TO_A_WORD = 10
_MOST_MISTAKES = _FEWEST_AMOUNTS = 100
_MOST_NUMBERS = _MOST_NUMBERS_TO_A_WORD * _MOST_MISTAKES


class Written(NamedTuple):
    """The different cells of a column. Each set is cut off at a size beyond which it decides nothing."""

    #: In any notation.
    numbers: frozenset[str] = frozenset()
    amounts: frozenset[str] = frozenset()
    words: frozenset[str] = frozenset()
    #: Whether any cell is neither a plain number nor a gap, and whether any word is no time.
    has_text: bool = False
    has_other_words: bool = False

    @staticmethod
    def of(cells: Any) -> tuple[Written, Array]:
        """Also says which of the cells are neither plain numbers nor gaps, or at least the first of those."""
        if len(cells) > _MOST_NUMBERS:
            head, is_text = Written._of_all(cells[:_MOST_NUMBERS])
            if len(head.words) > _MOST_MISTAKES and head.has_other_words:  # No further cell can change anything.
                return head, numpy.pad(is_text, (0, len(cells) - len(is_text)))
        return Written._of_all(cells)

    @staticmethod
    def _of_all(cells: Any) -> tuple[Written, Array]:
        from pyarrow import compute

        def matching(pattern: str, among: Array) -> Array:
            found = numpy.zeros(len(cells), bool)
            own = taken(cells, numpy.flatnonzero(among))
            found[among] = as_array(compute.match_substring_regex(own, f"^({pattern})$", ignore_case=True), bool)
            return found

        def some(among: Array, most: int) -> frozenset[str]:
            return frozenset(taken(cells, numpy.flatnonzero(among)).unique()[:most].to_pylist())

        cells = compute.utf8_trim_whitespace(compute.replace_substring_regex(cells, INVISIBLE, ""))
        is_filled = ~matching(f"|(?-i:{MISSING.pattern})|{MISSING_AMONG_NUMBERS.pattern}", numpy.ones(len(cells), bool))
        is_text = is_filled & ~matching(f"{NUMBER.pattern}|true|false", is_filled)
        is_word = is_text & ~matching(_OTHER_NOTATION, is_text)
        is_amount = matching(_AMOUNT, is_word)
        numbers, amounts = some(is_filled & ~is_word, _MOST_NUMBERS), some(is_amount, _MOST_NUMBERS)
        words, has_others = some(is_word & ~is_amount, _MOST_MISTAKES + 1), is_word & ~matching(_TIME, is_word)
        return Written(numbers, amounts, words, bool(is_text.any()), bool(has_others.any())), is_text

    def merged(self, other: Written) -> Written:
        numbers, amounts, words = (
            own if len(own) >= _MOST_NUMBERS else own | its for own, its in zip(self[:3], other[:3])
        )
        has_text, has_others = self.has_text or other.has_text, self.has_other_words or other.has_other_words
        return Written(numbers, amounts, words, has_text, has_others)

    @property
    def are_numbers(self) -> bool:
        numbers, words = len(self.numbers), len(self.words)
        # With no number beside them, cells such as (212) are area codes and not an accountant's losses.
        if len(self.amounts) >= _FEWEST_AMOUNTS and (numbers or any(own[0] != "(" for own in self.amounts)):
            numbers += len(self.amounts)
        else:
            words += len(self.amounts)
        return words <= _MOST_MISTAKES and numbers >= _MOST_NUMBERS_TO_A_WORD * words

    @property
    def are_times(self) -> bool:
        return bool(self.words) and not self.has_other_words and not self.are_numbers


def is_number_or_gap(cell: str) -> bool:
    return _is_gap(cell := _bare(cell)) or number_in(cell) is not None


def are_plain_numbers(column: Any) -> bool:
    with suppress(pyarrow.ArrowInvalid):
        column.cast(pyarrow.float64())
        return True
    return False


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
