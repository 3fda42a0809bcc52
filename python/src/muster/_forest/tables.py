"""A shard's URL, and the whole table that is there."""

from __future__ import annotations

import bz2
import io
import lzma
import re
import tempfile
import zipfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any, Callable
from urllib.parse import unquote, urlsplit

import fsspec
import pyarrow
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet
from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem

from .indexes import is_index
from .labels import number_in

#: The metadata of a column of text that may stand for numbers.
UNDECLARED = {b"muster": b"undeclared"}
_DECOMPRESSORS: dict[str | None, Callable[[], Any]] = {
    "bz2": bz2.BZ2Decompressor,
    "xz": lzma.LZMADecompressor,
    "lzma": lzma.LZMADecompressor,
}
#: Each stream's end copies the rest of its block.
_PACKED_BLOCK_BYTES = 1 << 13
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def partitions_among(urls: Sequence[str], special: Sequence[str]) -> tuple[tuple[str, ...], list[str]]:
    """The columns that Hive's folders, such as `year=2024`, add to the shards, and those that cannot be features.

    A folder that all shards share tells no rows apart, and may lie above the table.
    """
    folders = list(map(_partitions_of, urls))
    added, unusable = [], []
    for name in dict.fromkeys(name for own in folders for name in own):
        values = {own.get(name) for own in folders}
        are_numbers = all(value is not None and (not value or number_in(value) is not None) for value in values)
        if name in special or (len(values) > 1 and are_numbers):
            added.append(name)
        elif len(values) > 1:
            unusable.append(name)
    return tuple(added), unusable


def read_table(url: str, special: Sequence[str], text: str | None, partitions: Sequence[str]) -> Any:
    """The special columns are kept even if they are an index. The one named `text` gets no type by guessing."""
    name = _paths_in(url)[0].lower()
    if re.search(r"\.(tgz|tar(\.(gz|bz2|xz|zst))?)$", name):
        raise ValueError("it is a tar archive: list each of its files as tar://NAME::URL")
    with _opened(url, "zstd" if name.endswith(".zst") else fsspec.utils.infer_compression(name)) as file:
        if name.endswith((".parquet", ".parq", ".pq")):
            table = pyarrow.parquet.read_table(file, partitioning=None, page_checksum_verification=True)
        else:
            table = _read_csv(file, special[0], text)
    index = (table.schema.pandas_metadata or {}).get("index_columns", [])
    names = enumerate(table.column_names)
    table = table.select([k for k, name in names if name in special or not (name in index or is_index(name))])
    for name, value in _partitions_of(url).items():
        if name in partitions and name not in table.column_names:
            number = None if name == text else number_in(value)
            cells = pyarrow.repeat(value if number is None else float(number), table.num_rows)
            table = table.append_column(pyarrow.field(name, cells.type, metadata=UNDECLARED), cells)
    return table


def _paths_in(url: str) -> list[str]:
    """The file's and then its archives', in a chain such as `simplecache::zip://0.csv::https://lab/all.zip?v=2`."""
    *chain, last = url.split("::")
    return [
        unquote(urlsplit(link).path) if link.startswith(("http://", "https://")) else link.split("://", 1)[-1]
        for link in [*(link for link in chain if link.partition("://")[2]), last]
    ]


def _partitions_of(url: str) -> dict[str, str]:
    folders = (folder.partition("=") for path in reversed(_paths_in(url)) for folder in path.split("/")[:-1])
    return {
        unquote(name): "" if value == _NULL_PARTITION else unquote(value)
        for name, _, value in folders
        if name and value
    }


