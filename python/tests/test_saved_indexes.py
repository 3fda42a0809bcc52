"""A saved index is no feature, in files or in frames."""

import contextlib
import io

import numpy
import pandas
import pyarrow
import pytest
from conftest import ROOT

from muster.sklearn import RandomForestClassifier, RandomForestRegressor

#: The Java example's tests read them too.
EXAMPLES = (ROOT / "examples/random-forest/src/test/resources/indexes.tsv").read_text().splitlines()[1:]


def forest():
    return RandomForestClassifier(1, bootstrap=False, max_features=None, random_state=0)


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize("form", ["csv", "parquet", "pandas", "arrow"])
@pytest.mark.parametrize(("verdict", "name", "values"), [line.split("\t") for line in EXAMPLES])
def test_a_column_is_an_index_by_its_name_or_by_its_values_too(tmp_path, form, verdict, name, values):
    X = pandas.read_csv(io.StringIO("\n".join([name, *values.split()])))
    X["width"] = y = X.index == 0
    path = tmp_path / f"0.{form}"
    with pytest.warns(UserWarning, match=f"{name}.*row numbers") if verdict == "numbers" else contextlib.nullcontext():
        if form in ("csv", "parquet"):
            getattr(X.assign(label=y), f"to_{form}")(path, index=False)
            model = forest().fit([path], "label")
        else:
            X = X if form == "pandas" else pyarrow.Table.from_pandas(X.astype({"width": float}))
            model = forest().fit(X, y)
    assert model.feature_names_in_.tolist() == [name] * (verdict == "feature") + ["width"]
    assert model.predict(X).tolist() == model.predict_proba(X).argmax(axis=1).tolist() == y.tolist()


@pytest.mark.parametrize("kind", [str, object, "category"])
def test_row_numbers_of_any_type_in_a_frame_are_left_out(kind):
    X = pandas.DataFrame({"width": [0, 1, 0, 1]}).reset_index().astype({"index": kind})
    with pytest.warns(UserWarning, match="row numbers"):
        assert forest().fit(X, [0, 0, 1, 1]).feature_names_in_.tolist() == ["width"]


@pytest.mark.slow
@pytest.mark.parametrize("growth", ["trees", "levels"])
@pytest.mark.parametrize("kind", [RandomForestClassifier, RandomForestRegressor])
def test_sorted_rows_that_were_saved_thrice_give_the_model_of_the_bare_table(tmp_path, growth, kind):
    bare = pandas.DataFrame(numpy.random.default_rng(0).integers(50, size=(600, 3)), columns=["a", "b", "label"])
    bare = saved = bare.assign(label=bare.label % 2).sort_values("label", ignore_index=True)
    for _ in range(3):
        saved.to_csv(tmp_path / "0.csv")
        saved = pandas.read_csv(tmp_path / "0.csv")
    model = kind(5, growth=growth, random_state=0)
    expected = model.fit(bare[["a", "b"]], bare.label).predict(bare[["a", "b"]])
    for arguments in ([tmp_path / "0.csv"], "label"), (saved.drop(columns="label"), saved.label):
        for new in bare, saved:
            assert model.fit(*arguments).predict(new.drop(columns="label")).tolist() == expected.tolist()


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("second", "features"), [([0, 1], ["a"]), ([3, 3], ["index", "a"])])
@pytest.mark.filterwarnings("ignore:.*row numbers")
def test_a_doubtful_column_is_left_out_only_if_it_numbers_the_rows_of_every_shard(tmp_path, order, second, features):
    for name, index in ("0.csv", [0, 1]), ("1.csv", second):
        pandas.DataFrame({"index": index, "a": 0, "label": 0}).to_csv(tmp_path / name, index=False)
    assert forest().fit(sorted(tmp_path.iterdir())[::order], "label").feature_names_in_.tolist() == features


def test_a_table_of_row_numbers_alone_is_refused(tmp_path):
    (tmp_path / "0.csv").write_text("index,label\n0,ash\n1,oak\n")
    with pytest.warns(UserWarning, match="features="), pytest.raises(ValueError, match="no features"):
        forest().fit([tmp_path / "0.csv"], "label")
