"""A worker's part. It holds a share, and has a thread for each kind of work, so it computes while rows travel."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from typing import Any, Callable

from .. import worker
from .._errors import MusterError
from .._forest.shifts import Order, Shift
from .._forest.transfers import Closed
from .._handle import Blocking
from .._leased import Delivery
from .._objects import Queue
from .._run.board import patiently
from .._run.serving import MARGIN
from .board import COUNT, MOVE, PACK, Board
from .captains import lead_subtrees, lead_tops
from .chores import Chores
from .lanes import Lane, given_back
from .plan import Plan

_LOOK_EVERY_SECONDS, _LONGEST_WAIT_SECONDS = 1.0, 10.0
#: Of all workers together, at whether they are still wanted.
_LOOKS_A_SECOND = 500
#: With no progress for so long, it asks others to do its chores, or to lead its batch. It carries on all the same.
_STUCK_IN_CHORE_SECONDS, _STUCK_AS_CAPTAIN_SECONDS = 10.0, 30.0
#: How long the end of a fit waits for a late write, count or captain to clear up. A write can outlive its process.
_WRITES_GRACE_SECONDS, _LANES_GRACE_SECONDS = 60.0, 10.0
#: Of a chore over a second one of its kind.
_HEAD_START_SECONDS = 0.5
_CAPTAIN, _VISIT = "captain", "visit"


class _Left(Exception):
    """The worker is short of time, or no longer wanted."""


def take_part(shift: Shift, order: Order) -> bool:
    """It takes the first free seat, so a throttled fleet gives each place one worker first. Says whether to stay."""
    plan: Plan = shift.terms_of(order)
    board = Board(shift.client, shift.summons.place, order)
    if patiently(partial(board.finished.wait, limit=0)):
        return True
    shift.desk.clear()
    seat = patiently(partial(board.seats.receive, limit=0))
    place = (shift.seat if seat.value is None else seat.value) % plan.layout.places
    member = _Member(shift, board, plan, place)
    try:
        with given_back(board.seats, seat.lease), member.holding(place):
            return member.serve()
    finally:
        member.clear_if_ended()


class _Member:
    def __init__(self, shift: Shift, board: Board, plan: Plan, place: int) -> None:
        self._shift, self._board, self._plan, self.place = shift, board, plan, place
        self._moves = board.chores(MOVE, place)
        self._chores = Chores(shift, board, plan)
        self._last_led: dict[object, int] = {}
        self._lanes: list[Lane] = []
        self._errors: list[BaseException] = []
        self._ends_at = time.monotonic() + worker.seconds_left()
        #: From when on it begins nothing.
        self._leaves_at = math.inf
        self._stopped, self._is_finished, self._is_over = threading.Event(), False, False
        self._has_left_chores = False

    def clear_if_ended(self) -> None:
        if self._last_led or self._has_left_chores:
            self._shift.clear_if_ended(*(self._board.notes(batch).name for batch in self._last_led.values()))

    def holding(self, place: int) -> AbstractContextManager[None]:
        holders = self._board.holders(place)
        return given_back(holders, patiently(holders.try_acquire))

    def serve(self) -> bool:
        self._chores.shares.use(self.place, bool)  # Or its first chore would wait for that.
        if (limit := self._shift.clock.limit()) is not None:
            self._leaves_at = time.monotonic() + limit
        self._start_lanes()
        self._on_thread("watch", self._watch)
        try:
            while self._seconds_left():
                self._hand_over_if_stuck()
                self._stopped.wait(min(_LOOK_EVERY_SECONDS, self._seconds_left()))
        finally:
            self._stopped.set()
        self._await_lanes()
        self._chores.shares.clear()  # Idle lanes would keep them in memory meanwhile.
        if self._errors:
            raise self._errors[0]
        return self._is_finished

    def _start_lanes(self) -> None:
        board = self._board
        for _ in range(2):  # A count spends half its time in calls.
            self._start(Lane(COUNT), board.chores(COUNT, self.place), self._do)
        for kind, queue in (MOVE, self._moves), (PACK, board.packs):
            self._start(first := Lane(kind), queue, self._do)
            if self._plan.transfers > 1:
                self._start_beside(first, queue)
        for queue, lead, permits in (
            (board.unbegun, lead_tops, board.topping),
            (board.topped, lead_subtrees, board.moving),
        ):
            self._start(lane := Lane(_CAPTAIN), queue, partial(self._lead, lane, lead), permits)
        self._start(Lane(_VISIT), board.visits, self._visit)

    def _await_lanes(self) -> None:
        """An idle one ends with its wait. Once the forest is over, others have done any move or pack that it has."""
        if self._is_over:  # A chore that is cut short may have written after the driver's clearing.
            self._has_left_chores = any(lane.busy.locked() for lane in self._lanes)
            self._board.shelf.close(max(0, min(_WRITES_GRACE_SECONDS, worker.seconds_left())))
        end = time.monotonic() + _LANES_GRACE_SECONDS
        for lane in self._lanes:
            limit = 0 if lane.kind in (MOVE, PACK) else max(0, end - time.monotonic())
            if lane.busy.acquire(timeout=limit if self._is_over else -1):
                lane.busy.release()

    def _hand_over_if_stuck(self) -> None:
        """Its leases are renewed as long as it lives, so nobody else could tell."""
        board, place = self._board, self.place
        for lane in self._lanes:
            if lane.kind == _CAPTAIN and lane.is_held_up_for(_STUCK_AS_CAPTAIN_SECONDS):
                lane.give_back()
        for kind in COUNT, MOVE:
            is_stuck = all(lane.is_held_up_for(_STUCK_IN_CHORE_SECONDS) for lane in self._lanes if lane.kind == kind)
            is_needed = is_stuck and board.workers_at(place) == 1 and patiently(board.chores(kind, place).peek)
            if is_needed and patiently(board.visits.peek) is None:
                patiently(board.visits.put, place)

    def _watch(self) -> None:
        seats = self._plan.layout.places * self._plan.layout.holders
        wait = partial(self._board.finished.wait, limit=max(_LOOK_EVERY_SECONDS, seats / _LOOKS_A_SECOND))
        while not self._is_finished and self._seconds_left() and self._shift.is_wanted():
            self._is_finished = patiently(wait)
        self._is_over = self._is_finished or not self._shift.is_wanted()

    def _start(
        self, lane: Lane, queue: Queue[Blocking], body: Callable[[Any], None], permits: Queue[Blocking] | None = None
    ) -> None:
        """Given permits, it first waits for one, and keeps that."""

        def take_items() -> None:
            while self._seconds_left() and not lane.has_given_back:
                if lane.kind == PACK and self._is_behind():
                    self._stopped.wait(_LOOK_EVERY_SECONDS)
                else:
                    self._take(lane, queue, body, _LONGEST_WAIT_SECONDS)

        def take_with_permit(permits: Queue[Blocking]) -> None:
            while self._seconds_left():
                if (lease := self._next(permits, _LONGEST_WAIT_SECONDS).lease) is not None:
                    lane.note_lease(permits, lease)
                    with given_back(permits, lease):
                        take_items()

        self._lanes.append(lane)
        self._on_thread(lane.kind, take_items if permits is None else partial(take_with_permit, permits))

    def _start_beside(self, first: Lane, queue: Queue[Blocking]) -> None:
        """A lane that keeps the link busy while the first computes. It takes only what no idle worker waits for."""

        def take_items() -> None:
            while self._seconds_left():
                may_take = first.is_held_up_for(_HEAD_START_SECONDS) and not (lane.kind == PACK and self._has_moves())
                if not (may_take and self._take(lane, queue, self._do, 0)):
                    self._stopped.wait(_HEAD_START_SECONDS)

        self._lanes.append(lane := Lane(first.kind))
        self._on_thread(f"{lane.kind}-ahead", take_items)

    def _take(self, lane: Lane, queue: Queue[Blocking], body: Callable[[Any], None], limit: float) -> bool:
        delivery = self._next(queue, limit)
        lane.note_lease(queue, delivery.lease)
        with lane.busy, self._stopping_at_error():
            self._handle(delivery, body)
        return delivery.lease is not None

    def _is_behind(self) -> bool:
        """Whether to leave packs to others, who keep up with them. Only this place's workers can do its moves."""
        return self._has_moves() and patiently(self._board.packs.peek) is None

    def _has_moves(self) -> bool:
        return patiently(self._moves.peek) is not None

    def _on_thread(self, name: str, body: Callable[[], None]) -> None:
        """When one ends, all do."""

        def run() -> None:
            with self._stopping_at_error():
                body()
            self._stopped.set()

        threading.Thread(target=run, name=f"muster-forest-{name}", daemon=True).start()

    @contextmanager
    def _stopping_at_error(self) -> Iterator[None]:
        try:
            with suppress(_Left, Closed):
                yield
        except BaseException as error:
            self._errors.append(error)
            self._stopped.set()

    def _next(self, queue: Queue[Blocking], limit: float) -> Delivery:
        return patiently(lambda: queue.receive(limit=min(limit, self._seconds_left())))

    def _handle(self, delivery: Delivery, body: Callable[[Any], None]) -> None:
        """An item that is not confirmed returns to its queue, and doing it again does no harm."""
        is_done = False
        try:
            with delivery as item:
                if item is not None:
                    self._check()
                    body(item)
                is_done = True
        except MusterError:
            if not is_done:
                raise

    def _do(self, item: list[Any]) -> None:
        start = time.monotonic()
        self._chores.do(item)
        self._leaves_at = min(self._leaves_at, self._ends_at - (time.monotonic() - start) * MARGIN)

    def _lead(self, lane: Lane, lead: Callable[[Board, Plan, int, Callable[[], None]], None], batch: int) -> None:
        def check() -> None:
            lane.note_progress()
            self._check()

        self._last_led[lead] = batch
        lead(self._board, self._plan, batch, check)

    def _visit(self, place: int) -> None:
        there = self._board.workers_at(place)
        may_help = there <= self._plan.layout.holders and place != self.place
        if not there or (may_help and not self._has_moves()):
            with self.holding(place):
                for kind in COUNT, MOVE:
                    while (delivery := self._next(self._board.chores(kind, place), 0)).lease is not None:
                        self._handle(delivery, self._do)

    def _seconds_left(self) -> float:
        return 0 if self._stopped.is_set() else max(0, self._leaves_at - time.monotonic())

    def _check(self) -> None:
        if not self._seconds_left():
            raise _Left
