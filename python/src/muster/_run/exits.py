"""Notes the `SystemExit` that ends a program, since Python tells the functions of `atexit` nothing of it."""

from __future__ import annotations

import dis
import sys
import threading
from contextlib import suppress
from types import CodeType, FrameType
from typing import Any, Callable

from .._exit_witness import final_exits, mark_exits

#: Python has it from 3.12 on.
_monitoring: Any = getattr(sys, "monitoring", None)
#: Python sets the others aside for debuggers, profilers and the like.
_TOOLS = (4, 3)
_UNKNOWN_STATUS = (
    "the program ended by a SystemExit whose status this Python does not tell, so its work is kept: "
    "open the run in a with block, or close it"
)


class ExitWatch:
    """It costs a call for each frame that an exception leaves, so it runs only while some run has no `with` block.

    Before Python 3.12 only tracing, which slows the whole program, shows exceptions. There it wraps `sys.exit`,
    and of any other exit knows only that the program did not reach its end.
    """

    def __init__(self) -> None:
        #: By each run's id, what it does once the program's main thread has ended.
        self._runs: dict[int, Callable[[], None]] = {}
        self._lock = threading.RLock()
        self._tool: int | None = None
        self._outermost: CodeType | None = None
        #: Where nothing tells of exceptions: the program's outermost frame.
        self._frame: FrameType | None = None
        self._exit: SystemExit | None = None

    def error(self) -> BaseException | None:
        """What has ended the program, if anything has."""
        known = self._exit or next(iter(final_exits), None) or getattr(sys, "last_value", None)
        if known is None and (frame := self._frame) is not None:
            last = dis.opname[frame.f_code.co_code[frame.f_lasti]]
            return None if last.startswith("RETURN_") else SystemExit(_UNKNOWN_STATUS)
        return known

    def begin_for(self, run: object, on_end: Callable[[], None]) -> None:
        with self._lock:
            self._runs[id(run)] = on_end
            if self._tool is not None or self._frame is not None:
                return
            frame = sys._current_frames().get(threading.main_thread().ident or 0)
            while frame is not None and frame.f_back is not None:
                frame = frame.f_back
            self._outermost = None if frame is None else frame.f_code
            self._tool = next((tool for tool in _TOOLS if _monitoring and _monitoring.get_tool(tool) is None), None)
            if self._tool is None:
                self._frame = frame
                mark_exits()
            else:
                _monitoring.use_tool_id(self._tool, "muster")
                _monitoring.register_callback(self._tool, _monitoring.events.PY_UNWIND, self._on_unwind)
                _monitoring.set_events(self._tool, _monitoring.events.PY_UNWIND)

    def end_for(self, run: object) -> None:
        with self._lock:
            self._runs.pop(id(run), None)
            if not self._runs and self._tool is not None:
                _monitoring.set_events(self._tool, 0)
                _monitoring.free_tool_id(self._tool)
                self._tool = None
            if not self._runs:
                self._frame = None

    def tell_of_end(self) -> None:
        for on_end in list(self._runs.values()):
            on_end()

    def _on_unwind(self, code: CodeType, _offset: int, error: BaseException) -> None:
        if code is self._outermost and isinstance(error, SystemExit):
            self._exit = error


exit_watch = ExitWatch()
# As the standard executors do: this comes before the functions of `atexit`, which may delete the calls' files.
with suppress(RuntimeError):  # The main thread has ended already.
    threading._register_atexit(exit_watch.tell_of_end)  # type: ignore[attr-defined]
