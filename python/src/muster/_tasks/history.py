"""The tasks that a client's loops did in their last sets, whose data they have probably loaded."""

from __future__ import annotations

from array import array

_MOST_SIZES = 8
_MOST_TASKS = 1 << 16
#: How many more tasks a claim names than it asks for, in case some have gone.
_SPARE_HINTS = 64


class Trail:
    """One loop's tasks. It asks for the same ones in its next set of that size."""

    def __init__(self, name: str, count: int, history: dict[int, list[Trail]]) -> None:
        self._name = name
        self._count = count
        self._history: dict[int, list[Trail]] | None = history
        self._done: list[int] = []
        self._wanted: list[int] | None = None

    @staticmethod
    def take(name: str, count: int, history: dict[int, list[Trail]]) -> Trail:
        """Carries on from a loop that has ended. Any thread may call it."""
        trail = Trail(name, count, history)
        try:
            last = history[count].pop()
        except LookupError:
            return trail
        trail._wanted, trail._done = (last._wanted, last._done) if last._name == name else (last._done, [])
        return trail

    def give_back(self) -> None:
        history, self._history = self._history, None
        if history is not None:
            history.setdefault(self._count, []).append(self)
            for count in list(history)[:-_MOST_SIZES]:
                history.pop(count, None)

    def wishes(self, batch: int) -> tuple[object, ...]:
        """The last arguments of a claim of so many tasks: a hint, which is None in a loop's first set."""
        return (None if self._wanted is None else array("q", self._wanted[: batch + _SPARE_HINTS]),)

    def granted(self, batch: int, tasks: tuple[int, ...]) -> None:
        """The set takes a hint's tasks in order, so those that it passed over have gone to others."""
        if self._wanted:
            hint = self._wanted[: batch + _SPARE_HINTS]
            del self._wanted[: hint.index(tasks[-1]) + 1 if tasks and tasks[-1] in hint else len(hint)]

    def did(self, task: int) -> None:
        if len(self._done) < _MOST_TASKS:
            self._done.append(task)
