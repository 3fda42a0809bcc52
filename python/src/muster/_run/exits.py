"""Notes the `SystemExit` that ends a program, since Python tells the functions of `atexit` nothing of it."""

from __future__ import annotations

import sys
import threading
from types import CodeType
from typing import Any

#: Python has it from 3.12 on.
_monitoring: Any = getattr(sys, "monitoring", None)
#: Python sets the others aside for debuggers, profilers and the like.
_TOOLS = (4, 3)


class ExitWatch:
    """It costs a call for each frame that an exception leaves, so it runs only while some run has no `with` block."""

    def __init__(self) -> None:
        self._runs: set[int] = set()
        self._lock = threading.RLock()
        self._tool: int | None = None
        self._outermost: CodeType | None = None
        self._exit: SystemExit | None = None

    def error(self) -> BaseException | None:
        """What has ended the program, if anything has."""
        return self._exit or getattr(sys, "last_value", None)

    def begin_for(self, run: object) -> None:
        with self._lock:
            self._runs.add(id(run))
            if _monitoring is None or self._tool is not None:
                return
            frame = sys._current_frames().get(threading.main_thread().ident or 0)
            while frame is not None:
                self._outermost, frame = frame.f_code, frame.f_back
            self._tool = next((tool for tool in _TOOLS if _monitoring.get_tool(tool) is None), None)
            if self._tool is not None:
                _monitoring.use_tool_id(self._tool, "muster")
                _monitoring.register_callback(self._tool, _monitoring.events.PY_UNWIND, self._on_unwind)
                _monitoring.set_events(self._tool, _monitoring.events.PY_UNWIND)

    def end_for(self, run: object) -> None:
        with self._lock:
            self._runs.discard(id(run))
            if not self._runs and self._tool is not None:
                _monitoring.set_events(self._tool, 0)
                _monitoring.free_tool_id(self._tool)
                self._tool = None

    def _on_unwind(self, code: CodeType, _offset: int, error: BaseException) -> None:
        if code is self._outermost and isinstance(error, SystemExit):
            self._exit = error


exit_watch = ExitWatch()
