"""Times a forest's `fit` on workers that you start on other machines, and says where their time goes.

Every process needs MUSTER_CLUSTER, and BLOB_SERVERS as blobs.py describes. The machines' clocks must agree.

    forest_fleet.py save large --files 512 --slice 0 64      # on each of 64 cores, with its number
    forest_fleet.py work first > samples-0                   # for each worker of the run "first"
    forest_fleet.py fit large first --files 512 --workers 64 > fit
    forest_fleet.py report fit samples-*
"""

from __future__ import annotations

import argparse
import hashlib
import json
import logging
import os
import resource
import runpy
import sys
import threading
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from blobs import Blobs
from forest import SHAPES, TEST_ROWS, Phases, Shape, made_up, save_file

import muster

_SAMPLE_SECONDS = 0.02
_TTL_SECONDS = 3600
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
    "_survey": "survey",
    "_merge": "survey",
    "_bin": "bin",
    "work": "between stages",
}
_FORESTS_FOLDERS = {"_forest", "_teams", "_lake", "_categories"}


def shape_of(options: argparse.Namespace) -> Shape:
    shape = SHAPES[options.shape]
    return shape._replace(rows=options.rows or shape.rows, trees=options.trees or shape.trees)


def lake_of(options: argparse.Namespace) -> str:
    return f"blobs://lake/{options.shape}-{shape_of(options).rows}-{options.seed}-{options.files}"


def save(options: argparse.Namespace) -> None:
    own, count = options.slice
    for number in range(own, options.files, count):
        save_file(shape_of(options), options.seed, options.files, lake_of(options), number)


def work(options: argparse.Namespace) -> None:
    """It is `python -m muster.worker`, with a thread that watches it."""
    with muster.Client() as client:
        with suppress(muster.DidNotHappenError):  # Another process was first.
            client.namespaces.create(options.run, ttl=_TTL_SECONDS)
        namespace = client.namespaces.find(options.run)
    assert namespace is not None
    os.environ["MUSTER_NAMESPACE"] = namespace.token
    threading.Thread(target=sample, args=[threading.get_ident()], daemon=True).start()
    sys.argv[1:] = [f"--idle={_TTL_SECONDS}"]
    runpy.run_module("muster.worker", run_name="__main__")


def sample(thread: int) -> None:
    """Prints a line each second: its start and end, the CPU used, the peak memory, and the seconds at each place."""
    now, cpu = time.time(), time.process_time()
    while True:
        start, cpu_before = now, cpu
        seconds: dict[str, float] = {}
        while int(now) == int(start):
            place = place_of(thread)
            time.sleep(_SAMPLE_SECONDS)
            last, now = now, time.time()
            seconds[place] = round(seconds.get(place, 0) + now - last, 3)
        cpu, peak = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        print(json.dumps([round(start, 2), round(now, 2), round(cpu - cpu_before, 3), peak, seconds]), flush=True)


def place_of(thread: int) -> str:
    """The phase, the kind of work, and the forest's innermost line."""
    stack = [(frame.f_code, line) for frame, line in traceback.walk_stack(sys._current_frames()[thread])]
    names = {code.co_qualname for code, _ in stack}
    phase = next((phase for name, phase in _PHASES.items() if name in names), "outside")
    inner: set[str] = set()
    for code, line in stack:
        *_, folder, file = ["", *code.co_filename.split("/")]
        if folder in _FORESTS_FOLDERS and file != "retries.py":
            source = f"{file}:{line} {code.co_name}"
            break
        inner |= {folder, file}
    else:
        return f"{phase}|idle|"
    if "<frozen importlib._bootstrap>" in inner or "dispatcher.py" in inner:
        kind = "importing"
    elif "blobs.py" in inner or "storage.py" in inner or "threading.py" in inner:  # Its own threads only fetch.
        kind = "storage"
    else:
        kind = "arithmetic"
    if inner & {"_net", "_engine", "_tasks"}:
        kind = "idle" if "Shift.wait_for" in names else "waiting"
    return f"{phase}|{kind}|{source}"


