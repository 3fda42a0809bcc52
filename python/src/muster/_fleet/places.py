"""A launched worker's side of its fleet."""

from __future__ import annotations

import time

from .._errors import MusterError, Status
from .board import Board

#: Far less than a lease lasts.
_SECONDS_SURE_OF_PLACE = 1.0


class Place:
    """A launched worker's place in its fleet. It goes to another if the worker is paused or cut off."""

    def __init__(self, board: Board, workers: int, ticket: str) -> None:
        self._board = board
        self._places = board.places(workers)
        self._asked_at = time.time()
        self.lease = self._board.patiently(self._places.try_acquire)
        self._board.patiently(board.launches.remove, ticket)
        self._board.patiently(board.arrivals.add)  # Last, since it has the driver look at the tickets.

    def keep(self) -> bool:
        """Only the wall clock may show that a process was frozen."""
        if self.lease is not None and 0 <= time.time() - self._asked_at < _SECONDS_SURE_OF_PLACE:
            return True
        self._asked_at = time.time()
        try:
            if self.lease is not None and self._board.patiently(self._places.renew, self.lease):
                return True
        except MusterError as error:
            if error.status is not Status.LEASE_LOST:
                raise
        self.lease = self._board.patiently(self._places.try_acquire)
        return self.lease is not None
