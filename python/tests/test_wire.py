import json
from array import array
from collections import Counter
from operator import itemgetter

import numpy
import pytest
from conftest import ROOT, fails_with

from muster import DidNotHappenError, Sparse, Status
from muster._engine.addresses import Addresses
from muster._engine.calls import Call, GeneratedId
from muster._engine.keys import key_of
from muster._engine.settings import Settings
from muster._wire import frames, primitives, values
from muster._wire.primitives import MalformedError, Reader

VECTORS = json.loads((ROOT / "docs/protocol-vectors.json").read_text(encoding="utf-8"))
MODULES = pytest.mark.parametrize("module", [numpy, None], ids=["numpy", "array"])


def build(spec, module=None):
    def vector(code, items):
        return module.array(items, code) if module else array(code, items)

    if isinstance(spec, list):
        return [build(item, module) for item in spec]
    if not isinstance(spec, dict):
        return spec
    [(kind, body)] = spec.items()
    return {
        "double": lambda: float(body),
        "bytes": lambda: bytes.fromhex(body),
        "longs": lambda: vector("q", body),
        "doubles": lambda: vector("d", body),
        "sparse_longs": lambda: Sparse(body[0], vector("q", body[1]), vector("q", body[2])),
        "sparse_doubles": lambda: Sparse(body[0], vector("q", body[1]), vector("d", body[2])),
        "array": lambda: values.read(Reader(values.encode([numpy.array(body[2], body[0]).reshape(body[1])])), module),
        "map": lambda: {key: build(item, module) for key, item in body.items()},
    }[kind]()


@MODULES
@pytest.mark.parametrize("case", VECTORS["values"], ids=lambda case: case["hex"][:24])
def test_value_vectors(case, module):
    encoded = bytes.fromhex(case["hex"])
    value = build(case["value"], module)
    assert values.encode([value]) == encoded
    decoded = values.read(Reader(encoded), module)
    assert type(decoded) is type(value)
    assert values.encode([decoded]) == encoded


@MODULES
@pytest.mark.parametrize("encoded", VECTORS["malformed_values"])
def test_malformed_value_vectors(encoded, module):
    with pytest.raises(MalformedError):
        values.read(Reader(bytes.fromhex(encoded)), module)


def operation(case):
    return frames.operation(frames.target(*case["object"]), case["method"], tuple(build(case["arguments"])))


def call_frame(case):
    client, kind = primitives.text(case.get("client", "")), case["kind"]
    if kind == "step":
        call = Call(operation(case), frames.STEP, client + primitives.text(case["step"]))
    elif kind == "numbered":
        context = sum(key_of(bytes([byte]), text) for byte, text in case["keys"]) % 2**64
        identity = frames.numbered(client, case["sequence"], case["floor"], case["turn"], case["beside_next"], context)
        call = Call(operation(case), frames.NUMBERED, identity)
    elif kind == "named":
        call = Call(operation(case), frames.CHOSEN, frames.sequenced(client, case["sequence"], 0))
    else:
        call = Call(operation(case), getattr(frames, kind.upper()))
    call.request_id, call.retry = case["request_id"], case["retry"]
    if case["wait_limit"] >= 0:
        call.wait_limit_at = case["wait_limit"] / 1000
    if "id" in case:
        call.id, call.stamp = GeneratedId(bytes.fromhex(case["id"])), case["stamp"]
        call.sequence, call.id.floor, call.nonce = case["sequence"], case["floor"], bytes.fromhex(case["nonce"])
    return b"".join(call.frame(case["namespace"], 0))


@pytest.mark.parametrize("case", VECTORS["calls"], ids=itemgetter("kind"))
def test_call_vectors(case):
    assert call_frame(case).hex() == case["hex"]


def test_chain_vector():
    case, calls = VECTORS["chain"], []
    for place, link in enumerate(case["operations"]):
        identity = frames.sequenced(primitives.text(case["client"]), case["sequence"] + place, case["floor"])
        header = frames.header(frames.CHOSEN | frames.RETRY, case["namespace"], case["wait_limit"], identity)
        calls.append((header, operation(link), False))
    assert b"".join(frames.chain(case["request_id"], calls)).hex() == case["hex"]


def test_clients_given_one_node_spread_evenly_over_those_that_it_lists():
    addresses = Addresses(Settings(("a:1",), "any", "", None, 30, None, None, None, 0))
    homes = Counter(addresses.spread("a:1", ["a:1", "b:1", "c:1"], 0) for _ in range(9000))
    assert homes.keys() == {None, "b:1", "c:1"}
    assert all(2600 < count < 3400 for count in homes.values())


@pytest.mark.parametrize(("welcomer", "failures"), [("given:1", 1), ("listed:0", 4)])
def test_a_client_goes_back_to_its_given_address_later_if_listed_ones_have_worked(welcomer, failures):
    addresses = Addresses(Settings(("given:1",), "any", "", None, 30, None, None, None, 0))
    addresses.learn(welcomer, [f"listed:{i}" for i in range(48)])
    for i in range(failures):
        assert len({addresses.choose([], 0) for _ in range(100)}) > 1
        addresses.could_not_reach(f"listed:{i}", 0)
    assert {addresses.choose([], 0) for _ in range(100)} == {"given:1"}


def test_handshake_vectors():
    hello, welcome = VECTORS["hello"], VECTORS["welcome"]
    assert frames.hello(hello["token"]).hex() == hello["hex"]
    expected = welcome["cluster_id"], bytes.fromhex(welcome["id"]), welcome["cluster_time"], welcome["nodes"]
    body = bytes.fromhex(welcome["hex"])[5:]
    assert frames.read_welcome(Reader(body)) == (*expected, None, frames.VERSION)
    assert frames.read_welcome(Reader(body + b"\x03a:1\x07")) == (*expected, "a:1", 7)


@pytest.mark.parametrize("case", VECTORS["replies"], ids=lambda case: case["status"])
def test_reply_vectors(case):
    reader = Reader(bytes.fromhex(case["hex"])[5:])
    assert (reader.varint(), reader.varint()) == (case["request_id"], case["cluster_time"])
    assert frames.read_result(reader, None) == frames.Result(Status[case["status"]], case["result"])


def test_status_vectors():
    assert {status.name: status.value for status in Status} == VECTORS["statuses"]


def endless_list():
    items = []
    items.append(items)
    return items


@pytest.mark.parametrize(
    "value",
    [
        2**63,
        "\ud800",
        {1: 2},
        {1},
        endless_list(),
    ],
    ids=lambda value: type(value).__name__,
)
def test_a_value_that_would_not_survive_is_refused(value):
    with fails_with(DidNotHappenError, Status.BAD_ARGUMENT):
        values.encode([value])


@pytest.mark.parametrize("value", [bytes(65 << 20), numpy.zeros((16 << 20) + 1, "bool")], ids=["bytes", "vector"])
def test_a_value_over_the_limit_is_refused(value):
    with fails_with(DidNotHappenError, Status.TOO_LARGE):
        values.encode([value])
