"""The owner of each call that may have taken something, or may still count, while no caller waits for it."""

from __future__ import annotations

from collections.abc import Iterator

from .._errors import Status
from .calls import Call

#: Another try may fare otherwise, so these must not answer it.
_CAME_TO_NOTHING = (
    Status.WAIT_LIMIT,
    Status.DELETED,
    Status.WITHDRAWN,
    Status.FAILED,
    Status.FULL,
    Status.WRONG_TYPE,
    Status.TOO_LARGE,
)


class Ledger:
    """A call leaves when a request takes it over, its group says that it came to nothing, or it has been given back.

    An exception may come between any two statements, so a call enters before its last owner lets go, and the other way
    round. The engine is built again from the ledger and the callers' requests.
    """

    def __init__(self) -> None:
        self._by_operation: dict[bytes, dict[Call, None]] = {}
        #: The hashes of waits that have left it, and may count although no caller has been told so.
        self._doubted: set[int] = set()

    def __bool__(self) -> bool:
        return bool(self._by_operation)

    def __contains__(self, call: Call) -> bool:
        return call in self._by_operation.get(call.operation, ())

    def calls(self) -> list[Call]:
        return [call for calls in list(self._by_operation.values()) for call in list(calls)]

    def equal_to(self, operation: bytes) -> Iterator[Call]:
        """The unnamed calls that a request could take over, oldest first."""
        return filter(Call.can_be_resumed, self._by_operation.get(operation, ()))

    def keep(self, call: Call) -> None:
        """Enters the call, or removes it if it needs no owner as things stand."""
        if not _needs_owner(call):
            self.remove(call)
        else:
            self._by_operation.setdefault(call.operation, {})[call] = None

    def remove(self, call: Call) -> None:
        calls = self._by_operation.get(call.operation)
        if calls is not None:
            calls.pop(call, None)
            if not calls:
                del self._by_operation[call.operation]

    def doubt(self, call: Call) -> None:
        self._doubted.add(hash(call.operation))

    def lift_doubt(self, call: Call) -> None:
        if self._doubted:
            self._doubted.discard(hash(call.operation))

    def is_in_doubt(self, operation: bytes) -> bool:
        """Whether an equal wait may have happened, so that its repeat must not be told that it did not."""
        return operation in self._by_operation or hash(operation) in self._doubted

    def clear(self) -> None:
        self._doubted.update(map(hash, self._by_operation))
        self._by_operation = {}

    def settled(self, call: Call) -> None:
        """A caller has the outcome of this named call, and with it whatever earlier copies and questions took."""
        for kept in self.calls():
            if kept.place() == call.place():
                self.remove(kept)

    def deleted_by(self, deletion: Call) -> list[Call]:
        return [call for call in self.calls() if call.deleted_by is deletion]

    def lease_is_not_held(self, place: object) -> None:
        for kept in self.calls():
            if kept.place() == place and kept.has_unconfirmed_lease and not kept.links:
                self.remove(kept)

    def may_hold_for(self, call: Call) -> bool:
        """Whether an earlier copy or question of this named call may have taken something."""
        return any(kept.place() == call.place() and kept.may_hold() for kept in self.calls())

    def is_withdrawing_question_of(self, call: Call) -> bool:
        return any(kept.asked_for == call.place() and kept.result is None for kept in self.calls())


def _needs_owner(call: Call) -> bool:
    if call.may_hold():
        return True
    if not call.can_be_resumed():
        return False
    if call.result is None:
        return call.may_have_happened()
    return not call.is_repeatable() and call.result.status not in _CAME_TO_NOTHING
