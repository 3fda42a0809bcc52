"""The items that a named client has received, and those that it has gone on without."""

from __future__ import annotations

from .._errors import DidNotHappenError, OutcomeUnknownError, Status
from .._typing import Any, Callable, NamedTuple
from .._wire import values
from .._wire.frames import Result
from .._wire.primitives import MAX_PAYLOAD_BYTES
from .keys import Keys
from .procedures import Course, Procedure, RequestFailedError
from .request import Options, Request

_ANOTHER_ITEM = (
    "this run released or lost an item where a run of this client confirmed one or got something else: stop, or resume"
)

#: The most that a node stores as a value, and room for the list around it.
_MAX_RECORD_BYTES = MAX_PAYLOAD_BYTES - (32 << 10) + 16

ItemFields = tuple[int, int, bytes, str]


def encode_record(record: list[Any]) -> bytes | None:
    """An item that was put with whole arrays may fit only so. None if it fits in neither form."""
    for arrays in values.PACK, values.WHOLE:
        try:
            if len(encoded := values.encode([record], arrays=arrays)) <= _MAX_RECORD_BYTES:
                return encoded
        except DidNotHappenError as error:
            if error.status is not Status.TOO_LARGE:
                raise
    return None


class Unconfirmed:
    """What a rerun must be given at a receive whose item was released or lost.

    It is recorded only if the run goes on, so that the rerun of a worker which died of an item receives afresh.
    """

    #: The caller's, whose answer is recorded too.
    release: Request[Any] | None = None
    was_lost = False
    #: The name of the release note that tells the client's forks and copies of it.
    note: str | None = None
    #: What its confirm found recorded in its place.
    found: Result | None = None

    def __init__(self, number: int, keys: Keys | None, lease: int, operation: bytes, try_id: str) -> None:
        #: For a step, the attempts that its key had spent before.
        self.number = number
        self.keys = keys
        self.lease = lease
        #: It ends with False.
        self._operation = operation
        #: Of the try that went on without it.
        self.try_id = try_id

    @staticmethod
    def is_record(recorded: list[Any]) -> bool:
        """Tells such a record, which adds to the lease and the item whether they were lost, from that of a confirm."""
        return len(recorded) > 2

    def operation(self, recorder: Procedure) -> Course[bytes]:
        while self.release is not None and self.is_being_released():
            self.release.procedure.followers = {*self.release.procedure.followers, recorder}
            yield
        return self.operation_if(self.is_known_lost())

    def is_being_released(self) -> bool:
        return self.release is not None and not (self.release.done or self.release.procedure.is_abandoned)

    def is_known_lost(self) -> bool:
        return self.was_lost or getattr(self.release and self.release.error, "status", None) is Status.LEASE_LOST

    def operation_if(self, was_lost: bool) -> bytes:
        return self._operation[:-1] + values.encode([True]) if was_lost else self._operation

    def fields(self, was_lost: bool = False) -> ItemFields:
        """For a fork or a copy."""
        return self.number, self.lease, self.operation_if(was_lost or self.is_known_lost()), self.try_id

    @staticmethod
    def from_fields(fields: ItemFields) -> Unconfirmed:
        attempt, lease, operation, try_id = fields
        return Unconfirmed(attempt, None, lease, operation, try_id)

    def is_settled_by(self, recorded: Result) -> bool:
        """Fails the request if something else is recorded there, which the caller would take for its next item."""
        if self.rival_in(recorded) is not None:
            raise RequestFailedError(OutcomeUnknownError(Status.SUPERSEDED, _ANOTHER_ITEM))
        return recorded.status in (Status.OK, Status.WRONG_TYPE)  # After that the queue's name has another use.

    def check_passable(self) -> None:
        """With no room to record it, a run must still not pass what it has seen of a twin's."""
        if self.found is not None:
            self.is_settled_by(self.found)

    def rival_in(self, recorded: Result) -> list[Any] | None:
        """The record, if it holds another item or answer, or a confirm. It is empty if there was no item."""
        if recorded.status:
            return [] if recorded.status is Status.DELETED else None
        record = recorded.value or []
        is_same = self.is_record(record) and (record[0] == self.lease or self._is_like(record))
        return None if is_same else record

    def _is_like(self, twins_record: list[Any]) -> bool:
        # The operation ends with its one argument, which is then compared under the same lease.
        twins = encode_record([self.lease, *twins_record[1:]])
        return twins is not None and self.operation_if(self.is_known_lost()).endswith(twins)


class AttemptsSoFar(NamedTuple):
    """What a fork or a pickled copy has from its original. Release notes tell it of the rest."""

    #: Empty in the original. Copies from one pickle have the same, and are taken for tries at one job.
    job: str = ""
    resumes: int = 0
    spent: tuple[int, ...] = ()
    #: The unconfirmed items that have no notes, with their steps.
    unnoted: tuple[tuple[str, ItemFields], ...] = ()


class Received:
    """An item whose confirm must have the identity that its `receive` had."""

    #: Whether its holder can no longer end it.
    is_left: Callable[[], bool] | None = None
    #: Whether its holder has looked at it.
    is_read: Callable[[], bool] | None = None

    def __init__(self, options: Options, record: list[Any] | None, if_unconfirmed: Unconfirmed | None) -> None:
        self.options = options
        #: Whether it is from an earlier run's record, and so has no lease.
        self.is_recorded = record is not None
        self.was_confirmed = record is not None and not Unconfirmed.is_record(record)
        self.was_lost = record is not None and record[2:] == [True]
        #: None for a chosen number, which can just be used again.
        self.if_unconfirmed = if_unconfirmed

    def identity(self) -> tuple[object, object]:
        return self.options.step, self.options.sequence
