"""The thread that looks after a worker while a call keeps it busy."""

from __future__ import annotations

import math
import os
import signal
import threading
import time
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from .._errors import MusterError, Status
from . import shift as shifts
from .board import GONE
from .shift import CallUnwanted, RunCancelled, Shift
from .versions import overdue_error
from .worker_state import WorkerState

if TYPE_CHECKING:
    from .._fleet.local import LocalFleet

_LOOK_EVERY_SECONDS = 1.0
_LOOK_AGAIN_SECONDS = 0.01
#: A call that can be interrupted fails with a traceback that shows where it was.
_SECONDS_FOR_OWN_REPORT = 0.1
#: A stand-in costs a core and memory, so a call must first have been idle, or have run, for this many seconds.
#: A call that has come back from a dead worker may be heavy, and that worker's successor is likely to take it.
_SECONDS_UNTIL_BLOCKED = {"batch": (0.5, 10.0), "return": (5.0, math.inf), None: (math.inf, math.inf)}
_BUSY_SHARE_OF_CORE = 0.2


class Watch:
    """Python can interrupt only its main thread. On any other, a call runs on until it next calls the cluster."""

    def __init__(self, worker: WorkerState) -> None:
        self._worker = worker
        self._changed = threading.Condition()
        self._shift: Shift | None = None
        self._wakes_at = math.inf
        self._looked_at, self._cpu_seconds, self._computed_at = time.monotonic(), time.process_time(), 0.0
        self._has_ended = False
        self._interrupted_at = math.inf
        self._main_thread: int | None = None
        self._stand_in: LocalFleet | None = None

    def __enter__(self) -> None:
        if threading.current_thread() is threading.main_thread():
            self._main_thread = threading.get_ident()
            self._previous_handler = signal.signal(signal.SIGUSR2, self._on_signal)
        threading.Thread(target=self._watch, name="muster-watch", daemon=True).start()

    def __exit__(self, kind: object, *_: object) -> None:
        with self._changed:
            self._has_ended = True
            self._changed.notify()
            if self._main_thread is not None:
                signal.signal(signal.SIGUSR2, self._previous_handler)
        if self._stand_in is not None:
            while kind is None and self._has_stand_in() and self._worker.seconds_left() > 0:
                time.sleep(_LOOK_AGAIN_SECONDS)
            self._stand_in.stop()

    def attend(self, shift: Shift) -> None:
        """Most calls end before the thread next wakes, and so need not wake it."""
        with self._changed:
            self._shift = shift
            if self._due(shift) < self._wakes_at:
                self._changed.notify()

    def _due(self, shift: Shift) -> float:
        cut_at = shift.began + shifts.LONGEST_BATCH_SECONDS if shift.is_batch() else math.inf
        overdue_at = math.inf if shift.unwanted == shift.current else shift.deadline
        return min(cut_at, overdue_at, max(shift.began, self._looked_at) + _LOOK_EVERY_SECONDS)

    def _watch(self) -> None:
        while shift := self._await_due():
            with suppress(MusterError):  # The worker's own thread meets the same trouble, unless that has passed.
                self._look_after(shift)
            time.sleep(_LOOK_AGAIN_SECONDS)

    def _await_due(self) -> Shift | None:
        with self._changed:
            while not self._has_ended:
                shift, now = self._shift, time.monotonic()
                self._wakes_at = now + _LOOK_EVERY_SECONDS if shift is None or shift.is_over else self._due(shift)
                if self._wakes_at <= now:
                    return shift
                self._changed.wait(self._wakes_at - now)
        return None

    def _look_after(self, shift: Shift) -> None:
        now, number, setting = time.monotonic(), shift.current, shift.setting
        if shift.is_in_function and shift.unwanted == number and now >= self._interrupted_at + shifts.SECONDS_TO_UNWIND:
            self._end_process(shift)
        if setting and number and now >= shift.deadline and shift.unwanted != number:
            self._interrupt(shift, number)
            time.sleep(_SECONDS_FOR_OWN_REPORT)
            shift.cut_short(number, self._worker.attempts.fail(overdue_error(setting.call_limit)))
        if shift.is_batch() and now >= shift.began + shifts.LONGEST_BATCH_SECONDS:
            shift.cut_short(number)
        if number and now >= max(shift.began, self._looked_at) + _LOOK_EVERY_SECONDS:
            self._ask_cluster(shift, number)

    def _end_process(self, shift: Shift) -> None:
        """Without a limit to keep, a worker that nobody would replace is of more use late than never."""
        if self._main_thread is not None and (self._worker.only_driver is not None or math.isfinite(shift.deadline)):
            os._exit(1)

    def _ask_cluster(self, shift: Shift, number: int) -> None:
        worker, now, cpu_seconds = self._worker, time.monotonic(), time.process_time()
        if cpu_seconds - self._cpu_seconds > _BUSY_SHARE_OF_CORE * (now - max(self._looked_at, shift.began)):
            self._computed_at = now
        self._looked_at, self._cpu_seconds = now, cpu_seconds
        try:
            is_wanted, overtaking = worker.board.hasty_line.look(worker.attempts.driver, number)
        except MusterError as error:
            if error.status in GONE or (error.status is Status.ABORTED and worker.only_driver is not None):
                worker.is_dismissed = True
                self._interrupt(shift, number)
            return
        idle_seconds, seconds = _SECONDS_UNTIL_BLOCKED[overtaking]
        if not is_wanted and shift.setting and shift.setting.duplicates:
            self._interrupt(shift, number)
        elif now > min(max(shift.began, self._computed_at) + idle_seconds, shift.began + seconds):
            self._start_stand_in(number)

    def _start_stand_in(self, number: int) -> None:
        """The call may be waiting for an earlier one, which this worker would have made first had it been there."""
        from .._fleet.local import LocalFleet

        worker = self._worker
        event = {key: str(value) for key, value in worker.event.items() if value is not None}
        event.update(driver=str(worker.attempts.driver), stands_in_for=str(number), ticket="")
        event.update(follows=worker.surroundings.follows(), seconds=str(worker.seconds_left()))
        with self._changed:
            if not (self._has_ended or self._has_stand_in()):
                if self._stand_in is not None:
                    self._stand_in.stop()
                self._stand_in = LocalFleet(1, lambda: event, worker.first_variables, worker.first_folder)

    def _has_stand_in(self) -> bool:
        return self._stand_in is not None and self._stand_in.processes[0].poll() is None

    def _interrupt(self, shift: Shift, number: int) -> None:
        with self._changed:
            if shift.unwanted != number:
                shift.unwanted, self._interrupted_at = number, time.monotonic()
            if self._main_thread is not None and not self._has_ended:
                signal.pthread_kill(self._main_thread, signal.SIGUSR2)

    def _on_signal(self, *_: Any) -> None:
        shift = self._shift
        if self._has_ended:
            return
        if self._worker.is_dismissed:
            raise RunCancelled
        if shift is not None and shift.is_in_function and shift.current == shift.unwanted:
            raise CallUnwanted
