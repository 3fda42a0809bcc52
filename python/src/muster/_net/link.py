"""A non-blocking socket, with or without TLS, under one channel."""

from __future__ import annotations

import errno
import os
import socket
import sys
from time import monotonic

from .._engine.settings import host_and_port
from .._errors import Status
from .._typing import TYPE_CHECKING, Callable, Protocol
from .interrupts import is_from_system

if TYPE_CHECKING:
    import ssl

    from .._engine.channel import Channel
    from .names import Place

_READ_BYTES = 64 << 10

_TCP_RTO_MIN_US = 45

#: Just over the 40 ms for which the node's end may put off its acknowledgement.
_LEAST_TIMEOUT_MICROS = 50_000


def _resend_sooner(connection: socket.socket) -> None:
    """A lost call would otherwise hold up a whole round for 200 ms. Linux has the option from 6.15 on."""
    if sys.platform == "linux":
        try:
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _LEAST_TIMEOUT_MICROS)
        except OSError as error:
            if not is_from_system(error):
                raise


class Watcher(Protocol):
    """What a link needs of its driver."""

    tls: ssl.SSLContext | None

    def watch(self, link: Link) -> None: ...
    def unwatch(self, link: Link) -> None: ...


class Link:
    """Reports whatever happens to the engine, and tells its driver what to watch the socket for."""

    def __init__(self, channel: Channel, driver: Watcher) -> None:
        self.channel = channel
        self.socket: socket.socket | None = None
        self.wants_to_write = False
        self._driver = driver
        #: The next stage of opening the connection, until it is open.
        self._opening: Callable[[], None] | None = self._finish_connecting
        self._unsent: memoryview | None = None
        self._would_block: tuple[type[OSError], ...] = (BlockingIOError,)

    def connect(self, place: Place) -> None:
        family, address = place
        try:
            self.socket = socket.socket(family, socket.SOCK_STREAM)
            self.socket.setblocking(False)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            _resend_sooner(self.socket)
            code = self.socket.connect_ex(address)
            if code not in (0, errno.EINPROGRESS):
                raise OSError(code, os.strerror(code))
        except OSError as error:
            self._fail(error)
        else:
            self._want_to_write(True)

    def on_ready(self, readable: bool, writable: bool) -> None:
        if not self.channel.open:
            return
        try:
            if self._opening is not None:
                self._opening()
                return
            if readable:
                self._read()
            if writable and self.channel.open and self._write():
                self.channel.keeper.heard(self.channel, monotonic())  # A node that takes a call in is not silent.
        except OSError as error:
            self._fail(error)

    def drain(self) -> None:
        """Reads all that has come. Unlike a poll, this never lets another green thread run."""
        try:
            while self._opening is None and self.channel.open and self._read():
                pass
        except OSError as error:
            self._fail(error)

    def flush(self) -> None:
        if self._opening is None and not self.wants_to_write:
            try:
                self._write()
            except OSError as error:
                self._fail(error)

    def close(self) -> None:
        if self.socket is not None:
            self._driver.unwatch(self)
            self.socket.close()
            self.socket = None

    def _finish_connecting(self) -> None:
        assert self.socket is not None
        code = self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        tls = self._driver.tls
        if code:
            raise OSError(code, os.strerror(code))
        if tls is None:
            self._opened()
        else:
            from .tls import name_to_verify, refreshed

            tls = self._driver.tls = refreshed(tls)
            name = name_to_verify(tls, host_and_port(self.channel.address)[0])
            self._driver.unwatch(self)
            self.socket = tls.wrap_socket(self.socket, server_hostname=name, do_handshake_on_connect=False)
            self._driver.watch(self)
            self._opening = self._shake_hands
            self._shake_hands()

    def _shake_hands(self) -> None:
        import ssl

        from .tls import note_accepted, refusal_in

        assert isinstance(self.socket, ssl.SSLSocket)
        try:
            self.socket.do_handshake()
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as wanted:
            self._want_to_write(isinstance(wanted, ssl.SSLWantWriteError))
        except ssl.SSLError as error:
            if (message := refusal_in(error)) is None:
                raise
            self.channel.keeper.refused(self.channel, Status.DENIED, message, monotonic())
        else:
            self._would_block = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)
            note_accepted(self._driver.tls, self.channel.address, self.socket)
            self._opened()

    def _opened(self) -> None:
        self._opening = None
        self._write()

    def _read(self) -> bool:
        """Says whether more may have come.

        It goes on after filling a frame, since TLS may hold bytes that no longer make the socket readable.
        """
        assert self.socket is not None
        channel = self.channel
        try:
            while channel.open:
                if channel.gap is not None and (count := self.socket.recv_into(channel.gap)):
                    channel.filled(count, monotonic())
                elif channel.gap is None and (data := self.socket.recv(_READ_BYTES)):
                    channel.received(data, monotonic())
                    if channel.gap is None:
                        break
                else:
                    raise ConnectionError(errno.ECONNRESET, "the node closed the connection")
        except self._would_block as error:
            if not is_from_system(error):
                raise
            return False
        return True

    def _write(self) -> bool:
        """Writes until the socket is full, and says whether it took anything."""
        assert self.socket is not None
        progressed = False
        try:
            while self._unsent or self.channel.output:
                unsent = self._unsent = self._unsent or memoryview(self.channel.take_output())
                self._unsent = unsent[self.socket.send(unsent) :] or None
                progressed = True
        except self._would_block as error:
            if not is_from_system(error):
                raise
            self._want_to_write(True)
        else:
            self._want_to_write(False)
        return progressed

    def _want_to_write(self, wanted: bool) -> None:
        if wanted != self.wants_to_write:
            self.wants_to_write = wanted
            self._driver.watch(self)

    def _fail(self, error: OSError) -> None:
        if not is_from_system(error):
            raise error
        if self.channel.open:
            self.channel.keeper.failed(self.channel, error.strerror or str(error), monotonic())
