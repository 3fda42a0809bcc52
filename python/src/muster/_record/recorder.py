"""Reports on a run to the cluster's directory, which keeps the last report and takes silence for a crash."""

from __future__ import annotations

import json
import threading
import time
from contextlib import suppress
from typing import Any, Callable

from .._client import Client
from .._engine.engine import NAMESPACES
from .._errors import MusterError, Status
from .._namespaces import Namespace
from . import showable_end
from .failures import Failures, first_and_latest
from .fits import FitProgress
from .log import has_terminal, log_report

_REPORT_EVERY_SECONDS = 2.0
_FIRST_LOG_SECONDS = 10.0
_LONGEST_LOG_SECONDS = 60.0
_HASTY_SECONDS = 2.0
#: Or a finished run would look crashed for the sake of one election.
_SECONDS_TO_REPORT_FINISH = 15.0
#: The directory's limit.
_MOST_BYTES = 48 << 10
_LONGEST_NAME = 120
_NO_STATUS = {"workers": 0, "working": 0, "deaths": 0, "worker_millis": 0, "calls": []}


class Recorder:
    """It asks the cluster two things in each period, however many the workers, who do nothing for it."""

    def __init__(
        self,
        client: Client,
        namespace: Namespace,
        driver: int,
        carries_on: bool,
        workers: int,
        failures: Failures,
        status: Callable[[], dict[str, Any]],
        counts: Callable[[], tuple[int, int]],
    ) -> None:
        """`status` asks the run's line in haste, and `counts` gives the calls that were submitted and have ended."""
        self._client, self._namespace, self._driver, self._workers = client, namespace, driver, workers
        self._failures, self._ask_status, self._counts = failures, status, counts
        #: The latest one.
        self.fit: FitProgress | None = None
        self._started, self._began = time.time(), time.monotonic()
        #: The last report of the driver whose work this one carries on. None until that has been read.
        self._earlier: dict[str, Any] | None = None if carries_on else {}
        self._status: tuple[dict[str, Any], float] = _NO_STATUS, 0.0
        self._ending = threading.Lock()
        self._ended = threading.Event()
        self._note("running", _HASTY_SECONDS)
        threading.Thread(target=self._keep_reporting, name="muster-record", daemon=True).start()

    def end(self, state: str, error: BaseException | None = None) -> None:
        """Only the first end counts."""
        if not self._ending.acquire(blocking=False):
            return
        self._ended.set()
        if error is not None:
            self._failures.add(error)
        is_there = self._note(state, _SECONDS_TO_REPORT_FINISH if state == "finished" else _HASTY_SECONDS)
        log_report(self._namespace.name, state if is_there else "cancelled", self._report())

    def _keep_reporting(self) -> None:
        logs_at = _FIRST_LOG_SECONDS
        while not self._ended.wait(_REPORT_EVERY_SECONDS) and self._note("running", _HASTY_SECONDS):
            seconds = time.monotonic() - self._began
            if seconds >= logs_at and not (self._ended.is_set() or has_terminal()):
                logs_at = seconds + min(max(_FIRST_LOG_SECONDS, seconds / 4), _LONGEST_LOG_SECONDS)
                log_report(self._namespace.name, "running", self._report())

    def _note(self, state: str, seconds: float) -> bool:
        """Returns False once the namespace is gone. A report that is lost is made up for by the next."""
        with suppress(MusterError):
            self._status = self._ask_status(), time.monotonic()
        directory = self._client.with_deadline(seconds).object(*NAMESPACES)
        run = self._namespace.name, self._namespace.generation
        try:
            if self._earlier is None:
                self._earlier = json.loads(directory.read("run-report", *run) or "{}")
            directory.call("note-run", *run, self._driver, state, _packed(self._report()))
        except MusterError as error:
            return error.status is not Status.FAILED
        return True

    def _report(self) -> dict[str, Any]:
        """`WatchedRun` reads it in Java."""
        (status, asked_at), earlier, fit, now = self._status, self._earlier or {}, self.fit, time.monotonic()
        started = earlier.get("started", self._started)
        calls, calls_done = self._counts()
        return {
            "started": started,
            "seconds": round(max(0, self._started - started) + now - self._began, 3),
            "drivers": earlier.get("drivers", 0) + 1,
            "workers": self._workers,
            "working": status["working"],
            "idle": status["workers"] - status["working"],
            "deaths": status["deaths"],
            "worker_seconds": status["worker_millis"] / 1000,
            "progress": {
                "calls": calls,
                "calls_done": calls_done,
                "phase": fit and fit.phase,
                "trees": fit.trees if fit else 0,
                "trees_done": fit.trees_done if fit else 0,
                "seconds_left": fit and fit.seconds_left(_inherited_trees(earlier, fit)),
            },
            "calls": [
                {
                    "function": showable_end(call["function"].rpartition(":")[0], _LONGEST_NAME),
                    "worker": showable_end(call["worker"], _LONGEST_NAME),
                    "seconds": round(call["millis"] / 1000 + now - asked_at, 1),
                }
                for call in status["calls"]
            ],
            "error_count": earlier.get("error_count", 0) + self._failures.count,
            "errors": first_and_latest(earlier.get("errors", []) + self._failures.kept),
        }


def _inherited_trees(earlier: dict[str, Any], fit: FitProgress) -> int:
    """Those that an earlier driver has grown come at once, and say nothing of the pace."""
    progress = earlier.get("progress", {})
    return int(progress["trees_done"]) if progress.get("trees") == fit.trees else 0


def _packed(report: dict[str, Any]) -> bytes:
    """If it is too long, the youngest calls make way, and then the errors in the middle."""
    calls, errors = report["calls"], report["errors"]
    while len(packed := json.dumps(report, ensure_ascii=False, separators=(",", ":")).encode()) > _MOST_BYTES:
        if len(calls) > 10 or not errors:
            del calls[len(calls) // 2 :]
        else:
            del errors[len(errors) // 2]
    return packed
