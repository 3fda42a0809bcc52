"""A step key's attempts. One is spent when its item is recorded as unconfirmed, and the next has a name of its own."""

from __future__ import annotations

from collections import Counter
from contextlib import suppress

from .._errors import LAST_RECORDED, Status
from .._wire import frames
from .._wire.frames import Result
from .._wire.primitives import text
from . import outcomes
from .calls import Call
from .debts import Debtor
from .items import Received, Unconfirmed
from .keys import STEP, key_of
from .procedures import Course, Procedure, Procedures, RequestFailedError
from .program import InLine, Program
from .release_notes import RecordName
from .request import Options, Request

#: Stands for the owner of a confirm from when another try has received its item until one confirms it again.
_RECEIVED_AGAIN = "received again"


def record_unconfirmed_steps(follower: InLine) -> Course[None]:
    """The run goes on without those items, so its reruns must be given them. Their keys can then be used again."""
    program, notes = follower.program, follower.program.release_notes
    if not (program.unconfirmed_steps or notes.are_in_use()):
        return
    names = yield from notes.names(follower)
    resume = yield from notes.resume_after(follower, names, program.resumes)
    if resume is not None and resume[0] > program.resumes:
        program.unconfirmed_steps.clear()
        program.spent_attempts, program.resumes = resume[1], resume[0]
    if program.unconfirmed_steps:
        yield from _record_own(follower)
    for step, item in (yield from notes.unspent(follower, names, program.spent_attempts, program.job)):
        yield from _record_noted(follower, step, item)


def resume_attempts(resume: InLine, loaded: Counter[int]) -> Course[None]:
    """Has the copies that live on go back to the checkpoint's attempts, and forgives their later items."""
    program, notes = resume.program, resume.program.release_notes
    if not notes.may_have_readers():
        return
    yield from notes.disown_records(resume)
    later = yield from notes.unspent(resume, (yield from notes.names(resume)), loaded)
    if later or program.unconfirmed_steps or loaded != program.spent_attempts:
        program.resumes += 1
        yield from notes.add_resume(resume, program.resumes, loaded)
    for _, item in later:
        yield from notes.remove(resume, item)


def _record_own(follower: InLine) -> Course[None]:
    program = follower.program
    notes, recorders = program.release_notes, program.recorders
    try:
        recorders[follower] = None
        while next(iter(recorders)) is not follower:
            yield
        while program.unconfirmed_steps:
            step, item = next(iter(program.unconfirmed_steps.items()))
            if not (yield from _record(follower, step, item)):
                yield from notes.remove(follower, item)
            elif program.inherited or notes.may_have_readers():
                yield from notes.add(follower, step, item, job=program.job)
            if program.unconfirmed_steps.get(step) is item:
                del program.unconfirmed_steps[step]
    finally:
        recorders.pop(follower, None)
        if recorders:
            follower.procedures.woken.append(next(iter(recorders)))


def _record(follower: InLine, step: str, item: Unconfirmed) -> Course[bool]:
    """Returns whether that has spent the attempt. A resume forgives a client's own item meanwhile."""
    program = follower.program
    result = yield from _send_record(follower, step, item)
    if is_spent := program.unconfirmed_steps.get(step) is item and item.is_settled_by(result):
        _spend(program, step, item)
    return is_spent


def _record_noted(reader: InLine, step: str, item: Unconfirmed) -> Course[None]:
    """If a job was tried twice, only the try that lost is out of step, provided that the other's result can be used."""
    program, notes = reader.program, reader.program.release_notes
    result = yield from _send_record(reader, step, item)
    owner = None
    if (rival := item.rival_in(result)) is not None:
        record = RecordName(step, item.number, rival[0] if rival else None, Unconfirmed.is_record(rival))
        owner = yield from notes.owner_of(reader, record)
        if owner == _RECEIVED_AGAIN and record.lease == item.lease:
            if program.inherited:
                return  # This may be the try that confirms it.
            yield from notes.disown(reader, record)  # None did in time, so the whole run is refused until it resumes.
            owner = None
    if rival is None or owner in (None, item.try_id):
        is_spent = item.is_settled_by(result)
    else:
        is_spent = Unconfirmed.is_record(rival)
    if is_spent:
        _spend(program, step, item)
    else:
        yield from notes.remove(reader, item)


def _send_record(follower: InLine, step: str, item: Unconfirmed) -> Course[Result]:
    operation = yield from item.operation(follower)
    yield from own_up(follower, RecordName(step, item.number, item.lease, is_unconfirmed=True), item.try_id)
    result = yield from follower.make(call_of_step(operation, follower.program, step, item.number))
    if result.status > LAST_RECORDED and result.status is not Status.CONFLICT:
        raise RequestFailedError(outcomes.unknown(result))
    return result


def _spend(program: Program, step: str, item: Unconfirmed) -> None:
    key = key_of(STEP, step)
    program.spent_attempts[key] = max(program.spent_attempts[key], item.number + 1)


def receive_again(receiver: InLine, confirm: RecordName) -> Course[None]:
    """A job is tried again once its last try has died, so that one's confirm no longer excuses a release."""
    program, notes = receiver.program, receiver.program.release_notes
    if program.inherited and (yield from notes.owner_of(receiver, confirm)) not in (None, program.try_id):
        yield from notes.own_up(receiver, confirm, _RECEIVED_AGAIN)


def own_up(writer: InLine, record: RecordName, try_id: str) -> Course[None]:
    """Lets the run's forks and copies tell which try a record is of, and so that it is not just a twin's."""
    program = writer.program
    if program.inherited or program.release_notes.may_have_readers():
        yield from program.release_notes.own_up(writer, record, try_id)


def tell_copies(
    ending: Procedure, program: Program, received: Received | None, error: Exception | None
) -> Course[None]:
    """Before the caller of a release or a confirm hears that it has not kept the item."""
    if received is None:  # It may be the repeat of a release that was given up.
        for step, item in list(program.unconfirmed_steps.items()):
            if item.note is None and not item.is_being_released():
                yield from program.release_notes.add(ending, step, item)
    elif received.options.step is not None and received.if_unconfirmed is not None:
        was_lost = getattr(error, "status", None) is Status.LEASE_LOST
        if was_lost or ending.request.effect == "release":
            yield from program.release_notes.add(ending, received.options.step, received.if_unconfirmed, was_lost)


class LateNote(Debtor):
    """Tells the copies of an item if the caller gives up its release."""

    is_abandoned = True

    def __init__(self, procedures: Procedures, program: Program, received: Received) -> None:
        super().__init__(Request("change", Options()), procedures)
        self._program, self._step, self._item = program, received.options.step, received.if_unconfirmed

    def wind_up(self) -> Course[None]:
        program, step, item = self._program, self._step, self._item
        if step is None or item is None:
            return
        yield from item.operation(self)
        if item.note is None and program.unconfirmed_steps.get(step) is item:
            with suppress(RequestFailedError):  # A repeat, or the next step, tries again.
                yield from program.release_notes.add(self, step, item)


def call_of_step(operation: bytes, program: Program, step: str, attempt: int | None) -> Call:
    name = f"$again/{key_of(STEP, step):x}/{attempt}" if attempt else step
    return Call(operation, frames.STEP, program.encoded_name + text(name))
