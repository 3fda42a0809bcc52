"""A worker's doing of one chore. It may be late or be done twice, so it looks before and clears up after."""

from __future__ import annotations

import ctypes
import logging
import pickle
import sys
import threading
import time
from functools import partial
from typing import Any

import numpy

from .._errors import DidNotHappenError, MusterError, Status
from .._forest.shelf import LostError
from .._forest.shifts import Shift
from .._run.board import patiently
from .._run.threads import map_on_threads
from . import subtrees
from .board import COUNT, MOVE, Board, Step
from .plan import Plan
from .shares import Shares

_MOST_ATTEMPTS, _DELETES_AT_ONCE = 10, 8


class Chores:
    def __init__(self, shift: Shift, board: Board, plan: Plan) -> None:
        self._shift, self._board, self._plan = shift, board, plan
        self.shares = Shares(partial(plan.load, board.shelf))
        self._place = subtrees.Workplace(board.shelf, shift.desk.memory, shift.summons.place.folder is None)
        self._moving = threading.Semaphore(plan.transfers)

    def do(self, item: list[Any]) -> None:
        step, party, start = Step(*item[:-2]), item[-2], time.monotonic()
        notes, sums = self._board.notes(step.batch), numpy.zeros(1, numpy.int64)
        found = patiently(notes.get_all, [step.key("terms"), step.key(party)])
        if (terms := found.get(step.key("terms"))) is None:
            return
        if step.kind == COUNT:
            census, window = self._board.shelf.get_terms(terms)
            sums = self.shares.use(party, partial(census.sums_in, self._plan.binning))[window]
        elif step.key(party) not in found:
            self._count_attempt(step, party)
            if step.kind == MOVE:
                self._move(step, party, self._board.shelf.get_terms(terms))
            else:
                self._grow(step, party, pickle.loads(item[-1]))
        name, seconds = f"{step.kind}-{step.number}", time.monotonic() - start
        logging.getLogger("muster").debug("batch %d: %s of party %d took %.3f s", step.batch, name, party, seconds)
        try:
            patiently(self._board.totals(step).contribute, party, 0, sums)
        except MusterError as error:
            if error.status is not Status.ABORTED:  # The captain posts that step again.
                raise
        self._clear_if_late(step)
        if step.kind != COUNT:
            _return_free_memory()

    def _count_attempt(self, step: Step, party: int) -> None:
        """A chore that kills its workers would otherwise go round the whole fleet. A later driver counts afresh."""
        key = step.key(f"attempts-{party}-{self._shift.summons.occasion}")
        if patiently(self._board.notes(step.batch).merge_and_get, key, 1) > _MOST_ATTEMPTS:
            raise DidNotHappenError(
                Status.ABORTED,
                f"{_MOST_ATTEMPTS} workers have begun the same part of a tree, and none has finished it: "
                "they may have less memory than worker_memory says, or too little time",
            )

    def _move(self, step: Step, share: int, outlines: Any) -> None:
        with self._moving:
            moved = self.shares.use(share, partial(subtrees.move_all, self._place, self._plan, outlines))
        names = [name for own in moved for name in own.names]
        if not (self._is_awaited(step, share) and self._record(step, share, moved)):
            map_on_threads("muster-forest", _DELETES_AT_ONCE, self._board.shelf.delete, names)

    def _grow(self, step: Step, party: int, pack: subtrees.Pack) -> None:
        try:
            grown = subtrees.grow(self._place, self._plan, pack)
        except LostError:
            if not self._board.is_reported(pack.tree):  # Otherwise it is so late that its rows have been freed.
                raise
            return
        if self._is_awaited(step, party):
            name = self._board.shelf.put(grown, apart=True)
            if not self._record(step, party, name):
                self._board.shelf.free(name)

    def _is_awaited(self, step: Step, party: int) -> bool:
        """A worker may leave without waiting for a chore that has lost, so that must note nothing."""
        found = patiently(self._board.notes(step.batch).get_all, [step.key("terms"), step.key(party)])
        return list(found) == [step.key("terms")]

    def _record(self, step: Step, party: int, result: object) -> bool:
        """Says whether it was the first."""
        pickled = pickle.dumps(result)
        return patiently(self._board.notes(step.batch).put_if_absent, step.key(party), pickled) in (None, pickled)

    def _clear_if_late(self, step: Step) -> None:
        notes = self._board.notes(step.batch)
        found = patiently(notes.get_all, [step.key("terms"), step.key("outcome")])
        if step.key("terms") not in found:
            patiently(self._board.totals(step).delete)
        if not found:
            patiently(notes.delete)
            self._shift.clear_if_ended()


def _return_free_memory() -> None:
    """glibc keeps what each thread has freed for that thread's heap, which came to a third of a worker's memory."""
    if sys.platform == "linux" and hasattr(library := ctypes.CDLL(None), "malloc_trim"):
        library.malloc_trim(0)
