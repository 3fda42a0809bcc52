"""The frames between a client and a node, and the headers of calls."""

from __future__ import annotations

from functools import lru_cache

from .._errors import Status
from .._typing import Any, NamedTuple
from . import values
from .primitives import BYTE, MalformedError, Reader, name, text, varint

#: The hello begins with the version that nodes of the previous release demand, and ends with the highest spoken.
VERSION = 7
HIGHEST_VERSION = 8
MAX_TOKEN_BYTES = 4080
DEFAULT_NAMESPACE = 0
NO_WAIT_LIMIT = -1

HELLO, WELCOME, GOODBYE, CALL, REPLY, PING, PONG, MOVE_ON = range(1, 9)
CHAIN, ROOM_WANTED, ROOM, PART = range(10, 14)
ERAS_WANTED, REACHED, ERA_QUESTION, ERA_END, ADDRESSES, ECHO, START = range(20, 27)
INVITATION = 30
#: A frame of this length or more is sent only when the node has room for it.
BULK_BYTES = 192 << 10
#: The kinds of identity, as they stand in the flags.
UNRECORDED, GENERATED, STEP, CHOSEN, NUMBERED = 0, 1, 3, 33, 130
RETRY, EXTEND, NONCE = 4, 8, 64
#: An unrecorded call that goes through the log.
LOGGED = 8

_STATUSES = {status.value: status for status in Status}
_SYSTEM_PREFIX = ord("$")
_TASKS, _MAP, _BARRIER = text("tasks"), text("map"), text("barrier")
_MOST_LABELS = 16
_LONGEST_KEY_IN_LABEL = 127
#: The type that has each method, and which of its arguments says how to merge.
_MERGES = {
    **dict.fromkeys(["merge", "merge-and-get"], (text("map"), 2)),
    "merge-all": (text("map"), 1),
    **dict.fromkeys(["reduce", "contribute"], (text("allreduce"), 3)),
}


class Welcome(NamedTuple):
    cluster_id: str
    client_id: bytes
    cluster_time: int
    #: An even sample, which may include the node that sent it.
    nodes: list[str]
    #: The node's own address, if it gave that.
    sender: str | None = None
    #: What the node speaks, whatever its cluster's version.
    highest_version: int = VERSION


class Result(NamedTuple):
    """A value, or else a failure's message."""

    status: Status
    value: Any


def frame(frame_type: int, body: bytes = b"", more_bytes: int = 0) -> bytes:
    """A frame, or the start of one whose last `more_bytes` are sent separately."""
    return (1 + len(body) + more_bytes).to_bytes(4, "little") + BYTE[frame_type] + body


def hello(token: str) -> bytes:
    return frame(HELLO, b"MSTR" + varint(VERSION) + text(token) + varint(HIGHEST_VERSION))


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


def labels(operations: list[bytes]) -> bytes:
    """Those of the calls on maps that lead up to a barrier, unless they are too many."""
    found: list[bytes] = []
    for operation in operations:
        if operation.startswith(_BARRIER) and len(found) <= _MOST_LABELS:
            return b"".join(map(_label, found))
        if operation.startswith(_MAP):
            found.append(operation)
    return b""


def _label(operation: bytes) -> bytes:
    import zlib  # Few programs need it.

    reader = Reader(operation)
    for _ in range(3):
        reader.raw(reader.varint())
    end = reader.position
    if reader.has_more() and reader.byte() == values.TEXT and operation[end + 1] <= _LONGEST_KEY_IN_LABEL:
        end += 2 + operation[end + 1]
    return zlib.crc32(operation[:end]).to_bytes(4, "little")


def sequenced(client: bytes, sequence: int, floor: int) -> bytes:
    """The identity of a call by a generated id, which a stamp must follow, or by an encoded name."""
    return client + varint(sequence) + varint(sequence - floor)


def numbered(client: bytes, number: int, floor: int, turn: int, beside_next: bool, context: int) -> bytes:
    """The identity of a named client's call in program order."""
    identity = sequenced(client, number, floor)
    if context:
        return identity + varint(4 * turn + 2 + beside_next) + context.to_bytes(8, "little")
    return identity + varint(4 * turn + beside_next)


def target(type_name: str, object_name: str) -> bytes:
    # What is not text may not be hashable, and must get the error that says so.
    encode = _target if type(type_name) is type(object_name) is str else _target.__wrapped__
    return encode(type_name, object_name)


def operation(encoded_target: bytes, method: str, arguments: tuple[object, ...]) -> bytes:
    arrays = values.WHOLE if encoded_target[1] == _SYSTEM_PREFIX or encoded_target[:6] == _TASKS else values.PACK
    if method in _MERGES:
        encoded_type, place = _MERGES[method]
        how = arguments[place] if len(arguments) > place else None
        if encoded_target.startswith(encoded_type) and (how is None or (isinstance(how, str) and how == "sum")):
            arrays = values.PACK_FOR_SUM
    return values.encode(arguments, encoded_target + _method_name(method), arrays)


def target_of(encoded_operation: bytes) -> bytes:
    reader = Reader(encoded_operation)
    reader.raw(reader.varint())
    reader.raw(reader.varint())
    return encoded_operation[: reader.position]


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
    nodes, sender = read_nodes(reader), reader.text() if reader.has_more() else None
    return Welcome(
        cluster_id, client_id, cluster_time, nodes, sender, reader.varint() if reader.has_more() else version
    )


def read_nodes(reader: Reader) -> list[str]:
    return [reader.text() for _ in range(reader.varint())]


def read_result(reader: Reader, numpy: Any) -> Result:
    code = reader.byte()
    if not code:
        return Result(Status.OK, values.read(reader, numpy))
    if code not in _STATUSES:
        raise MalformedError(f"unknown status {code}")
    return Result(_STATUSES[code], reader.rest_as_text())


@lru_cache(maxsize=1024)
def _target(type_name: str, object_name: str) -> bytes:
    return name("a type's name", type_name) + name("an object's name", object_name)


@lru_cache(maxsize=256)
def _method_name(method: str) -> bytes:
    return name("a method's name", method)
