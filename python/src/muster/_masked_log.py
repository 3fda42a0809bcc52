"""Passes all that the package logs through one mask, whichever handlers the program has."""

from __future__ import annotations

import logging
from functools import cache
from typing import Callable

#: A logger's filters do not see its children's records.
_LOGGERS = "muster", "muster.progress"


@cache
def mask_the_log(mask: Callable[[str], str]) -> None:
    def hide(record: logging.LogRecord) -> bool:
        if (hidden := mask(message := record.getMessage())) != message:
            record.msg, record.args = hidden, None
        if record.exc_info and (hidden := mask(trace := logging.Formatter().formatException(record.exc_info))) != trace:
            record.exc_info, record.exc_text = None, hidden
        return True

    for name in _LOGGERS:
        logging.getLogger(name).addFilter(hide)
