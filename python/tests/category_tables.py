"""Ordinary tables with columns of text, each with the measure that scores it and the forest's settings."""

import numpy
import pandas
from sklearn import metrics

TABLES = {}


def area(y, p):
    return metrics.roc_auc_score(y == 1, p[:, 1])


def accuracy(y, p):
    return (p.argmax(axis=1) == y).mean()


def balanced(y, p):
    return metrics.balanced_accuracy_score(y, p.argmax(axis=1))


def r2(y, p):
    return metrics.r2_score(y, p)


def r1(y, p):
    """One less the root of the squared error, in deviations. It shows what R² hides near 1."""
    return 1 - numpy.sqrt(numpy.mean((y - p) ** 2)) / y.std()


def median(y, p):
    return 1 - numpy.median(abs(y - p)) / numpy.median(abs(y - numpy.median(y)))


def table(measure, name=None, *arguments, **settings):
    """The function takes a generator, and gives (X, y) or (X, y, weights) to train on and (X, y) to score."""

    def register(make):
        TABLES[name or make.__name__] = (lambda random: make(random, *arguments)), measure, settings
        return make

    return register


def frame(**columns):
    """A column whose name begins with a capital becomes text. Its spelling says nothing of its number."""

    def text(own):
        return pandas.Series(
            (numpy.asarray(own, numpy.int64) * 2654435761 % 4294967311).astype(str), dtype=object
        ).radd("v")

    return pandas.DataFrame(
        {name: text(own) if name[0].isupper() else numpy.asarray(own) for name, own in columns.items()}
    )


def zipf(random, values, rows, power=1.0):
    shares = 1 / numpy.arange(1, values + 1) ** power
    return random.choice(values, rows, p=shares / shares.sum())


def halves(X, y, rows=None):
    rows = rows or len(y) // 2
    return (X[:rows], y[:rows]), (X[rows:], y[rows:])


def drawn(random, odds):
    return (odds + random.gumbel(size=odds.shape)).argmax(axis=1)


# Targets with heavy tails and outliers.


@table(r2)
def dear_products(random):
    prices, which, demand = random.lognormal(3, 0.8, 3000), random.integers(3000, size=60_000), random.random(60_000)
    prices[:3] = 2000, 10_000, 50_000
    return halves(
        frame(Product=which, demand=demand), prices[which] * (1 + 0.1 * demand) * random.lognormal(0, 0.05, 60_000)
    )


@table(r2)
def lognormal_prices(random):
    which, demand = random.integers(2000, size=40_000), random.random(40_000)
    return halves(
        frame(Product=which, demand=demand),
        random.lognormal(3, 2.5, 2000)[which] * (1 + 0.1 * demand) * random.lognormal(0, 0.05, 40_000),
    )


@table(median, "low_outliers", 4, 0)
@table(median, "huge_outlier", 1, 1e15)
def outliers(random, count, size):
    which = random.integers(2000, size=28_000)
    y = 1013 + 2 * random.normal(size=2000)[which] + 0.4 * random.normal(size=28_000)
    y[:count] = size
    return halves(frame(Station=which, wind=random.random(28_000)), y)


@table(r2, min_samples_leaf=20)
def mostly_zero_claims(random):
    which, x = zipf(random, 1000, 60_000, 0.7), random.normal(size=60_000)
    chance = 1 / (1 + numpy.exp(2.5 - 1.5 * random.normal(size=1000)[which] - 0.5 * x))
    return halves(frame(Model=which, x=x), (random.random(60_000) < chance) * random.lognormal(7, 0.7, 60_000))


# Plain effects.


@table(r2, "twelve_columns", 12, 200, 8000)
@table(r2, "six_columns_of_16_rows", 6, 500, 8000)
@table(r2, "five_columns_of_20", 5, 20, 3000)
@table(r2, "three_columns_of_2000", 3, 2000, 10_000)
def additive(random, columns, values, rows):
    which = random.integers(values, size=(columns, 2 * rows))
    y = numpy.take_along_axis(random.normal(size=(columns, values)), which, 1).sum(axis=0)
    return halves(frame(**{f"C{k}": own for k, own in enumerate(which)}), y)


