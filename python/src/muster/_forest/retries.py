"""Reads and writes of files that are tried again, since object stores refuse some requests now and then."""

from __future__ import annotations

import logging
import time
from random import SystemRandom
from typing import Any, Callable, TypeVar

from .._errors import without_secrets

T = TypeVar("T")

SECONDS_OF_TRYING = 60.0
_FIRST_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS = 0.1, 5.0
#: Waiting mends none of these. Each file system has its own kinds of all the rest.
_LASTING = (ValueError, TypeError, FileNotFoundError, ImportError, MemoryError)


def despite_failures(doing: str, action: Callable[..., T], *arguments: Any, is_new_place: bool = False) -> T:
    """Where no request has succeeded yet, a refusal more likely means wrong credentials than expired ones."""
    end, pause = None, _FIRST_PAUSE_SECONDS
    while True:
        try:
            return action(*arguments)
        except _LASTING:
            raise
        except Exception as error:
            if is_new_place and isinstance(error, PermissionError):
                raise
            if end is None:
                end = time.monotonic() + SECONDS_OF_TRYING
                logging.getLogger("muster").warning("%s", without_secrets(f"Trying again after {error!r} in {doing}"))
            if time.monotonic() >= end:
                raise OSError(f"{doing} has failed for {SECONDS_OF_TRYING:g} s: {error!r}") from error
        time.sleep(pause * SystemRandom().uniform(0.5, 1.5))
        pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)
