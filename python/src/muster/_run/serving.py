"""A worker's loop over a run's calls."""

from __future__ import annotations

import math
import pickle
import time
import traceback
from concurrent.futures import BrokenExecutor
from contextlib import suppress
from typing import Any

import cloudpickle

from .._errors import MusterError, Status
from .board import Board, Call, Outcome, patiently
from .cancelling import GONE, RunCancelled, interrupted_by_cancelling
from .data import Store

MAX_ATTEMPTS = 10

#: A call may take this much longer than any of its function has so far.
_MARGIN = 1.25
_SECONDS_TO_LEAVE = 0.5
_LONGEST_TRACEBACK = 20_000

#: A new driver has emptied the queue, this worker was thought dead, or the cluster was away.
_PASSING = (Status.DELETED, Status.LEASE_LOST, Status.NO_ANSWER, Status.EXPIRED)


class Worker:
    #: The one that is running a call in this process.
    current: Worker | None = None

    def __init__(self, board: Board, storage: str | None, seconds: float) -> None:
        self.board = board
        self._store = Store(board.client, storage)
        self._end = time.monotonic() + seconds - _SECONDS_TO_LEAVE
        self._calls_made = 0

    def seconds_left(self) -> float:
        return self._end - time.monotonic()

    def serve(self, idle_seconds: float) -> int:
        """Returns how many calls it made, once it is idle or short of time, or its run is cancelled."""
        Worker.current = self
        with suppress(RunCancelled), interrupted_by_cancelling(self.board):
            self._make_calls(idle_seconds)
        return self._calls_made

    def _make_calls(self, idle_seconds: float) -> None:
        def receive() -> Any:
            limit = max(0, min(idle_seconds, self.seconds_left()))
            return self.board.calls.receive(limit=None if math.isinf(limit) else limit)

        while self.seconds_left() > 0:
            try:
                delivery = patiently(receive)
                if delivery.lease is None:
                    break
                call = Call(*delivery.value)
                if not self._has_time_for(call) and not self._gives_up_on(call):
                    self.board.calls.release(delivery.lease)
                    break
                with delivery:
                    self._attempt(call)
            except MusterError as error:
                if error.status in GONE and self._calls_made:
                    break
                if error.status not in _PASSING:
                    raise

    def _has_time_for(self, call: Call) -> bool:
        if math.isinf(self._end):
            return True
        longest: float = self.board.durations.get(call.function) or 0.0
        return self.seconds_left() > longest * (_MARGIN if self._calls_made else 1)

    def _gives_up_on(self, call: Call) -> bool:
        """If even new workers have too little time, that must count, or they would be launched for ever."""
        begun = None if self._calls_made else self.board.states.get(call.key)
        if isinstance(begun, int) and begun < MAX_ATTEMPTS:
            patiently(self.board.states.compare_and_set, call.key, begun, begun + 1)
            return False
        return not self._calls_made

    def _attempt(self, call: Call) -> None:
        states = self.board.states
        state = patiently(states.get, call.key)
        while isinstance(state, int) and not patiently(states.compare_and_set, call.key, state, state + 1):
            state = patiently(states.get, call.key)
        if isinstance(state, int):
            outcome = self._run(call) if state < MAX_ATTEMPTS else self._failure(_too_many_attempts(call), call)
            state += 1
            while isinstance(state, int) and not patiently(states.compare_and_set, call.key, state, list(outcome)):
                state = patiently(states.get, call.key)
        if state is not None:
            patiently(self.board.finished(call.driver).put, call.key)

    def _run(self, call: Call) -> Outcome:
        self._calls_made += 1
        start = time.monotonic()
        try:
            function, arguments, keywords = self._store.load(call.pickled)
            return Outcome(self._store.dump(function(*arguments, **keywords), call.key), None)
        except (KeyboardInterrupt, RunCancelled):
            raise
        except BaseException as error:
            return self._failure(error, call)
        finally:
            if not math.isinf(self._end):
                patiently(self.board.durations.merge, call.function, time.monotonic() - start, "max")

    def _failure(self, error: BaseException, call: Call) -> Outcome:
        text = "".join(traceback.format_exception(type(error), error, error.__traceback__))
        sendable = text[-_LONGEST_TRACEBACK:].encode(errors="backslashreplace").decode()
        return Outcome(self._store.dump(_picklable(error), call.key), sendable)


def _too_many_attempts(call: Call) -> BrokenExecutor:
    return BrokenExecutor(
        f"{MAX_ATTEMPTS} workers died during a call of {call.function}, or had too little time for it"
    )


def _picklable(error: BaseException) -> Any:
    try:
        pickle.loads(cloudpickle.dumps(error))
    except Exception:
        return RuntimeError(f"the call raised {error!r}, which cannot be pickled")
    return error
