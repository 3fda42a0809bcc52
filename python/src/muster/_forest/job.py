"""The driver's side of a fit on a run's workers. A later driver finds the job by its key, and carries on."""

from __future__ import annotations

import itertools
import math
import pickle
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor, Future
from contextlib import suppress
from functools import partial
from typing import Any

import joblib

from .._client import Client
from .._errors import DidNotHappenError, MusterError, Status
from .._release import RELEASE
from .._run.board import last_of_generation, patiently, quota_of, usage_of
from .._run.run import Run
from .._run.threads import map_on_threads
from .crew import Crew, has_no_answer
from .rows import THREADS
from .shelf import LostError, Parcel, Place, SharedShelf, new_folder
from .shifts import OCCASION, Order, Summons, work
from .staff import Staff, Stage

_LOOK_EVERY_SECONDS = 0.1
_RESULTS_AT_ONCE = 256
#: The key in a job's map of its place and size.
_RECORD = "record"
#: A smaller table is not worth asking about.
_SURELY_FITTING_BYTES = 1 << 20

#: The keys of this process's jobs that are under way, with their runs' tokens.
_under_way: set[tuple[str, str]] = set()
_claiming = threading.Lock()


class Job(Staff):
    """Use it in a `with` block. It has a map with each stage's terms and results, and a shelf for the large ones."""

    shelf: SharedShelf

    def __init__(self, run: Run, description: object) -> None:
        self._run, self._client, self.memory = run, run.client, run.worker_memory
        self._digest = joblib.hash((RELEASE, description), "sha1")
        self._summons: Summons | None = None
        self._orders = self._results = 0
        #: By seat: its call, and how many results had come by then.
        self._calls: dict[int, tuple[Future[None], int]] = {}
        self._unfinished: Order | None = None

    def __enter__(self) -> Job:
        self._run.executor._require_open()
        with _claiming:  # Equal fits that run side by side are told apart, as the next driver will tell them.
            claims = ((self._run.namespace.token, f"forest/{self._digest}-{number}") for number in itertools.count())
            self._claim = next(claim for claim in claims if claim not in _under_way)
            _under_way.add(self._claim)
        try:
            self._is_inherited = self._inherit()
            if not self._is_inherited:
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
        may_pass = self._is_inherited or isinstance(error, (OSError, BrokenExecutor, MusterError))
        try:
            if refusal is not None:
                if self.place.is_temporary and "cancelled" in str(refusal):
                    self.shelf.clear()
                if isinstance(error, (MusterError, LostError)):  # As its futures would have said.
                    raise refusal from error
            elif error is None or isinstance(error, LostError) or not may_pass:
                self._end()
            else:
                self._call_off()
        finally:
            _under_way.discard(self._claim)

    def require_room(self, size: int) -> None:
        """Fails at once where the workers would otherwise wait for room that cannot come."""
        if self.place.folder is None and size > _SURELY_FITTING_BYTES and size > (room := _room_of(self._client)):
            raise DidNotHappenError(
                Status.FULL,
                f"the forest needs about {size:,} bytes for its bins and trees, but the cluster has room for "
                f"{room:,.0f}: give the run storage=",
            )

    def parcels(self, stage: Stage) -> Iterator[Parcel]:
        count, read = len(stage.items), 0
        order = Order(stage.name, count, max(count, stage.seats), stage.duplicates, stage.then)
        tasks = order.set_of(self._client, self.place)
        if self._is_inherited and count:
            with suppress(DidNotHappenError):  # It may not have been begun.
                patiently(tasks.reopen)
        if not (self._is_inherited and count and patiently(partial(tasks.wait, limit=0))):
            patiently(self._map.set, stage.name, self.shelf.put(stage))
            self._give(order)
            self._keep_calling(order, order.seats)
            self._unfinished = order
        while read < count:
            if not patiently(partial(tasks.wait, limit=_LOOK_EVERY_SECONDS)):
                self._keep_calling(order, max(count - read, stage.seats))
            while parcels := self._next_results(order, read):
                read, self._results = read + len(parcels), self._results + len(parcels)
                yield from parcels
        self._unfinished = None

    def dismiss(self) -> None:
        summons, calls, self._summons, self._calls = self._summons, self._calls, None, {}
        if summons is not None:
            patiently(self._map.compare_and_set, OCCASION, summons.occasion, "")
            patiently(summons.order(self._client, self._orders).set, False)
            # Workers would be launched for those that have not begun.
            map_on_threads("muster-forest", THREADS, lambda call: call[0].cancel(), calls.values())

    def _inherit(self) -> bool:
        entry = patiently(self._run._board.leftovers.get, self._claim[1])
        record = entry and patiently(self._client.map(entry[2][0]).get, _RECORD)
        if not record:
            return False
        self._use(Place(*record[0]), record[1])
        can_reach = not self.place.is_temporary or Crew(self._run).local_cores > 0
        if can_reach and self.shelf.is_intact():
            return True
        self._end()
        return False

    def _create(self) -> None:
        run, number = self._run, uuid.uuid4().hex[:12]  # A set is done only once, and an equal forest may follow.
        is_temporary = run._folder is None and Crew(run).local_cores > 0
        folder = new_folder() if is_temporary else run._folder and f"{run._folder}-forest-{number}"
        self._use(Place(f"run/forest/{number}", folder, is_temporary), Crew(run).expected_size)
        entry = [last_of_generation(run._driver), folder, [self.place.name, *self.place.maps_of_shelf]]
        patiently(run._board.leftovers.set, self._claim[1], entry)
        self.shelf.prepare()
        patiently(self._map.set, _RECORD, [list(self.place), self.size])

    def _use(self, place: Place, size: int) -> None:
        """The first driver's size stays, since the tasks were cut by it."""
        self.place, self.size = place, size
        self.shelf, self._map = place.shelf(self._client), self._client.map(place.name)

    def _give(self, order: Order) -> None:
        if self._summons is None:
            self._summons, self._orders = Summons(self.place, uuid.uuid4().hex[:12], self.memory), 0
            self._run.executor._require_latest()
            patiently(self._map.set, OCCASION, self._summons.occasion)
        patiently(self._summons.order(self._client, self._orders).set, pickle.dumps(order))
        self._orders += 1

    def _keep_calling(self, order: Order, wanted: int) -> None:
        """Replaces the calls of workers that were short of time."""
        self._run.executor._require_open()
        for seat, (call, results_before) in list(self._calls.items()):
            if call.done():
                error = self._calls.pop(seat)[0].exception()
                # A long call outlives many workers. A task that kills them fails its set.
                has_outlived = isinstance(error, BrokenExecutor) and self._results > results_before
                if error is not None and not has_outlived and not has_no_answer(error):
                    raise error
        most = self._run.workers or order.seats
        free = [seat for seat in range(min(most, order.seats)) if seat not in self._calls]
        lacking = free[: max(0, min(most, wanted) - (min(most, order.seats) - len(free)))]

        def call_for(seat: int) -> None:
            assert self._summons is not None
            self._calls[seat] = self._run.executor.submit(work, self._summons, seat, self._orders - 1), self._results

        map_on_threads("muster-forest", THREADS, call_for, lacking)

    def _next_results(self, order: Order, read: int) -> list[Any]:
        """Up to the first that is lacking."""
        after = order.key_of(read - 1) if read else f"{order.name}:"
        keys = patiently(self._map.keys, after, _RESULTS_AT_ONCE) if read < order.tasks else []
        count = sum(key == order.key_of(task) for task, key in enumerate(keys, read))
        return list(patiently(self._map.page, after, count).entries.values()) if count else []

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
            self.dismiss()
        _under_way.discard(self._claim)

    def _end(self) -> None:
        self._run.executor._require_latest()  # A successor carries on with these objects.
        self.dismiss()
        if self._unfinished is not None:
            patiently(self._unfinished.set_of(self._client, self.place).abort, "the forest has failed")
        patiently(self._map.delete)
        self.shelf.clear()
        patiently(self._run._board.leftovers.remove, self._claim[1])


def _room_of(client: Client) -> float:
    """About how many more bytes the cluster and the namespace's quota take."""
    try:
        room = patiently(client.object("$node", "self").read, "room")
    except DidNotHappenError as error:
        if error.status is not Status.NO_SUCH_METHOD:  # As a node of release 0.6.0 answers.
            raise
        room = math.inf
    return float(room if math.isinf(quota := quota_of(client)) else min(room, quota - usage_of(client)))
