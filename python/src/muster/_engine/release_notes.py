"""Tells a named client's forks and pickled copies of the items that any of them has released or lost under a step key.

Whichever goes on first must record such an item, and the one that had it may have ended by then.
"""

from __future__ import annotations

import os

from .._errors import OutcomeUnknownError, Status
from .._typing import Any
from .._wire import frames
from . import outcomes
from .calls import Call
from .items import Unconfirmed
from .keys import STEP, key_of
from .procedures import Course, Procedure, RequestFailedError


class ReleaseNotes:
    """They are in a map that belongs to one run, so that the rerun of one which died of an item receives afresh."""

    def __init__(self, map_name: str | None = None) -> None:
        from mmap import mmap

        self._map_name = map_name or f"$released/{os.urandom(16).hex()}"
        #: Forks share this byte, so that they cost nothing until one of them has left a note.
        self._is_in_use = mmap(-1, 1)
        self._is_in_use[0] = map_name is not None

    def __reduce__(self) -> tuple[object, ...]:
        self._is_in_use[0] = True
        return ReleaseNotes, (self._map_name,)

    def are_in_use(self) -> bool:
        return bool(self._is_in_use[0])

    def add(self, writer: Procedure, step: str, item: Unconfirmed, was_lost: bool) -> Course[None]:
        self._is_in_use[0] = True
        yield from self._call(writer, "put", _key(step, item), [step, item.lease, item.operation_if(was_lost)])
        item.noted_by = os.getpid()

    def is_forgiven(self, reader: Procedure, step: str, item: Unconfirmed) -> Course[bool]:
        """The original's resume removes the notes of copies that live on."""
        return item.noted_by == os.getpid() and (yield from self._call(reader, "get", _key(step, item))) is None

    def remove(self, writer: Procedure, step: str, item: Unconfirmed) -> Course[None]:
        yield from self._call(writer, "remove", _key(step, item))

    def unspent(self, reader: Procedure, spent_attempts: dict[int, int]) -> Course[list[tuple[str, Unconfirmed]]]:
        """Each step's earlier attempts come first."""
        found = []
        for attempt, key in sorted((int(key.split("/")[1]), key) for key in (yield from self._call(reader, "keys"))):
            is_spent = attempt < spent_attempts.get(int(key.split("/")[0], 16), 0)
            if not is_spent and (note := (yield from self._call(reader, "get", key))) is not None:
                step, lease, operation = note
                found.append((step, Unconfirmed(attempt, None, lease, operation)))
        return found

    def _call(self, caller: Procedure, method: str, *arguments: object) -> Course[Any]:
        operation = frames.operation(frames.target("map", self._map_name), method, arguments)
        call = Call(operation, frames.UNRECORDED) if method in ("keys", "get") else Call(operation)
        result = yield from caller.make(call)
        if result.status is Status.FULL:
            raise RequestFailedError(OutcomeUnknownError(Status.NO_ROOM, result.value))
        if result.status:
            raise RequestFailedError(outcomes.unknown(result))
        return result.value


def _key(step: str, item: Unconfirmed) -> str:
    return f"{key_of(STEP, step):x}/{item.number}"
