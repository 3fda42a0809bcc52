"""Gradient boosting with LightGBM, by ranks that are killed at random and run again.

    python boosting.py --ranks 4

It needs a running cluster, at MUSTER_CLUSTER or 127.0.0.1:7400. On a platform that retries failed jobs, `work` is the
function to deploy: start one for each rank.
"""

from __future__ import annotations

import argparse
import json
import multiprocessing
import os
import random
import signal
import uuid

import lightgbm
from sklearn.datasets import load_breast_cancer

import muster.lightgbm

FEATURES, LABELS = load_breast_cancer(return_X_y=True)
HELD_OUT = 100
PARAMS = {"objective": "binary", "num_leaves": 8, "num_threads": 1, "verbosity": -1}


def work(run: str, name: str, rank: int, ranks: int, trees: int, dies_after: int | None = None) -> None:
    """A whole rank. It has no code for failures, apart from the callback that stands in for one."""

    def maybe_die(state: lightgbm.callback.CallbackEnv) -> None:
        if state.iteration == dies_after:
            os.kill(os.getpid(), signal.SIGKILL)

    rows = lightgbm.Dataset(FEATURES[HELD_OUT + rank :: ranks].copy(), LABELS[HELD_OUT + rank :: ranks].copy())
    with muster.Client(namespace=run) as client:
        booster = muster.lightgbm.train(client, name, rank, ranks, PARAMS, rows, trees, callbacks=[maybe_die])
        client.map("models").set(name, booster.model_to_string())


def run_fleet(run: str, name: str, ranks: int, trees: int, kills: bool) -> int:
    """Stands in for the platform. It runs a killed rank again, and returns how often it did."""
    context = multiprocessing.get_context("fork")

    def start(rank: int, dies_after: int | None) -> multiprocessing.process.BaseProcess:
        process = context.Process(target=work, args=(run, name, rank, ranks, trees, dies_after), daemon=True)
        process.start()
        return process

    fleet = {rank: start(rank, random.randrange(trees) if kills else None) for rank in range(ranks)}
    killed = 0
    while fleet:
        for rank, process in list(fleet.items()):
            process.join(0.01)
            if process.exitcode == -signal.SIGKILL:
                fleet[rank] = start(rank, None)
                killed += 1
            elif process.exitcode == 0:
                del fleet[rank]
            elif process.exitcode is not None:
                raise RuntimeError(f"rank {rank} failed")
    return killed


def main() -> int:
    parser = argparse.ArgumentParser(description="Trains a model twice, once with kills, and compares the two.")
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--trees", type=int, default=50)
    options = parser.parse_args()
    if not 1 <= options.ranks <= 16 or options.trees < 1:
        parser.error("--ranks must be from 1 to 16, and --trees at least 1")

    with muster.Client() as driver:
        run = driver.namespaces.create(f"boosting-{uuid.uuid4().hex}", ttl=86400)
        try:
            run_fleet(run.token, "undisturbed", options.ranks, options.trees, kills=False)
            killed = run_fleet(run.token, "disturbed", options.ranks, options.trees, kills=True)
            with muster.Client(namespace=run) as client:
                models = client.map("models").all()
        finally:
            driver.namespaces.drop(run)

    identical = models["disturbed"] == models["undisturbed"]
    predicted = lightgbm.Booster(model_str=models["disturbed"]).predict(FEATURES[:HELD_OUT], num_threads=1)
    accuracy = float(((predicted > 0.5) == LABELS[:HELD_OUT]).mean())
    print(json.dumps({"identical": identical, "accuracy": accuracy, "ranks_killed": killed}))
    return 0 if identical else 1


if __name__ == "__main__":
    raise SystemExit(main())
