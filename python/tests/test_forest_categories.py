"""Columns of text as features, and the choice of columns, from `fit` to a pipeline that needs no Muster."""

import logging
import pickle
import uuid
from contextlib import nullcontext

import numpy
import pandas
import polars
import pyarrow
import pytest
from conftest import output_of, python
from sklearn import ensemble
from sklearn.metrics import roc_auc_score

import muster
from muster._categories import glimpse, tally
from muster._categories.texts import Texts
from muster._forest import categories
from muster._forest.categories import Unranked, orders_of
from muster._forest.rows import Rows, even_slices, part_of
from muster._forest.staff import Here
from muster._forest.summary import Summary
from muster.sklearn import RandomForestClassifier, RandomForestRegressor


def sales(count, seed=0, shops=1500):
    random, effects = numpy.random.default_rng(seed), numpy.random.default_rng(99).normal(size=shops)
    shop, price = random.integers(shops, size=count), random.normal(size=count).astype("f4")
    land = random.choice(["NA", "ZA", "Ø", None], count)
    sold = effects[shop] + price + 2 * pandas.isna(land) + random.normal(0, 0.3, count)
    return pandas.DataFrame(
        {
            "id": [f"{seed}-{row}" for row in range(count)],
            "shop": pandas.Categorical([f"shop {each}" for each in shop]),
            "price": price,
            "at": pandas.Timestamp(0),
            "land": land,
            "sold": sold,
            "grade": numpy.array(["low", "middle", "high"])[numpy.digitize(sold, [-0.3, 1.3])],
        }
    )


OLD, NEW = sales(15_000), sales(3000, seed=1, shops=1530)
KINDS = pytest.mark.parametrize(
    ("kind", "label", "other"), [(RandomForestRegressor, "sold", "grade"), (RandomForestClassifier, "grade", "sold")]
)


def answers(model, frame):
    return getattr(model, "predict_proba", model.predict)(frame).tolist()


@KINDS
def test_files_and_frames_give_one_model_that_learns_from_many_values(tmp_path, growth, kind, label, other):
    model = kind(12, max_depth=9, min_samples_leaf=5, oob_score=True, growth=growth, random_state=0)
    with pytest.warns(UserWarning, match="every tree drew"):
        model.fit(OLD, OLD[label], exclude=["at", label, other])
    assert model.feature_names_in_.tolist() == ["id", "shop", "price", "land"]
    assert model.feature_importances_[0] == 0
    assert model.score(NEW, NEW[label]) > {"sold": 0.88, "grade": 0.76}[label]
    assert model.oob_score_ == pytest.approx(model.score(NEW, NEW[label]), abs=0.06)
    expected = answers(model, NEW), model.oob_score_
    OLD[:7].to_csv(tmp_path / "0.csv", float_format="%.17g")
    OLD[7:9000].to_parquet(tmp_path / "1", row_group_size=1000)
    OLD[9000:].astype({"shop": str, "land": "category"}).to_parquet(tmp_path / "2")
    with pytest.warns(UserWarning, match="every tree drew"):
        model.fit(tmp_path, label, exclude=["at", other])
    assert (answers(model, NEW), model.oob_score_) == expected


@pytest.mark.parametrize(
    ("growth", "kind", "label"), [("trees", RandomForestClassifier, "grade"), ("levels", RandomForestRegressor, "sold")]
)
@pytest.mark.filterwarnings("ignore:every tree drew")
def test_workers_that_hold_little_give_the_model_of_one_process(cluster, s3, growth, kind, label):
    table = sales(30_000).assign(**{f"x{k}": k for k in range(36)}, weight=lambda own: own.price.abs().round(1))
    for day in range(20):
        table[day * 1500 : (day + 1) * 1500].to_parquet(
            f"{s3}/day={day:02}/0.parquet", row_group_size=500, storage_options={}
        )
    features = ["land", "shop", "id", "price", *table.filter(like="x")]
    model = kind(3, max_depth=6, oob_score=True, growth=growth, random_state=0)
    expected = answers(model.fit(table, table[label], table.weight, features=features), table), model.oob_score_
    with muster.Run(uuid.uuid4().hex, workers=2, cluster=cluster.nodes, worker_memory=16 << 20) as run:
        model.set_params(run=run).fit(s3, label, "weight", features=features)
    assert (answers(pickle.loads(pickle.dumps(model)), table), model.oob_score_) == expected


