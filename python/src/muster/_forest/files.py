"""A table in files: its census, which reads every piece, and the bundles of pieces that later stages work on."""

from __future__ import annotations

import math
import os
from collections.abc import Iterable, Iterator, Sequence
from fractions import Fraction
from functools import reduce
from typing import Any, Callable, NamedTuple, TypeVar

from .._categories.texts import Texts
from .._lake import Cells, Piece, Table
from .._lake.cells import NoNumberError
from .._lake.choice import log_features
from .._lake.kinds import Evidence, evidence_in, refuse_misfits, warn_of_merged, with_categories
from .._lake.labels import Labels, classes_of
from .._run.threads import map_on_threads
from .categories import Orders, Unranked, hashes_of_texts
from .compressed import Compressed
from .counters import Counters
from .exact import exact_sums
from .fingerprint import Fingerprint, digest_of
from .front import key_of
from .rows import Array, Rows, joined
from .shelf import Parcel
from .staff import Desk, Staff, Stage
from .summary import Summary

T = TypeVar("T")

#: A worker's memory over the stored bytes of a piece, and of a bundle. Parquet's cells may unpack to ten times that.
_PIECES_TO_MEMORY, _BUNDLES_TO_MEMORY = 128, 32
_FEWEST_BUNDLE_BYTES = 2 << 20
_MOST_READINGS_AT_ONCE = 4


class Reading(NamedTuple):
    """Of a piece that has rows."""

    #: A classifier's targets are places among the piece's own labels.
    rows: Rows
    labels: Labels | None
    texts: list[Texts]

    @staticmethod
    def of(table: Table, cells: Cells, texts: Iterable[tuple[Any, Array]]) -> Reading:
        """`texts` are what the cells give for each category."""
        labels, targets = cells.labels() if table.has_classes else (None, cells.targets())
        rows = Rows(cells.numbers(table.features, set(table.categories)), targets, cells.weights())
        return Reading(rows, labels, [Texts.of(*own) for own in texts])

    def held_at(self, desk: Desk, table: Table) -> tuple[bytes, Fingerprint]:
        """Gives the digest by which the desk holds it if there is room."""
        texts = zip(map(table.features.index, table.categories), self.texts)
        fingerprint = Fingerprint.of(self.rows, hashes_of_texts(len(self.rows.targets), texts))
        digest = digest_of(fingerprint, self.labels).encode()
        desk.hold(digest, self, sum(own.nbytes for own in (*self.rows, *self.texts) if own is not None))
        return digest, fingerprint

    def found(self, desk: Desk, table: Table, piece: Piece) -> Found:
        summary, counters = Summary.of(self.rows), Counters.of(self.rows.features)
        return Found(piece, *self.held_at(desk, table), self.labels, summary, counters)


class Found(NamedTuple):
    """What the census found in a piece that has rows."""

    piece: Piece
    digest: bytes
    fingerprint: Fingerprint
    labels: Labels | None
    summary: Summary
    counters: Counters


class _Counted(NamedTuple):
    """What the census found in some pieces."""

    found: list[Found]
    #: By column. Pieces with no rows give none.
    evidence: dict[str, Evidence]
    #: Of the first feature that could not be read as numbers. That is an error unless it turns out to be a category.
    failure: str

    @staticmethod
    def together(parts: Sequence[_Counted]) -> _Counted:
        evidence: dict[str, Evidence] = {}
        for own in filter(None, (part.evidence for part in parts)):
            if own != evidence:  # Pieces of plain numbers all show the same.
                evidence = {name: Evidence.together([evidence[name], own[name]]) for name in evidence} or own
        failure = next((part.failure for part in parts if part.failure), "")
        return _Counted([each for part in parts for each in part.found], evidence, failure)


class ShelvedOrders(NamedTuple):
    """Every worker would otherwise fetch all the categories' values in each stage."""

    #: A list of the orders alone, without their vocabularies.
    ranks: Parcel
    vocabularies: Parcel

    @staticmethod
    def of(orders: Orders, staff: Staff) -> ShelvedOrders:
        vocabularies = Compressed(order.vocabulary for order in orders.by_feature.values())
        ranks = _with_vocabularies(orders, [None] * len(vocabularies))
        return ShelvedOrders(staff.shelve(Compressed([ranks])), staff.shelve(vocabularies))

    def for_rows(self, desk: Desk, first_row: int) -> Orders:
        """The vocabularies are needed only if the desk does not hold those rows' slots."""
        orders: Orders = desk.fetched(self.ranks)[0]
        has_slots = desk.held((orders.key, first_row)) is not None
        return orders if has_slots else _with_vocabularies(orders, desk.fetched(self.vocabularies))


