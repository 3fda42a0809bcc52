"""What a method does, as far as a client's handling of its calls depends on that."""

from __future__ import annotations

from .._typing import Literal, NamedTuple
from .._wire.primitives import text

#: A "watch" waits, and changes nothing. An "arrival" is anonymous and waits, and an "arrive" is one that does not wait.
#: A "named arrival" counts once however often it is made. What a deployed type's method does is "unknown".
#: A "bare lease" call is one that clients make for themselves, and that a program can only make by its name.
MethodEffect = Literal[
    "change",
    "read",
    "watch",
    "unknown",
    "delete",
    "arrive",
    "arrival",
    "named arrival",
    "take",
    "poll",
    "receive",
    "acquire",
    "confirm",
    "renew",
    "release",
    "bare lease",
]

#: What an operation on a semaphore begins with. A permit guards what its holder may still be using, so it has no will.
SEMAPHORE = text("semaphore")

READS = frozenset(("read", "watch"))
#: These leave their caller holding a lease.
HANDS_OUT_LEASE = frozenset(("receive", "acquire"))
BEGINS_LEASE = HANDS_OUT_LEASE | {"take", "poll"}
ON_LEASE = frozenset(("confirm", "renew", "release"))
#: A named client refuses these.
NEEDS_HOLDER = HANDS_OUT_LEASE | ON_LEASE | {"bare lease"}

_READS = {
    "counter": ["get"],
    "map": ["get", "get-all", "size", "all", "page", "keys"],
    "latch": ["count"],
    "barrier": ["status"],
    "allreduce": ["status"],
    "tasks": ["status", "failures", "handover"],
    "value": ["get"],
    "queue": ["size", "peek"],
    "semaphore": ["available"],
    "checkpoint": ["load"],
    "run:calls": ["reports", "waiting", "is-taken", "status", "look"],
}
_WAITS = {
    "value": ("await",),
    "latch": ("await",),
    "barrier": ("await", "await-round"),
    "queue": ("take", "receive", "take-many", "receive-many"),
    "semaphore": ("acquire",),
    "allreduce": ("reduce", "total", "allgather", "broadcast"),
    "tasks": ("await",),
    "run:calls": ("acquire",),
}
_COMMUTING = {
    ("counter", "add"),
    ("counter", "get-and-add"),
    ("latch", "count-down"),
    ("barrier", "arrive"),
    ("allreduce", "contribute"),
}
_OWN_WAITS = {"tasks": ("claim", "finish"), "run:calls": ("collect", "next", "finish-next")}
_EFFECTS: dict[tuple[str, str], MethodEffect] = {
    ("value", "await"): "watch",
    ("latch", "await"): "watch",
    ("barrier", "await-round"): "watch",
    ("barrier", "await"): "arrival",
    ("barrier", "arrive"): "arrive",
    ("tasks", "await"): "watch",
    ("tasks", "claim"): "watch",
    ("tasks", "hold"): "named arrival",
    ("tasks", "part"): "named arrival",
    ("tasks", "finish"): "named arrival",
    ("tasks", "finish-all"): "named arrival",
    ("allreduce", "total"): "watch",
    ("allreduce", "reduce"): "named arrival",
    ("allreduce", "allgather"): "named arrival",
    ("allreduce", "broadcast"): "named arrival",
    ("queue", "take"): "take",
    ("queue", "poll"): "poll",
    ("queue", "receive"): "receive",
    ("queue", "take-many"): "take",
    ("queue", "poll-many"): "poll",
    ("queue", "receive-many"): "receive",
    ("queue", "try-receive-many"): "bare lease",
    ("queue", "confirm"): "confirm",
    ("queue", "renew"): "renew",
    ("queue", "release"): "release",
    ("queue", "try-receive"): "bare lease",
    ("queue", "let-go"): "bare lease",
    ("semaphore", "let-go"): "bare lease",
    ("semaphore", "acquire"): "acquire",
    ("semaphore", "renew"): "renew",
    ("semaphore", "release"): "release",
    ("run:calls", "let-go"): "bare lease",
    ("run:calls", "acquire"): "acquire",
    ("run:calls", "renew"): "renew",
    ("run:calls", "release"): "release",
    **{(type_name, method): "read" for type_name, methods in _READS.items() for method in methods},
}


def effect_of(type_name: str, method: str, arguments: tuple[object, ...], kind: str) -> MethodEffect:
    """A method that is not listed is judged by the kind of request that its caller made."""
    effect = _EFFECTS.get((type_name, method))
    if effect is None:
        if kind in ("read", "unrecorded"):
            return "read"
        if method == "delete":
            return "delete"
        return "change" if type_name in _READS or type_name.startswith("$") else "unknown"
    if effect in ("arrival", "arrive") and len(arguments) > 1 and arguments[1] is not None:
        return "named arrival" if effect == "arrival" else "change"
    return effect


class Footprint(NamedTuple):
    """The part of its object that a change touches, which is a map's key or else None."""

    key: object
    #: Changes that have the same give one result in either order. None if there are no such.
    family: object


def footprint_of(type_name: str, method: str, arguments: tuple[object, ...]) -> Footprint:
    key = arguments[0] if type_name == "map" and arguments and isinstance(arguments[0], str) else None
    if type_name == "map" and method in ("merge", "merge-all", "merge-and-get"):
        return Footprint(key, str(next(iter(arguments[1 if key is None else 2 :]), None) or "sum"))
    return Footprint(key, type_name if (type_name, method) in _COMMUTING else None)


def may_only_read(type_name: str, method: str) -> bool:
    """Whether it is a built-in read, or a deployed method."""
    return effect_of(type_name, method, (), "change") in ("read", "unknown")


def is_wait(type_name: str, method: str) -> bool:
    """Whether it is one of the built-in waits that programs make."""
    return method in _WAITS.get(type_name, ())


def may_wait(type_name: str, method: str) -> bool:
    """The same, or one that a client makes for itself."""
    return is_wait(type_name, method) or method in _OWN_WAITS.get(type_name, ())
