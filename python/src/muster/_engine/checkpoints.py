"""Stores a named client's place in its program, and goes back to it. Neither uses a number."""

from __future__ import annotations

from collections import Counter

from .._errors import OutcomeUnknownError, Status
from .._typing import Any
from .._wire import frames, primitives
from . import outcomes
from .attempts import record_unconfirmed_steps, resume_attempts
from .calls import Call
from .items import Unconfirmed
from .keys import STEP, Keys, digest_of_state, key_of
from .numbered import RecordOfItem
from .procedures import Course, RequestFailedError, misuse
from .program import InLine, LastCheckpoint

#: More than the other arguments of a checkpoint take, apart from its keys.
_OVERHEAD_BYTES = 64
_NO_CHECKPOINT = 1, 0, b"", None


def _has_room_for(recording: Course[None]) -> Course[bool]:
    try:
        yield from recording
    except RequestFailedError as failed:
        if getattr(failed.error, "status", None) is not Status.NO_ROOM:
            raise
        return False
    return True


class _OnCheckpoint(InLine):
    def check(self) -> None:
        super().check()
        if len(self._object_name().encode()) > primitives.MAX_NAME_BYTES:
            raise misuse(f"the name of client {self.program.name} is too long for its checkpoint's object")

    def operation(self, method: str, *arguments: object) -> bytes:
        return frames.operation(frames.target("checkpoint", self._object_name()), method, arguments)

    def _object_name(self) -> str:
        return f"$checkpoint/{self.program.name}"


class Checkpoint(_OnCheckpoint):
    def take_keys(self) -> None:
        """It only copies them, and so has none to give back."""
        self.is_settled = True
        if self.keys is None:
            self.keys = self.program.keys.copy()

    def work(self) -> Course[None]:
        yield from self.queue()
        program, (state,) = self.program, self.request.arguments
        assert self.keys is not None
        passed_steps, number = yield from self._record_unconfirmed()
        yield from self._check_eras()
        passed_attempts = Counter({key_of(STEP, step): item.number + 1 for step, item in passed_steps.items()})
        spent_attempts = program.spent_attempts | passed_attempts
        size = len(state) + len(self.keys.encode(spent_attempts)) + _OVERHEAD_BYTES
        if size > primitives.MAX_PAYLOAD_BYTES:
            raise RequestFailedError(primitives.too_large("a checkpoint's size", size, primitives.MAX_PAYLOAD_BYTES))
        keys = self.keys.encode(spent_attempts, spare_bytes=primitives.MAX_PAYLOAD_BYTES - size)
        program.moves += 1
        while not (yield from self._store(number, keys, state)):
            if not (yield from self._recognize_stored()):
                why = f"another run of client '{program.name}' has saved a checkpoint that may be later"
                raise RequestFailedError(OutcomeUnknownError(Status.SUPERSEDED, f"{why}: stop, or resume"))
        program.last_checkpoint = LastCheckpoint(number, program.last_checkpoint.serial + 1)
        program.spent_attempts |= passed_attempts
        for step, item in passed_steps.items():
            if program.unconfirmed_steps.get(step) is item:
                del program.unconfirmed_steps[step]
        if number != program.next:
            program.next, program.unconfirmed, program.doubt = number, None, None
        program.floor = number

    def _store(self, number: int, keys: bytes, state: bytes) -> Course[bool]:
        program, digest = self.program, digest_of_state(state)
        last = program.last_checkpoint if program.last_checkpoint.number == number else LastCheckpoint(number)
        is_repeat = digest in last.sent_states
        program.last_checkpoint = last._replace(sent_states=last.sent_states | {digest})
        while True:  # A second copy of one store changes nothing.
            call = Call(self.operation("store", last.number, last.serial + 1, keys, state))
            if (result := (yield from self.make(call))).status is not Status.EXPIRED:
                break
            is_repeat = program.left_in_doubt = True
        if result.status is Status.FULL:
            raise RequestFailedError(OutcomeUnknownError(Status.NO_ROOM, result.value))
        if result.status and is_repeat and program.left_in_doubt:
            raise RequestFailedError(outcomes.unknown(result))
        return bool(self.value_of(call))

    def _recognize_stored(self) -> Course[bool]:
        """What is in the way may be an earlier checkpoint of this run's, whose answer never came."""
        last = self.program.last_checkpoint
        if len(last.sent_states) == 1:
            return False
        if (result := (yield from self.make(Call(self.operation("load"), frames.UNRECORDED)))).status:
            raise RequestFailedError(outcomes.unknown(result))
        number, serial, _, state = result.value or _NO_CHECKPOINT
        is_next = (number, serial) == (last.number, last.serial + 1)
        if is_own := is_next and isinstance(state, bytes) and digest_of_state(state) in last.sent_states:
            self.program.last_checkpoint = LastCheckpoint(number, serial)
        return is_own

    def _record_unconfirmed(self) -> Course[tuple[dict[str, Unconfirmed], int]]:
        """Returns the steps' items that had no room, and the number after any other.

        Only a checkpoint makes room, and no run that resumes from it comes to those items. So it passes them.
        """
        program = self.program
        has_room = yield from _has_room_for(record_unconfirmed_steps(self))
        passed_steps = {} if has_room else dict(program.unconfirmed_steps)
        for passed in passed_steps.values():
            passed.check_passable()
        if (item := program.unconfirmed) is None or (yield from _has_room_for(RecordOfItem(self, item).work())):
            return passed_steps, program.next
        item.check_passable()
        return passed_steps, item.number + 1

    def _check_eras(self) -> Course[None]:
        """A rerun skips the earlier calls, so each group that has had one must show that it has not gone back."""
        seen = self.program.seen_eras
        self.program.fork_results.hand_news_to(seen.of_forks)
        seen.note_forks()
        if slots := seen.used_slots():
            operation = frames.operation(frames.target("$turns", self.program.name), "check-eras", tuple(slots))
            call = Call(operation, frames.LOGGED)
            if (result := (yield from self.make(call))).status and self.program.left_in_doubt:
                raise RequestFailedError(outcomes.unknown(result))
            self.value_of(call)

    def wind_up(self) -> None:
        if self.is_in_doubt():
            self.program.left_in_doubt = True
        self.step_out()

    def may_have_happened(self) -> bool:
        """Another run may have stored it."""
        return True


