"""How a worker follows a stage over a table's bundles, which are costly to read again.

It does the bundles that it holds without claiming them, and whoever completes a group of results merges that at once.
So nobody waits for the driver, or for any task but those that its own needs. Only if the stage then lasts for longer
than a bundle takes to read do workers go through its sets, level by level, and make whatever results are lacking.
Any attempt's result is as good as another's, and the first one counts. See journal/forest-front.md.
"""

from __future__ import annotations

import math
import time
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Any

from .._errors import DidNotHappenError, Status
from .._run.board import patiently
from .._tasks import Task
from .shifts import OCCASION, Order, Shift, Terms

#: The reason with which the driver aborts a stage's sets once it has the results.
OVER = "the stage has all its results"
#: Merges leave the driver a few results. With fewer, the last merges would only add a hop for the same bytes.
_MOST_MERGED_AT_ONCE, _MOST_FOR_THE_DRIVER, _MOST_UNMERGED = 6, 8, 16
_LEAST_PATIENCE_SECONDS = 0.5
#: Of a worker that has read no bundle.
_USUAL_PATIENCE_SECONDS = 2.0
_CHECK_EVERY_SECONDS = 0.25


class _Needless(Exception):
    """Another worker has made the result."""


class _Dismissed(Exception):
    pass


def results_after_merging(tasks: int) -> int:
    return _widths_over(tasks)[-1]


def _widths_over(tasks: int) -> list[int]:
    """How many results there are at first, and after each round of merges."""
    widths, group = [tasks], _group_for(tasks)
    while tasks > _MOST_UNMERGED and widths[-1] > _MOST_FOR_THE_DRIVER:
        widths.append(math.ceil(widths[-1] / group))
    return widths


def _group_for(tasks: int) -> int:
    """The fewest results that each merge must take, if the rounds are as few as can be."""
    rounds = next(each for each in count(1) if _MOST_FOR_THE_DRIVER * _MOST_MERGED_AT_ONCE**each >= tasks)
    return next(group for group in count(2) if _MOST_FOR_THE_DRIVER * group**rounds >= tasks)


def levels_of(order: Order) -> list[Order]:
    """The bundles' own tasks, and then each round of merges. The last has the driver's results."""
    widths = _widths_over(order.bundles)[:-1] if order.results < order.bundles else []
    return [*(order._replace(name=f"{order.name}/level-of-{width}", results=width) for width in widths), order]


def do_as_holder(shift: Shift, order: Order) -> bool:
    holder = _Holder(shift, order)
    try:
        with shift.repeating_late_requests():
            return holder.follow()
    except _Dismissed:
        return False
    except DidNotHappenError as error:
        if error.status is not Status.ABORTED or OVER not in error.message:
            raise
        return not shift.clock.is_up
    finally:
        shift.desk.check = bool
        if holder.has_begun and not shift.is_wanted():
            shift.clear_if_ended()


class _Holder:
    def __init__(self, shift: Shift, order: Order) -> None:
        self._shift, self._order, self._levels, self._terms = shift, order, levels_of(order), Terms(shift, order)
        self._group, self._checked_at, self.has_begun = _group_for(order.bundles), 0.0, False

    def follow(self) -> bool:
        shift, order, clock = self._shift, self._order, self._shift.clock
        held, shift.bundles = shift.bundles, []
        if order.has_holders:
            for bundle in sorted(held, reverse=True):  # A set hands out the lowest first.
                if clock.is_up:
                    return False
                with clock.timing():
                    self._make(0, bundle)
            if order.then is not None and not clock.is_up:
                order.then()
        for level, own in enumerate(self._levels):
            tasks = own.set_of(shift.client, shift.summons.place)
            if (level or order.has_holders) and not clock.is_up:
                patiently(partial(tasks.wait, limit=self._patience()))
            if clock.is_up or not shift.is_wanted():
                return False
            patiently(self._go_through, level)
            if not patiently(partial(tasks.wait, limit=0)):
                return False
        return not clock.is_up

    def _patience(self) -> float:
        """Waiting for as long as a reading takes costs at most twice what the best choice would have."""
        seconds = max(_LEAST_PATIENCE_SECONDS, self._shift.reading_seconds or _USUAL_PATIENCE_SECONDS)
        return min(seconds, (self._shift.clock.limit() or math.inf) / 8)

    def _go_through(self, level: int) -> None:
        def do(task: Task) -> None:
            try:
                self._make(level, task.index)
            except _Dismissed:
                task.hand_back()

        shift = self._shift
        self._levels[level].set_of(shift.client, shift.summons.place, shift.clock.limit()).run(shift.clock.timed(do))

    def _make(self, level: int, task: int) -> None:
        """That result, unless it is there, and then each merge that it completes."""
        shift, key = self._shift, self._levels[level].key_of(task)
        self._checked_at, shift.desk.check = -math.inf, partial(self._check, key)
        with suppress(_Needless):
            self._check(key)
            self.has_begun = True
            if level:
                self._merge(level, task, self._inputs_of(level, task))
                return
            start, stage = time.monotonic(), self._terms.stage
            result = stage.body(shift.desk, stage.terms, self._terms.item(task))
            if not self._order.has_holders:
                shift.reading_seconds = max(shift.reading_seconds, time.monotonic() - start)
            if self._publish(0, task, result):
                shift.bundles.append(task)
                self._merge_above(0, task, result)

    def _merge_above(self, level: int, task: int, result: object) -> None:
        """Each looks after it has published, so the last of a group finds all. Others may too, so one is chosen."""
        if level + 1 < len(self._levels):
            group, place = divmod(task, self._group)
            inputs, choice = self._inputs_of(level + 1, group), f"{self._order.name}/merger-{level}-{group}"
            if None not in inputs and patiently(self._shift.map.put_if_absent, choice, task) in (None, task):
                self._merge(level + 1, group, inputs, {place: result})

    def _merge(self, level: int, task: int, inputs: list[Any], at_hand: dict[int, object] | None = None) -> None:
        own, merge = at_hand or {}, self._terms.stage.merge
        assert merge is not None
        fetched = self._shift.desk.shelf.get_all([each for place, each in enumerate(inputs) if place not in own])
        result = merge(own[place] if place in own else next(fetched) for place in range(len(inputs)))
        if self._publish(level, task, result):
            self._merge_above(level, task, result)

    def _inputs_of(self, level: int, task: int) -> list[Any]:
        below = self._levels[level - 1]
        keys = list(map(below.key_of, range(below.results)[task * self._group :][: self._group]))
        return list(map(patiently(self._shift.map.get_all, keys).get, keys))

    def _publish(self, level: int, task: int, result: object) -> bool:
        """Says whether it was first."""
        parcel = self._shift.desk.shelf.put(result)
        return patiently(self._shift.map.put_if_absent, self._levels[level].key_of(task), parcel) in (None, parcel)

    def _check(self, key: str) -> None:
        if time.monotonic() >= self._checked_at + _CHECK_EVERY_SECONDS:
            found, self._checked_at = patiently(self._shift.map.get_all, [OCCASION, key]), time.monotonic()
            if found.get(OCCASION) != self._shift.summons.occasion:
                raise _Dismissed
            if key in found:
                raise _Needless
