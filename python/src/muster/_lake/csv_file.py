"""A CSV file as people save it. It reads all that the Java example's `CsvFile` does."""

from __future__ import annotations

import csv
import io
import re
import unicodedata
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from itertools import islice
from typing import Any

import numpy
import pyarrow
import pyarrow.compute
import pyarrow.csv

from .arrays import Array, as_array
from .written import INVISIBLE, UNDECLARED, is_number_or_gap

_SEPARATORS = ",;\t|"
ROWS_SEARCHED_FOR_HEADER = 20
#: Python's `csv` ends a line so on Windows, unless the file was opened with newline="".
_DOUBLED_END = b"\r\r\n"
_LINE = re.compile(rb"[^\r\n]*(?:\r{0,2}\n|\r)|[^\r\n]+")


class CsvFile:
    index: Sequence[object] = ()

    def __init__(self, data: bytes, landmark: str | None, is_whole: bool = True) -> None:
        """The header, and with it the separator, is found by the name of the column `landmark`."""
        self.is_whole = is_whole
        if data.startswith((b"\xff\xfe", b"\xfe\xff")) or b"\0" in data[:100]:
            raise ValueError("it is neither Parquet nor CSV in UTF-8, since it is in UTF-16 or has a NUL byte")
        data = data.replace(b"\xef\xbb\xbf", b"")  # Files that were joined have a byte-order mark each.
        data = _without_invisible_end(data)
        self._separator, self.names, end = _header_in(data, landmark)
        self._lines_before = len(_LINE.findall(data, 0, end))
        self._has_quotes = data.find(b'"', end) >= 0  # One byte is found much faster than two.
        self._body = data[end:]
        if self._has_quotes:
            self._body = _without_spaces_before_quotes(
                _with_quotes_doubled(self._body, self._separator), self._separator
            )
        if len(self.names) == 1 and data.endswith(_DOUBLED_END, 0, end):  # An empty line may be a row there.
            self._body = self._body.replace(_DOUBLED_END, b"\r\n")
        #: None drops every row of gaps, since it has no label.
        self._features: Collection[str] | None = None
        self._known_values: Collection[str] = ()
        self._table: Any = None
        self._place_of = {name: place for place, name in enumerate(self.names)}
        alike = Counter(map(str.casefold, self._place_of))
        self._by_folded = {name.casefold(): name for name in self.names if alike[name.casefold()] == 1}
        spelt = self.spelling_of(landmark or "")
        self._landmark = self._place_of.get(spelt, 0)

    @property
    def is_empty(self) -> bool:
        if self._features is None or not any(self.names):
            return not re.search(rb'[^\s,;|"]', self._body)
        return not (re.search(rb"[^ \r\n]", self._body) if len(self.names) > 1 else self._body)

    def keep_rows_of_gaps(self, features: Collection[str], known_values: Collection[str]) -> None:
        """Before anything is read. Each such row needs its prediction, or all later ones would shift."""
        self._features, self._known_values = features, known_values

    def spelling_of(self, name: str) -> str:
        """This file's, which may differ in letter case and in spaces."""
        return _tidy(name) if _tidy(name) in self._place_of else self._by_folded.get(_tidy(name).casefold(), name)

    def read(self, names: Sequence[str], texts: Collection[str], share: tuple[int, int]) -> tuple[Any, int]:
        """As a `ParquetFile` does, but every cell is text, and only the first share may be asked for."""
        places = [self._place_of[name] for name in names]
        if self._has_quotes:
            numeric = [self._place_of[name] for name in names if name not in texts]
            self._refuse_swallowed_rows(self._table_for(places), places, numeric)
        schema = pyarrow.schema([pyarrow.field(name, pyarrow.string(), metadata=UNDECLARED) for name in names])
        return pyarrow.Table.from_arrays(self.columns(names), schema=schema), 0

    def columns(self, names: Sequence[str]) -> list[Any]:
        table, columns = self._table_for([self._place_of[name] for name in names]), []
        for name in names:
            try:
                columns.append(table.column(self._place_of[name]).cast(pyarrow.string()))
            except pyarrow.ArrowInvalid:
                raise ValueError(f"column {name!r} is not in UTF-8: save the file as CSV UTF-8") from None
        return columns

    def column_at(self, place: int) -> Any:
        """Of one that is not wanted, and whose name may be another's too."""
        return self._table_for([]).column(place).cast(pyarrow.string(), safe=False)

    def _table_for(self, places: list[int]) -> Any:
        """Of all the columns. A row may end after the last that is wanted."""
        if self._table is None:
            self._table = self._without_stray_rows(self._parsed(1 + max([self._landmark, *places])))
        return self._table

    def _parsed(self, cells_needed: int) -> Any:
        body = self._body
        if self._has_empty_lines_for_gaps:
            body = re.sub(rb"(?:\r\n?|\n)\Z", b"", body)
        else:  # Without the lines of spaces at the end. The last cell keeps its own.
            stripped = body.rstrip(b" \r\n")
            body = stripped + re.split(rb"[\r\n]", body[len(stripped) :], maxsplit=1)[0]
        with suppress(pyarrow.ArrowInvalid):
            return self._as_bytes(body)
        try:
            return self._as_bytes(self._evened(cells_needed))
        except (csv.Error, pyarrow.ArrowInvalid):
            raise ValueError("it has a quote that is not closed, or an overlong cell") from None

    @property
    def _has_empty_lines_for_gaps(self) -> bool:
        """polars and Spark write a lone column's gaps so."""
        return self._features is not None and len(self.names) == 1

    def _as_bytes(self, body: bytes) -> Any:
        names = list(map(str, range(len(self.names))))
        return pyarrow.csv.read_csv(
            pyarrow.BufferReader(body + b"\n"),
            # A block must hold a row, however wide the table.
            pyarrow.csv.ReadOptions(column_names=names, block_size=max(1 << 20, len(names) << 12)),
            # If it expects no line breaks in cells, PyArrow silently drops the rest of a block after an open quote.
            pyarrow.csv.ParseOptions(
                delimiter=self._separator,
                newlines_in_values=True,
                ignore_empty_lines=not self._has_empty_lines_for_gaps,
            ),
            pyarrow.csv.ConvertOptions(
                column_types=dict.fromkeys(names, pyarrow.binary()), null_values=[""], strings_can_be_null=True
            ),
        )

    def _evened(self, cells_needed: int) -> bytes:
        """The slow way, for rows with more or fewer cells than the header."""
        width, named = len(self.names), _filled(self.names)
        usual = Counter(len(row) for _, row in self._rows()).most_common(1)
        evened = io.StringIO()
        writer = csv.writer(evened, delimiter=self._separator)
        for line, row in self._rows():
            count, filled = len(row), _filled(row)
            # If the last column may be empty, a row with a decimal comma or a missing cell can still fill the others.
            is_like_others = count == usual[0][0] or (min(count, usual[0][0]) >= named and filled <= usual[0][0])
            if count < cells_needed or filled > width or (cells_needed < width < count and count != usual[0][0]):
                raise ValueError(f"line {line} has {count} cells, but the header has {width}")
            if cells_needed < width and not is_like_others:
                raise ValueError(f"line {line} has {count} cells, but most lines have {usual[0][0]}")
            writer.writerow(row[:width] + [""] * (width - count))
        return evened.getvalue().removesuffix("\r\n").encode("utf-8", "surrogateescape")

    def _rows(self) -> Iterator[tuple[int, list[str]]]:
        text = io.TextIOWrapper(io.BytesIO(self._body), "utf-8", "surrogateescape", newline="")
        reader = csv.reader(text, delimiter=self._separator)
        width = None if self._features is None else len(self.names)
        rows = (row or [""] for row in reader)
        return (
            (self._lines_before + reader.line_num, row) for row in rows if any(map(_tidy, row)) or len(row) == width
        )

    def _without_stray_rows(self, table: Any) -> Any:
        """Those repeat the header, or are empty and stand for no row."""
        pattern = rf"^(\s|{INVISIBLE})*(\Q{self.names[self._landmark]}\E)?(\s|{INVISIBLE})*$"
        column = table.column(self._landmark).cast(pyarrow.string(), safe=False)
        suspect = pyarrow.compute.match_substring_regex(column, pattern, ignore_case=True)
        is_filled, is_header = numpy.ones(table.num_rows, bool), numpy.zeros(table.num_rows, bool)
        header = [name.casefold() for name in self.names]
        for number, row in _rows_where(table, as_array(suspect, bool, True)):
            cells = [_tidy(cell).casefold() for cell in row]
            is_filled[number] = any(cells)
            is_header[number] = cells == header and not all(_tidy(cell) in self._known_values for cell in row)
        is_kept = is_filled & ~is_header
        if self._features is not None and not is_filled.all():
            # A spreadsheet adds empty rows at the end. They are told by a further column that no true row lacks.
            others = (table.column(place) for place, name in enumerate(self.names) if name not in self._features)
            has_key = is_kept.any() and any(as_array(own.is_valid(), bool)[is_kept].all() for own in others)
            end = numpy.flatnonzero(is_kept)[-1] if has_key else table.num_rows
            is_kept[:end] = ~is_header[:end]
        return table if is_kept.all() else table.filter(is_kept)

    def _refuse_swallowed_rows(self, table: Any, wanted: list[int], numeric: list[int]) -> None:
        """Two stray quotes make one cell of all between them. A note may have lines too, but those are no rows."""
        separator, has_lines = self._separator, numpy.zeros(table.num_rows, bool)
        for column in table.columns:
            has_lines |= as_array(pyarrow.compute.match_substring_regex(column, "[\r\n]"), bool)

        def is_row(cells: list[str]) -> bool:
            return len(cells) > max(wanted) and all(is_number_or_gap(cells[place]) for place in numeric)

        for number, row in _rows_where(table, has_lines):
            lines = [line.split(separator) for line in re.split("[\r\n]+", separator.join(row))]
            label = row[self._landmark]
            if sum(map(is_row, lines)) > 1 or (separator in label and re.search("[\r\n]", label)):
                raise ValueError(f"row {number + 1} has a quote that is not closed on its line")


