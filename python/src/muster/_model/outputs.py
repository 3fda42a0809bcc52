"""A folder of predictions.

Each attempt writes a draft under a new name in a hidden subfolder, and the driver moves those of the attempts that
counted into place. So no late worker can touch the output, and the earlier output stays until the new one is complete.
"""

from __future__ import annotations

import hashlib
import os
import re
import uuid
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, Callable, NamedTuple

import pyarrow.parquet

from .._forest.rows import Array
from .._lake import Cells, Table
from .._lake.arrays import as_column, taken
from .._lake.choice import names_in
from .._lake.errors import naming
from .._lake.kept import KeptTypes, kept_in
from .._lake.listing import would_read
from .._lake.table import listed
from .._run.run import Run
from .._run.threads import map_on_threads
from .._storage import Place, anchored, url_in
from .forest import Forest
from .passes import Pass

_SUCCESS, _DRAFTS, _CLAIM = "_SUCCESS", "_muster-drafts-", "claim"
_PART = re.compile(r"predictions-[0-9]+-[0-9a-f]{16}\.parquet")
_REQUESTS_AT_ONCE = 32


class _Draft(NamedTuple):
    name: str
    size: int
    sha256: bytes
    row_count: int
    #: The schema of the kept columns.
    kept: Any


class _Writer(NamedTuple):
    folder: str
    drafts: str
    keep: Sequence[str]
    #: Of the columns that it adds.
    names: Sequence[str]
    #: In an array of Arrow's.
    classes: Any
    #: None leaves the kept columns their own types.
    kept: Any = None

    def write(self, cells: Cells, means: Array) -> _Draft:
        kept = kept_in(cells, self.keep, self.kept)
        columns = [as_column(column) for column in means.T]
        if self.classes is not None:
            columns.insert(0, taken(self.classes, means.argmax(1)))
        schema = pyarrow.schema([*kept.schema, *map(pyarrow.field, self.names, (own.type for own in columns))])
        sink = pyarrow.BufferOutputStream()
        pyarrow.parquet.write_table(pyarrow.Table.from_arrays([*kept.columns, *columns], schema=schema), sink)
        data, name = memoryview(sink.getvalue()), uuid.uuid4().hex
        (Place.of(self.folder) / self.drafts / name).write(data)
        return _Draft(name, len(data), hashlib.sha256(data).digest(), cells.row_count, kept.schema)


def predict_to(forest: Forest, run: Run | None, threads: int, source: object, folder: object, keep: object) -> int:
    """Gives the number of rows."""
    url, kept = url_in(folder, "the folder of the predictions"), () if keep is None else names_in(keep, "keep")
    classes = forest.outline.classes
    names = ["prediction", *(f"probability_{each}" for each in (() if classes is None else classes))]
    for name, count in Counter([*kept, *names]).items():
        if count > 1:
            raise ValueError(f"the predictions would have two columns {name!r}: take one out of keep=")
    source = list(source) if isinstance(source, Iterator) else source
    output = _Output(url)
    _refuse_inside(url, source)
    over = Pass(forest, run, threads, source, Table("", None, False, (), kept=kept))
    output.check([piece.file.url for piece in over.pieces])
    writer = _Writer(url, output.drafts, kept, names, None if classes is None else pyarrow.array(classes))
    try:
        output.claim()
        drafts = over.staffed(lambda: _of_one_schema(over, writer))
        output.publish(drafts)
    finally:
        output.clear(output.drafts)
    return sum(draft.row_count for draft in drafts)


def _refuse_inside(url: str, source: object) -> None:
    """Every later reading of that source would take the predictions for some of its rows."""
    for each in source if isinstance(source, (list, tuple)) else [source]:
        if isinstance(each, (str, os.PathLike)) and would_read(root := anchored(os.fspath(each)).rstrip("/"), url):
            raise ValueError(f"{url} lies inside the source {root}: give the predictions a folder of their own")


