"""`score` and `predict_to`."""

import copy
import os
import shutil
import signal
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import fsspec
import numpy
import pandas
import pyarrow.parquet
import pytest
from conftest import eventually
from fitted_models import FEATURES, classifier, regressor, sales
from numpy.testing import assert_array_equal

import muster
from muster._model import outputs
from muster._storage import Place
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, load


def lake(folder, table, files):
    """Of uneven files, of which some have no rows, or other orders and types of columns."""
    ends = numpy.sort(numpy.random.default_rng(0).random(files - 1) ** 4 * len(table)).astype(int)
    for number, (start, end) in enumerate(zip([0, *ends], [*ends, len(table)])):
        part, url = table[start:end], f"{folder}/day={number // 10:02}/part-{number:03}"
        with fsspec.open(url, "wb") as file:
            if number % 3 == 2:
                part.to_csv(file, index=False)
            else:
                part = part.iloc[:, ::-1].astype({"shop": "category", "id": "int32"}) if number % 3 else part
                part.to_parquet(file, index=False, row_group_size=500)
    return str(folder)


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}


def assert_predicted(folder, model, table):
    written = pandas.read_parquet(folder, storage_options={})  # Arrow's own client would ask Amazon for the region.
    assert_array_equal(written.id, table.id)
    assert_array_equal(written.prediction, model.predict(table))
    if hasattr(model, "classes_"):
        assert_array_equal(written[[f"probability_{each}" for each in model.classes_]], model.predict_proba(table))


def with_run(model, night):
    return copy.copy(model).set_params(run=night)


@pytest.mark.parametrize(("model", "label"), [(classifier, "size"), (regressor, "amount")])
def test_without_a_run(model, label, tmp_path):
    model, table = model(), sales(5000, 5)
    source = lake(tmp_path / "lake", table, 40)
    assert model.score(source, label) == pytest.approx(model.score(table, table[label]), 1e-12)
    weighted = model.score(table, table[label], table.weight)
    assert model.score(f"{source}/day=*", label, "weight") == pytest.approx(weighted, 1e-12)
    assert model.predict_to([source], tmp_path / "out", keep=["id", "shop", "price", "day"]) == len(table)
    assert_predicted(tmp_path / "out", model, table)
    written = pandas.read_parquet(tmp_path / "out")
    pandas.testing.assert_frame_equal(written[["id", "shop", "price"]], table[["id", "shop", "price"]])
    assert set(written.day) == {"00", "01", "02", "03"}


def test_workers_that_cannot_hold_the_model_write_what_one_process_does(run, s3, tmp_path):
    table, memory = sales(20_000, 5), 2_000_000
    source = lake(f"{s3}/lake", table, 12)
    model = RandomForestClassifier(16, growth="levels", random_state=0).fit(table, table["size"], features=FEATURES)
    model.save(f"{s3}/model")
    assert sum(grove.nbytes for grove in model._forest().held_groves()) > memory
    with muster.Run(uuid.uuid4().hex, workers=2, storage=f"{s3}/scratch", worker_memory=memory) as night:
        model = load(f"{s3}/model", run=night)
        assert model.score(source, "size") == model.score(table, table["size"])
        assert model.predict_to(source, f"{s3}/out", keep=["id"]) == len(table)
        assert night.executor._counts()[0] > 0
    assert_predicted(f"{s3}/out", model, table)
    left = fsspec.filesystem("s3").du(s3, total=False)
    assert not [path for path, size in left.items() if size and ("scratch" in path or "drafts" in path)]
    assert model.score(f"{source}/day=01", "size") > 0.5  # Its run has ended.


def test_killed_workers_change_no_byte(run, tmp_path):
    table, out = sales(30_000, 5), tmp_path / "out"
    source = lake(tmp_path / "lake", table, 300)
    with muster.Run(uuid.uuid4().hex, workers=2) as night, ThreadPoolExecutor(1) as thread:
        call = thread.submit(with_run(classifier(), night).predict_to, source, out, keep=["id"])
        eventually(lambda: call.done() or len(list(out.glob("_muster-drafts-*/*"))) > 2)
        for worker in filter(None, list(night._fleet.processes)):
            os.kill(worker.pid, signal.SIGKILL)
        assert not list(out.glob("*.parquet"))
        assert call.result() == len(table)
    classifier().predict_to(source, tmp_path / "calm", keep=["id"])
    assert contents(out) == contents(tmp_path / "calm")
    assert_predicted(out, classifier(), table)


