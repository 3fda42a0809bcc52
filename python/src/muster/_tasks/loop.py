"""The life of each task in one worker's loop: handed out, entered, and then finished or failed."""

from __future__ import annotations

import atexit
import os
import threading
from collections.abc import Generator
from contextlib import suppress
from weakref import WeakSet

from .._engine.request import Request
from .._errors import DidNotHappenError, MisuseError, MusterError, Status
from .._typing import TYPE_CHECKING, Any, TypeVar, cast
from .task import FORM, Task
from .worker import Worker

if TYPE_CHECKING:
    from .._handle import Runner
    from .._session import Session

T = TypeVar("T")

#: What the types of futures, coroutines, generators and a pool's results have.
_SIGNS_OF_WORK_TO_COME = ("__await__", "add_done_callback", "__next__", "__anext__", "successful")


class Loop:
    """Its steps yield requests, which `drive` or `drive_async` sends. Any thread may end a task.

    A forked child inherits the loop but not its tasks, so there it neither finishes them nor gives them back.
    """

    def __init__(self, worker: Worker, session: Session, blocking: bool) -> None:
        self.blocking = blocking
        self.worker = worker
        self._session = session
        self._pid = os.getpid()
        self._renewals = session.renewals()
        self._program = session.driver().engine.tracker.program
        self._lock = threading.Lock()
        self._current: Task | None = None
        self._lost_write: str | None = None
        self._is_fetching = False

    def open(self) -> None:
        """Only inside the worker's span, so that all can tell if it is left without being closed."""
        self._session.open_loops[self] = None
        _sessions.add(self._session)
        for holder in self.worker.holders():
            self._renewals.add(holder)
        self._cover()
        if self._program is not None:
            self._program.loops.add(self.worker)

    def next(self) -> Generator[Request[Any], Any, Task | None]:
        """Returns None when all tasks are done, or the worker has left."""
        self._require_own_process()
        last = self._current
        if last is not None and last._state not in ("finished", "failed", "given back"):
            raise RuntimeError(f"the next task was asked for before task {last.index} had ended. {FORM}")
        self._is_fetching = True
        try:
            index = None if last is not None and last._is_last else (yield from self.worker.next_index())
        finally:
            self._is_fetching = False
        if self._lost_write is not None:  # The set may be done before its abort arrives.
            raise DidNotHappenError(Status.ABORTED, f"the tasks were aborted: {self._lost_write}")
        if index is None:
            yield from self.worker.take_handover()
            return None
        self._cover()
        self._current = Task(index, self)
        return self._current

    def _cover(self) -> None:
        if (renewal := self.worker.renewal_of_new_grant()) is not None:
            self._renewals.cover(self.worker, renewal)

    def check(self) -> None:
        self.worker.check()

    def refuse_as_too_large(self, reason: str) -> Exception:
        return self.worker.refuse_as_too_large(reason)

    def enter(self, task: Task) -> None:
        self._require_own_process()
        with self._lock:
            if task._state == "given back":
                raise RuntimeError(
                    f"task {task.index} was given back, as its loop ended or its iterator was dropped. "
                    f"To do only one task, call `task.leave()` in it. {FORM}"
                )
            if task._state != "new":
                raise RuntimeError(f"task {task.index} has been entered already, by `run` or by a block. {FORM}")
            task._state = "open"

    def end(self, task: Task, error: BaseException | None, goes_on: bool = False) -> Generator[Request[Any], Any, None]:
        """Only a worker that is known to go on may claim in the same round trip, since a claim can wait."""
        if error is not None and (self._pid != os.getpid() or task._state != "open"):
            return
        self._require_own_process()
        with self._lock:
            if task._state != "open":
                raise RuntimeError(f"the loop ended before task {task.index} did, so that is still to do. {FORM}")
            finishes = error is None and not task._is_handed_back
            task._state = "finishing" if finishes else "failing"
            self.worker.begin_ending()
        writes, task._writes = list(task._writes), []
        try:
            if finishes:
                yield from self.worker.finish(writes, goes_on, leaves=task._is_last)
            else:
                # An interrupt or an exit says nothing against the task.
                yield from self.worker.fail(error if isinstance(error, Exception) else None)
        finally:
            task._state = "finished" if finishes else "failed"
        if task._is_last:
            yield from self.close()

    def close(self) -> Generator[Request[Any], Any, None]:
        """Gives back the tasks that it holds, so that others need not wait for their leases to lapse."""
        if self._pid != os.getpid():
            return
        self.resume_program()
        for holder in self.worker.holders():
            self._renewals.discard(holder)
        self.worker.trail.give_back()
        with self._lock:
            if self._current is not None and self._current._state in ("new", "open"):
                self._current._state = "given back"
            self.worker.let_go()
        with suppress(MisuseError):  # The collector can run this in the middle of another call.
            yield from self.worker.hand_in()
            self._session.open_loops.pop(self, None)

    def is_between_tasks(self) -> bool:
        """Whether its program has left it, or at least is neither in a task nor waiting for one."""
        state = "new" if self._current is None else self._current._state
        return not self._is_fetching and state in ("new", "finished", "failed", "given back")

    def close_apart(self) -> None:
        """On a connection of its own, which needs no event loop, and which a signal handler may use."""
        if self._pid == os.getpid() and self.is_between_tasks():
            with self._session.spare_driver() as driver:
                self.drive(self.close(), driver)

    def resume_program(self) -> None:
        """Puts a named client's calls in program order again."""
        if self._program is not None:
            self._program.end_loop(self.worker)

    def lost_write(self, reason: str) -> None:
        """The task counts without that write, and an error in a pool's thread or a child is easily overlooked."""
        import logging

        logging.getLogger("muster").error("Aborting the tasks: %s", reason)
        if self._lost_write is None:
            self._lost_write = reason
            abort = self.worker.abort(reason)
            try:
                with self._session.spare_driver() as driver, suppress(MusterError):
                    driver.run(abort)
            finally:
                if abort.error is not None or not abort.done:
                    self._session.driver().take_on(self.worker.abort(reason))

    def drive(self, steps: Generator[Request[Any], Any, T], runner: Runner | None = None) -> T:
        try:
            request = next(steps)
            while True:
                try:
                    result = (runner or self._session).run(request)
                except BaseException as error:
                    request = steps.throw(error)
                else:
                    request = steps.send(result)
        except StopIteration as end:
            return cast("T", end.value)

    async def drive_async(self, steps: Generator[Request[Any], Any, T]) -> T:
        try:
            request = next(steps)
            while True:
                try:
                    result = await self._session.run(request)
                except BaseException as error:
                    request = steps.throw(error)
                else:
                    request = steps.send(result)
        except StopIteration as end:
            return cast("T", end.value)

    def _require_own_process(self) -> None:
        if self._pid != os.getpid():
            raise RuntimeError("a forked child cannot do its parent's tasks: end it with os._exit or sys.exit")


#: `asyncio.run` can end without closing a loop that was left, and a program need not close its client.
_sessions: WeakSet[Session] = WeakSet()


@atexit.register
def _close_open_loops() -> None:
    for session in list(_sessions):
        session.close_loops()


def require_done(result: object) -> None:
    """Refuses what a body returns if that shows that its work is still to come."""
    kind = type(result)
    if result is not None and any(hasattr(kind, sign) for sign in _SIGNS_OF_WORK_TO_COME):
        if hasattr(kind, "cr_frame"):
            cast("Any", result).close()  # Or Python would add a warning that it was never awaited.
        raise TypeError(
            f"the body returned a {kind.__name__}, but returning finishes the task: wait for its work in the body. "
            "An `async def` body needs an AsyncClient"
        )
