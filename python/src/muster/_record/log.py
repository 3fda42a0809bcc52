"""What a driver says of its run's progress and end."""

from __future__ import annotations

import logging
import sys
from contextlib import suppress
from typing import Any

from . import showable_end

_log = logging.getLogger("muster.progress")
_LONGEST_LINE = 2000


def has_terminal() -> bool:
    with suppress(AttributeError, ValueError):  # There is no stream, or it is closed.
        return sys.stderr.isatty()
    return False


def log_report(name: str, state: str, report: dict[str, Any]) -> None:
    progress, is_running = report["progress"], state == "running"
    if progress["phase"] is None:
        parts = ["{calls_done} of {calls} calls done".format(**progress)]
    else:
        left = "" if progress["seconds_left"] is None or not is_running else ", about {seconds_left:.0f} s left"
        parts = [("{phase}, {trees_done} of {trees} trees" + left).format(**progress)]
    workers = "workers: {workers} asked for" + (", {working} working, {idle} idle" if is_running else "")
    parts.append((workers + "; worker-seconds: {worker_seconds:.0f}; deaths: {deaths}").format(**report))
    parts.append(f"errors: {report['error_count']}")
    if is_running and report["calls"]:
        parts.append("oldest call: {function!r} on {worker!r} for {seconds:.0f} s".format(**report["calls"][0]))
    verb = "has been running for" if is_running else f"{'was cancelled' if state == 'cancelled' else state} after"
    _say(showable_end(f"The run {name!r} {verb} {report['seconds']:.0f} s: {'; '.join(parts)}", _LONGEST_LINE))


def _say(line: str) -> None:
    """A program that has not set up logging would otherwise show only warnings."""
    if _log.hasHandlers():
        _log.info("%s", line)
    elif _log.level <= logging.INFO and sys.stderr is not None:
        with suppress(OSError, ValueError):
            print(line, file=sys.stderr, flush=True)
