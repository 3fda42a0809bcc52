"""Handles on the objects in a cluster. Each comes into being on first use. Times are in seconds."""

from __future__ import annotations

from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping

from ._engine.effect import is_wait, may_only_read
from ._engine.request import Kind, Request
from ._errors import DidNotHappenError
from ._handle import Form, Handle, Target, checked_deadline, given, millis, remote, several
from ._leased import Delivery, leased
from ._net.interrupts import is_from_handler
from ._typing import Any, Literal, NamedTuple

Merge = Literal["sum", "min", "max"]


class Page(NamedTuple):
    """Some of a map's entries, and what to pass for the following page: None after the last."""

    entries: dict[str, Any]
    next: str | None


class Items:
    """A map's entries, which are read a page at a time."""

    _PAGE_LIMIT = 10_000

    def __init__(self, page: Callable[[str | None, int], Any]) -> None:
        self._page = page

    def __iter__(self) -> Iterator[tuple[str, Any]]:
        after = None
        while True:
            entries, after = self._page(after, self._PAGE_LIMIT)
            yield from entries.items()
            if after is None:
                return

    async def __aiter__(self) -> AsyncIterator[tuple[str, Any]]:
        after = None
        while True:
            entries, after = await self._page(after, self._PAGE_LIMIT)
            for entry in entries.items():
                yield entry
            if after is None:
                return


class SharedObject(Target[Form]):
    @remote
    def delete(self) -> Request[bool]:
        """Deletes the object, wakes its waiters with DELETED, and says whether it existed."""
        return self._request("change", "delete")


class Object(SharedObject[Form]):
    """An object of any type, such as one of your own, whose methods are called by name."""

    @remote
    def call(self, method: str, *arguments: object) -> Request[Any]:
        """Calls any method, exactly once and within the client's deadline."""
        kind: Kind = "bounded wait" if is_wait(self.type, method) else "change"
        return self._request("unrecorded" if self.type == "$node" else kind, method, *arguments)

    @remote
    def read(self, method: str, *arguments: object) -> Request[Any]:
        """Calls a method that only reads. Like any read, it is recorded only for a named client."""
        # A node refuses an unrecorded call of a method that does more.
        return self._request("read" if may_only_read(self.type, method) else "unrecorded", method, *arguments)

    @remote
    def wait(self, method: str, *arguments: object, limit: float | None = None) -> Request[Any]:
        """Calls a method that may wait. It has no deadline by default."""
        return self._request("wait", method, *arguments, limit=limit)


class Counter(SharedObject[Form]):
    """A 64-bit integer, 0 at first. A call that would overflow it fails and changes nothing."""

    @remote
    def get(self) -> Request[int]:
        """Returns the value."""
        return self._request("read", "get")

    @remote
    def set(self, value: int) -> Request[int]:
        """Sets the value and returns the old one."""
        return self._request("change", "set", value)

    @remote
    def add(self, delta: int = 1) -> Request[int]:
        """Adds to the value and returns the new one."""
        return self._request("change", "add", delta)

    @remote
    def get_and_add(self, delta: int = 1) -> Request[int]:
        """Adds to the value and returns the old one."""
        return self._request("change", "get-and-add", delta)

    @remote
    def compare_and_set(self, expected: int, value: int) -> Request[bool]:
        """Sets the value if it is `expected`, and says whether it was."""
        return self._request("change", "compare-and-set", expected, value)

    @remote
    def claim(self, count: int, limit: int) -> Request[range]:
        """Takes up to `count` consecutive numbers below `limit`: none once the counter has reached it."""
        return self._request("change", "claim", count, limit).then(lambda got: range(got[0], got[0] + got[1]))


