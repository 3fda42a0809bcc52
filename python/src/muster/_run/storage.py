"""The files under `storage=`. A run's folder is written as the user's URL, a slash, and the folder's own name."""

from __future__ import annotations

import hashlib
import inspect
import os
from contextlib import suppress
from functools import cache
from typing import Any

from .._client import Client
from .._namespaces import Namespace

_MOST_ATTEMPTS = 1000


def mark_of(client: Client) -> str:
    """The name of each of a run's folders has it. A restored copy has another, in any cluster."""
    settings = client._session.driver().engine.settings
    cluster_id = settings.cluster_id or client.cluster_id
    namespace = Namespace(cluster_id or "", settings.namespace_name or "", settings.namespace or 0)
    return hashlib.sha256(namespace.token.encode()).hexdigest()[:16]


def is_own(folder: str, client: Client) -> bool:
    """A restored copy's objects still name the original's folders, which it may read but never change."""
    return mark_of(client) in folder.rpartition("/")[2].split("-")


def require_own(folder: str, client: Client) -> None:
    if not is_own(folder, client):
        raise PermissionError(f"{folder.rpartition('/')[2]} is the folder of the run that this one was restored from")


def folder_in(url: str, client: Client) -> str:
    """Only a local path is rewritten, since fsspec's paths leave out the host, the options and the rest of a chain."""
    import fsspec

    files, path = fsspec.url_to_fs(url)
    return f"{path if _is_local(files) else url}/muster-{mark_of(client)}"


def write(folder: str, name: str, data: memoryview) -> None:
    files, path = _locate(folder)
    if not _has_buckets(files):
        files.makedirs(path, exist_ok=True)
    with files.open(f"{path}/{name}", "wb") as file:
        file.write(data)
    if _is_local(files):
        for changed in (f"{path}/{name}", path, os.path.dirname(path)):
            _sync(changed)


def read(folder: str, name: str, start: int | None = None, end: int | None = None) -> bytes:
    files, path = _locate(folder)
    return bytes(files.cat_file(f"{path}/{name}", start=start, end=end, **_for_one_request(files.__class__)))


def read_into(data: memoryview, folder: str, name: str) -> None:
    files, path = _locate(folder)
    with files.open(f"{path}/{name}", "rb") as file:
        file.readinto(data)


def copy(folder: str, other_folder: str, name: str) -> None:
    """Within one storage, which may do it by itself."""
    (files, path), (_, other_path) = _locate(folder), _locate(other_folder)
    if not _has_buckets(files):
        files.makedirs(other_path, exist_ok=True)
    files.cp_file(f"{path}/{name}", f"{other_path}/{name}")


def delete(folder: str, name: str) -> None:
    files, path = _locate(folder)
    with suppress(FileNotFoundError):  # The driver may be deleting the whole folder.
        if _has_buckets(files) or files.exists(f"{path}/{name}"):
            files.rm_file(f"{path}/{name}")


def delete_folder(folder: str) -> None:
    """A worker may still be deleting its own files there, and each that vanishes ends an attempt."""
    for _ in range(_MOST_ATTEMPTS):
        files, path = _locate(folder)
        with suppress(FileNotFoundError):
            if files.exists(path):
                files.rm(path, recursive=True)
            return


def _locate(folder: str) -> tuple[Any, str]:
    import fsspec

    url, _, name = folder.rpartition("/")
    files, path = fsspec.url_to_fs(url)
    files.invalidate_cache()  # Other processes write there too.
    return files, f"{path.rstrip('/')}/{name}" if path else name


@cache
def _for_one_request(kind: type) -> dict[str, int]:
    """Otherwise s3fs first asks for each file's size, to see whether to fetch it in pieces side by side."""
    fetch = getattr(kind, "_cat_file", None)
    return {"max_concurrency": 1} if fetch and "max_concurrency" in inspect.signature(fetch).parameters else {}


def _has_buckets(files: Any) -> bool:
    """Such a store needs no folders, and would make the bucket instead. Its driver splits that off each path."""
    while "fs" in vars(files):  # A link of a chain.
        files = files.fs
    return hasattr(files, "split_path")


def _is_local(files: Any) -> bool:
    import fsspec

    return type(files) is fsspec.get_filesystem_class("file")


def _sync(path: str) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
