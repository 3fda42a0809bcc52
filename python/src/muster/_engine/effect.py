"""What a method does, as far as numbering and resuming its calls depend on that."""

from __future__ import annotations

from .._typing import Literal
from .._wire.primitives import Reader

#: A "watch" waits, and changes nothing. An "arrive" does not wait. A "named arrival" counts once however often made.
MethodEffect = Literal[
    "change", "read", "watch", "arrive", "arrival", "named arrival", "poll", "acquire", "renew", "release", "delete"
]

#: These must be possible wherever a client stands in its program.
ON_LEASE = ("renew", "release")
#: For these it matters who is calling.
BY_PARTY = ("arrive", "arrival")

_READS = {
    "counter": ["get"],
    "map": ["get", "size", "all", "page", "keys"],
    "latch": ["count"],
    "barrier": ["status"],
    "allreduce": ["status"],
    "tasks": ["status"],
    "value": ["get"],
    "queue": ["size", "peek"],
    "semaphore": ["available"],
    "checkpoint": ["get"],
}
_WAITS = {
    "value": ("await",),
    "latch": ("await",),
    "barrier": ("await", "await-round"),
    "queue": ("take",),
    "semaphore": ("acquire",),
    "allreduce": ("reduce", "total", "allgather", "broadcast"),
    "tasks": ("await",),
}
_CLIENTS_OWN_WAITS = {"semaphore": ("reacquire",), "tasks": ("claim", "finish")}
_EFFECTS: dict[tuple[str, str], MethodEffect] = {
    ("value", "await"): "watch",
    ("latch", "await"): "watch",
    ("barrier", "await-round"): "watch",
    ("barrier", "await"): "arrival",
    ("barrier", "arrive"): "arrive",
    ("tasks", "await"): "watch",
    ("tasks", "claim"): "watch",
    ("tasks", "stage"): "named arrival",
    ("tasks", "finish"): "named arrival",
    ("allreduce", "total"): "watch",
    ("allreduce", "reduce"): "named arrival",
    ("allreduce", "allgather"): "named arrival",
    ("allreduce", "broadcast"): "named arrival",
    ("queue", "poll"): "poll",
    ("semaphore", "acquire"): "acquire",
    ("semaphore", "renew"): "renew",
    ("semaphore", "release"): "release",
    **{(type_name, method): "read" for type_name, methods in _READS.items() for method in methods},
}


def effect_of(type_name: str, method: str, arguments: tuple[object, ...], reads: bool) -> MethodEffect:
    """A method that is not listed counts as a change, unless its caller knows that it only reads."""
    effect = _EFFECTS.get((type_name, method))
    if effect is None:
        return "read" if reads else "delete" if method == "delete" else "change"
    return "named arrival" if effect == "arrival" and len(arguments) > 1 and arguments[1] is not None else effect


def is_wait(type_name: str, method: str) -> bool:
    """Whether it is one of the built-in waits that programs make."""
    return method in _WAITS.get(type_name, ())


def may_wait(type_name: str, method: str) -> bool:
    """The same, or one that a client makes for itself."""
    return is_wait(type_name, method) or method in _CLIENTS_OWN_WAITS.get(type_name, ())


def is_deployed_type(type_name: str) -> bool:
    return type_name not in _READS and not type_name.startswith("$")


def is_deployed(operation: bytes) -> bool:
    """Whether it calls a type whose methods the client does not know."""
    return is_deployed_type(Reader(operation).text())


def takes(operation: bytes) -> bool:
    """Whether it may wait for something that it would then take from other clients."""
    if not operation:
        return False
    reader = Reader(operation)
    type_name, _, method = (bytes(reader.raw(reader.varint())) for _ in range(3))
    return (type_name, method) in ((b"queue", b"take"), (b"semaphore", b"acquire"), (b"semaphore", b"reacquire"))
