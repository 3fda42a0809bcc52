"""Times the front of a fit on many forked workers of one Linux machine, and counts what each process asks for.

It uses the cluster that MUSTER_CLUSTER names. The table and storage are folders behind a slow link for each process:

    python3 python/bench/forest_front.py night --workers 16 64 256 --rows 20000 --lake /dev/shm/lake
    python3 python/bench/forest_front.py large --workers 64 --stalled 0.01 --slow 2 --lake /dev/shm/lake

The fit is stopped once the table is binned, and the digest is of its bins and edges.
"""

from __future__ import annotations

import argparse
import hashlib
import json
import logging
import multiprocessing
import os
import random
import signal
import tempfile
import threading
import time
import uuid
from pathlib import Path
from typing import Any

import fsspec
import night
import numpy
import pyarrow.parquet
from forest import SHAPES, Phases, saved
from fsspec.implementations.local import LocalFileSystem

import muster
import muster.worker
from muster._forest import front, warming
from muster._session import Session
from muster.sklearn import RandomForestClassifier, _training

_COUNTED = "calls", "requests", "kb_read", "kb_written", "kb_of_table"
_STALL_SECONDS, _PAUSE_SECONDS = 8.0, 0.02


class Slow(LocalFileSystem):  # type: ignore[misc]
    protocol = "slow"
    options: argparse.Namespace
    #: This process's, in the order of `_COUNTED`.
    counts: Any
    link = threading.Lock()

    @classmethod
    def _strip_protocol(cls, path: str) -> str:
        return str(super()._strip_protocol(path.removeprefix("slow://")))

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        with open(self._strip_protocol(path), "rb") as file:
            file.seek(start or 0)
            data = file.read(-1 if end is None else end - (start or 0))
        self.carry(len(data), "kb_of_table" if path.endswith(".parquet") else "kb_read")
        return data

    def _open(self, path: str, mode: str = "rb", **others: Any) -> Any:
        file = super()._open(path, mode, **others)
        write = file.f.write
        file.write = lambda data: self.carry(len(data), "kb_written") or write(data)
        return file

    def carry(self, size: int, kind: str) -> None:
        self.counts[_COUNTED.index("requests")] += 1
        self.counts[_COUNTED.index(kind)] += size / 1000
        is_stalled = kind == "kb_written" and random.SystemRandom().random() < self.options.stalled
        time.sleep(self.options.latency + _STALL_SECONDS * is_stalled)
        with self.link:
            time.sleep(size / 1e6 / self.options.link)


class _Binned(Exception):
    pass


def _save_night(rows: int, path: Path) -> None:
    table = night.table_of(int(path.stem) * rows, (int(path.stem) + 1) * rows, 0)
    texts = [field.name for field in table.schema if field.type == "string"]
    pyarrow.parquet.write_table(table, path, use_dictionary=texts)


def lake_for(options: argparse.Namespace, files: int) -> str:
    if options.shape != "night":
        return saved(SHAPES[options.shape]._replace(rows=options.rows * files), 0, files, options.lake)
    (folder := Path(options.lake, f"night-{options.rows}-{files}")).mkdir(parents=True, exist_ok=True)
    lacking = [path for number in range(files) if not (path := folder / f"{number:05}.parquet").exists()]
    with multiprocessing.get_context("spawn").Pool(len(os.sched_getaffinity(0))) as pool:
        pool.starmap(_save_night, [(options.rows, path) for path in lacking])
    return str(folder)


def serve(counts: Any, tokens: Any) -> None:
    Slow.counts = counts
    muster.worker.handler({"namespace": tokens.get(), "idle": 3600})


def hinder(pids: list[int], is_over: threading.Event) -> None:
    """They are stopped for three quarters of the time."""
    while not is_over.is_set():
        for pause, seconds in (signal.SIGSTOP, 3 * _PAUSE_SECONDS), (signal.SIGCONT, _PAUSE_SECONDS):
            for pid in pids:
                os.kill(pid, pause)
            time.sleep(seconds)


