"""A worker's way through one batch."""

from __future__ import annotations

import faulthandler
import math
import threading
import time
from typing import Any, Callable

from .attempts import Interruption, Made
from .line import MOST_IN_BATCH, UNKNOWN, Progress, whole_millis
from .messages import Order, Setting, unpack
from .versions import overdue_error
from .worker_state import WorkerState

#: About how long the calls take that a worker is given at once.
BATCH_SECONDS = 0.02
LONGEST_BATCH_SECONDS = 3 * BATCH_SECONDS
#: For a call that has been interrupted to run its `finally` blocks.
SECONDS_TO_UNWIND = 1.0
_STDERR = 2


class RunCancelled(Interruption):
    """The worker is to leave at once."""


class CallUnwanted(Interruption):
    """The call is past its limit, or a duplicate has finished first."""


class Shift:
    """The worker's own thread makes the calls, while its watch may report on them and cut the batch short."""

    def __init__(self, worker: WorkerState, taken: list[Any], tell_watch: Callable[[Shift], None]) -> None:
        self._tell_watch = tell_watch
        self._worker = worker
        self._attempts = worker.attempts
        self._numbers: list[int] = taken[::2]
        self._orders: list[bytes] = taken[1::2]
        self.began = time.monotonic()
        #: The watch holds it while it reports, so that no later report overtakes that one.
        self._lock = threading.Lock()
        #: How many calls have begun, and how many may.
        self.begun, self._end = 0, len(self._numbers)
        #: Each finished call's number and outcome, until they have been sent.
        self._outcomes: list[int | bytes] = []
        #: The last call's outcome, if that has large data. It ends the batch.
        self._large: Made | None = None
        self._longest = self._total = 0.0
        self._result_bytes = 0
        self.setting: Setting | None = None
        #: The number of the call under way, or 0.
        self.current = 0
        #: The number of a call that the watch has interrupted.
        self.unwanted = 0
        #: When its function must have returned.
        self.deadline = math.inf
        self.is_in_function = False
        self.is_over = False

    def is_batch(self) -> bool:
        """Whether the call under way holds up others: those behind it, or the outcomes of those before it."""
        return self._end > max(1, self.begun) or bool(self.current and self._outcomes)

    def make_calls(self) -> None:
        self._tell_watch(self)
        try:
            while not self.begun or self._may_go_on():
                order = self._read(self._orders[self.begun]) if self.begun < self._end else None
                if order is None or not self._begin_next():
                    break
                made = self._make(order)
                if self._worker.is_dismissed:  # The call has caught its interruption, so its outcome means nothing.
                    raise RunCancelled
                self._note(made)
        finally:
            with self._lock:
                self.is_over = True

    def has_data(self) -> bool:
        return self._large is not None

    def progress(self) -> Progress:
        """For a batch that is over. A function that may wait for other calls through the client is not batched."""
        if not self.begun or self.setting is None:
            return Progress(outcomes=tuple(self._outcomes))
        weight = max(self._total / BATCH_SECONDS, self._result_bytes / self.setting.inline_bytes) / self.begun
        fitting = 0 if self._worker.has_lent_client else max(1, int(1 / max(weight, 1 / MOST_IN_BATCH)))
        return Progress(0, fitting, whole_millis(self._longest, UNKNOWN), tuple(self._outcomes))

    def progress_without_data(self) -> Progress:
        kept = self._numbers[self.begun - 1] if self._large else self.current
        return Progress(kept, outcomes=tuple(self._outcomes))

    def finish(self) -> None:
        if self._large is None:
            self._send(self.progress())
            return
        if self.begun > 1 or len(self._numbers) > 1:  # The others need not wait for its data.
            self._send(self.progress_without_data())
        number = self._numbers[self.begun - 1]
        self._attempts.store(
            self._large, lambda packed: self._finish(self.progress()._replace(outcomes=(number, packed)))
        )

    def cut_short(self, current: int, failure: Made | None = None) -> None:
        """For the watch. Sends the outcomes so far, and hands back the calls that have not begun."""
        with self._lock:
            if self.is_over or not current or current != self.current:  # The worker's thread will see that it is late.
                return
            self._end = self.begun
            if failure is not None:
                self._outcomes += self.current, failure.packed()
            size = 0 if self._worker.has_lent_client else 1
            self._send(Progress(self.current, size, UNKNOWN, tuple(self._outcomes)))

    def _send(self, progress: Progress) -> None:
        self._worker.board.asking_for_room(self._finish, progress)
        self._outcomes = []

    def _finish(self, progress: Progress) -> bool:
        return self._worker.board.line.finish(self._attempts.driver, self._worker.seat, progress)

    def _may_go_on(self) -> bool:
        """A call may have kept the watch from running."""
        is_heavy = self._large is not None or (self.setting and self._result_bytes > 4 * self.setting.inline_bytes)
        return not (is_heavy or self._worker.has_made_way or time.monotonic() > self.began + LONGEST_BATCH_SECONDS)

    def _read(self, packed: bytes) -> Order | str | None:
        """None if a new worker should make the call, and text for another release's."""
        if isinstance(fields := unpack(packed), str):
            return fields
        order, worker = Order(*fields), self._worker
        self.setting = self._attempts.setting_of(order)
        worker.has_made_way = worker.is_replaceable and worker.calls_made > 0 and self._attempts.is_outdated_for(order)
        return None if worker.has_made_way else order

    def _begin_next(self) -> bool:
        with self._lock:
            if self.begun >= self._end:
                return False
            self.current = self._numbers[self.begun]
            self.begun += 1
            return True

    def _make(self, order: Order | str) -> Made:
        if isinstance(order, str):
            return self._attempts.refuse_release()
        self._worker.calls_made += 1
        start = time.monotonic()
        made = self._attempts.make(order, self._run)
        seconds = time.monotonic() - start
        self._longest, self._total = max(self._longest, seconds), self._total + seconds
        return made

    def _note(self, made: Made) -> None:
        packed = None if made.data else made.packed()
        with self._lock:
            if packed is None:
                self._large = made
            else:
                self._outcomes += self.current, packed
            self._result_bytes += len(packed or b"") + sum(map(len, made.data.values()))
            self.current = 0

    def _run(self, function: Callable[..., Any], arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        """Only the function itself counts against the limit, and may be interrupted."""
        assert self.setting is not None
        limit = self.setting.call_limit
        if math.isinf(limit) and not self.setting.duplicates:
            return function(*arguments, **keywords)
        ends_process = math.isfinite(limit) and threading.current_thread() is threading.main_thread()
        deadline = self.deadline = time.monotonic() + limit
        self._tell_watch(self)
        try:
            try:
                if ends_process:  # Its timer needs no GIL.
                    faulthandler.dump_traceback_later(limit + SECONDS_TO_UNWIND, file=_STDERR, exit=True)
                self.is_in_function = True
                result = function(*arguments, **keywords)
            finally:
                self.is_in_function = False
        except BaseException as error:
            if isinstance(error, (KeyboardInterrupt, RunCancelled)) or not self._is_too_late(deadline):
                raise
            raise overdue_error(limit).with_traceback(error.__traceback__) from None
        finally:
            self.deadline = math.inf
            if ends_process:
                faulthandler.cancel_dump_traceback_later()
        if self._is_too_late(deadline):
            raise overdue_error(limit)
        return result

    def _is_too_late(self, deadline: float) -> bool:
        """An interrupted call may have returned or raised anything, and may have left anything half done."""
        was_interrupted = self.unwanted == self.current
        self._worker.has_made_way |= was_interrupted and self._worker.is_replaceable
        return was_interrupted or time.monotonic() > deadline
