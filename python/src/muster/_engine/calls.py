"""Calls as the cluster knows them, and where the latest copy of each one is."""

from __future__ import annotations

import math
from collections import OrderedDict
from collections.abc import Mapping

from .._errors import FIRST_UNKNOWN, Status
from .._typing import Any, Literal
from .._wire import frames
from .._wire.primitives import varint
from .barrier_history import Arrival
from .effect import is_deployed, takes
from .progress import ChainProgress
from .request import WAITS, Identity, Part, Request
from .step_sums import Step
from .timing import NEVER

#: A "held" call is not sent until another has been answered.
Stage = Literal["queued", "sent", "backing off", "held", "over"]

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
    """It can outlive the request that began it, and be taken up by another."""

    #: None for a wait whose caller gave up.
    request: Request[Any] | None = None
    result: frames.Result | None = None
    stage: Stage = "over"
    request_id = 0
    wait_limit_at = NEVER
    resend_at = 0.0
    times_turned_back = 0
    connections_left = 0
    #: Whether a copy before the latest may have reached its group.
    retry = False
    id: GeneratedId | None = None
    stamp = 0
    #: For a named call, the number of its attempt.
    nonce = b""
    #: How many attempts its run had made before.
    earlier_attempts = 0
    #: In program order, by place in a chain: the calls that were still to be made, and once numbered, where they stand.
    parts: Mapping[int, Part] = {}
    positions: Mapping[int, frames.Position] = {}
    #: Whether a later request than the one that began it has taken it over.
    resumed = False
    restarted = False
    #: Of a named call: whether it has been asked to confirm a lease, which may be held.
    has_unconfirmed_lease = False
    #: Whether an old result of it has been put to its object.
    was_questioned = False
    #: Of a named call and its question: whether this client may have been granted the lease already.
    may_follow_own_grant = False
    #: Whether its result leaves open what it took.
    result_is_unknown = False
    #: Whether a caller has been told that, so that it is kept only for closing to report.
    is_spent = False
    was_given_up = False
    #: This client's delete of its object, if that came after its caller had given up.
    deleted_by: Call | None = None
    #: Whether its copies now end its wait, as its limit would. An earlier copy's later limit is overruled at `ends_at`.
    is_ending = False
    ends_at = NEVER
    #: Whether a copy may be waiting under an earlier request's longer limit.
    had_longer_limit = False
    #: Whether its copies ask for more time than an earlier request's did.
    extends_limit = False
    #: Whether an earlier request's limit can end it even after such a copy has joined the wait.
    may_end_early = False
    answered_at = NEVER
    #: Whether a node has said that it was still waiting after it was last resumed, so that its answer is no older.
    rejoined = False
    #: Copies up to this one were sent before that.
    resumed_after_request_id = 0
    #: Set if it is an anonymous wait at a barrier, or an `arrive`, under a generated id.
    arrival: Arrival | None = None
    #: Set while it is held as it may repeat another caller's arrival: when it is refused.
    held_until = NEVER
    #: Set if it has a step key or a chosen number, and could alter later reads.
    as_step: Step | None = None
    #: The `Survey` for which it asks one group.
    survey: Any = None
    #: Whether it only asks if its request's method waits, before that is sent.
    asks_kind = False
    #: The call that gives back what it took.
    undo: Call | None = None
    #: Whether its copies now take it back.
    withdrawing = False
    #: Whether it may have taken effect whatever its status says.
    in_doubt = False
    #: Whether it last ended for want of room.
    found_no_room = False
    #: Whether its last answer was a refusal whose record is from release 0.3.0 or earlier.
    met_old_refusal = False
    #: The call that asks whether this one's result still holds; and in that call, this one and the result.
    question: Call | None = None
    confirms: tuple[Call, frames.Result] | None = None
    #: In a question: the place of the named call that it is about.
    asked_for: object = None

    def __init__(self, identity: Identity, request: Request[Any]) -> None:
        self.identity = identity
        self.kind = request.kind
        self.operation = request.operation
        self.object_name = request.object_name
        self.effect = request.effect
        #: A chain is one call with several positions. It is always sent without the operations that have succeeded.
        self.links = request.links
        self.progress = request.progress
        if self.links and self.progress is None:
            self.progress = ChainProgress([link.beside_next for link in self.links])
        #: It is held until these are settled, and holds back its followers in turn.
        self.prerequisites: list[Call] = []
        self.followers: list[Call] = []
        self.system = request.system
        self.step = request.options.step
        self.sequence = request.options.sequence

    def may_have_happened(self) -> bool:
        return self.retry or self.stage == "sent"

    def may_take(self) -> bool:
        """Whether it may be waiting, or come to wait, for something that it would take from other clients."""
        return self.may_have_happened() and (self.is_judged_by_result() or self._takes_or_polls())

    def lapses_in_silence(self) -> bool:
        is_leased = takes(self.operation) or self.is_deployed_wait()
        return self.identity == "generated" and self.result is None and is_leased

    def is_deployed_wait(self) -> bool:
        """Whether it is an unnamed one."""
        return self.is_judged_by_result() and self.effect != "poll"

    def may_lapse(self) -> bool:
        """For a wait under a generated id."""
        return self.is_deployed_wait() or takes(self.operation)

    def has_taken(self) -> bool:
        results = {} if self.progress is None else self.progress.results
        if any(_took(self.links[place], value) for place, value in results.items()):
            return True
        if self.result is None or self.result.status not in (Status.OK, Status.CONFIRM):
            return self.has_unconfirmed_lease
        if self.is_judged_by_result():
            return not self.took_nothing(self.result)
        return _took(self.current(), self.result.value)

    def is_judged_by_result(self) -> bool:
        """Whether only its result shows if it takes something: an unnamed poll, or wait on a deployed type."""
        if self.identity != "generated":
            return False
        return self.effect == "poll" or (self.kind in WAITS and is_deployed(self.operation))

    def took_nothing(self, result: frames.Result) -> bool:
        """For a call that is judged by its result."""
        if result.status:
            return result.status < FIRST_UNKNOWN and result.status not in (Status.DENIED, Status.MALFORMED)
        return result.value is None if self.effect == "poll" else result.remark is True

    def may_hold(self) -> bool:
        """Whether it has, may have or may get something that other clients then lack."""
        return self.has_taken() or ((self.result is None or self.result_is_unknown) and self.may_take())

    def can_be_resumed(self) -> bool:
        if self.is_judged_by_result():
            return not self.is_spent and (self.result is None or not self.took_nothing(self.result))
        return self.identity == "generated" and self.kind in WAITS and self.asked_for is None and not self.is_spent

    def place(self) -> object:
        """Equal for all copies of one named call and for their questions, and None for any other call."""
        return (tuple(self.positions.values()) or self.step or self.sequence) if self.is_named() else self.asked_for

    def needs_attempt(self) -> bool:
        """Whether it is a named call that may be withdrawn, and so must say which attempt its copies belong to."""
        return not self.nonce and self.is_named() and self._takes_or_polls()

    def is_bulk(self) -> bool:
        return (sum(map(len, self._remaining())) if self.links else len(self.operation)) >= frames.BULK_BYTES

    def most_frame_bytes(self) -> int:
        return sum(len(operation) + _MOST_HEADER_BYTES for operation in self._remaining())

    def is_named(self) -> bool:
        return self.identity in ("program order", "explicit")

    def is_repeatable(self) -> bool:
        """Whether making it twice is the same as making it once."""
        return self.effect in ("watch", "named arrival")

    def is_repeated_by(self, request: Request[Any]) -> bool:
        operations = [[link.operation for link in links] for links in (self.links, request.links)]
        return self.operation == request.operation and operations[0] == operations[1]

    def current(self) -> Call | Request[Any]:
        """What has the operation that is under way, or has failed."""
        return self if self.progress is None else self.links[self.progress.current]

    def describe(self) -> str:
        return ("a chain at " if self.links else "") + frames.describe(self.current().operation)

    def detach(self) -> None:
        """Takes it out of an engine that was interrupted, perhaps while numbering it or making it afresh."""
        self.retry = self.may_have_happened()
        self.stage = "over"
        if self.identity == "generated" and not (self.retry and self.id):
            self.id, self.retry, self.withdrawing = None, False, False

    def frame(self, namespace: int, client_name: bytes, now: float) -> tuple[bytes, bytes]:
        """In two parts, so that a large operation is not copied."""
        if self.progress is None:
            header = self._header(0, namespace, client_name, now)
            return frames.call_head(self.request_id, header, len(self.operation)), self.operation
        calls = [
            (self._header(place, namespace, client_name, now), self.links[place].operation, beside_next)
            for place, beside_next in self.progress.restart()
        ]
        return frames.chain(self.request_id, calls)

    def _takes_or_polls(self) -> bool:
        parts = [self] if self.progress is None else [self.links[place] for place in self.progress.remaining()]
        return any(part.effect == "poll" or takes(part.operation) for part in parts)

    def _remaining(self) -> list[bytes]:
        if self.progress is None:
            return [self.operation]
        return [self.links[place].operation for place in self.progress.remaining()]

    def _header(self, place: int, namespace: int, client_name: bytes, now: float) -> bytes:
        limit = frames.NO_WAIT_LIMIT
        if self.is_ending:
            limit = 0
        elif self.wait_limit_at != NEVER and self.identity != "none":
            limit = math.ceil(max(0.0, self.wait_limit_at - now) * 1000)
        if self.id is not None:
            flags = frames.GENERATED
            identity = frames.numbered(self.id.encoded, self.sequence, self.id.floor) + varint(self.stamp)
        elif self.identity == "none":
            flags, identity = frames.UNRECORDED, b""
        elif self.positions:
            flags, identity = self.positions[place].kind, client_name + self.positions[place].encoded
        elif self.step is not None:
            flags, identity = frames.STEP, client_name + self.step
        else:
            flags, identity = frames.NAMED, frames.numbered(client_name, self.sequence, 0)
        if self.as_step is not None and self.as_step.gives_place():
            flags, identity = flags | frames.PLACE, identity + self.as_step.place.to_bytes(8, "little")
        if self.nonce:
            flags, identity = flags | frames.NONCE, identity + self.nonce
        if self.retry:
            flags |= frames.RETRY | (frames.WITHDRAW if self.withdrawing else 0)
        if self.extends_limit and limit and not self.withdrawing:
            flags |= frames.EXTEND
        namespace = frames.DEFAULT_NAMESPACE if self.system else namespace
        return frames.header(flags, namespace, limit, identity)


