"""A fit's finished trees. The driver fetches as many as it has room for, and the others stay in storage."""

from __future__ import annotations

import logging
import warnings
from collections import deque
from concurrent.futures import Future
from typing import Any, Callable

from .._errors import without_secrets
from .._run.threads import Threads, settle
from .recipe import Recipe
from .shelf import Parcel, Shelf, StorageShelf
from .table import Tree

#: Of a driver's 2 GB.
_MOST_FETCHED_BYTES = 1 << 30
#: One at a time, the driver would fall behind a large fleet. A tree takes twice its room on its way.
_FETCHES_AT_ONCE, _MOST_COMING_BYTES = 12, 1 << 28
#: Of a leaf and its parent: at least so many on the shelf, and about so many in scikit-learn's form.
BYTES_OF_A_LEAF, _PLAIN_BYTES_OF_A_LEAF = 40, 144
_ABSURD_BYTES = 100 * 10**9
#: Of the leaves that its limits allow, a classifier's tree has about this share if a fifth of the labels are noise.
_CLASSIFIERS_SHARE = 1 / 8


class Harvest:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf
        self.parcels: list[Parcel] = []
        self._fetched_bytes = self._largest_bytes = 0
        self._left: list[str] = []
        self._threads = Threads("muster-forest", _FETCHES_AT_ONCE)
        self._fetching: deque[Future[Tree]] = deque()
        self._foreseen: dict[Parcel, Callable[[], Tree]] = {}

    def foresee(self, parcel: Parcel) -> None:
        """Of a tree that is done before an earlier one. Otherwise one late tree would leave all fetches for the end."""
        if self.can_leave and isinstance(parcel, str):
            self._foreseen[parcel] = self._fetched_or_left(parcel)

    def take(self, parcel: Parcel) -> Callable[[], Tree]:
        self.parcels.append(parcel)
        is_foreseen = isinstance(parcel, str) and parcel in self._foreseen
        return self._foreseen.pop(parcel) if is_foreseen else self._fetched_or_left(parcel)

    def _fetched_or_left(self, parcel: Parcel) -> Callable[[], Tree]:
        coming_bytes = len(self._fetching) * self._largest_bytes
        if self._fetched_bytes + coming_bytes > _MOST_FETCHED_BYTES and self.can_leave and isinstance(parcel, str):
            return self.leave(parcel)
        if not self.can_leave:
            tree: Tree = self._shelf.get(parcel)
            return lambda: tree
        fetch: Future[Tree] = Future()
        self._fetching.append(fetch)
        self._threads.run(settle, fetch, self._shelf.get, parcel)
        self._await_fetches(self._largest_bytes and min(_FETCHES_AT_ONCE, _MOST_COMING_BYTES // self._largest_bytes))
        return fetch.result

    @property
    def can_leave(self) -> bool:
        return isinstance(self._shelf, StorageShelf)

    def leave(self, name: str) -> Callable[[], Any]:
        self._left.append(name)
        return lambda: self._shelf.get(name)

    def save_from_clearing(self) -> None:
        """The last thing that a fit does with its shelf."""
        self._await_fetches(leaving=0)
        if self._left and isinstance(self._shelf, StorageShelf):
            self._shelf = kept = self._shelf.copied(self._left)
            logging.getLogger("muster").warning(
                "The forest is large, so some of its trees or out-of-bag predictions stay in %s until they are used."
                " Delete that folder once you have saved the model",
                without_secrets(kept.folder),
            )

    def _await_fetches(self, leaving: int) -> None:
        while len(self._fetching) > leaving:
            tree = self._fetching.popleft().result()
            size = tree.splits.nbytes + tree.leaves.nbytes
            self._fetched_bytes, self._largest_bytes = self._fetched_bytes + size, max(self._largest_bytes, size)


def most_leaves(recipe: Recipe, row_count: int) -> int:
    """Of all the trees, if no node is pure."""
    drawn = row_count * recipe.drawn_share
    return len(recipe.seeds) * min(int(drawn / recipe.min_samples_leaf), 1 << min(recipe.max_depth or 40, 40))


def warn_if_absurd(recipe: Recipe, row_count: int) -> None:
    leaves = most_leaves(recipe, row_count) * (_CLASSIFIERS_SHARE if recipe.classes else 1)
    if (size := leaves * (_PLAIN_BYTES_OF_A_LEAF + 16 * recipe.classes)) > _ABSURD_BYTES:
        warnings.warn(
            f"the forest may take {size / 1e9:,.0f} GB: raise min_samples_leaf, or set max_samples or max_depth",
            stacklevel=2,
        )
