"""The files under `storage=`. A run's folder is written as the user's URL, a slash, and the folder's own name."""

from __future__ import annotations

import hashlib

from .._client import Client
from .._namespaces import Namespace
from .._storage import LostError, Place
from .._storage.retries import Patience
from .._storage.systems import protocols_of

#: Folders' URLs come through the cluster, where any worker can write, and opening some of fsspec's kinds runs code.
#: So it opens only these chains of protocols, and those that the program has given.
_trusted: set[tuple[str, ...]] = {("file",), ("s3",), ("s3a",), ("gs",), ("gcs",), ("az",), ("abfs",), ("abfss",)}


def trust(url: str | None) -> None:
    if url is not None:
        _trusted.add(protocols_of(url))


def mark_of(client: Client) -> str:
    """The name of each of a run's folders has it. A restored copy has another, in any cluster."""
    settings = client._session.driver().engine.settings
    cluster_id = settings.cluster_id or client.cluster_id
    namespace = Namespace(cluster_id or "", settings.namespace_name or "", settings.namespace or 0)
    return hashlib.sha256(namespace.token.encode()).hexdigest()[:16]


def is_own(folder: str, client: Client) -> bool:
    """A restored copy's objects still name the original's folders, which it may read but never change."""
    return protocols_of(folder) in _trusted and mark_of(client) in folder.rpartition("/")[2].split("-")


def require_own(folder: str, client: Client) -> None:
    if not is_own(folder, client):
        raise PermissionError(f"{folder.rpartition('/')[2]} is the folder of the run that this one was restored from")


def folder_in(url: str, client: Client) -> str:
    """Only a local path is rewritten, since fsspec's paths leave out the host, the options and the rest of a chain."""
    trust(url)
    place = Place.of(url, "until refused")
    return f"{place.path if place.system.is_local else url}/muster-{mark_of(client)}"


def place_of(folder: str, patience: Patience = "full") -> Place:
    """Its name is no part of the user's URL, in which the path need not come last."""
    if protocols_of(folder) not in _trusted:
        raise LostError(f"the run's data lies in a kind of storage that it was not given: {protocols_of(folder)}")
    url, _, name = folder.rpartition("/")
    return Place.of(url or "/", patience) / name


def write(folder: str, name: str, data: bytes | memoryview, patience: Patience = "full") -> None:
    place = place_of(folder, patience)
    (place / name).write(data)
    place.sync()
    place.parent.sync()
