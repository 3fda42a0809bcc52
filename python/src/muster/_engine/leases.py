"""Gets a queue's item or a semaphore's permits under a lease, which expires unless it is renewed."""

from __future__ import annotations

import time
from collections import OrderedDict

from .._errors import DidNotHappenError, Status
from .._typing import Any, Callable, NamedTuple
from .._wire import frames
from .._wire.primitives import bad_argument
from .calls import UNANSWERED, UNSENT, Call
from .debts import Debtor
from .effect import HANDS_OUT_LEASE
from .outcomes import had_no_effect
from .procedures import Course, Debt, Procedures, RequestFailedError
from .request import Request
from .timing import NEVER

TERM = 10.0
RENEW_EVERY = 3.0
#: Renewals fall due together at this spacing, so that many leases share a timer and a write.
RENEWAL_TICK = 0.25
_LONGEST_TTL_MILLIS = 1 << 40
_TRIES_FOR_TTL = 3
_MOST_LONG_TERMS = 1 << 16
_MOST_ITEMS = 10_000
_LOST = (Status.LEASE_LOST, Status.EXPIRED)


class _TimedCall(NamedTuple):
    call: Call
    began: float
    #: Only the wall clock may show that a process was frozen.
    began_by_wall_clock: float

    def sure_until(self, term: float, now: float) -> float:
        """Until when it shows that its lease lasts, if it gave this term."""
        age = max(now - self.began, time.time() - self.began_by_wall_clock)
        return -NEVER if self.call.result is None or self.call.result.status else now - age + term


class Lease:
    """It begins with its request, and is known by a key until the grant gives it a number."""

    #: The call that removes its item, once there is one.
    confirm: Call | None = None
    #: Whether it may have been given a term that nobody would want to wait out.
    has_long_term = False
    is_released = False
    #: Whether its holder can no longer end it.
    is_left: Callable[[], bool] | None = None

    def __init__(self, target: bytes, key: bytes, method: str, arguments: tuple[object, ...], now: float) -> None:
        self.target = target
        self.key = key
        self.request = Call(self.operation(method, *arguments))
        self.request.may_change_number, self.request.result_use = False, "not kept"
        #: The latest calls that began or renewed it.
        self.renewals = [_TimedCall(self.request, now, time.time())]
        self.plan_renewal(now)

    def operation(self, method: str, *arguments: object) -> bytes:
        return frames.operation(self.target, method, (self.key, *arguments))

    def plan_renewal(self, now: float) -> None:
        self.renews_at = (now + RENEW_EVERY) // RENEWAL_TICK * RENEWAL_TICK

    def grant(self) -> Any:
        """None, a number, a number and an item, or else a number, a list of items and the most that were wanted."""
        result = self.request.result
        return None if result is None or result.status else result.value

    def name(self) -> LeaseName:
        grant = self.grant()
        return LeaseName(self.target, grant[0] if isinstance(grant, list) else grant)

    def debt(self, call: Call) -> Debt:
        """For its items, which may have left their queue."""
        return Debt(call, f"lease {self.name().number}", self.items())

    def items(self) -> tuple[object, ...]:
        _, held, *most = self.grant()
        return tuple(held) if most else (held,)


class LeaseName(NamedTuple):
    target: bytes
    number: int | None

    @staticmethod
    def in_call(request: Request[Any]) -> LeaseName:
        number = request.arguments[0] if request.arguments else None
        return LeaseName(frames.target_of(request.operation), number if _is_integer(number) else None)


class HeldLeases(dict[LeaseName, Lease]):
    """The leases that callers have been given, and that their client renews."""

    def __init__(self) -> None:
        #: The latest that may have a long time to live. Another client may end them, so they cannot all be kept.
        self.long_terms: OrderedDict[LeaseName, None] = OrderedDict()
        #: By operation, the procedures of the confirms and releases that are under way without their callers.
        self.endings: dict[bytes, Any] = {}

    def is_own(self, name: LeaseName) -> bool:
        return name in self or name in self.long_terms

    def hand_out(self, lease: Lease) -> None:
        if lease.renews_at == NEVER:
            self.note_term(lease.name(), lease.has_long_term)
        else:
            self[lease.name()] = lease

    def note_term(self, name: LeaseName, is_long: bool) -> None:
        if is_long:
            self.note_long_term(name)
            self.pop(name, None)
        else:
            self.forget(name)

    def note_long_term(self, name: LeaseName) -> None:
        self.long_terms[name] = None
        if len(self.long_terms) > _MOST_LONG_TERMS:
            self.long_terms.popitem(last=False)

    def forget(self, name: LeaseName) -> None:
        self.pop(name, None)
        self.long_terms.pop(name, None)


