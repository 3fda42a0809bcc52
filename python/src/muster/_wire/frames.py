"""The frames between a client and a node, and the headers of calls."""

from __future__ import annotations

from functools import lru_cache

from .._errors import Status
from .._typing import Any, NamedTuple
from . import values
from .primitives import BYTE, MalformedError, Reader, name, text, varint

VERSION = 5
MAX_TOKEN_BYTES = 4080
DEFAULT_NAMESPACE = 0
NO_WAIT_LIMIT = -1

HELLO, WELCOME, GOODBYE, CALL, REPLY, PING, PONG, MOVE_ON = range(1, 9)
CHAIN, ROOM_WANTED, ROOM, PART = range(10, 14)
ERAS_WANTED, ERA, REACHED, ERA_QUESTION, ERA_END, ADDRESSES = range(19, 25)
ERA_LABELS = 1024
#: A frame of this length or more is sent only when the node has room for it.
BULK_BYTES = 192 << 10
#: The kinds of identity, as they stand in the flags.
UNRECORDED, GENERATED, STEP, POSITIONAL, AFTER_STEPS, NAMED = 0, 1, 3, 34, 35, 33
RETRY, EXTEND, WITHDRAW, NONCE, PLACE = 4, 8, 16, 64, 128

#: A named call's withdrawal has its attempt's number in place of a message.
_ATTEMPT_BYTES = 4
#: Follows the message of an old refusal. UTF-8 never has it.
OLD_MARK = 0xFF
_STATUSES = {status.value: status for status in Status}


class Welcome(NamedTuple):
    cluster_id: str
    client_id: bytes
    cluster_time: int
    #: An even sample, which may include the node that sent it.
    nodes: list[str]
    #: The node's own address, if it gave that.
    sender: str | None = None


class Result(NamedTuple):
    """A value, or else a failure's message."""

    status: Status
    value: Any
    #: What may follow the value: a barrier's incarnation, or True from a deployed wait that changed nothing.
    remark: int | None = None
    #: Whether it is a refusal whose record is from release 0.3.0 or earlier.
    is_old_refusal: bool = False


def frame(frame_type: int, body: bytes = b"", more_bytes: int = 0) -> bytes:
    """A frame, or the start of one whose last `more_bytes` are sent separately."""
    return (1 + len(body) + more_bytes).to_bytes(4, "little") + BYTE[frame_type] + body


def hello(token: str) -> bytes:
    return frame(HELLO, b"MSTR" + varint(VERSION) + text(token))


def header(flags: int, namespace: int, wait_limit_millis: int, identity: bytes) -> bytes:
    return BYTE[flags] + varint(namespace) + varint(wait_limit_millis + 1) + identity


def call_head(request_id: int, call_header: bytes, operation_bytes: int) -> bytes:
    """All of a call's frame that comes before its operation."""
    return frame(CALL, varint(request_id) + call_header, operation_bytes)


def chain(request_id: int, calls: list[tuple[bytes, bytes, bool]]) -> tuple[bytes, bytes]:
    """The start of a chain's frame and the rest, given each call's header, operation and `beside_next`."""
    parts: list[bytes] = []
    for header, operation, beside_next in calls:
        parts += (len(header) + len(operation) | beside_next << 31).to_bytes(4, "little"), header, operation
    rest = b"".join(parts)
    return frame(CHAIN, varint(request_id), len(rest)), rest


def numbered(client: bytes, sequence: int, floor: int) -> bytes:
    """The identity of a call by a generated id, which a stamp must follow, or by an encoded name."""
    return client + varint(sequence) + varint(sequence - floor)


class PriorSteps(NamedTuple):
    """The steps that could alter a read: how many were begun, how many by its caller, and its place after those."""

    begun: int = 0
    own: int = 0
    hashes: int = 0
    repeat: int = 0


class Position(NamedTuple):
    kind: int
    encoded: bytes


NO_STEPS = PriorSteps()


def position(floor: int, sequence: int, count: int, repeat: int, anchor: int, steps: PriorSteps = NO_STEPS) -> Position:
    encoded = b"".join(map(varint, (sequence, sequence - floor, count))) + _counted_from(anchor, repeat)
    if not steps.begun:
        return Position(POSITIONAL, encoded)
    counts = varint(steps.begun) + varint(steps.own) + b"\0"  # No caller is shared, as a pool's jobs are told apart.
    return Position(AFTER_STEPS, encoded + counts + _counted_from(steps.hashes, steps.repeat))


def _counted_from(hashed: int, repeat: int) -> bytes:
    return varint(repeat) + hashed.to_bytes(8, "little") if repeat else b"\0"


def target(type_name: str, object_name: str) -> bytes:
    # What is not text may not be hashable, and must get the error that says so.
    encode = _target if type(type_name) is type(object_name) is str else _target.__wrapped__
    return encode(type_name, object_name)


def operation(encoded_target: bytes, method: str, arguments: tuple[object, ...]) -> bytes:
    return values.encode(arguments, encoded_target + _method_name(method))


def target_of(encoded_operation: bytes) -> bytes:
    reader = Reader(encoded_operation)
    reader.raw(reader.varint())
    reader.raw(reader.varint())
    return encoded_operation[: reader.position]


def split(encoded_operation: bytes) -> tuple[bytes, bytes]:
    """Its target and its arguments, both encoded."""
    encoded_target = target_of(encoded_operation)
    reader = Reader(encoded_operation, len(encoded_target))
    reader.raw(reader.varint())
    return encoded_target, encoded_operation[reader.position :]


def describe(encoded_operation: bytes) -> str:
    """Such as "counter trees add"."""
    reader = Reader(encoded_operation)
    return f"{reader.text()} {reader.text()} {reader.text()}"


def clarify(reason: str) -> str:
    """A node's reason for a goodbye. One of version 1 says that a later client is not Muster's at all."""
    if reason.endswith(f"this node speaks version 1, not {VERSION}"):
        return f"the node speaks version 1 of Muster's protocol and the client version {VERSION}: upgrade the cluster"
    return reason


def read_welcome(reader: Reader) -> Welcome:
    version = reader.varint()
    if version != VERSION:
        raise MalformedError(f"version {version}, not {VERSION}")
    cluster_id, client_id, cluster_time = reader.text(), bytes(reader.raw(16)), reader.varint()
    return Welcome(
        cluster_id, client_id, cluster_time, read_nodes(reader), reader.text() if reader.has_more() else None
    )


def read_nodes(reader: Reader) -> list[str]:
    return [reader.text() for _ in range(reader.varint())]


def read_result(reader: Reader, numpy: Any) -> Result:
    code = reader.byte()
    if not code:
        value = values.read(reader, numpy)
        return Result(Status.OK, value, values.read(reader, None) if reader.has_more() else None)
    if code not in _STATUSES:
        raise MalformedError(f"unknown status {code}")
    is_old = _STATUSES[code] is not Status.WITHDRAWN and reader.drop_last(OLD_MARK)
    message = reader.rest_as_text()
    if _STATUSES[code] is Status.WITHDRAWN and len(message) <= _ATTEMPT_BYTES:
        message = "its client took the call back"
    return Result(_STATUSES[code], message, None, is_old)


@lru_cache(maxsize=1024)
def _target(type_name: str, object_name: str) -> bytes:
    return name("a type's name", type_name) + name("an object's name", object_name)


@lru_cache(maxsize=256)
def _method_name(method: str) -> bytes:
    return name("a method's name", method)
