"""Features that count the rows, as an id does. In a table that is sorted by its label, they give the label away."""

from __future__ import annotations

import warnings
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy

from .rows import Array, dense

#: Fewer rows may be in order by chance or by design.
_FEWEST_ROWS = 50
#: Beyond this, neighbouring whole numbers can be one float of 32 bits.
_LARGEST_EXACT = 1 << 24
_CELLS_AT_ONCE = 1 << 20


class Counters(NamedTuple):
    """Of neighbouring rows: the features whose cells are whole, and differ from each row to the next in one way."""

    row_count: int
    features: Array
    #: Their cells in the first and in the last row.
    firsts: Array
    lasts: Array

    @staticmethod
    def of(cells: Any) -> Counters:
        """It stops reading a feature at its first misstep, which for most is in the first rows."""
        firsts = dense(cells[:1])[0].astype(float)
        features = numpy.flatnonzero(firsts == firsts.round())
        firsts, lasts = firsts[features], dense(cells[-1:])[0][features].astype(float)
        signs, start = numpy.sign(lasts - firsts), 0
        while start < cells.shape[0] - 1 and len(features):
            end = start + 1 + min(8 * start, _CELLS_AT_ONCE // len(features))
            block = dense(cells[start : end + 1][:, features]).astype(float)
            go_on = _are_steps(block[:-1], block[1:], signs).all(axis=0)
            features, firsts, lasts, signs = (own[go_on] for own in (features, firsts, lasts, signs))
            start = end
        return Counters(cells.shape[0], features, firsts, lasts)

    def followed_by(self, later: Counters) -> Counters:
        features, own, its = numpy.intersect1d(self.features, later.features, return_indices=True)
        firsts, lasts = self.firsts[own], later.lasts[its]
        signs = numpy.sign(lasts - firsts)
        go_on = _are_steps(self.lasts[own], later.firsts[its], signs)
        for first, last in (firsts, self.lasts[own]), (later.firsts[its], lasts):
            go_on &= (first == last) | (numpy.sign(last - first) == signs)
        return Counters(self.row_count + later.row_count, features[go_on], firsts[go_on], lasts[go_on])

    def warn(self, names: Sequence[object]) -> None:
        """Of a whole table. A counter that is the only feature is meant to be one."""
        found = self.features[2 * abs(self.lasts - self.firsts) >= self.row_count]
        if len(found) and len(names) > 1 and self.row_count >= _FEWEST_ROWS:
            warnings.warn(
                f"the features {[names[feature] for feature in found]} count the rows, as an id does, so the forest can"
                " learn the rows' order and score too well: leave them out unless new rows go on in that order",
                stacklevel=2,
            )


def _are_steps(before: Array, after: Array, signs: Array) -> Array:
    may_stay = (after == before) & (abs(after) >= _LARGEST_EXACT)
    are_steps: Array = (after == after.round()) & (((after - before) * signs > 0) | may_stay)
    return are_steps
