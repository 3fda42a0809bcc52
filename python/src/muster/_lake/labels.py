"""The one rule by which the labels of all shards get their type, and become classes."""

from __future__ import annotations

import re
import unicodedata
import warnings
from collections import Counter
from collections.abc import Sequence
from decimal import Decimal
from typing import NamedTuple

import numpy

from .arrays import Array

# The Java example's `Labels` has the same grammar, and labels.tsv has the examples that both are tested with.
NUMBER = re.compile(r"[+-]?([0-9]+(\.[0-9]*)?|\.[0-9]+)(e[+-]?[0-9]{1,3})?", re.IGNORECASE)
_TRUTHS = {"false": Decimal(0), "true": Decimal(1)}
#: What databases and spreadsheets write for no value.
MISSING = re.compile(r"\\N|<NA>|#(N/A|NA|NULL!|DIV/0!|VALUE!|REF!|NUM!|NAME\?)")
#: These can be names too, as NA is Namibia's.
MISSING_AMONG_NUMBERS = re.compile(r"n/?a|-?nan|null|none|[-.?]", re.IGNORECASE)
#: Numbers that are written as codes are, and programs' numbers are not: 007 and 1E5.
_CODE = re.compile(r"[+-]?(0[0-9].*|[0-9]+e[0-9]+)", re.IGNORECASE)
#: Markup, a terminal's colours, and the accents of Latin letters.
_DECORATION = re.compile(r"</?[a-z]+>|&nbsp;|\*\*|\x1b\[[0-9;]*m|(?<=[a-z])[\u0300-\u036f]+")
#: Unicode's dashes, quotes, spaces and invisible characters.
_PLAIN_BY_CATEGORY = {"Pd": "-", "Pi": "'", "Pf": "'", "Zs": "", "Cc": "", "Cf": ""}
_DATE = numpy.dtype("datetime64[D]")


class Labels(NamedTuple):
    """One shard's distinct labels."""

    #: Numbers and truths are spelt as Python spells them, and durations as counts of their unit.
    texts: list[str]
    first_rows: list[int]
    #: What the file says that they are, or None if it cannot say, as with CSV. Decimals are objects.
    dtype: numpy.dtype[numpy.generic] | None

    @property
    def are_declared_numbers(self) -> bool:
        return self.dtype is not None and self.dtype.kind in "biufO"

    @property
    def are_times(self) -> bool:
        """Unlike a date, a timestamp or a duration has many spellings."""
        return self.dtype is not None and self.dtype.kind in "Mm" and self.dtype != _DATE


def number_in(text: str) -> Decimal | None:
    return Decimal(text) if NUMBER.fullmatch(text) else _TRUTHS.get(text.lower())


def classes_of(shards: Sequence[Labels], urls: Sequence[str], column: str) -> tuple[Array, list[Array]]:
    """The classes, and for each shard the class of each of its labels."""
    values = {text: number_in(text) for shard in shards for text in shard.texts}
    numbers = {text: value for text, value in values.items() if value is not None}
    words = values.keys() - numbers.keys()
    are_numbers = bool(numbers) and all(map(MISSING_AMONG_NUMBERS.fullmatch, words))
    for shard, url in zip(shards, urls):
        if shard.dtype is None:
            _refuse_missing(shard, are_numbers, f"{url}: column {column!r}")
    dtypes = {None if shard.dtype is None else shard.dtype.str for shard in shards}
    may_be_numbers = all(shard.dtype is None or shard.are_declared_numbers for shard in shards)
    if may_be_numbers and not words and not _would_merge_codes(numbers):
        typed = _as_numbers(shards, numbers, dtypes, column)
    elif dtypes == {_DATE.str} or any(shard.are_times for shard in shards):
        typed = _as_times(shards, urls, column)
    else:
        typed = _as_text(shards, numbers, column)
    classes = numpy.unique(numpy.concatenate(typed))
    _warn_of_lookalikes(classes)
    return classes, [classes.searchsorted(own) for own in typed]


