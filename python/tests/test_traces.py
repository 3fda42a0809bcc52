"""Runs the traces that the Java client runs too. The file explains its own form."""

import contextlib
import json
import re
from array import array
from collections import deque, namedtuple

import pytest
from conftest import ROOT

from muster import ChainBrokenError, OutcomeUnknownError, Status
from muster._chain import Chain, Links
from muster._client import BaseClient
from muster._wire import frames, values
from muster._wire.primitives import Reader, varint

TRACES = [part.strip().splitlines() for part in (ROOT / "docs/protocol-traces.txt").read_text().split("\ntrace ")[1:]]
WELCOME = json.loads((ROOT / "docs/protocol-vectors.json").read_text(encoding="utf-8"))["welcome"]
NO_TIME = 1 << 62
Sent = namedtuple("Sent", "channel request_id words stamp limit")


class ScriptedNode:
    """Stands in for a client's driver. It welcomes each connection, and keeps the calls that it gets."""

    blocks = True

    def __init__(self, engine, _tls):
        self.engine, self.connections, self.calls = engine, [], deque()
        self.now = 0

    def keep_in_touch(self):
        """A trace takes every turn itself."""

    def run(self, request):
        request.keep_lease = request.note_lease = None  # No thread renews in simulated time.
        self.engine.submit(request, self.now)
        return request

    def turn(self):
        self.engine.advance(self.now)
        while self.engine.home.changed:
            channel = self.engine.home.changed.pop(0)
            if channel.open:
                self.connections.append(channel)
                channel.take_output()
                own_id = len(self.connections).to_bytes(16, "little").hex()
                channel.received(bytes.fromhex(WELCOME["hex"].replace(WELCOME["id"], own_id)), self.now)
            self.engine.advance(self.now)
        for channel in self.connections:
            while channel.output:
                for frame in sections(channel.take_output()):
                    self._read(channel, frame)
                self.engine.advance(self.now)

    def pass_time(self, millis):
        for _ in range(millis // 10):
            self.now = round(self.now + 0.01, 2)
            self.turn()

    def _read(self, channel, frame):
        if frame[0] == frames.PING:
            channel.received(frames.frame(frames.PONG, bytes(2)), self.now)
        elif frame[0] == frames.ADDRESSES:
            channel.received(frames.frame(frames.ADDRESSES, bytes(1)), self.now)
        elif frame[0] in (frames.CALL, frames.CHAIN):
            reader = Reader(frame, 1)
            request_id, body = reader.varint(), frame[reader.position :]
            calls = sections(body) if frame[0] == frames.CHAIN else [body]
            self.calls += [Sent(channel, request_id, *describe(Reader(call))) for call in calls]


class ScriptedClient(BaseClient):
    @staticmethod
    def _driver_class():
        return ScriptedNode


def sections(data):
    while data:
        end = 4 + int.from_bytes(data[:4], "little") % (1 << 31)
        yield data[4:end]
        data = data[end:]


def describe(call):
    flags, _namespace, limit = call.byte(), call.varint(), call.varint()
    kind, stamp = flags & ~(frames.RETRY | frames.EXTEND | frames.NONCE), None
    if kind == frames.NUMBERED:
        name, number, above_floor, turn = call.text(), call.varint(), call.varint(), call.varint()
        context = f" {int.from_bytes(call.raw(8)[:2], 'little'):04x}" if turn & 2 else ""
        identity = f"{name}[{number - above_floor} {number} {turn >> 2}{context}]{'+' * (turn & 1)}"
    elif kind == frames.STEP:
        identity = f"{call.text()}/{call.text()}"
    elif kind == frames.CHOSEN:
        identity, _again = f"{call.text()}#{call.varint()}", call.varint()
    elif kind == frames.GENERATED:
        identity = f"id{call.raw(16)[0]}#{call.varint()}"
        _above_floor, stamp, _nonce = call.varint(), call.varint(), call.raw(4)
    else:
        identity = "logged" if flags & frames.LOGGED else "unrecorded"
    words = [identity + ("*" if flags & frames.RETRY else ""), call.text(), call.text(), call.text()]
    while call.has_more():
        words.append(spell(values.read(call, None)))
    return " ".join(words), stamp, f"{limit - 1 if limit else 'none'}{' extend' if flags & frames.EXTEND else ''}"


def spell(value):
    if isinstance(value, list):
        return f"[{' '.join(map(spell, value))}]"
    if isinstance(value, bytes) and value[:8].hex() == "23ee1a459e454566" and value[10:] == bytes(6):
        return f"OLDEST{value[8] - 1}" if value[8] else "NONE"
    if isinstance(value, bytes):
        return {16: "KEY", 0: "0keys", 8: "1keys", 32: "4keys"}.get(len(value)) or value.decode()
    return "null" if value is None else str(value).lower()


def value_of(word):
    for separator in ",+":
        if separator in word:
            return list(map(value_of, word.split(separator)))
    key, _, numbers = word.partition("=")
    if numbers:
        return array("q", map(int, numbers.split("/"))) if key == "turn" else [int(numbers), 1, b"", b"state"]
    return int(word) if word.isdigit() else {"true": True, "false": False, "null": None}.get(word, word)


def request(client, verb, words):
    if verb in ("checkpoint", "resume"):
        return client.checkpoint(b"state") if verb == "checkpoint" else client.resume()
    if verb == "step":
        return request(client.step(words[0]), "call", words[1:])
    if verb == "unrecorded":
        return request(client.unrecorded(), "call", words)
    if words[0].isdigit():
        return request(client.with_wait_limit(int(words[0]) / 1000), verb, words[1:])
    if verb == "chain":
        links = Links(client._options)
        for stage in " ".join(words).split(" ; "):
            with links.side_by_side() if "&" in stage else contextlib.nullcontext():
                for link in stage.split(" & "):
                    request(Chain(links, client._options), "call", link.split())
        return client._session.run(links.as_request())
    return getattr(client.object(*words[:2]), verb)(words[2], *map(value_of, words[3:]))


def outcome_of(made):
    if made.error is None:
        return spell(made.value) if made.done else "pending"
    if isinstance(made.error, RuntimeError):
        return "misused"
    if isinstance(made.error, ChainBrokenError):
        return f"broken {made.error.calls_done} {made.error.status.name}"
    if isinstance(made.error, OutcomeUnknownError):
        return " ".join(["unknown", made.error.status.name, *map(spell, made.error.items)])
    return f"refused {made.error.status.name}"


def answer(call, now, status, word="why", place=None):
    result = bytes([Status[status]]) + (word.encode() if Status[status] else values.encode([value_of(word)]))
    kind, field = (frames.REPLY, NO_TIME if word == "timeless" else 0) if place is None else (frames.PART, place)
    call.channel.received(frames.frame(kind, varint(call.request_id) + varint(field) + result), now)


@pytest.mark.parametrize("trace", TRACES, ids=lambda trace: trace[0])
def test_the_client_follows(trace, monkeypatch):
    monkeypatch.setattr("muster._session.Session.driver", lambda session: session._driver)
    named = {}
    for line in trace[1:]:
        print(line)
        first, second, *rest = [*line.replace(":", "").split(), None][: max(2, len(line.split()))]
        if first == "client":
            client = ScriptedClient("a:1", name=second, nodes="only-given")
            node = client._session.driver()
        elif first == "cancel":
            node.engine.tracker.give_up(named[second])
        elif first == "break":
            node.engine.home.failed(node.connections[-1], "connection reset", node.now)
        elif first == "pass":
            node.pass_time(int(second))
        elif first == "close":
            node.engine.begin_closing(node.now)
        elif first == "closed":
            assert node.engine.refusal is not None
            assert ("owing" if node.engine.left_over else "clean") == second
        elif first == "stamp":
            assert ("none" if named[second].stamp == NO_TIME else "known") == rest[0]
        elif first == "limit":
            assert named[second].limit == " ".join(rest)
        elif first == "quiet":
            assert not node.calls
        elif first == "begun":
            assert re.fullmatch(r"logged \$turns \w+ begin", node.calls[0].words)
            answer(node.calls.popleft(), node.now, "OK", second)
        elif first == "sent":
            named[second] = node.calls.popleft()
            assert named[second].words == " ".join(rest)
        elif first == "reply":
            answer(named[second], node.now, *rest)
        elif first == "part":
            answer(named[second], node.now, *rest[1:], place=int(rest[0]))
        elif second == "is":
            assert outcome_of(named[first]) == " ".join(rest)
        else:
            named[first] = request(client, second, rest)
        node.turn()
