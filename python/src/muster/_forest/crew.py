"""Who does a forest's work: a run's workers, or else this process."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from functools import partial
from typing import Any, Callable, NamedTuple, TypeVar

from .._run.run import Run

T = TypeVar("T")


class Crew(NamedTuple):
    run: Run | None

    @property
    def size(self) -> int:
        return 1 if self.run is None else max(1, self.run.workers)

    def map(self, function: Callable[[Any, Any], T], common: object, items: Iterable[Any]) -> Iterator[T]:
        """Calls `function(common, item)` for each item, and sends `common` only once."""
        if self.run is None:
            return map(partial(function, common), items)
        return self.run.executor.map(partial(function, self.run.share(common)), items)