@table(r2, "zipf_strong", 1.0)
@table(r2, "zipf_weak", 0.3)
def long_tail(random, size):
    a, b, x = zipf(random, 5000, 20_000), zipf(random, 300, 20_000), random.normal(size=(2, 20_000))
    y = (
        size * (random.normal(size=5000)[a] + 0.5 * random.normal(size=300)[b])
        + 0.7 * x[0]
        + random.normal(size=20_000)
    )
    return halves(frame(A=a, B=b, Id=numpy.arange(20_000), x=x[0], z=x[1]), y)


@table(area, "fraud", min_samples_leaf=5)
def fraud(random):
    shop, x = zipf(random, 5000, 60_000, 0.8), random.normal(size=(3, 60_000))
    y = 1.2 * random.normal(size=5000)[shop] + x[0] + random.logistic(size=60_000) > 4.5
    return halves(
        frame(Shop=shop, Id=numpy.arange(60_000), Land=zipf(random, 30, 60_000), a=x[0], b=x[1], c=x[2]), y * 1
    )


@table(r2, "values_seen_once", False)
@table(r2, "values_seen_once_with_latitude", True)
def seen_once(random, has_latitude):
    which = random.integers(6000, size=12_000)
    return halves(
        frame(Postcode=which, **({"latitude": random.random(6000)[which]} if has_latitude else {})),
        random.normal(size=6000)[which],
    )


@table(r2)
def one_row_a_value(random):
    which, x = random.integers(8000, size=16_000), random.normal(size=(3, 16_000))
    return halves(
        frame(User=which, a=x[0], b=x[1], c=x[2]),
        1.5 * random.normal(size=8000)[which] + x[0] + 0.5 * random.normal(size=16_000),
    )


@table(area, "faint_effect_20_rows", 500, min_samples_leaf=10)
@table(area, "faint_effect_60_rows", 166, min_samples_leaf=10)
def faint(random, values):
    which, x = random.integers(values, size=20_000), random.normal(size=(2, 20_000))
    return halves(
        frame(Agent=which, a=x[0], b=x[1]),
        1 * (0.45 * random.normal(size=values)[which] + 0.4 * x[0] + random.logistic(size=20_000) > 0),
    )


@table(r2, "fair_effect_8_rows", 1250)
@table(r2, "fair_effect_13_rows", 770)
def fair(random, values):
    which, x = random.integers(values, size=20_000), random.normal(size=(2, 20_000))
    return halves(
        frame(Agent=which, a=x[0], b=x[1]),
        0.55 * random.normal(size=values)[which] + 0.5 * x[0] + random.normal(size=20_000),
    )


@table(r2)
def half_are_new_values(random):
    which, x = (
        numpy.append(random.integers(500, size=10_000), random.integers(1000, size=10_000)),
        random.normal(size=(2, 20_000)),
    )
    return halves(
        frame(Shop=which, a=x[0], b=x[1]),
        random.normal(size=1000)[which] + x[0] + numpy.sin(2 * x[1]) + 0.5 * random.normal(size=20_000),
    )


@table(r2)
def uneven_weights(random):
    which, x = random.integers(500, size=20_000), random.normal(size=20_000)
    train, new = halves(frame(Value=which, x=x), random.normal(size=500)[which] + 0.5 * x + random.normal(size=20_000))
    return (*train, random.lognormal(0, 2.5, 10_000)), new


@table(area, min_samples_leaf=10)
def clicks_as_weights(random):
    ads, rates = numpy.arange(500).repeat(10), random.uniform(0.05, 0.95, 500)
    clicks, days, new = random.binomial(200, rates[ads]), numpy.arange(5000) % 10, random.integers(500, size=10_000)
    train = (
        frame(Ad=numpy.tile(ads, 2), day=numpy.tile(days, 2)),
        numpy.repeat([1, 0], 5000),
        numpy.append(clicks, 200 - clicks),
    )
    return train, (frame(Ad=new, day=random.integers(10, size=10_000)), 1 * (random.random(10_000) < rates[new]))


