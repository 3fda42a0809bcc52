"""One worker's handle on a team, whose tasks stay with the workers that hold their data."""

from __future__ import annotations

from collections.abc import Awaitable, Mapping
from types import MappingProxyType

from .._handle import Form, Handle
from .._typing import Any, Callable, Generic, TypeVar, cast
from .holdings import Holdings
from .sets import Tasks
from .task import Task
from .worker import Terms

T = TypeVar("T")

MAX_PARTS = 8192
MAX_ROOM = 1000


class Team(Generic[Form]):
    """Workers that hold the parts of some data between them, and go through levels with one task for each part.

        team = client.team("fit", parts=64)
        for level in range(20):
            team.level(level).run(lambda task: task.map("sums").merge(str(level), count(team.part(task, load))))

    Each worker has a handle of its own, which keeps its parts, and runs one level at a time.
    """

    def __init__(self, parent: Handle[Form], name: str, terms: Terms, room: int, blocking: bool) -> None:
        if not 1 <= terms.count_of_tasks <= MAX_PARTS:
            raise ValueError(f"a team has 1 to {MAX_PARTS} parts, not {terms.count_of_tasks}")
        if not 1 <= room <= MAX_ROOM:
            raise ValueError(f"a worker has room for 1 to {MAX_ROOM} parts, not {room}")
        self.name = name
        self._parent: Handle[Form] = parent
        self._terms = terms
        self._blocking = blocking
        self._holdings = Holdings(room)

    def level(self, number: int, *, limit: float | None = None) -> Tasks[Form]:
        """The set with one task for each part. Number the levels from 0, with no gaps.

        Args:
            limit: After so many seconds, the worker begins no task and leaves the team.
        """
        if not isinstance(number, int) or number < 0:
            raise ValueError(f"levels are numbered from 0, so there is no level {number!r}")
        terms = self._terms._replace(limit=limit)
        return Tasks(self._parent, f"{self.name}/{number}", terms, self._blocking, (self._holdings, number))

    def part(self, task: Task, load: Callable[[int], T]) -> T:
        """The task's part. Unless the worker holds it, it is loaded by `load(task.index)` and kept."""
        if task.index not in self._holdings.parts:
            with self._holdings.loading():
                self._holdings.parts[task.index] = load(task.index)
        return cast("T", self._holdings.use(task.index))

    async def part_async(self, task: Task, load: Callable[[int], Awaitable[T]]) -> T:
        """As `part`, for a load that is awaited."""
        if task.index not in self._holdings.parts:
            with self._holdings.loading():
                self._holdings.parts[task.index] = await load(task.index)
        return cast("T", self._holdings.use(task.index))

    @property
    def held(self) -> Mapping[int, Any]:
        """The parts that this worker holds, by their numbers."""
        return MappingProxyType(self._holdings.parts)

    @property
    def has_left(self) -> bool:
        """Whether the worker's last loop ended before it saw its level done."""
        return self._holdings.has_left
