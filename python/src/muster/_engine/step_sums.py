"""The steps that a named client's reads follow."""

from __future__ import annotations

from weakref import WeakKeyDictionary

from .._typing import Any, NamedTuple
from .request import WAITS, Request

#: A wait orders its caller behind changes to any object. No object has this name.
_ANY_OBJECT = ""


def object_of(step: Request[Any]) -> str:
    return _ANY_OBJECT if step.kind in WAITS else step.object_name


class Sum(NamedTuple):
    """The last of these steps was the `latest`-th of all."""

    hashes: int = 0
    steps: int = 0
    latest: int = 0

    def plus(self, other: Sum) -> Sum:
        return Sum((self.hashes + other.hashes) % (1 << 64), self.steps + other.steps, max(self.latest, other.latest))


class StepSums:
    """The steps that have been begun since a change, summed up for the reads that they could alter."""

    def __init__(self) -> None:
        self._begun = 0
        self._by_object: dict[str, Sum] = {}
        self._by_caller: WeakKeyDictionary[object, dict[str, Sum]] = WeakKeyDictionary()

    def add(self, hashed: int, name: str, caller: object) -> None:
        self._begun += 1
        # The plain hashes of keys that differ in their last digits often have equal sums.
        step = Sum((hashed ^ hashed >> 32) ** 2, 1, self._begun)
        for sums in self._by_object, self._of(caller):
            sums[name] = sums.get(name, Sum()).plus(step)

    def bearing_on(self, name: str, caller: object) -> tuple[Sum, Sum]:
        """Of all that could alter a read of this object, and of the caller's own among them."""
        return _sum_in(self._by_object, name), _sum_in(self._of(caller), name)

    def _of(self, caller: object) -> dict[str, Sum]:
        return self._by_caller.setdefault(self if caller is None else caller, {})


def _sum_in(sums: dict[str, Sum], name: str) -> Sum:
    return sums.get(name, Sum()).plus(sums.get(_ANY_OBJECT, Sum()))
