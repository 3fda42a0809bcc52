"""What a call's status allows its client to conclude."""

from __future__ import annotations

from .._errors import FIRST_UNKNOWN, ChainBrokenError, DidNotHappenError, MusterError, OutcomeUnknownError, Status
from .._typing import Any
from .._wire.frames import Result
from .calls import UNSENT, Call
from .request import Request

NAMESPACE_IS_GONE = (Status.DROPPED, Status.NO_NAMESPACE)
#: A relay can make these refusals by itself, without seeing the call's record.
_RELAYS_REFUSALS = (Status.MALFORMED, Status.DENIED)


def failure(request: Request[Any], result: Result, was_sent_before: bool) -> MusterError:
    status, message = result
    done = 0 if request.progress is None else request.progress.calls_done()
    if status is Status.WAIT_LIMIT and request.current().effect == "named arrival":
        message += ", and a named party's arrival still counts"
        return ChainBrokenError(status, message, done + 1) if request.links else OutcomeUnknownError(status, message)
    if status >= FIRST_UNKNOWN:
        return unknown(result)
    if status in _RELAYS_REFUSALS and was_sent_before:
        return OutcomeUnknownError(status, f"{message}; an earlier copy of the call may have got through")
    return ChainBrokenError(status, message, done) if done else DidNotHappenError(status, message)


def unknown(result: Result) -> OutcomeUnknownError:
    return OutcomeUnknownError(Status.NO_NAMESPACE if result.status is Status.DROPPED else result.status, result.value)


def had_no_effect(call: Call) -> bool:
    """Whether it has ended in a way that shows this."""
    if call.result is None:
        return False
    status = call.result.status
    return call.result is UNSENT or (0 < status < FIRST_UNKNOWN and not (call.retry and status in _RELAYS_REFUSALS))