def _with_vocabularies(orders: Orders, vocabularies: Sequence[Any]) -> Orders:
    pairs = zip(orders.by_feature.items(), vocabularies)
    return orders._replace(by_feature={feature: order._replace(vocabulary=own) for (feature, order), own in pairs})


class FileBundle(NamedTuple):
    """Neighbouring pieces, which are one task in each stage."""

    first_row: int
    table: Table
    #: Each with its digest, and the class of each of its own labels.
    pieces: Sequence[tuple[Piece, bytes, Array | None]]
    #: Of the categories, once they are known.
    orders: Orders | ShelvedOrders | None = None
    #: Of each class's weights.
    factors: Array | None = None

    def unranked(self, desk: Desk) -> Unranked | None:
        """Reads only the pieces that this worker does not hold."""

        def reading_of(own: tuple[Piece, bytes, object]) -> Reading:
            return desk.held(own[1]) or _read_again(desk, self.table, *own[:2])

        found, texts, lacking = [], [], [piece for piece, digest, _ in self.pieces if not desk.held(digest)]
        for (_, _, classes), (rows, _, own) in zip(self.pieces, _side_by_side(desk, lacking, reading_of, self.pieces)):
            found.append(rows if classes is None else rows._replace(targets=classes[rows.targets]))
            texts.append(own)
        if not found:
            return None
        rows = joined(found) if self.factors is None else joined(found).weighed(self.factors)
        return Unranked(self.first_row, rows, list(map(Texts.joined, zip(*texts))))

    def rows(self, desk: Desk, is_last_use: bool = False) -> Rows | None:
        own = self.unranked(desk)
        for _, digest, _ in self.pieces if is_last_use else ():
            desk.drop(digest)
        if own is None or not self.orders:
            return own and own.rows
        if len(self.pieces) == 1:  # An equal piece elsewhere in the table shares the held rows, but not their folds.
            own = own._replace(rows=own.rows._replace(features=own.rows.features.copy("K")))
        orders = self.orders if isinstance(self.orders, Orders) else self.orders.for_rows(desk, self.first_row)
        return own.ranked(desk, orders, is_last_use)


