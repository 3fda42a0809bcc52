"""A worker's one long call in a fit. It follows the driver's orders, most of which name a set of tasks."""

from __future__ import annotations

import math
import pickle
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any, Callable, NamedTuple

from .. import worker
from .._client import Client
from .._handle import Blocking
from .._objects import Value
from .._run.board import Board, patiently, without_deadline
from .._run.inert import gives_plain_data
from .._run.serving import MARGIN
from .._tasks import Task, Tasks
from .shelf import LostError, Place, StorageShelf
from .staff import Desk, Stage
from .transfers import Transfers

#: The keys in a job's map of its place and size, and of the occasion whose workers are wanted.
RECORD, OCCASION = "record", "occasion"
#: With no order for so long, the driver may be dead. A live one calls again.
_IDLE_SECONDS = 10.0
_RESERVED_SHARE, _MOST_RESERVED_SECONDS = 1 / 8, 30.0
_SECONDS_TO_CLAIM = 1.0
#: All workers ask one group.
_LOOK_AT_DRIVER_SECONDS = 5.0
#: For a request of a few megabytes, and for a write that has lost to delete its file.
FIRST_PATIENCE_SECONDS, WRITES_GRACE_SECONDS = 1.0, 60.0
#: A stage's items are posted in pages, so that a worker need not fetch those of all the others.
ITEMS_OF_A_PAGE = 32


class Summons(NamedTuple):
    place: Place
    #: Of one series of orders. A dismissal ends it, and so does a later driver.
    occasion: str
    memory: int
    #: The number of its driver, whose successor may want another forest, and so never hear of this one.
    driver: int

    def order(self, client: Client, number: int) -> Value[Blocking]:
        """It holds a pickled `Order`, or else False for the end."""
        return client.value(f"{self.place.name}/orders/{self.occasion}/{number}")


class Order(NamedTuple):
    """Its terms wait in the job's map under its name."""

    name: str
    results: int
    seats: int
    #: It says whether the worker should stay for the next order.
    follow: Callable[[Shift, Order], bool]
    duplicates: bool = False
    then: Callable[[], object] | None = None
    #: How many tasks it has, if they are a table's bundles. Its results are fewer if they are merged.
    bundles: int = 0
    #: Whether workers have read those bundles for an earlier order.
    has_holders: bool = False

    def set_of(self, client: Client, place: Place, limit: float | None = None) -> Tasks[Blocking]:
        return client.tasks(f"{place.name}/{self.name}", self.results, duplicates=self.duplicates, limit=limit)

    def key_of(self, result: int) -> str:
        return key_of(self.name, result)

    def key_of_page(self, page: int) -> str:
        return f"{self.name}/items-{page}"


def key_of(order: str, result: int) -> str:
    """In the job's map. The keys sort as the numbers do."""
    return f"{order}:{result:09}"


@gives_plain_data
def work(summons: Summons, seat: int, first_order: int) -> None:
    shift, number = Shift(summons, seat), first_order
    try:
        while (order := shift.wait_for(number)) and seat < order.seats and shift.is_wanted():
            if not order.follow(shift, order):
                return
            if order.then is not None:
                order.then()
            number += 1
    except Exception:
        if shift.is_wanted():  # Otherwise the driver has deleted what a late worker was using.
            raise
    finally:
        shift.transfers.close(max(0, min(WRITES_GRACE_SECONDS, worker.seconds_left())))


