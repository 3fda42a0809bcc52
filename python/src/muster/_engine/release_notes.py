"""Tells a named client's forks and pickled copies of the items that any of them has released or lost under a step key.

Whichever goes on first must record such an item, and the one that had it may have ended by then. The notes stay, so
that all count a key's attempts alike, whichever process gets which job. A resume tells them where to begin again.
"""

from __future__ import annotations

import os
from collections import Counter

from .._errors import OutcomeUnknownError, Status
from .._typing import Any, NamedTuple
from .._wire import frames
from . import outcomes
from .calls import Call
from .items import Unconfirmed
from .keys import STEP, Keys, key_of
from .procedures import Course, Procedure, RequestFailedError

_RESUMED = "resumed/"
_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


os.register_at_fork(before=_count_fork)


class RecordName(NamedTuple):
    """Of a keyed receive."""

    step: str
    attempt: int
    #: None if there was no item.
    lease: int | None
    is_unconfirmed: bool

    def key(self) -> str:
        return f"{key_of(STEP, self.step):x}/{self.attempt}/{self.lease}/{self.is_unconfirmed:d}"


class ReleaseNotes:
    """They are in a map that belongs to one run, so that the rerun of one which died of an item receives afresh."""

    def __init__(self, map_name: str | None = None) -> None:
        from mmap import mmap

        self._map_name = map_name or f"$released/{os.urandom(16).hex()}"
        #: Forks share this byte, so that they cost nothing until one of them has left a note.
        self._is_in_use = mmap(-1, 1)
        self._is_in_use[0] = map_name is not None
        self._earlier_forks = _forks

    def __reduce__(self) -> tuple[object, ...]:
        self._is_in_use[0] = True
        return ReleaseNotes, (self._map_name,)

    def are_in_use(self) -> bool:
        return bool(self._is_in_use[0])

    def may_have_readers(self) -> bool:
        return self.are_in_use() or _forks != self._earlier_forks

    def add(
        self, writer: Procedure, step: str, item: Unconfirmed, was_lost: bool = False, job: str = ""
    ) -> Course[None]:
        """A job signs the note once it has recorded the item itself."""
        name = f"{key_of(STEP, step):x}/{item.number}/{job}"
        if item.note != name:
            yield from self._put(writer, name, [step, list(item.fields(was_lost))])
            yield from self.remove(writer, item)
            item.note = name

    def remove(self, writer: Procedure, item: Unconfirmed) -> Course[None]:
        if item.note is not None:
            yield from self._call(writer, "remove", item.note)

    def add_resume(self, writer: Procedure, number: int, spent_attempts: Counter[int]) -> Course[None]:
        yield from self._put(writer, f"{_RESUMED}{number}", Keys().encode(spent_attempts))

    def names(self, reader: Procedure) -> Course[list[str]]:
        return (yield from self._call(reader, "keys")) if self.are_in_use() else []

    def resume_after(self, reader: Procedure, names: list[str], known: int) -> Course[tuple[int, Counter[int]] | None]:
        """The number of the original's last resume and the attempts that it loaded, if that is news."""
        number = max((int(name.removeprefix(_RESUMED)) for name in names if name.startswith(_RESUMED)), default=0)
        if number <= known:
            return None
        return number, Keys.decode((yield from self._call(reader, "get", f"{_RESUMED}{number}")))[1]

    def unspent(
        self, reader: Procedure, names: list[str], spent_attempts: Counter[int], job: str = ""
    ) -> Course[list[tuple[str, Unconfirmed]]]:
        """Each step's earlier attempts come first. A job that is run again must repeat those that a try signed."""
        found, listed, to_repeat = [], set(names), set()
        for attempt, name in sorted((int(name.split("/")[1]), name) for name in names if not name.startswith(_RESUMED)):
            key = name.split("/")[0]
            if attempt < spent_attempts[int(key, 16)]:
                continue
            if job and f"{key}/{attempt}/{job}" in listed:
                to_repeat.add(key)
            if key in to_repeat:  # To spend a later attempt would pass that one.
                continue
            if (note := (yield from self._call(reader, "get", name))) is not None:
                step, item = note[0], Unconfirmed.from_fields(note[1])
                item.note = name
                found.append((step, item))
        return found

    def own_up(self, writer: Procedure, record: RecordName, try_id: str) -> Course[None]:
        """Before a receive's record is made. If this finds no room, that record merely passes for another run's."""
        yield from writer.make(Call(self._on_owners("put", record.key(), try_id)))

    def owner_of(self, reader: Procedure, record: RecordName) -> Course[str | None]:
        """The id of a try, if one of this run's has made or confirmed that record."""
        result = yield from reader.make(Call(self._on_owners("get", record.key()), frames.UNRECORDED))
        if result.status:
            raise RequestFailedError(outcomes.unknown(result))
        owner: str | None = result.value
        return owner

    def disown(self, writer: Procedure, record: RecordName) -> Course[None]:
        yield from writer.make(Call(self._on_owners("remove", record.key())))

    def disown_records(self, writer: Procedure) -> Course[None]:
        """After a resume they are an earlier run's, and no longer those of another try at the same job."""
        if (result := (yield from writer.make(Call(self._on_owners("delete"))))).status:
            raise RequestFailedError(outcomes.unknown(result))

    def _on_owners(self, method: str, *arguments: object) -> bytes:
        """They have a map of their own, since the notes are listed before every call."""
        return frames.operation(frames.target("map", f"{self._map_name}/own"), method, arguments)

    def _put(self, writer: Procedure, key: str, value: object) -> Course[None]:
        self._is_in_use[0] = True
        yield from self._call(writer, "put", key, value)

    def _call(self, caller: Procedure, method: str, *arguments: object) -> Course[Any]:
        operation = frames.operation(frames.target("map", self._map_name), method, arguments)
        call = Call(operation, frames.UNRECORDED) if method in ("keys", "get") else Call(operation)
        result = yield from caller.make(call)
        if result.status is Status.FULL:
            raise RequestFailedError(OutcomeUnknownError(Status.NO_ROOM, result.value))
        if result.status:
            raise RequestFailedError(outcomes.unknown(result))
        return result.value
