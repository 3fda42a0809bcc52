"""The program of the process that `standby` starts."""

from __future__ import annotations

import os
import pickle
import select
import socket
import sys
import threading
import time
from contextlib import suppress

from .._engine.engine import Engine
from .._engine.request import Options, Request
from .._errors import Status
from .._net.blocking import BlockingDriver
from .._typing import Any
from .pace import Pace
from .reaping import take_standbys_name
from .renewals import send_together
from .standby import (
    INBOX,
    LIFELINE,
    LOCKER_OUT,
    MOST_MESSAGE_BYTES,
    SECONDS_BETWEEN_STARTS,
    shared_clock,
    standby_command,
)
from .understudy import Understudy, inherited_messages
from .wills import Wills, will_for

_TICK = 0.1
#: By then its holder may start another.
_IDLE_SECONDS = SECONDS_BETWEEN_STARTS + 1
_MOST_DESCRIPTORS = 1 << 16
_ENDS = (Status.LEASE_LOST, Status.NO_NAMESPACE, Status.WRONG_TYPE, Status.ABORTED, Status.DELETED)


class _Lease:
    def __init__(self, message: Any, earlier: _Lease | None) -> None:
        self.message, terms = message, message.terms
        self.settings, self.renewal, self.period = terms.settings, terms.renewal, terms.period
        self.will = will_for(terms.renewal)
        self.due = terms.due + terms.period / 2
        self.pace: Pace = earlier.pace if earlier is not None and earlier.period == self.period else Pace(self.period)


class _Client:
    def __init__(self) -> None:
        self.leases: dict[int, _Lease] = {}
        self._thread: threading.Thread | None = None

    def review(self, holder: int) -> None:
        """Each has a thread, so that a cluster which is away holds up no other's leases."""
        if (self._thread is None or not self._thread.is_alive()) and (due := self._due()):
            self._thread = threading.Thread(target=self._stand_in, args=(due[0], holder))
            self._thread.start()

    def _due(self) -> list[_Lease]:
        now = shared_clock()
        return [lease for lease in self.leases.copy().values() if lease.due <= now]

    def _stand_in(self, first: _Lease, holder: int) -> None:
        """Until the holder has spoken of that lease again."""
        settings, tls = pickle.loads(first.settings)
        driver = BlockingDriver(Engine(settings), tls)
        try:
            while first in self.leases.copy().values():
                if (due := self._due()) and _is_running(holder):
                    _renew(due, driver)
                time.sleep(_TICK)
        finally:
            driver.close()


def _renew(leases: list[_Lease], driver: BlockingDriver) -> None:
    began = shared_clock()
    renewals: list[Request[Any]] = [
        Request("change", Options(deadline=each.pace.deadline()), each.renewal) for each in leases
    ]
    send_together(renewals, driver)
    ended = shared_clock()
    for lease, renewal in zip(leases, renewals):
        lease.pace.note(renewal, ended - began)
        has_ended = renewal.value is False or getattr(renewal.error, "status", None) in _ENDS
        lease.due = float("inf") if has_ended else max(began + lease.period, ended + lease.pace.rest())


def _is_running(pid: int) -> bool:
    """A holder that is stopped must lose its leases, as a dead one does."""
    if sys.platform == "linux":
        try:
            with open(f"/proc/{pid}/stat", "rb") as file:
                state = file.read().rpartition(b")")[2]
        except OSError:
            return False
    else:
        import subprocess

        state = subprocess.run(["ps", "-o", "state=", "-p", str(pid)], capture_output=True).stdout
    return state.strip()[:1] not in (b"", b"T", b"t", b"Z", b"X")


def _end(understudy: Understudy) -> None:
    understudy.dismiss_for_good()
    os._exit(0)


def _wills_of(clients: dict[int, _Client]) -> dict[int, tuple[bytes, list[bytes]]]:
    wanted = {}
    for number, client in clients.copy().items():
        leases = list(client.leases.copy().values())[::-1]
        if wills := list(dict.fromkeys(lease.will for lease in leases if lease.will is not None)):
            wanted[number] = leases[0].settings, wills
    return wanted


def _end_with_holder(understudy: Understudy, wills: Wills) -> None:
    """First says that it is ready. The holder leaves that unread, so its end resets the connection."""
    with suppress(OSError):
        os.write(LIFELINE, b"!")
        os.read(LIFELINE, 1)
    try:
        wills.complete(has_unread=lambda: _has_message(0))
    finally:
        _end(understudy)


def _watch(clients: dict[int, _Client], holder: int, understudy: Understudy, wills: Wills) -> None:
    while True:
        time.sleep(_TICK)
        understudy.replace_if_dead()
        for client in clients.copy().values():
            client.review(holder)
        wills.review()


def _has_message(within: float) -> bool:
    return bool(select.select([INBOX], [], [], within)[0])


def _heed(message: Any, clients: dict[int, _Client]) -> None:
    leases = clients.setdefault(message.client, _Client()).leases
    earlier = leases.get(message.holder)
    if earlier is not None and earlier.message.number > message.number:
        return
    if message.terms is None:
        leases.pop(message.holder, None)
    else:
        leases[message.holder] = _Lease(message, earlier)
    if not leases:
        del clients[message.client]


def _listen(clients: dict[int, _Client], holder: int, understudy: Understudy) -> None:
    inbox = socket.socket(fileno=os.dup(INBOX))
    buffer = memoryview(bytearray(MOST_MESSAGE_BYTES))
    is_listening = True
    while True:
        # A program that has adopted it may be waiting for all its children.
        if is_listening and not clients and not _has_message(_IDLE_SECONDS) and os.getppid() == holder:
            inbox.shutdown(socket.SHUT_RD)  # Every later send fails, so that the holder starts another standby.
            is_listening = False
        if not (size := inbox.recv_into(buffer, 0, socket.MSG_PEEK)):
            return
        _heed(pickle.loads(buffer[:size]), clients)
        understudy.note(buffer[:size])
        inbox.recv_into(buffer)


def serve() -> None:
    def live_messages() -> list[Any]:
        return [lease.message for client in clients.copy().values() for lease in client.leases.copy().values()]

    os.closerange(LOCKER_OUT + 1, _MOST_DESCRIPTORS)
    take_standbys_name()
    clients: dict[int, _Client] = {}
    holder = int(sys.argv[2])
    for message in inherited_messages():
        _heed(message, clients)
    understudy = Understudy(standby_command(holder), live_messages)
    try:
        wills = Wills(lambda: _wills_of(clients))
        threading.Thread(target=_end_with_holder, args=(understudy, wills), daemon=True).start()
        threading.Thread(target=_watch, args=(clients, holder, understudy, wills), daemon=True).start()
        _listen(clients, holder, understudy)
        if clients:
            _end_with_holder(understudy, wills)
    finally:  # After an error too, which a successor would only repeat.
        _end(understudy)