def _refuse_missing(shard: Labels, are_numbers: bool, where: str) -> None:
    for text, row in zip(shard.texts, shard.first_rows):
        is_doubtful = MISSING_AMONG_NUMBERS.fullmatch(text)
        if MISSING.fullmatch(text) or (is_doubtful and are_numbers):
            raise ValueError(f"{where} is missing in row {row + 1}, which has {text!r}")
        if is_doubtful and len(text) > 1:
            warnings.warn(f"{where} has {text!r} in row {row + 1}, which counts as a class", stacklevel=2)


def _is_whole(number: Decimal) -> bool:
    return number == number.to_integral_value()


def _would_merge_codes(numbers: dict[str, Decimal]) -> bool:
    """1 and 1.0 are one number from two writers, but 01 and 1, or the versions 1.1 and 1.10, are two labels."""
    spellings = Counter(numbers.values())
    return any(
        spellings[value] > 1 and (_CODE.fullmatch(text) or not _is_whole(value)) for text, value in numbers.items()
    )


def _as_numbers(
    shards: Sequence[Labels], numbers: dict[str, Decimal], dtypes: set[str | None], column: str
) -> list[Array]:
    for text, value in numbers.items():
        if not _is_whole(value):
            raise ValueError(f"column {column!r} is continuous, since it has {text}: a class is a whole number or text")
    dtype: numpy.typing.DTypeLike
    if len(dtypes) == 1 and shards[0].dtype is not None and shards[0].dtype.kind != "O":
        dtype = shards[0].dtype
    elif all(text.lower() in _TRUTHS for text in numbers):
        dtype = bool
    elif all(-(2**63) <= value < 2**63 for value in numbers.values()):
        dtype = numpy.int64
    elif all(0 <= value < 2**64 for value in numbers.values()):
        dtype = numpy.uint64
    else:
        return _as_text(shards, numbers, column)
    return [numpy.array([int(numbers[text]) for text in shard.texts], dtype) for shard in shards]


def _as_times(shards: Sequence[Labels], urls: Sequence[str], column: str) -> list[Array]:
    times = [numpy.array(shard.texts, shard.dtype) for shard in shards]
    for own, url in zip(times, urls):
        if own.dtype.kind != times[0].dtype.kind:
            raise ValueError(
                f"column {column!r} must hold times of one kind in both {urls[0]} and {url}, or in neither"
            )
    finest = numpy.result_type(*{own.dtype for own in times})
    for own, url in zip(times, urls):
        unit = int(numpy.ones(1, numpy.int64).view(own.dtype).astype(finest).view(numpy.int64)[0])
        if int(abs(own.view(numpy.int64)).max()) * unit >= 2**63:
            raise ValueError(f"column {column!r} has a time in {url} that does not fit another shard's {finest}")
    return [own.astype(finest) for own in times]


def _as_text(shards: Sequence[Labels], numbers: dict[str, Decimal], column: str) -> list[Array]:
    """A declared number has no spelling of its own, so it takes the one that the other shards have for it."""
    written: dict[Decimal, set[str]] = {}
    for shard in shards:
        for text in () if shard.are_declared_numbers else numbers.keys() & shard.texts:
            written.setdefault(numbers[text], set()).add(text)

    def spelling(text: str) -> str:
        value = numbers[text]
        own = str(int(value)) if _is_whole(value) and text.lower() not in _TRUTHS else text
        first, *others = sorted(written.setdefault(value, {own}))
        if others:
            raise ValueError(
                f"column {column!r} has the number {text} in one shard, but {first!r} and {others[0]!r} in others"
            )
        return first

    return [
        numpy.array(list(map(spelling, shard.texts)) if shard.are_declared_numbers else shard.texts) for shard in shards
    ]


def _likeness(label: str) -> Decimal | str:
    plain = _DECORATION.sub("", unicodedata.normalize("NFKD", label).casefold())
    plain = "".join(_PLAIN_BY_CATEGORY.get(unicodedata.category(each), each) for each in plain)
    plain = plain.replace('"', "'").replace("\N{MINUS SIGN}", "-")
    plain = plain.rstrip(".,;:!") or plain
    number = number_in(plain)
    return plain if number is None else number


def _warn_of_lookalikes(classes: Array) -> None:
    seen: dict[object, str] = {}
    for label in map(str, classes):
        first = seen.setdefault(_likeness(label), label)
        if first != label:
            warnings.warn(f"the labels {first!a} and {label!a} look alike, but count as two classes", stacklevel=2)
            return
