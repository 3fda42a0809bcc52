"""The cells that a model cannot place, of which every prediction warns."""

from __future__ import annotations

import warnings
from collections.abc import Iterable
from typing import NamedTuple

_LEAST_SHARE_TO_WARN, _FEWEST_ROWS_TO_WARN = 0.15, 15


class Misses(NamedTuple):
    """Of one category."""

    rows: int = 0
    unseen: int = 0
    #: The least of the unseen values. A gap is empty.
    example: str | None = None
    #: Two values that the model tells apart, and that a cell may stand for either of.
    rivals: tuple[str, ...] = ()

    @staticmethod
    def together(parts: Iterable[Misses]) -> Misses:
        rows, unseen, examples, rivals = zip(Misses(), *parts)
        example = min(filter(None, examples), default="" if any(unseen) else None)
        return Misses(sum(rows), sum(unseen), example, max(rivals))


#: Each has a category's name, a batch's number, and the misses of some rows.
Noted = list[tuple[str, int, Misses]]


def warn_of_misses(noted: Noted) -> None:
    """A category is judged by the batch that knows most of its rows."""
    parts: dict[str, dict[int, list[Misses]]] = {}
    for name, batch, misses in noted:
        parts.setdefault(name, {}).setdefault(batch, []).append(misses)
    for name, by_batch in parts.items():
        rows, unseen, example, rivals = min(map(Misses.together, by_batch.values()), key=lambda own: own.unseen)
        if unseen >= max(_FEWEST_ROWS_TO_WARN, _LEAST_SHARE_TO_WARN * rows):
            warnings.warn(
                f"the model has not seen the values of {name!r} in {unseen} of {rows} rows, such as {_shown(example)}:"
                " they may be spelt otherwise than in training",
                stacklevel=2,
            )
        if rivals:
            warnings.warn(
                f"the model tells {_shown(rivals[0])} from {_shown(rivals[1])} in {name!r}, but these rows may have"
                " been read in a way that merges them: read that column as text, with no texts taken for gaps",
                stacklevel=2,
            )


def _shown(value: str | None) -> str:
    return repr(value[:80]) if value else "a gap"
