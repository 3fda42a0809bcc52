"""Times a forest's `fit` on a made-up table, beside the peers that are installed. It needs Linux.

It uses the cluster that MUSTER_CLUSTER names, and its time includes opening the run and starting the workers:

    python3 python/bench/forest.py million --files 8 --workers 8 --systems muster onedal
    python3 python/bench/forest.py deep-regression classes wide --workers 3
    python3 python/bench/forest.py large --files 200 --lake s3://lab/large --storage s3://lab/work --systems muster

Each line is JSON. Its bytes are those that crossed the loopback device, which include the nodes' own traffic, and those
of the local files that the run wrote. `to_sklearn` is the further time that the model's first use takes.
The first fit of a new checkout compiles the loops, so one small fit comes first.
"""

from __future__ import annotations

import argparse
import hashlib
import importlib
import json
import logging
import math
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from typing import Any, NamedTuple

import numpy

TEST_ROWS = BLOCK_ROWS = 100_000
#: By system: the module that has its forests, and how their names begin.
PEERS = {
    "sklearn": ("sklearn.ensemble", "RandomForest"),
    "onedal": ("sklearnex.ensemble", "RandomForest"),
    "xgboost": ("xgboost", "XGBRF"),
}


class Shape(NamedTuple):
    rows: int
    features: int
    #: 0 for a regression.
    classes: int
    trees: int
    depth: int | None


SHAPES = {
    "million": Shape(1_000_000, 100, 2, 32, 20),
    "large": Shape(51_200_000, 100, 2, 128, 20),
    "small": Shape(2000, 28, 2, 100, 12),
    "usual": Shape(100_000, 28, 2, 32, 12),
    "files": Shape(400_000, 28, 2, 32, 10),
    "wide": Shape(10_000, 2000, 2, 32, 12),
    "classes": Shape(30_000, 28, 100, 32, 12),
    "deep": Shape(100_000, 28, 2, 32, None),
    "regression": Shape(40_000, 28, 0, 32, 12),
    "deep-regression": Shape(20_000, 28, 0, 16, None),
    "deep-classes": Shape(30_000, 28, 100, 32, None),
    "deep-wide": Shape(30_000, 2000, 2, 32, None),
    "many-trees": Shape(2000, 28, 2, 1000, 12),
}


