"""A step key's attempts. One is spent when its item is recorded as unconfirmed, and the next has a name of its own."""

from __future__ import annotations

from .._errors import LAST_RECORDED, Status
from .._wire import frames
from .._wire.primitives import text
from . import outcomes
from .calls import Call
from .items import Received, Unconfirmed
from .keys import STEP, key_of
from .procedures import Course, Procedure, RequestFailedError
from .program import InLine, Program


def record_unconfirmed_steps(follower: InLine) -> Course[None]:
    """The run goes on without those items, so its reruns must be given them. Their keys can then be used again."""
    program, notes = follower.program, follower.program.release_notes
    if program.unconfirmed_steps:
        yield from _record_own(follower)
    if notes.are_in_use():
        for step, item in (yield from notes.unspent(follower, program.spent_attempts)):
            if not (yield from _record(follower, step, item, is_own=False)):
                yield from notes.remove(follower, step, item)


def _record_own(follower: InLine) -> Course[None]:
    program = follower.program
    notes, recorders = program.release_notes, program.recorders
    try:
        recorders[follower] = None
        while next(iter(recorders)) is not follower:
            yield
        while program.unconfirmed_steps:
            step, item = next(iter(program.unconfirmed_steps.items()))
            if not (program.inherited and (yield from notes.is_forgiven(follower, step, item))):
                yield from _record(follower, step, item)
            if notes.are_in_use():  # A copy that is run again must begin with the same attempt.
                yield from notes.remove(follower, step, item)
            if program.unconfirmed_steps.get(step) is item:
                del program.unconfirmed_steps[step]
    finally:
        recorders.pop(follower, None)
        if recorders:
            follower.procedures.woken.append(next(iter(recorders)))


def _record(follower: InLine, step: str, item: Unconfirmed, is_own: bool = True) -> Course[bool]:
    """Returns whether that has spent the attempt. A resume forgives a client's own item meanwhile."""
    program = follower.program
    operation = yield from item.operation(follower)
    result = yield from follower.make(call_of_step(operation, program, step, item.number))
    if result.status > LAST_RECORDED and result.status is not Status.CONFLICT:
        raise RequestFailedError(outcomes.unknown(result))
    if not item.is_settled_by(result) or (is_own and program.unconfirmed_steps.get(step) is not item):
        return False
    key = key_of(STEP, step)
    program.spent_attempts[key] = max(program.spent_attempts[key], item.number + 1)
    return True


def tell_copies(ending: Procedure, program: Program, received: Received, error: Exception | None) -> Course[None]:
    """Before the caller of a release or a confirm hears that it has not kept the item."""
    step, item = received.options.step, received.if_unconfirmed
    was_lost = getattr(error, "status", None) is Status.LEASE_LOST
    if step is not None and item is not None and (was_lost or ending.request.effect == "release"):
        yield from program.release_notes.add(ending, step, item, was_lost)


def call_of_step(operation: bytes, program: Program, step: str, attempt: int | None) -> Call:
    name = f"$again/{key_of(STEP, step):x}/{attempt}" if attempt else step
    return Call(operation, frames.STEP, program.encoded_name + text(name))
