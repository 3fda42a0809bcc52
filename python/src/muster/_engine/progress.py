"""How far a chain has got."""

from __future__ import annotations

from .._errors import FIRST_SEND_AGAIN, FIRST_UNKNOWN, Status
from .._typing import Any
from .._wire.frames import Result
from .._wire.primitives import MalformedError


class ChainProgress:
    """Calls that run side by side are answered in any order, and their answers count once all have come.

    The chain then goes on or ends as it would after a single call.
    """

    def __init__(self, beside_next: list[bool]) -> None:
        #: By place in the chain. Never all of them, so that a chain whose caller missed its outcome has a call to send.
        self.results: dict[int, Any] = {}
        #: The call that is under way, or has ended the chain.
        self.current = 0
        self._beside_next = beside_next
        self._first_unfinished = 0
        #: The calls that are running side by side, and their answers so far by place among them.
        self._running: list[int] = []
        self._parts: dict[int, Result] = {}

    def begin_with(self, results: dict[int, Any]) -> None:
        self.results = results
        self.current = self._first_unfinished = self.remaining()[0]

    def can_break(self) -> bool:
        """Whether one of its remaining calls could fail before another has begun."""
        places = self.remaining()
        return not all(self._beside_next[places[0] : places[-1]])

    def last_begun(self) -> int:
        """The place of the last call that runs beside the current one."""
        return self._beside_next.index(False, self.current)

    def remaining(self) -> list[int]:
        return [place for place in range(len(self._beside_next)) if place not in self.results]

    def restart(self) -> list[tuple[int, bool]]:
        """Returns the calls to send, and whether each runs beside the one after it."""
        self._running, self._parts = [], {}
        places = self.remaining()
        self.current = places[0]
        return [
            *((place, all(self._beside_next[place:later])) for place, later in zip(places, places[1:])),
            (places[-1], False),
        ]

    def advance(self, value: object) -> bool:
        """Takes the current call's result, unless it is the last to come. Returns whether more follow."""
        if len(self.results) + 1 == len(self._beside_next):
            return False
        self.results[self.current] = value
        while self._first_unfinished in self.results:
            self._first_unfinished += 1
        self.current = self._first_unfinished
        return True

    def on_part(self, place: int, result: Result) -> Result | None:
        """After the last answer, returns the one that decides the chain's course, whose call is then current."""
        if not self._running:
            last = self.last_begun()
            self._running = [call for call in range(self.current, last + 1) if call not in self.results]
        if place >= len(self._running) or place in self._parts:
            raise MalformedError("an answer is for no call of its chain")
        self._parts[place] = result
        if len(self._parts) < len(self._running):
            return None
        answers = {call: self._parts[place] for place, call in enumerate(self._running)}
        self._running, self._parts = [], {}
        self.current = max(answers, key=lambda call: _gravity(answers[call].status))
        deciding = answers.pop(self.current)
        self.results.update((call, answer.value) for call, answer in answers.items() if not answer.status)
        return deciding


def _gravity(status: Status) -> int:
    """The less that an answer settles, the more it weighs."""
    if status >= FIRST_SEND_AGAIN:
        return 5 if status is Status.NOT_SENT else 6
    if status >= FIRST_UNKNOWN:
        return 3 if status is Status.DROPPED else 4
    return 2 if status in (Status.MALFORMED, Status.DENIED, Status.CONFLICT) else int(status is not Status.OK)