def whole_rows_of(start: bytes) -> bytes:
    """Of a file's first bytes. A line's end is no row's if a quote is open there."""
    lines = start.splitlines(keepends=True)[:-1]
    is_open = numpy.cumsum([line.count(b'"') for line in lines]) % 2
    ends = numpy.flatnonzero(is_open[ROWS_SEARCHED_FOR_HEADER:] == 0)
    return b"".join(lines[: ROWS_SEARCHED_FOR_HEADER + ends[-1] + 1] if len(ends) else lines)


def _quoted(separator: str, inside: bytes = rb'[^"]*(?:""[^"]*)*') -> re.Pattern[bytes]:
    """It matches a whole cell in quotes."""
    other = rb"[^\r\n%b]" % separator.encode()
    return re.compile(rb'(?<!%b)"(%b)"(?!%b)' % (other, inside, other), re.DOTALL)


def _with_quotes_doubled(body: bytes, separator: str) -> bytes:
    r"""Spark writes a quote inside a cell as \". A file is read so if that leaves fewer quotes out of place."""
    if b'\\"' not in body:
        return body
    usual, escaped = _quoted(separator), _quoted(separator, rb'[^"\\]*(?:\\.[^"\\]*)*')
    if escaped.sub(b"", body).count(b'"') >= usual.sub(b"", body).count(b'"'):
        return body

    def doubled(cell: re.Match[bytes]) -> bytes:
        return b'"%b"' % b"\\".join(part.replace(b'\\"', b'""') for part in cell[1].split(b"\\\\"))

    return escaped.sub(doubled, body)