# Noise, which must not score out of bag.


@table(area, "noise_20_values", 20, 1000, 1)
@table(area, "noise_300_values", 300, 6000, 3)
@table(area, "noise_2000_values", 2000, 6000, 3)
@table(area, "noise_lone_column", 2000, 6000, 1)
@table(area, "noise_20_columns", 100, 6000, 20)
def noise(random, values, rows, columns):
    X = frame(**{f"C{k}": random.integers(values, size=rows + 6000) for k in range(columns)})
    return halves(X, random.integers(2, size=len(X)), rows)


# Values that matter beside another feature.


@table(r2, "sign_6_values", 6, 4000, 0)
@table(r2, "sign_150_values", 150, 10_000, 0)
@table(r2, "sign_500_values", 500, 20_000, 0)
@table(r2, "slopes_and_levels", 400, 20_000, 0.7)
@table(r2, "slopes_of_15_rows", 1000, 15_000, 0.5)
def slopes(random, values, rows, level):
    which, x = random.integers(values, size=rows + 10_000), random.normal(size=rows + 10_000)
    y = (
        random.choice([-1, 1], values)[which] * x
        + level * random.normal(size=values)[which]
        + 0.3 * random.normal(size=len(x))
    )
    return halves(frame(Value=which, x=x), y, rows)


@table(accuracy)
def two_categories_cross(random):
    a, b = random.integers(30, size=(2, 20_000))
    return halves(
        frame(A=a, B=b, x=random.random(20_000)),
        random.integers(2, size=(30, 30))[a, b] ^ (random.random(20_000) < 0.05),
    )


@table(r1)
def seasons(random):
    shop, month = numpy.divmod(numpy.arange(24_000) % 12_000, 12)
    y = (
        0.25 * random.normal(size=1000)[shop]
        + 2**0.5 * numpy.sin(month * numpy.pi / 6)
        + 0.02 * random.normal(size=24_000)
    )
    return halves(frame(Shop=shop, month=month), y)


@table(r2)
def quarters(random):
    shop, quarter = numpy.divmod(numpy.arange(16_000) % 8000, 4)
    y = (
        0.4 * random.normal(size=2000)[shop]
        + numpy.array([-1, 0, -0.5, 1.5])[quarter]
        + 0.1 * random.normal(size=16_000)
    )
    return halves(frame(Shop=shop, quarter=quarter), y)


@table(r1, min_samples_leaf=5)
def panel_with_features(random):
    shop, month = numpy.divmod(numpy.arange(24_000) % 12_000, 24)
    x = random.normal(size=(3, 24_000))
    y = (
        0.25 * random.normal(size=500)[shop]
        + 2 * numpy.sin(month * numpy.pi / 6)
        + 0.2 * x[0]
        + 0.1 * random.normal(size=24_000)
    )
    return halves(frame(Shop=shop, month=month, a=x[0], b=x[1], c=x[2]), y)


# Groups whose targets have a fixed sum, scored on new groups.


