"""What the blocking and asyncio drivers share: carrying out the engine's wishes on sockets."""

from __future__ import annotations

import atexit
import os
from abc import ABC, abstractmethod
from time import monotonic, time
from weakref import WeakSet

from .._engine.engine import STAMP_LIFE
from .._errors import MusterError
from .._typing import TYPE_CHECKING, Any, Callable, Protocol
from . import names, signals
from .link import Link
from .turns import Turns

if TYPE_CHECKING:
    import ssl

    from .._engine.channel import Channel
    from .._engine.engine import Engine
    from .._engine.request import Request
    from .race import Race

#: Each request looks at this many callers on average, to find those that have gone without a word.
_CALLERS_CHECKED = 16


class Caller(Protocol):
    """The thread or coroutine that waits for a request."""

    def is_over(self) -> bool: ...


class Driver(ABC):
    """Belongs to the process that made it. The engine and the links are used only in turns.

    An exception can cut a turn short anywhere. The next turn then drops every link before it does anything else, since
    bytes may have been sent or received without being counted.
    """

    #: Whether any thread may run a request, and wait for it.
    blocks = False

    def __init__(self, engine: Engine, tls: ssl.SSLContext | None) -> None:
        self.engine = engine
        self.tls = tls
        self.pid = os.getpid()
        #: By process, so that all of a forked child's threads get the same one.
        self._successors: dict[int, Driver] = {}
        self._turns = Turns(self._start_over)
        #: Each request, until it has been given up or its caller has taken the outcome. Only the latter needs no turn.
        self._callers: dict[Request[Any], Caller] = {}
        self._callers_to_check = 0
        self._links: dict[Channel, Link] = {}
        #: For channels to names, until each has its link.
        self._races: dict[Channel, Race] = {}
        self._last_turn_at = monotonic()
        self._last_turn_by_wall_clock = time()
        _drivers.add(self)

    @abstractmethod
    def run(self, request: Request[Any]) -> Any:
        """Returns the request's outcome, or a coroutine for it."""

    @abstractmethod
    def close(self) -> None: ...

    @abstractmethod
    def watch(self, link: Link) -> None:
        """The link has a new socket, or has changed its mind about writing."""

    @abstractmethod
    def unwatch(self, link: Link) -> None:
        """The link is about to give up its socket."""

    @abstractmethod
    def _wake(self, finished: list[Request[Any]]) -> None:
        """Ends a turn. A request may be named more than once, and its caller may have gone."""

    def keep_in_touch(self) -> None:  # noqa: B027
        """A caller has left, perhaps with something to give back. An event loop gives that its turns anyway."""

    def take_on(self, errand: Request[Any]) -> None:
        """Makes a call however long that takes, or else tells the closer. Any thread may ask."""
        self.engine.errands.append(errand)
        self.keep_in_touch()

    def send_ahead(self, requests: list[Request[Any]], caller: Caller) -> None:
        """Sends them all at once. `run` then waits for each, and those that are left when the caller is over end."""
        self._turn(self._begin_all, requests, caller)

    def due(self) -> float:
        """When the next turn is needed, if nothing happens before."""
        return min(self.engine.due, *(race.due for race in self._races.values())) if self._races else self.engine.due

    def open_link(self, channel: Channel, place: names.Place) -> None:
        link = self._links[channel] = Link(channel, self)
        link.connect(place)

    def close_link(self, channel: Channel) -> None:
        if channel in self._links:
            self._links[channel].close()
            del self._links[channel]

    def finish_race(self, channel: Channel, winner: Channel) -> None:
        link = self._links[channel] = self._links[winner]
        del self._links[winner]
        link.channel = channel
        self._races.pop(channel).close()

    def has_loose_ends(self) -> bool:
        """Whether `close` may have something to release, put back or report for a caller that has left."""
        deserted = any(map(self._is_deserted, self._callers.copy().values()))
        return deserted or self._turns.was_cut_short() or self.engine.has_loose_ends()

    def for_child(self) -> Driver:
        """Touches no lock, event loop or socket: after a fork, those are the parent's."""
        return self._successors.setdefault(os.getpid(), type(self)(self.engine.successor(), self.tls))

    def _turn(self, action: Callable[..., None] | None = None, *arguments: object) -> None:
        self._turns.take(self._act, action, arguments)

    def _act(self, action: Callable[..., None] | None, arguments: tuple[object, ...]) -> None:
        if action is not None:
            action(*arguments)
        self._allow_for_pause()
        self._advance()
        finished = self.engine.procedures.finished
        self._wake(finished)
        finished.clear()

    def _start_over(self) -> None:
        """May itself be cut short, and is then repeated."""
        self._races.clear()
        for channel in list(self._links):
            channel.open = False
            self.close_link(channel)
        self.engine.start_over(list(self._callers))
        self._give_up_for_the_departed()

    def _begin(self, request: Request[Any], caller: Caller, now: float) -> None:
        if self.engine.tracker.program is not None and request.may_need_place():
            request.signals_raised, request.meets_signals = signals.exceptions_so_far(), signals.watch()
        self._callers_to_check += _CALLERS_CHECKED
        if self._callers_to_check >= len(self._callers):
            self._give_up_for_the_departed()
        was_sent_ahead = request in self._callers
        self._callers[request] = caller
        if not was_sent_ahead:
            self.engine.submit(request, now)

    def _begin_all(self, requests: list[Request[Any]], caller: Caller) -> None:
        self._catch_up()
        now = monotonic()
        for request in requests:
            self._begin(request, caller, now)

    def _hand_over(self, request: Request[Any]) -> Any:
        """If any other exception than the request's own follows, the request must still be given up."""
        try:
            outcome = request.outcome()
        except BaseException as error:
            if error is request.error:
                self._callers.pop(request, None)
            raise
        del self._callers[request]
        return outcome

    def _give_up(self, request: Request[Any]) -> None:
        self.engine.tracker.give_up(request)
        self._callers.pop(request, None)

    def _give_up_for_the_departed(self) -> None:
        """A second exception can keep a caller from giving up by itself."""
        self._callers_to_check = 0
        for request, caller in self._callers.copy().items():
            if caller.is_over() and request in self._callers:  # In this order, since it may just have left properly.
                self._give_up(request)

    def _is_deserted(self, caller: Caller) -> bool:
        return caller.is_over()

    def _begin_closing(self) -> None:
        self._catch_up()  # An item may have lain in the socket for longer than the cluster remembers it.
        self._give_up_for_the_departed()
        self.engine.begin_closing(monotonic())

    def _raise_left_over(self) -> None:
        failure = self.engine.left_over
        if failure is not None:
            try:
                self.engine.left_over = None
                raise failure
            except BaseException as raised:
                if raised is not failure:
                    self.engine.left_over = failure
                raise

    def _allow_for_pause(self) -> None:
        """Clones of a snapshot all hold one id and a dead connection, and only the wall clock may show the gap."""
        now, wall_clock = monotonic(), time()
        if max(now - self._last_turn_at, wall_clock - self._last_turn_by_wall_clock) > STAMP_LIFE:
            self._catch_up()
            self.engine.doubt_connection()
        self._last_turn_at, self._last_turn_by_wall_clock = now, wall_clock

    def _advance(self) -> None:
        engine = self.engine
        home = engine.home
        if engine.is_closing():
            self._give_up_for_the_departed()
            engine.callers = list(self._callers)
        while True:
            engine.advance(monotonic())
            while home.changed:
                self._open_or_close(home.changed.pop(0))
            if self._races:
                for race in list(self._races.values()):
                    if race.channel.open:
                        race.advance(monotonic())
            for channel, link in self._links.items():
                if channel.output:
                    link.flush()
            has_room_again = engine.held_back and home.current is not None and not home.current.is_congested()
            if not (home.changed or has_room_again):
                return

    def _open_or_close(self, channel: Channel) -> None:
        if not channel.open:
            self.close_link(channel)
            if channel in self._races:
                self._races.pop(channel).close()
        elif (place := names.numeric(channel.address)) is None:
            from .race import Race

            self._races[channel] = Race(channel, self, monotonic())
        else:
            self.open_link(channel, place)
            if not channel.open:
                self.engine.advance(monotonic())  # It failed at once, so the next attempt has yet to be planned.

    def _catch_up(self) -> None:
        """Reads what came while nobody was listening, so that a call is not sent into a connection that has ended."""
        for link in list(self._links.values()):
            link.drain()


def report(failure: MusterError) -> None:
    """For a failure that cannot be raised."""
    import logging

    items = getattr(failure, "items", ())
    logging.getLogger("muster").warning("%s%s", failure, f" The items: {items!r}" if items else "")


_drivers: WeakSet[Driver] = WeakSet()


@atexit.register
def _tie_up_loose_ends() -> None:
    """A take that Ctrl-C cut short may have an item to put back. Leases would expire, but others may be waiting."""
    for driver in list(_drivers):
        if driver.pid == os.getpid() and driver.has_loose_ends():
            try:
                driver.close()
            except MusterError as failure:
                report(failure)
