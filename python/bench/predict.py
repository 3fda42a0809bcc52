"""Times a forest's local predictions beside those of the same trees in scikit-learn, and checks that they agree.

python bench/predict.py [--seed N] [--threads N] [TABLE ...]
"""

from __future__ import annotations

import argparse
import time
from collections.abc import Sequence
from functools import partial
from typing import Any, Callable

import numpy
import pandas

from muster.sklearn import RandomForestClassifier, RandomForestRegressor

#: Training rows, features, classes (0 for a regression), rows to predict, and the forest's parameters.
TABLES: dict[str, tuple[int, int, int, int, dict[str, Any]]] = {
    "deep": (200_000, 30, 2, 200_000, {"n_estimators": 50}),
    "shallow": (50_000, 20, 2, 2_000_000, {"n_estimators": 30, "max_depth": 8}),
    "regression": (100_000, 10, 0, 200_000, {"n_estimators": 40}),
    "classes": (30_000, 40, 100, 100_000, {"n_estimators": 30}),
    "wide": (10_000, 2000, 2, 30_000, {"n_estimators": 100}),
    "stumps": (10_000, 50, 0, 2_000_000, {"n_estimators": 3, "max_depth": 1}),
    "rare": (200_000, 15, -1, 1_000_000, {"n_estimators": 30}),
    "gaps": (100_000, 25, 3, 300_000, {"n_estimators": 40, "min_samples_leaf": 5}),
    "frame": (100_000, 60, 2, 500_000, {"n_estimators": 40, "max_depth": 14}),
    "categories": (200_000, 12, 2, 500_000, {"n_estimators": 40, "min_samples_leaf": 20}),
}


def table(name: str, rows: int, random: numpy.random.Generator) -> tuple[Any, Any]:
    _, features, classes, _, _ = TABLES[name]
    X = random.standard_normal((rows, features), numpy.float32)
    y = X[:, 0] * X[:, 1] + numpy.sin(3 * X[:, 2]) + X[:, 3] + random.normal(0, 0.5, rows)
    if name == "gaps":
        X[random.random(X.shape) < 0.2] = numpy.nan
    if name in ("frame", "categories"):
        X = pandas.DataFrame(X).add_prefix("f")
    if name == "categories":
        shops = random.zipf(1.2, rows) % 30_000
        X["shop"], X["town"] = pandas.Categorical(shops.astype(str)), (shops % 300).astype(str)
        y += shops % 3
    if classes < 0:
        return X, y > 5
    return X, y.argsort().argsort() * classes // rows if classes else y


def seconds(calls: Sequence[Callable[[], Any]], repeats: int) -> list[float]:
    """The median of three turns each."""
    taken = numpy.zeros((3, len(calls)))
    for turn in taken:
        for number, call in enumerate(calls):
            start = time.perf_counter()
            for _ in range(repeats):
                call()
            turn[number] = (time.perf_counter() - start) / repeats
    return list(numpy.median(taken, axis=0))


def compare(name: str, seed: int, threads: int) -> None:
    rows, _, classes, new_rows, parameters = TABLES[name]
    random, kind = numpy.random.default_rng(seed), RandomForestClassifier if classes else RandomForestRegressor
    model = kind(growth="levels", random_state=seed, **parameters).fit(*table(name, rows, random))
    X, plain, method = table(name, new_rows, random)[0], model.to_sklearn(), "predict_proba" if classes else "predict"
    start = time.perf_counter()
    model.predict(X[:1])
    cells = [f"{(time.perf_counter() - start) * 1e3:,.0f}"]
    cases = [(method, 1, 1), (method, 1000, 1), (method, new_rows, 1), (method, new_rows, threads)]
    for method, count, jobs in cases + [("apply", min(new_rows, 200_000), 1)] * (name != "categories"):
        model.n_jobs = (plain[-1] if name == "categories" else plain).n_jobs = jobs
        calls = [partial(getattr(each, method), X[:count]) for each in (model, plain)]
        numpy.testing.assert_allclose(calls[0](), calls[1](), rtol=0, atol=1e-12 * (jobs > 1))
        ours, theirs = seconds(calls, 20 if count <= 1000 else 1)
        cells.append(f"{ours * 1e3:,.2f} / {theirs * 1e3:,.2f}" if count <= 1000 else f"{ours:.3f} / {theirs:.3f}")
    print(f"| {name} | {new_rows:,} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", nargs="*", default=list(TABLES))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=4)
    given = parser.parse_args()
    print("Each cell has Muster's time, and then scikit-learn's.")
    print("| Table | Rows | First call, ms | 1 row, ms | 1,000 rows, ms | All, s | With threads, s | apply, s |")
    for each in given.tables:
        compare(each, given.seed, given.threads)
