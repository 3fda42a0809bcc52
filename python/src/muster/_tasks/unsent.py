"""Tiny tasks that have finished, and wait to be sent in one call."""

from __future__ import annotations

from time import monotonic

from .._engine.request import Options, Request
from .._leases.pace import Pace
from .._typing import Any, Callable

#: A larger task may join a wave.
_TINY_BYTES = 16 << 10
_MOST_BYTES = 256 << 10
_MOST_TASKS = 128
#: After so much work, a call costs little beside it.
_LONGEST_WAIT = 0.02


class Unsent:
    """The renewals' thread takes it for a holder, and sends a copy of whatever waits behind a long task.

    An attempt counts once however often it is sent, so the two threads need not agree on who sends it. But a node
    stages every copy, and this thread cannot wait long for an answer. So each copy that gets none doubles the pause
    before the next.
    """

    def __init__(self, period: float, finishing: Callable[..., Request[Any]], is_left: Callable[[], bool]) -> None:
        self.period = period
        self.pace = Pace(period)
        self.is_left = is_left
        self.attempts: dict[int, list[bytes]] = {}
        #: Whether another worker has won one of them.
        self.was_beaten = False
        #: Whether the worker's own thread is sending them.
        self.is_being_sent = False
        self._finishing = finishing
        self._bytes = 0
        self._since = monotonic()
        self._expect_copy()

    def begin(self) -> None:
        self._bytes, self._since, self.was_beaten = 0, monotonic(), False
        self._expect_copy()

    def _expect_copy(self) -> None:
        self._pause = self.period / 2
        self._copy_at = monotonic() + self._pause

    def takes(self, size: int) -> bool:
        return size < _TINY_BYTES

    def may_wait(self) -> bool:
        has_room = self._bytes < _MOST_BYTES and len(self.attempts) + 1 < _MOST_TASKS
        return has_room and monotonic() - self._since < _LONGEST_WAIT

    def add(self, index: int, writes: list[bytes], size: int) -> None:
        self.attempts[index] = writes
        self._bytes += size

    def request(self) -> Request[bool]:
        """Sends them all, and drops those that need not come again. It gives whether all the set's tasks are done."""
        sent = self.attempts.copy()

        def settle(result: Any) -> bool:
            not_won = list(sent) if result is False else [] if result is None else result.tolist()
            self.was_beaten |= any(task < 0 for task in not_won)
            for index in sent.keys() - not_won:
                self.attempts.pop(index, None)
            self._expect_copy()
            return result is None

        return self._finishing(*(each for attempt in sent.items() for each in attempt)).then(settle)

    def renewal(self) -> Request[Any] | None:
        if not self.attempts or self.is_being_sent or monotonic() < self._copy_at:
            return None
        self._pause *= 2
        self._copy_at = monotonic() + self._pause
        request = self.request()
        request.options = Options(deadline=self.pace.deadline())
        return request.then(lambda _: False)

    def holds_tasks(self) -> bool:
        return False
