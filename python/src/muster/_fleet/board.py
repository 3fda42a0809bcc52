"""What a launched fleet and its workers use of their run's objects."""

from __future__ import annotations

from typing import Any, Callable, Protocol, TypeVar

from .._handle import Blocking
from .._objects import Counter, Map, Semaphore

T = TypeVar("T")


class Board(Protocol):
    launches: Map[Blocking]
    arrivals: Counter[Blocking]

    def places(self, workers: int) -> Semaphore[Blocking]: ...

    def patiently(self, repeatable: Callable[..., T], *arguments: Any) -> T: ...
