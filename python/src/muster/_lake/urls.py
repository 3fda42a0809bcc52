"""The partitions in a URL's folders."""

from __future__ import annotations

from urllib.parse import unquote, urlsplit

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def partitions_of(url: str) -> dict[str, str]:
    """The columns that Hive's folders, such as `year=2024`, add to a file."""
    folders = (folder.partition("=") for path in reversed(_paths_in(url)) for folder in path.split("/")[:-1])
    return {
        unquote(name): "" if value == _NULL_PARTITION else unquote(value)
        for name, _, value in folders
        if name and value
    }


def _paths_in(url: str) -> list[str]:
    """The file's and then its archives', in a chain such as `simplecache::zip://0.csv::https://lab/all.zip?v=2`."""
    *chain, last = url.split("::")
    return [
        unquote(urlsplit(link).path) if link.startswith(("http://", "https://")) else link.split("://", 1)[-1]
        for link in [*(link for link in chain if link.partition("://")[2]), last]
    ]
