"""What forest_fleet.py records of a process or a machine, as lines of JSON that forest_report.py reads."""

from __future__ import annotations

import json
import logging
import os
import resource
import socket
import sys
import threading
import time
import traceback
from pathlib import Path
from types import FrameType

#: A sample's phase is that of the first of these functions that is on the worker's stack.
_PHASES = {
    "_Member.serve": "beside its lanes",
    "take_part": "joining",
    "_read_again": "reading again",
    "_count": "census",
    "_tally": "categories",
    "_sum": "categories",
    "_survey": "survey",
    "_Holder._merge": "merging",
    "_bin": "bin",
    "work": "between stages",
}
#: The threads of a team's member. They overlap, so their times add up to more than the fit's.
_LANES = {f"muster-forest-{lane}{own}": lane for lane in ("count", "move", "pack", "captain") for own in ("", "-ahead")}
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
            frames = sys._current_frames()
            lanes = {own.ident: _LANES[own.name] for own in threading.enumerate() if own.name in _LANES}
            places = [_place_of(frames[own], lanes.get(own)) for own in (thread, *lanes) if own in frames]
            del frames  # They hold their functions' arrays.
            time.sleep(every_seconds)
            last, now = now, time.time()
            for place in filter(None, places):
                seconds[place] = round(seconds.get(place, 0) + now - last, 3)
        cpu, peak = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        record(kind, round(start, 2), round(now, 2), round(cpu - cpu_before, 3), peak, seconds)


def _place_of(top: FrameType, lane: str | None) -> str | None:
    """The phase, the kind of work, and the forest's innermost line. An idle lane has none."""
    stack = [(frame.f_code, line) for frame, line in traceback.walk_stack(top)]
    names = {code.co_qualname for code, _ in stack}
    if "_Member._next" in names or (lane and "_Member._handle" not in names):
        return None
    phase = lane or next((phase for name, phase in _PHASES.items() if name in names), "outside")
    if phase == "beside its lanes" and "Plan.load" in names:
        phase = "loading"
    if "_find_and_load" in names or "Dispatcher.compile" in names:
        return f"{phase}|importing|"
    inner: set[str] = set()
    for code, line in stack:
        *_, folder, file = ["", *code.co_filename.split("/")]
        if folder in _FORESTS_FOLDERS and file not in ("retries.py", "shelf.py"):
            source = f"{file}:{line} {code.co_name}"
            break
        inner |= {folder, file}
    else:
        return f"{phase}|idle|"
    # Its own threads only fetch and write.
    kind = "storage" if inner & {"blobs.py", "storage.py", "places.py", "threading.py"} else "arithmetic"
    if inner & {"_net", "_engine", "_tasks"}:
        kind = "idle" if "Shift.wait_for" in names else "waiting"
    return f"{phase}|{kind}|{source}"


class _Steps(logging.Handler):
    def emit(self, said: logging.LogRecord) -> None:
        if said.msg.startswith("batch") and isinstance(said.args, tuple):
            batch, step, *party, seconds = said.args
            record("chore" if party else "step", batch, step, round(said.created, 3), float(f"{seconds:.3f}"))


def watch_steps() -> None:
    """A line for each step of a captain, and for each of its chores: the batch, the step, its end and its seconds."""
    logging.getLogger("muster").setLevel(logging.DEBUG)
    logging.getLogger("muster").addHandler(_Steps())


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
