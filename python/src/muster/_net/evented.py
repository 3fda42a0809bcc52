"""Drives the engine with an asyncio event loop."""

from __future__ import annotations

import asyncio
import contextlib
from time import monotonic

from .._engine.effect import ON_LEASE
from .._engine.request import Options, Request
from .._engine.timing import NEVER
from .._errors import MisuseError
from .._typing import TYPE_CHECKING, Any, Callable, cast
from .driver import Caller, Driver, report
from .interrupts import forbid_as_outcome, is_from_builtin
from .link import Link

if TYPE_CHECKING:
    import ssl
    from collections.abc import Coroutine

    from .._engine.engine import Engine

#: An exception can swallow any one callback. So while there is work, two spare turns are booked this often.
_SPARE_TURN_EVERY = 1.0
_TURN_AFTER_EXCEPTION = 0.01
#: A call that has been cancelled must get to give up before it is repeated, or it would count twice. That takes a step
#: of the loop, and before Python 3.12 another for a `wait_for`.
_STEPS_OF_CANCELLATION = 2


class _Awaiter:
    """A coroutine that waits for a request."""

    coroutine: Coroutine[Any, Any, Any]
    answered: asyncio.Future[None]

    def is_over(self) -> bool:
        return cast("Any", self.coroutine).cr_frame is None


