"""How far a chain has got."""

from __future__ import annotations

from .._errors import FIRST_SEND_AGAIN, LAST_RECORDED, Status
from .._wire.frames import Result
from .._wire.primitives import MalformedError
from .timing import NEVER


class ChainProgress:
    """A stage is one call, or several that run side by side. Its answers count once all have come."""

    def __init__(self, beside_next: list[bool]) -> None:
        #: The recorded answers, by place in the chain.
        self.answers: dict[int, Result] = {}
        #: The call that is under way, or has ended the chain.
        self.current = 0
        #: When one of its calls was last seen to succeed.
        self.moved_at = -NEVER
        self._beside_next = beside_next
        self._begin_stage(0)

    def calls_done(self) -> int:
        return sum(not answer.status for answer in self.answers.values())

    def restart(self) -> list[tuple[int, bool]]:
        """Returns the calls to send, and whether each runs beside the one after it."""
        self._begin_stage(self.stage.start)
        is_broken = any(self.answers[place].status for place in self.stage if place in self.answers)
        later = () if is_broken else range(self.stage.stop, len(self._beside_next))
        return [
            *((place, place != self._running[-1]) for place in self._running),
            *((place, self._beside_next[place]) for place in later),
        ]

    def on_reply(self, result: Result, now: float) -> Result | None:
        """Returns the answer that ends this sending of the chain, if it has ended."""
        return self.on_part(0, result, now) if len(self._running) == 1 else result

    def on_part(self, index: int, result: Result, now: float) -> Result | None:
        """The same, for one of the calls that were sent side by side."""
        if index >= len(self._running) or self._running[index] in self._heard:
            raise MalformedError("an answer is for no call of its chain")
        self._heard[self._running[index]] = result
        if result.status <= LAST_RECORDED:
            self.answers[self._running[index]] = result
        if not result.status:
            self.moved_at = now
        if len(self._heard) < len(self.stage):
            return None
        if len(self.stage) > 1:
            self.current = max(self.stage, key=lambda place: _gravity(self._heard[place].status))
        deciding = self._heard[self.current]
        if deciding.status:
            return deciding
        if self.stage.stop == len(self._beside_next):
            return self.answers[self.stage[-1]]
        self._begin_stage(self.stage.stop)
        return None

    def _begin_stage(self, first: int) -> None:
        self.stage = range(first, self._beside_next.index(False, first) + 1)
        self._heard = {place: self.answers[place] for place in self.stage if place in self.answers}
        self._running = [place for place in self.stage if place not in self.answers]
        self.current = self._running[0]


def _gravity(status: Status) -> int:
    """The less that an answer settles, the more it weighs."""
    if status <= LAST_RECORDED:
        return int(status is not Status.OK)
    if status >= FIRST_SEND_AGAIN:
        return 6 if status is Status.NOT_SENT else 7
    return {Status.NOT_YOURS: 2, Status.DIVERGED: 4, Status.SUPERSEDED: 5, Status.EXPIRED: 5}.get(status, 3)
