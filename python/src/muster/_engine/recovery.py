"""Makes a client's calls again from its ledger and its callers' requests, after an exception left any step undone."""

from __future__ import annotations

from .._errors import OutcomeUnknownError, Status
from .._typing import Any
from .calls import Call, Calls
from .request import Request
from .tracker import RequestTracker

_WHY = "the client was interrupted"


def recover(tracker: RequestTracker, calls: Calls, requests: list[Request[Any]]) -> None:
    """May itself be cut short, and is then repeated. Only the place in a program cannot be recovered."""
    calls.clear()
    kept = set(tracker.ledger.calls())
    for call in kept:
        call.request = call.question = call.confirms = None
        call.detach()
        if call.undo is not None:
            call.undo.detach()
    owned = _calls_with_callers(requests, kept)
    tracker.arrivals.start_over([*kept, *owned])
    for call in sorted([*kept, *owned], key=lambda call: call.request_id):
        if call in owned or (call.result is None and not call.is_named()):
            tracker.send(call)
            if call.asked_for is not None:
                tracker.discard(call)
    for call, request in owned.items():
        if call.question is not None:
            call.question.detach()
            if call.question.result is None:
                calls.add(call.question)
            tracker.drop_question(call)
        call.followers = []
        if call.identity == "program order" or call.kind in ("resume", "checkpoint"):
            tracker.fail(request, _WHY)
        elif call.result is not None:
            tracker.answered(call, call.result)
    tracker.program.lose_place()
    tracker.finished[:] = [request for request in requests if request.done]


def _calls_with_callers(requests: list[Request[Any]], kept: set[Call]) -> dict[Call, Request[Any]]:
    """Where a request and the ledger both have a call, the ledger keeps it."""
    owned = {}
    for request in requests:
        call = request.call
        if call in kept or not (request.done or call):
            request.finish(None, OutcomeUnknownError(Status.NO_ANSWER, _WHY))
            request.call = None
        elif isinstance(call, Call):
            call.detach()
            call.request = None if request.done else request
            if not request.done:
                owned[call] = request
    return owned
