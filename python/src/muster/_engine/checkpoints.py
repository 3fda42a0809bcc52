"""Stores a named client's place in its program, and goes back to it. Neither uses a number."""

from __future__ import annotations

from .._errors import OutcomeUnknownError, Status
from .._typing import Any
from .._wire import frames, primitives
from .calls import Call
from .numbered import RecordOfItem
from .procedures import Course, RequestFailedError, misuse
from .program import CheckpointPlace, InLine

#: More than the other arguments of a checkpoint take, apart from its keys.
_OVERHEAD_BYTES = 64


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
            self.keys = set(self.program.keys)

    def work(self) -> Course[None]:
        yield from self.queue()
        program, (state,) = self.program, self.request.arguments
        keys = b"".join(key.to_bytes(8, "little") for key in sorted(self.keys or ()))
        if (size := len(state) + len(keys) + _OVERHEAD_BYTES) > primitives.MAX_PAYLOAD_BYTES:
            raise RequestFailedError(primitives.too_large("a checkpoint's size", size, primitives.MAX_PAYLOAD_BYTES))
        yield from self._record_unconfirmed()
        last = (
            program.last_checkpoint
            if program.last_checkpoint.number == program.next
            else CheckpointPlace(program.next, 0)
        )
        program.moves += 1
        # A repeat keeps its serial. Otherwise its late copy would pass for a later checkpoint than a rerun's equal one.
        if program.unanswered_store != (last, keys, state):
            program.last_checkpoint = last._replace(serial=last.serial + 1)
            program.unanswered_store = program.last_checkpoint, keys, bytes(state)
        call = Call(self.operation("store", *program.last_checkpoint, keys, state))
        result = yield from self.make(call)
        if result.status is Status.FULL:
            raise RequestFailedError(OutcomeUnknownError(Status.NO_ROOM, result.value))
        if not self.value_of(call):
            message = f"another run of client '{program.name}' has saved a later checkpoint: stop, or resume"
            raise RequestFailedError(OutcomeUnknownError(Status.SUPERSEDED, message))
        program.floor = program.next

    def _record_unconfirmed(self) -> Course[None]:
        program = self.program
        try:
            if program.unconfirmed is not None:
                yield from RecordOfItem(self, program.unconfirmed).work()
        except RequestFailedError as failed:
            if getattr(failed.error, "status", None) is not Status.NO_ROOM:
                raise
            program.unconfirmed = (
                None  # Only a checkpoint makes room, and no run that resumes from it comes to that item.
            )

    def wind_up(self) -> None:
        if self.request.error is None and not self.is_abandoned:
            self.program.unanswered_store = None
        self.step_out()

    def may_have_happened(self) -> bool:
        """Another run may have stored it."""
        return True


class Resume(_OnCheckpoint):
    def check(self) -> None:
        if self.program.scopes:
            end = "item has been confirmed or released" if self.program.holds_item() else "loop over tasks has ended"
            raise misuse(f"resume must wait until the {end}")
        super().check()

    def work(self) -> Course[Any]:
        yield from self.queue()
        call = Call(self.operation("load"), frames.UNRECORDED)
        yield from self.make(call)
        number, serial, keys, state = self.value_of(call) or (1, 0, b"", None)
        program = self.program
        self.is_settled = True
        program.moves += 1
        program.next = program.floor = number
        program.last_checkpoint = CheckpointPlace(number, serial)
        self._hand_on({int.from_bytes(keys[at : at + 8], "little") for at in range(0, len(keys), 8)})
        program.doubt, program.is_lost = None, False
        program.unanswered_store = program.unconfirmed = None
        program.given_up_steps.clear()
        program.drop_turn()
        return state

    def wind_up(self) -> None:
        is_missed = self.is_settled and self.is_abandoned
        if is_missed or (self in self.program.line and not self.is_settled):
            self.program.is_lost |= is_missed
            self.fail_those_behind()
        self.step_out()

    def _hand_on(self, keys: set[int]) -> None:
        """As if the program had had them when the requests behind it were asked for."""
        for later in self.queued_behind():
            later.keys = keys.union(later.keys or ())
            if not isinstance(later, Checkpoint):
                return
        self.program.keys |= keys