class Map(SharedObject[Form]):
    """A map from text to values. Numbers, arrays and sparse vectors can be merged into what is there."""

    @remote
    def get(self, key: str) -> Request[Any]:
        """Returns the key's value, or None."""
        return self._request("read", "get", key)

    @remote
    def get_all(self, keys: Iterable[str]) -> Request[dict[str, Any]]:
        """Returns those of the keys that are there, with their values at one instant."""
        return self._request("read", "get-all", *several(keys))

    @remote
    def put(self, key: str, value: object) -> Request[Any]:
        """Stores the value and returns the one that was there, or None."""
        return self._request("change", "put", key, value)

    @remote
    def set(self, key: str, value: object) -> Request[bool]:
        """Stores the value without fetching the old one, and says whether the key is new."""
        return self._request("change", "set", key, value)

    @remote
    def put_if_absent(self, key: str, value: object) -> Request[Any]:
        """Stores the value and returns None, unless there is one already, which it returns."""
        return self._request("change", "put-if-absent", key, value)

    @remote
    def remove(self, key: str) -> Request[Any]:
        """Removes the key and returns its value, or None."""
        return self._request("change", "remove", key)

    @remote
    def compare_and_set(self, key: str, expected: object, value: object) -> Request[bool]:
        """Stores the value if the key holds `expected`, and says whether it did. None stands for an absent key."""
        return self._request("change", "compare-and-set", key, expected, value)

    @remote
    def size(self) -> Request[int]:
        """Returns the number of keys."""
        return self._request("read", "size")

    @remote
    def all(self) -> Request[dict[str, Any]]:
        """Returns everything at one instant. A map too large for one result must be read with `items`."""
        request = self._request("read", "all")
        request.if_too_large = ", or loop over items()"
        return request

    def items(self) -> Items:
        """Gives the keys and their values in order, to `for` or `async for`. Each page is read at its own instant."""
        return Items(self.page)

    @remote
    def page(self, after: str | None, limit: int) -> Request[Page]:
        """Returns up to `limit` entries. `after` is None at first, and then the last page's `next`."""
        return self._request("read", "page", after, limit).then(Page._make)

    @remote
    def keys(self, after: str | None = None, limit: int | None = None) -> Request[list[str]]:
        """Returns the keys that follow `after`, in order: all of them, or up to `limit` and none at the end."""
        return self._request("read", "keys", *(given(after) if limit is None else (after, limit)))

    @remote
    def merge(self, key: str, value: object, how: Merge | None = None) -> Request[None]:
        """Combines a number or a vector with the key's value, by default as a sum."""
        return self._request("change", "merge", key, value, *given(how))

    @remote
    def merge_all(self, values: Mapping[str, object], how: Merge | None = None) -> Request[None]:
        """Merges each value into its key's: all of them or none."""
        return self._request("change", "merge-all", values, *given(how))

    @remote
    def merge_and_get(self, key: str, value: object, how: Merge | None = None) -> Request[Any]:
        """Merges, and returns the key's new value."""
        return self._request("change", "merge-and-get", key, value, *given(how))


class Latch(SharedObject[Form]):
    """A countdown latch. It is closed until its count has been set and has reached 0."""

    @remote
    def init(self, count: int) -> Request[bool]:
        """Sets the count unless it has been set before, and says whether this call did."""
        return self._request("change", "init", count)

    @remote
    def count_down(self, party: str | int | None = None) -> Request[int]:
        """Lowers the count, for a party only the first time, and returns what is left."""
        return self._request("change", "count-down", *given(party))

    @remote
    def count(self) -> Request[int]:
        """Returns the count that is left."""
        return self._request("read", "count")

    @remote
    def wait(self, *, limit: float | None = None) -> Request[bool]:
        """Waits until the latch is open, and says whether it opened within `limit`."""
        return self._request("wait", "await", limit=limit).then(lambda _: True).or_at_wait_limit(False)


class Barrier(SharedObject[Form]):
    """A cyclic barrier. After a missed deadline or an interrupt an arrival still counts, so another is refused.

    A round's first arrival fixes its number of parties, so a fleet that changes takes a new handle for each round.
    """

    def __init__(self, parent: Handle[Form], name: str, parties: int) -> None:
        super().__init__(parent, "barrier", name)
        self.parties = parties

    @remote
    def wait(self, *, limit: float | None = None) -> Request[int]:
        """Arrives anonymously and returns the round, from 0. After `limit` it withdraws and raises WAIT_LIMIT."""
        return self._request("wait", "await", self.parties, limit=limit)

    @remote
    def wait_as(self, party: str | int, round: int, *, deadline: float | None = None) -> Request[int]:
        """Arrives as a party that counts once in `round` and is never withdrawn: `deadline` only ends the waiting."""
        request = self._request("wait", "await", self.parties, party, round)
        if deadline is not None:
            request.options = request.options._replace(deadline=checked_deadline(deadline))
        return request

    @remote
    def arrive(self) -> Request[int]:
        """Arrives anonymously without waiting, and returns the round in which that counted."""
        return self._request("change", "arrive", self.parties)

    @remote
    def arrive_as(self, party: str | int, round: int) -> Request[int]:
        """Arrives without waiting, as a party that counts once in `round`, and returns `round`."""
        return self._request("change", "arrive", self.parties, party, round)

    @remote
    def wait_for(self, round: int, *, limit: float | None = None) -> Request[int]:
        """Waits, without arriving, until `round` has opened, and returns it. After `limit` it raises WAIT_LIMIT."""
        return self._request("wait", "await-round", round, limit=limit)

    @remote
    def status(self) -> Request[dict[str, Any]]:
        """Returns `round`, `parties`, `waiting`, `arrived` and `missing`."""
        return self._request("read", "status")

    @remote
    def abort(self, reason: str | None = None) -> Request[int]:
        """Wakes every waiter with ABORTED, and returns how many there were."""
        return self._request("change", "abort", *given(reason))


