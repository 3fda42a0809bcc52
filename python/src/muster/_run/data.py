"""Pickles whose large parts are stored once, by their contents, and cached by each worker."""

from __future__ import annotations

import hashlib
import io
import pickle
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from typing import Any, Callable

import cloudpickle

from .._client import Client
from .._errors import DidNotHappenError, Status
from .board import patiently, quota_of, without_deadline

#: Shorter data travels inside its call or result.
LARGE_BYTES = 256 << 10
_PART_BYTES = 2 << 20
_PARTS_AT_ONCE = 4
_CACHED_BYTES = 1 << 30
SMALLEST_QUOTA_BYTES = 1 << 20

_reading: ContextVar[Store] = ContextVar("the store whose pickle is being loaded")


class Shared:
    """Stands for a value in a call's arguments, at any depth. The function gets the value, with read-only arrays."""

    def __init__(self, pickled: list[Any]) -> None:
        self.pickled = pickled

    def __reduce__(self) -> tuple[Any, ...]:
        return _load_shared, (self.pickled,)


def _load_shared(pickled: list[Any]) -> Any:
    store = _reading.get(None)
    return Shared(pickled) if store is None else store.load(pickled, shared=True)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    stand_in: Callable[[Any], Shared | None] | None = None

    def reducer_override(self, value: Any) -> Any:
        shared = self.stand_in(value) if self.stand_in else None
        return super().reducer_override(value) if shared is None else shared.__reduce__()


class Store:
    """A pickle is a list of its stream and its buffers. Each is bytes, or else `[name, size, url]`."""

    def __init__(self, client: Client, url: str | None = None) -> None:
        self._client = without_deadline(client)
        self._url = url
        #: For each name, its size, its URL and whether all of it has been written.
        self._index = self._client.map("run/data")
        self._cache: dict[str, memoryview] = {}
        self._cache_lock = threading.Lock()

    def dump(self, value: Any, owner: str = "", stand_in: Callable[[Any], Shared | None] | None = None) -> list[Any]:
        """Data that has an owner is not shared with equal data, and so can be freed."""
        stream, buffers = io.BytesIO(), []

        def keeps_inside(buffer: pickle.PickleBuffer) -> bool:
            # Each buffer that is stored apart takes calls of its own, which sharing alone repays.
            if buffer.raw().nbytes < (_PART_BYTES if owner else LARGE_BYTES):
                return True
            buffers.append(buffer.raw())
            return False

        pickler = _Pickler(stream, protocol=5, buffer_callback=keeps_inside)
        pickler.stand_in = stand_in
        pickler.dump(value)
        parts = [stream.getbuffer(), *buffers]
        self._require_within_quota(sum(data.nbytes for data in parts))
        return [self._write(data, owner) for data in parts]

    def load(self, pickled: list[Any], shared: bool = False) -> Any:
        read = self._read_cached if shared else self._read
        stream, *buffers = [part if isinstance(part, bytes) else read(*part) for part in pickled]
        outer = _reading.set(self)
        try:
            return pickle.loads(stream, buffers=buffers)
        finally:
            _reading.reset(outer)

    def free(self, pickled: list[Any]) -> None:
        for part in pickled:
            if not isinstance(part, bytes):
                self._delete(*part)

    def clear(self) -> None:
        while entries := self._index.page(None, 1000)[0]:
            for name, (size, url, _) in entries.items():
                self._delete(name, size, url)

    def _require_within_quota(self, size: int) -> None:
        if not self._url and size > SMALLEST_QUOTA_BYTES and size > (quota := quota_of(self._client)):
            raise DidNotHappenError(
                Status.FULL,
                f"{size} bytes can never fit in the namespace's quota of {quota}: raise that, or give the run storage=",
            )

    def _write(self, data: memoryview, owner: str) -> bytes | list[Any]:
        size = data.nbytes
        if size < LARGE_BYTES:
            return bytes(data)
        name = hashlib.sha256(data).hexdigest()[:32] + owner
        # Listed first, so that what a killed writer leaves is cleared too.
        _, url, is_whole = patiently(self._index.put_if_absent, name, [size, self._url, False]) or (0, self._url, False)
        if not is_whole:
            if url:
                _write_file(f"{url}/{name}", data)
            else:
                self._for_parts(name, size, lambda part, span: patiently(part.set, bytes(data[span])))
            patiently(self._index.set, name, [size, url, True])
        return [name, size, url]

    def _read(self, name: str, size: int, url: str | None) -> memoryview:
        data = memoryview(bytearray(size))

        def fetch(part: Any, span: slice) -> int:
            found = patiently(part.get) or b""
            data[span][: len(found)] = found
            return len(found)

        if url:
            files, path = _locate(f"{url}/{name}")
            with files.open(path, "rb") as file:
                filled = file.readinto(data)
        else:
            filled = sum(self._for_parts(name, size, fetch))
        if filled < size:
            raise EOFError(f"the run's data {name} has only {filled} of its {size} bytes in {url or 'the cluster'}")
        return data

    def _read_cached(self, name: str, size: int, url: str | None) -> memoryview:
        with self._cache_lock:
            data = self._cache.pop(name, None)
            if data is None:
                while self._cache and sum(map(len, self._cache.values())) > _CACHED_BYTES:
                    del self._cache[next(iter(self._cache))]
                data = self._read(name, size, url).toreadonly()
            self._cache[name] = data
            return data

    def _delete(self, name: str, size: int, url: str | None) -> None:
        patiently(self._mark_as_broken, name, size, url)
        if url:
            files, path = _locate(f"{url}/{name}")
            if files.exists(path):
                files.rm_file(path)
        else:
            for start in range(0, size, _PART_BYTES):
                patiently(self._part(name, start).delete)
        patiently(self._index.remove, name)

    def _mark_as_broken(self, name: str, size: int, url: str | None) -> None:
        try:
            self._index.set(name, [size, url, False])
        except DidNotHappenError as error:
            if error.status is not Status.FULL:
                raise
            self._index.remove(name)  # What makes room must not wait for room.

    def _for_parts(self, name: str, size: int, action: Callable[[Any, slice], Any]) -> list[Any]:
        def on_part(start: int) -> Any:
            return action(self._part(name, start), slice(start, start + _PART_BYTES))

        pool = ThreadPoolExecutor(_PARTS_AT_ONCE)
        try:
            return list(pool.map(on_part, range(0, size, _PART_BYTES)))
        finally:  # An interrupt must not wait for a cluster that is away.
            pool.shutdown(wait=False, cancel_futures=True)

    def _part(self, name: str, start: int) -> Any:
        return self._client.value(f"run/data/{name}/{start // _PART_BYTES}")


def size_of(pickled: list[Any]) -> int:
    return sum(len(part) if isinstance(part, bytes) else part[1] for part in pickled)


def _locate(url: str) -> Any:
    import fsspec

    return fsspec.url_to_fs(url)


def _write_file(url: str, data: memoryview) -> None:
    """It appears whole or not at all, since another writer's copy may already have readers."""
    files, path = _locate(url)
    files.makedirs(path.rpartition("/")[0], exist_ok=True)
    draft = f"{path}.{uuid.uuid4().hex}"
    with files.open(draft, "wb") as file:
        file.write(data)
    files.mv(draft, path)
