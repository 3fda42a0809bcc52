"""A warm start adds trees, from the same table or from another."""

import pickle
import uuid

import numpy
import pandas
import pytest
from drawn_forests import nodes_of
from sklearn import ensemble

import muster
from muster.sklearn import ExtraTreesRegressor, RandomForestClassifier, RandomForestRegressor, load

pytestmark = pytest.mark.filterwarnings("ignore:every tree drew")


def day(number, count=1500):
    """Prices rise from day to day, and the shops' effects change, so each day has its own edges and order."""
    random = numpy.random.default_rng(number)
    shop, price = random.integers(20, size=count), random.normal(number, 1, count)
    sold = random.normal(size=20)[shop] + price - number + random.normal(0, 0.3, count)
    price[random.random(count) < 0.1] = numpy.nan
    rows = pandas.DataFrame({"price": price, "shop": [f"s{own}" for own in shop], "noise": random.random(count)})
    return rows.assign(sold=sold, grade=numpy.array(["low", "middle", "high"])[numpy.digitize(sold, [-0.5, 0.5])])


FEATURES = ["price", "shop", "noise"]


def answers(model, rows):
    return getattr(model, "predict_proba", model.predict)(rows)


@pytest.mark.parametrize(
    ("kind", "label"),
    [(RandomForestClassifier, "grade"), (RandomForestRegressor, "sold"), (ExtraTreesRegressor, "sold")],
)
def test_on_one_table_it_gives_the_model_and_the_score_out_of_bag_of_one_fit(growth, kind, label):
    table, settings = day(0), {"bootstrap": True, "min_impurity_decrease": 1e-4, "growth": growth, "random_state": 0}
    X, y = table[FEATURES], table[label]
    cold, warm = kind(9, oob_score=True, **settings).fit(X, y), kind(2, **settings).fit(X, y)
    for trees in 5, 9:
        warm.set_params(n_estimators=trees, warm_start=True, oob_score=True).fit(X, y)
    assert (nodes_of(warm), warm.oob_score_) == (nodes_of(cold), cold.oob_score_)
    by_row = "oob_prediction_" if label == "sold" else "oob_decision_function_"
    numpy.testing.assert_array_equal(getattr(warm, by_row), getattr(cold, by_row))
    assert warm.to_sklearn()[-1].n_features_in_ == cold.estimators_[0].n_features_in_


def test_it_can_score_out_of_bag_afterwards(growth):
    X, y = day(0)[FEATURES], day(0).sold
    model = RandomForestRegressor(6, warm_start=True, growth=growth, random_state=0).fit(X, y)
    with pytest.warns(UserWarning, match="grows no trees unless n_estimators is raised"):
        model.set_params(oob_score=True).fit(X, y)
    cold = RandomForestRegressor(6, oob_score=True, growth=growth, random_state=0).fit(X, y)
    assert (nodes_of(model), model.oob_score_) == (nodes_of(cold), cold.oob_score_)


def test_with_no_more_trees_it_warns_as_scikit_learn_does_and_changes_nothing():
    for kind in RandomForestRegressor, ensemble.RandomForestRegressor:
        expected = nodes_of(model := kind(3, warm_start=True).fit(numpy.eye(9), range(9)))
        with pytest.warns(UserWarning, match="n_estimators"):
            assert nodes_of(model.fit(numpy.eye(9), range(9, 18))) == expected


@pytest.mark.parametrize(("kind", "label"), [(RandomForestClassifier, "grade"), (RandomForestRegressor, "sold")])
def test_each_batch_keeps_its_own_edges_and_orders_through_saves_and_pipelines(tmp_path, growth, kind, label):
    new, model, alone = pandas.concat(day(k, 100) for k in range(3)), kind(warm_start=True, growth=growth), []
    for number, trees in enumerate([2, 5, 6]):
        table, settings = day(number), {"n_estimators": trees, "random_state": number}
        model.set_params(**settings).fit(
            table[table.columns[::-1]], table[label], features=None if number else FEATURES
        )
        own = kind(growth=growth, **settings).fit(table[FEATURES], table[label])
        own.estimators_ = own.estimators_[[0, 2, 5][number] :]
        alone.append(answers(own, new) * len(own.estimators_))
        model.save(tmp_path / "model")
        model = load(tmp_path / "model") if number == 1 else model
    for predicting in model, model.to_sklearn(), load(tmp_path / "model"), pickle.loads(pickle.dumps(model)):
        numpy.testing.assert_array_equal(answers(predicting, new), answers(model, new))
    numpy.testing.assert_allclose(answers(model, new), sum(alone) / 6, atol=1e-12)
    assert model.feature_importances_.shape == (3,)
    assert (model.apply(new) == model.to_sklearn()[-1].apply(model.to_sklearn()[0].transform(new))).all()