def piece_bytes_for(memory: int) -> int:
    return max(1, memory // _PIECES_TO_MEMORY)


class Census:
    """Has the workers read and check every piece. Each driver does, since only that shows what the files hold now."""

    def __init__(
        self, staff: Staff, table: Table, pieces: Sequence[Piece], seats: int, meanwhile: Callable[[], object] | None
    ) -> None:
        self._staff, self._seats = staff, seats
        table, by_group = self._counted(table, pieces, meanwhile)
        #: With the categories that all its cells show.
        self.table = table
        found = [each for group in by_group for each in group]
        self.classes: Array | None = None
        numbers: list[Any] = [None] * len(found)
        summaries, fingerprints = [each.summary for each in found], [each.fingerprint for each in found]
        if table.has_classes:
            labels = [each.labels for each in found if each.labels is not None]
            self.classes, numbers = classes_of(labels, [str(each.piece) for each in found], table.label)
            summaries = list(map(Summary.renumbered, summaries, numbers))
            fingerprints = list(map(Fingerprint.renumbered, fingerprints, numbers))
        self.summary = Summary.together(summaries)
        self.digest = Fingerprint.together(fingerprints).digest(self.summary.feature_count)
        self.counters = reduce(Counters.followed_by, (each.counters for each in found))
        #: Empty ones keep their places, so that each worker is asked for the bundles that it has read.
        self.bundles: list[FileBundle] = []
        first_row, numbering = 0, iter(numbers)
        for group in [found] if self.summary.is_tiny else by_group:
            own = [(each.piece, each.digest, next(numbering)) for each in group]
            self.bundles.append(FileBundle(first_row, table, own))
            first_row += sum(each.summary.row_count for each in group)

    def _counted(
        self, table: Table, pieces: Sequence[Piece], meanwhile: Callable[[], object] | None
    ) -> tuple[Table, list[list[Found]]]:
        """If the driver has guessed a feature's kind wrongly, the files are read once more."""
        groups, name = _bundled(pieces, self._staff.size, self._staff.memory), f"census-{os.urandom(6).hex()}"
        whole, by_group = _Counted([], {}, ""), []
        for own in self._staff.results(
            Stage.over_bundles(name, _count, table, groups, self._seats, meanwhile=meanwhile)
        ):
            whole = _Counted.together([whole, own._replace(found=[])])
            by_group.append(own.found)
        if not set(pieces).issuperset(each.piece for own in by_group for each in own):  # The driver may open them.
            raise ValueError("a worker has counted a file that is not the table's")
        if not whole.evidence:
            raise ValueError(f"the table has no rows, in {pieces[0]}{' or any other file' * (len(pieces) > 1)}")
        if (settled := with_categories(table, whole.evidence)) != table:
            log_features(settled.features, settled.categories)
            return self._counted(settled, pieces, None)
        refuse_misfits(table, whole.evidence, str(pieces[0]))
        if whole.failure:
            raise ValueError(whole.failure)
        for name, own in whole.evidence.items():
            warn_of_merged(name, own.merged)
        return table, by_group

    def shelve_orders(self) -> None:
        """The bundles are then of no use once the staff's shelf is gone."""
        if isinstance(orders := self.bundles[0].orders, Orders):
            shelved = ShelvedOrders.of(orders, self._staff)
            self.bundles = [bundle._replace(orders=shelved) for bundle in self.bundles]

    def class_totals(self) -> list[Fraction]:
        assert self.classes is not None
        if self.bundles[0].table.weight is None:
            return [Fraction(self.summary.strata[number]) for number in range(len(self.classes))]
        by_bundle = filter(None, self._over_bundles("totals", _class_totals, len(self.classes)))
        return [sum(totals, Fraction()) for totals in zip(*by_bundle)]

    def weigh(self, factors: Array) -> None:
        self.bundles = [bundle._replace(factors=factors) for bundle in self.bundles]
        self.digest = digest_of(self.digest, factors.tolist())
        if self.bundles[0].table.weight is None:
            self.summary = self.summary.weighed(factors)
        else:
            self.summary = Summary.together(list(filter(None, self._over_bundles("weigh", _summary, None))))

    def _over_bundles(self, name: str, body: Callable[[Desk, Any, FileBundle], Any], terms: object) -> Iterator[Any]:
        bundles = [bundle._replace(orders=None) for bundle in self.bundles]
        name = f"{name}-{key_of(self.digest, bundles)}"
        return self._staff.results(Stage.over_bundles(name, body, terms, bundles, self._seats))


def _class_totals(desk: Desk, classes: int, bundle: FileBundle) -> list[Fraction] | None:
    rows = bundle.rows(desk)
    return rows and exact_sums(rows.weights_or_ones(), rows.targets, classes)


def _summary(desk: Desk, _terms: None, bundle: FileBundle) -> Summary | None:
    rows = bundle.rows(desk)
    return rows and Summary.of(rows)


def _bundled(pieces: Sequence[Piece], workers: int, memory: int) -> list[list[Piece]]:
    """Into about as many bytes each, and as many bundles for each worker."""
    total, most = max(1, sum(piece.bytes for piece in pieces)), max(1, memory // _BUNDLES_TO_MEMORY)
    count = min(math.ceil(total / most / workers) * workers, math.ceil(total / min(most, _FEWEST_BUNDLE_BYTES)))
    bundles: dict[int, list[Piece]] = {}
    before = 0
    for piece in pieces:
        bundles.setdefault(min(count - 1, (2 * before + piece.bytes) * count // (2 * total)), []).append(piece)
        before += piece.bytes
    return list(bundles.values())


def _count(desk: Desk, table: Table, pieces: Sequence[Piece]) -> _Counted:
    def count(piece: Piece) -> _Counted:
        if not (cells := _cells_of(desk, table, piece)).row_count:
            return _Counted([], {}, "")
        texts = {name: cells.texts(name) for name in table.categories}
        try:
            reading = Reading.of(table, cells, texts.values())
            found, failure = [reading.found(desk, table, piece)], ""
        except NoNumberError as error:
            found, failure = [], str(error)
            texts.update({name: cells.texts(name) for name in table.numeric if cells.is_undeclared(name)})
        return _Counted(found, evidence_in(cells, texts), failure)

    return _Counted.together(_side_by_side(desk, pieces, count, pieces))


def _cells_of(desk: Desk, table: Table, piece: Piece) -> Cells:
    desk.check()
    return table.read(piece)


def _side_by_side(desk: Desk, pieces: Sequence[Piece], read: Callable[[Any], T], items: Iterable[Any]) -> list[T]:
    """A small remote file costs more in round trips than in bytes. Together they take no more room than one piece."""
    largest = max((piece.file.size or math.inf for piece in pieces), default=math.inf)
    threads = int(min(_MOST_READINGS_AT_ONCE, len(pieces), piece_bytes_for(desk.memory) / largest))
    is_remote = threads > 1 and not pieces[0].file.url.startswith("file://")
    return map_on_threads("muster-forest", threads, read, items) if is_remote else list(map(read, items))


def _read_again(desk: Desk, table: Table, piece: Piece, digest: bytes) -> Reading:
    cells = _cells_of(desk, table, piece)
    reading = Reading.of(table, cells, map(cells.texts, table.categories)) if cells.row_count else None
    if reading is None or reading.held_at(desk, table)[0] != digest:
        raise ValueError(f"{piece} has changed during the training")
    return reading