def fit(options: argparse.Namespace, workers: int) -> None:
    lake, context = lake_for(options, workers * options.files), multiprocessing.get_context("fork")
    counts = numpy.frombuffer(context.RawArray("d", (workers + 1) * len(_COUNTED))).reshape(workers + 1, -1)
    tokens, is_over, figures = context.SimpleQueue(), threading.Event(), dict[str, object]()
    processes = [context.Process(target=serve, args=(own, tokens), daemon=True) for own in counts[1:]]
    for process in processes:
        process.start()
    Slow.counts, parts_of = counts[0], front.Front.parts

    def stop(own: front.Front, staff: Any, binning: Any, with_targets: bool) -> None:
        parts = parts_of(own, staff, binning, with_targets)
        figures.update(seconds=round(time.monotonic() - start, 1), phases=dict(phases.seconds))
        figures["driver"] = dict(zip(_COUNTED, counts[0].astype(int).tolist()), cpu=round(time.process_time() - cpu, 1))
        for name, way in ("mean_worker", numpy.mean), ("most_of_a_worker", numpy.max):
            figures[name] = dict(zip(_COUNTED, way(counts[1:], axis=0).astype(int).tolist()))
        options.latency, options.link, digest = 0, 1e9, hashlib.sha256(binning._edges)
        for binned in staff.shelf.get_all([part.binned for part in parts]):
            digest.update(binned.bins)
        figures["digest"] = digest.hexdigest()[:8]
        raise _Binned

    front.Front.parts = stop  # type: ignore[assignment]
    (log := logging.getLogger("muster")).setLevel(logging.DEBUG)
    threading.Thread(target=hinder, args=([own.pid for own in processes[: options.slow]], is_over)).start()
    storage = tempfile.TemporaryDirectory(dir=options.lake)
    try:
        with storage, muster.Run(uuid.uuid4().hex, workers, launch=False, storage=f"slow://{storage.name}") as run:
            for _ in processes:
                tokens.put(run.namespace.token)
            list(run.executor.map(time.sleep, [1] * workers))  # All have joined by then.
            counts[:], start, cpu = 0, time.monotonic(), time.process_time()
            log.addHandler(phases := Phases())
            phases.addFilter(lambda said: said.getMessage()[0].islower())
            forest = RandomForestClassifier(1, growth="levels", random_state=0, run=run)
            try:
                forest.fit(f"slow://{lake}", "label")
            except _Binned:
                print(json.dumps({"workers": workers, **figures}), flush=True)
    finally:
        is_over.set()
        for process in processes:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shape", choices=["night", "large"])
    parser.add_argument("--workers", type=int, nargs="+", required=True)
    parser.add_argument("--rows", type=int, default=20_000, help="of each file")
    parser.add_argument("--files", type=int, default=1, help="for each worker")
    parser.add_argument("--lake", required=True, help="a folder in which the table's files are kept for later runs")
    parser.add_argument("--link", type=float, default=57, help="a process's MB a second, reads and writes together")
    parser.add_argument("--latency", type=float, default=0.03, help="a request's seconds")
    parser.add_argument("--stalled", type=float, default=0, help=f"the share of writes that take {_STALL_SECONDS:g} s")
    parser.add_argument("--slow", type=int, default=0, help="how many workers go at a quarter of the speed")
    Slow.options = options = parser.parse_args()
    fsspec.register_implementation(Slow.protocol, Slow)
    call = Session.run

    def counted(session: Session, request: Any) -> Any:
        Slow.counts[_COUNTED.index("calls")] += 1
        return call(session, request)

    Session.run = counted  # type: ignore[assignment]
    warming.compile_loops()
    _training.load_survey_loops()
    __import__("muster._forest.files")
    for workers in options.workers:
        (driver := multiprocessing.get_context("fork").Process(target=fit, args=(options, workers))).start()
        driver.join()


if __name__ == "__main__":
    main()
