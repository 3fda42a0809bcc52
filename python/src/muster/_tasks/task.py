"""One attempt at a task, and the writes that it holds back."""

from __future__ import annotations

import os
from collections.abc import Generator, Iterable, Mapping

from .._engine.effect import may_wait
from .._engine.request import Request
from .._handle import given, several
from .._objects import Merge
from .._typing import TYPE_CHECKING, Any, Literal, Protocol
from .worker import MAX_WRITES, operation

if TYPE_CHECKING:
    from typing import NoReturn

FORM = """Write `client.tasks(...).run(body)`, or:

    for task in client.tasks(...):
        with task:
            ...

With an AsyncClient, write `await`, or `async for` and `async with`."""


class Owner(Protocol):
    """What a task needs of its loop."""

    blocking: bool

    def check(self) -> None: ...
    def refuse_as_too_large(self, reason: str) -> Exception: ...
    def enter(self, task: Task) -> None: ...
    def end(self, task: Task, error: BaseException | None) -> Generator[Request[Any], Any, None]: ...
    def lost_write(self, reason: str) -> None: ...
    def drive(self, steps: Generator[Request[Any], Any, None]) -> None: ...
    async def drive_async(self, steps: Generator[Request[Any], Any, None]) -> None: ...


class Task:
    """Its writes are made when its body or `with` block ends, and only if no other attempt got there first.

    So they have no results, and the task does not see them. Read through the client.
    """

    def __init__(self, index: int, loop: Owner) -> None:
        #: The task's number, from 0.
        self.index = index
        self._loop = loop
        self._pid = os.getpid()
        self._state: Literal["new", "open", "finishing", "finished", "failing", "failed", "given back"] = "new"
        self._is_last = False
        self._is_handed_back = False
        self._writes: list[bytes] = []

    def __repr__(self) -> str:
        return f"<muster task {self.index}>"

    def __reduce__(self) -> NoReturn:
        raise TypeError("a task's writes would be lost in another process: pass task.index, and write the result here")

    def __enter__(self) -> Task:
        if not self._loop.blocking:
            raise TypeError("enter an AsyncClient's task with `async with task:`")
        self._loop.enter(self)
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        self._loop.drive(self._loop.end(self, error))

    async def __aenter__(self) -> Task:
        if self._loop.blocking:
            raise TypeError("enter a Client's task with `with task:`")
        self._loop.enter(self)
        return self

    async def __aexit__(self, _kind: object, error: BaseException | None, _traceback: object) -> None:
        await self._loop.drive_async(self._loop.end(self, error))

    def check(self) -> None:
        """Raises once the lease's renewal has found the set aborted or deleted, or its namespace dropped."""
        self._loop.check()

    def leave(self) -> None:
        """Makes this task the worker's last: the run or loop then ends, without waiting for the other tasks."""
        self._is_last = True

    def hand_back(self) -> None:
        """Leaves this task to another worker when its body or block ends, and ends the run or loop.

        Its writes are dropped, and no attempt has failed.
        """
        self._is_last = self._is_handed_back = True

    def map(self, name: str) -> MapWriter:
        return MapWriter(self, "map", name)

    def counter(self, name: str) -> CounterWriter:
        return CounterWriter(self, "counter", name)

    def value(self, name: str) -> ValueWriter:
        return ValueWriter(self, "value", name)

    def queue(self, name: str) -> QueueWriter:
        return QueueWriter(self, "queue", name)

    def allreduce(self, name: str, parties: int, how: Merge = "sum") -> Contributor:
        """An allreduce in which this task is the party with its own number."""
        return Contributor(self, name, parties, how)

    def call(self, type: str, name: str, method: str, *arguments: object) -> None:
        """Adds a call of any method that does not wait, such as one of your own type's."""
        if type.startswith("$"):
            raise ValueError(f"a task cannot call the system's type {type}")
        if may_wait(type, method):  # The cluster itself refuses a wait in a deployed type.
            raise ValueError(f"a task's writes cannot wait, as {method} may: call it through the client")
        if len(self._writes) >= MAX_WRITES:
            self._require_open(name)
            why = f"a task makes {MAX_WRITES} writes at most: use merge_all"
            raise self._loop.refuse_as_too_large(f"task {self.index} is too large: {why}")
        added = operation(type, name, method, arguments)  # At once, since the body may go on to change its arrays.
        self._require_open(name)
        self._writes.append(added)
        self._require_open(name)  # Again, so that a write from another thread is either taken or refused.

    def _require_open(self, name: str) -> None:
        state = self._state
        if state == "open" and self._pid == os.getpid():
            return
        if state in ("new", "failing", "failed", "given back"):
            raise RuntimeError(f"task {self.index} wrote to {name} outside its block. {FORM}")
        when = "in a forked child" if state == "open" else "after its body had ended"
        reason = f"task {self.index} wrote to {name} {when}, so the write was lost"
        self._loop.lost_write(reason)
        raise RuntimeError(f"{reason}. {FORM}")


class Writer:
    """What a task can do to one object."""

    def __init__(self, task: Task, type_name: str, name: str) -> None:
        self._task = task
        self._target = (type_name, name)

    def delete(self) -> None:
        self._write("delete")

    def _write(self, method: str, *arguments: object) -> None:
        self._task.call(*self._target, method, *arguments)

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> NoReturn:
            raise AttributeError(f"a task only makes writes that have no result: for {name}, use the client")


class MapWriter(Writer):
    def merge(self, key: str, value: object, how: Merge | None = None) -> None:
        self._write("merge", key, value, *given(how))

    def merge_all(self, values: Mapping[str, object], how: Merge | None = None) -> None:
        self._write("merge-all", values, *given(how))

    def set(self, key: str, value: object) -> None:
        self._write("set", key, value)

    put = set


class CounterWriter(Writer):
    def add(self, delta: int = 1) -> None:
        self._write("add", delta)


class ValueWriter(Writer):
    def set(self, value: object) -> None:
        self._write("set", value)


class QueueWriter(Writer):
    def put(self, item: object) -> None:
        self._write("put", item)

    def put_all(self, items: Iterable[object]) -> None:
        self._write("put-all", *several(items))


class Contributor(Writer):
    def __init__(self, task: Task, name: str, parties: int, how: Merge) -> None:
        super().__init__(task, "allreduce", name)
        self._parties = parties
        self._how = how

    def contribute(self, round: int, vector: object) -> None:
        self._write("contribute", self._parties, self._task.index, round, self._how, vector)
