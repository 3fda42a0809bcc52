"""What forest_fleet.py records of a process or a machine, as lines of JSON that forest_report.py reads."""

from __future__ import annotations

import json
import os
import resource
import socket
import sys
import threading
import time
import traceback
from pathlib import Path
from typing import Any, Callable

from muster._tasks.sets import Tasks

#: A sample's phase is that of the first of these functions that is on the worker's stack.
_PHASES = {
    "_finish.<locals>.move": "move",
    "_finish.<locals>.grow": "subtrees",
    "_finish.<locals>.graft": "graft",
    "_InStore.each": "between moves and subtrees",
    "_InStore.report": "graft",
    "_InStore.decide": "tops",
    "take_part": "joining",
    "_count": "census",
    "_tally": "categories",
    "_sum": "categories",
    "_survey": "survey",
    "_merge": "merging",
    "_bin": "bin",
    "work": "between stages",
}
_FORESTS_FOLDERS = {"_forest", "_teams", "_lake", "_categories", "sklearn"}


def record(kind: str, *fields: object) -> None:
    """In one write, since a machine's processes share their output."""
    line = json.dumps([kind, f"{socket.gethostname()}/{os.getpid()}", *fields], separators=(",", ":"))
    os.write(1, f"{line}\n".encode())


def watch_this_thread(kind: str, every_seconds: float) -> None:
    threading.Thread(target=_sample, args=[kind, threading.get_ident(), every_seconds], daemon=True).start()


def _sample(kind: str, thread: int, every_seconds: float) -> None:
    """A line for each second: its start and end, the CPU used, the peak memory, and the seconds at each place."""
    now, cpu = time.time(), 0.0
    while True:
        start, cpu_before = now, cpu
        seconds: dict[str, float] = {}
        while int(now) == int(start):
            place = _place_of(thread)
            time.sleep(every_seconds)
            last, now = now, time.time()
            seconds[place] = round(seconds.get(place, 0) + now - last, 3)
        cpu, peak = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        record(kind, round(start, 2), round(now, 2), round(cpu - cpu_before, 3), peak, seconds)


def _place_of(thread: int) -> str:
    """The phase, the kind of work, and the forest's innermost line."""
    stack = [(frame.f_code, line) for frame, line in traceback.walk_stack(sys._current_frames()[thread])]
    names = {code.co_qualname for code, _ in stack}
    phase = next((phase for name, phase in _PHASES.items() if name in names), "outside")
    if "_find_and_load" in names or "Dispatcher.compile" in names:
        return f"{phase}|importing|"
    inner: set[str] = set()
    for code, line in stack:
        *_, folder, file = ["", *code.co_filename.split("/")]
        if folder in _FORESTS_FOLDERS and file != "retries.py":
            source = f"{file}:{line} {code.co_name}"
            break
        inner |= {folder, file}
    else:
        return f"{phase}|idle|"
    # Its own threads only fetch and write.
    kind = "storage" if inner & {"blobs.py", "storage.py", "threading.py"} else "arithmetic"
    if inner & {"_net", "_engine", "_tasks", "board.py"}:
        kind = "idle" if "Shift.wait_for" in names else "waiting"
    return f"{phase}|{kind}|{source}"


def watch_sets_of_tasks() -> None:
    """A line for each set: when the worker came, began its first task, ended its last one, and had the result."""
    run = Tasks.run

    def timed_run(tasks: Any, body: Callable[[Any], object], **terms: Any) -> Any:
        came, marks = time.time(), []

        def timed_body(task: Any) -> object:
            marks.append(time.time())
            try:
                return body(task)
            finally:
                marks.append(time.time())

        value = run(tasks, timed_body, **terms)
        times = [round(each, 3) for each in (came, *marks[:1], *marks[-1:], time.time())]
        record("set", tasks.name.split("/", 3)[-1], getattr(value, "nbytes", None), len(marks) // 2, times)
        return value

    Tasks.run = timed_run  # type: ignore[method-assign, assignment]


def watch_machine(role: str, link: str) -> None:
    """A line for each second: its busy, withheld and all ticks, bytes in and out, and available KiB."""

    def lines(name: str) -> dict[str, list[str]]:
        rows = (line.replace(":", " ").split() for line in Path("/proc", name).read_text().splitlines())
        return {row[0]: row[1:] for row in rows}

    while True:
        ticks, traffic = list(map(int, lines("stat")["cpu"][:8])), lines("net/dev")[link]
        counts = sum(ticks[:3] + ticks[5:7]), ticks[7], sum(ticks), int(traffic[0]), int(traffic[8])
        record("machine", role, round(time.time(), 2), counts, int(lines("meminfo")["MemAvailable"][0]))
        time.sleep(1)
