"""The steps that a named client's reads follow."""

from __future__ import annotations

from weakref import WeakKeyDictionary

from .._typing import Any, NamedTuple
from .request import WAITS, Request

#: A wait orders its caller behind changes to any object. No object has this name.
_ANY_OBJECT = ""


class Step:
    """One try of a call that has a step key or a chosen number."""

    #: Whether a node has refused to vouch that it was first begun at its place.
    is_from_elsewhere = False
    #: Whether that node named another place.
    has_other_place = False

    def __init__(self, request: Request[Any], hashed: int, place: int) -> None:
        self.hashed = hashed
        self.object_name = _ANY_OBJECT if request.kind in WAITS else request.object_name
        self.caller = request.caller
        #: Where in the program it was begun, or 0 if that is not known.
        self.place = place
        #: Equal for its tries at one place.
        self.id = hashed + place

    def gives_place(self) -> bool:
        """Whether its copies give their place, so that an outcome shows that it was first begun there."""
        return bool(self.place) and not self.is_from_elsewhere


class StepSet:
    """Some steps, counted for the reads that they could alter."""

    def __init__(self) -> None:
        self._by_object: dict[str, set[int]] = {}

    def add(self, name: str, step: int) -> None:
        self._by_object.setdefault(name, set()).add(step)

    def remove(self, name: str, step: int) -> None:
        steps = self._by_object.get(name, set())
        steps.discard(step)
        if not steps:
            self._by_object.pop(name, None)

    def contains(self, name: str, step: int) -> bool:
        return step in self._by_object.get(name, ())

    def bearing_on(self, name: str) -> int:
        return len(self._by_object.get(name, ())) + len(self._by_object.get(_ANY_OBJECT, ()))


class StraySteps:
    """The steps that this run has begun, and that another could take for new at a later place."""

    def __init__(self) -> None:
        #: No try of these has had an outcome with its place checked, so a later try anywhere may pass for the first.
        self._unplaced = StepSet()
        self._by_first_stretch: dict[int, StepSet] = {}
        #: Those since the checkpoint before the last, to which a resume goes back if the last was not saved.
        self._recent: list[tuple[int, str, int]] = []
        self._before_last_checkpoint = 0

    def checkpoint_begun(self) -> None:
        del self._recent[: self._before_last_checkpoint]
        self._before_last_checkpoint = len(self._recent)

    def resumed(self) -> None:
        """The run goes back to places where it has made steps, and may pass them without making those again."""
        for step in self._recent:
            self._add_to_its_stretch(*step)
        self._recent, self._before_last_checkpoint = [], 0

    def begun(self, step: Step) -> None:
        self._unplaced.add(step.object_name, step.hashed)
        if step.gives_place():
            self._recent.append((step.place, step.object_name, step.hashed))

    def ended(self, step: Step, has_outcome: bool) -> None:
        if has_outcome and (step.gives_place() or step.has_other_place):
            self._unplaced.remove(step.object_name, step.hashed)

    def was_first_begun_at(self, step: Step, place: int) -> None:
        """A node that could not check answers with the step's own place."""
        if place != step.place:
            self._add_to_its_stretch(place, step.object_name, step.hashed)
            step.has_other_place = True
        step.is_from_elsewhere = True

    def _add_to_its_stretch(self, place: int, name: str, hashed: int) -> None:
        self._by_first_stretch.setdefault(place >> 32, StepSet()).add(name, hashed)

    def bearing_on(self, name: str, stretch: int) -> int:
        here = self._by_first_stretch.get(stretch)
        return self._unplaced.bearing_on(name) + (here.bearing_on(name) if here else 0)


class Sum(NamedTuple):
    """The last of these steps was the `latest`-th of all that were made."""

    hashes: int = 0
    steps: int = 0
    latest: int = 0

    def plus(self, other: Sum) -> Sum:
        return Sum((self.hashes + other.hashes) % (1 << 64), self.steps + other.steps, max(self.latest, other.latest))


class StepSums:
    """The steps that have been begun since a change, summed up for the reads that they could alter."""

    def __init__(self) -> None:
        self.under_way: set[Step] = set()
        #: Those that have had an outcome at the place where they were first begun.
        self.made = StepSet()
        self.made_count = 0
        self._by_caller: WeakKeyDictionary[object, dict[str, Sum]] = WeakKeyDictionary()

    def ended(self, step: Step, has_outcome: bool) -> None:
        if step not in self.under_way:
            return
        self.under_way.remove(step)
        if has_outcome and step.gives_place() and not self.made.contains(step.object_name, step.id):
            self.made.add(step.object_name, step.id)
            self.made_count += 1
            # The plain hashes of keys that differ in their last digits often have equal sums.
            one, sums = Sum((step.hashed ^ step.hashed >> 32) ** 2, 1, self.made_count), self._of(step.caller)
            sums[step.object_name] = sums.get(step.object_name, Sum()).plus(one)

    def made_by(self, caller: object, name: str) -> Sum:
        """Of those that could alter a read of this object."""
        sums = self._of(caller)
        return sums.get(name, Sum()).plus(sums.get(_ANY_OBJECT, Sum()))

    def _of(self, caller: object) -> dict[str, Sum]:
        return self._by_caller.setdefault(self if caller is None else caller, {})