def _took(part: Call | Request[Any], value: object) -> bool:
    """For an operation that has succeeded with this value."""
    return value is not None if part.effect == "poll" else takes(part.operation)


class Calls:
    """The calls that have no outcome yet, in the order in which they were made."""

    def __init__(self) -> None:
        self.by_request_id: dict[int, Call] = {}
        self.queued: OrderedDict[Call, None] = OrderedDict()
        #: These wait for the node to have room, and the others pass them.
        self.queued_bulk: OrderedDict[Call, None] = OrderedDict()
        #: A deadline that the user did not choose is put off until then.
        self.patient_until = -NEVER
        #: No deadline or resend is due before this. One bound for all calls saves each a timer.
        self.due = NEVER
        self._last_request_id = 0

    def clear(self) -> None:
        self.by_request_id.clear()
        self.queued.clear()
        self.queued_bulk.clear()
        self.due = -NEVER

    def add(self, call: Call) -> None:
        """A repeated call gets a new request id, so that a reply to its earlier life is not taken for this one's."""
        self._last_request_id = call.request_id = self._last_request_id + 1
        self.by_request_id[call.request_id] = call
        self._enqueue(call)

    def hold(self, call: Call) -> None:
        if call.stage == "queued":
            self._dequeue(call)
        call.retry = call.may_have_happened()
        call.stage = "held"

    def release(self, call: Call) -> None:
        if call.stage == "held":
            self._enqueue(call)

    def remove(self, call: Call) -> None:
        self.hold(call)
        call.stage = "over"
        del self.by_request_id[call.request_id]
        if call.id is not None:
            call.id.release(call.sequence)

    def restart(self, call: Call) -> None:
        """Makes it a new call. It lets go of its number before the floor can pass that."""
        self.hold(call)
        old_id, call.id = call.id, None
        call.result = None
        call.retry = call.resumed = call.withdrawing = call.is_ending = call.extends_limit = False
        call.ends_at = NEVER
        self.remove(call)
        if old_id is not None:
            old_id.release(call.sequence)
        self.add(call)

    def withdraw(self, call: Call) -> None:
        """From now on its copies take it back.

        A `reacquire` is ended by its limit instead, since only that answer shows that it took nothing.
        """
        if call.asked_for is None:
            call.withdrawing = True
        else:
            call.is_ending = True
        self._send_anew(call)

    def extend_wait(self, call: Call) -> None:
        call.extends_limit = True
        if call.stage == "sent" or (call.stage != "held" and call.is_deployed_wait()):
            self._send_anew(call)

    def end_wait(self, call: Call) -> None:
        call.is_ending, call.ends_at = True, NEVER
        self._send_anew(call)

    def sent(self, call: Call) -> None:
        self._dequeue(call)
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
        self.queued_bulk.clear()
        for call in self.by_request_id.values():
            call.connections_left += call.stage == "sent"
            if call.stage != "held":
                call.retry = call.may_have_happened()
                self._enqueue(call)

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

    def review(self, now: float) -> list[Request[Any]]:
        """Queues the calls whose pause is over, and returns the requests whose deadline has passed."""
        overdue = []
        self.due = NEVER
        for call in list(self.by_request_id.values()):
            if now >= call.ends_at and call.stage != "held" and not call.withdrawing:
                self.end_wait(call)
            elif now < call.ends_at:
                self.due_by(call.ends_at)
            if call.stage == "backing off":
                self.send_again_at(call, call.resend_at, now)
            request = call.request
            if request is not None:
                deadline = request.deadline
                if deadline < self.patient_until and request.options.deadline is None:
                    deadline = self.patient_until
                deadline = min(deadline, call.held_until)
                if now >= deadline:
                    overdue.append(request)
                else:
                    self.due_by(deadline)
        return overdue

    def _send_anew(self, call: Call) -> None:
        """A new request id keeps the replies to earlier copies out of it."""
        self.hold(call)
        del self.by_request_id[call.request_id]
        self.add(call)

    def _enqueue(self, call: Call) -> None:
        call.stage = "queued"
        (self.queued_bulk if call.is_bulk() else self.queued)[call] = None

    def _dequeue(self, call: Call) -> None:
        del (self.queued_bulk if call in self.queued_bulk else self.queued)[call]
