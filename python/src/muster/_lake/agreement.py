"""Settles a table's pieces and columns on the driver, by a look at a few of its files.

Which features are categories is only a guess, which the census checks against all the cells.
"""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy
import pyarrow

from .._storage import Place
from .._storage.globs import REQUESTS_AT_ONCE
from .arrays import Array
from .cells import USABLE_KINDS, Cells, kind_of
from .choice import Choice, log_features
from .errors import naming
from .indexes import (
    are_row_numbers,
    could_number_rows,
    is_nameless,
    may_be_index,
    warn_of_row_numbers,
    warn_unless_it_counts_rows,
)
from .kept import KeptTypes
from .kinds import Evidence, refuse_misfits, with_categories
from .listing import File, files_in
from .opening import opened
from .parquet_file import ParquetFile
from .table import Piece, Table, candidates_in, listed
from .urls import partitions_of
from .written import are_plain_numbers

if TYPE_CHECKING:
    from .csv_file import CsvFile

PIECE_BYTES = 64 << 20
#: If a column is empty in so many files, it is guessed to be one of numbers.
_MOST_LOOKS_FOR_A_KIND = 128
#: Workers check any further files.
_MOST_LOOKS_AT_SETTLED = 512
#: Of one file, by which a doubtful column is judged.
_MOST_ROW_NUMBERS = 1 << 18


class _Look(NamedTuple):
    file: File
    #: Of a CSV file, only the head.
    contents: ParquetFile | CsvFile


def open_table(
    source: object,
    label: str,
    weight: str | None = None,
    *,
    has_classes: bool,
    features: Any = None,
    exclude: Any = None,
    known_categories: Sequence[str] = (),
    piece_bytes: int = PIECE_BYTES,
) -> tuple[Table, list[Piece]]:
    if not isinstance(weight, (str, type(None))):
        raise ValueError("if y names a column, sample_weight must name one too, or be None")
    table = Table(label, weight, has_classes, (), known_categories=tuple(known_categories))
    choice = Choice.of(features, exclude, table.special)
    table = table._replace(features=choice.features or ())
    files = files_in(source)
    looks: list[_Look] = []
    unknown, unseen = set(choice.exclude).difference(*(partitions_of(file.url) for file in files)), len(files)
    evidence: dict[str, Evidence] = {}
    for batch in _spread(files):
        looks, unseen = looks + _looks_at(batch, table), unseen - len(batch)
        unknown -= {name for name in unknown for _, own in looks if own.spelling_of(name) in own.names}
        if looks and not unknown:
            table = _with_columns(table, choice, looks)
            evidence = _evidence_in(table, looks, choice)
            if all(own.has_values for own in evidence.values()) or len(looks) >= _MOST_LOOKS_FOR_A_KIND:
                break
    if not looks:
        raise ValueError(f"{source} has no rows")
    if unknown:
        raise ValueError(f"there are no columns {sorted(unknown)} to exclude among {listed(looks[0].contents.names)}")
    table = with_categories(table, evidence)
    if not unseen and all(isinstance(own, ParquetFile) or own.is_whole for _, own in looks):
        refuse_misfits(table, evidence, looks[0].file.url)
    if choice.features is None:
        _warn_of_nameless(table, looks[0], piece_bytes)
        table = _without_row_numbers(table, looks, piece_bytes)
    if not table.features:
        raise ValueError(f"{looks[0].file.url}: it has no features")
    log_features(table.features, table.categories)
    return table, _all_pieces(files, {file.url: isinstance(own, ParquetFile) for file, own in looks}, piece_bytes)


def open_settled(source: object, table: Table, piece_bytes: int) -> list[Piece]:
    """For a model's own columns. It refuses what the files' footers and heads show to be wrong."""
    files = files_in(source) if table.label else files_in(source, "the source")
    kept, is_parquet = KeptTypes(), dict[str, bool]()
    order = [file for batch in _spread(files) for file in batch]
    for first in range(0, len(order), REQUESTS_AT_ONCE):
        if is_parquet and first >= _MOST_LOOKS_AT_SETTLED:
            break
        for look in _looks_at(order[first : first + REQUESTS_AT_ONCE], table):
            file, contents = look
            with naming(file.url):
                own = table.spellings_in(contents, file)
                if isinstance(contents, ParquetFile):
                    _check_types(table, {name: contents.schema.field(name) for name in own})
                    kept.add(contents.schema.field(name) for name in table.kept if name in own)
            if not first and not isinstance(contents, ParquetFile):
                _first_cells(table, look, piece_bytes).numbers(table.numeric)
            is_parquet[file.url] = isinstance(contents, ParquetFile)
    if not is_parquet:
        raise ValueError(f"{source} has no rows")
    return _all_pieces(files, is_parquet, piece_bytes)


def _check_types(table: Table, fields: dict[str, Any]) -> None:
    """Text may hold numbers, and numbers may be a category's codes."""
    for name in (*table.features, *(name for name in table.special if name != table.label or not table.has_classes)):
        if name in fields and (kind := kind_of(fields[name])) not in USABLE_KINDS:
            wanted = "text" if name in table.categories else "numbers"
            raise ValueError(f"column {name!r} must hold {wanted}, but holds {kind}")


def _all_pieces(files: list[File], is_parquet: dict[str, bool], piece_bytes: int) -> list[Piece]:
    """That is known of the files that were looked at. The others may be Parquet if any of those is."""
    has_parquet = any(is_parquet.values())
    return [
        piece
        for file in files
        for piece in (_pieces_of(file, piece_bytes) if is_parquet.get(file.url, has_parquet) else [Piece(file)])
    ]


