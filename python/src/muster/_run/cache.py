"""A worker's cache of shared data. Compiled code may ignore that an array is read-only, so each call gets a copy."""

from __future__ import annotations

import mmap
import os
import tempfile
import weakref

from .pickling import Read

_CACHED_BYTES = 1 << 30
#: A mapping takes a descriptor, so less is simply copied.
_MAPPED_BYTES = 16 << 20


class _Copied:
    def __init__(self, data: memoryview) -> None:
        self._data = data

    def copy(self) -> memoryview:
        return memoryview(bytearray(self._data))


class _Mapped:
    """The system copies only the pages that a call writes to."""

    def __init__(self, data: memoryview) -> None:
        in_memory = getattr(os, "memfd_create", None)  # Even some of Python's builds for Linux lack it.
        with open(in_memory("muster"), "w+b") if in_memory else tempfile.TemporaryFile() as file:
            file.write(data)
            self._descriptor = os.dup(file.fileno())
        weakref.finalize(self, os.close, self._descriptor)

    def copy(self) -> memoryview:
        return memoryview(mmap.mmap(self._descriptor, 0, access=mmap.ACCESS_COPY))


class Cache:
    def __init__(self) -> None:
        #: By digest and size, with the latest last.
        self._kept: dict[tuple[str, int], _Copied | _Mapped] = {}
        #: What the present call has read. A value may have many parts, which must not push each other out.
        self._in_use: set[tuple[str, int]] = set()

    def begin_call(self) -> None:
        self._in_use.clear()

    def clear(self) -> None:
        self._kept.clear()

    def read(self, fetch: Read, digest: str, size: int) -> memoryview:
        kept = self._kept.pop((digest, size), None)
        if kept is None:
            while sum(key[1] for key in self._kept if key not in self._in_use) > _CACHED_BYTES:
                del self._kept[next(iter(self._kept))]
            data = fetch(digest, size)
            try:
                kept = _Copied(data) if size < _MAPPED_BYTES else _Mapped(data)
            except OSError:  # The temporary folder is full.
                kept = _Copied(data)
        self._kept[digest, size] = kept
        self._in_use.add((digest, size))
        return kept.copy()
