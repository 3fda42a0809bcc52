"""Where a forest's large values wait between processes: in a local run's folder, or else with the run."""

from __future__ import annotations

import os
import pickle
import shutil
import tempfile
import time
import zlib
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, Callable, NamedTuple, TypeVar

from .._client import Client
from .._run.board import patiently
from .._run.serving import current_worker

T = TypeVar("T")

_PREFIX = "muster-forest-"
#: As long as a run is kept by default.
_ABANDONED_AFTER_SECONDS = 7 * 24 * 3600
_CHUNK_BYTES = 1 << 20
#: A smaller tree is its own receipt.
_LARGE_BYTES = 32 << 10


def new_folder() -> str:
    """Also removes those of forests that no driver has come back to."""
    for folder in Path(tempfile.gettempdir()).glob(f"{_PREFIX}*"):
        with suppress(OSError):
            if folder.stat().st_mtime < time.time() - _ABANDONED_AFTER_SECONDS:
                shutil.rmtree(folder)
    return tempfile.mkdtemp(prefix=_PREFIX)


def is_intact(folder: str) -> bool:
    """Its files are not synced, so they cannot be trusted once the machine has restarted."""
    return os.path.isdir(folder) and os.path.getmtime(folder) > time.time() - time.monotonic()


def parcel(folder: str | None, value: T) -> Callable[[], T]:
    """What gives the value back in any of the run's processes. Without a folder, it holds the value."""
    return partial(_itself, value) if folder is None else partial(_read, _write(folder, value))


def fetch(pickled: list[Any]) -> Any:
    """A value that the driver has shared. As an argument it would be fetched by every call, and stay in a cache."""
    return current_worker().attempts.fetch(pickled)


class Shelf(NamedTuple):
    """A forest's finished trees. Every attempt at a tree writes the same bytes, and its task commits the receipt."""

    name: str
    folder: str | None

    def put(self, client: Client, number: int, tree: object) -> bytes | str | int:
        if self.folder is not None:
            return _write(self.folder, tree)
        packed = zlib.compress(pickle.dumps(tree), level=1)
        if len(packed) < _LARGE_BYTES:
            return packed
        starts = range(0, len(packed), _CHUNK_BYTES)
        for chunk, start in enumerate(starts):
            patiently(self._chunks(client, number).set, str(chunk), packed[start : start + _CHUNK_BYTES])
        return len(starts)

    def get(self, client: Client, number: int, receipt: bytes | str | int) -> Any:
        if isinstance(receipt, str):
            return _read(receipt)
        if isinstance(receipt, int):
            receipt = b"".join(patiently(self._chunks(client, number).get, str(chunk)) for chunk in range(receipt))
        return pickle.loads(zlib.decompress(receipt))

    def free(self, client: Client, number: int) -> None:
        """Once the forest has ended. A folder goes whole."""
        if self.folder is None:
            patiently(self._chunks(client, number).delete)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)

    def _chunks(self, client: Client, number: int) -> Any:
        return client.map(f"{self.name}/trees/{number}")


def _write(folder: str, value: object) -> str:
    if not os.path.isdir(folder):
        raise FileNotFoundError(f"the forest's folder {folder} is gone, or this worker is on another machine")
    with tempfile.NamedTemporaryFile(dir=folder, delete=False) as file:
        pickle.dump(value, file, pickle.HIGHEST_PROTOCOL)
    return file.name


def _read(path: str) -> Any:
    with open(path, "rb") as file:
        return pickle.load(file)


def _itself(value: T) -> T:
    return value
