"""The contents of a file that may be compressed. Its first bytes say how, whatever its name."""

from __future__ import annotations

import bz2
import gzip
import lzma
import re
import zipfile
from collections.abc import Iterator
from functools import partial
from typing import Any, Callable

import pyarrow

BLOCK_BYTES = 1 << 20
#: Each stream's end copies the rest of its block.
_PACKED_BLOCK_BYTES = 1 << 13


def blocks_in(file: Any) -> Iterator[bytes]:
    start = file.read(16)
    file.seek(0)
    if re.match(rb"BZh[1-9](1AY&SY|\x17rE8P)", start):
        return _streams_in(file, bz2.BZ2Decompressor)
    if start.startswith((b"\xfd7zXZ\0", b"]\0\0")):
        return _streams_in(file, lzma.LZMADecompressor)
    if start.startswith(b"\x1f\x8b"):
        file = gzip.GzipFile(fileobj=file)
    elif start.startswith(b"\x28\xb5\x2f\xfd"):  # fsspec's reader ends quietly at a cut.
        file = pyarrow.CompressedInputStream(file, "zstd")
    elif start.startswith(b"\x04\x22\x4d\x18"):
        file = pyarrow.CompressedInputStream(file, "lz4")
    elif start.startswith((b"PK\3\4", b"PK\5\6")):
        archive = zipfile.ZipFile(file)
        file = archive.open(_sole_file_of(archive))
    return iter(partial(file.read, BLOCK_BYTES), b"")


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
