"""The objects through which a run's driver and workers talk."""

from __future__ import annotations

import logging
import math
import time
from concurrent.futures import BrokenExecutor
from random import SystemRandom
from typing import Any, Callable, TypeVar

from .._client import Client
from .._errors import DidNotHappenError, MusterError, Status
from .._handle import Blocking
from .._objects import Map, Semaphore, Value
from .line import Line

T = TypeVar("T")

#: Drivers are numbered. One that ends the run skips to the next multiple of this, and so begins a generation.
_DRIVERS_IN_GENERATION = 1_000_000

#: Longer than the cluster keeps the results of a client that has vanished.
_SECONDS_FOR_ROOM = 180.0
_FIRST_PAUSE_SECONDS = 0.1
_LONGEST_PAUSE_SECONDS = 2.0
_HASTY_SECONDS = 1.0
_SLOTS = 1 << 20

GONE = (Status.NO_NAMESPACE, Status.DROPPED)


def last_of_generation(driver: int) -> int:
    """Results are reused only by the drivers of one generation."""
    return (driver // _DRIVERS_IN_GENERATION + 1) * _DRIVERS_IN_GENERATION - 1


def first_of_generation(driver: int) -> int:
    return driver - driver % _DRIVERS_IN_GENERATION


def follows_unfinished(driver: int) -> bool:
    return driver % _DRIVERS_IN_GENERATION > 1


class Board:
    def __init__(self, client: Client) -> None:
        self.client = client
        client = self._patient = without_deadline(client)
        self.line = Line(client, "run:calls", "run/calls")
        #: For what must not wait for a cluster that is away.
        self.hasty_line = Line(client.with_deadline(_HASTY_SECONDS), self.line.type, self.line.name)
        #: The number of the latest driver, which alone is served.
        self.drivers = client.counter("run/drivers")
        #: For the name of each piece of large data: its size, its folder, and the last driver that may need it.
        self.data = client.map("run/data")
        #: For each job's working data: the last driver that may need it, its folder if any, and the names of its maps.
        self.leftovers = client.map("run/leftovers")
        #: The launches whose workers have yet to come.
        self.launches = client.map("run/launches")
        #: How many launched workers have come, however late.
        self.arrivals = client.counter("run/arrivals")
        #: How often a worker, or a writer of large data, has been refused for lack of room.
        self.refusals = client.counter("run/refusals")
        #: For workers that may not ask: a count of those, and the quota and the capacity as they were after it.
        self.limits = client.value("run/limits")

    def codes(self, driver: int) -> Map[Blocking]:
        return self.of_generation("run/codes", driver)

    def part(self, name: str, number: int) -> Value[Blocking]:
        return self._patient.value(f"run/data/{name}/{number}")

    def require_latest(self, driver: int) -> None:
        if patiently(self.drivers.get) != driver:
            raise BrokenExecutor("another driver has opened the run")

    @staticmethod
    def reason_for(error: BaseException) -> BaseException:
        """The line aborts the calls of a driver that has been succeeded."""
        is_succeeded = isinstance(error, MusterError) and error.status is Status.ABORTED
        return BrokenExecutor("another driver has opened the run") if is_succeeded else error

    def asking_for_room(self, repeatable: Callable[..., T], *arguments: Any) -> T:
        """As `patiently`, and tells the driver of each refusal, since a result that it can free may have the room."""

        def counted() -> T:
            try:
                return repeatable(*arguments)
            except MusterError as error:
                self.count_if_refusal(error)
                raise

        return patiently(counted)

    def count_if_refusal(self, error: Exception) -> None:
        if getattr(error, "status", None) is Status.FULL:
            persistently(self.refusals.add)

    def clear_before(self, driver: int) -> None:
        """Deletes nothing that this driver or a later one needs, so it does no harm however late it comes."""
        ended = driver - _DRIVERS_IN_GENERATION
        for handle in (self.launches, *([self.codes(ended)] if ended >= 0 else [])):
            patiently(handle.delete)

    def places(self, workers: int) -> Semaphore[Blocking]:
        """A launched worker holds one, so late and repeated launches do not add to the fleet."""
        return self._patient.semaphore(f"run/places/{workers}")

    def patiently(self, repeatable: Callable[..., T], *arguments: Any) -> T:
        """For fleets, which import nothing of runs."""
        return patiently(repeatable, *arguments)

    def of_generation(self, name: str, driver: int) -> Map[Blocking]:
        generation = driver // _DRIVERS_IN_GENERATION
        return self._patient.map(f"{name}/{generation}" if generation else name)


def without_deadline(client: Client) -> Client:
    """At a deadline, a call that was never sent ends as on a closed client, so `patiently` could not repeat it."""
    return client.with_deadline(math.inf)


def persistently(repeatable: Callable[..., T], *arguments: Any) -> T:
    """Makes a call that does no harm if it runs twice, for as long as the cluster is away."""
    while True:
        try:
            return repeatable(*arguments)
        except MusterError as error:
            if error.status not in (Status.NO_ANSWER, Status.EXPIRED):
                raise
        time.sleep(_FIRST_PAUSE_SECONDS)


def patiently(repeatable: Callable[..., T], *arguments: Any) -> T:
    """As `persistently`, and for minutes if the cluster is full."""
    first_refused_at = math.inf
    while True:
        try:
            return persistently(repeatable, *arguments)
        except MusterError as error:
            if error.status is not Status.FULL:
                raise
            first_refused_at = _wait_for_room(error, first_refused_at)


def _wait_for_room(refusal: MusterError, first_refused_at: float) -> float:
    now = time.monotonic()
    if now - first_refused_at > _SECONDS_FOR_ROOM:
        message = f"{refusal.message}, and the run has waited {_SECONDS_FOR_ROOM:g} s for room"
        raise type(refusal)(Status.FULL, f"{message}. With storage=, large values need none") from None
    if math.isinf(first_refused_at):
        logging.getLogger("muster").warning("The run is waiting for room: %s", refusal.message)
    pause = min(max(_FIRST_PAUSE_SECONDS, (now - first_refused_at) / 4), _LONGEST_PAUSE_SECONDS)
    time.sleep(pause * SystemRandom().uniform(0, 2))  # Writers that fit only one at a time must not keep in step.
    return min(now, first_refused_at)


def quota_of(client: Client) -> float:
    """In bytes. It is infinite if the namespace has none, or if the client may not ask."""
    name = client._session.driver().engine.settings.namespace_name
    found = _unless_denied(without_deadline(client).namespaces.limits) or []
    return next((limits.quota for limits in found if limits.namespace.name == name), None) or math.inf


def capacity_of(client: Client) -> float:
    """The bytes that the empty cluster would hold, judged by one node. It is infinite if the client may not ask."""
    return _unless_denied(without_deadline(client).object("$node", "self").read, "capacity") or math.inf


def _unless_denied(question: Callable[..., T], *arguments: Any) -> T | None:
    """A worker has only a run token, which reaches nothing but its namespace's objects."""
    try:
        return patiently(question, *arguments)
    except DidNotHappenError as error:
        if error.status is not Status.DENIED:
            raise
        return None


def usage_of(client: Client) -> int:
    """The bytes that count against the namespace's quota. Each group says where the next one's slots begin."""
    generation, total, slot = client._session.driver().engine.settings.namespace, 0, 0
    while slot < _SLOTS:
        group = patiently(without_deadline(client).object("$range", str(slot)).read, "usage")
        total += sum(int(size) for owner, size in zip(group["namespaces"], group["bytes"]) if owner == generation)
        slot = group["end"]
    return total
