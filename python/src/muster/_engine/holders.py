"""A holder's `confirm`, `release` and `renew`. One that did not happen leaves its lease as it was."""

from __future__ import annotations

from .._typing import Any
from .debts import ENDED, Debtor
from .leases import TERM, HeldLeases, LeaseName, is_term
from .outcomes import had_no_effect
from .procedures import Course, Procedure, Procedures
from .request import Request
from .unnamed import SingleCall


def on_lease(request: Request[Any], procedures: Procedures, held: HeldLeases, is_received: bool = False) -> Procedure:
    earlier = held.endings.get(request.operation)
    if earlier is not None and earlier in procedures.live:
        return _RepeatedEnding(request, procedures, earlier)
    if not (is_received or held.is_own(LeaseName.in_call(request))):
        return SingleCall(request, procedures)
    return (_Renew if request.effect == "renew" else Ending)(request, procedures, held)


class _OnOwnLease(SingleCall):
    def __init__(self, request: Request[Any], procedures: Procedures, held: HeldLeases) -> None:
        super().__init__(request, procedures)
        self._held, self._name = held, LeaseName.in_call(request)


class _Renew(_OnOwnLease):
    """The client's renewals change nothing under a term, so they go on until it is known to have been given."""

    def wind_up(self) -> None:
        millis = next(iter(self.request.arguments[1:]), 0)
        if self.call.result is not None and not self.call.result.status and is_term(millis):
            self._held.note_term(self._name, is_long=millis > 1000 * TERM)
        elif self.call.may_have_happened() and is_term(millis) and millis > 1000 * TERM:
            self._held.note_long_term(self._name)


class Ending(_OnOwnLease, Debtor):
    """If its caller gives up, the lease passes to the client, which sees the call through.

    To go on renewing it instead would keep a permit for ever after a `finally` block's release had timed out.
    """

    def __init__(self, request: Request[Any], procedures: Procedures, held: HeldLeases) -> None:
        super().__init__(request, procedures, held)
        self.repeats: set[Procedure] = set()

    def may_have_happened(self) -> bool:
        return True

    def wind_up(self) -> Course[None]:
        held, name, call = self._held, self._name, self.call
        if call.result is None or call.result.status not in ENDED:
            if had_no_effect(call):
                return
            held.pop(name, None)
            held.endings[call.operation] = self
            yield from self.insist(call, name if name in held.long_terms else None, f"lease {name.number}")
            held.endings.pop(call.operation, None)
        held.forget(name)
        if call.result is not None and call.result.status in ENDED:
            self.procedures.owed.pop(name, None)
        self.procedures.woken.extend(self.repeats)


class _RepeatedEnding(Procedure):
    """Shares the answer of an equal call that is still under way, which it might otherwise lose its lease to."""

    def __init__(self, request: Request[Any], procedures: Procedures, earlier: Ending) -> None:
        super().__init__(request, procedures)
        self._earlier = earlier

    def work(self) -> Course[Any]:
        self._earlier.repeats.add(self)
        while self._earlier.call.result is None:
            yield
        return self.value_of(self._earlier.call)

    def may_have_happened(self) -> bool:
        return True

    def wind_up(self) -> None:
        self._earlier.repeats.discard(self)
