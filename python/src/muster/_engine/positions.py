"""Where each of a named client's calls stands in its program."""

from __future__ import annotations

from collections.abc import Iterable
from functools import lru_cache

from .._wire import frames
from .request import Part
from .step_sums import StepSums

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
        self._reads: dict[tuple[bytes, int], int] = {}
        self._anchor = 0
        self._branch = 0
        #: Since the last change.
        self._steps: StepSums | None = None

    def copy_for(self, parts: Iterable[Part]) -> Positions:
        """Enough of a copy to give these their positions."""
        copy = Positions(self.floor, self.sequence)
        copy._anchor, copy._branch, copy._steps = self._anchor, self._branch, self._steps
        for part in parts:
            copy.changes[part.object_name] = self.changes.get(part.object_name, 0)
            if part.effect in READS:
                read = part.operation, self._steps_before(part)
                copy._reads[read] = self._reads.get(read, 0)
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
            self._steps = None
            self._anchor_at(hash_of_name(request.object_name) + count + 1 + self._branch)
            return frames.position(self.floor, sequence, count + 1, 0, 0), 0
        steps = self._steps_before(request)
        repeat = self._reads[request.operation, steps] = self._reads.get((request.operation, steps), 0) + 1
        anchor = (self._anchor + steps) & _64_BITS
        position = frames.position(self.floor, sequence, count, repeat, anchor)
        if effect in ("watch", "release"):
            self.waited_for(request.operation)
        return position, repeat

    def waited_for(self, operation: bytes) -> None:
        """Later reads are not taken for those before this wait."""
        self._anchor_at(_fnv(self._anchor ^ _FNV_OFFSET, operation))

    def stepped(self, hashed: int, name: str) -> None:
        """Moves the later reads that it could alter. Others must not move, as it may be another thread's."""
        self._steps = self._steps or StepSums()
        self._steps.add(hashed, name)

    def diverged(self, wait: bytes) -> None:
        """Runs that ended this wait in different ways share no later reads, even after equal changes."""
        self._branch = _fnv(self._branch ^ _FNV_OFFSET, wait)

    def _steps_before(self, read: Part) -> int:
        return (0 if self._steps is None else self._steps.bearing_on(read.object_name)) + read.open_steps * _FNV_PRIME

    def _anchor_at(self, anchor: int) -> None:
        self._anchor = anchor & _64_BITS
        self._reads.clear()


@lru_cache(maxsize=1024)
def hash_of_name(name: str) -> int:
    return _fnv(_FNV_OFFSET, name.encode(errors="replace"))


def _fnv(hashed: int, data: bytes) -> int:
    for byte in data:
        hashed = ((hashed ^ byte) * _FNV_PRIME) & _64_BITS
    return hashed