@table(r2, "race_places", "place")
@table(area, "race_winners_uneven", "uneven")
@table(area, "race_pairs", "pairs")
@table(r2, "shares_of_a_group", "share")
def races(random, kind):
    sizes = {"uneven": 2 + random.lognormal(1, 1.4, 3000).astype(int), "pairs": numpy.full(6000, 2)}.get(
        kind, random.integers(2, 9, 4000)
    )
    race = numpy.arange(len(sizes)).repeat(sizes)
    form = random.normal(size=len(race))
    speed = pandas.Series(form + 1.5 * random.normal(size=len(race)))
    places, amounts = (-speed).groupby(race).rank().to_numpy(), numpy.exp(speed / 3)
    y = {"place": places, "share": (amounts / amounts.groupby(race).transform("sum")).to_numpy()}.get(
        kind, 1 * (places == 1)
    )
    return halves(frame(Race=race, form=form, runners=sizes[race]), y, sizes[: len(sizes) // 2].sum())


# Equal rows that are separate observations.


@table(r2, "postcodes_2_to_4_rows", 2, 5)
@table(r2, "postcodes_4_rows", 4, 5)
def postcodes(random, fewest, most):
    rows = numpy.append(
        random.permutation(numpy.arange(2000).repeat(random.integers(fewest, most, 2000))), numpy.arange(2000)
    )
    return halves(
        frame(Postcode=rows, Region=random.integers(10, size=2000)[rows]),
        random.normal(size=2000).round(2)[rows],
        len(rows) - 2000,
    )


@table(r2)
def zipf_postcodes(random):
    """More different rows than a sample holds."""
    rows = zipf(random, 60_000, 120_000, 0.8)
    return halves(
        frame(Postcode=rows, Region=random.integers(10, size=60_000)[rows]), random.normal(size=60_000)[rows], 90_000
    )


@table(area)
def trial_with_two_arms(random):
    product, arm = numpy.divmod(numpy.arange(24_000) % 12_000 // 10, 2)
    return halves(
        frame(Product=product, arm=arm),
        1 * (random.normal(size=600)[product] + 0.5 * arm + random.logistic(size=24_000) > 0),
    )


@table(r2, "price_list", 400)
@table(r2, "price_list_of_9_rows", 900)
@table(r2, "price_list_of_4_rows", 2000)
def prices(random, values):
    product, size = random.integers([values, 3], size=(12_000, 2)).T
    y = (random.normal(size=(values, 1)) + random.normal(0, 0.6, (values, 3)))[product, size] + size
    return halves(frame(Product=product, weight=random.random(values)[product], size=size), y, 8000)


@table(r2)
def dear_products_by_size(random):
    prices, which, size = (
        random.lognormal(3, 2, 1000),
        random.integers(1000, size=24_000),
        random.integers(3, size=24_000),
    )
    return halves(frame(Product=which, size=size), prices[which] * (1 + 0.1 * size) * random.lognormal(0, 0.05, 24_000))


@table(accuracy, min_samples_leaf=2)
def ledger(random):
    shop = random.integers(2000, size=20_000)
    return halves(
        frame(Shop=shop, amount=numpy.where(shop % 2, random.random(2000)[shop], random.random(20_000))),
        random.integers(6, size=2000)[shop],
        15_000,
    )


@table(area, "trial_beside_its_price", 400, 50, max_depth=6)
@table(area, "small_trial_beside_its_price", 2000, 6, max_depth=6)
def trial(random, values, rows):
    product = numpy.tile(numpy.arange(values).repeat(rows), 2)
    return halves(
        frame(Product=product, price=random.random(values)[product]),
        1 * (random.random(len(product)) < random.uniform(0.1, 0.9, values)[product]),
    )


@table(area)
def coarse_clicks(random):
    site, device = zipf(random, 3000, 40_000, 0.7), random.choice(3, 40_000, p=[0.7, 0.2, 0.1])
    return halves(
        frame(Site=site, Device=device),
        1 * (1.3 * random.normal(size=3000)[site] + 0.5 * device + random.logistic(size=40_000) > 1.5),
    )


# Copied rows.


def copied(random, values, is_coarse, way, has_classes=True):
    which, x = random.integers(values, size=12_000) if values else numpy.arange(12_000), random.normal(size=(3, 12_000))
    x = (1.2 * x).round() if is_coarse else x
    y = x[0] + 0.5 * x[1] + bool(values) * 0.8 * random.normal(size=12_000)[which] + random.normal(size=12_000)
    high, every = numpy.flatnonzero(y[:6000] > (3.7 if way == "few" else 2)), numpy.arange(6000)
    rows = {
        "twice": numpy.tile(every, 2),
        "often": numpy.concatenate([every] * 4 + [every[:5700]]),
        "partly": numpy.append(every, every[:4500]),
        "bootstrap": random.integers(6000, size=6000),
        "exports": numpy.concatenate([every[: 1200 * day] for day in range(1, 6)]),
    }.get(way, numpy.append(every, random.choice(high, 5000)))
    X, y = frame(Code=which, a=x[0], b=x[1], c=x[2]), 1 * (y > (3.7 if way == "few" else 2)) if has_classes else y
    return (X.iloc[rows], y[rows]), (X[6000:], y[6000:])


table(area, "ids_twice", 0, True, "twice")(copied)
table(area, "ids_bootstrap", 0, False, "bootstrap")(copied)
table(area, "ids_exports", 0, True, "exports")(copied)
table(area, "ids_oversampled", 0, False, "oversampled")(copied)
table(area, "ids_few_rows_oversampled", 0, False, "few", max_depth=5)(copied)
table(r2, "ids_twice_regression", 0, False, "twice", False)(copied)
table(r2, "ids_high_targets_oversampled", 0, False, "oversampled", False, max_depth=6)(copied)
table(area, "values_twice", 1500, False, "twice")(copied)
table(area, "values_partly_twice", 1500, False, "partly")(copied)
table(area, "values_five_times", 1500, True, "often", max_depth=7)(copied)
table(area, "values_exports", 1500, False, "exports")(copied)
table(area, "values_twice_coarse", 1500, True, "twice", max_depth=7)(copied)
table(area, "values_oversampled", 1500, False, "oversampled")(copied)
table(area, "values_oversampled_coarse", 1500, True, "oversampled", max_depth=7)(copied)
table(area, "rare_values_oversampled", 5000, False, "oversampled")(copied)
table(area, "values_few_rows_oversampled", 1500, False, "few", max_depth=7)(copied)
table(area, "common_values_oversampled", 200, False, "few", max_depth=7)(copied)
table(r2, "values_bootstrap_regression", 1500, False, "bootstrap", False)(copied)


@table(area)
def copies_with_row_numbers(random):
    (X, y), (new, truth) = copied(random, 1500, False, "twice")
    return (X.assign(stamp=random.random(len(X))), y), (new.assign(stamp=random.random(len(new))), truth)


# Many classes.


@table(accuracy, "riders_50_stations", 50, 600)
@table(accuracy, "riders_12_stations", 12, 600)
@table(accuracy, "riders_of_8_rides", 40, 1500)
def riders(random, classes, values):
    who, weekend = random.integers(values, size=18_000), 1 * (random.random(18_000) < 0.4)
    return halves(
        frame(Rider=who, weekend=weekend, hour=random.random(18_000)),
        random.integers(classes, size=(values, 2))[who, weekend],
        12_000,
    )


@table(accuracy, "shifts_3_classes", 3)
@table(accuracy, "shifts_10_classes", 10)
def shifts(random, classes):
    which, x = random.integers(700, size=20_000), random.normal(size=(20_000, 3))
    y = drawn(random, 2 * random.normal(size=(700, classes))[which] + x @ (1.5 * random.normal(size=(3, classes))))
    return halves(frame(User=which, a=x[:, 0], b=x[:, 1], c=x[:, 2]), y)


@table(accuracy, "decides_30_classes", 30, 30, 0.15, 15, min_samples_leaf=3)
@table(accuracy, "decides_80_uneven_classes", 80, 1000, 0.25, 2)
def decides(random, classes, values, noisy, others):
    rows = max(4000, 14 * values)
    which, of_values = (
        random.integers(values, size=rows),
        zipf(random, classes, values, 0.7) if values > classes else numpy.arange(classes),
    )
    y = numpy.where(random.random(rows) < noisy, random.integers(classes, size=rows), of_values[which])
    return halves(frame(Code=which, **{f"x{k}": random.normal(size=rows) for k in range(others)}), y)


@table(accuracy)
def grades(random):
    which, x = random.integers(500, size=20_000), random.normal(size=20_000)
    return halves(
        frame(Pupil=which, x=x),
        random.permutation(6)[numpy.digitize(random.normal(size=500)[which] + x, [-1.5, -0.7, 0, 0.7, 1.5])],
    )


@table(balanced, class_weight="balanced", min_samples_leaf=20)
def rare_class(random):
    which = random.integers(500, size=20_000)
    y = 1 * (2 * random.normal(size=500)[which] + random.logistic(size=20_000) > 0)
    y[(which % 15 == 0) & (random.random(20_000) < 0.3)] = 2
    return halves(frame(Value=which, x=random.normal(size=20_000)), y)


@table(accuracy, "shifts_30_classes", 30, 300, 1)
@table(accuracy, "three_columns_shift_8_classes", 8, 300, 3)
@table(accuracy, "few_values_shift_6_classes", 6, 20, 2)
@table(accuracy, "faint_columns_beside_12_classes", 12, 200, 4, 0.6)
def several_shifts(random, classes, values, columns, size=2):
    which, x = random.integers(values, size=(columns, 12_000)), random.normal(size=(12_000, 3))
    odds = sum(size / columns**0.5 * random.normal(size=(values, classes))[own] for own in which)
    X = frame(**{f"C{k}": own for k, own in enumerate(which)}, a=x[:, 0], b=x[:, 1], c=x[:, 2])
    return halves(X, drawn(random, odds + x @ (1.5 * random.normal(size=(3, classes)))))


@table(r2, max_depth=4)
def heavy_rows(random):
    which = random.integers(500, size=20_000)
    effects = random.normal(size=500)[which]
    (X, y), new = halves(frame(Value=which), effects)
    return (X, y + random.normal(size=10_000), random.lognormal(0, 2.5, 10_000)), new


@table(r2, "full_design", 0)
@table(r2, "noisy_full_design", 0.5)
def design(random, noise):
    """Each product is tried five times in each of four sizes."""
    product, size = numpy.divmod(numpy.arange(12_000) % 1200, 4)
    y = (random.normal(size=(300, 1)) + random.normal(0, 0.6, (300, 4)))[product, size] + size
    return halves(frame(Product=product, size=size), y + noise * random.normal(size=12_000))


@table(r2, "ratings")
@table(r2, "ratings_in_leaves_of_5", min_samples_leaf=5)
def ratings(random):
    """Students rate lecturers, and both tell little."""
    student, lecturer = random.integers(2200, size=30_000), zipf(random, 850, 30_000, 0.7)
    y = 0.3 * random.normal(size=2200)[student] + 0.5 * random.normal(size=850)[lecturer]
    service = (lecturer // 14 % 3 == 0) ^ (random.random(30_000) < 0.1)
    X = frame(Student=student, Lecturer=lecturer, Department=lecturer % 14, Service=service, term=student % 4)
    X["age"] = random.integers(6, size=30_000) % (1 + 2 * X.term)
    return halves(X, (y + 1.2 * random.normal(size=30_000)).round().clip(-2, 2))


@table(r2, "menu", 0)
@table(r2, "noisy_menu", 0.3)
def menu(random, noise):
    """Each dish comes at three prices of its own."""
    dish, size = random.integers([1300, 3], size=(12_000, 2)).T
    price = 0.01 + random.lognormal(size=(1300, 3)).round(2)[dish, size]
    y = (random.normal(size=(1300, 1)) + random.normal(0, 0.6, (1300, 3)))[dish, size] + numpy.log(price)
    return halves(frame(Dish=dish, price=price), y + noise * random.normal(size=12_000), 8000)


table(balanced, "ids_oversampled_to_a_balance", 0, False, "oversampled", max_depth=6)(copied)


# Rare events with moderate effects, so that a value of many rows has only one or two.


@table(area, "one_event_in_200", -6.2, max_depth=6, class_weight="balanced")
@table(area, "one_event_in_70", -5, max_depth=6, class_weight="balanced")
@table(area, "one_event_in_70_deep", -5)
@table(area, "one_event_in_12", -3, max_depth=6, class_weight="balanced")
def rare_events(random, odds):
    merchant, city = random.integers([1000, 800], size=(90_000, 2)).T
    x = random.normal(size=(3, 90_000))
    y = odds + 0.7 * (random.normal(size=1000)[merchant] + random.normal(size=800)[city]) + x[0]
    X = frame(Merchant=merchant, City=city, a=x[0], b=x[1], c=x[2])
    return halves(X, 1 * (y + random.logistic(size=90_000) > 0), 30_000)


@table(area, "churn", True, min_samples_leaf=20)
@table(r2, "few_claims", False, min_samples_leaf=20)
def churn(random, has_classes):
    which, x = random.integers(1000, size=45_000), random.normal(size=(2, 45_000))
    y = 0.7 * random.normal(size=1000)[which] + 0.6 * x[0] + random.logistic(size=45_000) > 2.5
    amounts = 1 if has_classes else random.gamma(3, 1000, 45_000)
    return halves(frame(Plan=which, a=x[0], b=x[1]), y * amounts, 16_000)


@table(area, max_depth=6, class_weight="balanced")
def rare_class_beside_two_common_ones(random):
    (X, y), (new, truth) = rare_events(random, -5)
    return (X, numpy.where(y, 1, 2 * (X.b > 0))), (new, numpy.where(truth, 1, 2 * (new.b > 0)))


# Text whose neighbours in sorted order are alike.


@table(r2, "days_as_text", "day")
@table(r2, "times_as_text", "time")
@table(r2, "codes_in_families", "code")
def sorted_text(random, kind):
    place, x, noise = random.uniform(-1, 1, 16_000), *random.normal(size=(2, 16_000))
    texts = {
        "day": (numpy.datetime64("2022-01-01") + numpy.arange(730)).astype(str),
        "time": [f"{k // 4:02}:{k % 4 * 15:02}" for k in range(96)],
        "code": [f"K{k:04}" for k in range(2000)],
    }[kind]
    which = random.integers(len(texts), size=16_000)
    y = {
        "day": numpy.sin(which / 58.1) * place + 0.3 * noise,
        "time": numpy.sin(numpy.pi * (which / 48 + place)) + 0.3 * noise,
        "code": random.normal(size=20)[which // 100] + noise,
    }[kind]
    return halves(frame(place=place, x=x).assign(Text=numpy.array(texts, object)[which]), y + 0.2 * x)


@table(area, "numbered_by_label", 0.7, max_depth=6)
@table(area, "noise_numbered_by_label", 0, max_depth=6)
def numbered_by_label(random, size):
    """The cases come first, and the shops are numbered as they first occur."""
    shop, x = random.integers(1500, size=24_000), random.normal(size=(2, 24_000))
    y = 1 * (size * random.normal(size=1500)[shop] + x[0] + random.logistic(size=24_000) > 3)
    rows = numpy.append(numpy.argsort(-y[:12_000], kind="stable"), numpy.arange(12_000, 24_000))
    X = frame(a=x[0, rows], b=x[1, rows]).assign(Shop=pandas.factorize(shop[rows])[0].astype(str).astype(object))
    return halves(X, y[rows])


@table(r2)
def days_with_levels_of_their_own(random):
    """Each day's own level hides that its neighbours are like it beside another feature."""
    day, place = random.integers(1100, size=16_000), random.uniform(-1, 1, 16_000)
    y = numpy.sin(day / 58.1) * place + 0.2 * random.normal(size=1100)[day] + 0.3 * random.normal(size=16_000)
    return halves(frame(place=place).assign(Day=(numpy.datetime64("2022-01-01") + day).astype(str).astype(object)), y)
