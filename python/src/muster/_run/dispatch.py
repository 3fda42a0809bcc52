"""Sends a driver's calls to the cluster's line, in their order, as far as there is room."""

from __future__ import annotations

import threading
import time
from collections import deque
from contextlib import suppress
from typing import Callable
from weakref import WeakValueDictionary

from .._errors import MusterError, Status
from .board import Board, patiently
from .calls import Call, Ending, Ledger
from .data import Inputs
from .intake import Intake
from .threads import Threads

_CALLS_AT_ONCE = 512
_BYTES_AT_ONCE = 1 << 20
#: Enough that workers need not wait for the driver. Each call that has been sent takes a round trip to cancel.
_LEAST_WINDOW = 2048
_WINDOW_FOR_EACH_WORKER = 4
_LOOK_EVERY_SECONDS = 0.05
_LONGEST_YIELD_SECONDS = 0.005


class Dispatch:
    """One thread sends at a time, so that the calls arrive in their order."""

    def __init__(
        self,
        board: Board,
        driver: int,
        workers: int,
        ledger: Ledger,
        inputs: Inputs,
        intake: Intake,
        give_up: Callable[[BaseException], object],
    ) -> None:
        self._board = board
        self._driver = driver
        self._ledger = ledger
        self._inputs = inputs
        self._intake = intake
        self._give_up = give_up
        self._has_work = threading.Condition(ledger.lock)
        self._has_sent = threading.Condition(ledger.lock)
        self._backlog: deque[Call] = deque()
        #: By their numbers, the calls that have no outcome yet.
        self.sent: dict[int, Call] = {}
        #: By key, those that calls have been submitted with, or None for one that is in the cluster.
        self.settings: dict[str, bytes | None] = {}
        self._last_number = self._last_arrived = 0
        #: How many calls may be in the cluster. It grows if more workers seem to have joined.
        self._window = self._first_window = _LEAST_WINDOW + _WINDOW_FOR_EACH_WORKER * workers
        self._next_look = self._paused_until = 0.0
        self._is_sending = self._is_stopped = False
        #: Whether the sending thread has had no turn since it last could have sent.
        self._is_owed_turn = True
        self.freeing = Threads("muster-freeing")
        threading.Thread(target=self._keep_sending, name="muster-calls", daemon=True).start()

    def add(self, call: Call) -> None:
        """The caller sends a call that has nothing to travel with. That saves a wait, or a copy of its data."""
        if call.data and self._inputs.store.folder:  # Files take none of the cluster's room, so they need not wait.
            self._inputs.write(call.data)
            call.data, call.sizes = {}, dict.fromkeys(call.sizes, 0)
        if (call.data or not self.sent) and self._send_at_once(call):
            return
        if call.data:
            call.data = {digest: _copy_of(digest, view) for digest, view in call.data.items()}
        with self._ledger.lock:
            self._backlog.append(call)
            if len(self._backlog) == 1:
                self._has_work.notify()
            elif self._is_owed_turn and len(self._backlog) > min(len(self.sent), _CALLS_AT_ONCE // 2):
                self._is_owed_turn = False  # A loop that submits would hardly let it have the GIL.
                self._has_sent.wait(_LONGEST_YIELD_SECONDS)

    def send_again(self, call: Call) -> None:
        with self._ledger.lock:
            self._backlog.appendleft(call)
            self._has_work.notify()

    def fail(self, call: Call, error: BaseException) -> None:
        """For a call whose submission has raised."""
        self._ledger.settle(call, Ending(failure=error))
        self._free_soon(call)

    def withdraw(self, call: Call) -> bool:
        """Decides to cancel a call unless a worker has taken it, and says whether it is cancelled."""
        with self._ledger.lock:
            self._has_sent.wait_for(lambda: call.number <= self._last_arrived or call.is_decided)
            if call.is_decided:
                return call.is_cancelled
            if not (number := call.number):
                if not self._intake.has(call):  # Or its sender frees it.
                    self._free_soon(call)
                return self._ledger.decide_to_cancel(call)
            self._paused_until = time.monotonic() + _LOOK_EVERY_SECONDS  # The next calls may be cancelled too.
        is_withdrawn = self._ask(self._board.line.cancel, number)
        return self._ledger.decide_to_cancel(call) if is_withdrawn else call.is_cancelled

    def is_taken(self, call: Call) -> bool:
        number = call.number
        return 0 < number <= self._last_arrived and self._ask(self._board.line.is_taken, number)

    def await_sent(self, seconds: float) -> None:
        with self._ledger.lock:
            if not self.sent:
                self._has_sent.wait(seconds)

    def retire(self, calls: list[Call]) -> None:
        with self._ledger.lock:
            for call in calls:
                self.sent.pop(call.number, None)
                call.number = 0
                self._intake.leave(call)
            if self._backlog:
                self._has_work.notify()
            elif not self.sent:
                self._window = self._first_window

    def stop(self) -> None:
        with self._ledger.lock:
            self._is_stopped = True
            self._backlog.clear()
            self._has_work.notify()

    def _ask(self, method: Callable[[int, int], bool], number: int) -> bool:
        try:
            return patiently(method, self._driver, number)
        except MusterError as error:
            if error.status is not Status.ABORTED:
                raise
            return False

    def _send_at_once(self, call: Call) -> bool:
        limit = self._intake.limit_to_queue()
        with self._ledger.lock:
            if self._is_sending or self._backlog or not self._intake.admit(call, limit):
                return False
            self._is_sending = True
        self._send([call])
        return True

    def _keep_sending(self) -> None:
        try:
            while self._await_work():
                self._send_or_fail(self._admit_next())
        except BaseException as error:
            self._give_up(error)

    def _send_or_fail(self, calls: list[Call]) -> None:
        try:
            if calls:
                self._send(calls)
        except Exception as error:
            if isinstance(error, MusterError) and error.status is Status.FULL:
                raise  # Or each waiting call would wait for minutes in turn.

    def _await_work(self) -> bool:
        with self._ledger.lock:
            self._has_work.wait_for(lambda: self._is_stopped or (self._backlog and not self._is_sending))
            pause = self._paused_until - time.monotonic()
        if pause > 0:
            time.sleep(pause)
        return not self._is_stopped

    def _admit_next(self) -> list[Call]:
        """Once workers have taken all that was sent, some may be idle, so more is let in."""
        limit = self._intake.limit_to_queue()
        with self._ledger.lock:
            if (admitted := self._admit_first(limit, _CALLS_AT_ONCE)) or not self._backlog:
                return admitted
            if (pause := self._next_look - time.monotonic()) > 0:
                self._has_work.wait(pause)
                return []
        if not patiently(self._board.line.waiting, self._driver):
            limit = self._intake.limit_for_idle_workers()
            with self._ledger.lock:
                self._window += _CALLS_AT_ONCE if len(self.sent) >= self._window else 0
                if admitted := self._admit_first(limit, 1):
                    return admitted
        self._next_look = time.monotonic() + _LOOK_EVERY_SECONDS
        return []

    def _admit_first(self, limit: float, most: int) -> list[Call]:
        """A call with data to store goes by itself, so that it neither delays nor fails others."""
        admitted: list[Call] = []
        most, size = 0 if self._is_sending else min(most, self._window - len(self.sent)), 0
        while self._backlog and len(admitted) < most and size < _BYTES_AT_ONCE:
            call = self._backlog[0]
            if not call.is_decided:
                if (admitted and (call.data or admitted[0].data)) or not self._intake.admit(call, limit):
                    break
                admitted.append(call)
                size += call.own_bytes
            self._backlog.popleft()
        self._is_sending |= bool(admitted)
        return admitted

    def _send(self, calls: list[Call]) -> None:
        """If it raises, the calls have failed."""
        try:
            self._store_inputs(calls)
            first_number, words = self._number(calls)
            if words:
                patiently(self._board.line.put, self._driver, first_number, words)
        except BaseException as error:
            failure = self._board.reason_for(error)
            for call in calls:
                self._ledger.settle(call, Ending(failure=failure))
            self.freeing.run(self._abandon, calls)  # An interrupt must not wait for a cluster that is away.
            raise failure from failure.__cause__
        finally:
            with self._ledger.lock:
                self._is_sending, self._is_owed_turn, self._last_arrived = False, True, self._last_number
                self._has_sent.notify_all()
                if self._backlog:
                    self._has_work.notify()

    def _store_inputs(self, calls: list[Call]) -> None:
        if data := calls[0].data:
            self._inputs.write(data)
            calls[0].data = {}
        for key in {call.setting for call in calls}:
            if (packed := self.settings[key]) is not None:
                patiently(self._board.codes(self._driver).set, key, packed)
                self.settings[key] = None

    def _number(self, calls: list[Call]) -> tuple[int, list[str | bool | bytes]]:
        """Leaves out the calls that were cancelled meanwhile. Earlier calls do not foretell the time of large data."""
        words: list[str | bool | bytes] = []
        with self._ledger.lock:
            first_number, function = self._last_number + 1, None
            for call in calls:
                if call.is_decided:
                    self._intake.leave(call)
                    self._free_soon(call)
                    continue
                call.number = self._last_number = self._last_number + 1
                self.sent[call.number] = call
                if call.function != function:
                    words.append(function := call.function)
                if call.sizes:
                    words.append(True)
                words.append(call.order())
        return first_number, words

    def _free_soon(self, call: Call) -> None:
        def free() -> None:
            with suppress(MusterError):  # The run is over, and its data goes with it.
                if not self._is_stopped:
                    self._ledger.free([call])

        self.freeing.run(free) if call.held else call.drop_arguments()

    def _abandon(self, calls: list[Call]) -> None:
        """They may have arrived all the same."""
        try:
            for number in [call.number for call in calls if call.number and not self._is_stopped]:
                self._ask(self._board.line.cancel, number)
            self.retire(calls)
            for call in calls:
                self._free_soon(call)
        except Exception as error:
            self._give_up(error)


_copies: WeakValueDictionary[str, memoryview] = WeakValueDictionary()


def _copy_of(digest: str, data: memoryview) -> memoryview:
    """A call gets its arguments as they were when it was submitted. Waiting calls share a copy of equal ones."""
    return _copies.get(digest) or _copies.setdefault(digest, memoryview(bytes(data)))
