"""What a URL says: its file system, and the partitions in its folders."""

from __future__ import annotations

import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from urllib.parse import unquote, urlsplit

import fsspec
from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def anchored(url: str) -> str:
    """Makes a local path absolute, since a worker's current folder may differ. Hosts and chains stay as they are."""
    *chain, last = url.split("::")
    if fsspec.core.split_protocol(last)[0] in (None, "file", "local"):
        last = fsspec.filesystem("file").unstrip_protocol(last)
    return "::".join([*chain, last])


def relocated(url: str, path: str, other: str) -> str:
    """The URL of another path in the same file system. fsspec's own would drop the host, and the rest of a chain."""
    links = url.split("::")
    for k, link in enumerate(links):
        if k == len(links) - 1 or not issubclass(_kind_of(link), CachingFileSystem):
            start = link.rstrip("/").removesuffix(path.strip("/")) if path.strip("/") else link.removesuffix("/") + "/"
            links[k] = start + other.lstrip("/")
            break
    return "::".join(links)


def partitions_of(url: str) -> dict[str, str]:
    """The columns that Hive's folders, such as `year=2024`, add to a file."""
    folders = (folder.partition("=") for path in reversed(_paths_in(url)) for folder in path.split("/")[:-1])
    return {
        unquote(name): "" if value == _NULL_PARTITION else unquote(value)
        for name, _, value in folders
        if name and value
    }


@contextmanager
def fresh_system(url: str) -> Iterator[tuple[Any, str]]:
    """With the path. It remembers nothing of the files: a cache of blocks is left out, and any other starts empty."""
    *chain, last = url.split("::")
    options: dict[str, dict[str, Any]] = {}
    with ExitStack() as stack:
        for link in [*chain, last]:
            protocol, kind = link.partition("://")[0], _kind_of(link)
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
        system, path = fsspec.url_to_fs(last)
        forget_listings(system)
        yield fsspec.url_to_fs("::".join([*chain, last]), **options) if chain or options else (system, path)


def forget_listings(system: Any) -> None:
    system.invalidate_cache()
    system.dircache.clear()


def _kind_of(link: str) -> Any:
    return fsspec.get_filesystem_class(link.partition("://")[0])


def _paths_in(url: str) -> list[str]:
    """The file's and then its archives', in a chain such as `simplecache::zip://0.csv::https://lab/all.zip?v=2`."""
    *chain, last = url.split("::")
    return [
        unquote(urlsplit(link).path) if link.startswith(("http://", "https://")) else link.split("://", 1)[-1]
        for link in [*(link for link in chain if link.partition("://")[2]), last]
    ]
