"""What the trees that did not draw a row predict for it. Workers need no scikit-learn for this."""

from __future__ import annotations

import hashlib
import math
import tempfile
from collections.abc import Iterable, Sequence
from fractions import Fraction
from functools import partial
from typing import Any, Callable, NamedTuple

import numpy

from .binning import Binned, Binning
from .front import Part
from .pruning import pruned
from .rows import Array, Lots, even_slices
from .shelf import Parcel
from .staff import Desk, Staff, Stage
from .table import Tree, leaves_of

#: A worker's memory over what one task's rows take.
_TASKS_TO_MEMORY = 8
#: More predictions than this stay out of the driver's memory.
MOST_HELD_BYTES = 64 << 20
#: A row with no weight may have any target.
_LARGEST_DISTANCE = 1e145


class EarlierTree(NamedTuple):
    """One that an earlier fit has grown on the same table."""

    seed: int
    splits: Array
    #: By node.
    predictions: Array


class Forest(NamedTuple):
    binning: Binning
    #: Each is a `Tree` or an `EarlierTree`.
    trees: Sequence[Parcel]
    #: What a tree predicts that has drawn no row.
    mean: Array


class Votes(NamedTuple):
    """For some rows."""

    #: The mean prediction of the trees that did not draw the row, or NaN.
    predictions: Array
    targets: Array

    @staticmethod
    def of(trees: Iterable[tuple[int, Callable[[Array], Array]]], width: int, lots: Lots, targets: Array) -> Votes:
        """A tree is a seed, and a function of rows' numbers."""
        totals, votes = numpy.zeros((len(targets), width)), numpy.zeros((len(targets), 1))
        for seed, predict in trees:
            left_out = numpy.flatnonzero(lots.draws(seed) == 0)
            totals[left_out] += predict(left_out)
            votes[left_out] += 1
        return Votes(totals / numpy.where(votes, votes, numpy.nan), targets)

    def pairs(self) -> tuple[Array, Array]:
        """The targets and the guesses of the rows that have any votes."""
        known = ~numpy.isnan(self.predictions[:, 0])
        guesses = self.predictions[:, 0] if self.targets.dtype.kind == "f" else self.predictions.argmax(1)
        return self.targets[known], guesses[known]


class Sums(NamedTuple):
    """Over the rows that have any votes. They are exact, so the score does not depend on how the rows are cut."""

    rows: int
    #: The wrong guesses, or the squared errors.
    errors: Fraction
    #: Of a regression's targets from some origin.
    distances: Fraction = Fraction(0)
    squares: Fraction = Fraction(0)

    @staticmethod
    def of(votes: Votes, origin: float) -> Sums:
        targets, guesses = votes.pairs()
        if targets.dtype.kind != "f":
            return Sums(len(targets), Fraction(int((targets != guesses).sum())))
        errors, distances = ((targets - own).clip(-_LARGEST_DISTANCE, _LARGEST_DISTANCE) for own in (guesses, origin))
        return Sums(len(targets), *map(_exact_sum, (errors**2, distances, distances**2)))

    def score(self, has_classes: bool) -> float:
        """The accuracy, or R² with scikit-learn's answers for one row and for a constant target."""
        if self.rows < (1 if has_classes else 2):
            return math.nan
        spread = self.rows if has_classes else self.squares - self.distances**2 / self.rows
        return float(1 - self.errors / spread) if spread > 0 else float(not self.errors)


class OutOfBag(NamedTuple):
    sums: Sums
    row_count: int
    width: int
    #: Each fetches some rows' votes.
    slices: Sequence[Callable[[], Votes]]
    #: Whether they can still do so after the fit.
    is_in_storage: bool = False

    @property
    def is_large(self) -> bool:
        return 8 * self.row_count * self.width > MOST_HELD_BYTES

    def predictions(self, columns: Array, width: int) -> Array:
        """In those columns of an array of that width. A large one lies in a temporary file."""

        def widened(own: Array) -> Array:
            wide = numpy.zeros((len(own), width)) * own[:, :1]  # A row with no votes stays NaN.
            wide[:, columns] = own
            return wide

        slices = (widened(fetch().predictions) for fetch in self.slices)
        if not self.is_large:
            return numpy.concatenate(list(slices))
        with tempfile.TemporaryFile() as file:
            file.writelines(own.data for own in slices)
            file.flush()
            return numpy.asarray(numpy.memmap(file, float, "c", shape=(self.row_count, width)))

    def pairs(self) -> list[Array]:
        return [numpy.concatenate(own) for own in zip(*(fetch().pairs() for fetch in self.slices))]


def shelved(staff: Staff, trees: Iterable[EarlierTree]) -> tuple[list[Parcel], str]:
    """And their digest."""
    parcels, digest = [], hashlib.sha256()
    for tree in trees:
        parcels.append(staff.shelf.put(tree, apart=True))
        digest.update(b"".join([str(tree.seed).encode(), tree.splits.tobytes(), tree.predictions.tobytes()]))
    return parcels, digest.hexdigest()[:16]


def score_in_parts(
    staff: Staff, key: str, forest: Forest, parts: Sequence[Part], origin: float
) -> tuple[Sums, Sequence[Parcel]]:
    """The votes stay on the shelf. Each task reads all the trees, so there are as few as keep the workers busy."""
    size = sum(part.row_count for part in parts) * (forest.binning.row_bytes + 24 * len(forest.mean) + 64)
    count = min(len(parts), max(staff.size, math.ceil(size * _TASKS_TO_MEMORY / staff.memory)))
    groups = [parts[own] for own in even_slices(len(parts), count)]
    stage = Stage(f"out-of-bag-{key}-{len(parts)}-{count}", _score, (forest, origin), groups, duplicates=True)
    sums, votes = zip(*staff.results(stage))
    totals: Any = map(sum, zip(*sums))
    return Sums(*totals), votes


def _score(desk: Desk, terms: tuple[Forest, float], parts: Sequence[Part]) -> tuple[Sums, Parcel]:
    desk.clear()
    (forest, origin), rows = terms, Binned.together(list(desk.shelf.get_all([part.binned for part in parts])))

    def predict(tree: Tree | EarlierTree, numbers: Array) -> Array:
        if isinstance(tree, EarlierTree):
            predictions: Array = tree.predictions[leaves_of(tree.splits, forest.binning, rows.bins, numbers)]
            return predictions
        if not len(tree.leaves):
            return forest.mean
        return pruned(tree, forest.binning).predict(forest.binning, rows.bins, numbers)

    trees = ((tree.seed, partial(predict, tree)) for tree in desk.shelf.get_all(forest.trees))
    targets = numpy.concatenate(list(desk.shelf.get_all([part.targets for part in parts])))
    votes = Votes.of(trees, len(forest.mean), rows.lots, targets)
    return Sums.of(votes, origin), desk.shelf.put(votes, apart=True)


def _exact_sum(values: Array) -> Fraction:
    terms, total = values.tolist(), Fraction(0)
    while rest := math.fsum(terms):
        total += Fraction(rest)
        terms.append(-rest)
    return total
