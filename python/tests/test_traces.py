"""Runs the traces that the Java client runs too. The file explains its own form."""

import json
from collections import deque

import pytest
from conftest import ROOT

from muster import ChainBrokenError, OutcomeUnknownError, Status
from muster._chain import Chain, Links
from muster._client import BaseClient
from muster._wire import frames, values
from muster._wire.primitives import MalformedError, Reader, varint

TRACES = [part.strip().splitlines() for part in (ROOT / "docs/protocol-traces.txt").read_text().split("\ntrace ")[1:]]
WELCOME = json.loads((ROOT / "docs/protocol-vectors.json").read_text(encoding="utf-8"))["welcome"]
NO_TIME = 1 << 62


class ScriptedNode:
    """Stands in for a client's driver. It welcomes each connection, and keeps the calls that it gets."""

    def __init__(self, engine, _tls):
        self.engine, self.connections, self.calls = engine, [], deque()
        self.now = 0

    def keep_in_touch(self):
        """A trace takes every turn itself."""

    def run(self, request):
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
                    reader = Reader(frame)
                    kind, request_id = reader.byte(), reader.varint()
                    body = frame[1 + len(varint(request_id)) :]
                    calls = sections(body) if kind == frames.CHAIN else [body]
                    self.calls += [(channel, request_id, *describe(Reader(call))) for call in calls]


class ScriptedClient(BaseClient):
    @staticmethod
    def _driver_class():
        return ScriptedNode


def sections(data):
    while data:
        end = 4 + int.from_bytes(data[:4], "little")
        yield data[4:end]
        data = data[end:]


def describe_repeat(call):
    repeat = call.varint()
    return f" {repeat} {int.from_bytes(call.raw(8)[:2], 'little'):04x}" if repeat else ""


def describe(call):
    flags, _namespace, _limit = call.byte(), call.varint(), call.varint()
    identity, stamp = "unrecorded", None
    if flags & frames.POSITIONAL == frames.POSITIONAL:
        name = call.text()
        sequence, above_floor, count = (call.varint() for _ in range(3))
        read = describe_repeat(call)
        if flags & frames.AFTER_STEPS == frames.AFTER_STEPS:
            read += f" after {call.varint()} {call.varint()}{' shared' * call.byte()}{describe_repeat(call)}"
        identity = f"{name}[{sequence - above_floor} {sequence} {count}{read}]"
    elif flags & frames.STEP == frames.STEP:
        identity = f"{call.text()}/{call.text()}"
        if flags & frames.PLACE:
            identity += f"@{int.from_bytes(call.raw(8)[:2], 'little'):04x}"
    elif flags & frames.GENERATED:
        identity = f"id{call.raw(16)[0]}#{call.varint()}"
        _above_floor, stamp = call.varint(), call.varint()
    if flags & frames.NONCE:
        call.raw(4)
    words = [identity + ("*" if flags & frames.RETRY else ""), call.text(), call.text(), call.text()]
    try:
        while True:
            words.append(spell(values.read(call, None)))
    except MalformedError:
        if words[3] == "reacquire":
            words[5] = "ATTEMPT"
        return " ".join(words), stamp


def spell(value):
    if isinstance(value, list):
        return f"[{' '.join(map(spell, value))}]"
    if isinstance(value, bytes) and len(value) == 32:
        return "DIGEST"
    return value.decode() if isinstance(value, bytes) else str(value).lower()


def value_of(word):
    if "," in word:
        return list(map(value_of, word.split(",")))
    key, _, number = word.partition("=")
    if number:
        return {"round": int(number)} if key == "round" else [int(number), b"state"]
    return int(word) if word.isdigit() else {"true": True, "false": False, "null": None}.get(word, word)


def request(client, verb, words):
    if verb in ("checkpoint", "resume"):
        return client.checkpoint(b"state") if verb == "checkpoint" else client.resume()
    if verb == "step":
        return request(client.step(words[0]), "call", words[1:])
    if words[0].isdigit():
        return request(client.with_wait_limit(int(words[0]) / 1000), verb, words[1:])
    if verb == "chain":
        links = Links(client._options)
        for link in " ".join(words).split(" ; "):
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
    return f"{'unknown' if isinstance(made.error, OutcomeUnknownError) else 'refused'} {made.error.status.name}"


def reply(channel, request_id, status, word, now=0):
    body = word.encode() if status else values.encode([value_of(part) for part in word.split("@")])
    body += bytes([frames.OLD_MARK] if status and word == "old" else [])
    time = NO_TIME if word == "timeless" else 0
    channel.received(frames.frame(frames.REPLY, varint(request_id) + varint(time) + bytes([status]) + body), now)


@pytest.mark.parametrize("trace", TRACES, ids=lambda trace: trace[0])
def test_the_client_follows(trace, monkeypatch):
    monkeypatch.setattr("muster._session.Session.driver", lambda session: session._driver)
    named = {}
    for line in trace[1:]:
        first, second, *rest = [*line.replace(":", "").split(), None][: max(2, len(line.split()))]
        if first == "client":
            client = ScriptedClient("a:1", name=second, nodes="only-given")
            node = client._session.driver()
        elif first == "cancel":
            node.engine.tracker.give_up(named[second])
        elif first == "break":
            node.engine.home.failed(node.connections[-1], "connection reset", node.now)
        elif first == "pass":
            node.now += int(second) / 1000
        elif first == "close":
            node.engine.begin_closing(node.now)
        elif first == "closed":
            assert node.engine.refusal is not None
            assert ("owing" if node.engine.left_over else "clean") == second
        elif first == "stamp":
            assert ("none" if named[second][3] == NO_TIME else "known") == rest[0], line
        elif first == "quiet":
            assert not node.calls
        elif first == "sent":
            named[second] = node.calls.popleft()
            assert named[second][2] == " ".join(rest)
        elif first == "reply":
            reply(*named[second][:2], Status[rest[0]], rest[-1], node.now)
        elif second == "is":
            assert outcome_of(named[first]) == " ".join(rest), line
        else:
            named[first] = request(client, second, rest)
        node.turn()


@pytest.mark.parametrize("type_name", ["queue", "purse"])
def test_a_wait_that_can_lapse_is_ended_by_its_client_after_its_limit(type_name, monkeypatch):
    """No time passes in a trace while a call is unanswered."""
    monkeypatch.setattr("muster._session.Session.driver", lambda session: session._driver)
    client = ScriptedClient("a:1", nodes="only-given")
    node = client._session.driver()
    request = client.with_wait_limit(0.05).object(type_name, "jobs").wait("take")
    node.turn()
    node.engine.calls.review(0.3)
    node.turn()
    assert [call[2] for call in node.calls] == [f"id1#1 {type_name} jobs take", f"id1#1* {type_name} jobs take"]
    assert request.call.is_ending


def test_a_named_clients_repeated_generic_call_has_its_own_limit(monkeypatch):
    monkeypatch.setattr("muster._session.Session.driver", lambda session: session._driver)
    client = ScriptedClient("a:1", name="ada", nodes="only-given")
    node = client._session.driver()
    first = client.with_wait_limit(0.01).object("purse", "p").call("draw", 10)
    node.turn()
    node.engine.tracker.give_up(first)
    repeat = client.with_wait_limit(0.05).object("purse", "p").call("draw", 10)
    node.turn()
    assert repeat.call.extends_limit
    node.engine.calls.review(0.3)
    assert repeat.call.is_ending
