"""A fit is a series of stages. A stage is one function with one task for each of some items."""

from __future__ import annotations

import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import wait
from typing import Any, Callable, NamedTuple, TypeVar

from .._run.threads import on_threads
from .shelf import Parcel, Shelf

T = TypeVar("T")

#: What a process without a run is taken to have.
USUAL_MEMORY = 2 << 30
_LOOK_EVERY_SECONDS = 0.1
_MERGED_AT_ONCE = 16


class Desk:
    """What a worker keeps from task to task, so that it need not load that again."""

    def __init__(self, shelf: Shelf, memory: int) -> None:
        self.shelf, self.memory = shelf, memory
        self._held: dict[object, tuple[Any, int]] = {}
        self._changing = threading.Lock()
        #: A long task calls it between its steps. It raises if the task's result is no longer needed.
        self.check: Callable[[], object] = bool

    def hold(self, key: object, value: object, size: int) -> None:
        """If there is room. The first values stay, since going round too many would otherwise find none."""
        with self._changing:
            if size + sum(size for _, size in self._held.values()) <= self.memory // 2:
                self._held[key] = value, size

    def held(self, key: object) -> Any:
        return self._held.get(key, (None, 0))[0]

    def fetched(self, parcel: Parcel) -> Any:
        """For terms that several stages share. They stay whatever their size, as a stage's own do."""
        if (value := self.held(parcel)) is None:
            with self._changing:
                self._held[parcel] = (value := self.shelf.get_terms(parcel)), 0
        return value

    def drop(self, key: object) -> None:
        with self._changing:
            self._held.pop(key, None)

    def clear(self) -> None:
        with self._changing:
            self._held.clear()

    def only(self, key: object, load: Callable[[], T]) -> T:
        """For a value that may need all the room."""
        with self._changing:
            if key not in self._held:
                self._held.clear()
                self._held[key] = load(), self.memory
            value: T = self._held[key][0]
        return value


class Stage(NamedTuple):
    #: It must pin all that decides the results, beyond the job's own key: a later driver gets those that are done.
    name: str
    #: Called with a desk, the terms and one item.
    body: Callable[[Desk, Any, Any], Any]
    terms: Any
    items: Sequence[Any]
    #: How many workers to keep for it, if later stages need more than it has tasks.
    seats: int = 0
    #: Whether an idle worker may begin a late task again.
    duplicates: bool = False
    #: What each worker does afterwards, while the driver prepares the next stage.
    then: Callable[[], object] | None = None
    #: What the driver does while it would wait for a run's workers.
    meanwhile: Callable[[], object] | None = None
    #: Whether the items are a table's bundles. Each then stays with the worker that has read it, unless that is late.
    is_over_bundles: bool = False
    #: With it, workers merge neighbouring bundles' results until only a few are left. It must be associative.
    merge: Callable[[Iterator[Any]], Any] | None = None

    @staticmethod
    def over_bundles(
        name: str, body: Callable[[Desk, Any, Any], Any], terms: Any, bundles: Sequence[Any], seats: int, **others: Any
    ) -> Stage:
        return Stage(name, body, terms, bundles, seats, is_over_bundles=True, **others)


class Staff:
    """Who does a fit's stages."""

    shelf: Shelf
    #: How many tasks may run at once, or a guess.
    size: int
    #: Of each worker.
    memory: int

    def shelve(self, terms: object) -> Parcel:
        """For what all tasks wait for."""
        return self.shelf.put_terms(terms)

    def parcels(self, stage: Stage) -> Iterator[Parcel]:
        """The tasks' results in their order, as they come. They stay on the shelf."""
        raise NotImplementedError

    def lasting(self, key: str, count: int, make: Callable[[Sequence[int]], Iterator[Parcel]]) -> Iterator[Parcel]:
        """So many results, which no loss of other files undoes. `make` gives those with the numbers that it gets."""
        return make(range(count))

    def results(self, stage: Stage) -> Iterator[Any]:
        return self.shelf.get_all(list(self.parcels(stage)))

    def merged(self, stage: Stage, merge: Callable[[Iterator[T]], T]) -> T:
        """Of a stage over bundles."""
        return merge(self.results(stage._replace(merge=merge)))


class Here(Staff):
    """This process's threads, for work that releases the interpreter's lock."""

    def __init__(
        self, threads: int, shelf: Shelf | None = None, memory: int = USUAL_MEMORY, check: Callable[[], object] = bool
    ) -> None:
        """`check` raises once the work is no longer wanted."""
        self.size, self.memory, self._check = threads, memory, check
        self.desk = Desk(shelf or Shelf(), memory)

    @property
    def shelf(self) -> Shelf:  # type: ignore[override]
        return self.desk.shelf

    def merged(self, stage: Stage, merge: Callable[[Iterator[T]], T]) -> T:
        while len(stage.items) > _MERGED_AT_ONCE:
            parcels = list(self.parcels(stage))
            groups = [parcels[first:][:_MERGED_AT_ONCE] for first in range(0, len(parcels), _MERGED_AT_ONCE)]
            stage = Stage("", lambda desk, _terms, group: merge(desk.shelf.get_all(group)), None, groups)
        return merge(self.results(stage))

    def parcels(self, stage: Stage) -> Iterator[Parcel]:
        def do(item: object) -> Parcel:
            return self.shelf.put(stage.body(self.desk, stage.terms, item))

        self._check()
        with on_threads("muster-forest", self.size, do, stage.items) as futures:
            for future in futures:
                while not wait([future], _LOOK_EVERY_SECONDS).done:
                    self._check()
                self._check()
                yield future.result()
