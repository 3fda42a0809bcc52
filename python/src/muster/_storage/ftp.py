"""fsspec's FTP gives an empty listing for a folder that its server has failed to list. This one raises."""

from __future__ import annotations

import ftplib
from functools import cache
from typing import Any


def make_strict(files: Any) -> None:
    """fsspec shares no instance of it, so the user's own stay as they are."""
    files.__class__, files.dircache = _strict(files.__class__), {}


@cache
def _strict(lenient: Any) -> type:
    def ls(files: Any, path: str, detail: bool = True, **options: Any) -> Any:
        """`info` calls it too. Only a listing that the server has completed gets into the cache."""
        found, path = lenient.ls(files, path, detail, **options), files._strip_protocol(path)
        if found or path in files.dircache:
            return found
        try:
            files.ftp.dir(path, len)
        except ftplib.error_perm as refusal:
            raise PermissionError(f"{path} may not be listed: {refusal}") from None
        raise ConnectionError(f"the server has failed to list {path}")

    return type(lenient.__name__, (lenient,), {"ls": ls})
