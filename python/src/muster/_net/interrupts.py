"""Tells the errors that the client expects from those of the same class that a signal handler raises."""

from __future__ import annotations

import errno
from types import FrameType

from .._errors import ChainBrokenError, DidNotHappenError, OutcomeUnknownError, Status


def is_from_system(error: OSError) -> bool:
    """A green thread's `TimeoutError` comes through no handler, but lacks the number of a connection's."""
    if isinstance(error, TimeoutError) and error.errno != errno.ETIMEDOUT:
        return False
    return not is_from_handler(error)


def is_from_handler(error: BaseException) -> bool:
    outer = error.__traceback__
    while outer is not None and (inner := outer.tb_next) is not None:
        if _was_given(inner.tb_frame, outer.tb_frame):
            return True
        outer = inner
    return False


def forbid_as_outcome(interrupt: BaseException) -> None:
    """The refusal of a call that a handler made would pass for that of the call which it interrupted."""
    if isinstance(interrupt, (DidNotHappenError, ChainBrokenError)):
        message = f"the call was interrupted by another call's error ({interrupt})"
        raise OutcomeUnknownError(Status.NO_ANSWER, message) from interrupt


def _was_given(function: FrameType, caller: FrameType) -> bool:
    """A signal handler is known by this: one of its arguments is the frame that it interrupted."""
    return any(
        value is caller or (type(value) is tuple and any(item is caller for item in value))
        for value in function.f_locals.values()
    )


def is_from_builtin(error: BaseException) -> bool:
    """Whether no Python function, such as a handler, lies between the one that has caught it and its source."""
    return error.__traceback__ is None or error.__traceback__.tb_next is None
