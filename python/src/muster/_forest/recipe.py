"""What decides a forest, besides its rows."""

from __future__ import annotations

import math
from typing import NamedTuple


class Recipe(NamedTuple):
    #: One for each tree.
    seeds: tuple[int, ...]
    #: 0 for a regression.
    classes: int
    bootstrap: bool
    max_depth: int | None
    max_features: int
    min_samples_split: int
    min_samples_leaf: int
    max_bins: int
    #: A lighter row is drawn less often, and then has this weight.
    least_weight: float
    #: A row is drawn as this many lighter ones at most. It is 1 in all but the smallest tables.
    most_copies: int
    #: How often a tree draws a row, on average. It is 1 at most.
    sample_share: float = 1.0
    #: In place of Gini's impurity.
    by_entropy: bool = False
    min_impurity_decrease: float = 0.0
    #: The features whose values are ranks.
    categories: tuple[int, ...] = ()
    #: Whether a node draws one cut for each feature that it tries, as extra trees do.
    draws_cuts: bool = False
    min_weight_fraction_leaf: float = 0.0

    @property
    def drawn_share(self) -> float:
        """Of the rows, that a tree draws at least once."""
        return -math.expm1(-self.sample_share) if self.bootstrap else 1.0
