"""Whether asyncio has stopped waiting for a thread, as after a timeout around `to_thread`. The thread itself goes on.

Neither `asyncio` nor `concurrent.futures` tells the thread, so this reads their own records.
"""

from __future__ import annotations

import sys
from functools import partial

from ._typing import Any, Callable


def watch() -> Callable[[], bool] | None:
    """None unless an executor has given the running thread its job. Any thread may call the result."""
    pools = sys.modules.get("concurrent.futures.thread")
    if pools is None or "asyncio" not in sys.modules:
        return None
    frame: Any = sys._getframe()
    while frame is not None and frame.f_code is not pools._WorkItem.run.__code__:
        frame = frame.f_back
    return None if frame is None else partial(_is_left, frame.f_locals["self"].future)


def _is_left(job: Any) -> bool:
    for callback in list(getattr(job, "_done_callbacks", ())):
        if getattr(callback, "__module__", None) == "asyncio.futures":
            cells = dict(zip(callback.__code__.co_freevars, callback.__closure__))
            if "destination" in cells and cells["destination"].cell_contents.cancelled():
                return True
    return False
