"""Ends a worker's waiting for a cluster that has gone."""

from __future__ import annotations

import logging
import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Callable

from .._errors import MusterError, Status
from .board import Board

#: For a launched worker. If the cluster comes back, its driver launches another.
SECONDS_WITHOUT_CLUSTER = 300.0
#: Longer than an election takes, since a call that has outlasted the time limit may still have a result to store.
_LEAST_SECONDS = 5.0
_SHORTEST_PAUSE_SECONDS = 1.0
_LONGEST_PAUSE_SECONDS = 30.0


@contextmanager
def closed_if_stranded(board: Board, seconds_left: Callable[[], float], patience: float) -> Iterator[None]:
    """Closes the board's client once the cluster has been silent for `patience` seconds, or up to the time limit."""
    ended, has_given_up = threading.Event(), threading.Event()
    addresses = ",".join(board.client._session.driver().engine.settings.addresses)

    def answers_within(seconds: float) -> bool:
        end = time.monotonic() + seconds
        while (left := end - time.monotonic()) > 0:
            try:
                board.client.with_deadline(left).counter(board.drivers.name).get()
                return True
            except MusterError as error:
                if error.status not in (Status.NO_ANSWER, Status.NOT_SENT) or ended.wait(0.1):
                    return True
        return False

    def watch() -> None:
        while not ended.wait(min(max(_SHORTEST_PAUSE_SECONDS, seconds_left() / 4), _LONGEST_PAUSE_SECONDS)):
            if not answers_within(max(_LEAST_SECONDS, min(seconds_left(), patience))):
                has_given_up.set()
                logging.getLogger("muster").warning("The worker has given up waiting for its cluster at %s", addresses)
                board.client._session.driver().engine.procedures.default_deadline = 0  # Nor is closing to wait for it.
                with suppress(MusterError):
                    board.client.close()
                return

    try:
        if math.isfinite(min(seconds_left(), patience)):
            threading.Thread(target=watch, name="muster-stranding", daemon=True).start()
        yield
    except MusterError as error:
        if has_given_up.is_set():
            raise type(error)(error.status, f"the worker could not reach its cluster at {addresses}") from None
        raise
    finally:
        ended.set()
