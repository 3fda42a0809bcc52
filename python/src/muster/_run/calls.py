"""A driver's record of its unfinished calls. Whoever decides a call is the one to end its future."""

from __future__ import annotations

import threading
from collections.abc import Iterable
from concurrent.futures import Future
from typing import Any, NamedTuple

from .data import Inputs
from .messages import Order, pack
from .pickling import Pickle

#: About what the cluster counts for a call beside its pickle.
_BYTES_PER_CALL = 300


class Ending(NamedTuple):
    value: Any = None
    failure: BaseException | None = None


class Call:
    """The ledger's lock guards `number`, `is_decided`, `is_cancelled` and `held`."""

    #: Its place in the cluster's line, or 0 while it is not there.
    number = 0
    is_decided = is_cancelled = False
    #: Only needed if an earlier driver has left results.
    digest = ""
    #: As in its `Order`.
    question = ""
    #: Whether its function is marked as giving plain data.
    is_plain = False

    def __init__(self, function: str, is_pure: bool, setting: str, made: Pickle, decimals: bytes) -> None:
        #: Its name, a colon, and the line that tells it from namesakes such as lambdas.
        self.function = function
        self._order = setting, made.parts, made.tracking_ids, is_pure, decimals
        self.setting = setting
        self.own_bytes = made.inline_bytes + len(decimals) + _BYTES_PER_CALL
        #: Its large arguments, until they are stored.
        self.data = made.data
        #: The room that they take in the cluster, by their digests.
        self.sizes = {digest: len(view) for digest, view in made.data.items()} if made.data else {}
        #: The digests of the data that it holds.
        self.held = [*made.data, *made.needs]

    @property
    def name(self) -> str:
        return self.function.rpartition(":")[0]

    def order(self) -> bytes:
        return pack(Order(*self._order, self.question))

    def drop_arguments(self) -> list[str]:
        """A future outlives its call, and must not keep them. Returns the digests that it held."""
        held, self.held, self.data, self._order = self.held, [], {}, ("", [], {}, False, b"")
        return held


class Ledger:
    def __init__(self, inputs: Inputs) -> None:
        self.lock = threading.RLock()
        self.futures: dict[Call, Future[Any]] = {}
        self._emptied = threading.Condition(self.lock)
        self._inputs = inputs

    def enter(self, call: Call, future: Future[Any]) -> None:
        """The caller holds the lock."""
        if call.held:
            self._inputs.hold(call.held)
        self.futures[call] = future

    def decide(self, call: Call) -> bool:
        """Says whether the caller is the one to end the future."""
        with self.lock:
            was_decided, call.is_decided = call.is_decided, True
            return not was_decided

    def announce(self, endings: list[tuple[Call, Ending]]) -> None:
        for call, (value, failure) in endings:
            future = self.futures.get(call)
            if future is not None and not future.done():
                future.set_result(value) if failure is None else future.set_exception(failure)
        self._forget(call for call, _ in endings)

    def settle(self, call: Call, ending: Ending) -> None:
        if self.decide(call):
            self.announce([(call, ending)])

    def decide_to_cancel(self, call: Call) -> bool:
        """For a call that no worker can take any more. Says whether it is cancelled, be it by another thread."""
        with self.lock:
            call.is_cancelled |= self.decide(call)
            return call.is_cancelled

    def announce_cancelling(self, call: Call) -> None:
        if (future := self.futures.get(call)) is not None:
            Future.cancel(future)
            with self.lock:
                if call in self.futures:
                    future.set_running_or_notify_cancel()
                    self._forget([call])

    def free(self, calls: Iterable[Call]) -> None:
        with self.lock:
            held = [digest for call in calls for digest in call.drop_arguments()]
        self._inputs.release(held)

    def wait_until_empty(self) -> None:
        with self.lock:
            self._emptied.wait_for(lambda: not self.futures)

    def _forget(self, calls: Iterable[Call]) -> None:
        with self.lock:
            for call in calls:
                self.futures.pop(call, None)
            if not self.futures:
                self._emptied.notify_all()
