"""Asks an object whether an old result still holds, before a caller is given it."""

from __future__ import annotations

from .._errors import Status
from .._typing import Any
from .._wire import frames, values
from .._wire.frames import Result
from .._wire.primitives import Reader
from .calls import Call
from .effect import ON_LEASE
from .request import Options, Request

#: Renewing for this long asks whether a lease that has no time to live is still held.
_LONGEST_TTL_MILLIS = 1 << 40

#: The answers that say whether a lease is held.
_TELLING = (
    Status.OK,
    Status.WAIT_LIMIT,
    Status.DELETED,
    Status.FAILED,
    Status.WRONG_TYPE,
    Status.NO_NAMESPACE,
    Status.DROPPED,
)


def is_needed(call: Call, result: Result) -> bool:
    """For a replayed call on a lease, also if its record has gone, and for a resumed wait whose result may be old."""
    if result.status in (Status.SUPERSEDED, Status.EXPIRED):
        return call.identity == "program order" and call.current().effect in ON_LEASE
    if result.status or not call.resumed:
        return result.status is Status.CONFIRM
    return call.effect == "acquire" or (call.effect == "arrival" and (call.retry or call.outlived_delete))


def question(call: Call, old: Result) -> Call:
    link = call.current()
    target, arguments = frames.split(link.operation)
    request: Request[Any] = Request("change", Options(), link.operation)
    if link.effect == "arrival":
        request.operation = frames.operation(target, "status", ())
        return Call("none", request)
    if link.effect == "acquire" and old.status is Status.CONFIRM:
        request.kind = "wait"
        request.operation = frames.operation(target, "reacquire", (int(old.value),)) + arguments
    elif link.effect == "acquire":
        reader = Reader(arguments + values.encode([None]))
        ttl = [values.read(reader, None) for _ in range(2)][1]
        request.operation = frames.operation(target, "renew", (old.value, ttl or _LONGEST_TTL_MILLIS))
    asked = Call("generated", request)
    asked.wait_limit_at = call.wait_limit_at
    return asked


def verdict(call: Call, old: Result, answer: Result) -> Result | None:
    """What the call comes to, or None if it must be made afresh."""
    effect = call.current().effect
    if answer.status and call.links:  # Another run may have made the calls that follow.
        return Result(Status.NO_ANSWER, f"a lease could not be confirmed: {answer.value}")
    if answer.status:
        call.in_doubt = effect != "acquire" or old.status is not Status.CONFIRM
        return answer
    if old.status is Status.CONFIRM:
        return Result(Status.OK, old.value == "true") if effect == "release" else answer
    if effect in ON_LEASE:
        return answer
    if effect == "acquire":
        return old if answer.value else None
    if answer.incarnation == old.incarnation and answer.value["round"] > old.value:
        return old
    if call.outlived_delete:
        return None
    call.in_doubt = True
    return Result(Status.DELETED, "the wait that was given up was released, and its barrier has been deleted since")


def leaves_lease_in_doubt(call: Call, result: Result) -> bool:
    """Whether the question failed in a way that says nothing of the lease, which may well be held."""
    return call.effect == "acquire" and not call.links and result.status not in _TELLING