def _pieces_of(file: File, piece_bytes: int) -> list[Piece]:
    """A file in an archive or behind a cache can only be fetched whole."""
    count = 1 if "::" in file.url else max(1, math.ceil((file.size or 0) / piece_bytes))
    return [Piece(file, number, count) for number in range(count)]


def _spread(files: list[File]) -> Iterator[list[File]]:
    """In batches, of which the first has the first and the last file, and others evenly between."""
    firsts = sorted({(len(files) - 1) * k // (REQUESTS_AT_ONCE - 1) for k in range(REQUESTS_AT_ONCE)} if files else ())
    yield [files[k] for k in firsts]
    others = [file for k, file in enumerate(files) if k not in firsts]
    count = math.ceil(len(others) / _MOST_LOOKS_FOR_A_KIND)
    yield from (others[k::count] for k in range(count))


def _looks_at(files: list[File], table: Table) -> list[_Look]:
    def look(file: File) -> _Look | None:
        with naming(file.url):
            place = Place.of(file.url, "until refused")
            with opened(file, place, table.landmark_in(file), only_head=True) as contents:
                return _Look(file, contents) if table.has_rows(contents, file) else None

    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
        return list(filter(None, threads.map(look, files)))


def _with_columns(table: Table, choice: Choice, looks: list[_Look]) -> Table:
    if choice.features is None:
        first = looks[0].contents
        others = set(map(first.spelling_of, (*table.special, *choice.exclude)))
        features = tuple(name for name in candidates_in(first) if name not in others)
        table = table._replace(features=features, left_out=choice.exclude)
    for file, contents in looks:
        with naming(file.url):
            table.spellings_in(contents, file)
    return table


def _evidence_in(table: Table, looks: list[_Look], choice: Choice) -> dict[str, Evidence]:
    """It refuses a feature of a type that no cell can mend."""
    found: dict[str, list[Evidence]] = {name: [] for name in table.features}
    written: dict[str, list[Cells]] = {name: [] for name in table.features}
    for file, contents in looks:
        with naming(file.url):
            if isinstance(contents, ParquetFile):
                fields, filled = [own for own in contents.schema if own.name in found], contents.filled_columns()
                choice.refuse({own.name: kind for own in fields if (kind := kind_of(own)) not in USABLE_KINDS})
                for field in fields:
                    found[field.name].append(Evidence.of_type(field, field.name in filled))
                held = set(contents.names)
                cells = table.folders_cells(file, [name for name in found if name not in held], 1)
            else:
                cells = table.cells_in(contents, Piece(file))
        for name in written.keys() & cells.arrow.column_names:
            written[name].append(cells)
    for name, parts in written.items():
        if all(are_plain_numbers(cells.arrow[name]) for cells in parts):
            found[name] += (Evidence.of_column(cells.arrow.field(name), cells.arrow[name]) for cells in parts)
        else:
            found[name] += (Evidence.of_texts(cells, name, *cells.texts(name)) for cells in parts)
    return {name: Evidence.together(parts) for name, parts in found.items()}


def _warn_of_nameless(table: Table, look: _Look, piece_bytes: int) -> None:
    contents = look.contents
    for place, name in enumerate(contents.names):
        if is_nameless(name) and name not in (*table.special, *(table.left_out or ()), *contents.index):
            if not isinstance(contents, ParquetFile):
                warn_unless_it_counts_rows(
                    name, Cells(pyarrow.table([contents.column_at(place)], [name]), "", None, "")
                )
            elif contents.names.count(name) == 1:
                warn_unless_it_counts_rows(name, _first_cells(table.only([name]), look, piece_bytes))


def _without_row_numbers(table: Table, looks: list[_Look], piece_bytes: int) -> Table:
    """They number the rows of each file, or those of all together."""
    doubtful: dict[str, list[Array]] = {name: [] for name in table.features if may_be_index(name)}
    for look in looks:
        if not doubtful:
            return table
        cells = _first_cells(table.only(list(doubtful)), look, piece_bytes)
        for name in list(doubtful) if cells.row_count else ():
            if (numbers := _possible_row_numbers(cells, name)) is None:
                del doubtful[name]
            else:
                doubtful[name].append(numbers)
    numbering = [
        name
        for name, parts in doubtful.items()
        if all(are_row_numbers(name, part) for part in parts) or are_row_numbers(name, numpy.concatenate(parts))
    ]
    if numbering:
        warn_of_row_numbers(numbering)
    kept = table.only([name for name in table.features if name not in numbering])
    return kept._replace(left_out=(*(table.left_out or ()), *numbering))


def _possible_row_numbers(cells: Cells, name: str) -> Array | None:
    with suppress(ValueError):  # It holds words.
        numbers = cells.exact_numbers(name)[:_MOST_ROW_NUMBERS].astype(float)
        if could_number_rows(numbers) or numpy.isnan(numbers).any():
            return numbers
    return None


def _first_cells(table: Table, look: _Look, piece_bytes: int) -> Cells:
    """Of the first piece that has any."""
    with naming(look.file.url):
        pieces = (table.cells_in(look.contents, piece) for piece in _pieces_of(look.file, piece_bytes))
        cells = next(pieces)
        return cells if cells.row_count else next((each for each in pieces if each.row_count), cells)
