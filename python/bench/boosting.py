"""Times LightGBM's data-parallel training over Muster and over its own sockets, alternately, on this machine.

    python boosting.py --ranks 4 --rows 1000000

It needs a running cluster, at MUSTER_CLUSTER or 127.0.0.1:7400. Each rank is a process with one thread. The time runs
from when all ranks have their rows until the last has its model, so it includes finding the bins.
"""

from __future__ import annotations

import argparse
import contextlib
import hashlib
import json
import multiprocessing
import socket
import statistics
import time
import uuid

import lightgbm
import numpy

import muster.lightgbm


def shard(seed, rows, features):
    random = numpy.random.default_rng(seed)
    table = random.standard_normal((rows, features), numpy.float32)
    score = numpy.sin(table[:, ::2]).sum(axis=1) + table[:, 0] * table[:, 1] + random.standard_normal(rows)
    return table, (score > 0).astype(numpy.float32)


def run_rank(options, run, rank, start, results):
    params = {"objective": "binary", "num_leaves": options.leaves, "num_threads": 1, "verbosity": -1}
    data = lightgbm.Dataset(*shard([options.seed, rank], options.rows // options.ranks, options.features))
    if run is None:  # Before the clock starts, since LightGBM sleeps between its attempts to connect.
        ports = range(options.port, options.port + options.ranks)
        machines = ",".join(f"127.0.0.1:{port}" for port in ports).encode()
        if lightgbm.basic._LIB.LGBM_NetworkInit(machines, ports[rank], 1, options.ranks):
            raise OSError(f"the ranks could not meet on the ports from {options.port}")
    start.wait()
    began, cpu = time.monotonic(), time.process_time()
    if run is None:
        params.update(tree_learner="data", num_machines=options.ranks, pre_partition=True)
        params.update(deterministic=True, force_col_wise=True)
        booster = lightgbm.train(params, data, options.trees)
    else:
        with muster.Client(namespace=run) as client:
            booster = muster.lightgbm.train(client, "model", rank, options.ranks, params, data, options.trees)
    seconds, cpu = time.monotonic() - began, time.process_time() - cpu
    table, labels = shard([options.seed, options.ranks], 10_000, options.features)
    predicted = booster.predict(table, num_threads=1)
    accuracy = float(numpy.mean((predicted > 0.5) == labels))
    results.put((seconds, cpu, accuracy, hashlib.sha256(predicted).hexdigest()))


def first_free_port(first, count):
    """Of so many in a row. LightGBM cannot listen on one that it has just used, and the other ranks would then wait."""
    while True:
        with contextlib.ExitStack() as held, contextlib.suppress(OSError):
            for port in range(first, first + count):
                held.enter_context(socket.socket()).bind(("", port))
            return first
        first += count


def measure(options, run):
    context = multiprocessing.get_context("fork")
    start, results = context.Barrier(options.ranks), context.Queue()
    arguments = [(options, run, rank, start, results) for rank in range(options.ranks)]
    processes = [context.Process(target=run_rank, args=each, daemon=True) for each in arguments]
    for process in processes:
        process.start()
    seconds, cpu, accuracies, digests = zip(*(results.get(timeout=options.timeout) for _ in processes))
    for process in processes:
        process.join()
    if len(set(digests)) != 1:
        raise SystemExit("the ranks have different models")
    return max(seconds), statistics.mean(cpu), accuracies[0]


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--rows", type=int, default=1_000_000, help="of all the ranks together")
    parser.add_argument("--features", type=int, default=28)
    parser.add_argument("--trees", type=int, default=100)
    parser.add_argument("--leaves", type=int, default=31)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--warmups", type=int, default=1, help="untimed runs over Muster, for the nodes' compiler")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=12400, help="where the socket mode's ports begin")
    parser.add_argument("--timeout", type=float, default=600, help="seconds for one run")
    options = parser.parse_args()

    def over_muster():
        with muster.Client() as driver:
            run = driver.namespaces.create(f"boosting-{uuid.uuid4().hex}", ttl=3600)
            try:
                return measure(options, run.token)
            finally:
                driver.namespaces.drop(run)

    for _ in range(options.warmups):
        over_muster()
    runs = {"sockets": [], "muster": []}
    for _ in range(options.repeats):
        options.port = first_free_port(options.port, options.ranks)
        runs["sockets"].append(measure(options, None))
        runs["muster"].append(over_muster())
    report = {"ranks": options.ranks, "rows": options.rows, "features": options.features}
    for way, measured in runs.items():
        seconds, cpu, accuracies = zip(*measured)
        report[f"{way}_s"] = [round(each, 2) for each in seconds]
        report[f"{way}_cpu_s_per_rank"] = round(statistics.median(cpu), 2)
        report[f"{way}_accuracy"] = accuracies[0]
    report["ratio"] = round(statistics.median(report["muster_s"]) / statistics.median(report["sockets_s"]), 2)
    print(json.dumps(report))
    return 0 if abs(report["muster_accuracy"] - report["sockets_accuracy"]) < 0.01 else 1


if __name__ == "__main__":
    raise SystemExit(main())
