"""What a fleet asks of a platform."""

from __future__ import annotations

import subprocess
import sys
import uuid
from abc import ABC, abstractmethod
from collections.abc import Collection
from concurrent.futures import Future
from typing import Callable, Union

from . import Event

#: Why a launch has brought no worker: an exception, or words that follow "the launch".
Cause = Union[Exception, str]


def ticket_of(request: str, index: int | str) -> str:
    """A launch's name. A request is for one or more, and its own name begins with its fleet's."""
    return f"{request}-{index}"


def with_ticket(event: Event, request: str, index: int | str) -> Event:
    """An event that the user hands to a launcher has its ticket already, or is of no fleet and needs none."""
    return {"ticket": ticket_of(request, index), **event} if "workers" in event else event


def request_of(ticket: str) -> str:
    return ticket.rpartition("-")[0]


def fleet_of(request: str) -> str:
    return request.rpartition("-")[0]


def new_fleet_name() -> str:
    return f"muster-{uuid.uuid4().hex[:12]}"


class Launcher(ABC):
    """Starts workers on a platform. Several runs may use one at once, from any threads."""

    #: How many workers one request may ask for.
    most_in_request = 1
    #: How many requests may be under way.
    most_at_once = 1
    #: Whether `failures` tells of every launch that is lost, so that a late one need not be repeated.
    sees_its_queue = False
    #: Whether `failures` tries a worker out, which tells nothing new while others come or work.
    looks_by_starting_one = False
    #: Whether its workers make each call in the folder that the driver was in.
    shares_folder = False

    def expect(self, launches: int) -> None:  # noqa: B027
        """Comes before each wave of calls of `start`, and says about how many workers the run will ask for soon.

        A launcher may use it to get ready, as Lambda's does by starting helper processes. It must return quickly.
        """

    @abstractmethod
    def start(self, event: Event, request: str, count: int) -> None:
        """Asks for workers, and raises if the platform refuses. Each one's event gets its ticket, from index 0 on."""

    def failures(self, event: Event, fleet: str, tickets: Collection[str]) -> dict[str, Cause]:
        """Those of these launches that have ended, or can never start. None of them is left in the platform's queue."""
        return {}

    def withdraw(self, fleet: str) -> None:  # noqa: B027  # Not every platform can.
        """Takes the fleet's launches out of the platform's queue."""

    def __call__(self, event: Event) -> None:
        """Starts one worker, as any `launch=` does."""
        self.start(event, f"{new_fleet_name()}-0", 1)


class UsersLauncher(Launcher):
    """A user's `launch=`, for one fleet."""

    most_at_once = sys.maxsize  # It may return only when its worker has.

    def __init__(self, launch: Callable[[Event], object]) -> None:
        self._launch = launch
        self._returned: dict[str, subprocess.Popen[bytes] | Future[object]] = {}

    def start(self, event: Event, request: str, count: int) -> None:
        returned = self._launch(with_ticket(event, request, 0))
        if isinstance(returned, (subprocess.Popen, Future)):
            self._returned[ticket_of(request, 0)] = returned

    def failures(self, event: Event, fleet: str, tickets: Collection[str]) -> dict[str, Cause]:
        """A process or future that has ended well may only have put a job in a queue."""
        found: dict[str, Cause] = {}
        for ticket, returned in self._returned.copy().items():
            if isinstance(returned, Future):
                if not returned.done():
                    continue
                error = None if returned.cancelled() else returned.exception()
                if isinstance(error, Exception):
                    found[ticket] = error
            elif returned.poll() is None:
                continue
            elif returned.returncode:
                found[ticket] = f"started a process that ended with the status {returned.returncode}"
            del self._returned[ticket]
        return found
