"""The handle on a set of tasks, which a worker loops over."""

from __future__ import annotations

import os
from collections.abc import AsyncIterator, Coroutine, Generator, Iterator

from .._engine.request import Request
from .._handle import Asyncio, Blocking, Form, Handle, given, remote
from .._objects import Map, SharedObject
from .._typing import TYPE_CHECKING, Any, Callable, cast
from .._wire.primitives import MAX_NAME_BYTES
from .history import Trail
from .holdings import Holdings, Stint
from .loop import Loop, require_done
from .task import Task
from .worker import Terms, Worker

if TYPE_CHECKING:
    from typing import overload

    from .._session import Session


class Tasks(SharedObject[Form]):
    """Numbered tasks, each of which counts exactly once, whoever runs it and however often.

    `run(body)` does tasks until all are done. So does a loop, in which each task has a block:

        for task in client.tasks("level-3", count=6000):
            with task:
                task.map("stats").merge("root", histogram(task.index))

    Leaving the block by an exception fails the attempt, and leaving it in any other way finishes the task.
    """

    def __init__(
        self, parent: Handle[Form], name: str, terms: Terms, blocking: bool, level: tuple[Holdings, int] | None = None
    ) -> None:
        super().__init__(parent, "tasks", name)
        self._terms = terms
        self._blocking = blocking
        self._level = level

    if TYPE_CHECKING:

        @overload
        def run(self: Tasks[Blocking], body: Callable[[Task], object]) -> None: ...
        @overload
        def run(self: Tasks[Asyncio], body: Callable[[Task], object]) -> Coroutine[Any, Any, None]: ...
        @overload
        def run(self, body: Callable[[Task], object], *, then_get: tuple[str, str]) -> Any: ...

    def run(self, body: Callable[[Task], object], *, then_get: tuple[str, str] | None = None) -> Any:
        """Calls `body` for one task after another, until all are done or the worker leaves.

        Returning finishes the task. Raising fails the attempt, drops its writes, and ends the run with that error.
        With an AsyncClient, await the run; it awaits the body.

        Args:
            then_get: A map's name and a key, whose value the run returns. It comes with the news that all tasks are
                done, which saves a round trip. A worker that leaves before that gets None.
        """
        if not callable(body):
            raise TypeError(f"run takes a function of a task, not a {type(body).__name__}")
        if then_get is not None and not (len(then_get) == 2 and isinstance(then_get, tuple)):
            raise TypeError(f"then_get is a map's name and a key, not {then_get!r}")
        return self._run(body, then_get) if self._blocking else self._run_async(body, then_get)

    @remote
    def wait(self, *, limit: float | None = None) -> Request[bool]:
        """Waits, without doing any, until every task is done, and says whether that was within `limit`."""
        self._check()
        request = self._request("wait", "await", self._terms.count_of_tasks, limit=limit)
        return request.then(lambda _: True).or_at_wait_limit(False)

    @remote
    def status(self) -> Request[dict[str, Any]]:
        """Returns `count`, `done` and more, such as the `outstanding` tasks with their errors."""
        return self._request("read", "status")

    @remote
    def abort(self, reason: str | None = None) -> Request[int]:
        """Fails every worker and waiter, now and later, unless all tasks are done. Returns how many were waiting."""
        return self._request("change", "abort", *given(reason))

    @remote
    def failures(self) -> Request[list[dict[str, Any]]]:
        """The unfinished tasks that have failed, each with `task`, `failures`, `holder`, `error` and `traceback`."""
        return self._request("read", "failures")

    @remote
    def reopen(self) -> Request[bool]:
        """Lets workers do what is left of a set that failed attempts have aborted. False if it is not aborted."""
        return self._request("change", "reopen")

    def __iter__(self: Tasks[Blocking]) -> Iterator[Task]:
        if not self._blocking:
            raise TypeError("loop over an AsyncClient's tasks with `async for`")
        return self._iterate()

    def __aiter__(self: Tasks[Asyncio]) -> AsyncIterator[Task]:
        import weakref

        if self._blocking:
            raise TypeError("loop over a Client's tasks with `for`")
        begun: list[Loop] = []
        tasks = self._iterate_async(begun)
        # After a `break`, asyncio closes the generator only later.
        weakref.finalize(tasks, lambda: begun[0].resume_program() if begun else None)
        return tasks

    def _iterate(self) -> Generator[Task, None, None]:
        loop = self._begin()
        with loop.worker.span:
            try:
                loop.open()
                while (task := loop.drive(loop.next())) is not None:
                    yield task
            finally:
                loop.drive(loop.close())

    async def _iterate_async(self, begun: list[Loop]) -> AsyncIterator[Task]:
        loop = self._begin()
        begun.append(loop)
        with loop.worker.span:
            try:
                loop.open()
                while (task := await loop.drive_async(loop.next())) is not None:
                    yield task
            finally:
                await loop.drive_async(loop.close())

    def _run(self, body: Callable[[Task], object], then_get: tuple[str, str] | None) -> Any:
        loop = self._begin(then_get)
        with loop.worker.span:
            try:
                loop.open()
                while (task := loop.drive(loop.next())) is not None:
                    loop.enter(task)
                    try:
                        require_done(body(task))
                    except BaseException as error:
                        loop.drive(loop.end(task, error))
                        raise
                    loop.drive(loop.end(task, None, goes_on=True))
            finally:
                loop.drive(loop.close())
        value, read = self._final_value(loop, then_get)
        return value if read is None else self._runner.run(read)

    async def _run_async(self, body: Callable[[Task], Any], then_get: tuple[str, str] | None) -> Any:
        loop = self._begin(then_get)
        with loop.worker.span:
            try:
                loop.open()
                while (task := await loop.drive_async(loop.next())) is not None:
                    loop.enter(task)
                    try:
                        result = body(task)
                        require_done(await result if hasattr(result, "__await__") else result)
                    except BaseException as error:
                        await loop.drive_async(loop.end(task, error))
                        raise
                    await loop.drive_async(loop.end(task, None, goes_on=True))
            finally:
                await loop.drive_async(loop.close())
        value, read = self._final_value(loop, then_get)
        return value if read is None else await self._runner.run(read)

    def _final_value(self, loop: Loop, then_get: tuple[str, str] | None) -> tuple[Any, Request[Any] | None]:
        """Or else the read for it. Nothing may run after that, or a signal there would make a repeat read again."""
        if loop.worker.final_value:
            return loop.worker.final_value.pop(), None  # Only the collector frees the loop, and the value may be long.
        if then_get is None or not loop.worker.all_done:
            return None, None
        return None, Map(self, "map", then_get[0])._request("read", "get", then_get[1])

    def _check(self) -> None:
        if self._terms.check is not None:
            self._terms.check(self)

    def _begin(self, then_get: tuple[str, str] | None = None) -> Loop:
        self._check()
        holder = self._terms.holder or f"{os.uname().nodename}/{os.getpid()}"
        session = cast("Session", self._runner)
        count = self._terms.count_of_tasks
        trail = Stint(*self._level) if self._level else Trail.take(self.name, count, session.task_history)
        worker = Worker(self.name, self._terms._replace(holder=holder), self._options, trail)
        # A named client's read must take its place in its program, so it is always made apart.
        unnamed = session.driver().engine.settings.client_name is None
        if then_get and unnamed and all(len(text.encode()) <= MAX_NAME_BYTES for text in then_get):
            worker.final_read = then_get
        return Loop(worker, session, self._blocking)