class Allreduce(SharedObject[Form]):
    """A barrier that carries data. A party counts once in a round, however often it is run again.

    A repeat that differs from its first contribution raises FAILED. Parties that disagree on a round all get ABORTED.
    """

    def __init__(self, parent: Handle[Form], name: str, parties: int, how: Merge) -> None:
        super().__init__(parent, "allreduce", name)
        self.parties = parties
        self.how = how

    def _give(self, kind: Kind, method: str, party: int, round: int, *rest: object) -> Request[Any]:
        """A contribution that cannot be encoded is refused by the object, or the others would wait for it for ever."""
        try:
            return self._request(kind, method, self.parties, party, round, *rest)
        except DidNotHappenError as error:
            if is_from_handler(error):
                raise
            return self._request("change", "fail", self.parties, party, round, error.message)

    @remote
    def reduce(self, party: int, round: int, vector: object) -> Request[Any]:
        """Contributes as a party numbered from 0, and returns the round's total once all have."""
        return self._give("wait", "reduce", party, round, self.how, vector)

    @remote
    def contribute(self, party: int, round: int, vector: object) -> Request[None]:
        """Contributes without waiting."""
        return self._give("change", "contribute", party, round, self.how, vector)

    @remote
    def allgather(self, party: int, round: int, value: object) -> Request[list[Any]]:
        """Gives any value, and returns the values of all the parties in their order, once all have."""
        return self._give("wait", "allgather", party, round, value)

    @remote
    def broadcast(self, party: int, round: int, value: object = None, *, root: int = 0) -> Request[Any]:
        """Returns the root's value once all the parties have come. Only the root's is sent."""
        return self._give("wait", "broadcast", party, round, root, *([value] if party == root else []))

    @remote
    def keep_from(self, round: int) -> Request[None]:
        """Keeps the result of every round from this one on, for reruns, and forgets earlier ones. It only rises."""
        return self._request("change", "keep-from", round)

    @remote
    def total(self, round: int, *, limit: float | None = None) -> Request[Any]:
        """Waits for a recent round's total without contributing. Returns None if there is none within `limit`."""
        return self._request("wait", "total", round, limit=limit).or_at_wait_limit(None)

    @remote
    def status(self) -> Request[dict[str, Any]]:
        """Returns `round`, `parties`, `waiting` and `missing` for the first unfinished round."""
        return self._request("read", "status")

    @remote
    def abort(self, reason: str | None = None) -> Request[int]:
        """Fails every unfinished round, and every later one. Returns how many calls were waiting."""
        return self._request("change", "abort", *given(reason))


class Value(SharedObject[Form]):
    """One value, which callers can wait for."""

    @remote
    def get(self) -> Request[Any]:
        """Returns the value, or None."""
        return self._request("read", "get")

    @remote
    def set(self, value: object) -> Request[None]:
        """Sets the value and wakes those who wait for it."""
        return self._request("change", "set", value)

    @remote
    def compare_and_set(self, expected: object, value: object) -> Request[bool]:
        """Sets the value if it is `expected`, and says whether it was. None stands for no value."""
        return self._request("change", "compare-and-set", expected, value)

    @remote
    def wait(self, *, limit: float | None = None) -> Request[Any]:
        """Returns the value once there is one, or None if there is none within `limit`."""
        return self._request("wait", "await", limit=limit).or_at_wait_limit(None)


class Leaser(SharedObject[Form]):
    """An object that hands things out under leases. Their numbers always rise, and any client may use one.

    The client renews a lease by itself, unless it is given a `ttl`. Once it has expired, calls on it raise LEASE_LOST.
    """

    @remote
    def release(self, lease: int) -> Request[bool]:
        """Gives back what the lease holds."""
        return self._request("change", "release", lease)

    @remote
    def renew(self, lease: int, ttl: float | None = None) -> Request[bool]:
        """Makes sure that the lease is held. With `ttl`, it ends after that long and is no longer renewed by itself."""
        return self._request("change", "renew", lease, *given(millis(ttl)))


