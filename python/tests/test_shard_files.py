"""A shard is read whole from where its URL says, or refused."""

import zipfile

import numpy
import pandas
import pyarrow.parquet
import pytest

from muster._lake import open_table
from muster.sklearn import RandomForestClassifier

TABLE = pandas.DataFrame({"x": range(6), "label": [0, 0, 1, 1, 2, 2]})
CSV = TABLE.to_csv(index=False)


def fit(*urls):
    return RandomForestClassifier(1, bootstrap=False, max_features=None, random_state=0).fit(list(urls), "label")


def assert_has_learnt(model, table=TABLE):
    assert model.estimators_[0].tree_.n_node_samples[0] == len(table)
    assert model.predict(table.drop(columns="label")).tolist() == table.label.tolist()


@pytest.mark.parametrize("rows", [6, 300_000, 700_000])
@pytest.mark.parametrize("end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize(
    "lines",
    [["x,label", "1,oak", '2,"oak'], ["x,label", "1,oak", '2,"', '3,"'], ["x,label,", "1,oak,", '2,oak,"']],
    ids=["open", "closed by a later one", "in a column with no name"],
)
def test_a_quote_that_swallows_rows_is_refused(tmp_path, lines, end, rows):
    (tmp_path / "0.csv").write_bytes(end.join(lines + lines[1:2] * rows).encode())
    with pytest.raises(ValueError, match=r"0\.csv: .*quote"):
        fit(tmp_path / "0.csv")


def test_the_separator_is_not_taken_from_within_names(tmp_path):
    table = TABLE.rename(columns={"x": "width, cm, dry"})
    table.to_csv(tmp_path / "0.csv", sep=";", index=False)
    assert_has_learnt(fit(tmp_path / "0.csv"), table)


def test_a_wide_tables_row_may_pass_a_mebibyte(tmp_path):
    table = pandas.DataFrame(numpy.eye(3, 3000)).add_prefix("gene").assign(label=range(3))
    table.to_csv(tmp_path / "0.csv", float_format="%.800f")
    assert_has_learnt(fit(tmp_path / "0.csv"), table)


def zipped(path, members):
    with zipfile.ZipFile(path, "w") as archive:
        for name, text in members.items():
            archive.writestr(name, text)
    return path


def test_an_archive_of_several_files_is_refused_and_its_files_can_be_listed(tmp_path):
    path = zipped(tmp_path / "all.zip", {"a.csv": TABLE[:3].to_csv(), "b.parquet": TABLE[3:].to_parquet()})
    with pytest.raises(ValueError, match=r"all\.zip: it holds 2 files.*zip://NAME::URL"):
        fit(path)
    assert_has_learnt(fit(f"zip://a.csv::{path}", f"zip://b.parquet::{path}"))


def test_an_archives_folders_are_no_files(tmp_path):
    assert_has_learnt(fit(zipped(tmp_path / "a.zip", {"a/": "", "a/0.csv": CSV, "__MACOSX/a/._0.csv": "?"})))


@pytest.mark.parametrize("url", ["a.zip", "zip://0.csv::a.zip"])
def test_a_relative_path_means_the_drivers_folder(tmp_path, monkeypatch, url):
    monkeypatch.chdir(zipped(tmp_path / "a.zip", {"0.csv": CSV}).parent)
    table, (piece,) = open_table([url], "label", has_classes=False)
    monkeypatch.chdir("/")
    assert table.read(piece).targets().tolist() == TABLE.label.tolist()


@pytest.mark.parametrize(
    "rewrite",
    [lambda table: table.select(["x", "label"]), lambda table: table.replace_schema_metadata()],
    ids=["without the column", "without the metadata"],
)
def test_what_is_left_of_a_pandas_index_is_no_feature(tmp_path, rewrite):
    pyarrow.parquet.write_table(rewrite(pyarrow.Table.from_pandas(TABLE, preserve_index=True)), tmp_path / "0.pq")
    assert_has_learnt(fit(tmp_path / "0.pq"))


def test_a_parquet_page_that_fails_its_checksum_is_refused(tmp_path):
    path, widths = tmp_path / "shard.parquet", numpy.arange(100.0)
    table = pandas.DataFrame({"width": widths, "label": widths > 50})
    table.to_parquet(path, compression=None, use_dictionary=False, write_page_checksum=True)
    path.write_bytes(path.read_bytes().replace(widths[40:42].tobytes(), widths[60:62].tobytes()))
    with pytest.raises(ValueError, match=r"shard\.parquet.*checksum"):
        RandomForestClassifier(1).fit([str(path)], "label")
