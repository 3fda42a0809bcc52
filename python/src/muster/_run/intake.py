"""Lets calls into the cluster only while they leave room to be made."""

from __future__ import annotations

import logging
import math
import time
from collections import Counter
from typing import Callable

from .board import Board, patiently, quota_of, usage_of
from .calls import Call
from .data import Inputs

_QUEUED_BYTES = 32 << 20
#: Shares of the room. Calls may queue up to the first. The second leaves room for results as large as the arguments.
_SHARE_TO_QUEUE = 1 / 8
_SHARE_TO_KEEP_WORKERS_BUSY = 3 / 8
#: Calls that do not end may be waiting for the next, as the parties of a barrier do.
_SHARE_WHEN_STALLED = 15 / 16
_STALLED_SECONDS = 10.0
_QUOTA_LIFE_SECONDS = 1.0
_REFUSAL_LIFE_SECONDS = 60.0
_LEAST_ROOM_IN_CLUSTER = 16 << 20


class Intake:
    """The ledger's lock guards `admit` and `leave`. The other methods call the cluster, and must not hold it."""

    def __init__(self, board: Board, inputs: Inputs, kept_bytes: Callable[[], int]) -> None:
        self._board = board
        self._inputs = inputs
        self._kept_bytes = kept_bytes
        self._admitted: set[Call] = set()
        self._users: Counter[str] = Counter()
        self._own_bytes = self._argument_bytes = self._others_bytes = 0
        self._moved_at = time.monotonic()
        self._has_warned = False
        self._quota, self._quota_read_at = math.inf, -math.inf
        self._clusters_room, self._refused_at = math.inf, -math.inf
        self._refusals = patiently(board.refusals.add)  # A full cluster counts, but creates no counter.

    def room(self) -> float:
        """What shared values and the program's own objects leave of the quota, for calls and kept results."""
        if time.monotonic() > self._quota_read_at + _QUOTA_LIFE_SECONDS:
            self._quota = quota_of(self._board.client)
            if math.isfinite(self._quota):
                usage = usage_of(self._board.client)
                self._others_bytes = usage - self._taken_bytes()
            self._heed_refusals()
            self._quota_read_at = time.monotonic()
        shared = 0 if self._inputs.store.folder else self._inputs.stored_bytes - self._argument_bytes
        return max(0, min(self._clusters_room, self._quota - max(0, shared, self._others_bytes)))

    def limit_to_queue(self) -> float:
        return min(_QUEUED_BYTES, self.room() * _SHARE_TO_QUEUE)

    def limit_for_idle_workers(self) -> float:
        stalled_for = time.monotonic() - self._moved_at
        if stalled_for > 6 * _STALLED_SECONDS and math.isfinite(self._quota) and not self._has_warned:
            self._has_warned = True
            logging.getLogger("muster").warning("The quota has room for only %d calls at once", len(self._admitted))
        return self.room() * (_SHARE_WHEN_STALLED if stalled_for > _STALLED_SECONDS else _SHARE_TO_KEEP_WORKERS_BUSY)

    def admit(self, call: Call, limit: float) -> bool:
        """Arguments that it has in common with admitted calls count as shared, so that they hold none of them up."""
        sizes, users = call.sizes, self._users
        added = sum(-size if digest in users else size for digest, size in sizes.items()) if sizes else 0
        if not self._admitted:
            self._moved_at = time.monotonic()
        elif self._own_bytes + self._argument_bytes + call.own_bytes + added > limit:
            return False
        self._admitted.add(call)
        self._own_bytes += call.own_bytes
        if sizes:
            self._argument_bytes += sum(size for digest, size in sizes.items() if digest not in users)
            users.update(sizes.keys())
        return True

    def has(self, call: Call) -> bool:
        return call in self._admitted

    def leave(self, call: Call) -> None:
        if call in self._admitted:
            self._admitted.remove(call)
            self._own_bytes -= call.own_bytes
            for digest, size in call.sizes.items():
                self._users[digest] -= 1
                if not self._users[digest]:
                    del self._users[digest]
                    self._argument_bytes -= size
            self._moved_at = time.monotonic()

    def _taken_bytes(self) -> int:
        return self._own_bytes + self._argument_bytes + self._kept_bytes()

    def _heed_refusals(self) -> None:
        """Only a refusal shows how much room the cluster has: no more than the run has taken."""
        if (refusals := patiently(self._board.refusals.get)) != self._refusals:
            self._refusals, self._refused_at = refusals, time.monotonic()
            if math.isinf(self._clusters_room):
                self._clusters_room = max(_LEAST_ROOM_IN_CLUSTER, self._taken_bytes())
        elif time.monotonic() > self._refused_at + _REFUSAL_LIFE_SECONDS:
            self._clusters_room = math.inf
