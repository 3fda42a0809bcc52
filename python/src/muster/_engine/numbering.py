"""Gives a named client's calls their positions, in program order, although a chain may use fewer than it holds."""

from __future__ import annotations

from .._typing import Callable
from .._wire.frames import Position
from .calls import Call
from .positions import READS, Positions
from .prerequisites import Prerequisites, link
from .step_sums import StraySteps


class Numbering:
    """A position is used up only by a call that began, so the calls behind a chain that could break wait for its end.

    A change that the chain's course cannot renumber goes at once, since it may be what the chain is waiting for.
    """

    def __init__(self, floor: int, sequence: int, stray_steps: StraySteps) -> None:
        self.positions = Positions(floor, sequence, stray_steps)
        self.prerequisites = Prerequisites()
        #: It has been given positions, but has not been counted.
        self.open_chain: Call | None = None
        #: Yet to be counted, in program order. A call that has positions has gone ahead.
        self._behind: list[Call | Callable[[Positions], object]] = []
        #: The objects whose counts depend on the chain's course, or that a call behind it names.
        self._undecided: set[str] = set()
        #: By object: the changes that are yet to be counted, and are sure to be.
        self._sure_changes: dict[str, int] = {}

    def next_sequence(self) -> int:
        """As it would be if every call had begun."""
        return self.positions.sequence + len(self._uncounted_changes())

    def changed_objects(self) -> set[str]:
        return {*self.positions.changes, *self._uncounted_changes()}

    def add(self, call: Call) -> None:
        chain = self.open_chain
        if chain is None:
            self._count(call)
            return
        self._behind.append(call)
        name = call.object_name
        if call.positions or not (call.links or call.effect in READS or name in self._undecided):
            ahead = self._sure_changes[name] = self._sure_changes.get(name, 0) + 1
            if not call.positions:
                self._place(call, [(self.positions.of_change(name, ahead), 0)])
        else:
            self._undecided.update(part.object_name for part in call.parts.values())
            link(chain, call)

    def in_turn(self, count: Callable[[Positions], object]) -> None:
        """For what moves later positions without having one."""
        if self.open_chain is None:
            count(self.positions)
        else:
            self._behind.append(count)

    def settled(self, call: Call) -> None:
        self.prerequisites.settled(call)
        if call is self.open_chain and call.progress is not None:
            for place, part in call.parts.items():
                if place <= call.progress.last_begun():
                    self.positions.take(part)
                elif call.met_old_refusal:
                    self.positions.skip(part)
            behind, self._behind, self.open_chain = self._behind, [], None
            for entry in behind:
                self.add(entry) if isinstance(entry, Call) else self.in_turn(entry)

    def _uncounted_changes(self) -> list[str]:
        calls = [call for call in (self.open_chain, *self._behind) if isinstance(call, Call)]
        return [part.object_name for call in calls for part in call.parts.values() if part.effect not in READS]

    def _count(self, call: Call) -> None:
        positions, parts = self.positions, call.parts.values()
        if call.progress is not None and call.progress.can_break():
            self.open_chain, positions = call, positions.copy_for(parts)
            self._undecided, self._sure_changes = set(), {}
            for place, part in call.parts.items():
                if part.effect in READS:
                    continue
                if place > call.progress.last_begun():
                    self._undecided.add(part.object_name)
                else:
                    self._sure_changes[part.object_name] = self._sure_changes.get(part.object_name, 0) + 1
        taken = [positions.take(part) for part in parts]
        if not call.positions:
            self._place(call, taken)

    def _place(self, call: Call, taken: list[tuple[Position, int]]) -> None:
        call.positions = {place: position for place, (position, _) in zip(call.parts, taken)}
        repeats = [(part.object_name, repeat) for part, (_, repeat) in zip(call.parts.values(), taken)]
        self.prerequisites.add(call, repeats)
