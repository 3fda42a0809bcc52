"""Each rank holds one partition of a table, and the bins still come from all the rows."""

import lightgbm
import numpy
import pandas
import polars
import pyarrow
import pytest
import scipy.sparse
from boosting_rank import digest
from sklearn.datasets import dump_svmlight_file
from test_lightgbm import in_threads

import muster.lightgbm
from muster.lightgbm import DivergedError, _rounds

PARAMS = {"objective": "l2", "num_leaves": 12, "learning_rate": 0.5, "num_threads": 1, "verbosity": -1}
NAMES = ["region", "day", "shop", "late", "price"]
ROWS, TREES = 6000, 10
PARTS = slice(0, 1000), slice(1000, 4000), slice(4000, ROWS)


def table(seed=0):
    """No partition has the values that another has."""
    random, place = numpy.random.default_rng(seed), numpy.arange(ROWS)
    region = numpy.digitize(place, [1000, 4000])
    shop, late = random.integers(5, size=ROWS) + 5 * region, numpy.where(region < 2, numpy.nan, random.random(ROWS))
    X = numpy.column_stack([region, place + random.random(ROWS), shop, late, random.normal(size=ROWS)])
    return X, 3 * (region == 1) + 2 * numpy.sin(place / 700) + 3 * (shop % 2) + 4 * (late > 0.5) + X[:, 4]


class Batches(lightgbm.Sequence):
    def __init__(self, rows):
        self.rows = rows

    def __getitem__(self, index):
        return self.rows[index]

    def __len__(self):
        return len(self.rows)


def in_csv(X, y, path):
    frame = pandas.DataFrame(X, columns=NAMES).assign(sold=y)
    frame.to_csv(path, index=False, na_rep="nan", lineterminator="\r\n")
    return lightgbm.Dataset(path, params={"header": True, "label_column": "name:sold", "cat_column": "name:shop"})


def in_libsvm(X, y, path):
    dump_svmlight_file(numpy.nan_to_num(X), y, str(path))
    return lightgbm.Dataset(str(path), categorical_feature=[2])


def plain(convert, **options):
    return lambda X, y, _path: lightgbm.Dataset(convert(X), y, **{"categorical_feature": [2], **options})


FORMS = {
    "array": plain(numpy.asarray),
    "floats by columns": plain(
        lambda X: numpy.asfortranarray(X, "f4"), feature_name=NAMES, categorical_feature=["shop"]
    ),
    "arrays": plain(lambda X: [X[:9], X[9:]], categorical_feature="auto", params={"cat_column": "2"}),
    "compressed rows": plain(scipy.sparse.csr_matrix),
    "compressed columns": plain(scipy.sparse.csc_matrix),
    "coordinates": plain(scipy.sparse.coo_array),
    "sequence": plain(Batches),
    "sequences": plain(lambda X: [Batches(X[:9]), Batches(X[9:])]),
    "pandas": plain(lambda X: pandas.DataFrame(X, columns=NAMES), categorical_feature=["shop"]),
    "arrow": plain(lambda X: pyarrow.table(pandas.DataFrame(X, columns=NAMES)), categorical_feature=["shop"]),
    "polars": plain(lambda X: polars.DataFrame(X, NAMES, nan_to_null=True), categorical_feature=["shop"]),
    "csv": in_csv,
    "libsvm": in_libsvm,
    "subset": lambda X, y, _path: lightgbm.Dataset(X, y, categorical_feature=[2]).subset(range(1, len(y))),
    "small sample": plain(numpy.asarray, params={"subsample_for_bin": 900, "max_bin": 40}),
}


def trained(client, rows_of, name="model", ranks=range(3), **options):
    def train(number):
        rank = ranks[number]
        return muster.lightgbm.train(client.with_deadline(100), name, rank, 3, PARAMS, rows_of(rank), TREES, **options)

    return in_threads(len(ranks), train)


def error_of(booster, X, y):
    return ((booster.predict(X) - y) ** 2).mean() / y.var()


