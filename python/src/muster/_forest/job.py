"""The driver's side of a fit on a run's workers. A later driver finds the job by its key, and carries on."""

from __future__ import annotations

import itertools
import logging
import math
import pickle
import threading
import time
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import BrokenExecutor, Future
from contextlib import suppress
from functools import partial
from typing import Any, Callable

import joblib

from .._client import Client
from .._errors import DidNotHappenError, MusterError, Status, without_secrets
from .._handle import Blocking
from .._objects import Map
from .._release import RELEASE
from .._run.board import last_of_generation, patiently, quota_of, usage_of, without_deadline
from .._run.run import Run
from .._run.storage import is_own, mark_of
from .._run.threads import map_on_threads
from .crew import Crew, has_no_answer
from .holders import OVER, do_as_holder, levels_of, results_after_merging
from .losses import Lasting
from .rows import THREADS
from .shelf import LostError, Parcel, Place, SharedShelf, new_folder
from .shifts import (
    FIRST_PATIENCE_SECONDS,
    ITEMS_OF_A_PAGE,
    OCCASION,
    RECORD,
    WRITES_GRACE_SECONDS,
    Order,
    Summons,
    do_tasks,
    work,
)
from .staff import Staff, Stage
from .transfers import Transfers

_LOOK_EVERY_SECONDS, _FIRST_LOOK_SECONDS = 0.1, 0.005
#: The share of a stage's time so far for which its end may go unseen.
_UNSEEN_SHARE = 0.02
_CALLS_AT_ONCE = 16
_RESULTS_AT_ONCE = 256
#: A smaller table is not worth asking about.
_SURELY_FITTING_BYTES = 1 << 20

#: The keys of this process's jobs that are under way, with their runs' tokens.
_under_way: set[tuple[str, str]] = set()
_claiming = threading.Lock()


