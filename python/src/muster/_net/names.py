"""Finds hosts' addresses without ever making the caller wait for a name server."""

from __future__ import annotations

import _thread
import os
import socket

from .._engine.settings import AddressError, host_and_port
from .._typing import Any
from .interrupts import is_from_builtin

#: A socket's family and the address to connect it to.
Place = tuple[int, Any]

_under_way: dict[str, Lookup] = {}
_last_found: dict[str, list[Place]] = {}
os.register_at_fork(after_in_child=_under_way.clear)


def numeric(address: str) -> Place | None:
    """None for what has to be looked up. Under gevent, `getaddrinfo` would let a timeout into the caller's turn."""
    try:
        host, port = host_and_port(address)
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        socket.inet_pton(family, host)
    except (OSError, ValueError) as error:
        if not (isinstance(error, AddressError) or is_from_builtin(error)):
            raise
        return None
    return family, (host, port)


def as_text(place: Place) -> str:
    family, (host, port, *_) = place
    return f"[{host}]:{port}" if family == socket.AF_INET6 else f"{host}:{port}"


def look_up(address: str) -> Lookup:
    """A look-up cannot be interrupted, so each name has at most one, which runs on when its callers have given up."""
    lookup = _under_way.setdefault(address, Lookup(address))
    if not lookup.runners:  # An exception may have kept its first caller from starting it.
        try:
            _thread.start_new_thread(lookup.run, ())
        except RuntimeError as error:  # No thread can start while the interpreter exits.
            if not is_from_builtin(error):
                raise
            lookup.run()
    return lookup


class Lookup:
    def __init__(self, address: str) -> None:
        self.done = False
        self.problem = "no answer from the name server"
        self._address = address
        #: The first of these does the work.
        self.runners: list[object] = []

    def places(self) -> list[Place]:
        """What the name last stood for, even if this look-up has failed or is still waiting."""
        return _last_found.get(self._address, [])

    def run(self) -> None:
        self.runners.append(runner := object())
        if self.runners[0] is not runner:
            return
        try:
            _last_found[self._address] = _resolve(self._address)
        except (OSError, ValueError) as error:
            self.problem = getattr(error, "strerror", None) or str(error)
        finally:
            _under_way.pop(self._address, None)
            self.done = True


def _resolve(address: str) -> list[Place]:
    """Passing bytes saves loading the IDNA codec."""
    host, port = host_and_port(address)
    found = socket.getaddrinfo(host.encode() if host.isascii() else host, port, type=socket.SOCK_STREAM)
    return [(family, place) for family, _, _, _, place in found]
