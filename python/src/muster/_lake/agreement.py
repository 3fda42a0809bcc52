"""Settles a table's pieces and columns on the driver, by a look at a few of its files."""

from __future__ import annotations

import math
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy
import pyarrow

from . import written
from .arrays import Array
from .cells import Cells, kind_of
from .choice import Choice, log_features
from .errors import naming
from .indexes import are_row_numbers, could_number_rows, may_be_index, warn_of_row_numbers
from .kept import KeptTypes
from .listing import REQUESTS_AT_ONCE, File, files_in
from .opening import opened
from .parquet_file import ParquetFile
from .table import Piece, Table, candidates_in, listed
from .urls import fresh_system, partitions_of

if TYPE_CHECKING:
    from .csv_file import CsvFile

PIECE_BYTES = 64 << 20
#: If a column is empty in so many files, it counts as one of numbers.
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
    piece_bytes: int = PIECE_BYTES,
) -> tuple[Table, list[Piece]]:
    if not isinstance(weight, (str, type(None))):
        raise ValueError("if y names a column, sample_weight must name one too, or be None")
    table = Table(label, weight, has_classes, ())
    choice = Choice.of(features, exclude, table.special)
    table = table._replace(features=choice.features or ())
    files = files_in(source)
    folders = [partitions_of(file.url) for file in files]
    looks: list[_Look] = []
    unknown = set(choice.exclude).difference(*folders)
    kinds: dict[str, str | None] = {}
    with ExitStack() as stack:
        for batch in _spread(files):
            looks += _looks_at(batch, table, stack)
            unknown -= {name for name in unknown for _, own in looks if own.spelling_of(name) in own.names}
            if looks and not unknown:
                table = _with_columns(table, choice, looks)
                kinds = _kinds_of(table, looks, folders)
                if None not in kinds.values() or len(looks) >= _MOST_LOOKS_FOR_A_KIND:
                    break
        if not looks:
            raise ValueError(f"{source} has no rows")
        if unknown:
            raise ValueError(
                f"there are no columns {sorted(unknown)} to exclude among {listed(looks[0].contents.names)}"
            )
        with naming(looks[0].file.url):
            choice.refuse({name: kind for name, kind in kinds.items() if kind not in ("number", "text", None)})
        table = table._replace(categories=tuple(name for name, kind in kinds.items() if kind == "text"))
        for look in looks:
            if not isinstance(look.contents, ParquetFile):  # Its head is at hand, so a bad cell can be told at once.
                _first_cells(table, look, piece_bytes).numbers(table.numeric)
        if choice.features is None:
            table = _without_row_numbers(table, looks, piece_bytes)
    if not table.features:
        raise ValueError(f"{looks[0].file.url}: it has no features")
    log_features(table.features, table.categories)
    return table, _all_pieces(files, any(isinstance(look.contents, ParquetFile) for look in looks), piece_bytes)


def open_settled(source: object, table: Table, piece_bytes: int) -> list[Piece]:
    """For a model's own columns. It refuses what the files' footers and heads show to be wrong."""
    files = files_in(source) if table.label else files_in(source, "the source")
    kept, has_rows, can_be_cut = KeptTypes(), False, False
    order = [file for batch in _spread(files) for file in batch]
    for first in range(0, len(order), REQUESTS_AT_ONCE):
        if has_rows and first >= _MOST_LOOKS_AT_SETTLED:
            break
        with ExitStack() as stack:
            for look in _looks_at(order[first : first + REQUESTS_AT_ONCE], table, stack):
                file, contents = look
                with naming(file.url):
                    own = table.spellings_in(contents, file)
                    if isinstance(contents, ParquetFile):
                        _check_types(table, {name: contents.schema.field(name) for name in own})
                        kept.add(contents.schema.field(name) for name in table.kept if name in own)
                        can_be_cut = True
                if not first and not isinstance(contents, ParquetFile):
                    _first_cells(table, look, piece_bytes).numbers(table.numeric)
                has_rows = True
    if not has_rows:
        raise ValueError(f"{source} has no rows")
    return _all_pieces(files, can_be_cut, piece_bytes)


def _check_types(table: Table, fields: dict[str, Any]) -> None:
    """Text may hold numbers, and numbers may be a category's codes."""
    for name in (*table.features, *(name for name in table.special if name != table.label or not table.has_classes)):
        if name in fields and (kind := kind_of(fields[name])) not in ("number", "text", "null"):
            wanted = "text" if name in table.categories else "numbers"
            raise ValueError(f"column {name!r} must hold {wanted}, but holds {kind}")


def _all_pieces(files: list[File], can_be_cut: bool, piece_bytes: int) -> list[Piece]:
    return [piece for file in files for piece in (_pieces_of(file, piece_bytes) if can_be_cut else [Piece(file)])]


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


def _looks_at(files: list[File], table: Table, stack: ExitStack) -> list[_Look]:
    def look(file: File, place: tuple[Any, str]) -> _Look:
        with naming(file.url), opened(file, *place, table.landmark_in(file), only_head=True) as contents:
            return _Look(file, contents)

    places = [stack.enter_context(fresh_system(file.url)) for file in files]
    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
        return [each for each in threads.map(look, files, places) if not each.contents.is_empty]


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


def _kinds_of(table: Table, looks: list[_Look], folders: Sequence[dict[str, str]]) -> dict[str, str | None]:
    """Each feature's is "number" or "text", None if it has no values, or else the name of its type."""
    declared: dict[str, set[str]] = {name: set() for name in table.features}
    undeclared: dict[str, list[Any]] = {name: [] for name in table.features}
    for file, contents in looks:
        if isinstance(contents, ParquetFile):
            coded = contents.coded_columns()
            for name in declared.keys() & contents.names:
                declared[name].add("text" if name in coded else kind_of(contents.schema.field(name)))
        else:
            with naming(file.url):
                own = table.spellings_in(contents, file)
                for name, column in zip(own, contents.columns(list(own.values()))):
                    undeclared.get(name, []).append(column)
    held = set(looks[0].contents.names)
    for name, columns in undeclared.items():
        cells = set() if name in held else {own[name] for own in folders if name in own}
        if not all(map(written.are_plain_numbers, columns)):
            cells |= {cell for column in columns for cell in column.drop_null().unique().to_pylist()}
        if cells or any(column.null_count < len(column) for column in columns):
            kind = written.kind_of(cells)
            declared[name].add("text" if kind == "time" and name not in held else kind)
    mixed = {name for name, kinds in declared.items() if {"number", "text"} <= kinds}
    for name in mixed:
        if _holds_numbers(name, looks, has_undeclared=bool(undeclared[name])):
            declared[name].remove("text")
    return {name: _prevailing(kinds) for name, kinds in declared.items()}


def _holds_numbers(name: str, looks: list[_Look], has_undeclared: bool) -> bool:
    """Of a column that only some files call text. Whole numbers may be codes, but floats would lose their order."""
    files = [own for _, own in looks if isinstance(own, ParquetFile) and name in own.names and own.has_values(name)]
    if any(name in own.coded_columns() for own in files):
        return False
    fields = [own.schema.field(name) for own in files]
    has_floats = any(pyarrow.types.is_floating(field.type) for field in fields)
    return has_floats or (bool(fields) and not has_undeclared and "text" not in map(kind_of, fields))


def _prevailing(kinds: set[str]) -> str | None:
    return min(kinds - {"null"}, key=lambda kind: (kind == "number", kind == "text", kind), default=None)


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
