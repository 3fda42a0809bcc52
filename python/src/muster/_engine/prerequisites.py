"""The calls of a named client that must be settled before later ones are sent."""

from __future__ import annotations

from .calls import Call


class Prerequisites:
    """Any call waits for a checkpoint, since its floor frees the results before it.

    A change waits for a repeated read of its object, which the group would take for a rerun's if it came second.
    """

    def __init__(self) -> None:
        self._repeated_reads: dict[Call, set[str]] = {}
        self._checkpoint: Call | None = None

    def add(self, call: Call, repeats: list[tuple[str, int]]) -> None:
        """Takes the object and the repeat of each of the call's positions."""
        if self._checkpoint is not None:
            link(self._checkpoint, call)
        for object_name, repeat in repeats:
            if repeat > 1:
                self._repeated_reads.setdefault(call, set()).add(object_name)
            elif not repeat:
                for read, objects in self._repeated_reads.items():
                    if read is not call and object_name in objects:
                        link(read, call)
        if call.kind == "checkpoint":
            self._checkpoint = call

    def settled(self, call: Call) -> None:
        self._repeated_reads.pop(call, None)
        if call is self._checkpoint:
            self._checkpoint = None
        for follower in call.followers:
            follower.prerequisites.remove(call)


def link(first: Call, second: Call) -> None:
    first.followers.append(second)
    second.prerequisites.append(first)
