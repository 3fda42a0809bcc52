"""Sends a driver's calls in batches, in their order, and takes back those that no worker has taken."""

from __future__ import annotations

import threading
import time
from itertools import count
from typing import Callable
from weakref import WeakValueDictionary

from .._errors import MusterError, Status
from .backlog import Backlog
from .batches import BATCH_BYTES, NOT_BEGUN, Batch, Contents, Report, batch_key
from .board import Board, patiently
from .calls import Call, Ending, Ledger, Posting
from .code import Code
from .data import Inputs
from .intake import Intake
from .pipelining import patiently_together, together
from .threads import Threads

_BATCHES_AT_ONCE = 128
_LEAST_WIDTH = 8
#: Enough that the workers need not wait for the driver to learn that they have finished.
_BATCHES_FOR_EACH_WORKER = 4
_LOOK_EVERY_SECONDS = 0.05


class Dispatch:
    """Calls wait in the driver while the workers have enough, since their batches are judged by earlier ones."""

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
        self._states = board.states(driver)
        self._workers = workers
        self._ledger = ledger
        self._inputs = inputs
        self._intake = intake
        self._give_up = give_up
        self._changed = threading.Condition(ledger.lock)
        self._backlog = Backlog()
        self.postings: dict[str, Posting] = {}
        #: By key, those that calls have been submitted with, or None for one that is in the cluster.
        self.codes: dict[str, Code | None] = {}
        self._numbers = count()
        #: How many workers there may be. It grows if more seem to have joined.
        self._width = self._first_width = max(_LEAST_WIDTH, workers)
        #: Whether calls have come back that belong ahead of some in the queue.
        self._is_out_of_order = False
        #: The batches whose workers wait for that to be put right.
        self._handed_back: list[str] = []
        self._next_look = 0.0
        self._is_idle, self._is_stopped = True, False
        self.freeing = Threads("muster-freeing")
        threading.Thread(target=self._keep_sending, name="muster-calls", daemon=True).start()

    def add(self, call: Call) -> None:
        """The caller sends a call that has nothing to be batched with. That saves a wait, or a copy of its data."""
        if self._inputs.store.folder:  # Files take none of the cluster's room, so they need not wait in memory.
            self._inputs.write(call.data)
            call.data, call.sizes = {}, dict.fromkeys(call.sizes, 0)
        if call.data or not self.postings:
            limit = self._intake.limit_to_queue()
            with self._changed:
                is_first = self._is_idle and self._backlog.first() is None
                posting = self._admit([call], limit) if is_first else None
            if posting is not None:
                return self._send([posting])
            call.data = {digest: _copy_of(digest, view) for digest, view in call.data.items()}
        with self._changed:
            self._backlog.add([call])
            if self._is_idle:
                self._wake()

    def fail(self, call: Call, error: BaseException) -> None:
        """For a call whose submission has raised."""
        self._ledger.settle(call, Ending(failure=error))
        if call.posting is None:
            self.freeing.run(self._free_quietly, call)

    def withdraw(self, call: Call) -> bool:
        """Decides a call unless a worker has taken it, and says whether it did."""
        taken_back = None
        while True:
            with self._changed:
                if taken_back is not None:
                    self._void(taken_back)
                posting = call.posting
                if call.is_decided or call.was_lost:
                    return False
                if posting is None or not posting.is_posted:
                    if posting is None:
                        self.freeing.run(self._free_quietly, call)
                    return self._ledger.decide(call)
            taken_back = posting if self._remove_if_untaken(posting) else None
            if taken_back is None and call.posting is posting:
                return False

    def is_taken(self, posting: Posting | None) -> bool:
        return posting is not None and posting.is_posted and bool(patiently(self._states.get, posting.key))

    def follow(self, posting: Posting, report: Report, result_bytes: int) -> None:
        """Learns from a worker's report, and gives the calls that it hands back their old places."""
        with self._changed:
            self._backlog.learn(posting.kind, report, result_bytes)
            if rest := self.detach(posting, report.end):
                for call in rest:
                    call.was_lost = report.is_lost
                self._backlog.add(rest)
                self._is_out_of_order = True
                self._handed_back.append(posting.key)
                self._wake()

    def detach(self, posting: Posting, start: int = 0) -> list[Call]:
        with self._changed:
            rest, posting.calls = posting.calls[start:], posting.calls[:start]
            for call in rest:
                call.posting = None
            return rest

    def put_back(self, calls: list[Call]) -> None:
        with self._changed:
            self._backlog.add(calls)
            self._wake()

    def retire(self, posting: Posting) -> None:
        with self._changed:
            self.postings.pop(posting.key, None)
            self._intake.leave(posting.key)
            if self._backlog.first() is not None:
                self._wake()
            elif not self.postings:
                self._width = self._first_width

    def stop(self) -> None:
        with self._changed:
            self._is_stopped = True
            self._backlog = Backlog()
            self._wake()

    def _wake(self) -> None:
        self._is_idle = False
        self._changed.notify()

    def _keep_sending(self) -> None:
        try:
            while self._await_work():
                if self._is_out_of_order:
                    self._restore_order()
                self._send_or_fail(self._admit_next())
        except BaseException as error:
            self._give_up(error)

    def _await_work(self) -> bool:
        with self._changed:
            while not (self._is_stopped or self._is_out_of_order or self._backlog.first()):
                self._is_idle = True
                self._changed.wait()
            return not self._is_stopped

    def _admit_next(self) -> list[Posting]:
        """Once workers have taken all that was sent, some may be idle, so more is let in."""
        limit = self._intake.limit_to_queue()
        # A round's batches may arrive in any order. With a worker for each, none is stuck behind one that awaits it.
        most = min(_BATCHES_AT_ONCE, max(self._workers, self._width // _LEAST_WIDTH))
        with self._changed:
            if admitted := self._admit_first(limit, most):
                return admitted
            if (pause := self._next_look - time.monotonic()) > 0:
                self._changed.wait(pause)
                return []
            latest = next(reversed(self.postings.values()), None)
        if self.is_taken(latest):
            limit = self._intake.limit_for_idle_workers()
            with self._changed:
                if not self._has_places():
                    self._width *= 2
                if admitted := self._admit_first(limit, 1):
                    return admitted
        self._next_look = time.monotonic() + _LOOK_EVERY_SECONDS
        return []

    def _admit_first(self, limit: float, most: int) -> list[Posting]:
        """A call with data to store goes in a round of its own, so that it neither delays nor fails others."""
        admitted: list[Posting] = []
        while len(admitted) < most and (first := self._backlog.first()) and not (admitted and first.data):
            if self._is_out_of_order or not self._has_places():
                break
            calls = self._backlog.take_batch(min(BATCH_BYTES, limit / 4))
            if (posting := self._admit(calls, limit)) is None:
                self._backlog.add(calls)
                break
            admitted.append(posting)
            if first.data:
                break
        return admitted

    def _has_places(self) -> bool:
        """Until a function's first call has ended, each worker gets only one, so that the rest can be batched."""
        return len(self.postings) < self._width * (
            _BATCHES_FOR_EACH_WORKER if self._backlog.knows_pace_of_first() else 1
        )

    def _admit(self, calls: list[Call], limit: float) -> Posting | None:
        posting = Posting(batch_key(calls[0].kind.key_prefix, self._driver, next(self._numbers)), calls)
        if not self._intake.admit(posting.key, posting.load(), limit):
            return None
        self.postings[posting.key] = posting
        for call in calls:
            call.posting = posting
        return posting

    def _send_or_fail(self, postings: list[Posting]) -> None:
        try:
            if postings:
                self._send(postings)
        except Exception as error:
            if isinstance(error, MusterError) and error.status is Status.FULL:
                raise  # Or each waiting call would wait for minutes in turn.

    def _send(self, postings: list[Posting]) -> None:
        """If it raises, the calls have failed."""
        try:
            patiently(self._states.merge_all, {posting.key: NOT_BEGUN for posting in postings}, "max")
            for posting in postings:
                self._store_inputs(posting)
            items = [(list(batch),) for batch in map(self._post, postings) if batch is not None]
            patiently_together(self._board.calls(self._driver), "put", items)
        except BaseException as error:
            for posting in postings:
                for call in posting.calls:
                    self._ledger.settle(call, Ending(failure=error))
                self.freeing.run(self._abandon, posting)  # An interrupt must not wait for a cluster that is away.
            raise

    def _store_inputs(self, posting: Posting) -> None:
        self._inputs.write(posting.calls[0].data)
        posting.calls[0].data = {}
        if (code := self.codes[posting.kind.code]) is not None:
            patiently(self._board.codes(self._driver).set, code.key, code.packed)
            self.codes[code.key] = None

    def _post(self, posting: Posting) -> Batch | None:
        """Leaves out the calls that were cancelled meanwhile."""
        kind = posting.kind
        with self._changed:
            cancelled = [call for call in posting.calls if call.is_decided]
            posting.calls = [call for call in posting.calls if not call.is_decided]
            posting.is_posted = bool(posting.calls)
            calls = [] if kind.question else [(call.digest, call.number, call.pickled) for call in posting.calls]
        self._ledger.free(cancelled)
        if not posting.is_posted:
            self._abandon(posting)
            return None
        pickled, folder = Contents(calls, kind.question).pack(), self._inputs.store.folder
        return Batch(posting.key, kind.function, pickled, folder, kind.drivers_folders, kind.tracking_ids, kind.code)

    def _restore_order(self) -> None:
        """A call may wait for an earlier one, which must therefore not end up behind it."""
        with self._changed:
            first, handed_back = self._backlog.first(), self._handed_back
            self._is_out_of_order, self._handed_back = False, []
            untaken = [each for each in self.postings.values() if each.is_posted and each.calls and not each.is_taken]
            later = [each for each in untaken if first is not None and each.calls[0].number > first.number]
        removals = together(self._states, "compare_and_set", [(each.key, NOT_BEGUN, None) for each in later])
        for posting, removal in zip(later, removals):
            if self._remove_if_untaken(posting) if isinstance(removal, Exception) else removal:
                self.put_back(self.detach(posting))
            else:
                posting.is_taken = True
        patiently_together(self._board.handed_back(self._driver), "remove", [(key,) for key in handed_back])

    def _remove_if_untaken(self, posting: Posting) -> bool:
        """A successor removes the states of batches that have been taken too."""
        if patiently(self._states.compare_and_set, posting.key, NOT_BEGUN, None):
            return True
        return patiently(self._states.get, posting.key) is None and patiently(self._board.drivers.get) == self._driver

    def _void(self, posting: Posting) -> None:
        """The posting stays until a worker has dropped its item, since that takes room for so long."""
        calls = self.detach(posting)
        self._is_out_of_order |= len(calls) > 1
        self.put_back(calls)

    def _free_quietly(self, call: Call) -> None:
        try:
            if not self._is_stopped:
                self._ledger.free([call])
        except Exception as error:
            self._give_up(error)

    def _abandon(self, posting: Posting) -> None:
        try:
            if not self._is_stopped:
                self._board.require_latest(self._driver)
                patiently(self._states.remove, posting.key)
                self._ledger.free(posting.calls)
                self.retire(posting)
        except Exception as error:
            self._give_up(error)


_copies: WeakValueDictionary[str, memoryview] = WeakValueDictionary()


def _copy_of(digest: str, data: memoryview) -> memoryview:
    """A call gets its arguments as they were when it was submitted. Waiting calls share a copy of equal ones."""
    return _copies.get(digest) or _copies.setdefault(digest, memoryview(bytes(data)))
