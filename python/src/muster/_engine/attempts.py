"""A step key's attempts. One is spent when its item is recorded as unconfirmed, and the next has a name of its own."""

from __future__ import annotations

from .._errors import LAST_RECORDED, Status
from .._wire import frames
from .._wire.primitives import text
from . import outcomes
from .calls import Call
from .keys import STEP, key_of
from .procedures import Course, RequestFailedError
from .program import InLine, Program


def record_unconfirmed_steps(follower: InLine) -> Course[None]:
    """The run goes on without those items, so its reruns must be given them. Their keys can then be used again."""
    program = follower.program
    if not program.unconfirmed_steps:
        return
    recorders = program.recorders
    try:
        recorders[follower] = None
        while next(iter(recorders)) is not follower:
            yield
        while program.unconfirmed_steps:
            step, item = next(iter(program.unconfirmed_steps.items()))
            operation = yield from item.operation(follower)
            result = yield from follower.make(call_of_step(operation, program, step, item.number))
            if result.status > LAST_RECORDED and result.status is not Status.CONFLICT:
                raise RequestFailedError(outcomes.unknown(result))
            if program.unconfirmed_steps.get(step) is item:
                if item.is_settled_by(result):
                    program.spent_attempts[key_of(STEP, step)] = item.number + 1
                del program.unconfirmed_steps[step]
    finally:
        recorders.pop(follower, None)
        if recorders:
            follower.procedures.woken.append(next(iter(recorders)))


def call_of_step(operation: bytes, program: Program, step: str, attempt: int | None) -> Call:
    name = f"$again/{key_of(STEP, step):x}/{attempt}" if attempt else step
    return Call(operation, frames.STEP, program.encoded_name + text(name))