@contextmanager
def _opened_afresh(url: str) -> Iterator[Any]:
    """Past whatever is remembered of the file: a cache of blocks is left out, and any other starts empty."""
    *chain, last = url.split("::")
    options: dict[str, dict[str, Any]] = {}
    with ExitStack() as stack:
        for link in [*chain, last]:
            protocol = link.partition("://")[0] if link in chain else fsspec.core.split_protocol(link)[0] or "file"
            kind = fsspec.get_filesystem_class(protocol)
            if issubclass(kind, CachingFileSystem):
                # One that copies whole files may be there for a server that does not allow reads of parts.
                if not issubclass(kind, WholeFileCacheFileSystem) and link.removesuffix("://") == protocol:
                    chain.remove(link)
                    continue
                empty = stack.enter_context(tempfile.TemporaryDirectory(prefix="muster-"))
                options[protocol] = {"skip_instance_cache": True, "cache_storage": empty}
            elif link in chain:
                options[protocol] = {"skip_instance_cache": True}
        # The last file system is kept for its connections and credentials, but its listings have old lengths.
        source, _ = fsspec.url_to_fs(last)
        source.invalidate_cache()
        source.dircache.clear()
        system, path = fsspec.url_to_fs("::".join([*chain, last]), **options)
        yield stack.enter_context(system.open(path, "rb"))


@contextmanager
def _opened(url: str, compression: str | None) -> Iterator[Any]:
    with _opened_afresh(url) as file:
        if compression == "zip":
            with zipfile.ZipFile(file) as archive, archive.open(_sole_file_of(archive)) as member:
                yield member
        elif compression == "zstd":  # fsspec's reader ends quietly at a cut.
            yield pyarrow.CompressedInputStream(file, compression)
        elif compression in _DECOMPRESSORS:
            whole = io.BytesIO(file.read())  # A server may not allow reads of parts.
            yield io.BytesIO(b"".join(_streams_in(whole, _DECOMPRESSORS[compression])))
        else:
            yield fsspec.compression.compr[compression](file, mode="rb")


def _sole_file_of(archive: zipfile.ZipFile) -> str:
    """fsspec would take its first entry, whatever else it holds."""
    names = [name for name in archive.namelist() if not name.endswith("/") and not name.startswith("__MACOSX/")]
    if len(names) != 1:
        raise ValueError(f"it holds {len(names)} files, such as {names[:3]}: list each as zip://NAME::URL")
    return names[0]


def _streams_in(file: Any, decompressor: Callable[[], Any]) -> Iterator[bytes]:
    """Python's own readers take a spoiled later stream for the file's end. PyArrow's refuses an empty one."""
    stream, rest = decompressor(), b""
    while packed := rest or file.read(_PACKED_BLOCK_BYTES):
        rest = b""
        if stream.eof:
            if not (packed := packed.lstrip(b"\0")):  # Padding may follow a stream.
                continue
            stream = decompressor()
        yield stream.decompress(packed)
        rest = stream.unused_data
    if not stream.eof:
        raise ValueError("it has been cut short")


def _read_csv(file: Any, label: str, text: str | None) -> Any:
    file = io.BufferedReader(file, 1 << 16)
    header = re.split("[\r\n]", file.peek().decode("utf-8-sig", "replace").lstrip("\r\n"), maxsplit=1)[0]
    separator = max(",;\t", key=lambda each: (label in header.replace('"', "").split(each), header.count(each)))
    block_bytes = max(1 << 20, len(header) << 10)  # A block must hold a row, however wide the table.
    try:
        table = pyarrow.csv.read_csv(
            file,
            read_options=pyarrow.csv.ReadOptions(block_size=block_bytes),
            # If it expects no line breaks in cells, PyArrow silently drops the rest of a block after an open quote.
            parse_options=pyarrow.csv.ParseOptions(delimiter=separator, newlines_in_values=True),
            convert_options=pyarrow.csv.ConvertOptions(column_types={} if text is None else {text: pyarrow.string()}),
        )
    except pyarrow.ArrowInvalid as error:
        if "straddl" in str(error):
            raise ValueError(f"it has a quote that is not closed, or a row of over {block_bytes:,} bytes") from None
        raise
    for name, column in zip(table.column_names, table.columns):
        if column.type in (pyarrow.string(), pyarrow.binary()):
            holds_rows = pyarrow.compute.match_substring_regex(column, f"[\r\n].*{separator}|{separator}.*[\r\n]")
            if (row := pyarrow.compute.index(holds_rows, True).as_py()) >= 0:
                raise ValueError(f"column {name!r} has a quote in row {row + 1} that is not closed on its line")
    fields = [field.with_metadata(UNDECLARED) for field in table.schema]
    return pyarrow.table(table.columns, schema=pyarrow.schema(fields))
