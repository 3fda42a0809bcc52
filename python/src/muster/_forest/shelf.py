"""Where a forest's large values wait between processes: in memory, a folder, the run's storage or the cluster.

Each write gets a new name, which counts only once a task has committed it. So no reader meets half an object.
A value's digest travels with its name, through the cluster, so nobody who can only change files passes the check.
"""

from __future__ import annotations

import os
import pickle
import shutil
import tempfile
import time
import uuid
import zlib
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

from .._client import Client
from .._run import storage
from .._run.board import patiently
from .._run.pickling import digest_of, digest_of_joined
from .._run.threads import Threads, map_on_threads, settle
from .._storage import LostError as LostError
from . import plain

#: What stands for a value on a shelf. Between processes it is `NAME:DIGEST`, or a small value's own bytes.
Parcel = Any

_PREFIX = "muster-forest-"
#: As long as a run is kept by default.
_ABANDONED_AFTER_SECONDS = 7 * 24 * 3600
_LARGE_BYTES = 32 << 10
#: Together a small part of a driver's memory.
_COPIES_AT_ONCE, _CHECKED_BYTES_AT_ONCE = 32, 4 << 20
#: The cluster keeps chunks in several maps, so that several groups share them.
_CHUNK_BYTES, _MAPS = 1 << 20, 8
_MARKER = "marker"
#: The first may have been damaged on its way.
MOST_READINGS = 2


class Shelf:
    """This one keeps values as they are, for one process."""

    #: How many of its reads or writes are worth making side by side.
    requests_at_once = 1

    def put(self, value: object, apart: bool = False) -> Parcel:
        """Of plain data. `apart` keeps even a small value out of its parcel, for when there are very many."""
        return value

    def get(self, parcel: Parcel) -> Any:
        return parcel

    def put_terms(self, terms: object) -> Parcel:
        """They may name code, so only a worker may get them."""
        return terms

    def get_terms(self, parcel: Parcel) -> Any:
        return parcel

    def get_all(self, parcels: Sequence[Parcel]) -> Iterator[Any]:
        return map(self.get, parcels)


class SharedShelf(Shelf):
    requests_at_once = 6

    def put(self, value: object, apart: bool = False) -> Parcel:
        return self._parcel_of(plain.dumps(value), apart)

    def get(self, parcel: Parcel) -> Any:
        return plain.loads(parcel if isinstance(parcel, bytes) else self.checked(parcel))

    def put_terms(self, terms: object) -> Parcel:
        return self._parcel_of(pickle.dumps(terms, pickle.HIGHEST_PROTOCOL), apart=False)

    def get_terms(self, parcel: Parcel) -> Any:
        return pickle.loads(parcel if isinstance(parcel, bytes) else self.checked(parcel))

    def _parcel_of(self, data: bytes, apart: bool) -> Parcel:
        return data if len(data) < _LARGE_BYTES and not apart else f"{self.write(data)}:{digest_of(data)}"

    def checked(self, parcel: str) -> bytes:
        name, _, digest = parcel.partition(":")
        for _attempt in range(MOST_READINGS):
            if digest_of(data := self.read(name)) == digest:
                return data
        raise LostError(f"the forest's file {name} is damaged")

    def free(self, parcel: str) -> None:
        """Or a name that `write` has given."""
        self.delete(parcel.partition(":")[0])

    def get_all(self, parcels: Sequence[Parcel]) -> Iterator[Any]:
        """A few reads run ahead of the caller."""
        threads, ahead = Threads("muster-forest", self.requests_at_once), deque["Future[Any]"]()
        for parcel in parcels:
            ahead.append(Future())
            if isinstance(parcel, bytes):
                settle(ahead[-1], self.get, parcel)
            else:
                threads.run(settle, ahead[-1], self.get, parcel)
            if len(ahead) == self.requests_at_once:
                yield ahead.popleft().result()
        while ahead:
            yield ahead.popleft().result()

    def write(self, data: bytes | memoryview) -> str:
        """Gives a name. Whoever reads by that must check the bytes against digests of its own."""
        raise NotImplementedError

    def read(self, name: str, start: int = 0, end: int | None = None) -> bytes:
        raise NotImplementedError

    def delete(self, name: str) -> None:
        raise NotImplementedError

    def prepare(self) -> None:
        """Once, before its first use."""

    def is_intact(self) -> bool:
        return True

    def clear(self) -> None:
        raise NotImplementedError


class FolderShelf(SharedShelf):
    """A temporary folder of this machine."""

    requests_at_once = 1

    def __init__(self, folder: str) -> None:
        self._folder = folder

    def write(self, data: bytes | memoryview) -> str:
        with self._lost_if_missing(), tempfile.NamedTemporaryFile(dir=self._folder, delete=False) as file:
            file.write(data)
        return os.path.basename(file.name)

    def read(self, name: str, start: int = 0, end: int | None = None) -> bytes:
        with self._lost_if_missing(), Path(self._folder, name).open("rb") as file:
            file.seek(start)
            return file.read(-1 if end is None else end - start)

    def delete(self, name: str) -> None:
        Path(self._folder, name).unlink(missing_ok=True)

    def get_all(self, parcels: Sequence[Parcel]) -> Iterator[Any]:
        return map(self.get, parcels)

    def is_intact(self) -> bool:
        """Its files are not synced, so they cannot be trusted once the machine has restarted."""
        return os.path.isdir(self._folder) and os.path.getmtime(self._folder) > time.time() - time.monotonic()

    def clear(self) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)

    @contextmanager
    def _lost_if_missing(self) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError:
            raise LostError(
                f"the forest's folder {self._folder} is gone, or this worker is on another machine"
            ) from None


