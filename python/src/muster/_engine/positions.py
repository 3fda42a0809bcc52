"""Where each of a named client's calls stands in its program."""

from __future__ import annotations

from collections.abc import Iterable
from functools import lru_cache

from .._typing import NamedTuple
from .._wire import frames
from .._wire.frames import PriorSteps
from .request import Part
from .step_sums import Step, StepSums, StraySteps

READS = ("read", "watch", "renew", "release")
_FNV_OFFSET, _FNV_PRIME = 0xCBF29CE484222325, 0x100000001B3
_64_BITS = (1 << 64) - 1


class _Read(NamedTuple):
    """The last of some equal reads, with how many steps had been made before it."""

    repeat: int = 0
    steps: PriorSteps = frames.NO_STEPS
    steps_made: int = 0


class _Gap(NamedTuple):
    """The counts that release 0.3.0 or earlier gave to changes which never began: above `after`, up to `last`."""

    after: int = 0
    last: int = 0


_NO_READ, _NO_GAP = _Read(), _Gap()


class Positions:
    """Counts from one checkpoint to the next: changes by their object, and reads from the last change or wait."""

    def __init__(self, floor: int, sequence: int, stray_steps: StraySteps) -> None:
        self.floor = floor
        #: The number of the next change.
        self.sequence = sequence
        self.changes: dict[str, int] = {}
        self._gaps: dict[str, _Gap] = {}
        self._reads: dict[bytes, _Read] = {}
        self._stray_steps = stray_steps
        self._anchor = self._anchor_of_change = 0
        self._branch = 0
        #: Since the last change.
        self._steps: StepSums | None = None

    def copy_for(self, parts: Iterable[Part]) -> Positions:
        """Enough of a copy to give these their positions."""
        copy = Positions(self.floor, self.sequence, self._stray_steps)
        copy._anchor_of_change, copy._gaps = self._anchor_of_change, self._gaps
        copy._anchor, copy._branch, copy._steps = self._anchor, self._branch, self._steps
        for part in parts:
            copy.changes[part.object_name] = self.changes.get(part.object_name, 0)
            if part.effect in READS:
                copy._reads[part.operation] = self._reads.get(part.operation, _NO_READ)
        return copy

    def of_change(self, object_name: str, ahead: int) -> frames.Position:
        """The position of an object's next change, or of a later one, without counting it."""
        return frames.position(self.floor, self.sequence, self.changes.get(object_name, 0) + ahead, 0, 0)

    def take(self, request: Part) -> tuple[frames.Position, int]:
        """The encoded position of the next call, and its repeat."""
        sequence, effect = self.sequence, request.effect
        count = self.changes.get(request.object_name, 0)
        gap = self._gaps.get(request.object_name, _NO_GAP)
        if effect not in READS:
            self.changes[request.object_name] = count + 1
            self.sequence += 1
            self._steps = None
            anchor = self._anchor_of(request.object_name, count + 1)
            # The reads after a skipped change have used the anchor of its count.
            self._anchor_at(~anchor if count < gap.last else anchor)
            self._anchor_of_change = self._anchor
            return frames.position(self.floor, sequence, count + 1, 0, 0), 0
        read = self._reads[request.operation] = self._next_read(request)
        count = gap.last if count == gap.after else count
        position = frames.position(self.floor, sequence, count, read.repeat, self._anchor, read.steps)
        if effect in ("watch", "release"):
            self.waited_for(request.operation)
        return position, read.repeat

    def skip(self, request: Part) -> None:
        """Moves later reads, but no change, as release 0.3.0 did for a call of a broken chain that never began."""
        if request.effect in READS:
            self.take(request)
            return
        name = request.object_name
        count = self.changes.get(name, 0)
        gap = self._gaps[name] = _Gap(count, max(count, self._gaps.get(name, _NO_GAP).last) + 1)
        self._anchor_at(self._anchor_of(name, gap.last))

    def waited_for(self, operation: bytes) -> None:
        """Later reads are not taken for those before this wait."""
        self._anchor_at(_fnv(self._anchor ^ _FNV_OFFSET, operation))

    def place(self, has_resumed: bool) -> int:
        """The stretch, and the last wait in it. The first resume may come back here, but forgets earlier steps."""
        wait = ((self._anchor + self.floor * _FNV_OFFSET) & _64_BITS) >> 32
        return self._stretch() << 32 | wait & ~3 | (2 if has_resumed else 1)

    def begun(self, step: Step) -> None:
        self._steps = self._steps or StepSums()
        self._steps.under_way.add(step)

    def ended(self, step: Step, has_outcome: bool) -> None:
        if self._steps is not None:
            self._steps.ended(step, has_outcome)
        self._stray_steps.ended(step, has_outcome)

    def diverged(self, wait: bytes) -> None:
        """Runs that ended this wait in different ways share no later reads, even after equal changes."""
        self._branch = _fnv(self._branch ^ _FNV_OFFSET, wait)

    def _next_read(self, read: Part) -> _Read:
        last = self._reads.get(read.operation, _NO_READ)
        strays = self._stray_steps.bearing_on(read.object_name, self._stretch())
        if self._steps is None and not strays:
            return _Read(last.repeat + 1)
        sums = self._steps or StepSums()
        begun = sums.made.bearing_on(read.object_name) + strays
        own = sums.made_by(read.caller, read.object_name)
        # Only the first read after a step starts a count, which then means the same whichever threads make the reads.
        if own.latest > last.steps_made:
            prior = PriorSteps(begun, own.steps, own.hashes, 1)
        else:
            prior = last.steps._replace(begun=begun, repeat=last.steps.repeat and last.steps.repeat + 1)
        return _Read(last.repeat + 1, prior, sums.made_count)

    def _stretch(self) -> int:
        """Stands for the last checkpoint and change."""
        return (self._anchor_of_change + self.floor * _FNV_OFFSET) % (1 << 32)

    def _anchor_of(self, object_name: str, count: int) -> int:
        return hash_of_name(object_name) + count + self._branch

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
