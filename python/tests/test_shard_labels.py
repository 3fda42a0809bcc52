"""The type that labels get, whatever their kind in each shard."""

import datetime
from decimal import Decimal

import numpy
import pandas
import pyarrow.parquet
import pytest
from conftest import ROOT

from muster.sklearn import RandomForestClassifier

pytestmark = pytest.mark.filterwarnings("error::UserWarning")


def examples(kind):
    """The Java example's tests read them too."""
    lines = (ROOT / "examples/random-forest/src/test/resources/labels.tsv").read_text(encoding="utf-8").splitlines()
    return pytest.mark.parametrize("labels", [line.split("\t")[1] for line in lines if line.startswith(kind)])


def read_back(folder, *shards):
    """What a tree that has learnt every row predicts for each. A string is a CSV file's cells, between bars."""
    files, count = [], 0
    for shard in shards:
        labels = shard.split("|") if isinstance(shard, str) else shard
        rows = range(count, count := count + len(labels))
        files.append(folder / f"{len(files)}.{'csv' if isinstance(shard, str) else 'parquet'}")
        if isinstance(shard, str):
            files[-1].write_text("x,label\n" + "".join(map("{},{}\n".format, rows, labels)), encoding="utf-8")
        else:
            pyarrow.parquet.write_table(pyarrow.table({"x": rows, "label": labels}), files[-1])
    model = RandomForestClassifier(1, bootstrap=False).fit(files, "label")
    return model.predict(pandas.DataFrame({"x": range(count)})).tolist()


@examples("missing")
def test_a_missing_label_is_refused_however_it_is_spelt(tmp_path, labels):
    with pytest.raises(ValueError, match=r"0\.csv: column 'label' is missing in row 3"):
        read_back(tmp_path, labels)
    with pytest.raises(ValueError, match=r"2\.csv: column 'label' is missing in row 1"):
        read_back(tmp_path, *labels.split("|"))


@examples("alike")
def test_labels_that_may_be_one_stay_apart_with_a_warning(tmp_path, labels):
    with pytest.warns(UserWarning, match="look alike"):
        assert read_back(tmp_path, labels) == labels.split("|")


@examples("apart")
def test_different_labels_stay_as_they_are(tmp_path, labels):
    assert read_back(tmp_path, labels) == read_back(tmp_path, *labels.split("|")) == labels.split("|")


def test_namibia_is_a_class_among_countries(tmp_path):
    with pytest.warns(UserWarning, match="'NA' in row 2, which counts as a class"):
        assert read_back(tmp_path, "ZA|NA") == ["ZA", "NA"]


DAY = datetime.date(2024, 1, 2)
NOON = datetime.datetime(2024, 1, 2, 12)
WEEK = datetime.timedelta(7)


@pytest.mark.parametrize(
    ("shards", "expected"),
    [
        ([[Decimal("0.0000000000"), Decimal(1)]], [0, 1]),
        ([[Decimal("0.0000000000"), Decimal(1)], [1, 0]], [0, 1, 1, 0]),
        ([[Decimal("0.0000000000")], "0|x"], ["0", "0", "x"]),
        ([[0.0, 1.0]], [0.0, 1.0]),
        ([[-0.0, 1.0], "+1|0|1.000e+00"], [0, 1, 1, 0, 1]),
        ([[1.0, 2.0], "1|x"], ["1", "2", "1", "x"]),
        ([[1], "1.0|x"], ["1.0", "1.0", "x"]),
        ([[2**53 + 1], [2.0**53]], [2**53 + 1, 2**53]),
        ([numpy.array([2**64 - 1, 0], "u8")], [2**64 - 1, 0]),
        ([[True], "FALSE|true"], [True, False, True]),
        (["True|False", "1|0"], [1, 0, 1, 0]),
        ([["1", "NA"]], ["1", "NA"]),
        ([["1"], [1, 2]], ["1", "1", "2"]),
        ([["élm".encode()], "élm|oak"], ["élm", "élm", "oak"]),
        ([pyarrow.array(["oak", "ash"]).dictionary_encode(), "ash"], ["oak", "ash", "ash"]),
        ([[DAY]], [DAY]),
        ([[DAY], "2024-01-02"], ["2024-01-02"] * 2),
        ([numpy.array([NOON], "M8[ms]"), [NOON], [DAY]], [NOON, NOON, NOON.replace(hour=0)]),
        ([numpy.array([WEEK], "m8[s]"), [WEEK, -WEEK]], [WEEK, WEEK, -WEEK]),
        ([f"{2**63 + 1}|3"], [2**63 + 1, 3]),
        (["13E345|700001"], ["13E345", "700001"]),
    ],
)
def test_labels_get_one_type_for_all_shards(tmp_path, shards, expected):
    assert repr(read_back(tmp_path, *shards)) == repr(expected)


@pytest.mark.parametrize(
    ("shards", "cause"),
    [
        (["0|0.5"], "is continuous"),
        ([[Decimal("0.5")]], "is continuous"),
        ([[0.0, numpy.inf]], "is infinite in row 2"),
        ([[0.0, numpy.nan]], "is missing in row 2"),
        ([[b"\xff"]], "must hold numbers or text"),
        ([[[1], [2]]], "must hold numbers or text"),
        ([[1], "1|01"], "has the number 1 in one shard, but '01' and '1' in others"),
        ([[NOON], "2024-01-02 12:00:00"], "must hold times of one kind"),
        ([[NOON], [WEEK]], "must hold times of one kind"),
        ([[datetime.datetime.max], numpy.array([NOON], "M8[ns]")], "has a time in .* that does not fit"),
        ([[NOON.time()]], "must hold numbers, text, dates"),
        ([pandas.period_range("2024-01", periods=2, freq="M").array], "must hold numbers, text, dates"),
    ],
)
def test_labels_that_are_no_classes_are_refused(tmp_path, shards, cause):
    with pytest.raises(ValueError, match=f"column 'label' {cause}"):
        read_back(tmp_path, *shards)
