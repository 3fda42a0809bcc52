"""Calls as the cluster knows them, and where the latest copy of each one is."""

from __future__ import annotations

import math
from collections import OrderedDict

from .._typing import Any, Literal
from .._wire import frames
from .._wire.primitives import varint
from .request import Request
from .timing import NEVER

Identity = Literal["none", "generated", "program order", "explicit"]
Stage = Literal["queued", "sent", "backing off", "over"]


class GeneratedId:
    """The id that one welcome gave, and the numbers handed out under it. It outlives its connection in retries."""

    def __init__(self, encoded: bytes) -> None:
        self.encoded = encoded
        #: The client will never again ask for the result of a lower number.
        self.floor = 1
        self.next = 1
        self._unanswered: set[int] = set()

    def take(self) -> int:
        sequence = self.next
        self.next += 1
        self._unanswered.add(sequence)
        return sequence

    def release(self, sequence: int) -> None:
        self._unanswered.discard(sequence)
        if not self._unanswered:
            self.floor = self.next
        while self.floor < self.next and self.floor not in self._unanswered:
            self.floor += 1

    def results_held_up(self) -> int:
        """How many results the cluster keeps only because an older call is unanswered."""
        return self.next - self.floor - len(self._unanswered)


class Call:
    """It can outlive the request that began it, and be taken up by another."""

    #: None for a wait whose caller gave up.
    request: Request[Any] | None = None
    result: frames.Result | None = None
    stage: Stage = "over"
    request_id = 0
    wait_limit_at = NEVER
    resend_at = 0.0
    times_turned_back = 0
    #: Whether a copy before the latest may have reached its group.
    retry = False
    id: GeneratedId | None = None
    stamp = 0

    def __init__(self, identity: Identity, request: Request[Any]) -> None:
        self.identity = identity
        self.kind = request.kind
        self.operation = request.operation
        #: A chain is one call with several numbers. It is always sent from its first operation that has no result.
        self.chain = request.chain
        #: Never the last operation's, so that a chain whose caller missed its outcome has something left to send.
        self.earlier_results: list[Any] = []
        self.system = request.system
        self.step = request.options.step
        self.sequence = request.options.sequence

    def may_have_happened(self) -> bool:
        return self.retry or self.stage == "sent"

    def is_repeated_by(self, request: Request[Any]) -> bool:
        return self.operation == request.operation and self.chain == request.chain

    def describe(self) -> str:
        if self.chain:
            return f"a chain at {frames.describe(self.chain[len(self.earlier_results)])}"
        return frames.describe(self.operation)

    def frame(self, namespace: int, client_name: bytes, named_floor: int, now: float) -> tuple[bytes, bytes]:
        """In two parts, so that a large operation is not copied."""
        if not self.chain:
            header = self._header(self.sequence, namespace, client_name, named_floor, now)
            return frames.call_head(self.request_id, header, len(self.operation)), self.operation
        calls = [
            (self._header(self.sequence + place, namespace, client_name, named_floor, now), self.chain[place])
            for place in range(len(self.earlier_results), len(self.chain))
        ]
        return frames.chain(self.request_id, calls)

    def _header(self, number: int, namespace: int, client_name: bytes, named_floor: int, now: float) -> bytes:
        limit = frames.NO_WAIT_LIMIT
        if self.wait_limit_at != NEVER and self.identity != "none":
            limit = math.ceil(max(0.0, self.wait_limit_at - now) * 1000)
        if self.id is not None:
            flags = frames.GENERATED
            identity = frames.numbered(self.id.encoded, number, self.id.floor) + varint(self.stamp)
        elif self.identity == "none":
            flags, identity = frames.UNRECORDED, b""
        elif self.step is not None:
            flags, identity = frames.STEP, client_name + self.step
        else:
            floor = 0 if self.identity == "explicit" else min(named_floor, number)
            flags, identity = frames.NAMED, frames.numbered(client_name, number, floor)
        if self.retry:
            flags |= frames.RETRY
        namespace = frames.DEFAULT_NAMESPACE if self.system else namespace
        return frames.header(flags, namespace, limit, identity)


class Calls:
    """The calls that have no outcome yet, in the order in which they were made."""

    def __init__(self) -> None:
        self.by_request_id: dict[int, Call] = {}
        self.queued: OrderedDict[Call, None] = OrderedDict()
        #: No deadline or resend is due before this. One bound for all calls saves each a timer.
        self.due = NEVER
        self._last_request_id = 0

    def add(self, call: Call) -> None:
        """A repeated call gets a new request id, so that a reply to its earlier life is not taken for this one's."""
        self._last_request_id = call.request_id = self._last_request_id + 1
        self.by_request_id[call.request_id] = call
        self._enqueue(call)

    def remove(self, call: Call) -> None:
        if call.stage == "queued":
            del self.queued[call]
        call.retry = call.may_have_happened()
        call.stage = "over"
        del self.by_request_id[call.request_id]
        if call.id is not None:
            call.id.release(call.sequence)

    def sent(self, call: Call) -> None:
        del self.queued[call]
        call.stage = "sent"

    def due_by(self, time: float) -> None:
        if time < self.due:
            self.due = time

    def send_again_at(self, call: Call, time: float, now: float) -> None:
        if time <= now:
            self._enqueue(call)
        else:
            call.stage = "backing off"
            call.resend_at = time
            self.due_by(time)

    def send_all_again(self) -> None:
        """The connection is gone, and with it any news of the copies sent on it."""
        self.queued.clear()
        for call in self.by_request_id.values():
            call.retry = call.may_have_happened()
            self._enqueue(call)

    def review(self, now: float) -> list[Request[Any]]:
        """Queues the calls whose pause is over, and returns the requests whose deadline has passed."""
        overdue = []
        self.due = NEVER
        for call in self.by_request_id.values():
            if call.stage == "backing off":
                self.send_again_at(call, call.resend_at, now)
            if call.request is not None and now >= call.request.deadline:
                overdue.append(call.request)
            elif call.request is not None:
                self.due_by(call.request.deadline)
        return overdue

    def _enqueue(self, call: Call) -> None:
        call.stage = "queued"
        self.queued[call] = None
