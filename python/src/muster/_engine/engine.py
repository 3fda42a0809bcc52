"""One client's protocol. Its driver gives it requests and its channels' events, and then calls `advance`."""

from __future__ import annotations

from .._errors import FIRST_SEND_AGAIN, DidNotHappenError, MusterError, Status
from .._typing import Any
from .._wire import frames
from .._wire.frames import Result
from .calls import Call, Calls, GeneratedId
from .channel import Channel
from .eras import SeenEras
from .home import Home
from .receipts import LEAST_BYTES, Receipts
from .recovery import recover
from .renewal import Renewal
from .request import Options, Request
from .settings import Settings
from .timing import NEVER, backoff, nonce
from .tracker import USUAL_DEADLINE, RequestTracker

#: Cluster time that is older than this is refreshed before it stamps a call.
STAMP_LIFE = 5.0
#: From a node that does not know the cluster's time. No node lets this stamp through, so it can always be replaced.
_NO_TIME = 1 << 62
#: A turn that is later than this means that the process was paused, or busy with other things.
_LATE = 0.05
#: How often closing looks whether a caller has taken what it was given.
_CALLER_POLL = 0.001
_CLOSED = Result(Status.NOT_SENT, "the client is closed")

NAMESPACES = ("$namespaces", "all")


class Engine:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.calls = Calls()
        self.tracker = RequestTracker(settings, self.calls)
        self.seen_eras = settings.seen_eras or SeenEras()
        self.home = Home(self)
        self.home.silence.upload_patience = self.calls.upload_patience
        #: When `advance` must next be called, if nothing happens before.
        self.due = NEVER
        #: Whether calls wait for room in the channel's output.
        self.held_back = False
        #: What every further request is told, once the client has ended.
        self.refusal: Result | None = None
        #: What closing could not withdraw or give back, until somebody has been told.
        self.left_over: MusterError | None = None
        #: While it closes: the requests whose callers could still give up.
        self.callers: list[Request[Any]] = []
        self._namespace = settings.namespace
        self._namespace_lookup: Call | None = None
        self._sending_on: Channel | None = None
        #: Semaphores tell runs apart by where their attempts begin, so the copies of a client share that.
        self.first_attempt = _first_attempt(0)
        self.attempts = 0
        self._renewal = Renewal()
        self._receipts = Receipts(self.calls)
        self._closing = self.tracker.closing
        self._closers: list[Request[Any]] = []

    def successor(self) -> Engine:
        """An engine for the same cluster and namespace that shares no connection, id or call with this one."""
        settings = self.settings._replace(
            cluster_id=self.home.cluster_id,
            namespace=self._namespace,
            unproven=self.home.proof.unproven,
            seen_eras=self.seen_eras.copy(),
        )
        engine = Engine(settings)
        engine.refusal = _CLOSED if self.is_closing() else self.refusal
        engine.first_attempt, engine.attempts = self.first_attempt, self.attempts
        engine.tracker.program.inherited = True
        engine.tracker.left_in_doubt = self.tracker.left_in_doubt
        return engine

    def known_namespace(self) -> int:
        """The default one, until a namespace's name has been looked up."""
        return self._namespace or 0

    def submit(self, request: Request[Any], now: float) -> None:
        if self.refusal is not None or self._closing.has_begun:
            self._submit_after_end(request)
            return
        self._look_up_namespace()
        if request.kind == "resume":
            self.first_attempt, self.attempts = _first_attempt(now), 0
        self.tracker.begin(request, now)

    def start_over(self, requests: list[Request[Any]]) -> None:
        """An exception has cut a turn short, and the driver has dropped its links. Takes the callers' requests."""
        self.home.start_over()
        self._receipts.owed.clear()
        self._namespace_lookup = None
        self._closers = [request for request in requests if request.kind == "closed" and not request.done]
        recover(self.tracker, self.calls, [request for request in requests if request not in self._closers])
        if self.refusal is not None:
            self.refuse_all(self.refusal.status, self.refusal.value)
        elif self._closing.has_begun:
            self.tracker.close()
        elif self.calls.by_request_id:
            self._look_up_namespace()

    def has_loose_ends(self) -> bool:
        return self.is_closing() or self.left_over is not None or self._may_hold_something()

    def has_given_up_wait_that_lapses(self) -> bool:
        return self.refusal is None and any(map(Call.lapses_in_silence, self.tracker.ledger.calls()))

    def end_given_up_waits(self) -> None:
        """For those that could take something. Their answers say whether they had."""
        for call in self.tracker.ledger.calls():
            if call.lapses_in_silence() and call.stage != "over" and not (call.is_ending or call.withdrawing):
                self.calls.end_wait(call)

    def doubt_connection(self) -> None:
        """No new call takes the connection's id until the node has been heard from again."""
        if self.home.current is not None:
            self.home.current.doubt()

    def held_in_line(self, now: float) -> None:
        """The node is overloaded but getting through its calls, so only a deadline that the user chose ends ours."""
        if self.settings.deadline is None:
            self.calls.patient_until = now + USUAL_DEADLINE

    def begin_closing(self, now: float) -> None:
        """It goes on while calls are being withdrawn. A request of the kind "closed" waits for that."""
        if self.refusal is None:
            if self._closing.has_begun:
                return
        elif self.left_over is not None or not self._may_hold_something():
            return
        self._closing.begin(now)
        self.refusal = None  # A caller may give up what it was given even after its client has ended.
        self.tracker.close()

    def is_closing(self) -> bool:
        return self.refusal is None and self._closing.has_begun

    def _may_hold_something(self) -> bool:
        return any(map(Call.may_hold, self.tracker.ledger.calls()))

    def _advance_closing(self, now: float) -> float:
        """Returns when it next needs a turn."""
        self._closing.give_back()
        limit = self._closing.limit()
        if now < limit and self.calls.by_request_id:
            return limit
        if now < limit and any(isinstance(asked.call, Call) and asked.call.has_taken() for asked in self.callers):
            return now + _CALLER_POLL
        self.fail_all("the client was closed")
        self.refuse_all(_CLOSED.status, _CLOSED.value)
        return NEVER

    def _look_up_namespace(self) -> None:
        if self._namespace is None and self._namespace_lookup is None:
            find = frames.operation(frames.target(*NAMESPACES), "resolve", (self.settings.namespace_name,))
            self._namespace_lookup = Call("none", Request("unrecorded", Options(), find, system=True))
            self.calls.add(self._namespace_lookup)

    def fail_all(self, why: str) -> None:
        for request in self.tracker.unfinished():
            self.tracker.fail(request, why)

    def refuse_all(self, status: Status, message: str) -> None:
        """Ends the client. None of its unfinished requests may have been sent."""
        if self.is_closing():
            self.left_over = self.left_over or self._closing.failure(self.home.describe())
            self.tracker.ledger.clear()
        self.refusal = Result(status, message)
        self.callers = []
        self.due = NEVER
        self.held_back = False
        in_doubt = self.tracker.left_in_doubt
        for request in self.tracker.unfinished():
            self.tracker.give_up(request)
            self.tracker.finish(request, None, DidNotHappenError(status, message))
        self.tracker.left_in_doubt = in_doubt
        self.home.close()
        while self._closers:
            self.tracker.finish(self._closers.pop(), None, None)

    def part_replied(self, request_id: int, place: int, result: Result, now: float) -> None:
        call = self.calls.by_request_id.get(request_id)
        if call is not None and call.stage == "sent" and call.progress is not None:
            deciding = call.progress.on_part(place, result)
            if deciding is not None:
                self.replied(request_id, deciding, now)

    def replied(self, request_id: int, result: Result, now: float, frame_bytes: int = 0) -> None:
        call = self.calls.by_request_id.get(request_id)
        if call is None or call.stage != "sent":
            return
        if result.status is Status.PARKED:  # Its answer is still to come.
            call.rejoined = request_id > call.resumed_after_request_id
        elif result.status >= FIRST_SEND_AGAIN:
            call.retry |= result.status is not Status.NOT_SENT
            call.times_turned_back += 1
            self.calls.send_again_at(call, now + backoff(call.times_turned_back), now)
        elif call is self._namespace_lookup:
            self.calls.remove(call)
            self._found_namespace(result)
        elif not (call.withdrawing and self._receipts.takes_answer(call)):
            if frame_bytes >= LEAST_BYTES and not result.status:
                self._receipts.note(call, frame_bytes)
            call.answered_at = now
            self.tracker.answered(call, result)

    def advance(self, now: float) -> None:
        """Does what is due, and moves the calls that can be sent into the current channel's output."""
        home, calls = self.home, self.calls
        if self._receipts.owed and home.current is not None:
            self._receipts.send(home.current.cluster_time, self._closing.has_begun, now)
        close_by = self._advance_closing(now) if self._closing.has_begun and self.refusal is None else NEVER
        if self.refusal is not None:
            return
        if now >= self.due:
            home.tick(now - self.due > _LATE, now)
        self.tracker.arrivals.release_held()
        if now >= calls.due:
            for overdue in calls.review(now):
                self.tracker.expire(overdue, f"the deadline passed ({home.describe()})")
        due = home.maintain(bool(calls.by_request_id), now)
        channel = home.current
        if channel is not self._sending_on:
            self._sending_on = channel
            calls.send_all_again()
        self.held_back = False
        if channel is not None and channel.id is not None:
            self._send_queued(channel, channel.id, now)
            if calls.queued_bulk:
                home.silence.call_sent(now)
                channel.ask_for_room(next(iter(calls.queued_bulk)).most_frame_bytes())
            else:
                channel.give_up_room()
        self.due = min(due, home.silence.due, calls.due, close_by)

    def _submit_after_end(self, request: Request[Any]) -> None:
        if request.kind != "closed":
            refusal = self.refusal or _CLOSED
            self.tracker.refuse(request, refusal.status, refusal.value)
        elif self.is_closing():
            self._closers.append(request)
        else:
            self.tracker.finish(request, None, None)

    def _found_namespace(self, result: Result) -> None:
        if result.status:
            self.refuse_all(result.status, result.value)
        elif result.value is None:
            self.refuse_all(Status.NO_NAMESPACE, f"there is no namespace called {self.settings.namespace_name}")
        else:
            self._namespace = result.value

    def _send_queued(self, channel: Channel, current_id: GeneratedId, now: float) -> None:
        program, queued, bulk = self.tracker.program, self.calls.queued, self.calls.queued_bulk
        while queued or (bulk and channel.has_room_for_bulk):
            lookup = self._namespace_lookup  # If it was turned back, it is behind the calls that wait for it.
            call = lookup if lookup is not None and lookup in queued else next(iter(queued or bulk))
            if channel.is_congested():
                self.held_back = True
                return
            if self._namespace is None and call is not lookup:
                return
            if self._answer_locally(call):
                continue
            if self.home.proof.unproven and not call.system:
                if self.home.proof.refusal is None:
                    return
                self.tracker.answered(call, self.home.proof.refusal)
                continue
            # A stamp may change only while no copy can have got through, or a forgotten call could run again.
            if call.identity == "generated" and (not call.retry or call.stamp == _NO_TIME):
                if now - channel.cluster_time_at > STAMP_LIFE:
                    # Sent into a connection that died meanwhile, a stale stamp could never be replaced.
                    self.home.silence.ping(channel, now)
                    return
                call.stamp = channel.cluster_time
                if call.id is None:
                    call.id, call.sequence, call.nonce = current_id, current_id.take(), nonce(now)
                if self._renewal.is_due(current_id, now):
                    self.home.renew(channel, now)
            elif call.needs_attempt():
                call.earlier_attempts, self.attempts = self.attempts, self.attempts + 1 & 0x7FFFFFFF
                call.nonce = (self.first_attempt + call.earlier_attempts & 0xFFFFFFFF).to_bytes(4, "little")
            if not queued:
                channel.give_up_room()
            self.calls.sent(call)
            self.home.silence.call_sent(now)
            channel.send(*call.frame(self._namespace or 0, program.encoded_name, now))

    def _answer_locally(self, call: Call) -> bool:
        wanted = None if call.request is None else call.request.cluster_id
        if call.kind == "ready":
            self.tracker.answered(call, Result(Status.OK, None))
        elif wanted is not None and wanted != self.home.cluster_id:
            message = f"the namespace is in cluster {wanted}, not {self.home.cluster_id}"
            self.tracker.answered(call, Result(Status.NO_NAMESPACE, message))
        elif self.tracker.is_dropped and call.identity == "program order":
            self.tracker.answered(call, Result(Status.DROPPED, "the namespace has been dropped"))
        else:
            return False
        return True


def _first_attempt(now: float) -> int:
    return int.from_bytes(nonce(now), "little")
