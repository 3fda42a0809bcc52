"""Takes a blocking client's turns between its calls, while it releases a lease or puts back an item."""

from __future__ import annotations

import _thread  # Its names and time's are looked up late, since eventlet and gevent may replace them after this import.
import time

from .._typing import TYPE_CHECKING, Callable
from .interrupts import is_from_builtin

if TYPE_CHECKING:
    from .polling import Watched

_PAUSE = 0.02


class StandIn:
    """It never leads, so a caller that comes back switches no threads."""

    def __init__(self, take_turn: Callable[[StandIn], bool]) -> None:
        self._take_turn = take_turn
        #: The sockets as its last turn left them, when that was, and what has happened to them since.
        self.watched: Watched | None = None
        self.watched_at = 0.0
        self.events: list[tuple[int, int]] = []

    def start(self) -> None:
        """Unlike a `threading.Thread`, it starts in one step, which a signal cannot cut in two."""
        try:
            _thread.start_new_thread(self._run, ())
        except RuntimeError as error:  # The process is ending, or can have no more threads.
            if not is_from_builtin(error):
                raise

    def _run(self) -> None:
        while self._take_turn(self):
            time.sleep(_PAUSE)
            self.events = [] if self.watched is None else self.watched.peek()
