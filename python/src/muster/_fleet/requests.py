"""A fleet's requests for workers, on their way to its platform and back."""

from __future__ import annotations

from collections import deque
from typing import Optional

from . import Event
from .launcher import Launcher
from .senders import Senders

#: A request's tickets, and its refusal if it has one.
Answer = tuple[list[str], Optional[Exception]]

_REFUSALS_OF_A_THROTTLE = 3


class Requests:
    """Once the platform throttles, those that have not been sent yet share that refusal."""

    def __init__(self, launcher: Launcher) -> None:
        self._launcher = launcher
        self._senders = Senders(launcher.most_at_once)
        self._answers: deque[Answer] = deque()
        self._refusals_in_a_row = 0
        self._throttle: Exception | None = None
        self.is_stopped = False

    @property
    def is_throttled(self) -> bool:
        return self._refusals_in_a_row >= _REFUSALS_OF_A_THROTTLE

    def send(self, event: Event, tickets_by_request: dict[str, list[str]]) -> None:
        known_throttle = self._throttle
        for request, tickets in tickets_by_request.items():
            self._senders.run(self._send, event, request, tickets, known_throttle)

    def take_answers(self) -> list[Answer]:
        return [self._answers.popleft() for _ in range(len(self._answers))]

    def join(self) -> None:
        self._senders.join()

    def _send(self, event: Event, request: str, tickets: list[str], known_throttle: Exception | None) -> None:
        if not self.is_stopped:
            is_behind_throttle = self._throttle is not known_throttle
            refusal = self._throttle if is_behind_throttle else self._refusal_of(event, request, len(tickets))
            self._answers.append((tickets, refusal))

    def _refusal_of(self, event: Event, request: str, count: int) -> Exception | None:
        try:
            self._launcher.start(event, request, count)
        except Exception as error:
            self._refusals_in_a_row += 1
            if self.is_throttled:
                self._throttle = error
            return error
        self._refusals_in_a_row = 0
        return None
