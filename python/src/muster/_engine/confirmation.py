"""Asks an object whether an old result still holds, before a caller is given it."""

from __future__ import annotations

from .._errors import Status
from .._typing import Any
from .._wire import frames, values
from .._wire.frames import Result
from .._wire.primitives import Reader
from .calls import Call
from .effect import ON_LEASE
from .outcomes import NAMESPACE_IS_GONE
from .request import Options, Request

#: Renewing for this long asks whether a lease that has no time to live is still held.
_LONGEST_TTL_MILLIS = 1 << 40

#: The answers to a `renew` that say whether a lease is held.
_TELLING = (Status.OK, Status.DELETED, Status.FAILED, Status.WRONG_TYPE, *NAMESPACE_IS_GONE)


def shows_not_held(reacquire: Call, status: Status) -> bool:
    """Even a lease that is held waits while its semaphore is overdrawn, so a limit says nothing of earlier grants."""
    if status is Status.WAIT_LIMIT:
        return not reacquire.may_follow_own_grant
    return status in (Status.DELETED, *NAMESPACE_IS_GONE)


def is_needed(call: Call, result: Result) -> bool:
    """For a replayed call on a lease, or one that can have no record, and for a resumed wait that may be old."""
    if result.status is Status.NO_ROOM:
        return call.is_named() and call.current().effect in ON_LEASE
    if result.status in (Status.SUPERSEDED, Status.EXPIRED):
        return call.identity == "program order" and call.current().effect in ON_LEASE
    if result.status or not call.resumed:
        return result.status is Status.CONFIRM
    return call.effect == "acquire" or (call.effect == "arrival" and call.retry)


def question(call: Call, old: Result, name: str | None) -> Call:
    link = call.current()
    target, arguments = frames.split(link.operation)
    request: Request[Any] = Request("change", Options(), link.operation)
    if link.effect == "arrival":
        request.operation = frames.operation(target, "status", ())
        return Call("none", request)
    if link.effect == "acquire" and old.status is Status.CONFIRM:
        request.kind = "wait"
        attempt = call.earlier_attempts << 32 | int.from_bytes(call.nonce, "little")
        request.operation = frames.operation(target, "reacquire", (name, attempt, int(old.value))) + arguments
    elif link.effect == "release":
        request.operation = signed(link.operation, name)
    elif link.effect == "acquire":
        reader = Reader(arguments + values.encode([None]))
        ttl = [values.read(reader, None) for _ in range(2)][1]
        request.operation = frames.operation(target, "renew", (old.value, ttl or _LONGEST_TTL_MILLIS))
    asked = Call("generated", request)
    asked.wait_limit_at = call.wait_limit_at
    return asked


def signed(release: bytes, name: str | None) -> bytes:
    """Under a generated id, a named client's release would otherwise say that its lease had been handed over."""
    return release if name is None else release + values.encode([name])


def verdict(call: Call, old: Result, answer: Result) -> Result | None:
    """What the call comes to, or None if it must be made afresh."""
    effect = call.current().effect
    if answer.status:
        call.in_doubt = True
        return answer
    if old.status is Status.CONFIRM:
        return Result(Status.OK, old.value == "true") if effect == "release" else answer
    if effect in ON_LEASE:
        return answer
    if effect == "acquire":
        return old if answer.value else None
    if answer.remark == old.remark and answer.value["round"] > old.value:
        return old
    call.in_doubt = True
    return Result(Status.DELETED, "the wait that was given up was released, and its barrier has been deleted since")


def leaves_call_open(call: Call, answer: Result) -> Result | None:
    """What its caller is told, if the question failed and the call is to be made again.

    A named call did happen, and another run may have gone on from it. An unnamed one's lease may well be held.
    """
    if not answer.status or answer.status in NAMESPACE_IS_GONE:
        return None
    if call.links:
        return Result(Status.NO_ANSWER, f"a lease could not be confirmed: {answer.value}")
    return answer if call.is_named() or (call.effect == "acquire" and answer.status not in _TELLING) else None
