"""The object in the cluster that holds a run's calls and outcomes. `objects/README.md` describes its methods."""

from __future__ import annotations

import math
from typing import Any, NamedTuple

from .._engine.request import Request
from .._handle import Blocking, remote
from .._objects import Leaser

#: The answer to a worker that should make way for one with more time.
NO_TIME = "no time"
MOST_IN_BATCH = 1000
UNKNOWN = -1
_LONGEST_SECONDS = 1e9


def whole_millis(seconds: float, if_endless: int) -> int:
    return if_endless if seconds > _LONGEST_SECONDS else max(0, math.ceil(seconds * 1000))


class Wish(NamedTuple):
    """What a worker says when it asks for calls."""

    worker: str
    millis_left: int
    #: Whether it has made no call yet.
    is_new: bool
    #: For a stand-in, the number of the call that it stands in for. Otherwise 0.
    before: int


class Progress(NamedTuple):
    """What a worker says of the calls that it holds. It hands back those that it neither answers nor keeps."""

    kept: int = 0
    #: How many such calls would make a batch. With 0, none ever does again.
    batch_size: int = UNKNOWN
    longest_millis: int = UNKNOWN
    #: Each call's number and then its outcome.
    outcomes: tuple[int | bytes, ...] = ()


class Line(Leaser[Blocking]):
    """Every method does no harm if it runs twice. One that names a driver is ABORTED unless that is the latest."""

    @remote
    def open(
        self, driver: int, first_kept: int, call_limit: float = math.inf, duplicates: bool = False
    ) -> Request[int]:
        """Drops earlier drivers' calls, and the reports of those before `first_kept`. Returns the last serial."""
        return self._request("change", "open", driver, first_kept, whole_millis(call_limit, 0), duplicates)

    @remote
    def put(self, driver: int, first_number: int, words: list[str | bool | bytes]) -> Request[None]:
        return self._request("change", "put", driver, first_number, *words)

    @remote
    def cancel(self, driver: int, number: int) -> Request[bool]:
        return self._request("change", "cancel", driver, number)

    @remote
    def collect(self, driver: int, after: int, limit: float) -> Request[list[Any]]:
        return self._request("wait", "collect", driver, after, limit=limit).or_at_wait_limit([])

    @remote
    def reports(self, after: int) -> Request[list[Any]]:
        return self._request("read", "reports", after)

    @remote
    def forget(self, driver: int, collected: int, serials: list[int]) -> Request[None]:
        return self._request("change", "forget", driver, collected, *serials)

    @remote
    def waiting(self, driver: int) -> Request[int]:
        return self._request("read", "waiting", driver)

    @remote
    def is_taken(self, driver: int, number: int) -> Request[bool]:
        return self._request("read", "is-taken", driver, number)

    @remote
    def status(self) -> Request[dict[str, Any]]:
        return self._request("read", "status")

    @remote
    def take_seat(self) -> Request[int]:
        return self._request("wait", "acquire", 1)

    @remote
    def next(self, driver: int, seat: int, wish: Wish, limit: float) -> Request[Any]:
        return self._request("wait", "next", driver, seat, *wish, limit=limit).or_at_wait_limit(None)

    @remote
    def finish(self, driver: int, seat: int, progress: Progress) -> Request[bool]:
        """Says whether all the outcomes were their calls' first."""
        return self._request("change", "finish", driver, seat, *progress[:-1], *progress.outcomes)

    @remote
    def finish_and_next(self, driver: int, seat: int, wish: Wish, progress: Progress, limit: float) -> Request[Any]:
        return self._request(
            "wait", "finish-next", driver, seat, *wish, *progress[:-1], *progress.outcomes, limit=limit
        )

    @remote
    def look(self, driver: int, number: int) -> Request[list[Any]]:
        """Whether the call is still unfinished, and why it is ahead of one that waits: "batch", "return" or None."""
        return self._request("read", "look", driver, number)