def _without_spaces_before_quotes(body: bytes, separator: str) -> bytes:
    """They would keep a quote from opening its cell. All other spaces belong to their cells."""
    start = rb"(?<![^\r\n%b])" % separator.encode()
    if b' "' not in body or not re.search(start + b' +"', body):
        return body
    return re.sub(start + rb' *("[^"]*(?:""[^"]*)*"?)', rb"\1", body)


def _without_invisible_end(data: bytes) -> bytes:
    """Such as the Ctrl-Z that Windows's `copy` puts after the last line."""
    start = max(data.rfind(b"\n"), data.rfind(b"\r")) + 1
    last = data[start:].decode(errors="replace")
    return data[:start] if last and not re.sub(INVISIBLE, "", last) else data


def _header_in(data: bytes, landmark: str | None) -> tuple[str, list[str], int]:
    """The separator, the names, and where the rows begin."""
    for separator in _SEPARATORS if landmark else "":
        above: list[list[str]] = []
        for names, end in _first_rows(data, separator):
            has_landmark = _tidy(landmark or "").casefold() in map(str.casefold, names) and sum(map(bool, names)) > 1
            if has_landmark and not _is_under_a_header(names, above):
                return separator, names, end
            above.append(names)
    firsts = [(each, *next((row for row in _first_rows(data, each) if any(row[0])), ([], 0))) for each in _SEPARATORS]
    return max(firsts, key=lambda first: len(first[1]))


def _is_under_a_header(cells: list[str], above: list[list[str]]) -> bool:
    """A mistaken name, such as y, may be found among a table's cells."""
    if not above or any(len(row) != len(cells) for row in above):
        return False
    return any(cell and is_number_or_gap(cell) for cell in cells) and not any(map(is_number_or_gap, above[0]))


def _first_rows(data: bytes, separator: str) -> Iterator[tuple[list[str], int]]:
    end = 0

    def lines() -> Iterator[str]:
        nonlocal end
        for line in _LINE.finditer(data):
            end = line.end()
            yield line[0].decode(errors="replace")

    rows = filter(None, csv.reader(lines(), delimiter=separator, skipinitialspace=True))
    with suppress(csv.Error):  # Cells look overlong when the separator is the wrong one.
        for row in islice(rows, ROWS_SEARCHED_FOR_HEADER):
            yield list(map(_tidy, row)), end


def _rows_where(table: Any, is_chosen: Array) -> Iterator[tuple[int, list[str]]]:
    if is_chosen.any():
        columns = [column.to_pylist() for column in table.filter(is_chosen).columns]
        for number, *row in zip(numpy.flatnonzero(is_chosen).tolist(), *columns):
            yield number, [(cell or b"").decode(errors="replace") for cell in row]


def _filled(cells: Sequence[str]) -> int:
    """How many there are, without the empty ones at the end."""
    return next((count for count in range(len(cells), 0, -1) if cells[count - 1].strip()), 0)


def _tidy(cell: str) -> str:
    """Without the differences that nobody can see."""
    return unicodedata.normalize("NFC", " ".join(re.sub(INVISIBLE, "", cell).split()))
