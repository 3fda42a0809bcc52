"""What the tests of forests by levels share."""

import uuid
from collections import Counter

import numpy

import muster
import muster.worker
from muster.sklearn import RandomForestClassifier, RandomForestRegressor


def on_threads(workers=1, name=None, **settings):
    """A run whose workers are threads of this process, so that they see what a test has patched."""

    def launch(event):
        muster.worker.handler({**event, "idle": 0.3})

    return muster.Run(name or uuid.uuid4().hex, workers, launch=launch, **settings)


def counted(monkeypatch, owner, name, key=lambda *_: None):
    counts, original = Counter(), getattr(owner, name)

    def count(*arguments):
        counts[key(*arguments)] += 1
        return original(*arguments)

    monkeypatch.setattr(owner, name, count)
    return counts


def nodes_of(model):
    """All that its trees hold, node by node."""
    states = (estimator.tree_.__getstate__() for estimator in model.estimators_)
    return [
        (own["max_depth"], own["values"].tobytes(), [own["nodes"][name].tobytes() for name in own["nodes"].dtype.names])
        for own in states
    ]


def with_codes(rows):
    random = numpy.random.default_rng(0)
    X = numpy.column_stack([random.random(rows), random.integers(9000, size=rows), random.random((rows, 3))])
    X[random.random(X.shape) < 0.1] = numpy.nan
    return X, numpy.nan_to_num(X[:, 1], nan=5) % 7 + (X[:, 0] > 0.5)


def drawn_forest(seed, trees=2):
    """A table with constant, coarse, coded and continuous features, and any gaps, weights, targets and limits."""
    random = numpy.random.default_rng(seed)
    rows, features = random.choice([3, 40, 700, 9000]), random.choice([1, 5, 40])
    X = (random.standard_normal((rows, features)) * random.choice([0, 1, 20, 300, 1e6], features)).round() / 3.3e6
    X[random.random(X.shape) < random.choice([0, 0, 0.3, 0.9], features)] = numpy.nan
    y = numpy.nansum(numpy.sign(X[:, :4]), axis=1) + random.standard_normal(rows)
    classes = [0, 2, 0, 3, 2, 20, 1][seed % 7]
    y = (y * 4).astype(int) % classes if classes else y * random.choice([1, 1e7]) + random.choice([0, 1e9])
    is_kept = (random.random(rows) < 0.9) | (numpy.arange(rows) == 0)
    weights = [None, random.lognormal(0, 3, rows) * is_kept, None, random.integers(1, 5, rows) * is_kept][seed % 4]
    forest = (RandomForestClassifier if classes else RandomForestRegressor)(
        trees,
        max_depth=[None, 3, 7][random.integers(3)],
        max_features=[1, "sqrt", None][random.integers(3)],
        min_samples_leaf=random.choice([1, 1, 4]),
        min_samples_split=random.choice([2, 2, 11]),
        bootstrap=bool(random.integers(4)),
        max_bins=random.choice([7, 255, 255]),
        growth="levels",
        random_state=seed,
    )
    if forest.bootstrap and seed % 5 == 0:
        forest.set_params(max_samples=0.3)
    if classes and seed % 3 == 0:
        forest.set_params(criterion="entropy")
    return forest, (X, y, weights)