def _of_one_schema(over: Pass, writer: _Writer) -> list[_Draft]:
    """Only reading a CSV file shows its types, so the pieces whose types are too narrow are done again."""
    by_piece, types = over.results(writer.write), KeptTypes()
    while True:  # A cell that the common type would change makes that text.
        for piece, drafts in zip(over.pieces, by_piece):
            with naming(str(piece)):
                for draft in drafts:
                    types.add(draft.kept)
        schema = types.schema
        if not (narrow := [k for k, drafts in enumerate(by_piece) if any(draft.kept != schema for draft in drafts)]):
            return [draft for drafts in by_piece for draft in drafts]
        for number, drafts in zip(narrow, over.results(writer._replace(kept=schema).write, narrow)):
            by_piece[number] = drafts


class _Output:
    def __init__(self, url: str) -> None:
        self._url, self.drafts = url, f"{_DRAFTS}{uuid.uuid4().hex}"
        with naming(url):
            self._place = Place.of(url, "until refused")
            if (details := self._place.details()) and details["type"] == "file" and details["size"]:
                raise ValueError("it is a file, but predictions need a folder")

    def check(self, sources: Sequence[str]) -> None:
        with naming(self._url):
            if read := next((url for url in sources if url.startswith(self._url.rstrip("/") + "/")), None):
                raise ValueError(f"it holds {read}, which is to be read: give the predictions a folder of their own")
            self._parts()

    def claim(self) -> None:
        """Of two calls that overlap, at least one finds the other's claim and removes it, which fails that call."""
        with naming(self._url):
            (self._place / self.drafts / _CLAIM).write(b"")
            self._place = self._place._replace(patience="full")
            others = [name for name in self._place.entries() if name.startswith(_DRAFTS) and name != self.drafts]
            self._each(lambda name: (self._place / name / _CLAIM).remove(), others)
        for name in others:
            self.clear(name)

    def publish(self, drafts: Sequence[_Draft]) -> None:
        """All the earlier parts go before a new one comes. A part's name tells which output it belongs to."""
        digest = hashlib.sha256(b"".join(draft.sha256 for draft in drafts)).hexdigest()[:16]
        digits, hidden = max(5, len(str(len(drafts) - 1))), self._place / self.drafts
        parts = {f"predictions-{k:0{digits}}-{digest}.parquet": draft for k, draft in enumerate(drafts)}
        with naming(self._url):
            earlier, written = set(self._parts()), hidden.entries()
        if _CLAIM not in written:
            raise OSError(f"{self._url}: another call of predict_to has taken the folder over, or it was emptied")
        if any(written.get(draft.name, {}).get("size") != draft.size for draft in drafts):
            raise OSError(f"{self._url} lacks what the workers wrote: it must be a folder that they all share")
        with naming(self._url):
            self._each(Place.remove, [self._place / _SUCCESS])
            self._each(lambda name: (self._place / name).remove(), list(earlier))
            self._place.sync()
            self._each(lambda name: (hidden / parts[name].name).replace(self._place / name), list(parts))
            self._place.sync()
            if set(self._parts()) != parts.keys():
                raise ValueError("another call of predict_to is writing there too")
            self._each(lambda place: place.write(b""), [self._place / _SUCCESS])
            self._place.sync()

    def clear(self, drafts: str) -> None:
        with suppress(Exception):  # Readers skip the folder, and the next call clears it.
            (self._place / drafts).hasty.remove_folder()

    def _parts(self) -> list[str]:
        """It refuses a folder in which readers would find anything else."""
        names = [name for name in self._place.entries() if name[0] not in "_."]
        if others := sorted(name for name in names if not _PART.fullmatch(name)):
            raise ValueError(f"it holds {listed(others)}, which are no predictions: give those a folder of their own")
        return names

    def _each(self, action: Callable[[Any], object], items: Sequence[Any]) -> None:
        map_on_threads("muster-model", _REQUESTS_AT_ONCE, action, items)
