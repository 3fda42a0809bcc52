"""Drives the engine with an asyncio event loop."""

from __future__ import annotations

import asyncio
import contextlib
from time import monotonic

from .._engine.request import Options, Request
from .._engine.timing import NEVER
from .._typing import TYPE_CHECKING, Any
from .driver import Driver, report
from .link import Link

if TYPE_CHECKING:
    import ssl

    from .._engine.engine import Engine


class AsyncioDriver(Driver):
    """Serves one loop at a time, and moves to the next when that one has stopped, as between two `asyncio.run`s."""

    def __init__(self, engine: Engine, tls: ssl.SSLContext | None) -> None:
        super().__init__(engine, tls)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._waiting: dict[Request[Any], asyncio.Future[None]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = NEVER
        self._turn_is_coming = False
        self._closes_unwatched = False

    async def run(self, request: Request[Any]) -> Any:
        loop = asyncio.get_running_loop()
        if loop is not self._loop:
            self._move_to(loop)
        answered = self._waiting[request] = loop.create_future()
        self._begin(request, monotonic())
        if len(self._waiting) == 1:
            self._turn()
        elif not self._turn_is_coming:  # Other tasks may be about to call, and can share the write.
            self._turn_is_coming = True
            loop.call_soon(self._turn)
        try:
            await answered
            return request.outcome()  # An interrupt that lands in there must also leave the call to be repeated.
        except BaseException as error:
            if error is not request.error:
                self._waiting.pop(request, None)
                self.engine.tracker.give_up(request)
            raise

    def close(self) -> None:
        """Inside an event loop it cannot wait, so the rest is left to that loop, or to the interpreter's exit."""
        if self._loop is None or not self._loop.is_running():
            self._move_off_loop()
            self._catch_up()
        self.engine.begin_closing(monotonic())
        self._turn()
        if self._loop is None and self.engine.is_closing():
            if (running := _running_loop()) is not None:
                self._move_to(running)
                self._turn()
            else:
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

    def watch(self, link: Link) -> None:
        if self._loop is not None and link.socket is not None:
            descriptor = link.socket.fileno()
            self._loop.add_reader(descriptor, self._on_ready, link, True, False)
            if link.wants_to_write:
                self._loop.add_writer(descriptor, self._on_ready, link, False, True)
            else:
                self._loop.remove_writer(descriptor)

    def unwatch(self, link: Link) -> None:
        if self._loop is not None and link.socket is not None and link.socket.fileno() >= 0:
            self._loop.remove_reader(link.socket.fileno())
            self._loop.remove_writer(link.socket.fileno())

    def _move_to(self, loop: asyncio.AbstractEventLoop) -> None:
        if self._loop is not None and self._loop.is_running():
            raise RuntimeError("an AsyncClient serves one event loop at a time")
        self._move_off_loop()
        self._loop = loop
        for link in self._links.values():
            self.watch(link)
        self._catch_up()

    def _move_off_loop(self) -> None:
        self._cancel_timer()
        self._turn_is_coming = False
        for link in self._links.values():
            self.unwatch(link)
        self._loop = None

    def _on_ready(self, link: Link, readable: bool, writable: bool) -> None:
        link.on_ready(readable, writable)
        self._turn()

    def _on_timer(self) -> None:
        self._timer_at = NEVER
        self._turn()

    def _cancel_timer(self) -> None:
        self._timer_at = NEVER
        if self._timer is not None:
            self._timer.cancel()

    def _turn(self) -> None:
        self._turn_is_coming = False
        self._advance()
        finished = self.engine.tracker.finished
        for request in finished:
            answered = self._waiting.pop(request, None)
            if answered is not None and not answered.done():
                answered.set_result(None)
        finished.clear()
        if self.engine.refusal is not None:
            self._cancel_timer()
            if self._closes_unwatched and self.engine.left_over is not None:
                report(self.engine.left_over)
                self.engine.left_over = None
        elif (due := self.due()) < self._timer_at and self._loop is not None:
            self._cancel_timer()
            self._timer_at = due
            self._timer = self._loop.call_later(self._timer_at - monotonic(), self._on_timer)


def _running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None
