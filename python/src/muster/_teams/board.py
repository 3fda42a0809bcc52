"""The objects in the store at which the driver, the captains and the other workers meet."""

from __future__ import annotations

from typing import NamedTuple

from .._client import Client
from .._forest.shelf import Parcel, Place
from .._forest.shifts import Order
from .._forest.transfers import Transfers
from .._handle import Blocking
from .._objects import Allreduce, Latch, Map, Queue, Semaphore
from .._run.board import patiently

#: The kinds of steps. Each place has a queue for the first two, and any worker may grow a pack.
COUNT, MOVE, PACK = "count", "move", "pack"
#: Of a place's semaphore, of which each of its workers holds one.
PERMITS = 1 << 30


class Step(NamedTuple):
    """Some chores that a captain waits for. Each may be done any number of times, and counts once."""

    batch: int
    kind: str
    number: int
    #: Which part of a pass's histograms.
    window: int
    parties: int

    def key(self, what: str | int) -> str:
        """In its batch's map: `terms` until it is done, `posted`, `outcome`, and the results by their parties."""
        return f"{self.kind}-{self.number}/{'' if what == 'outcome' else self.window}/{what}"


class Board:
    def __init__(self, client: Client, place: Place, order: Order) -> None:
        self._client, self._name, self._order = client, f"{place.name}/{order.name}", order
        self.shelf, self._jobs_map = Transfers(place.shelf(client)), client.map(place.name)
        #: A worker holds an item of this for as long as it stays. Item N stands for place N modulo their number.
        self.seats = client.queue(f"{self._name}/seats")
        #: Each batch goes through the one and then the other. Its captain holds it meanwhile.
        self.unbegun, self.topped = (client.queue(f"{self._name}/{own}") for own in ("unbegun", "topped"))
        #: Only a worker that holds an item of these takes batches from those, which bounds how many are under way.
        self.topping, self.moving = (client.queue(f"{self._name}/{own}") for own in ("topping", "moving"))
        self.packs = client.queue(f"{self._name}/packs")
        #: Places that have chores but no worker, or that are far behind.
        self.visits = client.queue(f"{self._name}/visits")

    @property
    def finished(self) -> Latch[Blocking]:
        """It counts the batches."""
        return self._client.latch(f"{self._name}/finished")

    def chores(self, kind: str, place: int) -> Queue[Blocking]:
        return self._client.queue(f"{self._name}/{kind}/{place}")

    def holders(self, place: int) -> Semaphore[Blocking]:
        return self._client.semaphore(f"{self._name}/holders/{place}")

    def workers_at(self, place: int) -> int:
        """With any visitor."""
        return PERMITS - patiently(self.holders(place).available)

    def notes(self, batch: int) -> Map[Blocking]:
        """From which another captain carries on."""
        return self._client.map(f"{self._name}/batch-{batch}")

    def totals(self, step: Step) -> Allreduce[Blocking]:
        """It has one round. Chores that have no histograms give a zero."""
        return self._client.allreduce(f"{self._name}/batch-{step.batch}/{step.key('totals')}", step.parties)

    def report(self, number: int, tree: Parcel) -> None:
        patiently(self._jobs_map.set, self._order.key_of(number), tree)

    def is_reported(self, number: int) -> bool:
        return patiently(self._jobs_map.get, self._order.key_of(number)) is not None
