"""Drives the engine with the threads that wait for it."""

from __future__ import annotations

import errno
import os
import socket
import threading  # Its names are looked up late, since eventlet and gevent may replace them after this import.
from time import monotonic

from .._engine.request import Options, Request
from .._engine.timing import NEVER
from .._typing import TYPE_CHECKING, Any
from .driver import Driver
from .interrupts import forbid_as_outcome
from .link import Link
from .polling import POLLIN, Watched
from .stand_in import StandIn
from .turns import REENTERED, Visit, wake

if TYPE_CHECKING:
    import ssl

    from .._engine.engine import Engine

_CATCH_UP_AFTER = 0.005
#: The thread that should have woken a sleeper may have been interrupted.
_LONGEST_SLEEP = 1.0
#: No other thread can wake a leader that has no alarm.
_SLEEP_WITHOUT_ALARM = 0.01


class _Waiter(Visit):
    """A thread that waits for a request. Its last turn has told it to poll, if it leads, or else to sleep."""

    request: Request[Any]
    outcome: Any = None
    watched: Watched | None = None
    due = NEVER
    #: It sleeps by acquiring this.
    sleep: threading.Lock | None = None
    #: A leader that it has seen miss a turn, as one does whose thread is busy in a signal handler.
    stalled_leader: _Waiter | None = None

    def cannot_lead(self, other: _Waiter) -> bool:
        return self.thread == other.thread or self.is_over()


