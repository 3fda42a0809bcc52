"""A worker's way through one batch."""

from __future__ import annotations

import threading
import time
from concurrent.futures import BrokenExecutor
from typing import Any, Protocol

from .._release import RELEASE
from .attempts import Attempts, Made
from .batches import BATCH_BYTES, BATCH_SECONDS, NOT_BEGUN, Answer, Batch, Contents, Outcome, Report
from .board import Board, patiently
from .pickling import Parts, size_of
from .versions import other_release_error, release_of

MAX_ATTEMPTS = 10

_LONGEST_BATCH_SECONDS = 3 * BATCH_SECONDS
_MOST_RESULT_BYTES = 4 * BATCH_BYTES
#: A larger outcome is not repeated in its notice, so the driver fetches it.
_NOTICE_BYTES = 32 << 10
_SECONDS_FOR_DRIVER = 5.0
_LOOK_EVERY_SECONDS = 0.002


class Maker(Protocol):
    """What a batch needs of its worker."""

    board: Board
    attempts: Attempts
    has_lent_client: bool

    def make(self, batch: Batch, call: Parts) -> Made: ...
    def makes_way_for_new_worker(self, batch: Batch) -> bool: ...
    def note_duration(self, function: str, seconds: float) -> None: ...
    def seconds_left(self) -> float: ...


