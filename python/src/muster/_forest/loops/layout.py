"""What the loops and their callers agree on. It needs no Numba."""

from __future__ import annotations

from typing import Any, NamedTuple

from numpy.typing import NDArray

Array = NDArray[Any]

#: The columns of a split. Its feature is a column of bins, and a leaf's is negative. A right child follows its sibling.
FEATURE, LAST_LEFT_BIN, GAPS_GO_LEFT, LEFT_CHILD = range(4)
#: The bin of missing values, in a column of one byte.
GAP = 255


class Rule(NamedTuple):
    """What the compiled loops need to judge a node by its sums.

    The sums' channels are the classes' weights, or else the targets' weighted powers from 0 to 2. The first and second
    powers each take as many channels, as digits, as keep small targets apart beside the largest. A last one counts the
    drawn rows, if the recipe limits those.
    """

    classes: int
    sum_digits: int
    square_digits: int
    #: Of the digits. It leaves room for the sum of all draws, so nothing is ever carried.
    base: float
    finest_variance: float
    max_depth: int
    counts_rows: bool
    rows_to_split: int
    rows_in_leaf: int
    by_entropy: bool
    draws_cuts: bool
    #: The least, as an amount.
    weight_in_leaf: int

    @property
    def channels(self) -> int:
        return (self.classes or 1 + self.sum_digits + self.square_digits) + self.counts_rows