class AsyncioDriver(Driver):
    """Serves one loop at a time, and moves to the next when that one has stopped, as between two `asyncio.run`s."""

    def __init__(self, engine: Engine, tls: ssl.SSLContext | None) -> None:
        super().__init__(engine, tls)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = NEVER
        self._spare_turn_booked_at = -NEVER
        self._turn_is_coming = False
        self._closes_unwatched = False
        #: The calls behind one that is put off are put off too, since their order gives a named client's their places.
        self._last_put_off: _Awaiter | None = None

    def run(self, request: Request[Any]) -> Coroutine[Any, Any, Any]:
        awaiter = _Awaiter()
        awaiter.coroutine = self._run(request, awaiter)
        return awaiter.coroutine

    def close(self) -> None:
        """Inside an event loop it cannot wait, so the rest is left to that loop, or to the interpreter's exit."""
        self._turn(self._begin_closing)
        if self._loop is None and self.engine.is_closing():
            with contextlib.closing(asyncio.new_event_loop()) as loop:
                loop.run_until_complete(self.run(Request("closed", Options())))
        self._closes_unwatched = self.engine.is_closing()
        self._raise_left_over()

    async def close_and_wait(self) -> None:
        self.close()
        if self.engine.is_closing():
            self._closes_unwatched = False
            await self.run(Request("closed", Options()))
            self._raise_left_over()

    def take_on(self, errand: Request[Any]) -> None:
        super().take_on(errand)
        if self._loop is not None:
            with contextlib.suppress(RuntimeError):  # The loop is closed, so the next one must do it.
                self._loop.call_soon_threadsafe(self._called_back)

    def watch(self, link: Link) -> None:
        if self._has_open_loop() and link.socket is not None:
            assert self._loop is not None
            descriptor = link.socket.fileno()
            self._loop.add_reader(descriptor, self._called_back, link.on_ready, True, False)
            if link.wants_to_write:
                self._loop.add_writer(descriptor, self._called_back, link.on_ready, False, True)
            else:
                self._loop.remove_writer(descriptor)

    def unwatch(self, link: Link) -> None:
        if self._loop is not None and link.socket is not None and link.socket.fileno() >= 0:
            self._loop.remove_reader(link.socket.fileno())
            self._loop.remove_writer(link.socket.fileno())

    async def _run(self, request: Request[Any], awaiter: _Awaiter) -> Any:
        loop = asyncio.get_running_loop()
        if self._loop is not None and self._loop is not loop and self._loop.is_running():
            raise RuntimeError("an AsyncClient serves one event loop at a time")
        if self._is_put_off(request):
            self._last_put_off = awaiter
            for _ in range(_STEPS_OF_CANCELLATION):
                await asyncio.sleep(0)
            if self._last_put_off is awaiter:
                self._last_put_off = None
        awaiter.answered = loop.create_future()
        try:
            self._turns.take(self._submit, request, awaiter, loop)
            await awaiter.answered
            while request.good_until != NEVER and request.error is None and monotonic() >= request.good_until:
                awaiter.answered = loop.create_future()  # Another task has kept the loop for that long.
                self._turn(self.engine.reopen, request)
                await awaiter.answered
            return self._hand_over(request)
        except BaseException as error:
            if error is not request.error:
                self._callers[request] = awaiter
                with contextlib.suppress(MisuseError):  # The collector can get here in another turn.
                    self._turns.take(self._leave, request)
                forbid_as_outcome(error)
            raise

    def _is_put_off(self, request: Request[Any]) -> bool:
        if request.effect in ON_LEASE:  # Cancelled before it began, it would leave its lease to be renewed for ever.
            return False
        if self._last_put_off is not None:
            return True
        if self.engine.tracker.program is None:
            return bool(self._callers) and request.effect in ("arrival", "arrive", "delete")
        # With a head start, a wait might end in time to spare the calls that were begun with it their refusal.
        return bool(self._callers) or request.may_wait()

    def _submit(self, request: Request[Any], awaiter: _Awaiter, loop: asyncio.AbstractEventLoop) -> None:
        if loop is not self._loop:
            self._move_to(loop)
        self._begin(request, awaiter, monotonic())
        if len(self._callers) == 1:
            self._act(None, ())
        else:  # Other tasks may be about to call, and can share the write.
            self._book_turn()

    def _leave(self, request: Request[Any]) -> None:
        self._give_up(request)
        self._book_turn()

    def _begin_closing(self) -> None:
        if self._loop is None or not self._loop.is_running():
            self._move_to(_running_loop())
        for request, caller in self._callers.copy().items():
            if self._is_deserted(caller):
                self.engine.tracker.take_back(request)
        super()._begin_closing()

    def _is_deserted(self, caller: Caller) -> bool:
        """A loop that has stopped may never run its tasks again."""
        return caller.is_over() or not cast("_Awaiter", caller).answered.get_loop().is_running()

    def _start_over(self) -> None:
        self._cancel_timer()
        self._turn_is_coming = False
        super()._start_over()

    def _move_to(self, loop: asyncio.AbstractEventLoop | None) -> None:
        self._cancel_timer()
        self._turn_is_coming = False
        self._spare_turn_booked_at = -NEVER
        for link in self._links.values():
            self.unwatch(link)
        self._loop = loop
        for link in self._links.values():
            self.watch(link)
        self._catch_up()

    def _has_open_loop(self) -> bool:
        return self._loop is not None and not self._loop.is_closed()

    def _called_back(self, action: Callable[..., None] | None = None, *arguments: object) -> None:
        loop = asyncio.get_running_loop()
        if loop is self._loop or self._loop is None:
            try:
                self._turn(action, *arguments)
            except BaseException:
                loop.call_later(_TURN_AFTER_EXCEPTION, self._called_back)
                raise

    def _book_turn(self) -> None:
        if not self._turn_is_coming and self._has_open_loop():
            assert self._loop is not None
            self._turn_is_coming = True
            self._loop.call_soon(self._called_back)
            self._book_spare_turn(self._loop, monotonic())

    def _book_spare_turn(self, loop: asyncio.AbstractEventLoop, now: float) -> None:
        if now >= self._spare_turn_booked_at + _SPARE_TURN_EVERY:
            loop.call_later(_SPARE_TURN_EVERY, self._called_back)
            loop.call_later(2 * _SPARE_TURN_EVERY, self._called_back)
            self._spare_turn_booked_at = now

    def _on_timer(self) -> None:
        self._timer_at = NEVER

    def _cancel_timer(self) -> None:
        self._timer_at = NEVER
        if self._timer is not None:
            self._timer.cancel()

    def _wake(self, finished: list[Request[Any]]) -> None:
        self._turn_is_coming = False
        for request in finished:
            if request in self._callers:
                answered = cast("_Awaiter", self._callers[request]).answered
                if not answered.done() and not answered.get_loop().is_closed():
                    answered.set_result(None)
        if self.engine.refusal is not None:
            self._cancel_timer()
            if self._closes_unwatched and self.engine.left_over is not None:
                report(self.engine.left_over)
                self._closes_unwatched = False  # A later `aclose` is still told.
        elif self._has_open_loop():
            assert self._loop is not None
            due, now = self.due(), self._last_turn_at
            if due < self._timer_at or self._timer_at < now:
                self._cancel_timer()
                if due != NEVER:
                    self._timer = self._loop.call_later(due - monotonic(), self._called_back, self._on_timer)
                    self._timer_at = due
            if self.engine.procedures.live or self.engine.calls.by_request_id or self.engine.is_closing():
                self._book_spare_turn(self._loop, now)


def _running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError as error:
        if not is_from_builtin(error):
            raise
        return None
