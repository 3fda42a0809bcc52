"""Keeps a worker from answering with other versions of Muster or the program's modules than its driver has."""

from __future__ import annotations

import os
from importlib.machinery import ModuleSpec

from .._import_witness import import_check
from .code import Code, note_done_without


class _Refusal(BaseException):
    """It passes handlers that would go on without the module."""


class ImportGuard:
    """Refuses other versions during a call. A worker that imported one could make no further call.

    It is no generator, since `contextmanager` assigns to the exceptions that pass, which a frozen one forbids.
    """

    def __init__(self, drivers: Code, refused: dict[str, ModuleSpec]) -> None:
        self._drivers = drivers
        self._refused = refused
        self._asked: list[ModuleSpec] = []
        self._worker = os.getpid()
        #: A task that the call has left keeps its context.
        self._has_ended = False

    def __enter__(self) -> None:
        self._outer = import_check.set(self._check)

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        self._has_ended = True
        import_check.reset(self._outer)
        uncaught = self._asked.pop() if isinstance(error, _Refusal) else None
        for spec in self._asked:
            note_done_without(spec)
        if error is not None and uncaught is not None:
            raise other_version_error(uncaught.name, self._drivers).with_traceback(error.__traceback__) from None

    def _check(self, spec: ModuleSpec, by_path: bool) -> None:
        wanted = self._drivers.modules.get(spec.name)
        if by_path and (wanted is None or wanted.path != spec.origin):  # Another file may only borrow the name.
            return
        if not self._has_ended and self._drivers.differs_from_file(spec):
            if os.getpid() != self._worker:  # A pool would wait for ever for a child that had ended.
                raise other_version_error(spec.name, self._drivers)
            self._asked.append(spec)
            self._refused[spec.name] = spec
            raise _Refusal


def release_of(code_key: str) -> str:
    """Of whoever made the key."""
    return code_key.rpartition("-")[0]


def other_release_error(workers: str, drivers: str) -> RuntimeError:
    return RuntimeError(
        f"the call's worker has release {workers} of Muster, and the driver {drivers}: install the same for both"
    )


def overdue_error(call_limit: float) -> TimeoutError:
    return TimeoutError(f"the call took longer than the run's call_limit of {call_limit:g} s")


def other_version_error(name: str, drivers: Code) -> ImportError:
    if drivers.modules[name].is_doubtful():
        message = (
            f"the file of the module {name} has changed since the driver began, and nothing shows which version the "
            "driver has: reload the module, or import muster before it"
        )
    else:
        message = (
            f"the call's worker has another version of the module {name} than the driver has imported: "
            "give both the same, and start them again"
        )
    return ImportError(message, name=name)
