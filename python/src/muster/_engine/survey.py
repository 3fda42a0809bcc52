"""Makes sure that no run has made the calls which a checkpoint is about to give up for lack of room."""

from __future__ import annotations

from .._errors import DidNotHappenError, Status
from .._wire import frames
from .calls import Call
from .request import Options, Request

_SLOTS = 1 << 20


class Survey:
    """Walks all groups twice, adding up the changes that they have recorded for the client since its last checkpoint.

    The first walk only asks. The second also fences each group against a twin's or a late copy's change.
    """

    def __init__(self, name: str, floor: int, own_changes: int) -> None:
        self._name, self._floor, self._own_changes = name, floor, own_changes
        self._fences = False
        self._slot = self._changes = 0
        #: The save gives it as its attempt, and is refused if a node has lifted the fence meanwhile.
        self.ballot = 0

    def next_call(self) -> Call:
        method = "fence" if self._fences else "changes"
        arguments = (self._name, self._floor, self.ballot) if self._fences else (self._name, self._floor)
        operation = frames.operation(frames.target("$range", str(self._slot)), method, arguments)
        call = Call("generated" if self._fences else "none", Request("checkpoint", Options(), operation))
        call.survey = self
        return call

    def is_done_after(self, changes: int, end: int, ballot: int) -> bool:
        """Takes one group's answer."""
        self._changes, self._slot = self._changes + changes, end
        if not self._fences:
            self.ballot = max(self.ballot, ballot)
        if self._changes > self._own_changes:
            raise DidNotHappenError(
                Status.CONFLICT,
                f"client {self._name} cannot save a checkpoint here, since another run, or an earlier copy of the call "
                "that found no room, has gone past: repeat that call",
            )
        if end < _SLOTS:
            return False
        if self._fences:
            return True
        self._fences, self._slot, self._changes = True, 0, 0
        return False
