"""Runs a client's engine in simulated time, against a node that a test plays."""

from __future__ import annotations

import json
from typing import Any

from conftest import ROOT

from muster._client import BaseClient
from muster._engine.channel import Channel
from muster._engine.engine import Engine
from muster._engine.request import Request
from muster._wire import frames, values
from muster._wire.primitives import Reader, varint

WELCOME = bytes.fromhex(json.loads((ROOT / "docs/protocol-vectors.json").read_text(encoding="utf-8"))["welcome"]["hex"])


class Node:
    """Stands in for the driver. It welcomes each connection and has room for every call, and does nothing else."""

    blocks = True

    def __init__(self, engine: Engine, _tls: object) -> None:
        self.engine, self.now = engine, 0.0
        self.connections: list[Channel] = []
        #: Each call's request id, and its bytes after that.
        self.calls: list[tuple[int, bytes]] = []
        self.pings = 0
        self.room = b""
        self.starts: list[bytes] = []

    def keep_in_touch(self) -> None:
        """A test takes every turn itself."""

    def run(self, request: Request[Any]) -> Request[Any]:
        request.keep_lease = None  # No thread renews in simulated time.
        self.engine.submit(request, self.now)
        self.turn()
        return request

    def turn(self) -> None:
        home = self.engine.home
        self.engine.advance(self.now)
        while home.changed or (home.current and home.current.output):
            if not home.changed:
                self._read(home.current)
            elif (channel := home.changed.pop(0)).open:
                self.connections.append(channel)
                channel.take_output()
                channel.received(WELCOME, self.now)
            self.engine.advance(self.now)

    def pass_time(self, seconds: float) -> None:
        end = self.now + seconds
        while self.now < end:
            self.now = min(max(self.engine.due, self.now + 0.001), end)
            self.turn()

    def send(self, data: bytes) -> None:
        self.connections[-1].received(data, self.now)
        self.turn()

    def reply(self, value: object = None, status: int = 0) -> None:
        """Answers the last call."""
        self.send(reply_to(self.calls[-1][0], value, status))

    def _read(self, channel: Channel) -> None:
        data = b"".join(channel.take_output() for _ in iter(lambda: bool(channel.output), False))
        while data:
            end = 4 + int.from_bytes(data[:4], "little")
            frame, data = data[4:end], data[end:]
            self.pings += frame[0] == frames.PING
            if frame[0] == frames.ROOM_WANTED:
                channel.received(frames.frame(frames.ROOM, self.room), self.now)
            elif frame[0] == frames.START:
                self.starts.append(frame[1:])
            elif frame[0] in (frames.CALL, frames.CHAIN):
                reader = Reader(frame, 1)
                self.calls.append((reader.varint(), frame[reader.position :]))


def reply_to(request_id: int, value: object, status: int = 0) -> bytes:
    body = b"why" if status else values.encode([value])
    return frames.frame(frames.REPLY, varint(request_id) + varint(0) + bytes([status]) + body)


def scripted(monkeypatch: Any, addresses: str = "a:1", **settings: Any) -> tuple[Any, Node]:
    """A client whose methods return their requests, and its node."""
    monkeypatch.setattr("muster._session.Session.driver", lambda session: session._driver)
    monkeypatch.setattr(BaseClient, "_driver_class", staticmethod(lambda: Node))
    client = BaseClient(f"c1@{addresses}", nodes="only-given", **settings)
    return client, client._session.driver()
