"""A named client's `take`, `poll` and `receive`. Only the confirm is recorded, and its record holds the item."""

from __future__ import annotations

from .._errors import DidNotHappenError, OutcomeUnknownError, Status
from .._typing import Any, NamedTuple
from .._wire import frames
from .._wire.frames import Result
from .calls import Call
from .leases import TERM, HeldLeases, LeaseName, Leasing
from .numbered import Numbered
from .procedures import Course, Procedures, RequestFailedError
from .program import Program, Recorded, Unconfirmed
from .request import Options, Request
from .steps import Step
from .timing import NEVER

_NO_RECORD = Result(Status.LEASE_LOST, "")
#: The arguments of the confirm that records how a request ended. A confirm meets a wrong type by itself.
_WITHOUT_ITEM: dict[Status, tuple[object, ...]] = {
    Status.OK: (),
    Status.WAIT_LIMIT: (),
    Status.DELETED: ("deleted",),
    Status.WRONG_TYPE: (0,),
}
_NOT_CONFIRMED_BEFORE = Result(Status.LEASE_LOST, "an earlier run of this client released or lost the item")
_TWINS_ITEM = Result(
    Status.LEASE_LOST,
    "another run of this client has received something else here, so the item goes back to its queue: receive again",
)


class Received(NamedTuple):
    """An item whose confirm must have the identity that its `receive` had."""

    options: Options
    #: Whether it is from an earlier run's record, and so has no lease.
    is_recorded: bool
    #: None for a step, whose key can just be used again.
    if_unconfirmed: Unconfirmed | None

    def identity(self) -> tuple[object, object]:
        return self.options.step, self.options.sequence


class _NamedTake(Recorded, Leasing):
    #: The lease whose item its caller gets, which may be another run's.
    _given: LeaseName | None = None

    def __init__(self, request: Request[Any], procedures: Procedures, program: Program, held: HeldLeases) -> None:
        super().__init__(request, procedures, program)
        self._held = held
        self._target = frames.target_of(request.operation)

    def work(self) -> Course[Any]:
        self.check_arguments()
        yield from self.enter()
        result: Result | None = _NO_RECORD if self.cannot_have_record() else (yield from self._confirm(0))
        while result is not None and result.status is Status.LEASE_LOST:
            result = yield from self._try_lease()
        if result is None:
            assert self.lease is not None
            return self._hand_out(self.lease.grant(), False)
        if result.status:
            return self.settle(result)
        if result.value is None:
            is_poll = self.request.effect == "poll"
            return self.settle(result if is_poll else Result(Status.WAIT_LIMIT, "no item came within the wait limit"))
        if self.request.effect == "receive":
            return self._hand_out(result.value[:2], True)
        if Unconfirmed.is_record(result.value):
            message = f"an earlier run made a receive in place of {self.request.describe()}"
            raise RequestFailedError(DidNotHappenError(Status.DIVERGED, message))
        self._given = LeaseName(self._target, result.value[0])
        return self.settle(result)[1]

    def wind_up(self) -> Course[None]:
        has_outcome = not self.is_abandoned and (self.is_settled or self.request.error is None)
        self.leave(has_failed=not has_outcome)
        if not has_outcome and self._given is not None:
            self.program.scopes.pop(self._given, None)
            self._held.pop(self._given, None)
        if self.lease is not None and not (has_outcome and self.lease.name() == self._given):
            yield from self.release()

    def operations(self) -> object:
        return self._operation()

    def _try_lease(self) -> Course[Result | None]:
        """Returns what was recorded, LEASE_LOST to try again, or None for a grant that the caller is to confirm."""
        receives = self.request.effect == "receive"
        asking = self.ask_for_sure_grant() if receives else self.ask()
        try:
            for _ in asking:
                if not self.renew_if_due():
                    yield
                elif (found := (yield from self._confirm(0))).status is not Status.LEASE_LOST:
                    return found  # A twin has taken an item for this call.
        finally:
            asking.close()  # Its finalizer would swallow a signal's exception.
        assert self.lease is not None
        assert self.lease.request.result is not None
        (status, message), grant = self.lease.request.result, self.lease.grant()
        if grant is not None and receives:
            return None
        if status in (Status.FULL, Status.TOO_LARGE):
            raise RequestFailedError(OutcomeUnknownError(Status.NO_ROOM, message))
        if status not in _WITHOUT_ITEM:
            self.value_of(self.lease.request)
        result = yield from self._confirm(*(grant[:1] if grant else _WITHOUT_ITEM[status]))
        if result.status is Status.LEASE_LOST:
            self.lease = None
        return result

    def _hand_out(self, grant: list[Any], is_recorded: bool) -> list[Any]:
        """Even a recorded item is settled only by its confirm, so a checkpoint before that is alike in all runs."""
        self.request.good_until = NEVER  # It has left the line for good. Its confirm is its check.
        name = self._given = LeaseName(self._target, grant[0])
        received = self.program.scopes[name] = Received(self.request.options, is_recorded, self._if_unconfirmed(grant))
        for earlier, item in list(self.program.unanswered_confirms.items()):
            if item.identity() == received.identity():  # This one's confirm takes its place.
                del self.program.unanswered_confirms[earlier]
        if is_recorded and isinstance(self, Numbered):
            self.program.drop_turn()  # The record is still unseen.
        if not is_recorded and self.lease is not None and self.lease.renews_at != NEVER:
            self._held[name] = self.lease
        return grant

    def _if_unconfirmed(self, grant: list[Any]) -> Unconfirmed | None:
        """Encodes the item before its caller can change it."""
        if not isinstance(self, Numbered):
            return None
        try:
            operation = self._operation([*grant[:2], False])
        except DidNotHappenError as error:
            if error.status is not Status.TOO_LARGE:
                raise
            return None
        return Unconfirmed(self.program.next, set(self.keys or ()), grant[0], operation)

    def _confirm(self, *arguments: object) -> Course[Result]:
        """The number 0 only asks for the record."""
        return self.record(self._operation(*arguments))

    def _operation(self, *arguments: object) -> bytes:
        return frames.operation(
            self._target, "confirm-poll" if self.request.effect == "poll" else "confirm-take", arguments
        )


