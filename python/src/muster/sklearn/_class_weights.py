"""What `class_weight` multiplies each class's rows' weights by."""

from __future__ import annotations

from numbers import Real
from typing import Any, Callable

import numpy
from sklearn.utils import compute_class_weight

from .._forest.rows import Array


def factors_for(class_weight: Any, classes: Array, totals: Callable[[], Array]) -> Array:
    """`totals` gives each class's weight in the table."""
    if isinstance(class_weight, dict):
        factors: Array = compute_class_weight(class_weight, classes=classes, y=classes)
        return factors
    own = totals()
    factors = numpy.divide(own.sum() / len(own), own, out=numpy.zeros(len(own)), where=own > 0)
    return numpy.array([float(f"{factor:.6g}") for factor in factors])  # The last bits depend on the table's cutting.


def check_class_weight(class_weight: Any) -> None:
    if isinstance(class_weight, list):
        raise ValueError("class_weight must be one dict and no list, since a forest has one output")
    for name, weight in class_weight.items() if isinstance(class_weight, dict) else ():
        if not isinstance(weight, Real) or not 0 <= float(weight) < numpy.inf:
            raise ValueError(f"class_weight must give {name!r} a finite weight of 0 or more, not {weight!r}")