class Shift:
    def __init__(self, summons: Summons, seat: int) -> None:
        self.summons, self.seat, self.client = summons, seat, without_deadline(worker.client())
        self.map = self.client.map(summons.place.name)
        self._shelf = summons.place.shelf(self.client)
        self.desk, self.clock = Desk(self._shelf, summons.memory), Clock()
        self.transfers = Transfers(self._shelf, FIRST_PATIENCE_SECONDS)
        #: The bundles whose latest results it has made, and the longest time that it took to read one.
        self.bundles: list[int] = []
        self.reading_seconds = 0.0
        self._driver_seen_at = time.monotonic()

    def wait_for(self, number: int) -> Order | None:
        def wait() -> Any:
            limit = max(0, min(_IDLE_SECONDS, worker.seconds_left()))
            return self.summons.order(self.client, number).wait(limit=limit)

        pickled = self.is_wanted() and patiently(wait)
        return pickle.loads(pickled) if pickled else None

    def is_wanted(self) -> bool:
        if time.monotonic() >= self._driver_seen_at + _LOOK_AT_DRIVER_SECONDS:
            if patiently(Board(self.client).drivers.get) != self.summons.driver:
                return False
            self._driver_seen_at = time.monotonic()
        return bool(patiently(self.map.get, OCCASION) == self.summons.occasion)

    def terms_of(self, order: Order) -> Any:
        return self.posted(order.name)

    def posted(self, key: str) -> Any:
        if (parcel := patiently(self.map.get, key)) is None:
            raise LostError("the forest has ended")
        return self.desk.shelf.get_terms(parcel)

    @contextmanager
    def repeating_late_requests(self) -> Iterator[None]:
        """Only for small values, since a large one would always seem late."""
        self.desk.shelf = self.transfers if isinstance(self._shelf, StorageShelf) else self._shelf
        try:
            yield
        finally:
            self.desk.shelf = self._shelf

    def clear_if_ended(self, *maps: str) -> None:
        """It may have written there after the driver cleared them."""
        if patiently(self.map.get, RECORD) is None:
            with suppress(Exception):  # The driver sweeps again if its own clearing has failed too.
                self._shelf.clear()
            for name in (self.map.name, *maps):
                patiently(self.client.map(name).delete)


class Terms:
    """A stage as a worker sees it. Nothing is fetched before it is needed, as the worker may get no task."""

    def __init__(self, shift: Shift, order: Order) -> None:
        self._shift, self._order = shift, order
        self._stage: Stage | None = None
        self._pages: dict[int, list[Any]] = {}

    @property
    def stage(self) -> Stage:
        """Without its items."""
        self._stage = self._stage or self._shift.terms_of(self._order)
        return self._stage

    def item(self, task: int) -> Any:
        page, place = divmod(task, ITEMS_OF_A_PAGE)
        if page not in self._pages:
            self._pages = {page: self._shift.posted(self._order.key_of_page(page))}
        return self._pages[page][place]


class Clock:
    """Has a worker leave before its time is up. A set may outlast any number of short-lived workers."""

    def __init__(self) -> None:
        #: What it keeps in hand for a task, which may be of a longer kind than any so far.
        self._reserve = min(worker.seconds_left() * _RESERVED_SHARE, _MOST_RESERVED_SECONDS)
        self._has_worked = False

    @property
    def is_up(self) -> bool:
        return self._has_worked and worker.seconds_left() <= self._reserve

    def limit(self) -> float | None:
        """For how long it may begin tasks, and wait for others'. No worker would have more time for a first task."""
        seconds = worker.seconds_left() - self._reserve
        return None if math.isinf(seconds) else max(seconds, 0 if self._has_worked else _SECONDS_TO_CLAIM)

    @contextmanager
    def timing(self) -> Iterator[None]:
        start = time.monotonic()
        yield
        self._reserve, self._has_worked = max(self._reserve, (time.monotonic() - start) * MARGIN), True

    def timed(self, body: Callable[[Task], None]) -> Callable[[Task], None]:
        def do(task: Task) -> None:
            with self.timing():
                body(task)
            if self.is_up:
                task.leave()

        return do


def do_tasks(shift: Shift, order: Order) -> bool:
    """How a worker follows a stage's order."""
    clock, terms, is_late = shift.clock, Terms(shift, order), False

    def do(task: Task) -> None:
        nonlocal is_late
        try:
            parcel = shift.desk.shelf.put(terms.stage.body(shift.desk, terms.stage.terms, terms.item(task.index)))
        finally:
            is_late = not shift.is_wanted()
        task.map(shift.map.name).set(order.key_of(task.index), parcel)
        if is_late:
            task.leave()

    try:
        if order.results:
            patiently(lambda: order.set_of(shift.client, shift.summons.place, clock.limit()).run(clock.timed(do)))
    finally:
        if is_late:
            shift.clear_if_ended()
    return not clock.is_up and not is_late
