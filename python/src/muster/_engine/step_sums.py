"""What a named client's steps add to the positions of its reads."""

from __future__ import annotations

from .._typing import Any
from .request import WAITS, Request

#: A wait orders its caller behind changes to any object. No object has this name.
_ANY_OBJECT = ""


def object_of(step: Request[Any]) -> str:
    return _ANY_OBJECT if step.kind in WAITS else step.object_name


class StepSums:
    """A set of steps, summed up for the reads that they could alter. A sum does not depend on the order of threads."""

    def __init__(self) -> None:
        self._object_by_hash: dict[int, str] = {}
        self._sum_by_object: dict[str, int] = {}

    def add(self, hashed: int, name: str) -> None:
        if hashed not in self._object_by_hash:
            self._object_by_hash[hashed] = name
            self._add_to_sum(name, hashed)

    def remove(self, hashed: int) -> None:
        if hashed in self._object_by_hash:
            self._add_to_sum(self._object_by_hash.pop(hashed), -hashed)

    def bearing_on(self, name: str) -> int:
        """The sum of the hashes of those that could alter a read of this object."""
        return self._sum_by_object.get(name, 0) + self._sum_by_object.get(_ANY_OBJECT, 0)

    def _add_to_sum(self, name: str, added: int) -> None:
        if total := self._sum_by_object.pop(name, 0) + added:
            self._sum_by_object[name] = total
