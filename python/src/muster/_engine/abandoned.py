"""Waits under generated ids whose callers gave up."""

from __future__ import annotations

from collections import deque

from .._errors import Status
from .._wire import frames
from .calls import Call
from .effect import takes
from .request import Options, Request


class AbandonedWaits:
    """They stay under way, since their arrivals still count, and the next equal request takes one over."""

    def __init__(self) -> None:
        self._by_operation: dict[bytes, deque[Call]] = {}

    def __bool__(self) -> bool:
        return bool(self._by_operation)

    def add(self, call: Call) -> None:
        if _is_worth_keeping(call):
            self._by_operation.setdefault(call.operation, deque()).append(call)

    def answered(self, call: Call) -> None:
        if not _is_worth_keeping(call):
            self._remove(call)

    def take(self, operation: bytes) -> Call | None:
        waits = self._by_operation.get(operation)
        if waits is None:
            return None
        call = waits[0]
        self._remove(call)
        return call

    def deleted(self, deletion: Call) -> None:
        """A caller that has deleted an object means its next wait for the new one."""
        for call in [call for waits in self._by_operation.values() for call in waits]:
            if call.object_name == deletion.object_name and call.request_id < deletion.request_id:
                self._remove(call)

    def give_back(self) -> dict[Call, list[object]]:
        """Forgets the waits that have results. Returns the calls that give back what they took, and their items."""
        undoing = {}
        for call in [call for waits in self._by_operation.values() for call in waits]:
            if call.result is not None:
                self._remove(call)
                if not call.result.status and takes(call.operation):
                    target, _ = frames.split(call.operation)
                    method = "release" if call.effect == "acquire" else "put"
                    operation = frames.operation(target, method, (call.result.value,))
                    items = [call.result.value] if method == "put" else []
                    undoing[Call("generated", Request("change", Options(), operation))] = items
        return undoing

    def _remove(self, call: Call) -> None:
        waits = self._by_operation.get(call.operation)
        if waits is not None and call in waits:
            waits.remove(call)
            if not waits:
                del self._by_operation[call.operation]


def _is_worth_keeping(call: Call) -> bool:
    """A wait that came to nothing, or that can simply be made again, leaves no result to hand on."""
    if call.result is None:
        return True
    return not call.is_repeatable() and call.result.status not in (Status.WAIT_LIMIT, Status.DELETED)
