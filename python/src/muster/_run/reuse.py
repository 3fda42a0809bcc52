"""Which calls may get the result of an earlier driver's equal call."""

from __future__ import annotations

import logging
import threading
from collections import Counter


class PureFunction:
    """Its result depends only on its pickle, or it checks whatever else it reads. So any driver may reuse that."""


class Reuse:
    """A call may read files that have been mended since, so the user must ask for its earlier result."""

    def __init__(self, is_asked_for: bool) -> None:
        self._is_asked_for = is_asked_for
        self._unreported: Counter[str] = Counter()
        self._lock = threading.Lock()

    def allows(self, is_pure: bool) -> bool:
        return self._is_asked_for or is_pure

    def announce(self) -> None:
        effect = (
            "equal calls get the results that it left, whether or not the files that they read have changed"
            if self._is_asked_for
            else "forests go on where it stopped, and all other calls are made again, since reuse=True was not given"
        )
        logging.getLogger("muster").warning(
            "The run is carrying on from an earlier driver, which did not end: %s", effect
        )

    def count(self, function: str) -> None:
        with self._lock:
            self._unreported[function] += 1

    def report(self) -> None:
        with self._lock:
            counts, self._unreported = self._unreported, Counter()
        if counts:
            listed = ", ".join(f"{count} of {function!r}" for function, count in counts.most_common())
            logging.getLogger("muster").warning("The run has reused results of earlier drivers: %s", listed)
