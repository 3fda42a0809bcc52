"""An estimator's attributes from out of bag. A large table's predictions are fetched only when they are used."""

from __future__ import annotations

import warnings
from functools import cached_property, partial
from typing import Any, Callable

import numpy

from .._forest.out_of_bag import OutOfBag
from .._forest.rows import Array
from .._storage import LostError


class _InStorage(dict[str, Callable[[], Array]]):
    """By attribute, what fetches it. A pickle has the values, since the storage may be gone when it is loaded."""

    def __reduce__(self) -> tuple[Any, ...]:
        try:
            return dict, ({name: partial(numpy.asarray, fetch()) for name, fetch in self.items()},)
        except LostError as error:
            warnings.warn(f"the pickle lacks the predictions out of bag: {error}", stacklevel=2)
            return dict, ()


class ScoredOutOfBag:
    oob_score: Any
    classes_: Array

    @cached_property
    def oob_prediction_(self) -> Array:
        """A regressor's: for each row, the mean of the trees that did not draw it, or NaN."""
        return self._fetch("oob_prediction_")

    @cached_property
    def oob_decision_function_(self) -> Array:
        """A classifier's: for each row, the probabilities by the trees that did not draw it, or NaN."""
        return self._fetch("oob_decision_function_")

    def _fetch(self, name: str) -> Array:
        fetches: dict[str, Callable[[], Array]] = vars(self).get("_in_storage", {})
        if name not in fetches:
            raise AttributeError(f"{type(self).__name__!r} object has no attribute {name!r}")
        return fetches[name]()

    def _forget_out_of_bag(self) -> None:
        for name in "oob_score_", "oob_prediction_", "oob_decision_function_", "_in_storage":
            vars(self).pop(name, None)

    def _score_out_of_bag(self, found: OutOfBag, own_classes: Array | None) -> None:
        """`own_classes` are the table's."""
        if unknown := found.row_count - found.sums.rows:
            warnings.warn(f"every tree drew {unknown} of the rows, which the score leaves out", stacklevel=4)
        if callable(self.oob_score) and found.sums.rows:
            self.oob_score_ = self.oob_score(*found.pairs())
        else:
            self.oob_score_ = found.sums.score(has_classes=own_classes is not None)
        if own_classes is None:
            name, fetch = "oob_prediction_", partial(_only_column, found)
        else:
            columns = self.classes_.searchsorted(own_classes)
            name, fetch = "oob_decision_function_", partial(found.predictions, columns, len(self.classes_))
        vars(self).update({"_in_storage": _InStorage({name: fetch})} if found.is_in_storage else {name: fetch()})


def _only_column(found: OutOfBag) -> Array:
    return found.predictions(numpy.arange(1), 1)[:, 0]
