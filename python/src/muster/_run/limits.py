"""Whether data can ever fit. A worker with a run token may not ask for the limits, so its driver tells it."""

from __future__ import annotations

import math
import time

from .._errors import DidNotHappenError, MusterError, Status
from .board import Board, capacity_of, persistently, quota_of

_LOOK_EVERY_SECONDS = 1.0


def never_fitting(size: int, quota: float, capacity: float) -> MusterError | None:
    if size <= min(quota, capacity):
        return None
    is_quota = size > quota
    room = f"the namespace's quota of {quota}: raise that, or" if is_quota else f"the cluster, which holds {capacity}:"
    return DidNotHappenError(Status.FULL, f"{size} bytes can never fit in {room} give the run storage=")


class Teller:
    """The driver's side. It looks the limits up whenever somebody has been refused room."""

    def __init__(self, board: Board) -> None:
        self._board = board
        self._is_needed = board.client._session.driver().tls is not None
        self._refusals = persistently(board.refusals.get) if self._is_needed else 0
        self._looked_at = -math.inf

    def look(self) -> None:
        if not self._is_needed or time.monotonic() < self._looked_at + _LOOK_EVERY_SECONDS:
            return
        board, self._looked_at = self._board, time.monotonic()
        if (refusals := persistently(board.refusals.get)) != self._refusals:
            try:
                persistently(board.limits.set, [refusals, quota_of(board.client), capacity_of(board.client)])
                self._refusals = refusals
            except MusterError as error:
                if error.status is not Status.FULL:
                    raise


class Asker:
    """A worker's side, for one result. Quotas can rise, so it believes only what was looked up after its refusal."""

    def __init__(self, board: Board, size: int) -> None:
        self._board, self._size, self._refusal = board, size, 0

    def after_refusal(self) -> MusterError | None:
        self._refusal = self._refusal or persistently(self._board.refusals.add)
        refusals, quota, capacity = persistently(self._board.limits.get) or (0, math.inf, math.inf)
        return never_fitting(self._size, quota, capacity) if refusals >= self._refusal else None
