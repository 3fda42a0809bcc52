"""A named client's `take`, `poll` and `receive`. Only the confirm is recorded, and its record holds the item."""

from __future__ import annotations

from .._errors import FIRST_UNKNOWN, DidNotHappenError, MisuseError, MusterError, OutcomeUnknownError, Status
from .._typing import Any
from .._wire import frames
from .._wire.frames import Result
from .attempts import own_up, receive_again
from .calls import CUT_OFF, Call
from .debts import Debtor
from .items import Received, Unconfirmed, encode_record
from .keys import Keys
from .leases import HeldLeases, LeaseName, Leasing
from .numbered import Numbered
from .procedures import Course, Debt, Procedures, RequestFailedError
from .program import Program, Recorded
from .release_notes import RecordName
from .request import Request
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
_TOO_LARGE_TO_RECORD = "the item is too large for a named client to record its release: use take"
_TWINS_ITEM = Result(
    Status.LEASE_LOST,
    "another run of this client has received something else here, so the item goes back to its queue",
)


def _name_of_confirm(request: Recorded, lease: int | None) -> RecordName | None:
    if isinstance(request, Step) and (step := request.request.options.step) is not None:
        return RecordName(step, request.attempt or 0, lease, is_unconfirmed=False)
    return None


def _own_up(writer: Recorded, lease: int | None) -> Course[None]:
    if (record := _name_of_confirm(writer, lease)) is not None:
        yield from own_up(writer, record, writer.program.try_id)


class _NamedTake(Recorded, Leasing):
    #: The lease whose item its caller gets, which may be another run's.
    _given: LeaseName | None = None
    #: The operation that confirms its lease's item.
    _removal: bytes | None = None
    #: What was owed for an earlier request in its place.
    _paid: Debt | None = None

    def __init__(self, request: Request[Any], procedures: Procedures, program: Program, held: HeldLeases) -> None:
        super().__init__(request, procedures, program)
        self._held = held
        self._target = frames.target_of(request.operation)

    def work(self) -> Course[Any]:
        try:
            return (yield from self._take())
        except RequestFailedError as failed:
            self._add_item(failed.error)
            raise

    def _take(self) -> Course[Any]:
        self.check_arguments()
        yield from self.enter()
        # A twin may have taken over unnoticed. A take's confirm finds that out before its caller has the item.
        is_new = self.cannot_have_record() and self.request.effect != "receive"
        result: Result | None = _NO_RECORD if is_new else (yield from self._confirm(0))
        while result is not None and result.status is Status.LEASE_LOST:
            result = yield from self._try_lease()
        if result is None:
            assert self.lease is not None
            return self._hand_out(self.lease.grant(), None)
        if result.status:
            return self.settle(result)
        if result.value is None:
            is_poll = self.request.effect == "poll"
            return self.settle(result if is_poll else Result(Status.WAIT_LIMIT, "no item came within the wait limit"))
        if self.request.effect == "receive":
            if not Unconfirmed.is_record(result.value) and (confirm := _name_of_confirm(self, result.value[0])):
                yield from receive_again(self, confirm)
            return self._hand_out(result.value[:2], result.value)
        if Unconfirmed.is_record(result.value):
            message = f"an earlier run made a receive in place of {self.request.describe()}"
            raise RequestFailedError(DidNotHappenError(Status.DIVERGED, message))
        self._given = LeaseName(self._target, result.value[0])
        return self.settle(result)[1]

    def _has_outcome(self) -> bool:
        return not self.is_abandoned and (self.is_settled or self.request.error is None)

    def _place(self) -> object:
        options = self.request.options
        return self._first if isinstance(self, Numbered) else (options.step, options.sequence)

    def leave_program(self) -> None:
        has_outcome = self._has_outcome()
        self.leave(has_failed=not has_outcome)
        if not has_outcome and self._given is not None:
            self.program.items.pop(self._given, None)
            self._held.forget(self._given)
        # A caller that has left gets no error, so the closer is told of the item unless a repeat has fetched it.
        owed, place = self.procedures.owed, self._place()
        if has_outcome:
            self._paid = self._paid or owed.get(place)
            owed.pop(place, None)
        elif self.is_abandoned and (debt := self._item_at_stake() or self._paid) is not None:
            owed[place] = debt

    def give_back(self) -> Course[None]:
        owed, place = self.procedures.owed, self._place()
        if self.lease is not None and not (self._has_outcome() and self.lease.name() == self._given):
            self._held.pop(self.lease.name(), None)
            yield from self.release()
            if self.lease.is_released and (debt := owed.get(place)) and debt.call is self.lease.confirm:
                del owed[place]

    def send(self, call: Call) -> None:
        if self.lease is not None and call.operation is self._removal:
            self.lease.confirm = call
        super().send(call)

    def may_remove_item(self) -> bool:
        return self.course is not None and self.has_caller() and self._item_at_stake() is not None

    def unanswered(self, why: str) -> MusterError:
        error = super().unanswered(why)
        self._add_item(error)
        return error

    def _add_item(self, error: Exception) -> None:
        if isinstance(error, OutcomeUnknownError) and (debt := self._item_at_stake()) is not None:
            error.items = debt.items

    def _item_at_stake(self) -> Debt | None:
        """Its lease's item, if that may have left its queue."""
        if self.lease is None or self.lease.is_released or (confirm := self.lease.confirm) is None:
            return None
        result = confirm.result
        if result is None or result is CUT_OFF:
            is_at_stake = confirm.may_have_happened()
        elif result.status in (Status.NO_ROOM, Status.SUPERSEDED):
            is_at_stake = False
        elif result.status >= FIRST_UNKNOWN or result.status in (Status.DENIED, Status.MALFORMED):
            is_at_stake = confirm.retry or result.status in (Status.NO_ANSWER, Status.EXPIRED)
        else:
            is_at_stake = not result.status and (result.value or [0])[0] == self.lease.name().number
        return self.lease.debt(confirm) if is_at_stake else None

    def operations(self) -> object:
        return self._operation()

    def _try_lease(self) -> Course[Result | None]:
        """Returns what was recorded, LEASE_LOST to try again, or None for a grant that the caller is to confirm."""
        if self.procedures.is_closing and self._item_at_stake() is None:
            raise RequestFailedError(self.unanswered("the client was closed"))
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
        if receives:
            yield from _own_up(self, None)
        self._removal = self._operation(grant[0]) if grant else None
        result = yield from self.record(self._removal or self._operation(*_WITHOUT_ITEM[status]))
        if result.status is Status.LEASE_LOST:
            self.forget_lease()
        return result

    def _hand_out(self, grant: list[Any], record: list[Any] | None) -> list[Any]:
        """Even a recorded item is settled only by its confirm, so a checkpoint before that is alike in all runs."""
        if_unconfirmed = self._if_unconfirmed(grant)
        self.request.good_until = NEVER  # It has left the line for good. Its confirm is its check.
        name = self._given = LeaseName(self._target, grant[0])
        if isinstance(self, Numbered):
            self.program.numbered_item = name
            self._forget_later_keys()
        received = self.program.items[name] = Received(self.request.options, record, if_unconfirmed)
        for earlier, item in list(self.program.unanswered_confirms.items()):
            if item.identity() == received.identity():  # This one's confirm takes its place.
                del self.program.unanswered_confirms[earlier]
        if record is not None and isinstance(self, Numbered):
            self.program.drop_turn()  # The record is still unseen.
        if record is None and self.lease is not None:
            self._held.hand_out(self.lease)
        return grant

    def _forget_later_keys(self) -> None:
        """A run that gets the item sooner makes those steps while it is held, when they do not count."""
        self.program.keys = Keys()
        for later in self.queued_behind():
            later.keys = Keys()

    def _if_unconfirmed(self, grant: list[Any]) -> Unconfirmed | None:
        """Encodes the item before its caller can change it."""
        if self.request.options.sequence:
            return None
        if (record := encode_record([*grant, False])) is None:
            raise RequestFailedError(OutcomeUnknownError(Status.NO_ROOM, _TOO_LARGE_TO_RECORD))
        number = self.attempt or 0 if isinstance(self, Step) else self.program.next
        return Unconfirmed(
            number, self.keys and self.keys.copy(), grant[0], self._operation() + record, self.program.try_id
        )

    def _confirm(self, *arguments: object) -> Course[Result]:
        """The number 0 only asks for the record."""
        return self.record(self._operation(*arguments))

    def _operation(self, *arguments: object) -> bytes:
        return frames.operation(
            self._target, "confirm-poll" if self.request.effect == "poll" else "confirm-take", arguments
        )


