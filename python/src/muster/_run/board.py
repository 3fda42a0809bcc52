"""The objects through which a run's driver and workers talk."""

from __future__ import annotations

import math
import time
from typing import Any, Callable, NamedTuple, TypeVar

from .._client import Client
from .._errors import OutcomeUnknownError, Status
from .._handle import Blocking
from .._objects import Queue, Semaphore

T = TypeVar("T")

#: A call's state is how many attempts at it have begun, and then its `Outcome`. It has none once nobody wants it.
NOT_BEGUN = 0


class Call(NamedTuple):
    key: str
    #: Calls of one function are expected to take about as long as each other.
    function: str
    pickled: list[Any]
    driver: int


class Outcome(NamedTuple):
    #: The result, or the exception if there is a traceback.
    pickled: list[Any]
    traceback: str | None


class Board:
    def __init__(self, client: Client) -> None:
        self.client = client
        client = self._patient = without_deadline(client)
        #: How many drivers have opened the run. Only the latest is served.
        self.drivers = client.counter("run/drivers")
        self.calls = client.queue("run/calls")
        self.states = client.map("run/states")
        #: The most seconds that a call has taken, by function.
        self.durations = client.map("run/durations")
        #: The launches whose workers have yet to come.
        self.launches = client.map("run/launches")

    def finished(self, driver: int) -> Queue[Blocking]:
        return self._patient.queue(f"run/finished/{driver}")

    def places(self, workers: int) -> Semaphore[Blocking]:
        """A launched worker holds one, so late and repeated launches do not add to the fleet."""
        return self._patient.semaphore(f"run/places/{workers}")


def without_deadline(client: Client) -> Client:
    """At a deadline, a call that was never sent ends as on a closed client, so `patiently` could not repeat it."""
    return client.with_deadline(math.inf)


def patiently(repeatable: Callable[..., T], *arguments: Any) -> T:
    """Makes a call that does no harm if it runs twice, for as long as the cluster is away."""
    while True:
        try:
            return repeatable(*arguments)
        except OutcomeUnknownError as error:
            if error.status not in (Status.NO_ANSWER, Status.EXPIRED):
                raise
            time.sleep(0.1)
