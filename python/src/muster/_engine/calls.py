"""Calls as the cluster knows them, and where the latest copy of each one is."""

from __future__ import annotations

import math
from collections import OrderedDict
from collections.abc import Sequence

from .._errors import Status
from .._typing import Any, Literal
from .._wire import frames
from .._wire.frames import Result
from .._wire.primitives import varint
from .progress import ChainProgress
from .timing import NEVER

Stage = Literal["queued", "sent", "backing off", "out"]
#: Whether a large result needs a receipt: all who waited may share it, or its record may leave it out.
ResultUse = Literal["own", "shared", "not kept"]

#: What a call is left with when the client stops waiting for its answer.
UNANSWERED = Result(Status.NO_ANSWER, "no answer came")
#: Ends a call whose turn ended with its connection.
CUT_OFF = Result(Status.NO_ANSWER, "its connection ended")
UNSENT = Result(Status.NOT_SENT, "it was not sent")

_MOST_HEADER_BYTES = 2 * 1024 + 128
#: A call that is sent again is first taken to travel this fast, and a quarter as fast each further time.
_UPLOAD_BYTES_PER_SECOND = 4e6
_SLOWEST_UPLOAD_STEP = 5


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
    """Its copies are sent until one has an answer."""

    #: The procedure that its answer wakes.
    owner: Any = None
    result: Result | None = None
    stage: Stage = "out"
    request_id = 0
    wait_limit_at = NEVER
    resend_at = 0.0
    times_turned_back = 0
    connections_left = 0
    uses_turn = False
    #: Whether a copy before the latest may have reached its group.
    retry = False
    #: Under a generated id, these are set as it is first sent.
    id: GeneratedId | None = None
    sequence = stamp = 0
    nonce = b""
    #: Whether it is made again under another number, should a clone of this process have used its own.
    may_change_number = True
    result_use: ResultUse = "own"
    #: Whether its object is outside every namespace.
    system = False
    #: The only cluster to which it may be sent.
    cluster_id: str | None = None
    progress: ChainProgress | None = None
    #: A call on turns that the home must make first, in the same trip. Empty once it has passed, so an answer before
    #: that is its refusal.
    guard = b""

    def __init__(self, operation: bytes, flags: int = frames.GENERATED, identity: bytes = b"") -> None:
        #: A call without one is answered by the client, when it could have been sent.
        self.operation = operation
        self.flags = flags
        self._identity = identity

    def may_have_happened(self) -> bool:
        """For a call that has no answer."""
        return self.retry or self.stage == "sent"

    def is_bulk(self) -> bool:
        return len(self.operation) >= frames.BULK_BYTES

    def most_frame_bytes(self) -> int:
        return len(self.operation) + _MOST_HEADER_BYTES

    def labels(self) -> bytes:
        return b""

    def detach(self) -> None:
        """Takes it out of an engine that was interrupted, perhaps while numbering it."""
        if self.result is None:
            self.retry = self.may_have_happened()
        self.stage = "out"
        if self.id is not None and (self.result is not None or not self.retry):
            self.give_back_number()

    def give_back_number(self) -> None:
        """It lets go of its number before the floor can pass that."""
        old_id, self.id = self.id, None
        if old_id is not None:
            old_id.release(self.sequence)

    def frame(self, namespace: int, now: float) -> tuple[bytes, bytes]:
        """In two parts, so that a large operation is not copied."""
        if self.id is None:
            header = self._header(self.flags, self._identity, namespace, self.wait_limit_at - now)
        else:
            identity = frames.sequenced(self.id.encoded, self.sequence, self.id.floor) + varint(self.stamp) + self.nonce
            header = self._header(frames.GENERATED | frames.NONCE, identity, namespace, self.wait_limit_at - now)
        if self.guard:
            first = frames.header(frames.LOGGED, namespace, frames.NO_WAIT_LIMIT, b""), self.guard, False
            return frames.chain(self.request_id, [first, (header, self.operation, False)])
        return frames.call_head(self.request_id, header, len(self.operation)), self.operation

    def _header(self, flags: int, identity: bytes, namespace: int, seconds_left: float) -> bytes:
        limit = frames.NO_WAIT_LIMIT
        if seconds_left != NEVER:
            limit = math.ceil(max(0.0, seconds_left) * 1000)
        namespace = frames.DEFAULT_NAMESPACE if self.system else namespace
        return frames.header(flags | frames.RETRY if self.retry else flags, namespace, limit, identity)