class _NamedConfirm(Recorded, Debtor):
    """The caller's confirm of an item that it has received. Until it has been admitted, the caller keeps the item."""

    _is_lost = False
    #: Whether its lease may remain.
    _is_lent = True

    def __init__(
        self, request: Request[Any], procedures: Procedures, program: Program, held: HeldLeases, received: Received
    ) -> None:
        super().__init__(request, procedures, program)
        request.options = request.options._replace(step=received.options.step, sequence=received.options.sequence)
        self._held, self._lease, self._received = held, LeaseName.in_call(request), received

    def work(self) -> Course[bool]:
        if isinstance(self, Numbered) and self not in self.program.line:
            self.check()
        self._take_from_caller()
        yield from self.enter()
        target, number = self._lease
        yield from _own_up(self, number)
        result = yield from self.record(frames.operation(target, "confirm-take", (number,)))
        if result.status is Status.DELETED or (not result.status and (result.value or [0])[0] != number):
            self._is_lost = True
            if self._received.if_unconfirmed is not None:
                self._received.if_unconfirmed.found = result
            raise RequestFailedError(DidNotHappenError(*_TWINS_ITEM))
        if not result.status and Unconfirmed.is_record(result.value):
            result = _NOT_CONFIRMED_BEFORE
        if result.status is Status.LEASE_LOST:
            self._is_lost, self._is_lent = True, False
            if isinstance(self, Numbered):
                self.program.doubt = None
            raise RequestFailedError(DidNotHappenError(*result))
        self.settle(result)
        return True

    def wind_up(self) -> Course[None] | None:
        return None if isinstance(self.request.error, MisuseError) else super().wind_up()

    def leave_program(self) -> None:
        program, name, received = self.program, self._lease, self._received
        self._take_from_caller()
        super().leave_program()
        if self._is_lost and received.if_unconfirmed is not None:
            received.if_unconfirmed.was_lost = True
            program.take_up_again(received) if self.is_in_doubt() else program.go_on_without(received)
        if not self.is_in_doubt():
            del program.unanswered_confirms[name]

    def give_back(self) -> Course[None]:
        name, received = self._lease, self._received
        self.drop_all()
        if self._is_lent and not (self.is_settled or received.is_recorded):
            release = Call(frames.operation(name.target, "release", (name.number,)))
            yield from self.insist(release, name if name in self._held.long_terms else None, f"lease {name.number}")
        self._held.forget(name)

    def _take_from_caller(self) -> None:
        self.program.unanswered_confirms[self._lease] = self._received
        self.program.items.pop(self._lease, None)
        self._held.pop(self._lease, None)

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