class _NamedConfirm(Recorded):
    """The caller's confirm of an item that it has received."""

    _is_lost = False

    def __init__(self, request: Request[Any], procedures: Procedures, program: Program, received: Received) -> None:
        super().__init__(request, procedures, program)
        request.options = request.options._replace(step=received.options.step, sequence=received.options.sequence)
        self._lease = LeaseName.in_call(request)
        self._received = program.unanswered_confirms[self._lease] = received

    def work(self) -> Course[bool]:
        yield from self.enter()
        target, number = self._lease
        result = yield from self.record(frames.operation(target, "confirm-take", (number,)))
        if result.status is Status.DELETED or (not result.status and (result.value or [0])[0] != number):
            raise RequestFailedError(DidNotHappenError(*_TWINS_ITEM))
        if not result.status and Unconfirmed.is_record(result.value):
            result = _NOT_CONFIRMED_BEFORE
        if result.status is Status.LEASE_LOST:
            self._is_lost, self.program.doubt = True, None
            raise RequestFailedError(DidNotHappenError(*result))
        self.settle(result)
        return True

    def wind_up(self) -> Course[None]:
        super().wind_up()
        if self._is_lost:
            self.program.unconfirmed = None if self.is_in_doubt() else self._received.if_unconfirmed
        if self.is_in_doubt():
            self.program.unanswered_confirms[self._lease] = self._received
        else:
            self.program.unanswered_confirms.pop(self._lease, None)
        self.drop_all()
        if not (self.is_settled or self._is_lost):
            release = Call(frames.operation(self._lease.target, "release", (self._lease.number,)))
            self.send(release)
            limit = self.procedures.now + TERM
            while release.result is None and self.is_before(limit):
                yield

    def operations(self) -> object:
        return frames.operation(self._lease.target, "confirm-take", ())


class NumberedTake(_NamedTake, Numbered):
    pass


class StepTake(_NamedTake, Step):
    pass


class NumberedConfirm(_NamedConfirm, Numbered):
    pass


class StepConfirm(_NamedConfirm, Step):
    pass
