"""The context of a numbered request.

Another thread's step may fall inside a loop over tasks in one run and outside it in another. So the first run to get to
the request records both kinds of keys, and any that differs only in that way uses its context.
"""

from __future__ import annotations

from .._errors import Status
from .._wire import frames
from .._wire.frames import Result
from . import outcomes
from .keys import STEP, Keys, key_of
from .procedures import Course, RequestFailedError
from .program import InLine


class CallContext:
    _has_compared = False
    #: There was no room to record the keys, so a twin could not repeat a new call. A resumed run must still get its
    #: recorded results, to reach a later checkpoint.
    no_room: Result | None = None

    def __init__(self, keys: Keys, number: int) -> None:
        self._keys, self._number = keys, number
        self.own = self.current = keys.context()

    def must_compare(self) -> bool:
        """A twin may have come to the checkpoint from which this run has its keys with other keys."""
        keys = self._keys
        return (keys.are_resumed or (keys.has_loop and keys.has_step)) and not self._has_compared

    def compare(self, request: InLine) -> Course[None]:
        target = frames.target("queue", f"$keys/{key_of(STEP, request.program.name):x}")
        operation = frames.operation(target, "confirm-take", (self._keys.record(),))
        result = yield from request.make(request.program.step_call(operation, f"$keys/{self._number}"))
        if result.status is Status.NO_ROOM and not (self._keys.has_loop and self._keys.has_step):
            self.no_room = result
        elif result.status:
            raise RequestFailedError(outcomes.unknown(result))
        else:
            self.current, self.no_room = self._keys.context_beside(result.value), None
        self._has_compared = True

    def try_another(self, request: InLine) -> Course[bool]:
        """After DIVERGED. A run that differed may have recorded the keys, or a twin may have found room for them."""
        tried, self.current = self.current, self.own
        if self.no_room is not None:
            yield from self.compare(request)
        return self.current != tried
