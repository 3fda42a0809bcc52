"""Times a forest's `fit` on workers that you start on other machines, and records where their time goes.

Every process needs MUSTER_CLUSTER, and BLOB_SERVERS as blobs.py describes. The machines' clocks must agree.

    forest_fleet.py save large --files 512 --slice 0 64    # on each of 64 cores, with its number
    forest_fleet.py watch nodes --link eth0 > out          # on any machine, with a word for its role
    forest_fleet.py work first --machines 16 --processes 4 >> out    # on each of 16 machines, for the run "first"
    forest_fleet.py fit large first --files 512 --machines 16 --workers 64 > out
    forest_report.py */out

The workers' processes start when the driver's clock does, and each is billed until the fit has ended.
"""

from __future__ import annotations

import argparse
import hashlib
import logging
import multiprocessing
import os
import resource
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from blobs import Blobs
from forest import SHAPES, TEST_ROWS, Phases, Shape, made_up, save_file
from forest_samples import record, watch_machine, watch_steps, watch_this_thread

import muster

_TTL_SECONDS = 3600
#: What forked workers share, so that thousands fit few machines.
_PRELOADED = "muster.worker", "muster._teams.leading", "muster._forest.files", "muster.sklearn", "pyarrow.parquet"


def shape_of(options: argparse.Namespace) -> Shape:
    import night

    shape = night.NIGHT if options.shape == "night" else SHAPES[options.shape]
    return shape._replace(rows=options.rows or shape.rows, trees=options.trees or shape.trees)


def lake_of(options: argparse.Namespace) -> str:
    return f"blobs://lake/{options.shape}-{shape_of(options).rows}-{options.seed}-{options.files}"


