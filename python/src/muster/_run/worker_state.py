"""What a worker's loop, its batches and its watch share."""

from __future__ import annotations

import os
import time
from collections.abc import Mapping
from typing import Any

from .._fleet import present_path
from .attempts import Attempts
from .board import Board
from .code import current_folders
from .surroundings import Surroundings

_SECONDS_TO_LEAVE = 0.5


class WorkerState:
    def __init__(self, board: Board, event: Mapping[str, Any], seconds: float) -> None:
        self.board = board
        self.event = event
        #: One that no driver has started serves each in turn.
        self.only_driver = int(event["driver"]) if "driver" in event else None
        #: For a stand-in, the number of the call that keeps its worker busy. Otherwise 0.
        self.stands_in_for = int(event.get("stands_in_for", 0))
        #: What a stand-in starts with, whatever calls have changed since.
        self.first_folder, self.first_variables = current_folders()[0], {**os.environ, **present_path()}
        self.surroundings = Surroundings(event)
        self.attempts = Attempts(board, self.only_driver or 0, self.surroundings)
        self._end = time.monotonic() + seconds - _SECONDS_TO_LEAVE
        #: Its lease on the line.
        self.seat = 0
        self.calls_made = 0
        #: Whether a call of the present batch has asked for the client.
        self.has_lent_client = False
        #: Whether someone would start another in its place. A driver replaces only the workers that it has started.
        self.is_replaceable = self.only_driver is not None
        self.has_made_way = False
        #: Whether it is to leave at once, since its run or its driver has ended, or it has had SIGTERM.
        self.is_dismissed = False

    def seconds_left(self) -> float:
        return self._end - time.monotonic()