class StorageShelf(SharedShelf):
    def __init__(self, folder: str) -> None:
        self.folder = folder

    def write(self, data: bytes | memoryview) -> str:
        storage.write(self.folder, name := f"{uuid.uuid4().hex}-{len(data)}", data)
        return name

    def read(self, name: str, start: int = 0, end: int | None = None) -> bytes:
        place = storage.place_of(self.folder) / name
        try:
            return place.read(int(name.partition("-")[2])) if end is None else place.read_range(start, end)
        except FileNotFoundError:
            raise LostError(f"the forest's file {name} is gone from storage, or this worker sees another") from None
        except OSError as error:
            if self._answers():
                raise LostError(f"the forest's file {name} cannot be read, though others can: {error}") from error
            raise

    def delete(self, name: str) -> None:
        with suppress(Exception):  # It then goes with the whole folder.
            (storage.place_of(self.folder, "hasty") / name).remove()

    def copied(self, parcels: Sequence[str]) -> StorageShelf:
        """A shelf that outlives this one. A lifecycle rule may delete the folders that begin with `muster-`."""
        url, _, own = self.folder.rpartition("/")
        kept = StorageShelf(f"{url}/model-of-{own}")
        here, there = storage.place_of(self.folder), storage.place_of(kept.folder)

        def copy(parcel: str) -> None:
            """Checks the copy, since this is the last moment at which the fit can make it again."""
            name, _, digest = parcel.partition(":")
            (here / name).copy_to(there / name)
            size, step = int(name.partition("-")[2]), _CHECKED_BYTES_AT_ONCE
            for _attempt in range(MOST_READINGS):
                pieces = (kept.read(name, start, min(size, start + step)) for start in range(0, size, step))
                if (there / name).details().get("size") == size and digest_of_joined(pieces) == digest:
                    return
            kept.delete(name)
            raise LostError(f"the forest's file {name} is damaged")

        try:
            map_on_threads("muster-forest", _COPIES_AT_ONCE, copy, parcels)
        except LostError:
            raise
        except FileNotFoundError as error:
            raise LostError(f"one of the forest's files is gone from storage: {error}") from None
        return kept

    def prepare(self) -> None:
        storage.write(self.folder, _MARKER, b"", "until refused")

    def is_intact(self) -> bool:
        return bool((storage.place_of(self.folder) / _MARKER).details())

    def clear(self) -> None:
        storage.place_of(self.folder, "hasty").remove_folder()

    def _answers(self) -> bool:
        with suppress(Exception):
            return (storage.place_of(self.folder, "hasty") / _MARKER).read(0) == b""
        return False


class ClusterShelf(SharedShelf):
    def __init__(self, client: Client, maps: Sequence[str]) -> None:
        self._maps = [client.map(name) for name in maps]

    def write(self, data: bytes | memoryview) -> str:
        starts = range(0, len(data), _CHUNK_BYTES)
        name = f"{uuid.uuid4().hex}-{len(starts)}"
        for chunk, start in enumerate(starts):
            key = f"{name}/{chunk}"
            patiently(self._map_of(key).set, key, bytes(data[start : start + _CHUNK_BYTES]))
        return name

    def read(self, name: str, start: int = 0, end: int | None = None) -> bytes:
        keys = self._keys_of(name)[start // _CHUNK_BYTES : end and -(-end // _CHUNK_BYTES)]
        chunks = [patiently(self._map_of(key).get, key) for key in keys]
        if None in chunks:
            raise LostError(f"the forest's data {name} is gone from the cluster")
        return b"".join(chunks)[start % _CHUNK_BYTES :][: end and end - start]

    def delete(self, name: str) -> None:
        for key in self._keys_of(name):
            patiently(self._map_of(key).remove, key)

    def clear(self) -> None:
        map_on_threads("muster-forest", _MAPS, lambda own: patiently(own.delete), self._maps)

    @staticmethod
    def _keys_of(name: str) -> list[str]:
        return [f"{name}/{chunk}" for chunk in range(int(name.partition("-")[2]))]

    def _map_of(self, key: str) -> Any:
        return self._maps[zlib.crc32(key.encode()) % len(self._maps)]


class Place(NamedTuple):
    """How any of a run's processes finds a forest's objects and its shelf."""

    #: What its objects' names begin with.
    name: str
    #: None for the cluster.
    folder: str | None
    is_temporary: bool

    @property
    def maps_of_shelf(self) -> list[str]:
        return [] if self.folder else [f"{self.name}/shelf/{number}" for number in range(_MAPS)]

    def shelf(self, client: Client) -> SharedShelf:
        if self.folder is None:
            return ClusterShelf(client, self.maps_of_shelf)
        storage.require_own(self.folder, client)
        return (FolderShelf if self.is_temporary else StorageShelf)(self.folder)


def new_folder(mark: str) -> str:
    """Also removes those of forests that no driver has come back to."""
    for folder in Path(tempfile.gettempdir()).glob(f"{_PREFIX}*"):
        with suppress(OSError):
            if folder.stat().st_mtime < time.time() - _ABANDONED_AFTER_SECONDS:
                shutil.rmtree(folder)
    return tempfile.mkdtemp(prefix=f"{_PREFIX}{mark}-")
