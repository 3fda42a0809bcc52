"""The large parts of pickles, in the cluster or in files. Each has one owner, so freeing it harms nobody else."""

from __future__ import annotations

import logging
import math
import threading
from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any, Callable

from .._client import Client
from .._storage import LostError
from .._storage.places import MOST_BYTES_AT_ONCE
from . import storage
from .board import Board, capacity_of, last_of_generation, patiently, persistently, quota_of, without_deadline
from .limits import never_fitting
from .pickling import Parts, digest_of
from .threads import map_on_threads

_PART_BYTES = 2 << 20
_PARTS_AT_ONCE = 8
#: The first may have been damaged on its way.
_MOST_READINGS = 2
#: After so many in a row, a folder is left for the next sweep.
_MOST_FAILED_DELETES = 3
_SMALLEST_QUOTA_BYTES = 1 << 20
_SMALLEST_CLUSTER_BYTES = 16 << 20


class Store:
    """A driver's arguments and shared values, or with `attempt` the result of one attempt at one of its calls."""

    def __init__(self, board: Board, folder: str | None, driver: int, attempt: str = "") -> None:
        self.folder = folder
        self._board, self._is_proven = board, bool(attempt)
        self._suffix = f"-{driver}{attempt and '-'}{attempt}"
        self._last_reader = last_of_generation(driver) if attempt else driver

    def require_fitting(self, data: Mapping[str, memoryview]) -> None:
        size, client = 0 if self.folder else sum(map(len, data.values())), self._board.client
        quota = quota_of(client) if size > _SMALLEST_QUOTA_BYTES else math.inf
        if error := never_fitting(size, quota, capacity_of(client) if size > _SMALLEST_CLUSTER_BYTES else math.inf):
            raise error

    def write(self, digest: str, data: memoryview) -> None:
        """Writes all or nothing. Writers that waited for room with a part written could wait for each other."""
        name = digest + self._suffix
        if self.folder:
            storage.require_own(self.folder, self._board.client)
        # Listed first, so that what a killed writer leaves is cleared too.
        persistently(self._board.data.set, name, [len(data), self.folder, self._last_reader])
        try:
            if self.folder:
                storage.write(self.folder, name, data, "full" if self._is_proven else "until refused")
                self._is_proven = True
            else:
                self._for_parts(name, len(data), lambda part, span: persistently(part.set, bytes(data[span])))
        except Exception as error:
            self.delete(digest, len(data))
            self._board.count_if_refusal(error)
            raise

    def read(self, digest: str, size: int) -> memoryview:
        name, data = digest + self._suffix, memoryview(bytearray(size))

        def fetch(part: Any, span: slice) -> None:
            found = patiently(part.get) or b""
            data[span][: len(found)] = found

        for _ in range(_MOST_READINGS):
            if self.folder:
                with suppress(FileNotFoundError):
                    (storage.place_of(self.folder) / name).read_into(data)
            else:
                self._for_parts(name, size, fetch)
            if digest_of(data) == digest:
                return data
        raise LostError(f"the run's data {name} is missing or damaged in the {'storage' if self.folder else 'cluster'}")

    def delete(self, digest: str, size: int) -> None:
        _delete(self._board, digest + self._suffix, size, self.folder)

    def free(self, pickled: Parts) -> None:
        for part in pickled:
            if not isinstance(part, bytes):
                self.delete(*part)

    def _for_parts(self, name: str, size: int, action: Callable[[Any, slice], object]) -> None:
        def on_part(start: int) -> None:
            action(self._board.part(name, start // _PART_BYTES), slice(start, start + _PART_BYTES))

        map_on_threads("muster-data", _PARTS_AT_ONCE, on_part, range(0, size, _PART_BYTES))


def clear_before(board: Board, driver: int) -> None:
    """Deletes the data that neither this driver nor a later one can need. What cannot be deleted stays listed."""
    _delete_all(board, (entry for entry in _listed(board) if entry[1][2] < driver))
    for job, (last_reader, folder, maps) in patiently(board.leftovers.all).items():
        if last_reader < driver:
            for name in maps:
                patiently(without_deadline(board.client).map(name).delete)
            if not folder or delete_own(board.client, folder):
                patiently(board.leftovers.remove, job)


def clear_results_but(board: Board, driver: int, kept_attempts: Container[str]) -> None:
    """Deletes the data of earlier drivers' other results, such as those whose workers died before they reported."""

    def is_unwanted(name: str) -> bool:
        _, writer, attempt = [*name.split("-"), "", ""][:3]
        return bool(attempt) and attempt not in kept_attempts and int(writer) < driver

    _delete_all(board, (entry for entry in _listed(board) if is_unwanted(entry[0])))


def _listed(board: Board) -> Iterator[tuple[str, Any]]:
    after = None
    while entries := patiently(board.data.page, after, 1000)[0]:
        yield from entries.items()
        after = list(entries)[-1]


def delete_own(client: Client, folder: str, name: str | None = None, size: int = 0) -> bool:
    """Deletes a folder or one of its files, unless it is another run's. Says whether nothing is left to do."""
    if not storage.is_own(folder, client) or "/" in (name or ""):
        return True
    try:
        if name is None:
            storage.place_of(folder, "until refused").remove_folder()
        else:  # Calls wait for this, and closing the run tries again.
            (file := storage.place_of(folder, "hasty") / name).remove()
            if size > MOST_BYTES_AT_ONCE:
                file.abort_uploads()
    except Exception as error:  # An earlier driver's storage may be out of reach for good.
        called = name or folder.rpartition("/")[2]
        logging.getLogger("muster").warning("The run's %s cannot be deleted: %r", called, error)
        return False
    return True


def _delete_all(board: Board, entries: Iterable[tuple[str, Any]]) -> None:
    failures = Counter[str]()
    for name, (size, folder, _) in entries:
        if failures[folder] < _MOST_FAILED_DELETES:
            failures[folder] = 0 if _delete(board, name, size, folder) else failures[folder] + 1


def _delete(board: Board, name: str, size: int, folder: str | None) -> bool:
    if folder and not delete_own(board.client, folder, name, size):
        return False
    for start in range(0, 0 if folder else size, _PART_BYTES):
        patiently(board.part(name, start // _PART_BYTES).delete)
    patiently(board.data.remove, name)
    return True


class _Input:
    def __init__(self) -> None:
        self.holders = 0
        #: 0 until its writing begins.
        self.size = 0
        self.is_whole = False
        self.changing = threading.Lock()


class Inputs:
    """Stores equal data once, for as long as any of a driver's calls or shared values holds it."""

    def __init__(self, store: Store) -> None:
        self.store = store
        self.stored_bytes = 0
        self._held: dict[str, _Input] = {}
        self._lock = threading.Lock()

    def hold(self, digests: Iterable[str]) -> None:
        with self._lock:
            for digest in digests:
                self._held.setdefault(digest, _Input()).holders += 1

    def write(self, held: Mapping[str, memoryview]) -> None:
        for digest, data in held.items():
            entry = self._held[digest]
            with entry.changing:
                if not entry.is_whole:
                    self._resize(entry, len(data))
                    patiently(self.store.write, digest, data)
                    entry.is_whole = True

    def release(self, digests: Iterable[str]) -> None:
        for digest in digests:
            with self._lock:
                entry = self._held[digest]
                entry.holders -= 1
                if entry.holders:
                    continue
            with entry.changing:
                if entry.size and not entry.holders:
                    entry.is_whole = False
                    self.store.delete(digest, entry.size)
                    self._resize(entry, 0)
                with self._lock:
                    if not entry.holders and not entry.size and self._held.get(digest) is entry:
                        del self._held[digest]

    def _resize(self, entry: _Input, size: int) -> None:
        with self._lock:
            self.stored_bytes += size - entry.size
            entry.size = size
