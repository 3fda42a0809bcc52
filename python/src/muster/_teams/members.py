"""A worker as a member of one team after another. The members meet only in the store."""

from __future__ import annotations

import pickle
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from typing import Any, Callable, TypeVar

import numpy

from .._errors import MusterError
from .._forest.binning import Binned
from .._forest.loops.layout import Array
from .._forest.shelf import LostError, Parcel
from .._forest.shifts import Order, Shift
from .._run.board import patiently
from .._tasks import Task
from .names import RESUME, Names
from .plan import SHARES_HELD, Plan
from .program import go_through

T = TypeVar("T")

#: Longer decisions wait on the shelf, since they are kept to the end.
_MOST_DECIDED_BYTES = 4 << 10
#: The key in a team's map of how many rounds it had done when it last reported trees.
_REPORTED = "reported"
_ENTRIES_AT_ONCE = 256


class _Left(Exception):
    """The worker is short of time, or no longer wanted."""


def take_part(shift: Shift, order: Order) -> bool:
    """It joins the first team that lacks a member, so a throttled fleet fills a few teams. Says whether to stay."""
    plan: Plan = shift.terms_of(order)
    names = Names(shift.summons.place, order.name)
    own_seat = f"{order.name}/seat/{shift.summons.occasion}/{shift.seat}"

    def places(team: int) -> Any:
        return shift.client.semaphore(f"{names.team(team)}/places/{shift.summons.occasion}")

    def give_back(team: int, lease: int) -> None:
        with suppress(MusterError):  # It has lapsed, or will.
            places(team).release(lease)

    def join() -> tuple[int, int] | None:
        for team in sorted(set(range(plan.layout.teams)) - names.finished(shift.map, plan.layout.teams)):
            patiently(places(team).init, plan.layout.shares)
            if (lease := patiently(places(team).try_acquire)) is not None:
                return team, lease
        return None

    shift.desk.clear()
    if dead := patiently(shift.map.get, own_seat):  # This call's last worker.
        give_back(*dead)
    while joined := join():
        try:
            patiently(shift.map.set, own_seat, list(joined))
            for _ in go_through(_InStore(shift, order, plan, names.team(joined[0])), shift.desk, plan, joined[0]):
                pass
            patiently(shift.map.set, names.ending_of(joined[0]), True)
        except _Left:
            return False
        finally:
            give_back(*joined)
            shift.clear_if_ended(names.team(joined[0]))
    return len(names.finished(shift.map, plan.layout.teams)) == plan.layout.teams


class _InStore:
    """A team's map has the totals of the round under way, the decisions of past ones, and the tasks' results."""

    def __init__(self, shift: Shift, order: Order, plan: Plan, name: str) -> None:
        self._shift, self._order, self._plan, self._clock = shift, order, plan, shift.clock
        self._team = shift.client.team(name, plan.layout.shares, room=SHARES_HELD)
        self._map = shift.client.map(name)
        self._round = 0
        #: What was done before it came, which it passes without a call: how many rounds, and their decisions by key.
        self._past_rounds = 0
        self._past: dict[str, Parcel] = {}
        #: Whether it did the first share's task in the last round, and so writes down what all have decided.
        self._is_scribe = False
        self._has_done_task = False

    def batches(self, count: int) -> Iterator[int]:
        first, self._round = patiently(self._map.get, RESUME) or (0, 0)
        self._past = dict(self._entries("decided/", f"{self._round:09}"))
        rounds = (int(key.partition("/")[2]) for key in self._past)
        self._past_rounds = max([patiently(self._map.get, _REPORTED) or 0, *rounds])
        for batch in range(first, count):
            if self._is_scribe:
                patiently(self._map.set, RESUME, [batch, self._round])
            yield batch

    def decide(
        self, windows: Sequence[slice], count: Callable[[Binned], Array], decide: Callable[[Array], Array]
    ) -> Array:
        def add(key: str, window: slice, task: Task) -> None:
            task.map(self._map.name).merge(key, count(self._share_of(task))[window])

        keys = [f"totals/{self._round + number}" for number in range(len(windows))]
        shelf, decided = self._shift.desk.shelf, f"decided/{self._round + len(windows):09}"
        if decided in self._past:
            self._round += len(windows)
            totals: list[Any] = [None]
        else:
            totals = [self._run(partial(add, key, window), key) for key, window in zip(keys, windows)]
        if any(own is None for own in totals):
            if (parcel := self._past.get(decided) or patiently(self._map.get, decided)) is None:
                raise LostError("the forest's decisions are gone from the cluster")
            decisions: Array = shelf.get(parcel)
            return decisions
        decisions = decide(numpy.concatenate(totals))
        if self._is_scribe or not self._has_done_task:  # A newcomer makes up for a scribe that has left.
            patiently(self._map.set, decided, shelf.put(decisions, apart=decisions.nbytes > _MOST_DECIDED_BYTES))
            for key in keys:
                patiently(self._map.remove, key)
        return decisions

    def each(self, body: Callable[[int, Callable[[], Binned]], T]) -> Callable[[], list[T]]:
        prefix = f"results/{self._round}/"

        def do(task: Task) -> None:
            result = body(task.index, partial(self._share_of, task))
            task.map(self._map.name).set(f"{prefix}{task.index:04}", pickle.dumps(result))

        @cache
        def results() -> list[T]:
            found = [pickle.loads(value) for _, value in self._entries(prefix)]
            if len(found) < self._plan.layout.shares:
                raise LostError("the forest's results are gone from the cluster")
            return found

        self._run(do)
        return results

    def report(self, body: Callable[[int], dict[int, Parcel]]) -> None:
        def do(task: Task) -> None:
            for number, tree in body(task.index).items():
                task.map(self._shift.map.name).set(self._order.key_of(number), tree)

        self._run(do)
        if self._is_scribe:
            patiently(self._map.set, _REPORTED, self._round)

    def _entries(self, prefix: str, after: str = "") -> Iterator[tuple[str, Any]]:
        following: str | None = prefix + after
        while following is not None and following.startswith(prefix):
            # A page of values could reach into the totals, which are large.
            keys = patiently(self._map.keys, following, _ENTRIES_AT_ONCE)
            count = sum(key.startswith(prefix) for key in keys)
            page = patiently(self._map.page, following, count).entries if count else {}
            yield from ((key, value) for key, value in page.items() if key.startswith(prefix))
            following = max(page) if page and (len(page) < count or count == _ENTRIES_AT_ONCE) else None

    def _share_of(self, task: Task) -> Binned:
        return self._team.part(task, partial(self._plan.load, self._shift.desk.shelf))

    def _run(self, body: Callable[[Task], None], key: str | None = None) -> Any:
        """The next round. It gives the key's value, unless that has been removed."""

        def do(task: Task) -> None:
            self._is_scribe, self._has_done_task = self._is_scribe or task.index == 0, True
            try:
                body(task)
            except LostError:
                if not patiently(partial(self._team.level(number).wait, limit=0)):
                    raise  # Otherwise it is so late that the others have freed its rows, and it cannot count.

        def run() -> Any:
            level = self._team.level(number, limit=self._clock.limit() if self._shift.is_wanted() else 0)
            timed = self._clock.timed(do)
            return level.run(timed) if key is None else level.run(timed, then_get=(self._map.name, key))

        number, self._round, self._is_scribe = self._round, self._round + 1, False
        if number < self._past_rounds and key is None:
            return None
        value = patiently(run)
        if self._team.has_left or self._clock.is_up:
            raise _Left
        return value