class Job(Staff):
    """Use it in a `with` block. It has a map with each stage's terms and results, and a shelf for the large ones."""

    shelf: SharedShelf
    map: Map[Blocking]
    _maps: list[str]

    def __init__(self, run: Run, description: object) -> None:
        self._run, self.client, self.memory = run, without_deadline(run.client), run.worker_memory
        self._digest = joblib.hash((RELEASE, description), "sha1")
        self._summons: Summons | None = None
        self._orders = 0
        #: By seat: its call, and the size of the job's map by then, which grows with the work done.
        self._calls: dict[int, tuple[Future[None], int]] = {}
        self._unfinished: Sequence[Order] = ()
        #: How many bundles the last stage over them had, of those that it gave to its workers.
        self._bundles = 0
        #: Is told how many of a stage's results are there, also those behind one that is lacking.
        self.on_results: Callable[[int], object] = bool
        #: Is given each of those once, before its turn.
        self.on_early_result: Callable[[Parcel], object] | None = None
        self._early_keys: set[str] = set()
        #: Each loss of a working file begins another, in which the stages have new names.
        self._round = 0
        self._lasting: Lasting | None = None

    def __enter__(self) -> Job:
        self._run.executor._require_open()
        with _claiming:  # Equal fits that run side by side are told apart, as the next driver will tell them.
            claims = ((self._run.namespace.token, f"forest/{self._digest}-{number}") for number in itertools.count())
            self._claim = next(claim for claim in claims if claim not in _under_way)
            _under_way.add(self._claim)
        try:
            self.is_inherited = self._inherit()
            if not self.is_inherited:
                self._create()
        except BaseException:
            _under_way.discard(self._claim)
            raise
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        """The finished work stays if another try may succeed. The run frees it when it is closed."""
        if error is not None and not isinstance(error, Exception):
            # An interrupt must not wait for a cluster that is away.
            threading.Thread(target=self._call_off, name="muster-forest-interrupt", daemon=True).start()
            return
        refusal = None if error is None else self._refusal()
        may_pass = self.is_inherited or isinstance(error, (OSError, BrokenExecutor, MusterError))
        try:
            if refusal is not None:
                if self.place.is_temporary and "cancelled" in str(refusal):
                    self.shelf.clear()
                if isinstance(error, (MusterError, LostError)):  # As its futures would have said.
                    raise refusal from error
            elif isinstance(error, LostError) and Lasting.are_in(self.map) and self._can_carry_on():
                self._run.executor._require_latest()
                self._dismiss()
                self._begin_round(self._round + 1)
            elif error is None or isinstance(error, LostError) or not may_pass:
                self._end()
            else:
                self._call_off()
        finally:
            _under_way.discard(self._claim)

    def require_room(self, size: int) -> None:
        """Fails at once where the workers would otherwise wait for room that cannot come."""
        if self.place.folder is not None or size <= _SURELY_FITTING_BYTES:
            return
        # What an earlier driver has stored is a part of that size.
        if size > (room := _room_of(self.client) + (usage_of(self.client) if self.is_inherited else 0)):
            raise DidNotHappenError(
                Status.FULL,
                f"the forest needs about {size:,} bytes for its bins and trees, but the cluster has room for "
                f"{room:,.0f}: give the run storage=",
            )

    def own_maps(self, names: Sequence[str], key: str | None = None) -> None:
        """They go when the job does."""
        self._maps = list(dict.fromkeys([*self._maps, *names]))
        entry = [last_of_generation(self._run._driver), self.place.folder, self._maps]
        patiently(self._run._board.leftovers.set, key or self._claim[1], entry)

    def shelve(self, terms: object) -> Parcel:
        return self._transfers.put_terms(terms)

    def parcels(self, stage: Stage) -> Iterator[Parcel]:
        stage = stage._replace(name=self.named(stage.name))
        return self._of_holders(stage) if stage.is_over_bundles else self._of_tasks(stage)

    def named(self, stage: str) -> str:
        return f"{stage}~{self._round}" if self._round else stage

    def lasting(self, key: str, count: int, make: Callable[[Sequence[int]], Iterator[Parcel]]) -> Iterator[Parcel]:
        self._lasting = lasting = Lasting(self.map, self.shelf, self._round, key, count)
        yield from lasting.together_with(make(lasting.lacking) if lasting.lacking else iter(()))
        self._lasting = None

    def _of_holders(self, stage: Stage) -> Iterator[Parcel]:
        count, has_holders = len(stage.items), len(stage.items) == self._bundles
        results, seats = results_after_merging(count) if stage.merge else count, max(count, stage.seats)
        # A holder's own attempt is outside the set, so a task there is its duplicate.
        order = Order(stage.name, results, seats, do_as_holder, not has_holders, stage.then, count, has_holders)
        if not (self.is_inherited and self._has_all_results(order)):
            self._bundles = count
            self._begin(order, stage, levels_of(order))
        start = called_at = time.monotonic()

        def look(read: int) -> None:
            nonlocal called_at
            time.sleep(min(_LOOK_EVERY_SECONDS, _FIRST_LOOK_SECONDS + _UNSEEN_SHARE * (time.monotonic() - start)))
            if self._unfinished and time.monotonic() >= called_at + _LOOK_EVERY_SECONDS:
                self._keep_calling(order, max(count - read, stage.seats))
                called_at = time.monotonic()

        yield from self._results_of(order, look)
        self._abort_unfinished(OVER)

    def _has_all_results(self, order: Order) -> bool:
        read = 0
        while parcels := self._next_results(order, read):
            read += len(parcels)
        return read == order.results

    def _of_tasks(self, stage: Stage) -> Iterator[Parcel]:
        count = len(stage.items)
        order = Order(stage.name, count, max(count, stage.seats), do_tasks, stage.duplicates, stage.then)
        if not count:
            self._give(order, None)
            return
        tasks = order.set_of(self.client, self.place)
        if not (self.is_inherited and self._has_all_results(order)):
            self._begin(order, stage, [order])

        def look(read: int) -> None:
            if not patiently(partial(tasks.wait, limit=_LOOK_EVERY_SECONDS)):
                self._keep_calling(order, max(count - read, stage.seats))

        yield from self._results_of(order, look)
        self._unfinished = ()

    def _begin(self, order: Order, stage: Stage, sets: Sequence[Order]) -> None:
        def post(page: int) -> None:
            items = stage.items[page * ITEMS_OF_A_PAGE : (page + 1) * ITEMS_OF_A_PAGE]
            patiently(self.map.set, order.key_of_page(page), self.shelve(items))

        for own in sets if self.is_inherited else ():
            with suppress(DidNotHappenError):  # It may not have been begun.
                patiently(own.set_of(self.client, self.place).reopen)
        map_on_threads("muster-forest", _CALLS_AT_ONCE, post, range(math.ceil(len(stage.items) / ITEMS_OF_A_PAGE)))
        self._give(order, stage._replace(items=(), meanwhile=None))
        self._unfinished = sets
        if stage.meanwhile is not None:
            stage.meanwhile()

    def _abort_unfinished(self, reason: str) -> None:
        sets, self._unfinished = self._unfinished, ()
        for own in sets:
            patiently(own.set_of(self.client, self.place).abort, reason)

    def led(self, order: Order, terms: object, wanted: Callable[[], int]) -> Iterator[Parcel]:
        """The results of workers that share out the work in their own way. `wanted` says how many it can still use."""

        def look(_read: int) -> None:
            time.sleep(_LOOK_EVERY_SECONDS)
            self._keep_calling(order, wanted())

        self._give(order, terms)
        return self._results_of(order, look)

    def _results_of(self, order: Order, look: Callable[[int], None]) -> Iterator[Parcel]:
        read = 0
        while read < order.results:
            look(read)
            while parcels := self._next_results(order, read):
                read += len(parcels)
                yield from parcels

    def _dismiss(self) -> None:
        summons, calls, self._summons, self._calls = self._summons, self._calls, None, {}
        if summons is not None:
            patiently(self.map.compare_and_set, OCCASION, summons.occasion, "")
            patiently(summons.order(self.client, self._orders).set, False)
            # Workers would be launched for those that have not begun, and calls begin in their order.
            latest = [call for call, _ in reversed(calls.values()) if not call.done()]
            for first in range(0, len(latest), _CALLS_AT_ONCE):
                some = latest[first:][:_CALLS_AT_ONCE]
                if not any(map_on_threads("muster-forest", _CALLS_AT_ONCE, lambda call: call.cancel(), some)):
                    break

    def _inherit(self) -> bool:
        entry = patiently(self._run._board.leftovers.get, self._claim[1])
        record = entry and patiently(self.client.map(entry[2][0]).get, RECORD)
        if not record:
            return False
        if (place := Place(*record[0])).folder and not is_own(place.folder, self.client):
            self._delete_maps(entry[2])  # The run is a restored copy, and the original may still be at work there.
            return False
        self._use(place, record[1], entry[2])
        self._round = record[2]
        if self._run._folder is None:
            may_use = not place.is_temporary or Crew(self._run).local_cores > 0
        else:  # It may have been given because the earlier place was full, or out of reach.
            may_use = (place.folder or "").startswith(f"{self._run._folder}-")
        if may_use and self.shelf.is_intact():
            if record[3] != self.memory:  # The work is cut otherwise, so only the finished trees can stay.
                self._begin_round(self._round + 1)
            return True
        if may_use and not place.is_temporary and Lasting.are_in(self.map):
            self._begin_round(self._round + 1)
            return True
        self._end()
        return False

    def _can_carry_on(self) -> bool:
        """After a loss. A temporary folder that is gone has taken everything along."""
        return not self.place.is_temporary or self.shelf.is_intact()

    def _create(self) -> None:
        run, number = self._run, uuid.uuid4().hex[:12]  # A set is done only once, and an equal forest may follow.
        is_temporary = run._folder is None and Crew(run).local_cores > 0
        folder = new_folder(mark_of(self.client)) if is_temporary else run._folder and f"{run._folder}-forest-{number}"
        self._use(place := Place(f"run/forest/{number}", folder, is_temporary), Crew(run).expected_size, [place.name])
        self.own_maps(place.maps_of_shelf)
        self._begin_round(0)

    def _begin_round(self, number: int) -> None:
        self._round = number
        self.shelf.prepare()
        patiently(self.map.set, RECORD, [list(self.place), self.size, number, self.memory])

    def _use(self, place: Place, size: int, maps: list[str]) -> None:
        """The first driver's size stays, since the tasks were cut by it."""
        self.place, self.size, self._maps = place, size, maps
        self.shelf, self.map = place.shelf(self.client), self.client.map(place.name)
        self._transfers = Transfers(self.shelf, FIRST_PATIENCE_SECONDS)

    def _give(self, order: Order, terms: object) -> None:
        if self._lasting is not None:
            self._lasting.note(order)
        patiently(self.map.set, order.name, self.shelve(terms))
        if self._summons is None:
            self._summons, self._orders = Summons(self.place, uuid.uuid4().hex[:12], self.memory, self._run._driver), 0
            self._run.executor._require_latest()
            patiently(self.map.set, OCCASION, self._summons.occasion)
        patiently(self._summons.order(self.client, self._orders).set, pickle.dumps(order))
        self._orders += 1
        self._keep_calling(order, order.seats)

    def _keep_calling(self, order: Order, wanted: int) -> None:
        """Replaces the calls of workers that were short of time."""
        self._run.executor._require_open()
        for seat, (call, size_before) in list(self._calls.items()):
            if call.done():
                error = self._calls.pop(seat)[0].exception()
                # A long call outlives many workers. A task that kills them fails its set.
                has_outlived = isinstance(error, BrokenExecutor) and patiently(self.map.size) > size_before
                if error is not None and not has_outlived and not has_no_answer(error):
                    raise error
        most = self._run.workers or order.seats
        free = [seat for seat in range(min(most, order.seats)) if seat not in self._calls]
        lacking = free[: max(0, min(most, wanted) - (min(most, order.seats) - len(free)))]
        size = patiently(self.map.size) if lacking else 0
        for seat in lacking:
            assert self._summons is not None
            self._calls[seat] = self._run.executor.submit(work, self._summons, seat, self._orders - 1), size

    def _next_results(self, order: Order, read: int) -> list[Any]:
        """Up to the first that is lacking."""
        after = order.key_of(read - 1) if read else f"{order.name}:"
        keys = patiently(self.map.keys, after, _RESULTS_AT_ONCE) if read < order.results else []
        keys = [key for key in keys if key.startswith(f"{order.name}:")]
        self.on_results(read + len(keys) + (len(self._lasting.kept) if self._lasting else 0))
        count = sum(key == order.key_of(task) for task, key in enumerate(keys, read))
        if self.on_early_result and not count and (early := [key for key in keys if key not in self._early_keys]):
            self._early_keys.update(early)
            for parcel in patiently(self.map.get_all, early).values():
                self.on_early_result(parcel)
        return list(patiently(self.map.page, after, count).entries.values()) if count else []

    def _refusal(self) -> BaseException | None:
        """Why the run takes no more calls, if so."""
        try:
            self._run.executor._require_open()
        except Exception as refusal:
            return refusal
        return None

    def _call_off(self) -> None:
        """Frees the workers, which would otherwise grow the whole forest."""
        with suppress(MusterError):  # The run is over.
            self._dismiss()
        _under_way.discard(self._claim)

    def _end(self) -> None:
        self._run.executor._require_latest()  # A successor carries on with these objects.
        self._dismiss()
        self._abort_unfinished("the forest has failed")
        self._delete_maps(self._maps)
        self._transfers.close(WRITES_GRACE_SECONDS)
        try:
            self.shelf.clear()
        except Exception as error:  # The forest, or the reason why there is none, matters more.
            warning = f"The forest's working files stay until the run is closed: {error!r}"
            logging.getLogger("muster").warning("%s", without_secrets(warning))
            # Under another key, since an equal fit would replace the entry.
            self.own_maps([], key=self.place.name)
        patiently(self._run._board.leftovers.remove, self._claim[1])

    def _delete_maps(self, names: Sequence[str]) -> None:
        patiently(self.client.map(names[0]).delete)  # First, so that late workers clear up after themselves.
        map_on_threads("muster-forest", THREADS, lambda name: patiently(self.client.map(name).delete), names[1:])


def _room_of(client: Client) -> float:
    """About how many more bytes the cluster and the namespace's quota take."""
    room = patiently(client.object("$node", "self").read, "room")
    return float(room if math.isinf(quota := quota_of(client)) else min(room, quota - usage_of(client)))