def fit(options: argparse.Namespace) -> None:
    from muster.sklearn import RandomForestClassifier

    shape, log, counts = shape_of(options), logging.getLogger("muster"), Blobs().counts()
    log.setLevel(logging.DEBUG)
    log.addHandler(phases := Phases())
    log.addHandler(progress := logging.StreamHandler())
    progress.setFormatter(logging.Formatter("%(asctime)s %(message)s"))
    start, cpu = time.time(), time.process_time()
    with muster.Run(
        options.run, 0, storage="blobs://work", worker_memory=options.memory << 20, ttl=_TTL_SECONDS
    ) as run:
        run.workers = options.workers  # It launches none, and would lay the teams out for a guess.
        model = RandomForestClassifier(shape.trees, max_depth=shape.depth, random_state=options.seed, run=run)
        model.set_params(growth="levels").fit(lake_of(options), "label")
    seconds = time.time() - start
    figures = {
        "start": start,
        "seconds": round(seconds, 2),
        "billed": round(seconds * options.workers),
        "phases": phases.seconds,
        "storage": Blobs().counts() - counts,
        "driver_cpu": round(time.process_time() - cpu, 1),
        "driver_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
    }
    print(json.dumps(figures), flush=True)
    print(json.dumps(quality_of(model, shape)), flush=True)


def quality_of(model: Any, shape: Shape) -> dict[str, object]:
    """The digest is of every node of every tree."""
    x, y = made_up(shape, 0, min(TEST_ROWS, shape.rows), 10**6)

    def look_at(number: int) -> tuple[Any, bytes, int]:
        own = model.estimators_[number]
        digest = hashlib.sha256()
        for array in own.tree_.children_left, own.tree_.feature, own.tree_.threshold, own.tree_.value:
            digest.update(array.tobytes())
        return own.predict_proba(x), digest.digest(), own.tree_.node_count

    start = time.monotonic()
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        predictions, digests, nodes = zip(*threads.map(look_at, range(shape.trees)))
    return {
        "score": round(float((sum(predictions).argmax(1) == y).mean()), 4),
        "model": hashlib.sha256(b"".join(digests)).hexdigest()[:8],
        "nodes": sum(nodes),
        "scoring_seconds": round(time.monotonic() - start, 1),
    }


def report(options: argparse.Namespace) -> None:
    """In seconds of the mean worker."""
    figures = json.loads(options.fit.read_text().splitlines()[0])
    first, last = figures["start"], figures["start"] + figures["seconds"]
    tables: dict[str, dict[str, float]] = {name: defaultdict(float) for name in ("kinds", "phases", "both", "lines")}
    timeline: dict[int, Any] = {}
    cpu, peak = 0.0, 0
    for file in options.samples:
        for start, end, used, megabytes, places in map(json.loads, file.read_text().splitlines()):
            if (share := (min(end, last) - max(start, first)) / max(end - start, _SAMPLE_SECONDS)) > 0:
                cpu, peak = cpu + share * used, max(peak, megabytes)
                for place, seconds in places.items():
                    phase, kind, _ = place.split("|")
                    for table, key in zip(tables.values(), (kind, phase, f"{phase}|{kind}", place)):
                        table[key] += share * seconds / len(options.samples)
                    step = max(0, int((start - first) // options.step))
                    timeline.setdefault(step, Counter())[f"{phase}|{kind}"] += share * seconds / options.step
    print(f"{len(options.samples)} workers, {cpu / len(options.samples):.1f} s of CPU each, at most {peak} MiB")
    for name, table in tables.items():
        print(f"{name}:")
        for key in sorted(table, key=table.__getitem__, reverse=True)[:24]:
            print(f"  {table[key]:7.2f} s {table[key] / figures['seconds']:6.1%}  {key}")
    print("workers, by the second:")
    for step, busy in sorted(timeline.items()):
        print(f"  {step * options.step:4}", ", ".join(f"{count:.0f} {key}" for key, count in busy.most_common(4)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    parsers = {command: commands.add_parser(command.__name__) for command in (save, work, fit, report)}
    for command, own in parsers.items():
        own.set_defaults(command=command)
        if command in (save, fit):
            own.add_argument("shape", choices=[name for name, shape in SHAPES.items() if shape.classes])
            own.add_argument("--files", type=int, required=True)
            own.add_argument("--rows", type=int)
            own.add_argument("--trees", type=int)
            own.add_argument("--seed", type=int, default=0)
        if command in (work, fit):
            own.add_argument("run")
    parsers[save].add_argument("--slice", type=int, nargs=2, default=[0, 1], metavar=("OWN", "COUNT"))
    parsers[fit].add_argument("--workers", type=int, required=True, help="how many you have started")
    parsers[fit].add_argument("--memory", type=int, default=2048, help="of a worker, in MiB")
    parsers[report].add_argument("fit", type=Path)
    parsers[report].add_argument("samples", type=Path, nargs="+")
    parsers[report].add_argument("--step", type=int, default=5, help="of the timeline, in seconds")
    options = parser.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