@pytest.mark.parametrize("X", [[[0]], pandas.DataFrame({"shop": ["a"]})])
def test_it_may_add_one_tree_hundreds_of_times(X):
    model = RandomForestRegressor(warm_start=True, bootstrap=False)
    for trees in range(1, 601):
        model.set_params(n_estimators=trees).fit(X, [trees])
    assert model.predict(X).tolist() == [300.5]


def test_a_later_table_may_lack_a_class_or_bring_one(growth):
    X = numpy.arange(300.0)[:, None]
    weights = {"ash": 1, "elm": 1, "oak": 1}
    model = RandomForestClassifier(10, warm_start=True, class_weight=weights, oob_score=True, growth=growth)
    model.set_params(random_state=0).fit(X, numpy.repeat(["elm", "oak"], 150))
    model.set_params(n_estimators=40).fit(X, numpy.repeat(["ash", "oak"], 150))
    assert model.classes_.tolist() == ["ash", "elm", "oak"]
    for predicting in model, model.to_sklearn():
        assert predicting.predict_proba(X[::299]).tolist() == [[0.75, 0.25, 0], [0, 0, 1]]
    assert model.oob_decision_function_[::299].tolist() == [[1, 0, 0], [0, 0, 1]]
    model.set_params(n_estimators=41).fit(X, numpy.repeat(["ash", "oak"], 150))
    assert model.oob_decision_function_[::299].tolist() == [[1, 0, 0], [0, 0, 1]]


@pytest.mark.parametrize("change", [{"growth": "levels"}, {"max_samples": 0.2}, "a row"])
def test_trees_that_drew_the_rows_in_another_way_have_no_say_out_of_bag(change):
    random = numpy.random.default_rng(0)
    X, y = random.random((1000, 1100), "f4"), random.integers(2, size=1000)
    model = RandomForestClassifier(10, warm_start=True, oob_score=True, random_state=0).fit(X, y)
    X[:, 0] += change == "a row"
    model.set_params(n_estimators=14, **{} if change == "a row" else change).fit(X, y)
    assert model.oob_score_ < 0.56


@pytest.mark.parametrize(
    ("trees", "change", "choice", "cause"),
    [
        (1, {}, {}, "n_estimators is 1, but a warm start keeps the 2"),
        (3, {}, {"features": ["price", "shop"]}, "needs the features"),
        (3, {}, {"exclude": ["noise"]}, r"cannot exclude \['noise'\]"),
        (3, {"shop": 1}, {}, r"\['shop'\] held text in only one"),
        (3, {"grade": 1}, {}, "needs labels like the fitted .*high"),
    ],
)
@pytest.mark.parametrize("is_in_files", [False, True])
def test_a_table_that_does_not_match_is_refused_and_the_model_stays(
    tmp_path, is_in_files, trees, change, choice, cause
):
    model = RandomForestClassifier(2, warm_start=True).fit(day(0)[FEATURES], day(0).grade)
    expected, table = answers(model, day(0)).tolist(), day(1).assign(**change)
    table.to_parquet(tmp_path / "0")
    with pytest.raises(ValueError, match=cause):
        model.set_params(n_estimators=trees).fit(
            *(tmp_path, "grade") if is_in_files else (table, table.grade), **choice
        )
    assert answers(model, day(0)).tolist() == expected


def test_workers_add_the_trees_that_this_process_would(cluster, tmp_path, growth):
    for number in range(2):
        day(number).to_parquet(tmp_path / str(number), row_group_size=500)
    with muster.Run(uuid.uuid4().hex, workers=2, cluster=cluster.nodes) as run:
        found = []
        for own in None, run:
            model = RandomForestClassifier(warm_start=True, oob_score=True, growth=growth, random_state=0, run=own)
            for trees, number in (2, 0), (4, 1), (6, 1):
                model.set_params(n_estimators=trees).fit(tmp_path / str(number), "grade", exclude=["sold"])
            found.append((answers(model, day(2)).tolist(), model.oob_score_))
    assert found[0] == found[1]