class BlockingDriver(Driver):
    """One waiting thread, the leader, polls the sockets for all. The others sleep until they are answered or lead.

    A turn neither waits nor lets another green thread run.
    """

    blocks = True

    def __init__(self, engine: Engine, tls: ssl.SSLContext | None) -> None:
        super().__init__(engine, tls)
        self._by_thread: dict[int, _Waiter] = {}
        self._leader: _Waiter | None = None
        self._followers: dict[Request[Any], threading.Lock] = {}
        #: None if it must be made anew.
        self._watched: Watched | None = None
        self._leader_sleeps_until = -NEVER
        self._leaders_turns = 0
        self._alarm: tuple[socket.socket, socket.socket] | None = None
        self._stand_in: StandIn | None = None

    def run(self, request: Request[Any]) -> Any:
        if self._interrupted_waiter() is not None:
            raise RuntimeError(REENTERED)
        return self._run(request)

    def close(self) -> None:
        self._turn(self._begin_closing)
        if self.engine.is_closing():
            self._run(Request("closed", Options()))
        self._raise_left_over()

    def keep_in_touch(self) -> None:
        if self._stand_in is None and self.engine.is_winding_up():
            StandIn(self._turn_of_stand_in).start()

    def watch(self, link: Link) -> None:
        self._discard_watched()

    def unwatch(self, link: Link) -> None:
        self._discard_watched()

    def _discard_watched(self) -> None:
        if self._watched is not None:
            self._watched.discard()
        self._watched = None

    def _interrupted_waiter(self) -> _Waiter | None:
        """The one that this thread will go back to, if it is in a signal handler or a finalizer."""
        waiter = self._by_thread.get(threading.get_ident())
        return None if waiter is None or waiter.is_over() else waiter

    def _begin_closing(self) -> None:
        waiter = self._interrupted_waiter()
        if waiter is not None and not waiter.request.done:  # The handler may never return to it.
            self.engine.tracker.take_back(waiter.request)
            self.engine.tracker.fail(waiter.request)
        super()._begin_closing()

    def _run(self, request: Request[Any]) -> Any:
        waiter = _Waiter(self._see_through)
        waiter.request = request
        try:
            try:
                waiter.make()
            except BaseException as error:
                if error is request.error:  # A signal that replaces the refusal here must give the request up too.
                    self.keep_in_touch()
                raise
            return waiter.outcome
        except BaseException as error:
            if error is not request.error:
                self._callers[request] = waiter
                try:
                    self._turn(self._give_up_for_the_departed)
                finally:
                    self.keep_in_touch()
                forbid_as_outcome(error)
            raise

    def _see_through(self, waiter: _Waiter) -> None:
        request = waiter.request
        self._turns.take(self._step, waiter, self._submit, (waiter,))
        while not request.done or waiter is self._leader:
            if (watched := waiter.watched) is not None:
                events = watched.poll.poll(min(max(0.0, waiter.due - monotonic()), _LONGEST_SLEEP) * 1000)
                self._turns.take(self._step, waiter, self._serve, (watched, events))
            elif not self._follow(waiter):
                self._turns.take(self._step, waiter, None, ())
        if self._by_thread.get(waiter.thread) is waiter:
            del self._by_thread[waiter.thread]
        waiter.outcome = self._hand_over(request)

    def _follow(self, waiter: _Waiter) -> bool:
        """Sleeps, and says whether the request is done."""
        assert waiter.sleep is not None
        turns_seen, sleeps_without_turn = -1, 0
        while not waiter.sleep.acquire(timeout=_LONGEST_SLEEP) and not waiter.request.done:
            sleeps_without_turn = sleeps_without_turn + 1 if turns_seen == self._leaders_turns else 0
            turns_seen, leader = self._leaders_turns, self._leader
            if leader is None or leader.is_over() or sleeps_without_turn > 1:
                waiter.stalled_leader = leader
                break
        return waiter.request.done

    def _step(self, waiter: _Waiter, action: Any, arguments: tuple[object, ...]) -> None:
        """A waiter's turn, which ends by deciding how it waits for the next."""
        leader, stalled, waiter.stalled_leader = self._leader, waiter.stalled_leader, None
        if leader is None or (leader is not waiter and (leader is stalled or leader.cannot_lead(waiter))):
            if leader is not None:
                self._discard_watched()  # One poll object cannot be in two polls.
            self._leader = waiter
            self._followers.pop(waiter.request, None)
        if waiter is self._leader:
            self._leader_sleeps_until = -NEVER
            self._leaders_turns += 1
        self._act(action, arguments)
        waiter.watched = None
        if waiter.request.done:
            if waiter is self._leader:
                self._leader = None
                self._find_leader()
        elif waiter is self._leader:
            waiter.watched = self._watched if self._watched and self._alarm else self._watch_all()
            latest = NEVER if self._alarm else monotonic() + _SLEEP_WITHOUT_ALARM
            waiter.due = self._leader_sleeps_until = min(self.due(), latest)
        else:
            waiter.sleep = self._followers[waiter.request] = threading.Lock()
            waiter.sleep.acquire()

    def _turn_of_stand_in(self, stand_in: StandIn) -> bool:
        """Says whether it is to come again."""
        if self.pid != os.getpid():
            return False
        self._turns.take(self._step_in, stand_in)
        return self._stand_in is stand_in

    def _step_in(self, stand_in: StandIn) -> None:
        if self._stand_in not in (None, stand_in):
            return
        self._stand_in = None  # So another can start, if an exception ends this one.
        if not self.engine.is_winding_up():
            return
        watched, stand_in.watched = stand_in.watched, None
        if self._leader is None or self._leader.is_over():
            if watched is not None and stand_in.watched_at == self._last_turn_at:
                self._act(watched.serve, (stand_in.events,))
            else:
                self._act(self._catch_up, ())
            stand_in.watched, stand_in.watched_at = Watched(self._links), self._last_turn_at
        self._stand_in = stand_in

    def _submit(self, waiter: _Waiter) -> None:
        now = monotonic()
        if waiter is self._leader and now - self._last_turn_at > _CATCH_UP_AFTER:
            self._catch_up()
        if waiter.thread in self._by_thread:
            self._give_up_for_the_departed()
        self._by_thread.setdefault(waiter.thread, waiter)
        self._begin(waiter.request, waiter, now)

    def _give_up_for_the_departed(self) -> None:
        for thread, waiter in self._by_thread.copy().items():
            if waiter.is_over() and self._by_thread.get(thread) is waiter:
                del self._by_thread[thread]
        super()._give_up_for_the_departed()

    def _give_up(self, request: Request[Any]) -> None:
        self._followers.pop(request, None)
        super()._give_up(request)

    def _watch_all(self) -> Watched:
        if self._alarm is None:
            self._alarm = _new_alarm()
        watched = Watched(self._links)
        if self._alarm is not None:
            watched.poll.register(self._alarm[0], POLLIN)
        self._watched = watched
        return watched

    def _serve(self, watched: Watched, events: list[tuple[int, int]]) -> None:
        if watched is self._watched:  # Otherwise a descriptor may mean another socket.
            if self._alarm is not None and (self._alarm[0].fileno(), POLLIN) in events:
                self._alarm[0].recv(4096)
            watched.serve(events)

    def _wake(self, finished: list[Request[Any]]) -> None:
        if self._followers:
            for request in finished:
                if request in self._followers:
                    wake(self._followers[request])
                    del self._followers[request]
        leader = self._leader
        if leader is None or leader.is_over():
            self._leader = None
            self._find_leader()
        elif self._leader_sleeps_until != -NEVER and self._alarm is not None:
            stale = self._watched is None or self.due() < self._leader_sleeps_until
            if stale or leader.request.done:
                self._leader_sleeps_until = -NEVER
                self._alarm[1].send(b"!")

    def _find_leader(self) -> None:
        """The follower that is woken leads unless another thread has a turn first."""
        self._leader_sleeps_until = -NEVER
        if self._followers:
            wake(next(iter(self._followers.values())))
        elif self.engine.refusal is not None and self._alarm is not None:
            self._discard_watched()
            alarm, self._alarm = self._alarm, None
            for end in alarm:
                end.close()


def _new_alarm() -> tuple[socket.socket, socket.socket] | None:
    """None while the process has no descriptors to spare, as when many clients greet a load balancer at once."""
    try:
        alarm = socket.socketpair()
    except OSError as error:
        if error.errno in (errno.EMFILE, errno.ENFILE):
            return None
        raise
    for end in alarm:
        end.setblocking(False)
    return alarm
