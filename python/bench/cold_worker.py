"""Times a tiny forest from its one worker's cold start, on the cluster at MUSTER_CLUSTER.

The arguments are the command that starts the worker, such as `python -m muster.worker`. It gets its event as variables.
"""

from __future__ import annotations

import os
import subprocess
import sys
import tempfile
import time
import uuid

import numpy
import pyarrow
import pyarrow.parquet

import muster
import muster.sklearn
from muster._forest.warming import load_survey_loops


def seconds_of(command: list[str], *table: object) -> tuple[float, float]:
    """With a cold worker, and then again with the same one."""
    with muster.Run(uuid.uuid4().hex, 0) as run:
        variables = {f"MUSTER_{key.upper()}": value for key, value in run.event.items()}
        times = [time.monotonic()]
        with subprocess.Popen(command, env={**os.environ, **variables}) as worker:
            for seed in range(2):
                muster.sklearn.RandomForestClassifier(1, growth="levels", random_state=seed, run=run).fit(*table)
                times.append(time.monotonic())
            worker.kill()
    return times[1] - times[0], times[2] - times[1]


if __name__ == "__main__":
    load_survey_loops()  # Only the driver uses them.
    rows = numpy.random.default_rng().normal(size=(200, 4))
    columns = {f"x{index}": column for index, column in enumerate(rows.T)}
    with tempfile.TemporaryDirectory() as folder:
        path = f"{folder}/table.parquet"
        pyarrow.parquet.write_table(pyarrow.table({**columns, "label": rows[:, 0] > 0}), path)
        for name, table in {"in memory": (rows, rows[:, 0] > 0), "Parquet": ([path], "label")}.items():
            muster.sklearn.RandomForestClassifier(1, growth="levels").fit(*table)  # The driver's own imports.
            for _ in range(3):
                print("{}: {:.2f} s cold, {:.2f} s warm".format(name, *seconds_of(sys.argv[1:], *table)))
