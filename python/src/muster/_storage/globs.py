"""The files in a folder, or those that a glob names. fsspec's own search passes over folders that it cannot list."""

from __future__ import annotations

import posixpath
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatchcase
from functools import partial
from typing import Callable

from .places import ON_THE_WEB, WILDCARD, Details, Place
from .systems import covered_by

REQUESTS_AT_ONCE = 16


def root_of(path: str) -> str | None:
    """The folder in which a glob's first wildcard stands, or None if it has none. On the web, `?` begins a query."""
    wildcard = WILDCARD.search(path.partition("?")[0] if path.startswith(ON_THE_WEB) else path)
    return wildcard and posixpath.dirname(path[: wildcard.start()] + "x")


class Search:
    """It follows links, and leaves out the hidden names below its start."""

    def __init__(self, is_hidden: Callable[[str], bool]) -> None:
        self._is_hidden = is_hidden
        #: The paths that it has left out.
        self.hidden: set[str] = set()
        #: Whether it has asked its start only for the names that begin as the glob does, and so passed no hidden ones.
        self.is_narrowed = False

    def files_under(self, place: Place) -> list[Details]:
        if not place.system.has_buckets:
            return self._files_among(place, self._shown(place))
        found, depth = [], len(_names_in(place.path))
        for entry in place.objects():
            names = _names_in(entry["name"])
            if first := next((k for k, name in enumerate(names[depth:], depth + 1) if self._is_hidden(name)), 0):
                self.hidden.add(posixpath.join(place.path, *names[depth:first]))
            elif not entry["name"].endswith("/"):
                found.append(entry)
        return found

    def files_matching(self, root: Place, glob: str) -> list[Details]:
        """With those in the folders that match. A name that is spelt just like its part of the glob matches alone."""
        parts = _names_in(root.plain(glob))
        if any("**" in part and part != "**" for part in parts):
            raise ValueError("** must stand alone between slashes")
        found: list[Details] = [{"name": root.path, "type": "directory"}]
        # The folder may be vast, and a role may be allowed only that prefix.
        prefix = WILDCARD.split(parts[0])[0] if root.lists_by_prefix else ""
        self.is_narrowed = bool(prefix)
        with ThreadPoolExecutor(REQUESTS_AT_ONCE) as threads:
            for part in parts[: parts.index("**")] if "**" in parts else parts:
                folders = [root.at(entry["name"]) for entry in found if entry["type"] == "directory"]
                found = _joined(threads.map(partial(self._matches, part, prefix), folders))
                prefix = ""
            folders = [root.at(entry["name"]) for entry in found if entry["type"] == "directory"]
            below = _joined(threads.map(self.files_under, folders))
        if "**" not in parts:
            return [*below, *(entry for entry in found if entry["type"] != "directory")]
        depth = len(_names_in(root.path)) + parts.index("**")
        is_covered = covered_by("/".join(parts[parts.index("**") :])).match
        return [entry for entry in below if is_covered(root.plain("/".join(_names_in(entry["name"])[depth:])))]

    def _matches(self, part: str, prefix: str, folder: Place) -> list[Details]:
        named = [(folder.plain(posixpath.basename(entry["name"])), entry) for entry in self._shown(folder, prefix)]
        found = [own for name, own in named if name == part] or [own for name, own in named if fnmatchcase(name, part)]
        return [_followed(folder, entry) for entry in found]

    def _files_among(self, folder: Place, entries: Iterable[Details]) -> list[Details]:
        """Depth first, so that links in a circle soon give an error."""
        followed = (_followed(folder, entry) for entry in entries)
        return _joined(
            self.files_under(folder.at(own["name"])) if own["type"] == "directory" else [own] for own in followed
        )

    def _shown(self, folder: Place, prefix: str = "") -> Iterator[Details]:
        for entry in folder.children(prefix):
            if self._is_hidden(folder.plain(posixpath.basename(entry["name"]))):
                self.hidden.add(entry["name"])
            else:
                yield entry


def once_each(root: Place, files: list[Details]) -> list[Details]:
    """If links such as `latest` lead to a folder again, its files count once, and by its own name if that was found."""
    real_root = root.resolved().path
    folders = {own: root.at(own).resolved().path for own in {posixpath.dirname(file["name"]) for file in files}}

    def is_by_link(file: Details) -> bool:
        folder = posixpath.dirname(file["name"])
        return bool(folders[folder].removeprefix(real_root) != folder.removeprefix(root.path))

    if len(set(folders.values())) == len(folders):
        return files
    chosen: dict[tuple[str, str], Details] = {}
    for file in sorted(files, key=lambda own: (is_by_link(own), own["name"])):
        folder, name = posixpath.split(file["name"])
        chosen.setdefault((folders[folder], name), file)
    return list(chosen.values())


def _followed(anywhere: Place, entry: Details) -> Details:
    """A web server's index has only links, and no sizes."""
    if not entry.get("islink") and (entry["type"] == "directory" or entry.get("size") is not None):
        return entry
    if not (target := anywhere.at(entry["name"]).details()):
        raise OSError(f"{entry['name']} is a link to something that does not exist")
    return {**target, "name": entry["name"]}


def _names_in(path: str) -> list[str]:
    return [name for name in path.split("/") if name]


def _joined(lists: Iterable[list[Details]]) -> list[Details]:
    return [entry for own in lists for entry in own]
