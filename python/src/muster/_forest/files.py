"""A table in files: its census, which reads every piece, and the bundles of pieces that later stages work on."""

from __future__ import annotations

import hashlib
import math
import os
from collections.abc import Sequence
from typing import Any, NamedTuple

from .._categories.texts import Texts
from .._lake import Piece, Table
from .._lake.labels import Labels, classes_of
from .categories import Orders, Unranked
from .retries import despite_failures
from .rows import Array, Rows, joined
from .staff import Desk, Staff, Stage
from .summary import Summary

#: A worker's memory over the stored bytes of a piece, and of a bundle. Parquet's cells may unpack to ten times that.
_PIECES_TO_MEMORY, _BUNDLES_TO_MEMORY = 128, 32
_FEWEST_BUNDLE_BYTES = 2 << 20


class Reading(NamedTuple):
    """Of a piece that has rows."""

    #: A classifier's targets are places among the piece's own labels.
    rows: Rows
    labels: Labels | None
    texts: list[Texts]

    @staticmethod
    def of(table: Table, piece: Piece) -> Reading | None:
        cells = despite_failures(f"reading {piece}", table.read, piece)
        if not cells.row_count:
            return None
        labels, targets = cells.labels() if table.has_classes else (None, cells.targets())
        rows = Rows(cells.numbers(table.features, set(table.categories)), targets, cells.weights())
        return Reading(rows, labels, [Texts.of(*cells.texts(name)) for name in table.categories])

    def held_at(self, desk: Desk) -> bytes:
        """Gives its digest, by which the desk holds it if there is room."""
        contents = self.rows.digest(), repr(self.labels).encode(), *(own.digest() for own in self.texts)
        digest = hashlib.sha256(b"".join(contents)).digest()[:16]
        desk.hold(digest, self, sum(own.nbytes for own in (*self.rows, *self.texts) if own is not None))
        return digest


class Found(NamedTuple):
    """What the census found in a piece that has rows."""

    piece: Piece
    digest: bytes
    labels: Labels | None
    summary: Summary


class FileBundle(NamedTuple):
    """Neighbouring pieces, which are one task in each stage."""

    first_row: int
    table: Table
    #: Each with its digest, and the class of each of its own labels.
    pieces: Sequence[tuple[Piece, bytes, Array | None]]
    #: Of the categories, once they are known.
    orders: Orders | None = None

    def unranked(self, desk: Desk) -> Unranked | None:
        """Reads only the pieces that this worker does not hold."""
        found, texts = [], []
        for piece, digest, classes in self.pieces:
            rows, _, own = desk.held(digest) or _read_again(desk, self.table, piece, digest)
            found.append(rows if classes is None else rows._replace(targets=classes[rows.targets]))
            texts.append(own)
        return Unranked(self.first_row, joined(found), list(map(Texts.joined, zip(*texts)))) if found else None

    def rows(self, desk: Desk, is_last_use: bool = False) -> Rows | None:
        own = self.unranked(desk)
        for _, digest, _ in self.pieces if is_last_use else ():
            desk.drop(digest)
        if own is None or not self.orders:
            return own and own.rows
        if len(self.pieces) == 1:  # An equal piece elsewhere in the table shares the held rows, but not their folds.
            own = own._replace(rows=own.rows._replace(features=own.rows.features.copy("K")))
        return own.ranked(desk, self.orders, is_last_use)


def piece_bytes_for(memory: int) -> int:
    return max(1, memory // _PIECES_TO_MEMORY)


class Census:
    """Has the workers read and check every piece. Each driver does, since only that shows what the files hold now."""

    def __init__(self, staff: Staff, table: Table, pieces: Sequence[Piece], seats: int) -> None:
        groups = _bundled(pieces, staff.size, staff.memory)
        stage = Stage(f"census-{os.urandom(6).hex()}", _count, table, groups, seats)
        by_group: list[list[Found]] = list(staff.results(stage))
        found = [each for group in by_group for each in group]
        if not found:
            raise ValueError(f"the table has no rows, in {pieces[0]}{' or any other file' * (len(pieces) > 1)}")
        self.classes: Array | None = None
        numbers: list[Any] = [None] * len(found)
        summaries = [each.summary for each in found]
        if table.has_classes:
            labels = [each.labels for each in found if each.labels is not None]
            self.classes, numbers = classes_of(labels, [str(each.piece) for each in found], table.label)
            summaries = list(map(Summary.renumbered, summaries, numbers))
        self.summary = Summary.together(summaries).rounded()
        self.digest = hashlib.sha256(b"".join(each.digest for each in found)).hexdigest()[:24]
        #: Empty ones keep their places, so that each worker is asked for the bundles that it has read.
        self.bundles: list[FileBundle] = []
        first_row, numbering = 0, iter(numbers)
        for group in [found] if self.summary.is_tiny else by_group:
            own = [(each.piece, each.digest, next(numbering)) for each in group]
            self.bundles.append(FileBundle(first_row, table, own))
            first_row += sum(each.summary.row_count for each in group)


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


def _count(desk: Desk, table: Table, pieces: Sequence[Piece]) -> list[Found]:
    found = []
    for piece in pieces:
        if reading := Reading.of(table, piece):
            found.append(Found(piece, reading.held_at(desk), reading.labels, Summary.of(reading.rows)))
    return found


def _read_again(desk: Desk, table: Table, piece: Piece, digest: bytes) -> Reading:
    reading = Reading.of(table, piece)
    if reading is None or reading.held_at(desk) != digest:
        raise ValueError(f"{piece} has changed during the training")
    return reading
