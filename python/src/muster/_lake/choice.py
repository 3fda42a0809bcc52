"""Which of a table's columns are features. Files and data frames share these rules."""

from __future__ import annotations

import logging
from collections import Counter
from collections.abc import Collection, Iterable, Sequence, Set
from typing import Any, NamedTuple

_log = logging.getLogger("muster")


class Choice(NamedTuple):
    #: None for all that are neither excluded nor a saved index.
    features: tuple[str, ...] | None
    exclude: tuple[str, ...]

    @staticmethod
    def of(features: Any, exclude: Any, special: Collection[str] = ()) -> Choice:
        """The special columns are the label and the weights."""
        if features is not None and exclude is not None:
            raise ValueError("give features= or exclude=, but not both")
        choice = Choice(
            None if features is None else names_in(features, "features"),
            () if exclude is None else names_in(exclude, "exclude"),
        )
        if choice.features == ():
            raise ValueError("features= must name a column")
        for name, count in Counter([*special, *(choice.features or ())]).items():
            if count > 1:
                raise ValueError(f"the column {name!r} is named twice among the label, the weights and features=")
        return choice

    def refuse(self, unusable: dict[str, object]) -> None:
        """Given the type of each column that cannot be a feature."""
        if unusable:
            kinds = ", ".join(f"{name!r} ({kind})" for name, kind in unusable.items())
            remedy = "out of features=" if self.features else f"out with exclude={[*self.exclude, *unusable]}"
            raise ValueError(f"a feature must hold numbers or text, unlike {kinds}: leave that {remedy}")


def log_features(features: Sequence[str], categories: Sequence[str]) -> None:
    _log.info("the features are %s, of which %s are categories", list(features), list(categories) or "none")


def names_in(given: Any, parameter: str) -> tuple[str, ...]:
    names = tuple(given) if isinstance(given, Iterable) and not isinstance(given, str) else (given,)
    if not all(isinstance(name, str) for name in names):
        raise ValueError(f"{parameter}= must list the names of columns, not {given!r}")
    return tuple(map(str, sorted(names) if isinstance(given, Set) else names))  # A set's order differs by process.
