"""A small table with categories and gaps, and forests that are fitted on it."""

from functools import cache

import numpy
import pandas

from muster.sklearn import RandomForestClassifier, RandomForestRegressor

FEATURES = ["price", "shop", "age"]


def sales(rows, seed=0):
    random = numpy.random.default_rng(seed)
    shops, price = random.integers(40 + seed, size=rows), random.lognormal(size=rows).round(3)
    table = pandas.DataFrame({"id": numpy.arange(rows), "price": price, "shop": [f"s{shop}" for shop in shops]})
    table["age"] = numpy.where(random.random(rows) < 0.2, numpy.nan, random.integers(18, 90, rows))
    table.loc[random.random(rows) < 0.05, "shop"] = None
    table["amount"] = shops % 3 + numpy.log(price) + table.age.isna() + random.normal(0, 0.5, rows)
    table["size"] = numpy.array(["small", "medium", "large"])[numpy.digitize(table.amount, [0.5, 2])]
    return table.assign(weight=random.random(rows))


@cache
def classifier(seed=0):
    """Shared between tests, so change only a copy."""
    return RandomForestClassifier(8, random_state=seed).fit(sales(2000), sales(2000)["size"], features=FEATURES)


@cache
def regressor():
    model = RandomForestRegressor(8, growth="levels", random_state=0)
    return model.fit(sales(2000), sales(2000).amount, features=FEATURES)
