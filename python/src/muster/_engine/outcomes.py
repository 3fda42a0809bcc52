"""What a call's status allows its client to conclude."""

from __future__ import annotations

from .._errors import FIRST_UNKNOWN, ChainBrokenError, DidNotHappenError, MusterError, OutcomeUnknownError, Status
from .._wire.frames import Result
from .calls import Call

#: A relay can make these refusals by itself, without seeing the call's record.
RELAYS_REFUSALS = (Status.MALFORMED, Status.DENIED)
NAMESPACE_IS_GONE = (Status.DROPPED, Status.NO_NAMESPACE)


def failure(call: Call, result: Result) -> MusterError:
    status, message = result.status, result.value
    done = 0 if call.progress is None else len(call.progress.results)
    if status is Status.WAIT_LIMIT and call.current().effect == "named arrival":
        message += ", and a named party's arrival still counts"
        return ChainBrokenError(status, message, done + 1) if call.links else OutcomeUnknownError(status, message)
    if status is Status.DROPPED:
        return OutcomeUnknownError(Status.NO_NAMESPACE, message)
    if status >= FIRST_UNKNOWN or call.in_doubt:
        return OutcomeUnknownError(status, message)
    if status in RELAYS_REFUSALS and call.retry:
        return OutcomeUnknownError(status, f"{message}; an earlier copy of the call may have got through")
    return ChainBrokenError(status, message, done) if done else DidNotHappenError(status, message)


def leaves_open_what_it_took(call: Call, status: Status) -> bool:
    """Whatever a named call took is its rerun's, unless this run has left it without a caller."""
    if status in RELAYS_REFUSALS:
        return call.retry
    if status is Status.NO_ROOM:  # That is not recorded, so another copy may yet find room.
        return not (call.withdrawing and call.found_no_room)  # Its withdrawal shows that none has.
    is_ours = call.withdrawing or call.was_given_up or not call.is_named()
    return status >= FIRST_UNKNOWN and status is not Status.DROPPED and is_ours


def uses_up_position(call: Call, status: Status) -> bool:
    """A dropped namespace has no reruns to keep in step with. The calls after a checkpoint depend on its success."""
    if call.kind == "checkpoint":
        return status in (Status.OK, Status.DROPPED)
    return status is Status.DROPPED or (status < FIRST_UNKNOWN and status not in (*RELAYS_REFUSALS, Status.CONFLICT))
