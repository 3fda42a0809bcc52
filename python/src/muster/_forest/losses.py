"""What a job does when one of its working files is lost: it begins another round, with the results that it has."""

from __future__ import annotations

import logging
from collections.abc import Iterator, Sequence
from typing import Any, Callable, TypeVar

from .._errors import without_secrets
from .._handle import Blocking
from .._objects import Map
from .._run.board import patiently
from .._run.threads import map_on_threads
from .shelf import LostError, Parcel, SharedShelf
from .shifts import Order, key_of

T = TypeVar("T")

#: In a row, with nothing gained. Its workers then more likely see another storage.
MOST_LOSSES = 3
_KEY = "lasting"
_KEYS_OF_A_CALL, _CHECKS_AT_ONCE = 256, 4


def despite_losses(work: Callable[[], T], progress: Callable[[], int] = int) -> T:
    losses, best = 0, 0
    while True:
        try:
            return work()
        except LostError as error:
            losses, best = 1 if progress() > best else losses + 1, max(best, progress())
            if losses == MOST_LOSSES:
                raise
            warn_of(error)


def warn_of(error: LostError) -> None:
    logging.getLogger("muster").warning("Making again what has been lost: %s", without_secrets(str(error)))


class Lasting:
    """Results that outlast the round that made them, as trees do. The job's map lists the orders that had any."""

    def __init__(self, jobs_map: Map[Blocking], shelf: SharedShelf, round: int, key: str, count: int) -> None:
        """The key must pin all that decides them."""
        self._map, self._shelf, self._round, self._key = jobs_map, shelf, round, key
        #: Each has a key, a round, an order's name, and the numbers of its results, or None for all.
        self._orders: list[list[Any]] = patiently(jobs_map.get, _KEY) or []
        own = [order[1:] for order in self._orders if order[0] == key]
        found: dict[int, Parcel] = {}
        for _, name, numbers in (order for order in own if order[0] < round):
            found.update(self._results_of(name, range(count) if numbers is None else numbers))
        # A round's first driver has chosen, and its workers' results have those numbers.
        chosen = [range(count) if numbers is None else numbers for each, _, numbers in own if each == round]
        are_sound = () if chosen else map_on_threads("muster-forest", _CHECKS_AT_ONCE, self._is_sound, found.values())
        sound = {number for number, is_sound in zip(found, are_sound) if is_sound}
        self.lacking: Sequence[int] = (
            chosen[0] if chosen else [number for number in range(count) if number not in sound]
        )
        self.kept = {number: found[number] for number in set(range(count)).difference(self.lacking)}

    @staticmethod
    def are_in(jobs_map: Map[Blocking]) -> bool:
        return patiently(jobs_map.get, _KEY) is not None

    def note(self, order: Order) -> None:
        """Before its workers make the lacking ones."""
        entry = [self._key, self._round, order.name, list(self.lacking) if self.kept else None]
        if entry not in self._orders:
            self._orders.append(entry)
            patiently(self._map.set, _KEY, self._orders)

    def together_with(self, made: Iterator[Parcel]) -> Iterator[Parcel]:
        for number in range(len(self.kept) + len(self.lacking)):
            yield self.kept[number] if number in self.kept else next(made)
        yield from made  # There are no more, but the stage has its last steps.

    def _results_of(self, name: str, numbers: Sequence[int]) -> Iterator[tuple[int, Parcel]]:
        for first in range(0, len(numbers), _KEYS_OF_A_CALL):
            keys = {
                key_of(name, place): number for place, number in enumerate(numbers[first:][:_KEYS_OF_A_CALL], first)
            }
            yield from ((keys[key], parcel) for key, parcel in patiently(self._map.get_all, list(keys)).items())

    def _is_sound(self, parcel: Parcel) -> bool:
        try:
            return isinstance(parcel, bytes) or bool(self._shelf.checked(parcel))
        except LostError:
            return False
