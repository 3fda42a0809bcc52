"""Tells the errors that the client expects from those of the same class that a signal handler raises."""

from __future__ import annotations

import errno


def is_from_system(error: OSError) -> bool:
    """A handler's `TimeoutError` is an `OSError` too, but lacks the number of a connection's."""
    return not isinstance(error, TimeoutError) or error.errno == errno.ETIMEDOUT


def is_from_builtin(error: BaseException) -> bool:
    """Whether no Python function, such as a handler, lies between the one that has caught it and its source."""
    return error.__traceback__ is None or error.__traceback__.tb_next is None
