"""A table's agreed columns, and the reading of its pieces."""

from __future__ import annotations

from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

import pyarrow

from .cells import Cells
from .errors import naming
from .indexes import is_index
from .listing import File
from .opening import opened
from .parquet_file import ParquetFile
from .stored import unchanged
from .urls import partitions_of
from .written import OF_A_FOLDER

if TYPE_CHECKING:
    from .csv_file import CsvFile

_MOST_NAMES_SHOWN = 30


class Piece(NamedTuple):
    """One of a file's shares, which are ranges of whole row groups. It may have no rows."""

    file: File
    number: int = 0
    shares: int = 1

    @property
    def bytes(self) -> int:
        return (self.file.size or 0) // self.shares

    def __str__(self) -> str:
        return self.file.url


class Table(NamedTuple):
    #: Empty for a table that is only predicted.
    label: str
    weight: str | None
    has_classes: bool
    features: tuple[str, ...]
    #: Those of the features that hold text.
    categories: tuple[str, ...] = ()
    #: The only other columns that a file may have, besides saved indexes. None allows any.
    left_out: tuple[str, ...] | None = None
    #: Further columns, of any type, which go beside the predictions. They may be features too.
    kept: tuple[str, ...] = ()
    #: Whether a model has settled the features, so that none can be left out.
    is_settled: bool = False
    #: The categories of a warm start's earlier trees, which stay categories even if a CSV file has only digits.
    known_categories: tuple[str, ...] = ()
    #: A model's values that are spelt like their categories' names. A CSV row of those is no repeat of the header.
    values_like_names: tuple[str, ...] = ()

    @property
    def special(self) -> tuple[str, ...]:
        if self.is_settled and not self.label:
            return ()
        return (self.label,) if self.weight is None else (self.label, self.weight)

    @property
    def names(self) -> list[str]:
        return list(dict.fromkeys((*self.special, *self.features, *self.kept)))

    @property
    def numeric(self) -> tuple[str, ...]:
        categories = set(self.categories)
        return tuple(name for name in self.features if name not in categories)

    def only(self, features: Sequence[str]) -> Table:
        categories = tuple(name for name in self.categories if name in features)
        return self._replace(features=tuple(features), categories=categories, left_out=None)

    def read(self, piece: Piece) -> Cells:
        file = piece.file
        with naming(file.url), unchanged(file, "scoring" if self.is_settled else "training") as place:
            is_later = piece.number > 0  # All of a CSV file's rows are in its first share.
            with opened(file, place, self.landmark_in(file), only_head=is_later) as contents:
                return self.cells_in(contents, piece)

    def landmark_in(self, file: File) -> str | None:
        """A column by which a CSV file's header can be found."""
        folders = partitions_of(file.url)
        return next((name for name in self.names if name not in folders), None)

    def has_rows(self, contents: ParquetFile | CsvFile, file: File) -> bool:
        if isinstance(contents, ParquetFile):
            return not contents.is_empty
        if not self.label:
            contents.keep_rows_of_gaps(set(map(contents.spelling_of, self.features)), self.values_like_names)
        if not contents.is_empty:
            return True
        wanted = [contents.spelling_of(name) for name in self.names if name not in partitions_of(file.url)]
        named = set(contents.names).intersection(wanted)
        is_header = 2 * len(named) > min(len(wanted), len(contents.names))
        if wanted and any(contents.names) and not is_header:
            raise ValueError(f"it has one line, which is no header of {listed(self.names)}: {listed(contents.names)}")
        return False

    def cells_in(self, contents: ParquetFile | CsvFile, piece: Piece) -> Cells:
        names = list(dict.fromkeys((*self.features, *self.special, *self.kept)))
        if not self.has_rows(contents, piece.file) or (piece.number and not isinstance(contents, ParquetFile)):
            nothing = pyarrow.Table.from_arrays([pyarrow.nulls(0)] * len(names), names)
            return Cells(nothing, self.label, self.weight, str(piece))
        own = self.spellings_in(contents, piece.file)
        numeric = {*self.numeric, self.weight, None if self.has_classes else self.label}
        texts = {spelt for name, spelt in own.items() if name not in numeric}
        if self.is_settled and isinstance(contents, ParquetFile):
            contents.leave_uncoded(own.keys() & numeric)
        first = contents.names[:1]  # Only for its length, if folders give all the columns.
        read, rows_before = contents.read([*dict.fromkeys(own.values())] or first, texts if own else first, piece[1:])
        folders = self.folders_cells(piece.file, [name for name in names if name not in own], read.num_rows).arrow
        fields = [read.field(own[name]).with_name(name) if name in own else folders.field(name) for name in names]
        columns = [read[own[name]] if name in own else folders[name] for name in names]
        arrow = pyarrow.Table.from_arrays(columns, schema=pyarrow.schema(fields))
        return Cells(arrow, self.label, self.weight, str(piece), rows_before, self.is_settled)

    def folders_cells(self, file: File, names: Sequence[str], row_count: int) -> Cells:
        """Of those of the file's partitions."""
        folders, kind = partitions_of(file.url), pyarrow.string()
        columns = [pyarrow.repeat(pyarrow.scalar(folders[name] or None, kind), row_count) for name in names]
        schema = pyarrow.schema([pyarrow.field(name, kind, metadata=OF_A_FOLDER) for name in names])
        return Cells(pyarrow.Table.from_arrays(columns, schema=schema), self.label, self.weight, file.url)

    def spellings_in(self, contents: ParquetFile | CsvFile, file: File) -> dict[str, str]:
        """Of the agreed columns that the file holds itself. Its folders give the rest."""
        counts, folders, own = Counter(contents.names), partitions_of(file.url), {}
        distinct = {*self.special, *self.features, *(self.left_out or ())}
        # A kept name may be the file's spelling of a feature, so it takes no column from one.
        rivals, of_kept = (Counter(map(contents.spelling_of, each)) for each in (distinct, {*distinct, *self.kept}))
        for name in self.names:
            spelt = contents.spelling_of(name)
            may_be_anothers = spelt != name and (rivals if name in distinct else of_kept)[spelt] > 1
            if (count := 0 if may_be_anothers else counts[spelt]) == 1:
                own[name] = spelt
            elif count or name not in folders:
                remedy = ""
                if self.left_out is not None and name in self.features:
                    remedy = f": leave it out with exclude={[*self.left_out, name]}"
                raise ValueError(
                    f"it must have one column {name!r}, but its columns are {listed(contents.names)}{remedy}"
                )
        if self.left_out is not None:
            known = {*own.values(), *map(contents.spelling_of, self.left_out)}
            if surplus := [name for name in candidates_in(contents) if name not in known]:
                raise ValueError(
                    f"it has the columns {surplus}, which the first file lacks:"
                    f" leave them out with exclude={[*self.left_out, *surplus]}"
                )
        return own


def candidates_in(contents: ParquetFile | CsvFile) -> list[str]:
    """The columns that are not certain to be a saved index."""
    return [name for name in contents.names if name not in contents.index and not is_index(name)]


def listed(names: Sequence[str]) -> str:
    more = len(names) - _MOST_NAMES_SHOWN
    return f"{[name[:80] for name in names[:_MOST_NAMES_SHOWN]]}" + f" and {more} more" * (more > 0)
