"""What `class_weight` multiplies each class's rows' weights by."""

from __future__ import annotations

import sys
from collections.abc import Sequence
from fractions import Fraction
from numbers import Real
from typing import Any, Callable

import numpy

from .._forest.exact import as_float
from .._forest.rows import Array


def factors_for(
    class_weight: Any, classes: Array, all_classes: Array, totals: Callable[[], Sequence[Fraction]]
) -> Array:
    """For the table's classes, whose weights `totals` gives. After a warm start the model may have others too."""
    if isinstance(class_weight, dict):
        lacking = numpy.array([label not in class_weight for label in all_classes])
        if lacking.any() and (~lacking).sum() < len(class_weight):  # As in scikit-learn, this is taken for a slip.
            raise ValueError(
                f"the classes {all_classes[lacking].tolist()} are not in class_weight, which names others that the"
                " table lacks"
            )
        return numpy.array([class_weight.get(label, 1) for label in classes], float)
    own = totals()
    mean = sum(own, Fraction()) / len(own)
    return numpy.array([as_float(mean / total) if total else 0.0 for total in own]).clip(max=sys.float_info.max)


def check_class_weight(class_weight: Any) -> None:
    if isinstance(class_weight, list):
        raise ValueError("class_weight must be one dict and no list, since a forest has one output")
    for name, weight in class_weight.items() if isinstance(class_weight, dict) else ():
        if not isinstance(weight, Real) or not 0 <= float(weight) < numpy.inf:
            raise ValueError(f"class_weight must give {name!r} a finite weight of 0 or more, not {weight!r}")
