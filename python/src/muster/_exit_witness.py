"""Before Python 3.12, notes the status of a `sys.exit` that ends the program.

`sys.exit(main())` looks the function up before `main` opens a run, so this begins with `import muster`.
"""

from __future__ import annotations

import sys

from ._typing import Any

#: It has one item once such an exit has ended the program.
final_exits: list[SystemExit] = []


class _Mark:
    """Lives as long as one `SystemExit`. If that has ended the program, Python frees it from outside any frame."""

    def __init__(self, code: object) -> None:
        self._code = code

    def __del__(self) -> None:
        if sys._getframe().f_back is None:
            final_exits.append(SystemExit(self._code))

    def __reduce__(self) -> tuple[Any, ...]:
        """Another process's exit says nothing of this one's."""
        return type(None), ()


def mark_exits() -> None:
    import threading
    from functools import wraps

    plain = sys.exit

    @wraps(plain)
    def marking_exit(*status: Any) -> None:
        try:
            plain(*status)
        except SystemExit as error:
            if threading.current_thread() is threading.main_thread():
                vars(error)["_muster_mark"] = _Mark(error.code)
            raise

    if not hasattr(plain, "_muster_marks"):
        vars(marking_exit)["_muster_marks"] = True
        vars(sys)["exit"] = marking_exit


if not hasattr(sys, "monitoring"):
    mark_exits()