def save(options: argparse.Namespace) -> None:
    import night
    import pyarrow.parquet

    (own, count), shape, lake = options.slice, shape_of(options), lake_of(options)
    for number in range(own, options.files, count):
        if options.shape == "night":
            first, end = (shape.rows * each // options.files for each in (number, number + 1))
            table = night.table_of(first, end, options.seed)
            texts = [field.name for field in table.schema if field.type == "string"]
            with Blobs().open(f"{lake}/{number:05}.parquet", "wb") as file:
                pyarrow.parquet.write_table(table, file, use_dictionary=texts)
        else:
            save_file(shape, options.seed, options.files, lake, number)


def watch(options: argparse.Namespace) -> None:
    watch_machine(options.role, options.link)


def meet(options: argparse.Namespace) -> str:
    """Returns once the driver and all machines are ready, with the run's token."""
    with muster.Client() as client:
        with suppress(muster.DidNotHappenError):  # Another process was first.
            client.namespaces.create(options.run, ttl=_TTL_SECONDS)
        namespace = client.namespaces.find(options.run)
    assert namespace is not None
    with muster.Client(namespace=namespace) as client:
        client.barrier("ready", options.machines + 1).wait()
    return namespace.token


def work(options: argparse.Namespace) -> None:
    """Until SIGTERM."""
    if options.fork:
        import gc

        from muster._forest.warming import compile_loops

        list(map(__import__, _PRELOADED))
        compile_loops()
        gc.freeze()
    context: Any = multiprocessing.get_context("fork" if options.fork else "spawn")
    terms = meet(options), options.sample_seconds
    workers = [context.Process(target=serve, args=terms) for _ in range(options.processes)]
    for worker in workers:
        worker.start()
    signal.signal(signal.SIGTERM, lambda *_: [worker.kill() for worker in workers])
    for worker in workers:
        worker.join()


def serve(token: str, sample_seconds: float) -> None:
    watch_this_thread("worker", sample_seconds)
    watch_steps()
    import muster.worker

    muster.worker.handler({"namespace": token, "idle": _TTL_SECONDS})


def fit(options: argparse.Namespace) -> None:
    import night
    import pyarrow

    from muster.sklearn import RandomForestClassifier

    shape, log, counts = shape_of(options), logging.getLogger("muster"), Blobs().counts()
    leaf = night.MIN_SAMPLES_LEAF if options.shape == "night" else 1
    Blobs.writes_stripes = True
    meet(options)
    start, cpu = time.time(), time.process_time()
    watch_this_thread("driver", 0.05)
    log.setLevel(logging.DEBUG)
    log.addHandler(phases := Phases())
    phases.addFilter(lambda said: said.getMessage()[0].islower())  # Not those of the run, or of one column.
    log.addHandler(progress := logging.StreamHandler())
    progress.setFormatter(logging.Formatter("%(asctime)s %(message).200s"))
    settings = {"storage": "blobs://work", "worker_memory": options.memory << 20, "ttl": _TTL_SECONDS}
    with muster.Run(options.run, options.workers, launch=False, **settings) as run:
        model = RandomForestClassifier(shape.trees, max_depth=shape.depth, min_samples_leaf=leaf, run=run)
        model.set_params(growth="levels", random_state=options.seed).fit(lake_of(options), "label")
    seconds = time.time() - start
    figures = {
        "seconds": round(seconds, 2),
        "billed": round(seconds * options.workers),
        "billed_us_a_row_and_tree": round(1e6 * seconds * options.workers / shape.rows / shape.trees, 2),
        "phases": phases.seconds,
        "driver_cpu": round(time.process_time() - cpu, 1),
        "driver_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
        "storage": Blobs().counts() - counts,
    }
    record("fit", figures)
    if options.shape == "night":
        test = night.table_of(0, TEST_ROWS, night.TEST_SEED)
        x, y = test.drop_columns("label"), test["label"].to_numpy()
    else:
        cells, y = made_up(shape, 0, min(TEST_ROWS, shape.rows), night.TEST_SEED)
        x = pyarrow.table(dict(zip(model.feature_names_in_, cells.T)))
    record("quality", quality_of(model, x, y))


def quality_of(model: Any, x: Any, y: Any) -> dict[str, object]:
    """A digest is of every node of its trees. Forests of one seed begin with the same trees."""

    def look_at(number: int) -> tuple[bytes, int]:
        tree, digest = model.estimators_[number].tree_, hashlib.sha256()
        for array in tree.children_left, tree.feature, tree.threshold, tree.value:
            digest.update(array.tobytes())
        return digest.digest(), tree.node_count

    start = time.monotonic()
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        digests, nodes = zip(*threads.map(look_at, range(len(model.estimators_))))
    return {
        "score": round(model.score(x, y), 4),
        "model": hashlib.sha256(b"".join(digests)).hexdigest()[:8],
        "first_32_trees": hashlib.sha256(b"".join(digests[:32])).hexdigest()[:8],
        "nodes": sum(nodes),
        "scoring_seconds": round(time.monotonic() - start, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    parsers = {command: commands.add_parser(command.__name__) for command in (save, watch, work, fit)}
    for command, own in parsers.items():
        own.set_defaults(command=command)
        if command in (save, fit):
            own.add_argument("shape", choices=["night", *(name for name, shape in SHAPES.items() if shape.classes)])
            own.add_argument("--files", type=int, required=True)
            own.add_argument("--rows", type=int)
            own.add_argument("--trees", type=int)
            own.add_argument("--seed", type=int, default=0)
        if command in (work, fit):
            own.add_argument("run")
            own.add_argument("--machines", type=int, required=True, help="on how many you start `work`")
    parsers[save].add_argument("--slice", type=int, nargs=2, default=[0, 1], metavar=("OWN", "COUNT"))
    parsers[watch].add_argument("role")
    parsers[watch].add_argument("--link", default="lo", help="the network interface whose bytes are counted")
    parsers[work].add_argument("--processes", type=int, required=True)
    parsers[work].add_argument("--fork", action="store_true", help="from a process that has imported all they need")
    parsers[work].add_argument("--sample-seconds", type=float, default=0.02)
    parsers[fit].add_argument("--workers", type=int, required=True, help="on all machines together")
    parsers[fit].add_argument("--memory", type=int, default=2048, help="of a worker, in MiB")
    options = parser.parse_args()
    options.command(options)


if __name__ == "__main__":
    main()
