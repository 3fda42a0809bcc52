"""A named client's calls that are known by a key or a chosen number, and so may come in any order."""

from __future__ import annotations

from itertools import takewhile

from .._errors import LAST_RECORDED, Status
from .._wire import frames
from .._wire.frames import Result
from . import outcomes
from .attempts import call_of_step, record_unconfirmed_steps
from .calls import Call
from .effect import BEGINS_LEASE
from .keys import STEP, key_of
from .numbered import RecordOfItem
from .procedures import Course, RequestFailedError, misuse
from .program import Recorded
from .timing import NEVER

_MOST_KEYS = 1 << 20


class Step(Recorded):
    """It never queues, but later numbered calls wait for it."""

    #: How many attempts its key had spent when it began.
    attempt: int | None = None
    _is_recording = False

    def enter(self) -> Course[None]:
        program, step = self.program, self.request.options.step
        if step is not None and not program.inherited:
            if self not in program.line and program.numbered_item not in program.items:
                self._note(step)
            self.join()
        yield from record_unconfirmed_steps(self)
        if program.unconfirmed is not None and self._must_record_numbered_item():
            self._is_recording = True
            yield from RecordOfItem(self, program.unconfirmed).work()
        self._is_recording = False
        if step is not None and self.attempt is None:
            self.attempt = program.spent_attempts[key_of(STEP, step)] if program.spent_attempts else 0

    def record(self, operation: bytes, wait_limit_at: float = NEVER) -> Course[Result]:
        request, program = self.request, self.program
        if request.options.step is None:
            call = Call(operation, frames.CHOSEN, frames.sequenced(program.encoded_name, request.options.sequence, 0))
        else:
            call = call_of_step(operation, program, request.options.step, self.attempt)
        if request.effect == "unknown" or (request.may_wait() and request.effect not in BEGINS_LEASE):
            call.flags |= frames.EXTEND
        call.wait_limit_at = wait_limit_at
        result = yield from self.make(call)
        if result.status <= LAST_RECORDED or result.status in (Status.LEASE_LOST, Status.CONFLICT):
            return result
        raise RequestFailedError(outcomes.failure(request, result, call.retry or program.left_in_doubt))

    def leave(self, has_failed: bool) -> None:
        super().leave(has_failed)
        program, step = self.program, self.request.options.step
        if step is None or program.inherited:
            return
        if not has_failed:
            program.given_up_steps.pop(step, None)
        elif self.is_in_doubt():
            program.given_up_steps[step] = None
            self.fail_those_behind()
        self.step_out()

    def _must_record_numbered_item(self) -> bool:
        """The run goes on without that item too. Any request with a number that is ahead of it will see to this."""
        line = self.program.line
        ahead = takewhile(lambda earlier: earlier is not self, line)
        return self in line and all(isinstance(earlier, Step) and not earlier._is_recording for earlier in ahead)

    def _note(self, step: str) -> None:
        program, receives = self.program, self.request.effect == "receive"
        holds_item = bool(program.items) or self.request.effect == "confirm"  # A confirm has taken its own out.
        if holds_item and not receives:
            return
        key, keys = key_of(STEP, step), program.keys
        if not program.loops and len(keys.passed) >= _MOST_KEYS and key not in keys.passed:
            raise misuse(
                f"step '{step}' follows {_MOST_KEYS} others, which the client must remember until a numbered call: "
                "make any call without a key first"
            )
        keys.add_step(key, receives, is_in_loop=bool(program.loops))