class Leasing(Debtor):
    """Renews its lease for as long as its caller waits."""

    lease: Lease | None = None
    #: The number of the latest grant that it has lost, by which its object's delete is told from an expiry.
    _lost: tuple[int | None, ...] = ()

    def ask(self) -> Course[Lease]:
        """Returns a lease whose request has ended. One that is lost meanwhile is asked for again."""
        while True:
            lease = self.lease = self.lease or self._new_lease()
            status = (yield from self.make(lease.request)).status
            if status not in _LOST and status is not Status.CONFLICT:
                return lease
            self.forget_lease()

    def forget_lease(self) -> None:
        if self.lease is not None and self.lease.grant() is not None and self.request.effect != "poll":
            self._lost = (self.lease.name().number,)
        self.lease = None

    def before_waiting(self) -> None:
        self.renew_if_due()

    def renew_if_due(self) -> bool:
        if self.lease is None or not self.has_caller() or self.is_before(self.lease.renews_at):
            return False
        self._renew(self.lease)
        self.is_before(self.lease.renews_at)
        return True

    def may_have_happened(self) -> bool:
        return self.lease is not None and (self.lease.grant() is not None or self.lease.request.may_have_happened())

    def release(self, method: str = "release") -> Course[None]:
        """Only makes things prompt, since the lease would expire, unless it has a long term."""
        lease, limit = self.lease, self.procedures.now + TERM
        for call in list(self.calls):
            if lease is None or call is not lease.request or not call.may_have_happened():
                self.drop(call)
        if lease is None or had_no_effect(lease.request) or lease.request.result == (Status.OK, None):
            return
        if lease.has_long_term:
            yield from self.insist(Call(lease.operation("release")), lease, f"lease {lease.name().number}")
            return
        while True:
            was_granted, release = lease.grant() is not None, Call(lease.operation(method))
            self.send(release)
            while was_granted == (lease.grant() is not None):  # Or the release may have overtaken the request.
                lease.is_released |= release.result is not None and not release.result.status
                if release.result and release.result.status is Status.EXPIRED and self.is_before(limit):
                    break  # It may not have run, and does no harm if it runs twice.
                may_be_granted = lease.request in self.calls and not (lease.is_released and self.procedures.is_closing)
                if (release.result and not may_be_granted) or not self.is_before(limit):
                    return
                if release.result and not lease.is_released:
                    self.procedures.calls.end_wait(lease.request)
                yield

    def check_arguments(self) -> None:
        effect, arguments = self.request.effect, self.request.arguments
        required = ["PERMITS"] if effect == "acquire" else ["MOST"] if self.wants_many() else []
        usage = required + ["[TTL_MILLIS]"] * (effect in HANDS_OUT_LEASE)
        if not len(required) <= len(arguments) <= len(usage):
            method = effect + "-many" * self.wants_many()
            raise RequestFailedError(bad_argument(f"'{method}' takes {' '.join(usage) or 'no arguments'}"))
        if self.wants_many() and not (_is_integer(arguments[0]) and 1 <= arguments[0] <= _MOST_ITEMS):
            message = f"MOST must be an integer from 1 to {_MOST_ITEMS}, not {arguments[0]!r}"
            raise RequestFailedError(bad_argument(message))
        self._ttl_millis()

    def wants_many(self) -> bool:
        return frames.describe(self.request.operation).endswith("-many")

    def _amount(self) -> tuple[object, ...]:
        """The argument that says how many permits or items it wants, if there is one."""
        return self.request.arguments[: self.request.effect == "acquire" or self.wants_many()]

    def draw_key(self) -> bytes:
        return self.procedures.lease_keys.draw(self.procedures.now)

    def _new_lease(self) -> Lease:
        self.check_arguments()
        request = self.request
        method = {"acquire": "acquire", "poll": "try-receive"}.get(request.effect, "receive")
        method += "-many" * self.wants_many()
        target, now = frames.target_of(request.operation), self.procedures.now
        lease = Lease(target, self.draw_key(), method, self._amount() + self._lost, now)
        lease.request.wait_limit_at = request.wait_limit_at
        if request.note_lease is not None:
            request.note_lease(lease)
        return lease

    def _ttl_millis(self) -> int | None:
        ttl = next(iter(self.request.arguments[len(self._amount()) :]), None)
        if ttl is None or is_term(ttl):
            return ttl
        message = f"TTL_MILLIS must be an integer from 1 to {_LONGEST_TTL_MILLIS}, not {ttl!r}"
        raise RequestFailedError(bad_argument(message))

    def _renew(self, lease: Lease, *ttl_millis: int) -> _TimedCall:
        renewal = _TimedCall(Call(lease.operation("renew", *ttl_millis)), self.procedures.now, time.time())
        if not ttl_millis:
            lease.plan_renewal(renewal.began)
        lease.renewals.append(renewal)
        self.send(renewal.call)
        while lease.renewals[0].began < renewal.began - TERM:
            if (old := lease.renewals.pop(0).call) is not lease.request:
                self.drop(old)
        return renewal