class Progress:
    """If a batch runs long, a timer reports the answers so far and hands back the calls that have not begun."""

    def __init__(self, worker: Maker, batch: Batch) -> None:
        self._worker = worker
        self._board = worker.board
        self._attempts = worker.attempts
        self._batch = batch
        self._is_of_own_release = release_of(batch.code) == RELEASE
        self._calls, self._question = Contents.of(batch) if self._is_of_own_release else Contents([])
        self._states = self._board.states(self._attempts.driver)
        self._handed_back = self._board.handed_back(self._attempts.driver)
        #: The batch's state, as this worker last saw it.
        self._state: Any = NOT_BEGUN
        self._made: list[Made] = []
        self._began = 0.0
        self._lock = threading.Lock()
        #: How many calls have begun, and how many may.
        self._begun, self._end = 0, len(self._calls)
        self._has_handed_back = False

    def take(self) -> bool:
        """Counts an attempt, or else ends a batch that a dead worker has left. Says whether to make its calls."""
        while (following := self._following(self._state)) is not None:
            if not isinstance(following, int):
                self._hand_back()
            if patiently(self._states.compare_and_set, self._batch.key, self._state, following):
                self._state = following
                return isinstance(following, int)
            self._state = patiently(self._states.get, self._batch.key)
        if not self._is_of_own_release and isinstance(self._state, list):  # So release 0.6.0 asks its questions.
            self._attempts.judge(Outcome(*self._state).code)
        return False

    def answer(self) -> None:
        batch, attempts = self._batch, self._attempts
        self._began = time.monotonic()
        if not self._is_of_own_release:
            refusal = attempts.fail(other_release_error(RELEASE, release_of(batch.code)))
            self._state = attempts.store(batch, refusal.pickle.parts, [refusal], self._state, refusal.traceback)
        elif self._question:
            attempts.judge(self._question)
            self._store_last()
        elif self._state > MAX_ATTEMPTS:
            self._made.append(attempts.fail(_too_many_attempts(batch)))
            self._store_last()
        else:
            longest = self._make_calls()
            self._store_last()
            self._worker.note_duration(batch.function, longest)

    def notify(self) -> None:
        key, state = self._batch.key, self._state
        is_short = self._is_of_own_release and isinstance(state, list) and size_of(state[0][:1]) < _NOTICE_BYTES
        self._board.asking_for_room(self._board.finished(self._attempts.driver).put, [key, state] if is_short else key)

    def await_driver(self) -> None:
        """Until the driver has put the calls that were handed back first, the next batch could wait for one of them."""
        end = time.monotonic() + min(_SECONDS_FOR_DRIVER, self._worker.seconds_left())
        while self._has_handed_back and patiently(self._handed_back.get, self._batch.key):
            if time.monotonic() > end:
                patiently(self._handed_back.remove, self._batch.key)
            time.sleep(_LOOK_EVERY_SECONDS)

    def _following(self, state: Any) -> Any:
        """Any of a dead worker's calls may have killed it, so they go back to be tried singly."""
        if isinstance(state, int) and (state == NOT_BEGUN or len(self._calls) <= 1):
            return state + 1
        left = Report([], len(self._calls)) if isinstance(state, int) else state and Outcome(*state).report()
        if left is None or left.is_last:
            return None
        return self._attempts.outcome(self._batch, left._replace(end=len(left.answers), is_lost=True).pack())

    def _make_calls(self) -> float:
        """Returns the most seconds that one of them took."""
        timer = threading.Timer(_LONGEST_BATCH_SECONDS, self._cut_short) if len(self._calls) > 1 else None
        longest, result_bytes = 0.0, 0
        try:
            if timer is not None:
                timer.name, timer.daemon = "muster-batch", True
                timer.start()
            while self._begin_next():
                start = time.monotonic()
                made = self._worker.make(self._batch, self._calls[len(self._made)][-1])
                longest = max(longest, time.monotonic() - start)
                result_bytes += made.pickle.inline_bytes + len(made.traceback or "")
                with self._lock:
                    self._made.append(made)
                if made.pickle.data or result_bytes > _MOST_RESULT_BYTES or self._must_stop(made):
                    break
        finally:
            if timer is not None:
                timer.cancel()
        if timer is not None:
            timer.join()
        return longest

    def _must_stop(self, made: Made) -> bool:
        """A call may keep the timer's thread from running. One that failed may have met another version of a module."""
        is_late = time.monotonic() > self._began + _LONGEST_BATCH_SECONDS
        return is_late or (made.traceback is not None and self._worker.makes_way_for_new_worker(self._batch))

    def _begin_next(self) -> bool:
        with self._lock:
            may_begin = self._begun < self._end
            self._begun += may_begin
            return may_begin

    def _cut_short(self) -> None:
        with self._lock:
            self._end, made = max(1, self._begun), list(self._made)
        if len(made) < self._end:
            try:
                self._store(made, self._end)
                self.notify()
            except Exception:  # The last report meets the same trouble, unless that has passed.
                self._state = None

    def _store_last(self) -> None:
        try:
            self._store(self._made, len(self._made))
        except Exception as error:
            if not (self._made and self._made[-1].pickle.data):
                raise
            self._store([*self._made[:-1], self._attempts.fail(error)], len(self._made))

    def _store(self, made: list[Made], end: int) -> None:
        answers = [
            Answer(digest, number, each.pickle.parts, each.traceback, each.code.key)
            for (digest, number, _), each in zip(self._calls, made)
        ]
        report = Report(answers, end, time.monotonic() - self._began, self._worker.has_lent_client)
        if self._state is None:
            self._state = patiently(self._states.get, self._batch.key)
        if self._is_open(self._state):
            if end < len(self._calls):
                self._hand_back()
            self._state = self._attempts.store(self._batch, report.pack(), made, self._state)

    def _is_open(self, state: Any) -> bool:
        """Only the worker that has taken a batch stores a report that is not the last."""
        if not isinstance(state, list):
            return state is not None
        report = Outcome(*state).report()
        return report is not None and not report.is_last

    def _hand_back(self) -> None:
        if not self._has_handed_back:
            self._has_handed_back = True
            self._board.asking_for_room(self._handed_back.set, self._batch.key, True)


def _too_many_attempts(batch: Batch) -> BrokenExecutor:
    return BrokenExecutor(f"{MAX_ATTEMPTS} workers died during a call of {batch.function}, or were paused or cut off")
