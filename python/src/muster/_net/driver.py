"""What the blocking and asyncio drivers share: carrying out the engine's wishes on sockets."""

from __future__ import annotations

import atexit
import os
from abc import ABC, abstractmethod
from time import monotonic, time
from weakref import WeakSet

from .._engine.engine import STAMP_LIFE
from .._errors import MusterError
from .._typing import TYPE_CHECKING, Any
from . import names
from .link import Link
from .polling import POLLIN, POLLOUT, new_poll

if TYPE_CHECKING:
    import ssl

    from .._engine.channel import Channel
    from .._engine.engine import Engine
    from .._engine.request import Request
    from .race import Race


class Driver(ABC):
    """Belongs to the process that made it."""

    def __init__(self, engine: Engine, tls: ssl.SSLContext | None) -> None:
        self.engine = engine
        self.tls = tls
        self.pid = os.getpid()
        self._links: dict[Channel, Link] = {}
        #: For channels to names, until each has its link.
        self._races: dict[Channel, Race] = {}
        self._last_request_by_wall_clock = time()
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

    def due(self) -> float:
        """When the next turn is needed, if nothing happens before."""
        return min(self.engine.due, *(race.due for race in self._races.values())) if self._races else self.engine.due

    def open_link(self, channel: Channel, place: names.Place) -> None:
        link = self._links[channel] = Link(channel, self)
        link.connect(place)

    def close_link(self, channel: Channel) -> None:
        if channel in self._links:
            self._links.pop(channel).close()

    def finish_race(self, channel: Channel, winner: Channel) -> None:
        link = self._links[channel] = self._links.pop(winner)
        link.channel = channel
        self._races.pop(channel).close()

    def for_child(self) -> Driver:
        """Touches no lock, event loop or socket: after a fork, those are the parent's."""
        return type(self)(self.engine.successor(), self.tls)

    def _raise_left_over(self) -> None:
        failure, self.engine.left_over = self.engine.left_over, None
        if failure is not None:
            raise failure

    def _begin(self, request: Request[Any], now: float) -> None:
        """Clones of a snapshot all hold one id and a dead connection, and only the wall clock may show the gap."""
        wall_clock = time()
        if wall_clock - self._last_request_by_wall_clock > STAMP_LIFE:
            self.engine.doubt_connection()
        self._last_request_by_wall_clock = wall_clock
        self.engine.submit(request, now)

    def _advance(self) -> None:
        engine = self.engine
        home = engine.home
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
        watched = Watched(self._links)
        watched.serve(watched.poll.poll(0))


def report(failure: MusterError) -> None:
    """For a failure that cannot be raised."""
    import logging

    logging.getLogger("muster").warning("%s", failure)


_drivers: WeakSet[Driver] = WeakSet()


@atexit.register
def _withdraw_abandoned_waits() -> None:
    """A take that Ctrl-C or a deadline cut short would otherwise swallow an item after the program has ended."""
    for driver in list(_drivers):
        engine = driver.engine
        owes = engine.tracker.abandoned or engine.tracker.closing.has_loose_calls()
        if driver.pid == os.getpid() and (owes or engine.is_closing() or engine.left_over):
            try:
                driver.close()
            except MusterError as failure:
                report(failure)


class Watched:
    """The links' sockets at one moment. Unlike epoll, poll keeps nothing in the kernel for a forked child to share."""

    def __init__(self, links: dict[Channel, Link]) -> None:
        self.poll = new_poll()
        self._by_descriptor = {}
        for link in links.values():
            if link.socket is not None:
                self._by_descriptor[link.socket.fileno()] = link
                self.poll.register(link.socket, POLLIN | (POLLOUT if link.wants_to_write else 0))

    def serve(self, events: list[tuple[int, int]]) -> None:
        for descriptor, mask in events:
            link = self._by_descriptor.get(descriptor)
            if link is not None:
                link.on_ready(mask != POLLOUT, bool(mask & POLLOUT))