@pytest.mark.parametrize("form", FORMS)
def test_partitions_train_as_well_as_one_process_and_a_rerun_repeats_that(client, tmp_path, monkeypatch, form):
    if form == "polars" and lightgbm.__version__.startswith("4.6"):
        pytest.skip("LightGBM 4.6 takes no frame of polars")
    monkeypatch.setattr(_rounds, "_GATHERED_BYTES", 30_000)
    monkeypatch.setattr(_rounds, "_CHECKPOINT_BYTES", 50_000 if form in ("array", "csv") else 1 << 25)
    (X, y), new = table(), table(1)

    def rows_of(rank):
        return FORMS[form](X[PARTS[rank]], y[PARTS[rank]], tmp_path / str(rank))

    boosters = [*trained(client, rows_of), *trained(client, rows_of, ranks=[0]), *trained(client, rows_of, ranks=[2])]
    alone = lightgbm.train(PARAMS, FORMS[form](X, y, tmp_path / "all"), TREES)
    new = numpy.nan_to_num(new[0]) if form == "libsvm" else new[0], new[1]
    assert len(set(map(digest, boosters))) == 1
    assert error_of(boosters[0], *new) < error_of(alone, *new) + 0.01 < 0.05
    assert boosters[0].feature_name() == alone.feature_name()
    if form not in ("small sample", "subset"):
        assert boosters[0].dump_model()["feature_infos"] == alone.dump_model()["feature_infos"]


def frame_of(X, **dtype):
    frame = pandas.DataFrame(X, columns=NAMES)
    return frame.assign(shop=pandas.Categorical([f"shop {own:.0f}" for own in frame.shop], **dtype))


def test_each_rank_may_have_its_own_labels_in_a_category_with_a_validation_set_and_in_stages(client):
    (X, y), (new, new_y) = table(), table(1)

    def rows_of(rank):
        return lightgbm.Dataset(frame_of(X[PARTS[rank]]), y[PARTS[rank]])

    def validated(rank):
        valid = lightgbm.Dataset(frame_of(new), new_y)
        return trained(client, rows_of, ranks=[rank], valid_sets=[valid])[0]

    first = in_threads(3, validated)[0]
    assert first.pandas_categorical == [sorted(f"shop {shop}" for shop in range(15))]
    assert first.best_score["valid_0"]["l2"] == pytest.approx(error_of(first, frame_of(new), new_y) * new_y.var())
    second = trained(client, rows_of, "second", init_model=first)[0]
    assert error_of(second, frame_of(new), new_y) < error_of(first, frame_of(new), new_y) < 0.04


def test_binary_files_are_taken_if_they_share_their_bins(client, tmp_path):
    X, y = table()
    whole = lightgbm.Dataset(X, y, categorical_feature=[2], params={"verbosity": -1})
    for rank, part in enumerate(PARTS):
        whole.subset(range(ROWS)[part]).save_binary(tmp_path / str(rank))
    assert error_of(trained(client, lambda rank: lightgbm.Dataset(tmp_path / str(rank)))[0], X, y) < 0.04


@pytest.mark.parametrize("cause", ["different bins", "different headers", "ordered categories", "numbers of features"])
def test_ranks_that_cannot_share_bins_are_all_refused(client, tmp_path, cause):
    def refused(rank):
        (X, y), path = (own[PARTS[rank]] for own in table()), tmp_path / str(rank)
        rows = lightgbm.Dataset([X[:, rank:]] if "numbers" in cause else frame_of(X, ordered=True), y)
        if "bins" in cause:
            rows.save_binary(path)
            rows = lightgbm.Dataset(path)
        if "headers" in cause:
            rows = in_csv(X, y, path)
            path.write_text(path.read_text().replace("day", f"day{rank}"))
        with pytest.raises(DivergedError, match=cause):
            trained(client, lambda _: rows, ranks=[rank])

    in_threads(3, refused)