class Resume(_OnCheckpoint):
    def check(self) -> None:
        if not self.program.numbers_calls():
            end = "item has been confirmed or released" if self.program.items else "loop over tasks has ended"
            raise misuse(f"resume must wait until the {end}")
        super().check()

    def work(self) -> Course[Any]:
        yield from self.queue()
        call = Call(self.operation("load"), frames.UNRECORDED)
        yield from self.make(call)
        number, serial, keys, state = self.value_of(call) or _NO_CHECKPOINT
        program = self.program
        loaded, spent_attempts = Keys.decode(keys)
        yield from resume_attempts(self, spent_attempts)
        self.is_settled = True
        program.moves += 1
        program.next = program.floor = number
        program.last_checkpoint = LastCheckpoint(number, serial)
        program.spent_attempts = spent_attempts
        self._hand_on(loaded)
        program.doubt, program.is_lost = None, False
        program.unconfirmed = None
        program.unconfirmed_steps.clear()
        for passed in [place for place in self.procedures.owed if isinstance(place, int) and place < number]:
            del self.procedures.owed[passed]  # Another run has had the item of that take.
        program.given_up_steps.clear()
        program.drop_turn()
        return state

    def wind_up(self) -> None:
        is_missed = self.is_settled and self.is_abandoned
        if is_missed or (self in self.program.line and not self.is_settled):
            self.program.is_lost |= is_missed
            self.fail_those_behind()
        self.step_out()

    def _hand_on(self, keys: Keys) -> None:
        """As if the program had had them when the requests behind it were asked for."""
        for later in self.queued_behind():
            assert later.keys is not None
            later.keys.update(keys)
            if not isinstance(later, Checkpoint):
                return
        self.program.keys.update(keys)
