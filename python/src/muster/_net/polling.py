"""Waits for sockets by `select.poll`, or by a stand-in where eventlet has taken that away."""

from __future__ import annotations

import select
import socket
import threading  # Its names are looked up late, since eventlet may replace them after this import.
from importlib import import_module

from .._typing import TYPE_CHECKING, Any
from .turns import wake

if TYPE_CHECKING:
    from .._engine.channel import Channel
    from .link import Link

POLLIN = 1
POLLOUT = 4
#: With none at all, eventlet would let no other green thread run.
_SHORTEST_SLEEP = 1e-6


class Watched:
    """The links' sockets at one moment. Unlike epoll, poll keeps nothing in the kernel for a forked child to share."""

    def __init__(self, links: dict[Channel, Link]) -> None:
        self.poll = _new_poll()
        self._by_descriptor = {}
        for link in links.values():
            if link.socket is not None:
                self._by_descriptor[link.socket.fileno()] = link
                self.poll.register(link.socket, POLLIN | (POLLOUT if link.wants_to_write else 0))

    def peek(self) -> list[tuple[int, int]]:
        """What has happened so far. Another thread may be waiting for the same sockets."""
        return self.poll.peek() if isinstance(self.poll, _EventletPoll) else self.poll.poll(0)

    def discard(self) -> None:
        """It comes before any of the sockets is closed or watched anew."""
        if isinstance(self.poll, _EventletPoll):
            self.poll.discard()

    def serve(self, events: list[tuple[int, int]]) -> None:
        for descriptor, mask in events:
            link = self._by_descriptor.get(descriptor)
            if link is not None:
                link.on_ready(mask != POLLOUT, bool(mask & POLLOUT))


def _new_poll() -> select.poll | _EventletPoll:
    return select.poll() if hasattr(select, "poll") else _EventletPoll()


class _EventletPoll:
    """It listens at eventlet's hub by itself, since eventlet's `select` cannot be ended from outside.

    The hub allows a socket one listener, and breaks if a socket is closed while it has any.
    """

    def __init__(self) -> None:
        self._system: select.poll = import_module("eventlet.patcher").original("select").poll()
        self._masks: dict[int, int] = {}
        self._hub: Any = None
        self._listeners: list[object] = []
        self._sleep = threading.Lock()
        self._is_discarded = False

    def register(self, watched: socket.socket, mask: int) -> None:
        self._system.register(watched, mask)
        self._masks[watched.fileno()] = mask

    def peek(self) -> list[tuple[int, int]]:
        return self._system.poll(0)

    def poll(self, millis: float) -> list[tuple[int, int]]:
        if self._is_discarded:
            return []
        hub = self._hub = import_module("eventlet.hubs").get_hub()
        self._sleep.acquire(blocking=False)
        try:
            for descriptor, mask in self._masks.items():
                for kind in (hub.READ, hub.WRITE) if mask & POLLOUT else (hub.READ,):
                    self._listeners.append(hub.add(kind, descriptor, self._wake, self._wake, self._wake))
            self._sleep.acquire(timeout=max(millis / 1000, _SHORTEST_SLEEP))
        finally:
            self._stop_listening()
        return self.peek()

    def discard(self) -> None:
        self._is_discarded = True
        self._stop_listening()
        self._wake()

    def _wake(self, *_: object) -> None:
        wake(self._sleep)

    def _stop_listening(self) -> None:
        while self._listeners:
            self._hub.remove(self._listeners.pop())
