"""How a cell finds its value in a model: as it is written, and failing that by what it stands for.

A way's steps are all Python's own functions, so that the pipeline of `to_sklearn()` can take the very same ones.
"""

from __future__ import annotations

import re
from collections.abc import Iterable, Sequence
from datetime import datetime, timezone
from decimal import Decimal
from functools import partial
from itertools import chain, filterfalse
from typing import Any, Callable, NamedTuple

import numpy

from .._lake.arrays import Array
from .._lake.labels import NUMBER
from .._lake.spellings import GAPS, WORDS_FOR_GAPS

_TRUTHS = ("True", "true", "TRUE"), ("False", "false", "FALSE")
_NO_NUMBER = re.compile(rf"\A(?!(?:{NUMBER.pattern})\Z).*", re.IGNORECASE | re.DOTALL)
_TIME_OR_INTERVAL = re.compile(r"\d{4}-\d\d-\d\d|-?\d+ day|\d+:\d\d:\d\d|[(\[]-?\d")
_ZONED = re.compile(r"(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d)(\.\d+)?(Z|[-+]\d\d:?\d\d)")
#: What one writer puts into those and another leaves out.
_FILLING = re.compile(
    r"""(?<=^\d{4}-\d\d-\d\d)[T\ ](?:00:00:00(?:\.0*)?$)?  # What follows a day, and its midnight.
    |(?<=:\d\d)\.0+(?!\d)|(?<=:\d\d\.\d{3})0+(?!\d)|(?<=:\d\d\.\d{6})0+(?!\d)  # The zeros after seconds.
    |(?<=\d[-+]\d\d):(?=\d\d$)  # The colon of a zone.
    |(?<=\d\ day)s?,?(?:\ \+?(?:0?0:00:00$|0(?=\d:))?)?|^0\ days\ 0?(?=\d+:)  # pandas's durations and Python's.
    |\.0(?=,\ |[)\]]$)  # An interval's whole ends.""",
    re.VERBOSE,
)
#: pandas's reader and spreadsheets change the last digits of a longer number.
_LONG, _ROUNDED = 15, "{:.12g}".format
_LARGEST_EXACT = 2**53
_ALL_GAPS = dict.fromkeys((*GAPS, *WORDS_FOR_GAPS))
_LARGEST_FLOAT32 = float(numpy.finfo(numpy.float32).max)


class Way(NamedTuple):
    #: They turn a cell's text into its key.
    steps: Sequence[Callable[[Any], Any]]
    ranks: dict[Any, int]

    def ranks_of(self, texts: Any) -> Array:
        """With NaN for those that it does not find."""
        for step in self.steps:
            texts = map(step, texts)
        return numpy.array(list(map(self.ranks.get, texts)), float)


class Lookup:
    def __init__(self, by_value: dict[str, int]) -> None:
        """If several values can be meant, it is the shortest number, or else the first value."""
        #: For a number or a truth that stands for values of different ranks: two of those.
        self.rivals: dict[Any, tuple[str, str]] = {}
        self._by_value = by_value
        self.ways = [Way((), {**self._gaps_and_truths(), **by_value})]
        without_filling = partial(_FILLING.sub, "")
        if times := [value for value in by_value if _TIME_OR_INTERVAL.match(value)]:
            spellings = ((spelt, own) for own in reversed(times) for spelt in (own, *_in_utc(own)))
            self.ways.append(
                Way([without_filling], {without_filling(spelt): by_value[own] for spelt, own in spellings})
            )
        numbers, only_number = sorted(filter(NUMBER.fullmatch, by_value), key=len), partial(_NO_NUMBER.sub, "NaN")
        if numbers:
            self.ways.append(Way([only_number, Decimal], self._by_number(numbers)))
        if fractions := [value for value in numbers if len(value) > _LONG and not float(value).is_integer()]:
            rounded = {_ROUNDED(float(value)): by_value[value] for value in reversed(fractions)}
            self.ways.append(Way([only_number, float, _ROUNDED], rounded))
        long = [value for value in numbers if len(value) > _LONG and abs(float(value)) > _LARGEST_EXACT]
        if long and all(Decimal(value) == float(value) for value in long):  # pandas has rounded them beside a gap.
            self.ways.append(Way([only_number, float], {float(value): by_value[value] for value in reversed(long)}))

    def _gaps_and_truths(self) -> dict[str, int]:
        ranks: dict[str, int] = {}
        if words := [value for value in self._by_value if value in _ALL_GAPS]:
            ranks = dict.fromkeys(_ALL_GAPS, self._by_value["" if "" in words else words[0]])
        known = [(spellings, own) for spellings in _TRUTHS for own in spellings if own in self._by_value]
        return ranks | self._claimed((key, value) for spellings, value in known for key in spellings)

    def _by_number(self, numbers: list[str]) -> dict[Any, int]:
        """An integer finds the decimal that it equals, and takes a third of the room."""
        keys: list[Any] = [int(value) if _is_short_and_whole(value) else Decimal(value) for value in numbers]
        others = filterfalse(_is_short_and_whole, numbers)
        as_floats = ((Decimal(own), value) for value in others for own in _as_floats(value))
        return self._claimed(chain(zip(keys, numbers), as_floats))

    def _claimed(self, claims: Iterable[tuple[Any, str]]) -> dict[Any, int]:
        """Each key gets the rank of the first value that claims it."""
        firsts: dict[Any, str] = {}
        for key, value in claims:
            if (first := firsts.setdefault(key, value)) is not value and self._by_value[first] != self._by_value[value]:
                self.rivals[key] = first, value
        return dict(zip(firsts, map(self._by_value.__getitem__, firsts.values())))

    def rivals_for(self, cell: str) -> tuple[str, ...]:
        """Of a typed number or truth, which has lost the spelling that it had in a file."""
        return self.rivals.get(Decimal(cell) if NUMBER.fullmatch(cell) else cell, ())


def _in_utc(value: str) -> Sequence[str]:
    """Of a time with a zone. The CSV readers of polars and Arrow turn every zone into that."""
    if not (parts := _ZONED.fullmatch(value)):
        return ()
    day, time, fraction, zone = parts.groups("")
    try:
        utc = datetime.strptime(f"{day} {time}{zone}", "%Y-%m-%d %H:%M:%S%z").astimezone(timezone.utc)
    except (ValueError, OverflowError):
        return ()
    return [f"{utc.replace(tzinfo=None)}{fraction}{spelt}" for spelt in ("Z", "+00:00")]


def _is_short_and_whole(number: str) -> bool:
    return len(number) <= _LONG and number.isdigit()


def _as_floats(value: str) -> Sequence[str]:
    """Beside a gap, pandas rounds a long code. And a fraction of 32 bits is spelt at length once it is widened."""
    wide = float(value)
    if wide.is_integer() or abs(wide) > _LARGEST_FLOAT32:
        return [repr(wide)]
    narrow = numpy.float32(wide)
    spellings = str(narrow), repr(float(narrow))
    return spellings if _ROUNDED(wide) in (_ROUNDED(float(own)) for own in spellings) else [repr(wide)]
