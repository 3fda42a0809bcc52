"""Credentials that can be replaced on disk under a running client."""

from __future__ import annotations

import os


class Followed:
    """Gives what a small file says now. While it is missing or empty, that is what it last said."""

    def __init__(self, text: str, path: str | None = None) -> None:
        self._text = text
        self.path = path

    @staticmethod
    def file(path: str | os.PathLike[str]) -> Followed:
        return Followed(_read(path), os.path.abspath(path))

    def __call__(self) -> str:
        try:
            if self.path is not None:
                self._text = _read(self.path) or self._text
        except OSError:
            pass  # The next connection looks again.
        return self._text

    def __reduce__(self) -> tuple[object, ...]:
        """The path may mean something else where the copy is loaded."""
        return Followed, (self(),)


def _read(path: str | os.PathLike[str]) -> str:
    with open(path, encoding="utf-8-sig", errors="replace") as file:
        return file.read().strip()