def made_up(shape: Shape, first: int, end: int, seed: int) -> tuple[Any, Any]:
    """Any rows of a table, which is made in blocks so that no process need hold it."""
    numbers, rows = range(first // BLOCK_ROWS, math.ceil(end / BLOCK_ROWS)), min(BLOCK_ROWS, shape.rows)
    blocks = zip(*(block_of(shape, rows, numpy.random.default_rng([seed, number])) for number in numbers))
    x, y = (numpy.concatenate(own)[first % BLOCK_ROWS :][: end - first] for own in blocks)
    return x, y


def block_of(shape: Shape, rows: int, random: numpy.random.Generator) -> tuple[Any, Any]:
    """Sixteen features matter, alone and in pairs. Many classes are clouds around centres."""
    x = random.random((shape.features, rows), numpy.float32)
    if shape.classes > 2:
        y = random.integers(shape.classes, size=rows)
        x += numpy.random.default_rng(0).random((shape.features, shape.classes), numpy.float32)[:, y]
        return numpy.ascontiguousarray(x.T), y
    z = 2 * x[:16] - 1
    y = sum(numpy.sin(3 * z[k]) / (1 + k / 4) + 2 * z[k] * z[8 + k] for k in range(8))
    y += 0.5 * random.standard_normal(rows, numpy.float32)
    return numpy.ascontiguousarray(x.T), (y > 0).astype(numpy.int8) if shape.classes else y


def saved(shape: Shape, seed: int, count: int, folder: str) -> str:
    """Files that are there already are kept."""
    folder = f"{folder}/{shape.rows}x{shape.features}-{shape.classes}-{seed}-{count}"
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")) as pool:
        list(pool.map(partial(save_file, shape, seed, count, folder), range(count)))
    return folder


def save_file(shape: Shape, seed: int, count: int, folder: str, number: int) -> None:
    import fsspec
    import pyarrow.parquet

    opening = fsspec.open(f"{folder}/{number:05}.parquet", "wb")
    if not opening.fs.exists(opening.path):
        x, y = made_up(shape, shape.rows * number // count, shape.rows * (number + 1) // count, seed)
        table = pyarrow.table({**{f"f{k}": column for k, column in enumerate(x.T)}, "label": y})
        with opening as file:
            pyarrow.parquet.write_table(table, file, use_dictionary=False)


def loopback_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


@contextmanager
def files_written(folder: Path) -> Iterator[dict[Path, int]]:
    sizes: dict[Path, int] = {}
    is_over = threading.Event()

    def watch() -> None:
        while not is_over.wait(0.5):
            with suppress(OSError):
                sizes.update({path: path.stat().st_size for path in folder.rglob("*") if path.is_file()})

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield sizes
    finally:
        is_over.set()
        watcher.join()


class Phases(logging.Handler):
    """The seconds up to each of the forest's messages."""

    def __init__(self) -> None:
        super().__init__()
        self.addFilter(lambda record: record.name == "muster")  # The run's reports of progress end no phase.
        self.seconds: dict[str, float] = {}
        self._last = time.monotonic()

    def emit(self, record: logging.LogRecord) -> None:
        message = record.getMessage()
        name = {"the": "listed", "growing": "read"}.get(message.partition(" ")[0], message)
        self.seconds[name], self._last = round(time.monotonic() - self._last, 2), time.monotonic()


def fit_muster(shape: Shape, data: tuple[Any, Any], options: argparse.Namespace) -> tuple[Any, dict[str, Any]]:
    import muster.sklearn

    lives: list[float] = []

    def live(event: dict[str, str]) -> None:
        variables = {f"MUSTER_{key.upper()}": value for key, value in event.items()}
        start = time.monotonic()
        command = [sys.executable, "-m", "muster.worker", "--idle", "2", "--seconds", str(options.life or math.inf)]
        end = options.life and options.life * (random.random() if random.random() < options.killed else 1)
        with suppress(subprocess.TimeoutExpired):  # It has been killed.
            subprocess.run(command, env={**os.environ, "OMP_NUM_THREADS": "1", **variables}, timeout=end)
        lives.append(time.monotonic() - start)

    def launch(event: dict[str, str]) -> None:
        launched.append(threading.Thread(target=live, args=[event]))
        launched[-1].start()

    launched: list[threading.Thread] = []
    kind = getattr(muster.sklearn, "RandomForest" + ("Classifier" if shape.classes else "Regressor"))
    log, phases, sent, start = logging.getLogger("muster"), Phases(), loopback_bytes(), time.monotonic()
    log.setLevel(logging.DEBUG)
    log.addHandler(phases)
    with tempfile.TemporaryDirectory() as scratch, files_written(Path(scratch)) as sizes:
        tempfile.tempdir = scratch
        settings = {"launch": launch if options.launched else None, "worker_memory": options.memory << 20}
        settings["storage"] = scratch if options.storage == "" else options.storage
        with muster.Run(f"forest-{uuid.uuid4()}", options.workers, ttl=3600, **settings) as run:
            model = kind(shape.trees, max_depth=shape.depth, random_state=options.seed, growth="levels", run=run)
            model.fit(*data)
        seconds, tempfile.tempdir = time.monotonic() - start, None
    log.removeHandler(phases)
    for worker in launched:
        worker.join()
    start = time.monotonic()
    plain = model.to_sklearn()
    return plain, {
        "seconds": round(seconds, 2),
        "to_sklearn": round(time.monotonic() - start, 2),
        "billed": round(sum(lives) or seconds * options.workers, 1),
        "phases": phases.seconds,
        "network_mb": (loopback_bytes() - sent) // 10**6,
        "storage_mb": sum(sizes.values()) // 10**6,
    }


def fit_peer(system: str, shape: Shape, x: Any, y: Any, options: argparse.Namespace) -> tuple[Any, dict[str, Any]]:
    """From memory, whatever Muster reads."""
    module, name = PEERS[system]
    kind = getattr(importlib.import_module(module), name + ("Classifier" if shape.classes else "Regressor"))
    model = kind(n_estimators=shape.trees, max_depth=shape.depth, random_state=options.seed, n_jobs=options.workers)
    if system == "xgboost":
        share = int(math.sqrt(shape.features)) / shape.features if shape.classes else 1
        model.set_params(max_depth=shape.depth or 40, subsample=0.63, colsample_bynode=share)
    start, cpu = time.monotonic(), time.process_time()
    model.fit(x, y)
    return model, {"seconds": round(time.monotonic() - start, 2), "cpu": round(time.process_time() - cpu, 1)}


def main() -> None:
    installed = [system for system, (module, _) in PEERS.items() if find_spec(module.partition(".")[0])]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shapes", nargs="+", choices=SHAPES)
    parser.add_argument("--systems", nargs="+", choices=["muster", *PEERS], default=["muster", *installed])
    parser.add_argument("--workers", type=int, default=8, help="or the peers' threads")
    parser.add_argument("--files", type=int, default=0, help="how many Parquet files Muster reads, instead of memory")
    parser.add_argument("--launched", action="store_true", help="start the workers as a platform would")
    parser.add_argument("--life", type=float, help="after how many seconds a launched worker is killed")
    parser.add_argument("--killed", type=float, default=0, help="the share of those that are killed sooner, unwarned")
    parser.add_argument("--storage", nargs="?", const="", help="the run's storage: a URL, or else a temporary folder")
    parser.add_argument("--lake", help="a URL under which the files are kept for later runs")
    parser.add_argument("--memory", type=int, default=2048, help="of a worker, in MiB")
    parser.add_argument("--rows", type=int)
    parser.add_argument("--trees", type=int)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if "muster" in options.systems:
        warming = "import muster.sklearn as m, numpy; x = numpy.random.rand(999, 2); m.RandomForestClassifier("
        subprocess.check_call([sys.executable, "-c", warming + "1, growth='levels').fit(x, x[:, 0] > 0.5)"])
    for name in options.shapes:
        shape = SHAPES[name]._replace(rows=options.rows or SHAPES[name].rows, trees=options.trees or SHAPES[name].trees)
        test = made_up(shape, 0, min(TEST_ROWS, shape.rows), 10**6)
        for system in options.systems:
            with tempfile.TemporaryDirectory() as folder:
                if system == "muster" and options.files:
                    data = saved(shape, options.seed, options.files, options.lake or folder), "label"
                else:
                    data = made_up(shape, 0, shape.rows, options.seed)
                if system == "muster":
                    model, figures = fit_muster(shape, data, options)
                    vars(model).pop("feature_names_in_", None)
                else:
                    model, figures = fit_peer(system, shape, *data, options)
            predicted = (model.predict_proba if shape.classes else model.predict)(test[0])
            figures |= {
                "score": round(model.score(*test), 4),
                "model": hashlib.sha256(predicted.tobytes()).hexdigest()[:8],
            }
            print(json.dumps({"shape": name, "system": system, **figures}), flush=True)


if __name__ == "__main__":
    main()
