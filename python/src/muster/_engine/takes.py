"""An unnamed client's `take` and `poll`: a receive and then a confirm, so no dead or late taker removes an item."""

from __future__ import annotations

from .._errors import DidNotHappenError, MusterError, OutcomeUnknownError, Status
from .._typing import Any
from .._wire import frames
from . import outcomes
from .calls import Call
from .leases import Lease, Leasing
from .outcomes import had_no_effect
from .procedures import Course, RequestFailedError

_MOST_OWED = 1 << 16


class Take(Leasing):
    """If its caller gives up after the confirm was sent, it finishes that and puts the item back."""

    _put: Call | None = None

    def work(self) -> Course[Any]:
        while True:
            lease = yield from self.ask()
            if self.value_of(lease.request) is None:
                return [] if self.wants_many() else None
            number, taken, *_ = lease.grant()
            confirm = lease.confirm = lease.confirm or Call(frames.operation(lease.target, "confirm", (number,)))
            result = yield from self.make(confirm)
            if not result.status:
                return taken
            if result.status is not Status.LEASE_LOST:
                raise RequestFailedError(self._with_item(outcomes.failure(self.request, result, confirm.retry)))
            if self.procedures.is_closing:
                raise RequestFailedError(DidNotHappenError(Status.NOT_SENT, "the client was closed"))
            self.forget_lease()

    def wind_up(self) -> Course[None]:
        if not self.is_abandoned and self.request.error is None:
            return
        lease = self.lease
        if lease is not None and (confirm := lease.confirm) is not None:
            if not confirm.may_have_happened():
                self.drop(confirm)
            is_with_caller = not self.is_abandoned and getattr(self.request.error, "items", None)
            if lease in self.procedures.owed or not is_with_caller:
                yield from self._put_back(lease, confirm)
            if not had_no_effect(confirm) or (confirm.result and confirm.result.status is Status.LEASE_LOST):
                return
        yield from self.release()

    def may_remove_item(self) -> bool:
        confirm = None if self.lease is None else self.lease.confirm
        return confirm is not None and not had_no_effect(confirm)

    def _new_lease(self) -> Lease:
        if len(self.procedures.owed) >= _MOST_OWED:
            message = (
                f"the client holds {len(self.procedures.owed)} items that it could not put back: close it to get them"
            )
            raise RequestFailedError(DidNotHappenError(Status.FULL, message))
        return super()._new_lease()

    def _put_back(self, lease: Lease, confirm: Call) -> Course[None]:
        self.procedures.owed[lease] = lease.debt(confirm)
        status = (yield from self.make(confirm)).status
        if not status:
            method = "put-all" if self.wants_many() else "put"
            self._put = self._put or Call(frames.operation(lease.target, method, lease.items()))
            self.procedures.owed[lease] = lease.debt(self._put)
            status = (yield from self.make(self._put)).status
        if not status or status in outcomes.NAMESPACE_IS_GONE or had_no_effect(confirm):
            del self.procedures.owed[lease]

    def _with_item(self, error: MusterError) -> MusterError:
        """Only for a confirm whose outcome can never be learned. The client itself sees to any other's item."""
        if self.lease is not None and self.may_remove_item() and isinstance(error, OutcomeUnknownError):
            error.items = self.lease.items()
        return error
