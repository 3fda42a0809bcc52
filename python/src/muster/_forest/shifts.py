"""A worker's one long call in a fit. It follows the driver's orders, each of which names a set of tasks."""

from __future__ import annotations

import pickle
import time
from functools import cache
from typing import Any, Callable, NamedTuple

from .. import worker
from .._client import Client
from .._handle import Blocking
from .._objects import Value
from .._run.board import patiently
from .._run.serving import MARGIN
from .._tasks import Task, Tasks
from .shelf import Place
from .staff import Desk, Stage

#: The key in a job's map that holds the occasion whose workers are wanted.
OCCASION = "occasion"
#: With no order for so long, the driver may be dead. A live one calls again.
_IDLE_SECONDS = 10.0


class Summons(NamedTuple):
    place: Place
    #: Of one series of orders. A dismissal ends it, and so does a later driver.
    occasion: str
    memory: int

    def order(self, client: Client, number: int) -> Value[Blocking]:
        """It holds a pickled `Order`, or else False for the end."""
        return client.value(f"{self.place.name}/orders/{self.occasion}/{number}")


class Order(NamedTuple):
    """A stage without its terms and items, which wait in the job's map under its name."""

    name: str
    tasks: int
    seats: int
    duplicates: bool
    then: Callable[[], object] | None

    def set_of(self, client: Client, place: Place) -> Tasks[Blocking]:
        return client.tasks(f"{place.name}/{self.name}", self.tasks, duplicates=self.duplicates)

    def key_of(self, task: int) -> str:
        """Of a task's result in the job's map. The keys sort as the tasks do."""
        return f"{self.name}:{task:09}"


def work(summons: Summons, seat: int, first_order: int) -> None:
    shift, number = _Shift(summons), first_order
    while (order := shift.wait_for(number)) and seat < order.seats and shift.follow(order):
        number += 1


class _Shift:
    def __init__(self, summons: Summons) -> None:
        self._summons, self._client = summons, worker.client()
        self._map = self._client.map(summons.place.name)
        self._shelf = summons.place.shelf(self._client)
        self._desk = Desk(self._shelf, summons.memory)

    def wait_for(self, number: int) -> Order | None:
        def wait() -> Any:
            limit = max(0, min(_IDLE_SECONDS, worker.seconds_left()))
            return self._summons.order(self._client, number).wait(limit=limit)

        pickled = self._is_wanted() and patiently(wait)
        return pickle.loads(pickled) if pickled else None

    def follow(self, order: Order) -> bool:
        """Says whether to stay for the next."""
        if order.tasks and not (self._is_wanted() and self._do_tasks(order)):
            return False
        if order.then is not None:
            order.then()
        return True

    def _do_tasks(self, order: Order) -> bool:
        is_late = False

        @cache  # Only once there is a task, as a worker may come too late for any.
        def stage() -> Stage | None:
            parcel = patiently(self._map.get, order.name)
            return None if parcel is None else self._shelf.get(parcel)

        def do(task: Task) -> None:
            nonlocal is_late
            if (own := stage()) is None:
                raise RuntimeError("the forest has ended")
            try:
                parcel = self._shelf.put(own.body(self._desk, own.terms, own.items[task.index]))
            finally:
                is_late = not self._is_wanted()
            task.map(self._map.name).set(order.key_of(task.index), parcel)
            if is_late:
                task.leave()

        try:
            return run_while_there_is_time(order.set_of(self._client, self._summons.place), do) and not is_late
        finally:
            if is_late and not patiently(self._map.size):  # It may have written after the driver cleared the shelf.
                self._shelf.clear()

    def _is_wanted(self) -> bool:
        return bool(patiently(self._map.get, OCCASION) == self._summons.occasion)


def run_while_there_is_time(tasks: Tasks[Blocking], body: Callable[[Task], None]) -> bool:
    """Says whether it stayed to the end. A set may outlast any number of short-lived workers."""
    longest, has_left = 0.0, False

    def timed(task: Task) -> None:
        nonlocal longest, has_left
        start = time.monotonic()
        body(task)
        longest = max(longest, time.monotonic() - start)
        if worker.seconds_left() < longest * MARGIN:
            has_left = True
            task.leave()

    patiently(tasks.run, timed)
    return not has_left
