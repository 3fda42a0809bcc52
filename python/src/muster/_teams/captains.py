"""A worker as the captain of a batch of trees. It posts chores, waits for them, and decides."""

from __future__ import annotations

import logging
import pickle
import time
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any, Callable

import numpy

from .._errors import DidNotHappenError, MusterError, Status
from .._forest.loops.layout import Array
from .._forest.shelf import LostError, Parcel
from .._handle import Blocking
from .._objects import Queue
from .._run.board import patiently
from .._run.threads import map_on_threads
from .board import COUNT, MOVE, PACK, Board, Step
from .plan import Plan
from .program import grow_batch, grow_tops
from .subtrees import Moved, Pack
from .tops import Outline, Pass

#: Longer decisions wait on the shelf, since they are kept to their batch's end.
_MOST_DECIDED_BYTES = 4 << 10
_LOOK_EVERY_SECONDS = 0.5
_CALLS_AT_ONCE, _ITEMS_OF_A_CALL = 16, 64
#: A chore is late once its step has taken so many times as long as most others needed, and at least so many seconds.
_LATE_AT_TIMES, _LEAST_PATIENCE_SECONDS = 3, 10.0
#: The same near the fit's end, when workers are idle anyway, and the most of a step's chores that are late then.
_LATE_AT_TIMES_IN_HASTE, _SHARE_LATE_IN_HASTE = 1.5, 0.2
#: With more, a slow one hardly holds its place up.
_FEW_HOLDERS = 2
_MOVES_WORTH_A_LOAD = 4
#: Until most are done.
_FIRST_PATIENCE_SECONDS = 60.0


class _Overtaken(Exception):
    """Another captain has been given the batch, as this one seemed dead, and has got further."""


def lead_tops(board: Board, plan: Plan, batch: int, check: Callable[[], None]) -> None:
    """Two captains may have one batch for a while, and then get the same results.

    `check` learns that it is not stuck, and raises to make it leave.
    """
    _lead(board, plan, batch, check, lambda captain: grow_tops(captain, plan, batch))
    patiently(board.topped.put, batch)


def lead_subtrees(board: Board, plan: Plan, batch: int, check: Callable[[], None]) -> None:
    """It finds the tops' decisions in the batch's notes."""

    def finish(captain: _Captain) -> None:
        for number, tree in grow_batch(captain, board.shelf, plan, batch):
            board.report(number, tree)

    _lead(board, plan, batch, check, finish)
    patiently(board.notes(batch).delete)
    patiently(board.finished.count_down, batch)


def _lead(board: Board, plan: Plan, batch: int, check: Callable[[], None], body: Callable[[_Captain], object]) -> None:
    while not board.is_reported(plan.trees_of(batch)[-1]):
        check()
        captain = _Captain(board, plan, batch, check)
        try:
            body(captain)
        except _Overtaken:
            continue
        except LostError:
            if captain.is_late():
                continue
            raise
        return


class _Patience:
    """Tells when to post a step's last chores again, as their workers are slow or stuck."""

    def __init__(self, parties: int, is_in_haste: Callable[[], bool]) -> None:
        self._start, self._parties, self._is_in_haste = time.monotonic(), parties, is_in_haste
        #: How long it had waited when most were done, or when it last posted any again.
        self._usual: float | None = None
        self._heads: dict[int, object] = {}
        self.repeats = 0

    def late_among(self, missing: Sequence[int]) -> Sequence[int]:
        waited = time.monotonic() - self._start
        if self._usual is None:
            is_late = waited > _FIRST_PATIENCE_SECONDS
            self._usual = waited if 2 * len(missing) <= self._parties else None
        else:
            are_few = len(missing) <= max(1, _SHARE_LATE_IN_HASTE * self._parties) and not self.repeats
            is_hasty = are_few and waited > _LATE_AT_TIMES_IN_HASTE * self._usual and self._is_in_haste()
            is_late = is_hasty or waited > max(_LEAST_PATIENCE_SECONDS, _LATE_AT_TIMES * self._usual)
        if is_late:
            self._usual, self.repeats = waited, self.repeats + 1
        return missing if is_late else ()

    def is_stuck(self, party: int, head: object) -> bool:
        """Given the first item that waits in a late chore's queue. It may just be far back in one that moves."""
        before, self._heads[party] = self._heads.get(party), head
        return head in (None, before)


