"""The calls that wait in the driver, and how many of them make a batch."""

from __future__ import annotations

import math
from collections.abc import Iterable
from heapq import heappop, heappush

from .batches import BATCH_BYTES, BATCH_SECONDS, Report
from .calls import Call, Kind

_MOST_CALLS = 500


class Backlog:
    """The ledger's lock guards it."""

    def __init__(self) -> None:
        self._heap: list[tuple[int, Call]] = []
        #: By function, how much of a batch one call has filled of late.
        self._weights: dict[tuple[str, int], float] = {}

    def add(self, calls: Iterable[Call]) -> None:
        for call in calls:
            heappush(self._heap, (call.number, call))

    def first(self) -> Call | None:
        while self._heap and self._heap[0][1].is_decided:
            heappop(self._heap)
        return self._heap[0][1] if self._heap else None

    def take_batch(self, most_bytes: float) -> list[Call]:
        """Takes the first call, and as many of those next to it as a worker should be given at once."""
        first = heappop(self._heap)[1]
        calls, size, most = [first], first.inline_bytes, 1 if _is_alone(first) else self._most_calls(first.kind)
        while len(calls) < most and (call := self.first()) and call.kind == first.kind and not _is_alone(call):
            size += call.inline_bytes
            if size > most_bytes:
                break
            calls.append(heappop(self._heap)[1])
        return calls

    def knows_pace_of_first(self) -> bool:
        first = self.first()
        return first is not None and (first.kind.function, first.kind.line) in self._weights

    def learn(self, kind: Kind, report: Report, result_bytes: int) -> None:
        """A function that may wait for other calls is never batched again.

        Two workers could each wait in a batch's first call for its second, with no third to take what they hand back.
        """
        if report.end and not report.is_lost:
            weight = max(report.seconds / BATCH_SECONDS, result_bytes / BATCH_BYTES) / report.end
            earlier = self._weights.get((kind.function, kind.line), weight)
            self._weights[kind.function, kind.line] = math.inf if report.may_wait else (earlier + weight) / 2

    def _most_calls(self, kind: Kind) -> float:
        weight = 0 if kind.question else self._weights.get((kind.function, kind.line), math.inf)
        return 1 // max(weight, 1 / _MOST_CALLS)


def _is_alone(call: Call) -> bool:
    """Large arguments take a time of their own, which earlier calls do not foretell."""
    return call.was_lost or bool(call.sizes)
