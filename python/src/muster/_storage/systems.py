"""fsspec's file systems, without their caches. No other module imports fsspec, and this one only when it is used."""

from __future__ import annotations

import inspect
import math
import re
import shutil
import tempfile
import threading
import time
import weakref
from contextlib import nullcontext
from functools import cache
from typing import Any

from .ftp import make_strict

#: A request is given up after so long, and after the time that the bytes under way would take at so slow a rate.
SILENT_SECONDS, _SLOWEST_BYTES_A_SECOND = 30.0, 128 << 10
#: Opening a connection takes some CPU, and many threads are refused at once.
_SHORTEST_LIFE_SECONDS = 1.0


class _Store:
    """What this process's requests to one asynchronous file system share. A bound on their bytes belongs here."""

    def __init__(self, model: Any) -> None:
        self._model, self._changing = model, threading.Lock()
        self.bytes_under_way, self.answered_at, self._opened_at = 0, -math.inf, -math.inf
        self.reopen()

    def reopen(self) -> None:
        """An instance of its own shares no listings with the user's, and looks for its credentials afresh."""
        from fsspec.asyn import sync_wrapper

        with self._changing:
            if time.monotonic() >= self._opened_at + _SHORTEST_LIFE_SECONDS:
                model = self._model
                files = type(model)(*model.storage_args, **{**model.storage_options, "skip_instance_cache": True})
                files.dircache.use_listings_cache = False
                if "s3" in files.protocol:  # botocore tries five times. Both together would outlast a silence for long.
                    files.retries = 1
                    # Its `find` takes a prefix only in the newest releases, and has no room for two entries of a name.
                    files.ls_by_prefix = sync_wrapper(files._lsdir, files)
                self.files, self._opened_at = files, time.monotonic()

    def ask(self, method: str, arguments: tuple[Any, ...], options: dict[str, Any], size: int | None) -> Any:
        request = getattr(self.files, method)
        with self._changing:
            self.bytes_under_way += size or 0
            seconds = SILENT_SECONDS + self.bytes_under_way / _SLOWEST_BYTES_A_SECOND
        if size is not None and inspect.iscoroutinefunction(getattr(request, "__wrapped__", None)):
            options = {**options, "timeout": seconds}
        try:
            answer = request(*arguments, **options)
            self.answered_at = time.monotonic()
            return answer
        finally:
            with self._changing:
                self.bytes_under_way -= size or 0


#: By fsspec's token, which tells processes and settings apart.
_stores: dict[str, _Store] = {}
#: Any other file system may have a single connection or open file, so its requests take turns.
_turns: dict[str, threading.RLock] = {}


