"""A launched worker's side of its fleet."""

from __future__ import annotations

import time

from .._errors import MusterError, Status
from .._run.board import Board, patiently

#: Far less than a lease lasts.
_SECONDS_SURE_OF_PLACE = 1.0


class Place:
    """A launched worker's place in its fleet. It goes to another if the worker is paused or cut off."""

    def __init__(self, board: Board, workers: int, ticket: str) -> None:
        self._places = board.places(workers)
        self._asked_at = time.time()
        self.lease = patiently(self._places.try_acquire)
        patiently(board.arrivals.add)
        patiently(board.launches.remove, ticket)

    def keep(self) -> bool:
        """Only the wall clock may show that a process was frozen."""
        if self.lease is not None and 0 <= time.time() - self._asked_at < _SECONDS_SURE_OF_PLACE:
            return True
        self._asked_at = time.time()
        try:
            if self.lease is not None and patiently(self._places.renew, self.lease):
                return True
        except MusterError as error:
            if error.status is not Status.LEASE_LOST:
                raise
        self.lease = patiently(self._places.try_acquire)
        return self.lease is not None
