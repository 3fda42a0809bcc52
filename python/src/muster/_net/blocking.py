"""Drives the engine with the threads that wait for it."""

from __future__ import annotations

import socket
import threading  # Its names are looked up late, since eventlet and gevent may replace them after this import.
from time import monotonic

from .._engine.request import WAITS, Options, Request
from .._engine.timing import NEVER
from .._errors import OutcomeUnknownError, Status
from .._typing import TYPE_CHECKING, Any, Callable
from .driver import Driver, Watched
from .link import Link
from .polling import POLLIN

if TYPE_CHECKING:
    import ssl

    from .._engine.engine import Engine

_CATCH_UP_AFTER = 0.005
_LONGEST_SLEEP = 3600.0
_REENTERED = "a signal handler cannot use a client that its thread is already using"


class BlockingDriver(Driver):
    """One waiting thread, the leader, polls the sockets for all. The others sleep until they are answered or lead.

    The engine is used only in turns, under a lock that nobody holds while waiting.
    """

    def __init__(self, engine: Engine, tls: ssl.SSLContext | None) -> None:
        super().__init__(engine, tls)
        self._lock = threading.RLock()
        self._in_turn = False
        self._threads: set[int] = set()
        self._leader: Request[Any] | None = None
        #: Each follower sleeps by acquiring its lock.
        self._followers: dict[Request[Any], threading.Lock] = {}
        #: None if it must be made anew.
        self._watched: Watched | None = None
        self._leader_sleeps_until = -NEVER
        self._last_turn_at = 0.0
        self._alarm: tuple[socket.socket, socket.socket] | None = None

    def run(self, request: Request[Any]) -> Any:
        thread = threading.get_ident()
        if thread in self._threads:
            raise RuntimeError(_REENTERED)
        try:
            self._threads.add(thread)
            self._turn(self._submit, request)
            while not request.done:
                self._wait(request)
            # Not in a finally block, where an interrupt would leave the others following a thread that has gone.
            self._leave(request)
            self._threads.discard(thread)
            return request.outcome()  # An interrupt that lands in there must also leave the call to be repeated.
        except BaseException as error:
            if error is request.error:
                raise
            try:
                self._turn(self._give_up, request)
            finally:
                self._leave(request)
                self._threads.discard(thread)
            raise

    def close(self) -> None:
        self._turn(self._begin_closing)
        # In a signal handler, the call that it interrupted carries the closing on.
        if self.engine.is_closing() and threading.get_ident() not in self._threads:
            self.run(Request("closed", Options()))
        self._leave(None)
        self._raise_left_over()

    def watch(self, link: Link) -> None:
        self._watched = None

    def unwatch(self, link: Link) -> None:
        self._watched = None

    def _submit(self, request: Request[Any]) -> None:
        now = monotonic()
        if self._leader is None:
            self._leader = request
            if now - self._last_turn_at > _CATCH_UP_AFTER:
                self._catch_up()
        else:
            sleep = self._followers[request] = threading.Lock()
            sleep.acquire()
        self._begin(request, now)

    def _begin_closing(self) -> None:
        if self._leader is None:
            self._catch_up()  # An item may have lain in the socket for longer than the cluster remembers it.
        self.engine.begin_closing(monotonic())

    def _give_up(self, request: Request[Any]) -> None:
        if self.engine.refusal is None:
            self.engine.tracker.give_up(request)

    def _wait(self, request: Request[Any]) -> None:
        with self._lock:
            if request.done:
                return
            sleep = self._followers.get(request)
            if sleep is None:
                watched = self._watched or self._watch_all()
                due = self._leader_sleeps_until = self.due()
        if sleep is not None:
            sleep.acquire()
        else:
            events = watched.poll.poll(min(max(0.0, due - monotonic()), _LONGEST_SLEEP) * 1000)
            self._turn(self._serve, watched, events)

    def _watch_all(self) -> Watched:
        if self._alarm is None:
            self._alarm = socket.socketpair()
        watched = Watched(self._links)
        watched.poll.register(self._alarm[0], POLLIN)
        self._watched = watched
        return watched

    def _serve(self, watched: Watched, events: list[tuple[int, int]]) -> None:
        self._leader_sleeps_until = -NEVER
        assert self._alarm is not None
        if (self._alarm[0].fileno(), POLLIN) in events:
            self._alarm[0].recv(4096)
        if watched is self._watched:  # Otherwise a descriptor may mean another socket by now, so poll again.
            watched.serve(events)

    def _turn(self, action: Callable[..., None], *arguments: object) -> None:
        with self._lock:
            if self._in_turn:
                raise RuntimeError(_REENTERED)
            try:
                self._in_turn = True
                action(*arguments)
                self._advance()
                self._wake()
            except BaseException:
                self._start_over()
                raise
            finally:
                self._in_turn = False

    def _wake(self) -> None:
        self._last_turn_at = monotonic()
        finished = self.engine.tracker.finished
        if self._followers:
            for request in finished:
                if request in self._followers:
                    self._followers.pop(request).release()
        finished.clear()
        if self._leader_sleeps_until != -NEVER and self._leader is not None and self._alarm is not None:
            stale = self._watched is None or self.due() < self._leader_sleeps_until
            if stale or self._leader.done:
                self._leader_sleeps_until = -NEVER
                self._alarm[1].send(b"!")

    def _leave(self, request: Request[Any] | None) -> None:
        """May be repeated after an interrupt: a follower that is woken too early sleeps again."""
        with self._lock:
            if self._leader is request:
                successor = next(iter(self._followers), None)
                if successor is not None and self._followers[successor].locked():
                    self._followers[successor].release()
                self._leader = successor
                self._leader_sleeps_until = -NEVER
                if successor is not None:
                    del self._followers[successor]
                elif self.engine.refusal is not None and self._alarm is not None:
                    for end in self._alarm:
                        end.close()
                    self._alarm = None
            elif request is not None:
                self._followers.pop(request, None)

    def _start_over(self) -> None:
        """An exception such as KeyboardInterrupt cut a turn short, so the engine and streams cannot be trusted."""
        requests = [*self._followers, *filter(None, [self._leader])]
        old, self.engine = self.engine, self.engine.successor()
        self._races.clear()
        while self._links:
            self._links.popitem()[1].close()
        if old.settings.client_name or old.tracker.abandoned or any(request.kind in WAITS for request in requests):
            self.engine.tracker.left_in_doubt = True
            self.engine.refuse_all(Status.NOT_SENT, "an interrupt made the client lose its place: make a new one")
        for request in requests:
            request.call = None
            if not request.done:
                request.finish(None, OutcomeUnknownError(Status.NO_ANSWER, "the client was interrupted"))
        self.engine.tracker.finished += requests
        self._wake()