class System:
    """The file system of one URL. Opening it may make requests, so that is left to its first use."""

    def __init__(self, url: str) -> None:
        self._url = url
        self._store: _Store | None = None
        self._files: Any = None
        self._path = ""
        #: Also of an archive there.
        self.is_on_disk = _is_local_url(url.rpartition("::")[2])

    def open(self) -> str:
        """Gives the URL's path."""
        self._opened()
        return self._path

    def _opened(self) -> Any:
        import fsspec
        from fsspec.implementations.arrow import ArrowFSWrapper

        if (files := self._files) is None:
            links, options = self._without_caches()
            self._last = fsspec.url_to_fs(links[-1])[0] if links[1:] else None
            if self._last is not None:  # An archive is read as it is opened.
                _forget_listings(self._last)
            files, self._path = fsspec.url_to_fs("::".join(links), **options)
            if files.async_impl and len(links) == 1:
                self._store = _stores.get(files._fs_token) or _stores.setdefault(files._fs_token, _Store(files))
            if isinstance(files, fsspec.get_filesystem_class("ftp")):
                make_strict(files)
            self.is_asynchronous = bool(files.async_impl)
            self.is_local = type(files) is fsspec.get_filesystem_class("file")
            #: Such a store needs no folders, and would make the bucket instead. Its driver splits that off each path.
            self.has_buckets = hasattr(_chain_of(files)[-1], "split_path")
            self.takes_whole_files = self._store is not None and self.has_buckets
            self.is_s3 = self._store is not None and "s3" in files.protocol
            self.for_one_request = _for_one_request(files.__class__)
            #: Otherwise HDFS opens a mere stream for a range that starts at 0, and then tries to seek in it.
            self.for_a_range = {"seekable": True} if isinstance(files, ArrowFSWrapper) else {}
            self._files = files
        return files

    def ask(self, method: str, *arguments: Any, size: int | None = 0, **options: Any) -> Any:
        """Makes one request, which moves so many bytes. With None, only the file system's own time limits hold."""
        if self._store is not None:
            return self._store.ask(method, arguments, options, size)
        chain = _chain_of(files := self._files or self._opened())
        is_shareable = self.is_local or self.is_asynchronous
        with nullcontext() if is_shareable else _turns.setdefault(chain[-1]._fs_token, threading.RLock()):
            for link in chain:
                _forget_listings(link)
            return getattr(files, method)(*arguments, **options)

    @property
    def answered_at(self) -> float:
        return -math.inf if self._store is None else self._store.answered_at

    def recover(self, needs_credentials: bool) -> None:
        """After a failure. An asynchronous file system replaces its dead connections by itself."""
        if self._store is not None:
            if needs_credentials:
                self._store.reopen()
        elif (files := self._files) is not None and not self.is_on_disk:
            type(self._last or files).clear_instance_cache()
            self._files = None

    def _without_caches(self) -> tuple[list[str], dict[str, Any]]:
        """One of whole files stays below an archive, whose server may not allow reads of parts. It starts empty."""
        *chain, last = self._url.split("::")
        links: list[str] = []
        options: dict[str, Any] = {}
        for link in [*chain, last]:
            protocol, is_cache = link.partition("://")[0], link is not last and _is_cache(link)
            is_bare = link.removesuffix("://") == protocol
            if is_cache and is_bare and not (links and _is_cache(link, "WholeFileCacheFileSystem")):
                continue
            if is_cache:
                empty = tempfile.mkdtemp(prefix="muster-")
                weakref.finalize(self, shutil.rmtree, empty, ignore_errors=True)
                options[protocol] = {"skip_instance_cache": True, "cache_storage": empty}
            elif link is not last:
                options[protocol] = {"skip_instance_cache": True}
            links.append(link)
        return links, options


def anchored(url: str) -> str:
    """Makes a local path absolute, since a worker's current folder may differ. Hosts and chains stay as they are."""
    import fsspec

    *chain, last = url.split("::")
    return "::".join([*chain, fsspec.filesystem("file").unstrip_protocol(last) if _is_local_url(last) else last])


def protocols_of(url: str) -> tuple[str, ...]:
    *chain, last = url.split("::")
    return *(link.partition("://")[0] for link in chain), last.partition("://")[0] if "://" in last else "file"


def relocated(url: str, path: str, other: str) -> str:
    """The URL of another path in the same file system. fsspec's own would drop the host, and the rest of a chain."""
    links = url.split("::")
    for k, link in enumerate(links):
        if k == len(links) - 1 or not _is_cache(link):
            start = link.rstrip("/").removesuffix(path.strip("/")) if path.strip("/") else link.removesuffix("/") + "/"
            links[k] = start + other.lstrip("/")
            break
    return "::".join(links)


def covered_by(glob: str) -> re.Pattern[str]:
    """It matches what the glob names, and all that lies in those folders."""
    from fsspec.utils import glob_translate

    return re.compile(f"{glob_translate(glob)}|{glob_translate(f'{glob}/**')}")


def _is_local_url(url: str) -> bool:
    from fsspec.core import split_protocol

    return split_protocol(url)[0] in (None, "file", "local")


def _is_cache(link: str, kind: str = "CachingFileSystem") -> bool:
    import fsspec
    from fsspec.implementations import cached

    protocol = link.partition("://")[0]
    return protocol.isidentifier() and issubclass(fsspec.get_filesystem_class(protocol), getattr(cached, kind))


def _forget_listings(files: Any) -> None:
    files.invalidate_cache()
    files.dircache.clear()


def _chain_of(files: Any) -> list[Any]:
    from fsspec import AbstractFileSystem

    chain = [files]
    while isinstance(inner := vars(chain[-1]).get("fs"), AbstractFileSystem):
        chain.append(inner)
    return chain


@cache
def _for_one_request(kind: type) -> dict[str, int]:
    """Otherwise s3fs first asks for each file's size, to see whether to fetch it in pieces side by side."""
    fetch = getattr(kind, "_cat_file", None)
    return {"max_concurrency": 1} if fetch and "max_concurrency" in inspect.signature(fetch).parameters else {}