def test_more_trees_cut_a_file_into_more_tasks(tmp_path, monkeypatch):
    table = sales(4000, 5)
    table.to_parquet(tmp_path / "sales", row_group_size=500)
    monkeypatch.setattr("muster._model.passes._MOST_WORK_OF_A_TASK", 2 * (tmp_path / "sales").stat().st_size + 8)
    classifier().predict_to(tmp_path / "sales", tmp_path / "out", keep=["id"])
    assert len(list((tmp_path / "out").glob("*.parquet"))) == 4  # It has eight trees.
    assert_predicted(tmp_path / "out", classifier(), table)


def test_a_rerun_replaces_all_of_the_earlier_output(tmp_path):
    out, many, few = tmp_path / "out", sales(3000, 5), sales(500, 6)
    classifier().predict_to(lake(tmp_path / "many", many, 20), out, keep=["id"])
    regressor().predict_to(lake(tmp_path / "few", few, 3), out, keep=["id"])
    assert_predicted(out, regressor(), few)
    assert {name for name in os.listdir(out) if not name.endswith(".parquet")} == {"_SUCCESS"}


def test_a_failed_rerun_leaves_the_earlier_output(tmp_path):
    source, out = lake(tmp_path / "lake", sales(3000), 20), tmp_path / "out"
    classifier().predict_to(source, out)
    before = contents(out)
    sales(5).assign(price=numpy.inf).to_parquet(f"{source}/late")
    with pytest.raises(ValueError, match="late: column 'price' is infinite or too large in row 1"):
        classifier(1).predict_to(source, out)
    assert contents(out) == before
    assert set(os.listdir(out)) == before.keys()


def test_a_driver_that_stops_at_any_step_leaves_parts_of_one_output(tmp_path, monkeypatch):
    source, out, wholes = lake(tmp_path / "lake", sales(3000), 4), tmp_path / "out", []
    for seed in 1, 0:
        classifier(seed).predict_to(source, out)
        wholes.append(contents(out))
    seen = []

    def watched(change):
        return lambda *arguments: (change(*arguments), seen.append(contents(out)))

    monkeypatch.setattr(outputs, "_REQUESTS_AT_ONCE", 1)
    for name in "write", "replace", "remove":
        monkeypatch.setattr(Place, name, watched(getattr(Place, name)))
    classifier(1).predict_to(source, out)
    assert [seen[0], seen[-1]] == wholes[::-1]
    assert len(set(map(frozenset, seen))) == len(wholes[0]) + len(wholes[1]) + 1
    for files in seen:
        assert any(files.items() <= whole.items() for whole in wholes)
        assert "_SUCCESS" not in files or files in wholes


def test_a_call_that_is_overtaken_fails_and_changes_nothing(tmp_path, monkeypatch):
    table, out, write = sales(3000), tmp_path / "out", outputs._Writer.write
    source = lake(tmp_path / "lake", table, 4)

    def after_another_call(*arguments):
        if outputs._Writer.write is not write:
            monkeypatch.undo()
            regressor().predict_to(source, out, keep=["id"])
        return write(*arguments)

    monkeypatch.setattr(outputs._Writer, "write", after_another_call)
    with pytest.raises(OSError, match="another call of predict_to has taken the folder over"):
        classifier().predict_to(source, out)
    assert_predicted(out, regressor(), table)


