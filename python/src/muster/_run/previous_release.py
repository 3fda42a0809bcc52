"""Release 0.6.0 passed calls through queues and a map. With these few steps, neither release waits for the other."""

from __future__ import annotations

import pickle
import traceback

from .._release import RELEASE
from .board import Board, patiently, without_deadline
from .versions import other_release_error, release_of

_PREVIOUS = "0.6.0"


class PreviousRelease:
    def __init__(self, board: Board, driver: int) -> None:
        client = without_deadline(board.client)
        self._driver = driver
        self._calls = client.queue(f"run/calls/{driver}")
        self._finished = client.queue(f"run/finished/{driver}")
        self._states = board.of_generation("run/states", driver)
        self._durations = client.map("run/durations")

    def await_worker(self) -> None:
        """A worker of that release finds no state for this call, so it only says that it has finished."""
        patiently(self._calls.put, ["", "", [], None, [], {}, f"{RELEASE}-"])

    def require_no_worker(self) -> None:
        if patiently(self._finished.size):
            raise other_release_error(_PREVIOUS, RELEASE)

    def refuse_call(self) -> bool:
        """Fails one call if the driver is of that release, and says whether it did."""
        first = patiently(self._calls.peek)
        if first is None or release_of(first[-1]) != _PREVIOUS:
            return False
        error = other_release_error(RELEASE, _PREVIOUS)
        text = "".join(traceback.format_exception_only(RuntimeError, error))
        with self._calls.receive(limit=0) as call:
            if call is not None:
                outcome = [[pickle.dumps(error)], text, self._driver, None, "", ""]
                if isinstance(attempts := patiently(self._states.get, call[0]), int):
                    patiently(self._states.compare_and_set, call[0], attempts, outcome)
                patiently(self._finished.put, call[0])
        return True

    def clear(self) -> None:
        for handle in (self._calls, self._finished, self._states, self._durations):
            patiently(handle.delete)
