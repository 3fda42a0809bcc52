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
from .._handle import Blocking
from .._leased import Delivery
from .._objects import Leaser, Queue
from .._run.board import patiently
from .._run.serving import MARGIN
from .board import COUNT, MOVE, PACK, Board
from .captains import lead_subtrees, lead_tops
from .chores import Chores
from .plan import Plan

_LOOK_EVERY_SECONDS, _LONGEST_WAIT_SECONDS = 1.0, 10.0
#: Of all workers together, at whether they are still wanted.
_LOOKS_A_SECOND = 500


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
        with _given_back(board.seats, seat.lease), member.holding(place):
            return member.serve()
    finally:
        member.clear_if_ended()


@contextmanager
def _given_back(leaser: Leaser[Blocking], lease: int | None) -> Iterator[None]:
    try:
        yield
    finally:
        if lease is not None:
            with suppress(MusterError):  # It has lapsed, or will.
                leaser.release(lease)


class _Member:
    def __init__(self, shift: Shift, board: Board, plan: Plan, place: int) -> None:
        self._shift, self._board, self._plan, self.place = shift, board, plan, place
        self._moves = board.chores(MOVE, place)
        self._chores = Chores(shift, board, plan)
        self._last_led: dict[object, int] = {}
        #: Each lane's name, and what it holds while it has an item.
        self._busy: list[tuple[str, threading.Lock]] = []
        self._errors: list[BaseException] = []
        self._ends_at = time.monotonic() + worker.seconds_left()
        #: From when on it begins nothing.
        self._leaves_at = math.inf
        self._stopped, self._is_finished, self._is_over = threading.Event(), False, False

    def clear_if_ended(self) -> None:
        if self._last_led:
            self._shift.clear_if_ended(*(self._board.notes(batch).name for batch in self._last_led.values()))

    def holding(self, place: int) -> AbstractContextManager[None]:
        holders = self._board.holders(place)
        return _given_back(holders, patiently(holders.try_acquire))

    def serve(self) -> bool:
        board, shift, place = self._board, self._shift, self.place
        self._chores.shares.use(place, bool)  # Or its first chore would wait for that.
        if (limit := shift.clock.limit()) is not None:
            self._leaves_at = time.monotonic() + limit
        self._start(COUNT, board.chores(COUNT, place), self._do)
        self._start(COUNT, board.chores(COUNT, place), self._do)  # A count spends half its time in calls.
        self._start(MOVE, self._moves, self._do)
        self._start(PACK, board.packs, self._do)
        self._start("captain", board.unbegun, partial(self._lead, lead_tops), board.topping)
        self._start("captain", board.topped, partial(self._lead, lead_subtrees), board.moving)
        self._start("visit", board.visits, self._visit)
        self._on_thread("watch", self._watch)
        try:
            while self._seconds_left():
                self._stopped.wait(min(_LOOK_EVERY_SECONDS, self._seconds_left()))
        finally:
            self._stopped.set()
        for name, busy in self._busy:  # An idle lane ends with its wait.
            if name != PACK or not self._is_over:  # Then another has grown that pack, and closing need not wait.
                with busy:
                    pass
        self._chores.shares.clear()  # Idle lanes would keep them in memory meanwhile.
        if self._errors:
            raise self._errors[0]
        return self._is_finished

    def _watch(self) -> None:
        seats = self._plan.layout.places * self._plan.layout.holders
        wait = partial(self._board.finished.wait, limit=max(_LOOK_EVERY_SECONDS, seats / _LOOKS_A_SECOND))
        while not self._is_finished and self._seconds_left() and self._shift.is_wanted():
            self._is_finished = patiently(wait)
        self._is_over = self._is_finished or not self._shift.is_wanted()

    def _start(
        self, name: str, queue: Queue[Blocking], body: Callable[[Any], None], permits: Queue[Blocking] | None = None
    ) -> None:
        """A lane. Given permits, it first waits for one, and keeps that."""

        def lane() -> None:
            while self._seconds_left():
                if name == PACK and self._is_behind():
                    self._stopped.wait(_LOOK_EVERY_SECONDS)
                    continue
                delivery = self._next(queue, _LONGEST_WAIT_SECONDS)
                with busy, self._stopping_at_error():
                    self._handle(delivery, body)

        def lane_with_permit(permits: Queue[Blocking]) -> None:
            while self._seconds_left():
                if (lease := self._next(permits, _LONGEST_WAIT_SECONDS).lease) is not None:
                    with _given_back(permits, lease):
                        lane()

        self._busy.append((name, busy := threading.Lock()))
        self._on_thread(name, lane if permits is None else partial(lane_with_permit, permits))

    def _is_behind(self) -> bool:
        """Whether to leave packs to others, who keep up with them. Only this place's workers can do its moves."""
        return patiently(self._moves.peek) is not None and patiently(self._board.packs.peek) is None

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
            with suppress(_Left):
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

    def _lead(self, lead: Callable[[Board, Plan, int, Callable[[], None]], None], batch: int) -> None:
        self._last_led[lead] = batch
        lead(self._board, self._plan, batch, self._check)

    def _visit(self, place: int) -> None:
        there = self._board.workers_at(place)
        may_help = there <= self._plan.layout.holders and place != self.place
        if not there or (may_help and patiently(self._moves.peek) is None):
            with self.holding(place):
                for kind in COUNT, MOVE:
                    while (delivery := self._next(self._board.chores(kind, place), 0)).lease is not None:
                        self._handle(delivery, self._do)

    def _seconds_left(self) -> float:
        return 0 if self._stopped.is_set() else max(0, self._leaves_at - time.monotonic())

    def _check(self) -> None:
        if not self._seconds_left():
            raise _Left
