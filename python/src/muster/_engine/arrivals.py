"""Decides whose a given-up anonymous arrival is, when threads or tasks that share a client may be several parties."""

from __future__ import annotations

from .._typing import Any
from .calls import Call
from .ledger import Ledger
from .request import Request


class _Company:
    """One barrier's callers, since it last had no arrival of this client outstanding."""

    def __init__(self) -> None:
        self.waiting: dict[Call, None] = {}
        #: The callers that have been there beside another arrival, so that they are parties of their own.
        self.parties: set[object] = set()
        self.last_arrival_of: dict[object, Call] = {}
        self.releases = 0


class Arrivals:
    """A release goes only to the party whose arrival earned it. Where that cannot be told, the request is refused."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._companies: dict[bytes, _Company] = {}

    def choose(self, request: Request[Any]) -> Call | None:
        """The arrival that the request resumes, if it is not a new one."""
        company, party = self._companies.get(request.operation, _Company()), request.party
        own = company.last_arrival_of.get(party)
        if own is not None and own.party is party and party is not None and own in self._ledger:
            return own
        for call in self._ledger.equal_to(request.operation):
            if party in company.parties and call.party in company.parties:
                continue
            if company.releases > call.releases_before:
                raise RuntimeError(
                    f"cannot tell whose arrival at barrier {request.object_name!r} was given up, since several parties "
                    "share this client: repeat a wait in the thread or task that made it, or use named parties, or a "
                    "client for each"
                )
            return call
        return None

    def begun(self, call: Call, party: object) -> None:
        company = self._companies.setdefault(call.operation, _Company())
        if not call.resumed:
            call.releases_before = company.releases
        call.party = party
        earlier = company.last_arrival_of.get(party)
        if earlier is not None and earlier is not call and earlier.request is not None:
            call.party = earlier.party = None  # One task has gathered the waits of several parties.
        company.last_arrival_of[party] = call
        other = next((other for other in company.waiting if other is not call and other.request is not None), None)
        company.waiting[call] = None
        if other is not None or any(self._ledger.equal_to(call.operation)):
            company.parties |= {call.party, None if other is None else other.party} - {None}

    def left(self, call: Call, released: bool = False) -> None:
        """The call has no caller any more, or has ended without one."""
        company = self._companies.get(call.operation)
        if company is None:  # Its caller has given up after its release.
            company = self._companies[call.operation] = _Company()
            company.last_arrival_of[call.party], call.releases_before = call, 0
        company.waiting.pop(call, None)
        company.releases += released
        call.releases_before += released  # Its caller may yet give up, and its own release then says nothing.
        if not company.waiting and not any(self._ledger.equal_to(call.operation)):
            del self._companies[call.operation]