class HandOut(Leasing):
    """An unnamed `acquire` or `receive`, which leaves its caller holding the lease."""

    def __init__(self, request: Request[Any], procedures: Procedures, held: HeldLeases) -> None:
        super().__init__(request, procedures)
        self._held = held

    def work(self) -> Course[Any]:
        lease = yield from self._ask_for_sure_grant()
        grant = self.value_of(lease.request)
        self._held.hand_out(lease)
        return grant[:2] if isinstance(grant, list) else grant

    def wind_up(self) -> Course[None]:
        if self.lease is not None and (self.is_abandoned or self.request.error is not None):
            self._held.forget(self.lease.name())
            yield from self.release()

    def _ask_for_sure_grant(self) -> Course[Lease]:
        """Its grant is known to last: for the caller's time to live, or else until its next renewal."""
        ttl_millis, tries = self._ttl_millis(), 0
        while True:
            lease = yield from self.ask()
            if lease.grant() is None:
                return lease
            if (yield from self._make_sure(lease) if ttl_millis is None else self._give_term(lease, ttl_millis)):
                return lease
            if ttl_millis is not None:
                tries += 1
                if tries == _TRIES_FOR_TTL:
                    message = f"the time to live of {ttl_millis} ms is shorter than a call takes: give a longer one"
                    raise RequestFailedError(DidNotHappenError(Status.LEASE_LOST, message))
                self.send(Call(lease.operation("release")))
            self.forget_lease()

    def _make_sure(self, lease: Lease) -> Course[bool]:
        while not self._try_to_keep(lease):
            renewal = self._renew(lease).call
            result = yield from self.make(renewal)
            was_dropped = result is UNANSWERED or result is UNSENT  # By a later renewal, after a pause.
            if not was_dropped and (result.status in _LOST or not self.value_of(renewal)):
                return False
        return True

    def _try_to_keep(self, lease: Lease) -> bool:
        """The check comes last, since this thread may be held up at any point before the standby has been told."""
        self._held.hand_out(lease)
        if self.request.keep_lease is not None:
            self.request.keep_lease(lease)
        if self._is_sure(lease.renewals, TERM - RENEW_EVERY):
            return True
        self._held.forget(lease.name())
        return False

    def _give_term(self, lease: Lease, ttl_millis: int) -> Course[bool]:
        lease.renews_at, lease.has_long_term = NEVER, ttl_millis > 1000 * TERM
        renewal = self._renew(lease, ttl_millis)
        yield from self._is_renewed_by(renewal.call)
        return self._is_sure([renewal], ttl_millis / 1000)

    def _is_sure(self, renewals: list[_TimedCall], term: float) -> bool:
        now = self.procedures.now
        self.request.good_until = max(renewal.sure_until(term, now) for renewal in renewals)
        return now < self.request.good_until

    def _is_renewed_by(self, renewal: Call) -> Course[bool]:
        return (yield from self.make(renewal)).status not in _LOST and bool(self.value_of(renewal))


class LettingGo(Leasing):
    """Ends a lease that is held as its client closes, unless any client has given it a time to live."""

    is_abandoned = True

    def wind_up(self) -> Course[None]:
        return self.release("let-go")


def _is_integer(argument: object) -> bool:
    return hasattr(argument, "__index__") and not hasattr(argument, "__len__")


def is_term(millis: object) -> bool:
    return isinstance(millis, int) and 0 < millis <= _LONGEST_TTL_MILLIS
