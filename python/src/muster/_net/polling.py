"""Waits for sockets by `select.poll`, or by a stand-in where eventlet has taken that away."""

from __future__ import annotations

import select
import socket
from importlib import import_module

from .._typing import TYPE_CHECKING
from .interrupts import is_from_system

if TYPE_CHECKING:
    from .._engine.channel import Channel
    from .link import Link

POLLIN = 1
POLLOUT = 4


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
        return self.poll.peek() if isinstance(self.poll, _SelectPoll) else self.poll.poll(0)

    def serve(self, events: list[tuple[int, int]]) -> None:
        for descriptor, mask in events:
            link = self._by_descriptor.get(descriptor)
            if link is not None:
                link.on_ready(mask != POLLOUT, bool(mask & POLLOUT))


def _new_poll() -> select.poll | _SelectPoll:
    return select.poll() if hasattr(select, "poll") else _SelectPoll()


class _SelectPoll:
    """Eventlet's `select` lets other green threads run, and has no limit on descriptors' numbers."""

    def __init__(self) -> None:
        self._reading: list[int] = []
        self._writing: list[int] = []

    def register(self, watched: socket.socket, mask: int) -> None:
        self._reading.append(watched.fileno())
        if mask & POLLOUT:
            self._writing.append(watched.fileno())

    def peek(self) -> list[tuple[int, int]]:
        """Past eventlet, which allows a socket only one reader at a time."""
        poll: select.poll = import_module("eventlet.patcher").original("select").poll()
        for descriptor in self._reading:
            poll.register(descriptor, POLLIN | (POLLOUT if descriptor in self._writing else 0))
        return poll.poll(0)

    def poll(self, millis: float) -> list[tuple[int, int]]:
        try:
            readable, writable, _ = select.select(self._reading, self._writing, [], millis / 1000)
        except OSError as error:  # Another green thread has closed one of the sockets, and the caller will look again.
            if not is_from_system(error):
                raise
            return []
        return [(ready, POLLIN) for ready in readable] + [(ready, POLLOUT) for ready in writable]
