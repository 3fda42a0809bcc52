"""What the trees that did not draw a row predict for it. Workers need no scikit-learn for this."""

from __future__ import annotations

import hashlib
import math
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from fractions import Fraction
from functools import partial
from typing import Any, Callable, NamedTuple

import numpy

from .._run.threads import map_on_threads
from .binning import Binned, Binning
from .exact import exact_sum
from .front import Part
from .pruning import pruned
from .rows import THREADS, Array, Lots, even_slices
from .shelf import LostError, Parcel, SharedShelf
from .staff import Desk, Staff, Stage
from .table import Tree, leaves_of

#: A worker's memory over what one task's rows take.
_TASKS_TO_MEMORY = 8
#: Of one task: how often its rows go down its trees, and what those unpack to. Either takes some seconds.
_MOST_DESCENTS, _MOST_TREE_BYTES = 1 << 25, 1 << 28
#: Finding out whether a tree drew a row takes about so much of a descent.
_DESCENTS_OF_A_DRAW = 0.1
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
    #: Of one of the trees.
    nodes: int


class Votes(NamedTuple):
    """For some rows."""

    #: The mean prediction of the trees that did not draw the row, or NaN.
    predictions: Array
    targets: Array

    def pairs(self) -> tuple[Array, Array]:
        """The targets and the guesses of the rows that have any votes."""
        known = ~numpy.isnan(self.predictions[:, 0])
        guesses = self.predictions[:, 0] if self.targets.dtype.kind == "f" else self.predictions.argmax(1)
        return self.targets[known], guesses[known]


class Poll(NamedTuple):
    """For each of some rows: the sum of the predictions so far, and how many there were."""

    totals: Array
    counts: Array

    @staticmethod
    def empty(row_count: int, width: int) -> Poll:
        return Poll(numpy.zeros((row_count, width)), numpy.zeros((row_count, 1), numpy.int32))

    def add(self, trees: Iterable[tuple[int, Callable[[Array], Array]]], lots: Lots) -> None:
        """A tree is a seed, and a function of rows' numbers."""
        rows = self.totals.view(f"V{8 * self.totals.shape[1]}")  # NumPy indexes whole items far faster than rows.
        for seed, predict in trees:
            is_left_out = lots.draws(seed) == 0
            left_out = numpy.flatnonzero(is_left_out)
            own = self.totals.take(left_out, 0)
            own += predict(left_out)
            rows.put(left_out, own.view(rows.dtype))
            self.counts[:, 0] += is_left_out

    def votes(self, targets: Array) -> Votes:
        return Votes(self.totals / numpy.where(self.counts, self.counts, numpy.nan), targets)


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
        return Sums(len(targets), *map(exact_sum, (errors**2, distances, distances**2)))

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


def shelved(staff: Staff, trees: Iterable[EarlierTree]) -> tuple[list[Parcel], str, int]:
    """And their digest, and the nodes of the largest."""
    parcels, digest, nodes = [], hashlib.sha256(), 0
    for tree in trees:
        nodes = max(nodes, len(tree.splits))
        parcels.append(staff.shelf.put(tree, apart=True))
        digest.update(b"".join([str(tree.seed).encode(), tree.splits.tobytes(), tree.predictions.tobytes()]))
    return parcels, digest.hexdigest()[:16], nodes


def score_in_parts(
    staff: Staff, key: str, forest: Forest, parts: Sequence[Part], origin: float
) -> tuple[Sums, Sequence[Parcel]]:
    """The votes stay on the shelf. Each slice of rows reads all the trees, so they are as few as keep workers busy.

    A task must end within a worker's life. So it takes some of the trees, and leaves a poll for the next stage's.
    """
    rows = sum(part.row_count for part in parts)
    size = rows * (forest.binning.row_bytes + 32 * len(forest.mean) + 64)
    count = min(len(parts), max(staff.size, math.ceil(size * _TASKS_TO_MEMORY / staff.memory)))
    groups = [parts[own] for own in even_slices(len(parts), count)]
    tree_bytes = forest.nodes * 16 * (1 + forest.binning.rule.channels)
    descents = rows / count * (1 - forest.binning.recipe.drawn_share + _DESCENTS_OF_A_DRAW)
    tasks_of_a_tree = max(descents / _MOST_DESCENTS, tree_bytes / _MOST_TREE_BYTES)
    stages = max(1, math.ceil(len(forest.trees) * min(1, tasks_of_a_tree)))
    cuts = hashlib.sha256(repr([group[0].first_row for group in groups]).encode()).hexdigest()[:16]
    found: list[Any] = [None] * count
    for number, trees in enumerate(even_slices(len(forest.trees), stages), 1):
        terms = forest._replace(trees=forest.trees[trees]), origin if number == stages else None
        name = f"out-of-bag-{key}-{cuts}-{number}-of-{stages}"
        earlier, found = (
            found,
            list(staff.results(Stage(name, _score, terms, list(zip(groups, found)), duplicates=True))),
        )
        if any(own is None for own in found):
            raise LostError("the forest's votes out of bag are gone from its working files")
        if number > 1 and isinstance(staff.shelf, SharedShelf):
            map_on_threads("muster-forest", THREADS, staff.shelf.free, earlier)
    sums, votes = zip(*found)
    totals: Any = map(sum, zip(*sums))
    return Sums(*totals), votes


def _score(desk: Desk, terms: tuple[Forest, float | None], item: tuple[Sequence[Part], Parcel]) -> Any:
    """Gives a parcel of its poll. The last stage has an origin, and gives the sums and a parcel of the votes."""
    desk.clear()
    (forest, origin), (parts, earlier) = terms, item
    try:
        row_count = sum(part.row_count for part in parts)
        poll = Poll.empty(row_count, len(forest.mean)) if earlier is None else desk.shelf.get(earlier)
    except LostError:
        return None  # Another attempt has ended the stage, so this counts for nothing. The driver checks that.
    rows = Binned.together(list(desk.shelf.get_all([part.binned for part in parts])))
    poll.add(_trees_in(desk, forest, rows), rows.lots)
    if origin is None:
        return desk.shelf.put(poll, apart=True)
    votes = poll.votes(numpy.concatenate(list(desk.shelf.get_all([part.targets for part in parts]))))
    return Sums.of(votes, origin), desk.shelf.put(votes, apart=True)


def _trees_in(desk: Desk, forest: Forest, rows: Binned) -> Iterator[tuple[int, Callable[[Array], Array]]]:
    def predict(tree: Tree | EarlierTree, numbers: Array) -> Array:
        if isinstance(tree, EarlierTree):
            predictions: Array = tree.predictions[leaves_of(tree.splits, forest.binning, rows.bins, numbers)]
            return predictions
        if not len(tree.leaves):
            return forest.mean
        return pruned(tree, forest.binning).predict(forest.binning, rows.bins, numbers)

    return ((tree.seed, partial(predict, tree)) for tree in desk.shelf.get_all(forest.trees))
