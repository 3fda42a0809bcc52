"""A random forest of scikit-learn's trees, trained by worker processes that are killed at random.

    python forest.py --trees 200 --workers 4

It needs a running cluster, at MUSTER_CLUSTER or 127.0.0.1:7400. On a serverless platform, `work` is the function to
deploy: start any number, at any time, as often as you like.
"""

from __future__ import annotations

import argparse
import json
import multiprocessing
import pickle
import random
import uuid

import numpy
from numpy.typing import NDArray
from sklearn.datasets import load_digits
from sklearn.tree import DecisionTreeClassifier

import muster

FEATURES, LABELS = load_digits(return_X_y=True)
CLASSES = LABELS.max() + 1


def grow(index: int) -> tuple[DecisionTreeClassifier, NDArray[numpy.int32]]:
    """Fits one tree to its bootstrap sample, and returns it with its votes for the rows that the sample lacks."""
    rows = len(LABELS)
    weights = numpy.bincount(numpy.random.default_rng(index).integers(rows, size=rows), minlength=rows)
    tree = DecisionTreeClassifier(max_features="sqrt", random_state=index).fit(FEATURES, LABELS, sample_weight=weights)
    out_of_bag = numpy.flatnonzero(weights == 0)
    votes = numpy.zeros((rows, CLASSES), numpy.int32)
    votes[out_of_bag, tree.predict(FEATURES[out_of_bag])] = 1
    return tree, votes


def work(run: str, trees: int) -> None:
    """A whole worker. It has no code for failures: each tree counts once, whoever grows it and however often."""

    def add_tree(task: muster.Task) -> None:
        tree, votes = grow(task.index)
        task.map("forest").set(str(task.index), pickle.dumps(tree))
        task.map("out-of-bag").merge("votes", votes)

    with muster.Client(namespace=run) as client:
        client.tasks("trees", count=trees, lease=3).run(add_tree)


def run_fleet(client: muster.Client, run: str, trees: int, workers: int, kills: int) -> int:
    """Stands in for the platform. It kills and replaces workers as the run goes on, and returns how many it killed."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["__main__", "sklearn.tree", "sklearn.datasets"])

    def start() -> multiprocessing.process.BaseProcess:
        worker = context.Process(target=work, args=(run, trees), daemon=True)
        worker.start()
        return worker

    fleet = [start() for _ in range(workers)]
    tasks = client.tasks("trees", count=trees)
    killed = 0
    while not tasks.wait(limit=0.01):
        if any(worker.exitcode for worker in fleet):
            raise RuntimeError("a worker failed")
        if killed < kills and tasks.status()["done"] > trees * killed / (kills + 1):
            fleet.pop(random.randrange(workers)).kill()
            fleet.append(start())
            killed += 1
    for worker in fleet:  # Or one that is late would find its namespace dropped.
        worker.join()
    return killed


def main() -> int:
    parser = argparse.ArgumentParser(
        description="Trains a forest on a Muster cluster, and compares it with a local one."
    )
    parser.add_argument("--trees", type=int, default=200)
    parser.add_argument("--workers", type=int, default=4, help="how many processes run at once")
    parser.add_argument("--kills", type=int, default=8, help="how many of them get SIGKILL on the way")
    options = parser.parse_args()
    if options.trees < 1 or options.workers < 1:
        parser.error("--trees and --workers must be at least 1")

    with muster.Client() as driver:
        run = driver.namespaces.create(f"forest-{uuid.uuid4().hex}", ttl=86400)
        try:
            with muster.Client(namespace=run) as client:
                killed = run_fleet(client, run.token, options.trees, options.workers, options.kills)
                # Unpickle only what your own workers stored.
                forest = [pickle.loads(client.map("forest").get(str(index))) for index in range(options.trees)]
                votes = client.map("out-of-bag").get("votes")
        finally:
            driver.namespaces.drop(run)

    local_trees, local_votes = zip(*map(grow, range(options.trees)))
    identical = numpy.array_equal(votes, sum(local_votes)) and all(
        numpy.array_equal(ours.predict_proba(FEATURES), theirs.predict_proba(FEATURES))
        for ours, theirs in zip(forest, local_trees)
    )
    voted = votes.any(axis=1)
    accuracy = float(numpy.mean(votes[voted].argmax(axis=1) == LABELS[voted]))
    print(json.dumps({"identical": identical, "out_of_bag_accuracy": accuracy, "workers_killed": killed}))
    return 0 if identical else 1


if __name__ == "__main__":
    raise SystemExit(main())
