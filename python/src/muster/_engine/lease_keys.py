"""The keys by which a client names its leases."""

from __future__ import annotations

import os
import time

from .keys import STEP, digest_of
from .timing import NEVER

_LONGEST_PAUSE = 3.0


class LeaseKeys:
    """Keys begin with the same eight bytes, their holder, so that one will covers all the leases on an object."""

    def __init__(self) -> None:
        self._holder = b""
        self._drawn_at = self._drawn_by_wall_clock = -NEVER

    def draw(self, now: float) -> bytes:
        # After a pause this may be one of a snapshot's clones, whose death must not end the others' leases.
        if max(now - self._drawn_at, time.time() - self._drawn_by_wall_clock) > _LONGEST_PAUSE:
            self._holder = _eight_bytes()
        self._drawn_at, self._drawn_by_wall_clock = now, time.time()
        return self._holder + _eight_bytes()


def holder_of(client_name: str) -> bytes:
    """A named client's is the same in all its runs, so that none hides an item from another."""
    return digest_of(STEP, client_name)[:8]


def _eight_bytes() -> bytes:
    """The clock tells clones of one snapshot apart."""
    return (int.from_bytes(os.urandom(8), "big") ^ time.time_ns()).to_bytes(8, "big")
