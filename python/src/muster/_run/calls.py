"""A driver's record of its unfinished calls. Whoever decides a call is the one to end its future."""

from __future__ import annotations

import threading
from collections.abc import Iterable
from concurrent.futures import Future
from typing import Any, NamedTuple

from .data import Inputs
from .intake import Load
from .pickling import Parts, Pickle

_BYTES_PER_BATCH = 800
_BYTES_PER_CALL = 100


class Ending(NamedTuple):
    value: Any = None
    failure: BaseException | None = None


class Kind(NamedTuple):
    """What the calls of a batch have in common."""

    function: str
    #: Tells namesakes apart, such as lambdas.
    line: int
    key_prefix: str
    code: str
    drivers_folders: list[bytes]
    tracking_ids: dict[str, str]
    #: What a worker must be asked before the call gets an earlier driver's result, or is made.
    question: str = ""


class Call:
    """The ledger's lock guards `posting`, `is_decided` and `held`."""

    #: Its place in the order of submission.
    number = 0
    #: None while it waits in the driver.
    posting: Posting | None = None
    is_decided = False
    #: Whether a worker has died with it in a batch. It then counts as begun, and travels alone.
    was_lost = False

    def __init__(self, kind: Kind, digest: str, made: Pickle) -> None:
        self.kind = kind
        self.digest = digest
        self.pickled: Parts = made.parts
        self.inline_bytes = made.inline_bytes
        #: Its large arguments, until they are stored.
        self.data = made.data
        #: The room that they take in the cluster, by their digests.
        self.sizes = {digest: len(view) for digest, view in made.data.items()}
        #: The digests of the data that it holds.
        self.held = [*made.data, *made.needs]


class Posting:
    """A batch, from when it is let into the cluster until a worker is done with its item."""

    #: Whether workers may have it.
    is_posted = False
    #: Whether an attempt to take it back has failed.
    is_taken = False
    #: How many of its calls have had their answers.
    answered = 0

    def __init__(self, key: str, calls: list[Call]) -> None:
        self.key = key
        self.kind = calls[0].kind
        #: Without those that have gone back to the backlog. All have, if it has been taken back.
        self.calls = calls

    def load(self) -> Load:
        own = _BYTES_PER_BATCH + sum(call.inline_bytes + _BYTES_PER_CALL for call in self.calls)
        own += sum(map(len, [*self.kind.drivers_folders, *self.kind.tracking_ids, *self.kind.tracking_ids.values()]))
        return Load(own, self.calls[0].sizes)


class Ledger:
    def __init__(self, inputs: Inputs) -> None:
        self.lock = threading.RLock()
        self.futures: dict[Call, Future[Any]] = {}
        self._emptied = threading.Condition(self.lock)
        self._inputs = inputs
        self._count = 0

    def enter(self, call: Call, future: Future[Any]) -> None:
        with self.lock:
            self._count = call.number = self._count + 1
            self._inputs.hold(call.held)
            self.futures[call] = future

    def decide(self, call: Call) -> bool:
        """Says whether the caller is the one to end the future."""
        with self.lock:
            was_decided, call.is_decided = call.is_decided, True
            return not was_decided

    def announce(self, call: Call, ending: Ending) -> None:
        future = self.futures.get(call)
        if future is not None and not future.done():
            future.set_result(ending.value) if ending.failure is None else future.set_exception(ending.failure)
        self.forget(call)

    def settle(self, call: Call, ending: Ending) -> None:
        if self.decide(call):
            self.announce(call, ending)

    def forget(self, call: Call) -> None:
        with self.lock:
            self.futures.pop(call, None)
            if not self.futures:
                self._emptied.notify_all()

    def free(self, calls: Iterable[Call]) -> None:
        """Gives up their arguments. A future outlives its call, and must not keep those."""
        held: list[str] = []
        with self.lock:
            for call in calls:
                held += call.held
                call.held, call.pickled, call.data = [], [], {}
        self._inputs.release(held)

    def wait_until_empty(self) -> None:
        with self.lock:
            self._emptied.wait_for(lambda: not self.futures)