class ChainCall(Call):
    """A named client's calls that travel together. Each copy leaves out those that have a recorded answer."""

    progress: ChainProgress
    _whole_limit = NEVER
    _may_wait: Sequence[bool] = ()

    def __init__(self, operations: list[bytes], flags: int, identities: list[bytes], progress: ChainProgress) -> None:
        super().__init__(operations[0], flags)
        self.progress = progress
        self._operations = operations
        self._identities = identities

    def limit_waits(self, may_wait: Sequence[bool], seconds: float) -> None:
        self._may_wait, self._whole_limit = may_wait, seconds

    def is_bulk(self) -> bool:
        return sum(map(len, self._unanswered())) >= frames.BULK_BYTES

    def most_frame_bytes(self) -> int:
        return sum(len(operation) + _MOST_HEADER_BYTES for operation in self._unanswered())

    def frame(self, namespace: int, now: float) -> tuple[bytes, bytes]:
        """Only the wait that may be under way has used up any of the limit."""
        calls, left = [], NEVER
        if self._whole_limit != NEVER:
            left = max(self.wait_limit_at, self.progress.moved_at + self._whole_limit) - now
        for place, beside_next in self.progress.restart():
            header = self._header(self.flags, self._identities[place], namespace, min(left, self._whole_limit))
            calls.append((header, self._operations[place], beside_next))
            if self._may_wait and self._may_wait[place]:
                left = self._whole_limit
        return frames.chain(self.request_id, calls)

    def labels(self) -> bytes:
        return frames.labels(self._unanswered())

    def _unanswered(self) -> list[bytes]:
        return [operation for at, operation in enumerate(self._operations) if at not in self.progress.answers]


class Calls:
    """The calls that have no answer yet, in the order in which they were made."""

    def __init__(self) -> None:
        self.by_request_id: dict[int, Call] = {}
        self.queued: OrderedDict[Call, None] = OrderedDict()
        #: These wait for the node to have room, and the others pass them.
        self.queued_bulk: OrderedDict[Call, None] = OrderedDict()
        #: No resend is due before this. One bound for all calls saves each a timer.
        self.due = NEVER
        #: Changes whenever the connection ends with no heir.
        self.breaks = 0
        self._last_request_id = 0

    def clear(self) -> None:
        self.by_request_id.clear()
        self.queued.clear()
        self.queued_bulk.clear()

    def add(self, call: Call) -> None:
        """A call that was here before gets a new request id, which keeps the replies to earlier copies out of it."""
        self._last_request_id = call.request_id = self._last_request_id + 1
        self.by_request_id[call.request_id] = call
        self._enqueue(call)

    def end(self, call: Call, result: Result) -> None:
        call.result = result
        self._take_out(call)
        if call.id is not None:
            call.id.release(call.sequence)

    def drop(self, call: Call) -> None:
        """Stops waiting for its answer, unless it has one."""
        if call.result is None:
            self.end(call, UNANSWERED if call.may_have_happened() else UNSENT)

    def change_number(self, call: Call) -> None:
        self._take_out(call)
        call.retry = call.may_change_number = False
        call.give_back_number()
        self.add(call)

    def end_wait(self, call: Call) -> None:
        """Sends a copy with a limit of 0."""
        if call.wait_limit_at != -NEVER:
            call.wait_limit_at, call.retry = -NEVER, call.may_have_happened()
            self._take_out(call)
            self.add(call)

    def sent(self, call: Call) -> None:
        self._dequeue(call)
        call.stage = "sent"

    def send_again_at(self, call: Call, time: float, now: float) -> None:
        if time <= now:
            self._enqueue(call)
        else:
            call.stage = "backing off"
            call.resend_at = time
            self.due = min(self.due, time)

    def send_all_again(self, to_heir: bool) -> list[Call]:
        """The connection is gone, and with it any news of the copies sent on it. Returns the calls that this ends."""
        self.breaks += not to_heir
        self.queued.clear()
        self.queued_bulk.clear()
        for call in self.by_request_id.values():
            call.connections_left += call.stage == "sent"
            call.retry = call.may_have_happened()
            self._enqueue(call)
        cut_off = [call for call in self.by_request_id.values() if call.uses_turn and not to_heir]
        for call in cut_off:
            self.end(call, CUT_OFF)
        return cut_off

    def include_bulk(self) -> bool:
        """Whether a move would be costly: such a call is sent again, and so are all that were added up with it."""
        return any(call.is_bulk() for call in self.by_request_id.values())

    def upload_patience(self) -> float:
        """How long a ping may wait behind calls that have been sent again.

        Buffers on the way hide an upload's progress, so a client that kept moving on would never finish one.
        """
        return sum(
            call.most_frame_bytes()
            / _UPLOAD_BYTES_PER_SECOND
            * 4.0 ** min(call.connections_left - 1, _SLOWEST_UPLOAD_STEP)
            for call in self.by_request_id.values()
            if call.connections_left and call.stage == "sent" and call.is_bulk()
        )

    def review(self, now: float) -> None:
        """Queues the calls whose pause is over."""
        self.due = NEVER
        for call in self.by_request_id.values():
            if call.stage == "backing off":
                self.send_again_at(call, call.resend_at, now)

    def _take_out(self, call: Call) -> None:
        if call.stage == "queued":
            self._dequeue(call)
        call.stage = "out"
        self.by_request_id.pop(call.request_id, None)

    def _enqueue(self, call: Call) -> None:
        call.stage = "queued"
        (self.queued_bulk if call.is_bulk() else self.queued)[call] = None

    def _dequeue(self, call: Call) -> None:
        del (self.queued_bulk if call in self.queued_bulk else self.queued)[call]
