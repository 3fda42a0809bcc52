"""Times a forest in teams on one machine whose workers are slowed, short-lived or killed. It needs Linux.

It starts three nodes of its own. Storage is a folder, to which each worker has one link of a limited rate:

    python3 python/bench/uneven_fleet.py --workers 12 --rows 2400000 --trees 36 --memory 512 --slow 2
    python3 python/bench/uneven_fleet.py --workers 24 --trees 160 --life 60 --killed 0.1 --node-dies 100
"""

from __future__ import annotations

import argparse
import hashlib
import json
import logging
import math
import os
import random
import resource
import runpy
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from forest import SHAPES, Phases, saved
from nodes import cpu_millis, log_counts

import muster

_NODES, _PAUSE_SECONDS = 3, 0.02
#: Before a request's first byte.
_REQUEST_SECONDS, _STALL_SECONDS = 0.02, 10
_BYTES_OF_A_TURN = 256 << 10


def work(bytes_a_second: float, stalls_a_byte: float) -> None:
    """It is `python -m muster.worker`, whose reads and writes take turns on its link."""
    from muster._forest.shelf import StorageShelf

    link, read, write = threading.Lock(), StorageShelf.read, StorageShelf.write

    def carry(size: int) -> None:
        time.sleep(_STALL_SECONDS if random.expovariate(1) < size * stalls_a_byte else _REQUEST_SECONDS)
        for first in range(0, size, _BYTES_OF_A_TURN):
            with link:
                time.sleep(min(_BYTES_OF_A_TURN, size - first) / bytes_a_second)
            time.sleep(0)  # The others' turn.

    def slow_read(*arguments: Any) -> bytes:
        carry(len(data := read(*arguments)))
        return data

    def slow_write(shelf: StorageShelf, data: memoryview) -> str:
        carry(len(data))
        return write(shelf, data)

    StorageShelf.read, StorageShelf.write = slow_read, slow_write  # type: ignore[assignment]
    runpy.run_module("muster.worker", run_name="__main__")


class Fleet:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options, self._random = options, random.Random(options.seed)
        self._slow = threading.Semaphore(options.slow)
        self.is_over = False
        self.lives: list[threading.Thread] = []
        self.counts: Counter[str] = Counter()

    def launch(self, event: dict[str, str]) -> None:
        self.lives.append(threading.Thread(target=self._live, args=[event]))
        self.lives[-1].start()

    def _live(self, event: dict[str, str]) -> None:
        """A slow worker is stopped for half the time, and its link has half the rate."""
        options, is_slow = self._options, self._slow.acquire(blocking=False)
        is_killed = self._random.random() < options.killed
        end = time.monotonic() + options.life * (self._random.random() if is_killed else 1)
        variables = {f"MUSTER_{key.upper()}": value for key, value in event.items()}
        variables |= {"OMP_NUM_THREADS": "1", "LINK": f"{options.link * 1e6 / (1 + is_slow)} {options.stalls / 1e9}"}
        command = [sys.executable, __file__, "--idle", "30", "--seconds", str(options.life)]
        with subprocess.Popen(command, env={**os.environ, **variables}) as worker:
            while worker.poll() is None and time.monotonic() < end and not self.is_over:
                for pause in signal.SIGSTOP if is_slow else 0, signal.SIGCONT:
                    worker.send_signal(pause)
                    time.sleep(_PAUSE_SECONDS)
            self.counts.update(launched=1, killed=worker.poll() is None and not self.is_over)
            worker.kill()
        if is_slow:
            self._slow.release()


def fit(options: argparse.Namespace, folder: Path) -> dict[str, object]:
    from muster.sklearn import RandomForestClassifier

    lake = saved(SHAPES["large"]._replace(rows=options.rows), options.seed, options.workers, options.lake or folder)
    pids = [int((folder / f"node-{node}" / "pid").read_text()) for node in range(_NODES)]
    death = threading.Timer(options.node_dies or 0, os.kill, [pids[0], signal.SIGKILL if options.node_dies else 0])
    log, fleet, start = logging.getLogger("muster"), Fleet(options), time.monotonic()
    log.setLevel(logging.DEBUG)
    log.addHandler(phases := Phases())
    phases.addFilter(lambda said: said.getMessage()[0].islower())  # Not the run's reports.
    settings = {"storage": str(folder / "storage"), "worker_memory": options.memory << 20, "launch": fleet.launch}
    cluster = ",".join(f"127.0.0.1:{options.port + node}" for node in range(_NODES))
    model = RandomForestClassifier(options.trees, max_depth=options.depth, min_samples_leaf=options.leaf)
    try:
        death.start()
        with muster.Run("uneven", options.workers, cluster=cluster, **settings) as run:
            model.set_params(growth="levels", random_state=options.seed, run=run).fit(lake, "label")
            seconds = time.monotonic() - start
        closing = time.monotonic() - start - seconds
    finally:
        death.cancel()
        fleet.is_over = True
        for life in fleet.lives:
            life.join()
    digest = hashlib.sha256()
    for tree in model.estimators_:
        digest.update(tree.tree_.threshold.tobytes() + tree.tree_.value.tobytes())
    return {
        "phases": phases.seconds,
        "a_nodes_cpu": cpu_millis(pids[-1]) / 1000,
        "a_nodes_log_mb": log_counts(options.port + 2000 + _NODES - 1)["log_bytes"] // 10**6,
        "workers_cpu": round(sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])),
        **fleet.counts,
        "model": digest.hexdigest()[:8],
        "seconds": round(seconds, 1),
        "closing": round(closing, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--rows", type=int, default=16_000_000)
    parser.add_argument("--trees", type=int, default=72)
    parser.add_argument("--depth", type=int, default=20)
    parser.add_argument("--leaf", type=int, default=1, help="min_samples_leaf")
    parser.add_argument("--memory", type=int, default=2048, help="of a worker, in MiB")
    parser.add_argument("--link", type=float, default=57, help="a worker's MB a second, reads and writes together")
    parser.add_argument("--stalls", type=float, default=0, help="how many requests wait 10 s, for each GB")
    parser.add_argument("--slow", type=int, default=0, help="how many workers go at half speed")
    parser.add_argument("--life", type=float, default=math.inf, help="a worker's seconds")
    parser.add_argument("--killed", type=float, default=0, help="the share of workers that are killed sooner")
    parser.add_argument("--node-dies", type=float, help="after how many seconds")
    parser.add_argument("--lake", help="a folder in which the table's files are kept for later runs")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--muster", default=str(Path(__file__).resolve().parents[2] / "muster"))
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    warming = "from muster._forest.warming import compile_loops; compile_loops()"
    subprocess.check_call([sys.executable, "-c", warming])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        local = [options.muster, "local"]
        try:
            subprocess.check_output([*local, "start", "--dir", folder, f"--nodes={_NODES}", f"--port={options.port}"])
            print(json.dumps(fit(options, Path(folder))))
        finally:
            subprocess.check_output([*local, "stop", "--dir", folder])


if __name__ == "__main__":
    work(*map(float, os.environ["LINK"].split())) if "LINK" in os.environ else main()