def test_a_folder_that_the_workers_do_not_share_is_noticed(tmp_path, monkeypatch):
    sales(10).to_parquet(tmp_path / "sales")
    write = outputs._Writer.write
    elsewhere = str(tmp_path / "elsewhere")
    monkeypatch.setattr(outputs._Writer, "write", lambda own, *rest: write(own._replace(folder=elsewhere), *rest))
    with pytest.raises(OSError, match="out lacks what the workers wrote"):
        classifier().predict_to(tmp_path / "sales", tmp_path / "out")


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (["1", "2"], ["3", ""], [1, 2, 3, None]),
        (["", ""], ["3", "1.5"], [None, None, 3.0, 1.5]),
        (["1e-05", "7.0"], ["0.30000000000000004", "1e+16"], [1e-5, 7.0, 0.1 + 0.2, 1e16]),
        (["250.1", "1"], ["250.10", "2"], ["250.1", "1", "250.10", "2"]),
        (["0.5", "1"], ["0.1234567890123456789", "2"], ["0.5", "1", "0.1234567890123456789", "2"]),
        (["712000000000000001", "1"], ["7.12e+17", ""], ["712000000000000001", "1", "7.12e+17", None]),
        (["712000000000000001", "1"], pyarrow.nulls(2, "float64"), ["712000000000000001", "1", None, None]),
        (pyarrow.array([2**60 + 1, 1]), pyarrow.array([0.5, None]), [str(2**60 + 1), "1", "0.5", None]),
        (pyarrow.array([2**63, 1], "uint64"), pyarrow.array([-1, None]), [str(2**63), "1", "-1", None]),
        (pyarrow.array([Decimal(2**60 + 1), None]), pyarrow.array([0.5, 1]), [str(2**60 + 1), None, "0.5", "1"]),
        (pyarrow.array([Decimal("0.10"), None]), pyarrow.array([0.5, 1]), [0.1, None, 0.5, 1.0]),
        (["1736542800000000000", "1"], ["2", ""], ["1736542800000000000", "1", "2", None]),
        (["9926595690882924544", ""], ["0.5", ""], ["9926595690882924544", None, "0.5", None]),
        (["10000000000000000", "1"], ["0.5", ""], ["10000000000000000", "1", "0.5", None]),
        (["123456789012345", "1"], ["0.5", ""], [123456789012345.0, 1.0, 0.5, None]),
        (["1", "1.0"], ["1.1", "2"], ["1", "1.0", "1.1", "2"]),
        (["1e-05", "0.00001"], ["1.1", "2"], ["1e-05", "0.00001", "1.1", "2"]),
        (["1", "2"], ["1.0", ""], [1.0, 2.0, 1.0, None]),
        (["1", "1.50"], ["007", "x"], ["1", "1.50", "007", "x"]),
        (["1", "2"], ["12345678901234567890", "0"], ["1", "2", "12345678901234567890", "0"]),
        (pyarrow.nulls(2), pyarrow.array([[1], None]), [None, None, [1], None]),
        (pyarrow.array([1, 2], "int8"), pyarrow.array([2**40, 0]), [1, 2, 2**40, 0]),
        (pyarrow.array([1, 2]), ["a", "b"], ["1", "2", "a", "b"]),
    ],
)
def test_a_kept_column_has_one_type_and_loses_nothing(first, second, expected, tmp_path):
    (tmp_path / "lake").mkdir()
    for name, column in ("a", first), ("b", second):
        if isinstance(column, list):
            sales(2).assign(note=column).to_csv(tmp_path / "lake" / name)
        else:
            pyarrow.parquet.write_table(pyarrow.table(sales(2)).append_column("note", column), tmp_path / "lake" / name)
    regressor().predict_to(tmp_path / "lake", tmp_path / "out", keep="note")
    assert len({pyarrow.parquet.read_schema(path) for path in (tmp_path / "out").glob("*.parquet")}) == 1
    assert repr(pyarrow.parquet.read_table(tmp_path / "out")["note"].to_pylist()) == repr(expected)


@pytest.mark.parametrize(
    ("classes", "written"),
    [
        ([0, 1], ["0.0", "1e0"]),
        ([False, True], ["FALSE", "1"]),
        (["10", "9"], [10, 9]),
        (["01", "1"], ["01", "1"]),
        (pandas.to_datetime(["2027-01-01", "2027-01-02"]),) * 2,
    ],
)
def test_labels_are_matched_with_classes_as_a_fit_would(classes, written, tmp_path):
    table = pandas.DataFrame({"x": [0, 1] * 20})
    model = RandomForestClassifier(3, random_state=0).fit(table, numpy.tile(classes, 20))
    table = pandas.DataFrame({"x": [0, 1, 1, 1], "y": numpy.tile(written, 2)})
    table.to_csv(tmp_path / "new") if isinstance(written[0], str) else table.to_parquet(tmp_path / "new")
    assert model.score(tmp_path / "new", "y") == 0.75


@pytest.mark.parametrize("values", [[False, True], numpy.array([0.1, 0.7], "f4"), [10**15, 2 * 10**15]], ids=str)
def test_a_category_that_is_no_text_is_spelt_as_in_a_frame(values, tmp_path):
    table = pandas.DataFrame({"x": pandas.Categorical(numpy.tile(values, 20)), "y": [0, 1] * 20})
    model = RandomForestClassifier(3, random_state=0).fit(table[["x"]], table.y)
    (table.astype({"x": float}) if values[0] > 1 else table).to_parquet(tmp_path / "new")
    assert model.score(tmp_path / "new", "y") == 1


