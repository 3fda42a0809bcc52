"""The night's table, and forests of one machine on its first rows.

It is forest.py's table, but every fifth feature is text, and every third has gaps in a tenth of its rows.
The peers get the text encoded by scikit-learn's TargetEncoder and the gaps filled, which is not timed.

    night.py onedal --rows 10000000 --trees 8 32
    night.py muster sklearn --rows 1000000 --trees 32 --seeds 5
"""

from __future__ import annotations

import argparse
import importlib
import json
import math
import os
import time
from functools import cache
from typing import Any

import numpy
import pyarrow
from forest import BLOCK_ROWS, PEERS, TEST_ROWS, Shape, made_up

NIGHT = Shape(100_000_000, 100, 2, 500, 20)
MIN_SAMPLES_LEAF = 1000
TEST_SEED = 10**6
#: By feature, how many values its text has. Four of them matter to the label.
_TEXTS = {5 * k: (30, 3000, 300, 5, 100_000)[k % 5] for k in range(20)}
_GAPS_SHARE = 0.1


def cells_of(first: int, end: int, seed: int) -> tuple[Any, Any]:
    """By feature and row. A text is the number of its value, and those are as uneven as words."""
    x, y = made_up(NIGHT, first, end, seed)
    x = numpy.ascontiguousarray(x.T)
    for feature, count in _TEXTS.items():
        x[feature] = numpy.minimum(count - 1, numpy.floor(numpy.exp(x[feature] * math.log(count + 1))) - 1)
    for block in range(first // BLOCK_ROWS, math.ceil(end / BLOCK_ROWS)):
        lots = numpy.random.default_rng([seed, block, 1]).random((len(x[::3]), BLOCK_ROWS), numpy.float32)
        start, stop = max(first, block * BLOCK_ROWS), min(end, (block + 1) * BLOCK_ROWS)
        is_gap = lots[:, start % BLOCK_ROWS :][:, : stop - start] < _GAPS_SHARE
        x[::3, start - first : stop - first][is_gap] = numpy.nan
    return x, y


@cache
def _words(count: int) -> Any:
    """Their order tells nothing."""
    return pyarrow.array([f"v{number * 2654435761 % 2**32:08x}" for number in range(count)])


def table_of(first: int, end: int, seed: int) -> Any:
    x, y = cells_of(first, end, seed)
    columns = {}
    for feature, cells in enumerate(x):
        column = pyarrow.array(cells, mask=numpy.isnan(cells))
        columns[f"f{feature}"] = _words(_TEXTS[feature]).take(column.cast("int32")) if feature in _TEXTS else column
    return pyarrow.table({**columns, "label": y})


def tables_for_muster(rows: int, seed: int) -> tuple[Any, Any, Any, Any]:
    own, test = table_of(0, rows, seed), table_of(0, TEST_ROWS, TEST_SEED)
    return own.drop_columns("label"), own["label"].to_numpy(), test.drop_columns("label"), test["label"].to_numpy()


def arrays_for_peers(rows: int, seed: int) -> tuple[Any, Any, Any, Any]:
    from sklearn.preprocessing import TargetEncoder

    (x, y), (test, truth) = cells_of(0, rows, seed), cells_of(0, TEST_ROWS, TEST_SEED)
    for feature in _TEXTS:
        encoder = TargetEncoder()
        x[feature] = encoder.fit_transform(x[feature, :, None], y)[:, 0]
        test[feature] = encoder.transform(test[feature, :, None])[:, 0]
    for cells in (*x[::3], *test[::3]):
        cells[numpy.isnan(cells)] = 0.5
    return numpy.ascontiguousarray(x.T), y, numpy.ascontiguousarray(test.T), truth


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("systems", nargs="+", choices=["muster", "sklearn", "onedal"])
    parser.add_argument("--rows", type=int, required=True)
    parser.add_argument("--trees", type=int, nargs="+", required=True, help="two counts tell the fixed cost apart")
    parser.add_argument("--seeds", type=int, default=1)
    options = parser.parse_args()
    for system in options.systems:
        is_peer = system in PEERS
        kind = importlib.import_module(PEERS[system][0] if is_peer else "muster.sklearn").RandomForestClassifier
        own = {"n_jobs": len(os.sched_getaffinity(0))} if is_peer else {"growth": "levels"}
        for seed in range(options.seeds):
            x, y, *test = (arrays_for_peers if is_peer else tables_for_muster)(options.rows, seed)
            for trees in options.trees:
                model = kind(trees, max_depth=NIGHT.depth, min_samples_leaf=MIN_SAMPLES_LEAF, random_state=seed, **own)
                start, cpu = time.monotonic(), time.process_time()
                model.fit(x, y)
                figures = {"seconds": round(time.monotonic() - start, 1), "cpu": round(time.process_time() - cpu, 1)}
                assert system != "onedal" or hasattr(model, "_onedal_estimator"), "it fell back on scikit-learn"
                terms = {"system": system, "rows": options.rows, "trees": trees, "seed": seed}
                print(json.dumps({**terms, **figures, "score": round(model.score(*test), 4)}), flush=True)


if __name__ == "__main__":
    main()
