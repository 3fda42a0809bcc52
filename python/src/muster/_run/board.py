"""The objects through which a run's driver and workers talk."""

from __future__ import annotations

import logging
import math
import time
from typing import Any, Callable, NamedTuple, TypeVar

from .._client import Client
from .._errors import DidNotHappenError, MusterError, Status
from .._handle import Blocking
from .._objects import Queue, Semaphore

T = TypeVar("T")

#: A call's state is how many attempts at it have begun, and then its `Outcome`. It has none once nobody wants it.
NOT_BEGUN = 0

#: Longer than the cluster keeps the results of a client that has vanished.
_SECONDS_FOR_ROOM = 180.0
_FIRST_PAUSE_SECONDS = 0.1
_LONGEST_PAUSE_SECONDS = 2.0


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
    """Makes a call that does no harm if it runs twice, for as long as the cluster is away, or minutes if it is full."""
    first_refused_at = math.inf
    while True:
        try:
            return repeatable(*arguments)
        except MusterError as error:
            if error.status is Status.FULL:
                first_refused_at = _wait_for_room(error, first_refused_at)
            elif error.status in (Status.NO_ANSWER, Status.EXPIRED):
                time.sleep(_FIRST_PAUSE_SECONDS)
            else:
                raise


def _wait_for_room(refusal: MusterError, first_refused_at: float) -> float:
    now = time.monotonic()
    if now - first_refused_at > _SECONDS_FOR_ROOM:
        message = f"{refusal.message}, and the run has waited {_SECONDS_FOR_ROOM:g} s for room"
        raise type(refusal)(Status.FULL, message) from None
    if math.isinf(first_refused_at):
        logging.getLogger("muster").warning("The run is waiting for room: %s", refusal.message)
    time.sleep(min(max(_FIRST_PAUSE_SECONDS, (now - first_refused_at) / 4), _LONGEST_PAUSE_SECONDS))
    return min(now, first_refused_at)


def quota_of(client: Client) -> float:
    """In bytes. It is infinite if the namespace has none, or if the client has only a run token, which may not ask."""
    name = client._session.driver().engine.settings.namespace_name
    try:
        found = patiently(without_deadline(client).namespaces.limits)
    except DidNotHappenError as error:
        if error.status is not Status.DENIED:
            raise
        found = []
    return next((limits.quota for limits in found if limits.namespace.name == name), None) or math.inf
