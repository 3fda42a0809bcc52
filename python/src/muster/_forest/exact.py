"""Sums of floats with no rounding, which are the same in any order and however the terms are cut into parts."""

from __future__ import annotations

import sys
from fractions import Fraction
from typing import Any

import numpy

from .loops.layout import Array

#: A term's 53 bits are added in two halves, and a float holds the sum of so many halves exactly.
_TERMS_AT_ONCE, _HALF_BITS = 1 << 16, 27
_LARGEST = sys.float_info.max
#: No float has a finer bit than the inverse of this power of two, also when it is spelt with 53 bits.
_FINEST = 1074 + 53


def exact_sums(terms: Array, groups: Array, count: int) -> list[Fraction]:
    """For each of so many groups. An infinity counts as the largest float."""
    totals = [0] * count
    for first in range(0, len(terms), _TERMS_AT_ONCE):
        own = slice(first, first + _TERMS_AT_ONCE)
        fractions, exponents = numpy.frexp(terms[own].clip(-_LARGEST, _LARGEST))
        lows, highs = numpy.modf(fractions * 2.0**_HALF_BITS)
        least = int(exponents.min())
        span = int(exponents.max()) + 1 - least
        places: Any = groups[own] * span + (exponents - least)
        keys: Array = numpy.arange(min(span * count, len(places)))
        if len(keys) < span * count:  # Few pairs of a group and an exponent occur.
            keys, places = numpy.unique(places, return_inverse=True)
        sums = numpy.array([numpy.bincount(places, highs), numpy.bincount(places, lows * 2.0**_HALF_BITS)], numpy.int64)
        for key, (high, low) in zip(keys.tolist(), sums.T.tolist()):
            totals[key // span] += ((high << _HALF_BITS) + low) << (_FINEST + least + key % span - 2 * _HALF_BITS)
    return [Fraction(total, 1 << _FINEST) for total in totals]


def exact_sum(terms: Array) -> Fraction:
    return exact_sums(terms, numpy.broadcast_to(0, len(terms)), 1)[0]


def as_float(number: Fraction) -> float:
    """The nearest, for a number that is not negative."""
    return float(number) if number <= _LARGEST else float("inf")
