"""One rank of a training, which prints a digest of its model. It kills itself after the iteration that it is told."""

import hashlib
import json
import os
import signal
import sys

import lightgbm
import numpy

import muster.lightgbm
from muster.lightgbm import _rounds

ROWS = 600


def shard(rank, params, rows=ROWS):
    random = numpy.random.default_rng(rank)
    table = random.standard_normal((rows, 8))
    table[:, 7] = random.integers(12, size=rows)
    score = table[:, 0] * table[:, 1] + numpy.sin(table[:, 2]) + table[:, 7] % 3 + random.standard_normal(rows) / 4
    labels = {"binary": score > 1, "multiclass": numpy.digitize(score, [0.5, 1.5])}.get(params["objective"], score)
    return lightgbm.Dataset(table, labels, categorical_feature=[7])


def digest(booster):
    return hashlib.sha256(booster.model_to_string().partition("\nparameters:")[0].encode()).hexdigest()


def main(run, name, rank, ranks, params, dies_after=None, rows_of=None, reports_after=None, rows=ROWS):
    def after_iteration(state):
        if state.iteration == dies_after:
            os.kill(os.getpid(), signal.SIGKILL)
        if state.iteration == reports_after:
            print(flush=True)

    _rounds._CHECKPOINT_ROUNDS = 60  # So that a short training has several checkpoints.
    params = {"num_leaves": 8, "num_threads": 1, "verbosity": -1, **params}
    data = shard(rank if rows_of is None else rows_of, params, rows)
    with muster.Client(namespace=run) as client:
        try:
            booster = muster.lightgbm.train(client, name, rank, ranks, params, data, 20, callbacks=[after_iteration])
        except (muster.lightgbm.DivergedError, muster.MusterError, KeyboardInterrupt) as error:
            print(repr(error))
        else:
            print(digest(booster))


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits one that ignores it.
    main(**json.loads(sys.argv[1]))