class _Captain:
    def __init__(self, board: Board, plan: Plan, batch: int, check: Callable[[], None]) -> None:
        self._board, self._layout, self._batch, self._check = board, plan.layout, batch, check
        self._notes, self._last_tree = board.notes(batch), plan.trees_of(batch)[-1]
        #: What earlier captains have left.
        self._found = patiently(lambda: dict(self._notes.items()))
        #: The last tree of the group that it is at.
        self._tree = self._last_tree

    def is_reported(self, tree: int) -> bool:
        self._tree = tree
        return self._board.is_reported(tree)

    def is_late(self) -> bool:
        """Whether another has finished its group, and so may have freed what it reads."""
        return self._board.is_reported(self._tree)

    def decide(self, step: int, own: Pass, decide: Callable[[Array], Array]) -> Array:
        steps = [Step(self._batch, COUNT, step, window, self._layout.shares) for window in range(len(own.windows))]
        shelf = self._board.shelf
        if (outcome := self._found.get(steps[0].key("outcome"))) is None:
            totals = [self._total(each, (own.census, window)) for each, window in zip(steps, own.windows)]
            decisions = decide(numpy.concatenate(totals))
            outcome = shelf.put(decisions, apart=decisions.nbytes > _MOST_DECIDED_BYTES)
        else:
            decisions = shelf.get(outcome)
        self._close(steps, outcome)
        return decisions

    def move(self, step: int, outlines: Sequence[Outline]) -> list[list[Moved]]:
        return self._results(Step(self._batch, MOVE, step, 0, self._layout.shares), outlines)

    def grow(self, step: int, packs: Sequence[Pack]) -> list[Parcel]:
        return self._results(Step(self._batch, PACK, step, 0, len(packs)), None, packs)

    def _results(self, step: Step, terms: object, packs: Sequence[Pack] = ()) -> list[Any]:
        if step.key("outcome") not in self._found:
            self._total(step, terms, packs)
        keys = list(map(step.key, range(step.parties)))
        found: dict[str, bytes] = {}
        for first in range(0, len(keys), _ITEMS_OF_A_CALL):
            found |= patiently(self._notes.get_all, keys[first:][:_ITEMS_OF_A_CALL])
        if len(found) < len(keys):
            self._require_lead(step)
            raise LostError("the forest's results are gone from the cluster")
        self._close([step], True)
        return [pickle.loads(found[key]) for key in keys]

    def _total(self, step: Step, terms: object, packs: Sequence[Pack] = ()) -> Array:
        start, totals, is_posted = time.monotonic(), self._board.totals(step), step.key("posted") in self._found

        def total() -> Any:
            nonlocal is_posted
            if not is_posted:
                self._post(step, terms, packs)
                is_posted = True
            if step.kind != PACK:
                self._send_visitors(step.kind)
            try:
                return totals.total(0, limit=_LOOK_EVERY_SECONDS)
            except MusterError as error:
                if error.status is Status.DELETED:
                    return None
                if error.status is not Status.ABORTED:
                    raise
                # The cluster had no room for a chore's sums.
                patiently(self._notes.remove, step.key("posted"))
                is_posted = False
                patiently(totals.delete)
                raise DidNotHappenError(Status.FULL, error.message) from None

        patience = _Patience(step.parties, partial(self._is_in_haste, step))
        while (found := patiently(total)) is None:
            self._check()
            self._require_lead(step)
            missing = patiently(totals.status)["missing"] or range(step.parties)
            if step.kind == MOVE and 2 * len(missing) <= step.parties:
                self._send_help({share % self._layout.places for share in missing})
            late = patience.late_among(missing)
            stuck = [own for own in late if patience.is_stuck(own, patiently(self._queue_of(step, own).peek))]
            self._put(step, stuck, packs, for_anyone=self._layout.holders == 1 or patience.repeats > 1)
        name, seconds = f"{step.kind}-{step.number}", time.monotonic() - start
        logging.getLogger("muster").debug("batch %d: %s took %.3f s", self._batch, name, seconds)
        return numpy.asarray(found)

    def _is_in_haste(self, step: Step) -> bool:
        """Whether few batches are left, and another worker could do the step's chores without a load."""
        has_others = step.kind == PACK or self._layout.holders > 1
        return has_others and 2 * patiently(self._board.finished.count) <= self._layout.moving

    def _post(self, step: Step, terms: object, packs: Sequence[Pack]) -> None:
        patiently(self._notes.set, step.key("terms"), self._board.shelf.put_terms(terms))
        self._put(step, range(step.parties), packs)
        patiently(self._notes.set, step.key("posted"), True)

    def _queue_of(self, step: Step, party: int) -> Queue[Blocking]:
        return self._board.packs if step.kind == PACK else self._board.chores(step.kind, party % self._layout.places)

    def _put(self, step: Step, parties: Iterable[int], packs: Sequence[Pack], for_anyone: bool = False) -> None:
        by_name: dict[str, tuple[Queue[Blocking], list[object]]] = {}
        for party in parties:
            queue = self._board.packs if for_anyone else self._queue_of(step, party)
            item = [*step, party, pickle.dumps(packs[party]) if packs else b""]
            by_name.setdefault(queue.name, (queue, []))[1].append(item)

        def put(name: str) -> None:
            queue, items = by_name[name]
            for first in range(0, len(items), _ITEMS_OF_A_CALL):
                patiently(queue.put_all, items[first:][:_ITEMS_OF_A_CALL])

        map_on_threads("muster-forest", _CALLS_AT_ONCE, put, by_name)

    def _send_visitors(self, kind: str) -> None:
        """To the places that have chores and no worker. There are none while each place's first seat is taken."""
        board, places = self._board, range(self._layout.places)

        def is_deserted(place: int) -> bool:
            return not board.workers_at(place) and patiently(board.chores(kind, place).peek) is not None

        if patiently(board.seats.peek) in places and patiently(board.visits.peek) is None:
            are_deserted = map_on_threads("muster-forest", _CALLS_AT_ONCE, is_deserted, places)
            if deserted := [place for place in places if are_deserted[place]]:
                patiently(board.visits.put_all, deserted)

    def _send_help(self, places: Iterable[int]) -> None:
        """To those of the places that are so far behind that another worker's load pays."""
        board, layout = self._board, self._layout
        for place in places if layout.holders <= _FEW_HOLDERS and layout.shares == layout.places else ():
            is_behind = patiently(board.chores(MOVE, place).size) >= _MOVES_WORTH_A_LOAD * layout.holders
            if is_behind and board.workers_at(place) <= layout.holders and patiently(board.visits.peek) is None:
                patiently(board.visits.put, place)

    def _require_lead(self, step: Step) -> None:
        is_over = self._board.is_reported(self._last_tree)
        if is_over or patiently(self._notes.get, step.key("outcome")) is not None:
            self._clear(step)
            raise _Overtaken

    def _close(self, steps: Sequence[Step], outcome: object) -> None:
        if (key := steps[0].key("outcome")) not in self._found:
            patiently(self._notes.set, key, outcome)
        for step in steps:
            if key not in self._found or step.key("terms") in self._found:
                self._clear(step)
        if key not in self._found:
            self._check()

    def _clear(self, step: Step) -> None:
        """In this order, so that a late chore sees that it has to clear up after itself."""
        patiently(self._notes.remove, step.key("terms"))
        patiently(self._board.totals(step).delete)