@pytest.mark.parametrize("values", [30, 300, 2000, 10**9])
@pytest.mark.parametrize("classes", [2, 4])
def test_no_value_gives_a_label_away(values, classes):
    random = numpy.random.default_rng(0)
    X = pandas.DataFrame({name: random.integers(values, size=6000).astype(str) for name in "abc"})
    model = RandomForestClassifier(40, min_samples_leaf=3, oob_score=True, growth="levels", random_state=0)
    model.fit(X, numpy.arange(6000) * classes // 6000)
    assert model.oob_score_ < 1 / classes + 0.025


def test_nor_does_the_id_of_a_race_with_one_winner():
    X = pandas.DataFrame({"race": (numpy.arange(6000) // 2).astype(str)})
    model = RandomForestClassifier(40, oob_score=True, growth="levels", random_state=0)
    assert model.fit(X, numpy.arange(6000) % 2).oob_score_ < 0.525


def effects_of_values(seed):
    random = numpy.random.default_rng(seed)
    X = pandas.DataFrame({"value": random.integers(500, size=10_000), "x": random.normal(size=10_000)})
    return X.astype({"value": str}), numpy.random.default_rng(9).normal(size=500)[X.value], random


def test_an_aggregated_tables_weights_decide_the_order():
    ads, clicks = numpy.arange(500).repeat(10), numpy.random.default_rng(0).integers(1, 200, 500).repeat(10)
    X = pandas.DataFrame({"ad": numpy.tile(ads, 2).astype(str)})
    model = RandomForestClassifier(10, min_samples_leaf=10, growth="levels", random_state=0)
    model.fit(X, numpy.repeat([1, 0], len(ads)), numpy.append(clicks, 200 - clicks))
    assert numpy.corrcoef(model.predict_proba(X[: len(ads)])[:, 1], clicks)[0, 1] > 0.5


@pytest.mark.parametrize("kind", [RandomForestRegressor, RandomForestClassifier])
def test_very_uneven_weights_do_not_blur_the_order(kind):
    X, effects, random = effects_of_values(0)
    y = effects + random.normal(size=len(X))
    model = kind(1, max_depth=1, growth="levels", random_state=0)
    model.fit(X, y if kind is RandomForestRegressor else y > 0, random.lognormal(0, 2.5, len(X)))
    ranks = model.to_sklearn()[:-1].transform(X)[:, 0].astype(float)
    assert numpy.corrcoef(ranks, effects)[0, 1] > 0.9


def test_a_heavy_row_does_not_decide_its_values_place():
    (X, effects, random), (new, truth, _) = effects_of_values(0), effects_of_values(1)
    y, weights = effects + random.normal(size=len(X)), random.lognormal(0, 2.5, len(X))
    model = RandomForestRegressor(10, max_depth=4, growth="levels", random_state=0)
    assert model.fit(X, y, weights, features=["value"]).score(new, truth) > 0.85


def warning_of_ids(name, are_ids=True):
    """Copied ids are, byte for byte, postcodes with equal rows. So the trees use them, and `fit` says so."""
    return pytest.warns(UserWarning, match=f"rows with the same '{name}' are equal") if are_ids else nullcontext()


@pytest.mark.filterwarnings("error:rows with the same")
@pytest.mark.parametrize("copied", ["positives", "all"])
@pytest.mark.parametrize("values", [8000, 10**9])
def test_copied_rows_do_not_give_their_labels_away(tmp_path, copied, values):
    random = numpy.random.default_rng(0)
    table = pandas.DataFrame({"id": random.integers(values, size=20_000).astype(str), "x": random.normal(size=20_000)})
    if copied == "positives":
        table["x"] = table.x.round()
    table["y"] = table.x + random.normal(size=20_000) > 1.5
    old, new = table[:10_000], table[10_000:]
    old = pandas.concat([old, *[old[old.y | (copied == "all")]] * 4])
    model = RandomForestClassifier(10, max_depth=5, max_features=None, growth="levels", random_state=0)
    with warning_of_ids("id", values > 8000):
        expected = answers(model.fit(old, old.y, exclude=["y"]), new)
    assert roc_auc_score(new.y, numpy.array(expected)[:, 1]) > 0.8
    assert values > 8000 or model.feature_importances_[0] < 0.1  # Ids that recur by chance are noise.
    for number, first in enumerate(range(0, len(old), 3333)):
        old[first : first + 3333].to_parquet(tmp_path / f"{number:02}", index=False)
    with warning_of_ids("id", values > 8000):
        assert answers(model.fit(tmp_path, "y"), new) == expected


@pytest.mark.parametrize(
    "sampled", [1 << 14, pytest.param(100, marks=pytest.mark.xfail(strict=True, reason="too few copies are sampled"))]
)
def test_copies_that_differ_in_a_row_number_are_noticed_however_the_table_is_cut(tmp_path, monkeypatch, sampled):
    """The small sample stands for a table of a million rows."""
    monkeypatch.setattr(glimpse, "_SAMPLED", sampled)
    random = numpy.random.default_rng(0)
    table = pandas.DataFrame(random.normal(size=(8000, 2)), columns=["x", "z"]).assign(id=list(map(str, range(8000))))
    table["y"] = table.x + random.normal(size=8000) > 1.5
    old, new = table[:4000], table[4000:].assign(stamp=random.random(4000))
    old = pandas.concat([old, *[old[old.y]] * 5]).assign(stamp=lambda own: random.random(len(own)))
    model = RandomForestClassifier(10, max_depth=5, max_features=None, random_state=0)
    with warning_of_ids("id"):
        expected = answers(model.fit(old, old.y, exclude=["y"]), new)
    assert roc_auc_score(new.y, numpy.array(expected)[:, 1]) > 0.8
    for number, rows in enumerate(even_slices(len(old), 5)):
        old[rows].to_parquet(tmp_path / str(number), index=False)
    with warning_of_ids("id"):
        assert answers(model.fit(tmp_path, "y"), new) == expected


def coarse_table(values):
    """Small whole numbers and a category: the rows to train on, and as many new ones."""
    random = numpy.random.default_rng(0)
    codes = random.integers(values, size=12_000) if values else numpy.arange(12_000)
    table = pandas.DataFrame(random.integers(4, size=(12_000, 3)), columns=list("xyz")).assign(code=codes.astype(str))
    table["label"] = table.x + random.normal(0, 0.7, 12_000)[codes] + random.normal(0, 1.2, 12_000) > 3
    return table[:6000], table[6000:]


@pytest.mark.filterwarnings("error:rows with the same")
@pytest.mark.parametrize("ends", [[6000], [4500], [6000] * 4, [5900, 5700]])
@pytest.mark.parametrize("values", [1500, None])
def test_small_whole_numbers_that_were_loaded_again_train_as_if_loaded_once(values, ends):
    (old, new), found = coarse_table(values), []
    for table in old, pandas.concat([old, *(old[:end] for end in ends)]):
        model = RandomForestClassifier(20, max_depth=7, growth="levels", random_state=0)
        with warning_of_ids("code", not values and table is not old):
            model.fit(table, table.label, exclude=["label"])
        found.append(roc_auc_score(new.label, model.predict_proba(new)[:, 1]))
    assert found[1] > found[0] - 0.01


def test_new_ids_get_the_classes_shares_if_several_classes_are_oversampled():
    table, _ = coarse_table(None)
    random = numpy.random.default_rng(1)
    y = numpy.where(random.random(len(table)) < 0.5, table.x, random.choice(4, len(table), p=[0.55, 0.35, 0.1, 0]))
    rows = numpy.append(range(len(y)), numpy.random.default_rng(2).choice(numpy.flatnonzero(y), 7000))
    with warning_of_ids("code"):
        model = RandomForestClassifier(10, growth="levels", random_state=0)
        model.fit(table.iloc[rows], y[rows], exclude=["label"])
    shares = model.predict_proba(table.assign(code="new"))
    assert shares[rows].mean(axis=0) == pytest.approx(numpy.bincount(y[rows]) / len(rows), abs=0.02)
    for label in range(4):
        assert roc_auc_score(y == label, shares[:, label]) > roc_auc_score(y == label, table.x == label) - 0.02


def test_long_ids_that_differ_only_in_their_middle_are_told_apart(caplog):
    (old, new), found = coarse_table(None), []
    for form in "{:0>6}", "https://shop.example.com/{:0>6}/items/reviews/all?page=1&sort=newest&language=en&from=mail":
        twice, model = pandas.concat([old, old]), RandomForestClassifier(5, max_depth=7, random_state=0)
        caplog.clear()
        with warning_of_ids("code"), caplog.at_level(logging.INFO, "muster"):
            model.fit(twice.assign(code=twice.code.map(form.format)), twice.label, exclude=["label"])
        assert "'code' has 6000 values of its own" in caplog.text
        found.append(model.predict_proba(new.assign(code="new"))[:, 1])
    assert found[0].tolist() == found[1].tolist()
    assert roc_auc_score(new.label, found[1]) > roc_auc_score(new.label, new.x) - 0.02


def test_values_that_occur_once_are_known_to_new_rows():
    random = numpy.random.default_rng(0)
    codes = random.integers(5000, size=10_000)
    X, y = pandas.DataFrame({"postcode": codes.astype(str)}), random.normal(size=5000)[codes]
    model = RandomForestRegressor(10, growth="levels", random_state=0).fit(X[:5000], y[:5000])
    assert model.score(X[5000:], y[5000:]) > numpy.isin(codes[5000:], codes[:5000]).mean() - 0.05


def test_nor_do_many_copies_of_a_few_rows():
    random = numpy.random.default_rng(0)
    X = pandas.DataFrame({"id": numpy.arange(20_000).astype(str), "x": random.normal(size=20_000)})
    y = (X.x + random.normal(size=20_000) > 3.3).to_numpy()
    rows = numpy.append(numpy.arange(10_000), random.choice(numpy.flatnonzero(y[:10_000]), 10_000))
    model = RandomForestClassifier(10, max_depth=5, max_features=None, growth="levels", random_state=0)
    assert roc_auc_score(y[10_000:], model.fit(X.iloc[rows], y[rows]).predict_proba(X[10_000:])[:, 1]) > 0.8


def test_oversampling_is_noticed_beside_rows_that_are_equal_by_chance(monkeypatch):
    random = numpy.random.default_rng(0)
    X = pandas.DataFrame(
        {"shop": (random.zipf(1.2, 20_000) % 20_000).astype(str), "x": random.integers(40, size=20_000)}
    )
    y = random.random(20_000) < 0.1
    rows = numpy.append(numpy.arange(20_000), random.choice(numpy.flatnonzero(y), 16_000))
    model = RandomForestClassifier(25, max_depth=1, max_features=None, oob_score=True, growth="levels", random_state=0)
    by_contents = []
    monkeypatch.setattr(categories, "_report", lambda _name, _kept, folding: by_contents.append(folding.by_contents))
    model.fit(X, y)
    assert model.fit(X.iloc[rows], y[rows]).oob_score_ < 0.55  # The labels are noise.
    assert by_contents == [False, True]


def test_values_that_decide_the_target_are_learnt_though_their_rows_look_like_copies():
    random = numpy.random.default_rng(0)
    merchants, fees, accounts = random.integers(2000, size=20_000), random.random(2000), random.integers(6, size=2000)
    amounts = numpy.where(merchants % 2, fees[merchants], random.random(20_000))
    X, y = pandas.DataFrame({"merchant": merchants.astype(str), "amount": amounts}), accounts[merchants]
    model = RandomForestClassifier(10, min_samples_leaf=2, growth="levels", random_state=0).fit(X[:15_000], y[:15_000])
    assert model.score(X[15_000:], y[15_000:]) > 0.97


@pytest.mark.parametrize("beside", ["nothing", "its price"])
def test_equal_rows_that_are_no_copies_still_order_a_category(beside):
    X, effects, random = effects_of_values(0)
    X["x"] = 0 if beside == "nothing" else X.value.astype(int)
    y = effects + (beside != "nothing") * random.normal(size=len(X)) > 0
    model = RandomForestClassifier(1, max_depth=1, max_features=None, growth="levels", random_state=0)
    assert model.fit(X, y).score(X, effects > 0) > 0.85


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize("beside", ["its price", "its brand"])
def test_nor_is_a_trial_with_as_many_rows_for_each_value_taken_for_copies(beside):
    random = numpy.random.default_rng(0)
    products, shares = numpy.arange(400).repeat(50), random.uniform(0.3, 0.7, 400)
    X = pandas.DataFrame({"product": products.astype(str), "x": products % (400 if beside == "its price" else 5)})
    model = RandomForestRegressor(1, max_depth=2, growth="levels", random_state=0)
    model.fit(X, (random.random(len(X)) < shares[products]).astype(float))
    assert numpy.corrcoef(model.predict(X), shares[products])[0, 1] > 0.7


def test_races_with_one_runner_do_not_make_every_new_race_a_sure_win():
    races = numpy.arange(2000).repeat(numpy.random.default_rng(0).integers(1, 9, 2000))
    model = RandomForestClassifier(10, min_samples_leaf=5, growth="levels", random_state=0)
    model.fit(pandas.DataFrame({"race": races.astype(str)}), y := numpy.diff(races, prepend=-1) > 0)
    assert model.predict_proba(pandas.DataFrame({"race": ["new"]}))[0, 1] == pytest.approx(y.mean(), abs=0.05)


def test_classes_that_are_grades_order_the_values_on_a_line():
    (X, y), (new, truth) = (
        (own, numpy.digitize(effects + own.x, [-1.5, -0.7, 0, 0.7, 1.5]))
        for own, effects, _ in map(effects_of_values, (0, 1))
    )
    assert RandomForestClassifier(25, growth="levels", random_state=0).fit(X, y).score(new, truth) > 0.7


def test_a_rare_class_has_a_say_in_the_order():
    def table(seed):
        X, effects, random = effects_of_values(seed)
        y = (random.random(len(X)) < 1 / (1 + numpy.exp(-2 * effects))).astype(int)
        y[(X.value.astype(int) % 15 == 0) & (random.random(len(X)) < 0.3)] = 2
        return X, y

    model = RandomForestClassifier(25, class_weight="balanced", min_samples_leaf=20, growth="levels", random_state=0)
    new, truth = table(1)
    assert (model.fit(*table(0)).predict(new)[truth == 2] == 2).mean() > 0.85


@pytest.mark.parametrize("odd", ["NA", "NULL", "N/A", "NaN", "\\N", " x", "x  "])
def test_a_model_from_a_csv_file_predicts_that_file_however_it_is_read(tmp_path, odd):
    (path := tmp_path / "0.csv").write_text("kind,y\n" + f"{odd},3\n a,0\nb ,1\n" * 20 + "c,7\nd,7\n")
    model = RandomForestRegressor(1, bootstrap=False).fit(path, "y")
    for frame in pandas.read_csv(path), polars.read_csv(path):
        for predicting in model, model.to_sklearn():
            assert predicting.predict(frame)[:3].tolist() == [3, 0, 1]


@pytest.mark.parametrize(
    ("prices", "texts"), [(numpy.arange(300) / 7, ["0", "0.0"]), (numpy.arange(300), [None, None])]
)
def test_one_file_that_has_numbers_as_text_makes_no_category_of_them(tmp_path, prices, texts):
    pandas.DataFrame({"price": pandas.array(texts, "string"), "y": 0}).to_parquet(tmp_path / "0")
    (table := pandas.DataFrame({"price": prices, "y": range(300)})).to_parquet(tmp_path / "1")
    assert RandomForestRegressor(1, bootstrap=False).fit(tmp_path, "y").score(table, table.y) == 1


def test_measurements_that_one_word_has_turned_into_text_are_refused():
    with pytest.raises(ValueError, match="'width' is text, but nearly all its cells are different numbers"):
        RandomForestRegressor(1).fit(pandas.DataFrame({"width": [*(numpy.arange(299) + 0.5), "broken"]}), range(300))


@pytest.mark.parametrize("rows_to_a_code", [1, 20])
def test_whether_codes_pass_for_measurements_does_not_depend_on_how_they_are_cut(rows_to_a_code):
    codes = pyarrow.array([f"{code}.01" for code in range(3000)], pyarrow.large_string())
    which = numpy.tile(numpy.arange(3000), rows_to_a_code)
    rows = Rows(numpy.zeros((len(which), 1), "f4"), which % 2, None)

    def outcome(cuts):
        slices = even_slices(len(which), cuts)
        bundles = [Unranked(own.start, part_of(rows, own), [Texts.of(codes, which[own])]) for own in slices]
        try:
            return orders_of(Here(1), "", bundles, 0, Summary.of(rows), 2, {0: "code"}).by_feature[0].ranks.tolist()
        except ValueError as error:
            return str(error)

    assert outcome(1) == outcome(7) == outcome(100)
    assert ("different numbers" in outcome(100)) == (rows_to_a_code == 1)


@pytest.mark.parametrize("sampled", [100, 1 << 14])
def test_the_glimpse_is_the_same_however_the_table_is_cut(monkeypatch, sampled):
    monkeypatch.setattr(glimpse, "_SAMPLED", sampled)
    monkeypatch.setattr(glimpse, "_SAMPLED_CELLS", sampled)
    random, names = numpy.random.default_rng(0), pyarrow.array(list(map(str, range(500))), pyarrow.large_string())
    which, cells = random.integers(500, size=4000), random.choice([0.0, -0.0, 1, numpy.nan, -numpy.nan], (4000, 2))
    rows = Rows(
        cells.astype("f4"), random.normal(size=4000), random.integers(3, size=4000) * (numpy.arange(4000) > 200)
    )

    def merged(cuts):
        parts = [
            Unranked(own.start, part_of(rows, own), [Texts.of(names, which[own])]) for own in even_slices(4000, cuts)
        ]
        return [
            own.tolist()
            for own in glimpse.Glimpse.together([own.glimpse([0], own.hashes_of_values()) for own in parts])
        ]

    assert merged(1) == merged(3) == merged(50)


def customers(values, rows):
    random = numpy.random.default_rng(rows)
    which = random.integers(values, size=rows)
    effects = numpy.random.default_rng(0).normal(size=values)
    X = pandas.DataFrame({"customer": which.astype(str), "id": random.random(rows).astype("f4").view("i4").astype(str)})
    return X, effects[which] + 0.3 * random.normal(size=rows)


@pytest.mark.filterwarnings("error:.* has more values")
@pytest.mark.parametrize("values", [950, 1050, 3800, 8000])
def test_a_column_with_more_values_than_a_first_count_keeps_is_learnt_as_far_as_there_is_room(monkeypatch, values):
    monkeypatch.setattr(tally, "MOST_VALUES", 1000)
    monkeypatch.setattr(tally, "MOST_RECOUNTED", 4000)
    model, kept_share = RandomForestRegressor(2, max_depth=7, random_state=0), min(1, 4000 / values)
    with pytest.warns(UserWarning, match=r"'customer' has more values .* [45]\d%") if kept_share < 1 else nullcontext():
        model.fit(*customers(values, 10 * values))
    assert model.score(*customers(values, 20_000)) > 0.85 * kept_share


@pytest.mark.xfail(strict=True, reason="a model keeps a bounded number of values")
@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_column_with_more_values_than_a_model_keeps_is_learnt_in_full(monkeypatch):
    monkeypatch.setattr(tally, "MOST_VALUES", 1000)
    monkeypatch.setattr(tally, "MOST_RECOUNTED", 2000)
    model = RandomForestRegressor(2, max_depth=7, random_state=0).fit(*customers(3000, 30_000))
    assert model.score(*customers(3000, 20_000)) > 0.85


def test_codes_keep_their_ranks_if_they_lose_leading_zeros_or_become_floats():
    codes = [12, 2**60 + 1000, 2**61, 7]
    X = pandas.DataFrame({"code": [f"{code:05}" for code in codes] * 10})
    model = RandomForestRegressor(1, bootstrap=False).fit(X, [0, 3, 1, 2] * 10)
    for column in codes, pandas.Categorical([*codes, None]):
        for predicting in model, model.to_sklearn():
            assert predicting.predict(pandas.DataFrame({"code": column}))[:4].tolist() == [0, 3, 1, 2]


@pytest.mark.parametrize("period", [2, 5, 10, 200])
def test_a_lone_category_is_learnt_however_its_values_alternate(growth, period):
    X, y = pandas.DataFrame({"c": (numpy.arange(4000) % period).astype(str)}), numpy.arange(4000) % period % 2
    assert RandomForestClassifier(5, growth=growth, random_state=0).fit(X, y).score(X, y) == 1


def test_a_category_that_matters_only_beside_another_feature_is_learnt():
    random = numpy.random.default_rng(0)
    X = pandas.DataFrame({"c": random.choice(list("abcdef"), 8000), "x": random.normal(size=8000)})
    y = X.c.isin(list("ade")) ^ (X.x > 0)
    assert RandomForestClassifier(20, random_state=0).fit(X[:4000], y[:4000]).score(X[4000:], y[4000:]) > 0.99


@pytest.mark.parametrize("values", [1000, 6000])
def test_so_is_one_of_many_values_as_well_as_from_plain_codes(values):
    random = numpy.random.default_rng(0)
    codes, switch = random.integers(values, size=40 * values), random.choice([-1, 1], 40 * values)
    X, y = pandas.DataFrame({"c": codes, "switch": switch}), random.choice([-1, 1], values)[codes] * switch
    old, new = slice(30 * values), slice(30 * values, None)
    theirs = ensemble.RandomForestRegressor(2, random_state=0).fit(X[old], y[old]).score(X[new], y[new])
    X, model = X.astype({"c": str}), RandomForestRegressor(2, growth="levels", random_state=0)
    assert model.fit(X[old], y[old]).score(X[new], y[new]) > theirs - 0.03 > 0.9


def test_an_outlier_does_not_drown_the_order():
    y = OLD.sold.mask(OLD.index == 5, 1e15)
    model = RandomForestRegressor(1, bootstrap=False, max_depth=40, min_samples_leaf=20, growth="levels")
    errors = model.fit(OLD, y, features=["shop", "price", "land"]).predict(NEW) - NEW.sold
    assert errors.abs().median() < 0.4


CELLS = ["b", "a", None, "c"] * 10
FORMS = {
    "objects": lambda cells: pandas.DataFrame({"c": pandas.Series(cells, dtype=object)}),
    "strings": lambda cells: pandas.DataFrame({"c": pandas.Series(cells, dtype="string")}),
    "categories": lambda cells: pandas.DataFrame({"c": pandas.Categorical(cells)}),
    "polars": lambda cells: polars.DataFrame({"c": cells}, {"c": polars.String}),
    "polars' categories": lambda cells: polars.DataFrame({"c": cells}, {"c": polars.Categorical}),
    "arrow": lambda cells: pyarrow.table({"c": pyarrow.array(cells, "string")}),
}


@pytest.mark.parametrize("form", FORMS)
def test_any_kind_of_frame_predicts_as_any_other(form):
    cells = CELLS + list(map(str, range(10)))
    model = RandomForestRegressor(1, bootstrap=False).fit(FORMS[form](cells), [0, 1, 2, 3] * 10 + [4] * 10)
    for name, other in FORMS.items():
        for predicting in [model] if name == "arrow" else [model, model.to_sklearn()]:
            assert predicting.predict(other(["a", None, "unseen", "c", "b"])).tolist() == [1, 2, 4, 3, 0]
            assert predicting.predict(other([None])).tolist() == [2]


@pytest.mark.parametrize(
    "column",
    [
        pandas.Categorical([7, 3, 1, 5] * 10),
        pandas.Categorical([7, 3, None, 5] * 10),
        pandas.Categorical([7.0, 0.1, None, 5] * 10),
        pandas.Categorical([True, False] * 20),
        pandas.cut([0, 1, 2, 3] * 10, 4),
        pandas.Series([7, "7b", None, 0.5] * 10),
    ],
)
def test_categories_need_not_be_text(column):
    X = pandas.DataFrame({"c": column})
    y = X.c.factorize()[0]
    model = RandomForestClassifier(1, bootstrap=False).fit(X, y)
    for predicting in model, model.to_sklearn():
        assert predicting.predict(X).tolist() == y.tolist()
        assert predicting.predict(X[:2]).tolist() == y[:2].tolist()
        assert predicting.predict(pandas.DataFrame({"c": [column[0]]})).tolist() == [0]


@KINDS
def test_the_pipeline_predicts_the_same_without_muster(tmp_path, kind, label, other):
    table = OLD.assign(visits=pandas.array([1, None, 3] * 5000))
    model = kind(5, max_depth=8, growth="levels").fit(table, table[label], exclude=["at", label, other])
    new = NEW.assign(visits=table.visits)[table.columns[::-1]]
    (tmp_path / "all").write_bytes(pickle.dumps((model.to_sklearn(), new)))
    script = f"""
import pickle, sys
sys.modules["muster"] = None
model, new = pickle.load(open({str(tmp_path / "all")!r}, "rb"))
print(getattr(model, "predict_proba", model.predict)(new).tolist())"""
    assert output_of(python("-c", script)) == f"{answers(model, new)}\n"
    assert answers(model.to_sklearn(), polars.from_pandas(new)) == answers(model, polars.from_pandas(new))


@pytest.mark.parametrize("form", ["files", "pandas", "polars"])
@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({}, r"'at' \(timestamp.*exclude=\['at'\]"),
        ({"exclude": ["at", "prize"]}, r"no columns \['prize'\] to exclude"),
        ({"features": ["shop", "prize"]}, "must have one column .*'prize'"),
        ({"exclude": ["id", "shop", "price", "at", "land"]}, "no features"),
    ],
)
def test_a_bad_choice_of_columns_is_refused_before_a_worker_is_launched(cluster, tmp_path, form, settings, cause):
    table, launched = OLD[:50].drop(columns="grade"), []
    table.to_parquet(tmp_path / "0")
    frame = table.drop(columns="sold")
    arguments = {
        "files": (tmp_path, "sold"),
        "pandas": (frame, table.sold),
        "polars": (polars.from_pandas(frame), table.sold),
    }
    with (
        muster.Run(uuid.uuid4().hex, workers=1, cluster=cluster.nodes, launch=launched.append) as run,
        pytest.raises(ValueError, match=cause),
    ):
        RandomForestRegressor(run=run).fit(*arguments[form], **settings)
    assert not launched


def test_the_features_are_logged_and_asked_of_whoever_predicts(caplog):
    with caplog.at_level(logging.INFO, "muster"):
        model = RandomForestRegressor(1, max_depth=2).fit(OLD, OLD.sold, features=["price", "id"])
    assert "['price', 'id'], of which ['id'] are categories" in caplog.text
    assert "'id' has 0 values of its own, and 100.0% of the rows have rarer ones" in caplog.text
    with pytest.raises(ValueError, match=r"one column for each of \['id'\]"):
        model.predict(NEW[["price"]])
    with pytest.raises(ValueError, match="'price' must hold numbers"):
        model.predict(NEW.assign(price="dear"))
    with pytest.raises(ValueError, match="needs a data frame"):
        model.predict([[1, "a"]])
    with pytest.raises(ValueError, match="need files, or a data frame"):
        model.fit([[0]], [0], exclude=["a"])
    assert model.fit([[0]], [3]).predict([[0]]).tolist() == [3]


@pytest.mark.parametrize("classes", [30, 200])
def test_a_category_that_decides_among_many_classes_is_not_lost_among_noise(growth, classes):
    def rows(seed):
        random = numpy.random.default_rng(seed)
        frame = pandas.DataFrame(random.normal(size=(20 * classes + 1000, 15))).add_prefix("noise")
        codes = random.integers(classes, size=len(frame))
        labels = numpy.where(random.random(len(frame)) < 0.15, random.integers(classes, size=len(frame)), codes)
        return frame.assign(code=[f"c{code}" for code in codes]), labels

    model = RandomForestClassifier(10, min_samples_leaf=3, growth=growth, random_state=0).fit(*rows(0))
    assert model.score(*rows(1)) > 0.82  # At best 0.85.
    assert model.feature_importances_.shape == (16,)
    assert model.to_sklearn().score(*rows(1)) == model.score(*rows(1))


def visits(count, seed, classes=6):
    """Each user and each page shifts the odds of all classes."""
    fixed, random = numpy.random.default_rng(0), numpy.random.default_rng(seed + 1)
    user, page, x = random.integers(200, size=count), random.integers(9, size=count), random.normal(size=count)
    odds = 2 * fixed.normal(size=(200, 6))[user] + fixed.normal(size=(9, 6))[page] + x[:, None] * fixed.normal(size=6)
    table = pandas.DataFrame({"user": [f"u{own}" for own in user], "x": x, "page": [f"p{own}" for own in page]})
    return table.assign(y=(odds + random.gumbel(size=odds.shape))[:, :classes].argmax(axis=1))


@pytest.mark.filterwarnings("ignore:every tree drew")
def test_a_category_of_many_classes_has_further_columns_that_every_interface_knows(tmp_path, growth):
    old, new = visits(4000, 0), visits(500, 1).assign(user=lambda own: own.user.mask(own.index < 3, "unseen"))
    model = RandomForestClassifier(
        4, max_depth=8, oob_score=True, class_weight="balanced", growth=growth, random_state=0
    )
    expected = answers(model.fit(old, old.y, exclude=["y"]), new), model.oob_score_
    assert (model.n_features_in_, model.estimators_[0].n_features_in_) == (3, 16)
    assert model.feature_importances_.argsort().tolist()[-1:] == [0]
    assert (len(model.feature_importances_), model.feature_importances_.sum()) == (3, pytest.approx(1))
    (tmp_path / "old").mkdir()
    for number, rows in enumerate(even_slices(len(old), 3)):
        old[rows].to_parquet(tmp_path / "old" / str(number), index=False)
    assert (answers(model.fit(tmp_path / "old", "y"), new), model.oob_score_) == expected
    # Each batch has another number of columns.
    for batch, classes in enumerate([6, 2, 4]):
        later = visits(3000, 2 + batch, classes)
        model.set_params(n_estimators=4 + batch, warm_start=True, oob_score=False)
        expected = answers(model.fit(later, later.y) if batch else model, new)
        model.save(tmp_path / "model")
        loaded = muster.sklearn.load(tmp_path / "model")
        for other in loaded, pickle.loads(pickle.dumps(model)), model.to_sklearn(), loaded.to_sklearn():
            assert answers(other, new) == expected
        assert loaded.feature_importances_.tolist() == model.feature_importances_.tolist()
        new.to_parquet(tmp_path / "new")
        loaded.predict_to(tmp_path / "new", tmp_path / "out")
        assert pandas.read_parquet(tmp_path / "out").prediction.tolist() == model.predict(new).tolist()
    assert [tree.n_features_in_ for tree in model.estimators_[3:]] == [16, 4, 12]


@pytest.mark.parametrize(("cells", "columns"), [(0, 5), (4 * 4000, 7), (1 << 26, 16)])
def test_further_columns_at_most_double_a_large_table(monkeypatch, cells, columns):
    monkeypatch.setattr("muster._forest.categories._FURTHER_CELLS", cells)
    table = visits(4000, 0)
    model = RandomForestClassifier(1, max_depth=1).fit(table, table.y, exclude=["y"])
    assert model.estimators_[0].n_features_in_ == columns


def test_a_few_values_keep_their_ranks_in_a_design_whose_rows_all_repeat(growth):
    rows = numpy.arange(600)
    X = pandas.DataFrame({"tree": numpy.array(["oak", "elm", "ash", None])[rows % 4], "height": rows % 7})
    y = (rows % 4 == 1) | (rows % 7 == 0)
    for seed in range(4):
        assert RandomForestClassifier(3, growth=growth, random_state=seed).fit(X, y).score(X, y) == 1


@pytest.mark.skipif(numpy.lib.NumpyVersion(numpy.__version__) < "2.2.3", reason="NumPy decodes only ASCII")
@pytest.mark.parametrize("frame", [pandas.DataFrame, polars.DataFrame])
def test_the_pipeline_takes_bytes_beyond_ascii(frame):
    X = frame({"drink": ["café ".encode(), b"tea", None, "кофе".encode()] * 10})
    model = RandomForestRegressor(1, bootstrap=False).fit(X, [0, 3, 1, 2] * 10)
    assert pickle.loads(pickle.dumps(model.to_sklearn())).predict(X[:4]).tolist() == [0, 3, 1, 2]


def test_intervals_in_an_arrow_table_are_those_of_pandas():
    X = pandas.DataFrame({"age": pandas.cut([5, 25, 45, numpy.nan] * 10, [0, 18.5, 40, 99])})
    model = RandomForestRegressor(1, bootstrap=False).fit(X, [0, 3, 1, 2] * 10)
    assert model.predict(pyarrow.table(X))[:4].tolist() == [0, 3, 1, 2]


@pytest.mark.filterwarnings("error::UserWarning")
def test_a_category_that_is_spelt_otherwise_throughout_gives_a_warning():
    X = pandas.DataFrame({"shop": list("abcde") * 20, "id": list(map(str, range(100)))})
    model = RandomForestRegressor(1, bootstrap=False).fit(X, [0, 3, 1, 2, 4] * 20)
    model.predict(X.assign(id="new" + X.id, shop=[*X.shop[:86], *X.shop.str.upper()[86:]]))
    with pytest.raises(UserWarning, match="values of 'shop' in 15 of 100 rows, such as 'A'"):
        model.predict(X.assign(shop=[*X.shop[:85], *X.shop.str.upper()[85:]]))
    with pytest.raises(UserWarning, match="values of 'shop' in 99 of 100 rows, such as 'A'"):
        model.predict(X.assign(shop=["a", None, *X.shop.str.upper()[2:]][::-1]).sort_values("shop"))


@pytest.mark.parametrize("gaps", [[], [numpy.nan]])
def test_a_gap_does_not_change_which_interval_another_row_is_in(gaps):
    """Beside a gap, pandas turns (0, 18] into (0.0, 18.0]."""
    old, new = (
        pandas.DataFrame({"age": pandas.cut([5, 25, 45] * 9 + own, [0, 18, 40, 99])})
        for own in (gaps, [numpy.nan][len(gaps) :])
    )
    model = RandomForestRegressor(1, bootstrap=False).fit(old, [0, 3, 1] * 9 + [2] * len(gaps))
    for predicting, rows in (model, new), (model, pyarrow.table(new)), (model.to_sklearn(), new):
        assert predicting.predict(rows)[:3].tolist() == [0, 3, 1]


def test_a_category_of_days_is_known_in_a_csv_file(tmp_path):
    X = pandas.DataFrame({"day": pandas.to_datetime([1, 2, 3] * 9, unit="D").astype("category")})
    X.assign(y=(y := [0, 3, 1] * 9)).to_csv(tmp_path / "0.csv", index=False)
    assert RandomForestRegressor(1, bootstrap=False).fit(X, y).score(tmp_path, "y") == 1


@pytest.mark.parametrize(("old", "new"), [("f4", "f8"), ("f8", "f4")])
def test_a_category_of_fractions_is_known_at_either_width(old, new):
    X, other = (pandas.DataFrame({"dose": numpy.array([0.1, 0.5, 2.7] * 9, kind)}) for kind in (old, new))
    model = RandomForestRegressor(1, bootstrap=False).fit(X.astype("category"), [0, 3, 1] * 9)
    for predicting in model, model.to_sklearn():
        assert predicting.predict(other)[:3].tolist() == [0, 3, 1]


def test_a_list_of_prices_whose_rows_repeat_is_not_taken_for_copies():
    random = numpy.random.default_rng(0)
    products, sizes = random.integers([400, 3], size=(12_000, 2)).T
    X = pandas.DataFrame({"product": products.astype(str), "weight": random.random(400)[products], "size": sizes})
    y = (random.normal(size=(400, 1)) + random.normal(0, 0.6, (400, 3)))[products, sizes] + sizes
    model = RandomForestRegressor(10, growth="levels", random_state=0).fit(X[:8000], y[:8000])
    assert model.score(X[8000:], y[8000:]) > 0.9