class Queue(Leaser[Form]):
    """A first-in, first-out queue."""

    @remote
    def put(self, item: object) -> Request[int]:
        """Adds an item and returns how many there are."""
        return self._request("change", "put", item)

    @remote
    def put_all(self, items: Iterable[object]) -> Request[int]:
        """Adds up to 10,000 items in their order, all or none, and returns how many there are."""
        return self._request("change", "put-all", *several(items))

    @remote
    def take(self, *, limit: float | None = None) -> Request[Any]:
        """Removes the oldest item once there is one, or returns None if there is none within `limit`."""
        return self._request("wait", "take", limit=limit).or_at_wait_limit(None)

    @remote
    def poll(self) -> Request[Any]:
        """Removes the oldest item, or returns None."""
        return self._request("change", "poll")

    @leased
    def receive(self, *, limit: float | None = None, ttl: float | None = None) -> Request[Delivery]:
        """Leases the oldest free item, for `with queue.receive() as item:`. The item is None after `limit`.

        A block that ends normally confirms the item. If it raises or its worker dies, the item returns to its place.
        A named client holds no lease, and uses `take`.
        """
        request = self._request("wait", "receive", *given(millis(ttl)), limit=limit)
        return request.then(lambda grant: Delivery(self, *grant)).or_at_wait_limit(Delivery(self, None, None))

    @remote
    def take_many(self, most: int, *, limit: float | None = None) -> Request[list[Any]]:
        """Removes the oldest free items, up to `most` or 1 MiB. It waits only for the first, or until `limit`."""
        return self._request("wait", "take-many", most, limit=limit).or_at_wait_limit([])

    @remote
    def poll_many(self, most: int) -> Request[list[Any]]:
        """As `take_many`, but returns an empty list at once if no item is free."""
        return self._request("change", "poll-many", most)

    @leased
    def receive_many(self, most: int, *, limit: float | None = None, ttl: float | None = None) -> Request[Delivery]:
        """As `receive`, for the list that `take_many` would return. One lease holds all its items."""
        request = self._request("wait", "receive-many", most, *given(millis(ttl)), limit=limit)
        return request.then(lambda grant: Delivery(self, *grant)).or_at_wait_limit(Delivery(self, None, []))

    @remote
    def confirm(self, lease: int) -> Request[bool]:
        """Removes the items that were received under this lease."""
        return self._request("change", "confirm", lease)

    @remote
    def peek(self) -> Request[Any]:
        """Returns the oldest free item without removing it, or None."""
        return self._request("read", "peek")

    @remote
    def size(self) -> Request[int]:
        """Returns the number of items, with those that are leased."""
        return self._request("read", "size")


class Semaphore(Leaser[Form]):
    """A fair semaphore."""

    @remote
    def init(self, permits: int) -> Request[bool]:
        """Sets the permits unless they have been set before, and says whether this call did."""
        return self._request("change", "init", permits)

    @remote
    def available(self) -> Request[int]:
        """Returns how many permits are free."""
        return self._request("read", "available")

    @remote
    def acquire(self, permits: int = 1, *, ttl: float | None = None) -> Request[int]:
        """Waits for the permits and returns their lease."""
        return self._request("wait", "acquire", permits, *given(millis(ttl)))

    @remote
    def try_acquire(self, permits: int = 1, *, ttl: float | None = None, limit: float = 0) -> Request[int | None]:
        """Returns a lease, or None if the permits were not free within `limit`."""
        return self._request("wait", "acquire", permits, *given(millis(ttl)), limit=limit).or_at_wait_limit(None)

    @leased
    def hold(self, permits: int = 1, *, ttl: float | None = None) -> Request[Delivery]:
        """Acquires for `with semaphore.hold() as lease:`, whose end releases, or raises LEASE_LOST."""
        request = self._request("wait", "acquire", permits, *given(millis(ttl)))
        return request.then(lambda lease: Delivery(self, lease, lease))


class Objects(Handle[Form]):
    """Gives out handles."""

    def counter(self, name: str) -> Counter[Form]:
        return Counter(self, "counter", name)

    def map(self, name: str) -> Map[Form]:
        return Map(self, "map", name)

    def latch(self, name: str) -> Latch[Form]:
        return Latch(self, "latch", name)

    def barrier(self, name: str, parties: int) -> Barrier[Form]:
        return Barrier(self, name, parties)

    def allreduce(self, name: str, parties: int, how: Merge = "sum") -> Allreduce[Form]:
        return Allreduce(self, name, parties, how)

    def value(self, name: str) -> Value[Form]:
        return Value(self, "value", name)

    def queue(self, name: str) -> Queue[Form]:
        return Queue(self, "queue", name)

    def semaphore(self, name: str) -> Semaphore[Form]:
        return Semaphore(self, "semaphore", name)

    def object(self, type: str, name: str) -> Object[Form]:
        """A handle on an object of any type, whose methods are called by name."""
        return Object(self, type, name)
