"""Where each of a named client's calls stands in its program."""

from __future__ import annotations

from collections.abc import Iterable
from functools import lru_cache

from .._wire import frames
from .request import Part

READS = ("read", "watch", "renew", "release")
_FNV_OFFSET, _FNV_PRIME = 0xCBF29CE484222325, 0x100000001B3
_64_BITS = (1 << 64) - 1


class Positions:
    """Counts from one checkpoint to the next: changes by their object, and reads from the last change or wait."""

    def __init__(self, floor: int, sequence: int) -> None:
        self.floor = floor
        #: The number of the next change.
        self.sequence = sequence
        self.changes: dict[str, int] = {}
        self._reads: dict[bytes, int] = {}
        self._anchor = 0
        self._branch = 0
        #: The hashes of the steps that have moved the anchor since a call in program order did.
        self._steps: set[int] = set()

    def copy_for(self, parts: Iterable[Part]) -> Positions:
        """Enough of a copy to give these their positions."""
        copy = Positions(self.floor, self.sequence)
        copy._anchor, copy._branch = self._anchor, self._branch
        for part in parts:
            copy.changes[part.object_name] = self.changes.get(part.object_name, 0)
            if part.effect in READS:
                copy._reads[part.operation] = self._reads.get(part.operation, 0)
        return copy

    def of_change(self, object_name: str, ahead: int) -> bytes:
        """The position of an object's next change, or of a later one, without counting it."""
        return frames.position(self.floor, self.sequence, self.changes.get(object_name, 0) + ahead, 0, 0)

    def take(self, request: Part) -> tuple[bytes, int]:
        """The encoded position of the next call, and its repeat."""
        sequence, effect = self.sequence, request.effect
        count = self.changes.get(request.object_name, 0)
        if effect not in READS:
            self.changes[request.object_name] = count + 1
            self.sequence += 1
            self._anchor_at(_hash_of_name(request.object_name) + count + 1 + self._branch)
            return frames.position(self.floor, sequence, count + 1, 0, 0), 0
        repeat = self._reads[request.operation] = self._reads.get(request.operation, 0) + 1
        position = frames.position(self.floor, sequence, count, repeat, self._anchor)
        if effect in ("watch", "release"):
            self.waited_for(request.operation)
        return position, repeat

    def waited_for(self, operation: bytes) -> None:
        """Later reads are not taken for those before this wait."""
        self._anchor_at(_fnv(self._anchor ^ _FNV_OFFSET, operation))

    def stepped(self, key: bytes) -> None:
        """Later reads are not taken for those before this step. A sum does not depend on the order of threads."""
        hashed = _fnv(_FNV_OFFSET, key)
        if hashed not in self._steps:
            self._steps.add(hashed)
            self._anchor = (self._anchor + hashed) & _64_BITS
            self._reads.clear()

    def diverged(self, wait: bytes) -> None:
        """Runs that ended this wait in different ways share no later reads, even after equal changes."""
        self._branch = _fnv(self._branch ^ _FNV_OFFSET, wait)

    def _anchor_at(self, anchor: int) -> None:
        self._anchor = anchor & _64_BITS
        self._reads.clear()
        self._steps.clear()


@lru_cache(maxsize=1024)
def _hash_of_name(name: str) -> int:
    return _fnv(_FNV_OFFSET, name.encode(errors="replace"))


def _fnv(hashed: int, data: bytes) -> int:
    for byte in data:
        hashed = ((hashed ^ byte) * _FNV_PRIME) & _64_BITS
    return hashed
