"""What a driver and its workers send each other. The outer forms are release 0.6.0's, so either can refuse the other.

A batch's state is how many attempts at it have begun, and then its `Outcome`. It has none once nobody wants it.
"""

from __future__ import annotations

import pickle
from typing import Any, NamedTuple

from .._release import RELEASE
from .pickling import Parts
from .versions import release_of

NOT_BEGUN = 0
#: About how long the calls take that a worker is given at once.
BATCH_SECONDS = 0.02
#: About the most that a batch's calls, or their results, carry inside them.
BATCH_BYTES = 256 << 10


class Batch(NamedTuple):
    """Calls of one function, as one item of the queue."""

    key: str
    #: Calls of one function are expected to take about as long as each other.
    function: str
    #: Its `Contents`.
    pickled: list[bytes]
    #: Where its large data is, and its results' is to go, if not in the cluster.
    folder: str | None
    #: The driver's current folder and `sys.path`, if they have changed since it opened the run.
    drivers_folders: list[bytes]
    #: cloudpickle's ids of its classes, by their names.
    tracking_ids: dict[str, str]
    #: The key, among the run's codes, of the program's modules as the driver had them when it submitted the calls.
    code: str


class Contents(NamedTuple):
    """A worker of release 0.6.0 would take three fields for a call."""

    #: Each one's digest and number, as in its `Answer`, and its pickle.
    calls: list[tuple[str, int, Parts]]
    #: In place of calls: the key of an earlier worker's code, which the worker is to compare with its own files.
    question: str = ""

    @staticmethod
    def of(batch: Batch) -> Contents:
        return Contents(*pickle.loads(batch.pickled[0]))

    def pack(self) -> list[bytes]:
        return [pickle.dumps(tuple(self), 5)]


class Answer(NamedTuple):
    """How one call ended."""

    #: A later driver finds the result by the call's digest, and gives equal calls theirs in the order of the numbers.
    digest: str
    number: int
    #: The result, or the exception if there is a traceback.
    pickled: Parts
    traceback: str | None
    #: The key, among the run's codes, of the modules that its worker had imported.
    code: str


class Report(NamedTuple):
    """How far a worker has come with a batch. Later reports on a batch add answers or lower `end`."""

    #: To the batch's first calls.
    answers: list[Answer]
    #: The calls from this one on are handed back to the driver.
    end: int
    #: What the calls before `end` have taken so far.
    seconds: float = 0.0
    #: Whether one of them has asked for the run's client, with which it can wait for other calls.
    may_wait: bool = False
    #: Whether the batch's worker has died, so that nobody knows which of the calls without answers it had begun.
    is_lost: bool = False

    @property
    def is_last(self) -> bool:
        return len(self.answers) == self.end

    def pack(self) -> Parts:
        """The large parts are listed outside too, where any release finds them to free them."""
        large = [part for answer in self.answers for part in answer.pickled if not isinstance(part, bytes)]
        return [pickle.dumps((list(map(tuple, self.answers)), *self[1:]), 5), *large]


class Outcome(NamedTuple):
    #: A `Report`. For a driver of another release, it is the exception that says so.
    pickled: list[Any]
    traceback: str | None
    #: The outcomes that 0.5.0 stored lack the rest.
    driver: int = 0
    folder: str | None = None
    attempt: str = ""
    #: The key of a code of its worker's, which names the release.
    code: str = ""

    def report(self) -> Report | None:
        """None if it is from or for another release."""
        if self.traceback is not None or release_of(self.code) != RELEASE:
            return None
        answers, *rest = pickle.loads(self.pickled[0])
        return Report(list(map(Answer._make, answers)), *rest)


def batch_key(prefix: str, driver: int, number: int) -> str:
    return f"{prefix}{driver}.{number}"


def driver_of(key: str) -> int:
    """It is 0 for the keys of earlier releases, which name none."""
    driver, dot, _ = key.rpartition("/")[2].partition(".")
    return int(driver) if dot else 0


def verdict_key(code: str, driver: int) -> str:
    """Where, among the run's codes, a worker of a later driver says whether it has the same modules."""
    return f"{code}/{driver}"
