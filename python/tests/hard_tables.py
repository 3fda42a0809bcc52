"""Tables on which bins of equal counts lose to an exact forest. Each gives features and targets."""

import numpy
from scipy.spatial import KDTree


def _features(random, rows, first=None):
    X = random.random((rows, 4))
    if first is not None:
        X[:, 0] = first
    return X.astype(numpy.float32)


def _rare_class(random, is_inside):
    """Likely inside, and as many again scattered outside."""
    return random.random(len(is_inside)) < numpy.where(is_inside, 0.9, is_inside.mean() / 5)


def _proportional(random, X):
    return X, X[:, 0] * (1 + X[:, 1] + random.normal(0, 0.1, len(X)))


def lognormal(random, rows):
    return _proportional(random, _features(random, rows, random.lognormal(3, 1.3, rows)))


def pareto(random, rows):
    return _proportional(random, _features(random, rows, random.pareto(3, rows) * random.choice([-1, 1], rows)))


def heavy_target(random, rows):
    X = _features(random, rows)
    return X, (abs(X[:, 0] - 0.37) + 2e-4) ** -0.7 * (1 + X[:, 1] + random.normal(0, 0.1, rows))


def mostly_zero(random, rows):
    return _proportional(random, _features(random, rows, random.lognormal(0, 1, rows) * (random.random(rows) < 0.02)))


def outliers(random, rows):
    X, y = lognormal(random, rows)
    X[random.random(rows) < 0.001, :2] = [1e30, -1e30]
    return X, numpy.where(X[:, 0] < 1e30, y, 0)


def class_in_the_tail(random, rows):
    X = _features(random, rows, random.lognormal(3, 1.3, rows))
    return X, _rare_class(random, X[:, 0] > 2000)  # The last 0.02%.


def class_in_a_band(random, rows):
    X = _features(random, rows)
    return X, _rare_class(random, abs(X[:, 0] - 0.37) < 0.0002)


def band_beside_gaps(random, rows):
    X, y = class_in_a_band(random, rows)
    X[(random.random(X.shape) < 0.3) & ~y[:, None]] = numpy.nan
    return X, y


def band_among_many_classes(random, rows):
    X, is_rare = class_in_a_band(random, rows)
    return X, numpy.where(is_rare, 12, (4 * X[:, 0]).astype(int) * 3 + (3 * X[:, 1]).astype(int))


def codes(random, rows):
    X = _features(random, rows, random.integers(1000, size=rows))
    effects = numpy.random.default_rng(0).normal(size=1000)
    return X, effects[X[:, 0].astype(int)] + random.normal(0, 0.3, rows)


def classes_by_code(random, rows):
    X, y = codes(random, rows)
    return X, y > 1


def codes_of_few_rows(random, rows):
    """They matter in a tenth of the rows."""
    X, y = codes(random, rows)
    return X, y * (X[:, 1] > 0.9)


def codes_of_very_few_rows(random, rows):
    """They matter in a hundredth of the rows."""
    X, y = codes(random, rows)
    return X, y * (X[:, 1] > 0.99)


def codes_beside_a_switch(random, rows):
    """Another feature turns their effects round, so that they have none by themselves."""
    X, y = codes(random, rows)
    X[:, 1] = X[:, 1].round()
    return X, (y + 1) * (2 * X[:, 1] - 1)


def scaled_codes_beside_a_switch(random, rows):
    X, y = codes_beside_a_switch(random, rows)
    return X / 7, y


def smooth(random, rows):
    X = _features(random, rows)
    return X, 10 * numpy.sin(numpy.pi * X[:, 0] * X[:, 1]) + 20 * (X[:, 2] - 0.5) ** 2 + random.normal(size=rows)


def twins(random, rows):
    """The target is their difference, which is 0.3% of their spread."""
    X = random.normal(size=(rows, 2))
    return numpy.column_stack([X[:, 0], X[:, 0] + 0.003 * X[:, 1]]), X[:, 1] + random.normal(0, 0.1, rows)


def twins_with_gaps(random, rows):
    X = random.normal(size=(rows, 3))
    y, X[:, 1] = X[:, 1] + random.normal(0, 0.1, rows), -X[:, 0] + 0.02 * X[:, 1]
    X[random.random(X.shape) < 0.15] = numpy.nan
    return X, y


def ratio(random, rows):
    X = random.normal(size=(rows, 3))
    y, X[:, 0] = X[:, 1] + random.normal(0, 0.1, rows), numpy.exp(X[:, 0])
    X[:, 1] = X[:, 0] * (1 + 0.02 * X[:, 1])
    return X, y


def paid_and_due(random, rows):
    """Half the customers pay about what is due, and the others any amount."""
    due, other = random.lognormal(5, 1, (2, rows))
    return _compared(random, numpy.where(random.random(rows) < 0.5, due * random.normal(1, 0.02, rows), other), due)


def paid_in_part(random, rows):
    """The others pay much less, so the two amounts' ranks differ even where they are close."""
    due, other = random.lognormal(5, 1, rows), random.lognormal(3, 1, rows)
    return _compared(random, numpy.where(random.random(rows) < 0.5, due * random.normal(1, 0.02, rows), other), due)


def price_and_cost(random, rows):
    cost = random.lognormal(5, 2, rows)
    return _compared(random, cost * random.lognormal(0, 0.4, rows), cost)


def _compared(random, first, second):
    return numpy.column_stack([first, second, random.integers(5, size=len(first))]), 1.0 * (first >= second)


def total_and_parts(random, rows):
    """The target is what the parts leave unexplained."""
    X = random.normal(size=(rows, 4))
    y, X[:, 2] = X[:, 2] + random.normal(0, 0.1, rows), X[:, 0] + X[:, 1] + 0.05 * X[:, 2]
    return X, y


def fine_map(random, rows):
    """The latitudes and longitudes of twenty towns, with 3,000 streets that each have a price."""
    fixed, X = numpy.random.default_rng(0), _features(random, rows)
    towns = fixed.uniform(0, 10, (20, 2))
    streets = towns.repeat(150, axis=0) + fixed.normal(0, 0.1, (3000, 2))
    X[:, :2] = towns[random.integers(20, size=rows)] + random.normal(0, 0.1, (rows, 2))
    return X, fixed.normal(size=3000)[KDTree(streets).query(X[:, :2])[1]] + random.normal(0, 0.3, rows)


def band_beside_a_sign(random, rows):
    """The band has no effect on average."""
    X = _features(random, rows)
    return X, 20 * (abs(X[:, 0] - 0.37) < 0.003) * (X[:, 1] - 0.5) + 0.3 * X[:, 2] + random.normal(0, 0.2, rows)


def two_noisy_features(random, rows):
    X = random.normal(size=(rows, 2))
    return X, X[:, 0] + 0.5 * X[:, 1] + 1.4 * random.normal(size=rows)