def test_kept_columns_may_have_any_type(tmp_path):
    others = {
        "time": pandas.date_range("2027", periods=2, tz="Asia/Tokyo"),
        "month": pandas.period_range("2027", periods=2, freq="M"),
        "money": [Decimal("1.50"), None],
        "bytes": [b"\xff", b""],
        "a.b": [{"a": "x"}, {"a": "y"}],
        "tags": [["x"], []],
    }
    sales(2).assign(**others).to_parquet(tmp_path / "new")
    regressor().predict_to(tmp_path / "new", tmp_path / "out", keep=list(others))
    written, given = (pyarrow.parquet.read_table(tmp_path / name) for name in ("out", "new"))
    assert written.select(list(others)).equals(given.select(list(others)))


@pytest.mark.parametrize("targets", [[0.1] * 6, [1e9, 1e9 + 1, 1e9 + 2, 1e9, 1e9, 1e9 + 3]])
def test_r2_is_scikit_learns_for_awkward_targets(targets, tmp_path):
    table = pandas.DataFrame({"x": range(6), "y": targets})
    model = RandomForestRegressor(3, random_state=0).fit(table[["x"]], table.y + 0.5)
    table[:3].to_parquet(tmp_path / "a"), table[3:].to_parquet(tmp_path / "b")
    assert model.score(tmp_path, "y") == pytest.approx(model.score(table, table.y) if table.y.std() > 1e-9 else 0)


def test_what_is_wrong_is_named_before_a_worker_is_launched(run, tmp_path):
    table, launches, out = sales(400), [], tmp_path / "out"
    for number in range(40):
        table[number::40].to_parquet(tmp_path / f"part-{number:02}")
    source, odd = str(tmp_path / "part-*"), tmp_path / "part-01"  # It is not among the first that are looked at.
    with muster.Run(uuid.uuid4().hex, workers=2, launch=launches.append) as night:
        model = with_run(classifier(), night)

        def refused(words, call, *arguments, kind=ValueError, **keywords):
            with pytest.raises(kind, match=words):
                call(*arguments, **keywords)

        refused("part-00: it must have one column 'sise'", model.score, source, "sise")
        refused("none of the model's features, not 'price'", model.score, source, "price")
        refused("sample_weight must name one too", model.score, source, "size", table.weight)
        refused("part-00: it must have one column 'ID'", model.predict_to, source, out, keep=["ID"])
        refused("two columns 'prediction'", model.predict_to, source, out, keep=["prediction"])
        refused("nowhere does not exist", model.predict_to, tmp_path / "nowhere", out, kind=FileNotFoundError)
        refused("part-00, which is to be read", model.predict_to, source, tmp_path)
        refused("out lies inside the source", model.predict_to, [tmp_path], out)
        refused("part-01: it is a file", model.predict_to, source, odd)
        shutil.copytree(tmp_path, tmp_path / "mine")
        refused(r"mine: it holds \['part-00'", model.predict_to, source, tmp_path / "mine")
        for bad, words in [
            (table.drop(columns="age"), "it must have one column 'age'"),
            (table.assign(age=pandas.Timestamp(0)), "column 'age' must hold numbers, but holds timestamp"),
            (table.assign(shop=pandas.Timestamp(0)), "column 'shop' must hold text"),
            (table.assign(id=pandas.Timestamp(0)), "column 'id' holds timestamp.*, but int64 in another file"),
        ]:
            bad.to_parquet(odd)
            refused(f"part-01: {words}", model.predict_to, source, out, keep=["id"])
        odd.write_bytes(odd.read_bytes()[:-9])
        refused("part-01: ", model.score, source, "size")
        table.assign(price="dear").to_csv(odd)
        refused("part-01: column 'price' must hold numbers .* row 1 has 'dear'$", model.score, odd, "size")
        nameless = RandomForestRegressor(2).fit(table[FEATURES[:1]].to_numpy(), table.amount).set_params(run=night)
        refused("fitted on an array", nameless.score, source, "amount")
        assert night.executor._counts()[0] == 0
    assert not launches
    assert not out.exists()


def test_a_column_without_any_of_the_classes_is_refused(tmp_path):
    sales(10).to_parquet(tmp_path / "sales")
    with pytest.raises(ValueError, match="'id' has labels such as '0', but none of the model's classes"):
        classifier().score(tmp_path / "sales", "id")
