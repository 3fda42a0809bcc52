"""Which files a source stands for, which of their columns are read, and in which pieces."""

import bz2
import gzip
import logging
import pickle
import sys
import zipfile

import fsspec
import numpy
import pandas
import pyarrow.parquet
import pytest
from conftest import output_of, python

from muster._categories.texts import Texts
from muster._lake import open_table

TABLE = pandas.DataFrame({"a": range(6), "town": ["Ayr", None, "Ely"] * 2, "label": [0, 0, 1, 1, 2, 2]})


def opened(source, **settings):
    return open_table(source, "label", has_classes=True, **settings)


def frame_of(table, pieces):
    frames = []
    for piece in pickle.loads(pickle.dumps(pieces)):
        if (cells := table.read(piece)).row_count:
            frame = pandas.DataFrame(cells.numbers(table.numeric), columns=table.numeric)
            for name in table.categories:
                values, which = Texts.of(*cells.texts(name))
                frame[name] = numpy.array([value or "gap" for value in values.to_pylist()])[which]
            labels, which = cells.labels()
            frames.append(frame[list(table.features)].assign(label=numpy.array(labels.texts)[which]))
    return pandas.concat(frames).to_dict("list")


def read(source, **settings):
    return frame_of(*opened(source, **settings))


WHOLE = TABLE.fillna("gap").astype({"label": str}).to_dict("list")


def write(url, content):
    with fsspec.open(url, "wb", auto_mkdir=True) if "://" not in url else fsspec.open(url, "wb") as file:
        file.write(content)


@pytest.fixture(params=["local", pytest.param("s3", marks=pytest.mark.slow)])
def root(request, tmp_path):
    return request.getfixturevalue("s3") if request.param == "s3" else str(tmp_path / "_hidden")


@pytest.fixture
def lake(root):
    for name, content in {
        "month=1/day=2027-01-31/part-0": TABLE[:0].drop(columns="town").to_parquet(),
        "month=1/day=2027-01-31/part-1": TABLE[:2].to_parquet(),
        "month=1/day=2027-01-31/.part-1.crc": b"crc",
        "month=2/day=2027-02-01/0.parquet.gzip": TABLE[2:4][["label", "town", "a"]].to_parquet(),
        "month=2/day=2027-02-01/1.csv.gz": gzip.compress(TABLE[4:].to_csv().encode()),
        "month=2/day=2027-02-01/2.csv": b"a,town,label\n",
        "month=2/_temporary/0/part-0": TABLE.to_parquet(),
        "month=2_$folder$": b"",
        "_SUCCESS": b"{}",
    }.items():
        write(f"{root}/{name}", content)
    return root


@pytest.mark.parametrize("forms", [[""], ["/"], ["/month=?"], ["/*/day=*/*"], ["/**"], ["/month=1", "/month=2/d*"]])
def test_a_folder_a_glob_and_a_list_give_the_same_rows(lake, forms):
    assert read([lake + form for form in forms]) == WHOLE


def test_a_partition_is_a_feature_only_if_it_is_named(lake, caplog):
    with caplog.at_level(logging.INFO, "muster"):
        table, pieces = opened(lake, features=["day", "month", "a"])
    assert "['day', 'month', 'a'], of which ['day'] are categories" in caplog.text
    assert frame_of(table, pieces)["month"] == [1, 1, 2, 2, 2, 2]
    assert read(lake, features=["day"])["day"] == ["2027-01-31"] * 2 + ["2027-02-01"] * 4
    assert read(lake, exclude=["month"]) == WHOLE


def test_a_partition_may_be_the_label_or_have_a_gap(tmp_path):
    table = pandas.DataFrame({"x": 0, "year": [2023, 2024, None], "label": ["ash", "red/oak", "elm"]})
    table.to_parquet(tmp_path, partition_cols=["year", "label"])
    numpy.testing.assert_equal(read(tmp_path, features=["x", "year"]), table.to_dict("list"))


@pytest.mark.parametrize("name", ["absent", "absent/*.parquet", "month=9*", "month=2/_temp*"])
def test_a_source_with_no_files_is_named(lake, name):
    with pytest.raises(FileNotFoundError, match=name.replace("*", r"\*")):
        opened([lake, f"{lake}/{name}"])


def test_a_file_that_comes_later_is_left_out_and_one_that_changes_is_noticed(root):
    write(f"{root}/0.csv", b"a,label\n1,oak\n")
    table, pieces = opened(root)
    write(f"{root}/1.csv", b"a,label\n2,ash\n")
    assert frame_of(table, pieces) == {"a": [1], "label": ["oak"]}
    for content in b"a,label\n1,elm\n", b"PAR1\x15":
        write(f"{root}/0.csv", content)
        with pytest.raises(ValueError, match=r"0\.csv: it has changed"):
            table.read(pieces[0])
    fsspec.url_to_fs(root)[0].rm(f"{root}/0.csv")
    with pytest.raises(FileNotFoundError, match=r"0\.csv"):
        table.read(pieces[0])


@pytest.fixture
def fetched(monkeypatch):
    """The lengths of all reads of local files."""
    lengths, kind = [], type(fsspec.filesystem("file"))
    cat_file = kind.cat_file
    monkeypatch.setattr(kind, "cat_file", lambda *a, **k: (lengths.append(len(data := cat_file(*a, **k))), data)[1])
    return lengths


def wide_file(rows_in_group):
    frame = pandas.DataFrame(numpy.random.default_rng(0).random((40_000, 10), "f4")).add_prefix("x").assign(label=1)
    return frame, frame.to_parquet(row_group_size=rows_in_group, use_dictionary=False)


@pytest.mark.parametrize("rows_in_group", [1000, 15_000, 40_000])
def test_a_large_file_is_cut_at_its_row_groups(root, rows_in_group):
    frame, content = wide_file(rows_in_group)
    write(f"{root}/0", content)
    table, pieces = opened(root, piece_bytes=len(content) // 4 + 1)
    counts = [table.read(piece).row_count for piece in pieces]
    assert counts == {1000: [10_000] * 4, 15_000: [15_000, 0, 15_000, 10_000], 40_000: [0, 0, 40_000, 0]}[rows_in_group]
    assert frame_of(table, pieces) == frame.astype({"label": str}).to_dict("list")


def test_only_the_chosen_columns_are_fetched(tmp_path, fetched):
    (tmp_path / "0").write_bytes(content := wide_file(40_000)[1])
    table, (piece,) = opened(tmp_path, features=["x1", "x2"])
    fetched.clear()
    assert table.read(piece).arrow.column_names == ["x1", "x2", "label"]
    assert len(fetched) == 2
    assert sum(fetched) < 0.4 * len(content)


def test_a_bad_cell_is_named_by_its_row_in_the_file(tmp_path):
    frame = wide_file(1000)[0]
    frame.loc[34_567, "x3"] = numpy.inf
    frame.to_parquet(tmp_path / "0.pq", row_group_size=1000)
    with pytest.raises(ValueError, match=r"0\.pq: column 'x3' is infinite or too large in row 34568"):
        read(tmp_path, piece_bytes=100_000)


def test_the_driver_looks_at_few_of_many_files(tmp_path, fetched):
    for number in range(200):
        (tmp_path / f"{number:03}.csv").write_text("a,new,label\n1,2,x" if number == 101 else "a,label\n1,x")
    table, pieces = opened(tmp_path)
    assert (len(pieces), len(fetched)) == (200, 16)
    with pytest.raises(ValueError, match=r"101\.csv: it has the columns \['new'\].*exclude=\['new'\]"):
        frame_of(table, pieces)
    assert read(tmp_path, exclude=["new"]) == read(tmp_path, features=["a"]) == {"a": [1] * 200, "label": ["x"] * 200}


def test_a_long_list_on_s3_is_not_asked_for_file_by_file(s3, monkeypatch):
    system, urls = fsspec.filesystem("s3"), [f"{s3}/{number}.csv" for number in range(60)]
    system.pipe({url: f"a,label\n{number},x".encode() for number, url in enumerate(urls)})
    call, methods = type(system)._call_s3, []
    monkeypatch.setattr(type(system), "_call_s3", lambda *a, **k: (methods.append(a[1]), call(*a, **k))[1])
    table, pieces = opened(urls)
    assert [method for method in methods if method != "list_objects_v2"] == ["get_object"] * 16
    assert frame_of(table, pieces)["a"] == list(range(60))


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({}, r"0\.pq: .*'at' \(timestamp.*'tags' \(list.*exclude=\['at', 'tags'\]"),
        ({"exclude": ["at"]}, r"exclude=\['at', 'tags'\]"),
        ({"features": ["a", "at"]}, "'at' .*out of features="),
        ({"features": ["a", "b"]}, r"0\.pq: it must have one column 'b'"),
        ({"exclude": ["at", "tag"]}, r"no columns \['tag'\] to exclude"),
        ({"exclude": ["a", "town", "at", "tags"]}, "no features"),
        ({"features": ["a", "label"]}, "'label' is named twice"),
        ({"features": []}, "must name a column"),
        ({"features": [0]}, "must list the names"),
        ({"features": ["a"], "exclude": ["at"]}, "not both"),
    ],
)
def test_a_bad_choice_of_columns_is_refused_at_once(tmp_path, settings, cause):
    TABLE.assign(at=pandas.Timestamp(0), tags=[[1]] * 6).to_parquet(tmp_path / "0.pq")
    assert read(tmp_path, exclude=["at", "tags"]) == WHOLE
    with pytest.raises(ValueError, match=cause):
        opened(tmp_path, **settings)


def test_overlapping_sources_give_a_file_once(tmp_path):
    TABLE.to_parquet(tmp_path / "0.pq")
    assert read([tmp_path, tmp_path / "0.pq", tmp_path / "*.pq"]) == WHOLE


def test_a_column_gets_its_kind_from_the_files_that_have_values(tmp_path):
    for number in range(40):
        town = {16: ["Ayr"], 17: [7]}.get(number, [None])
        pyarrow.parquet.write_table(pyarrow.table({"town": town, "label": [0]}), tmp_path / f"{number:02}.pq")
    assert read(tmp_path)["town"] == ["gap"] * 16 + ["Ayr", "7"] + ["gap"] * 22


def test_a_named_column_is_a_feature_even_if_it_looks_like_an_index(tmp_path):
    TABLE.reset_index().to_parquet(tmp_path / "0.pq")
    with pytest.warns(UserWarning, match="row numbers"):
        assert read(tmp_path) == WHOLE
    assert opened(tmp_path, features=["index"])[0].features == ("index",)


@pytest.mark.parametrize(
    "indexes",
    [[[9, 10, None, 12], [None] * 2], [numpy.arange(300) // 2, [150, 150, 151]]],
    ids=["with gaps", "oversampled, with a short file"],
)
def test_row_numbers_are_told_by_all_files_together(tmp_path, indexes):
    for number, index in enumerate([[*range(9)], *indexes]):
        pandas.DataFrame({"index": index, "a": 0, "label": 0}).to_csv(tmp_path / f"{number}.csv", index=False)
    with pytest.warns(UserWarning, match="row numbers"):
        assert opened(tmp_path)[0].features == ("a",)


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ({"0.pq": TABLE[:0].to_parquet(), "1.csv": b"", "2.csv": b"a,label\n"}, "has no rows"),
        ({"0.pq": TABLE.to_parquet()[:-9]}, r"0\.pq: .*Parquet"),
        ({"0.orc": b"ORC\0\0\1"}, r"0\.orc: it is neither Parquet nor CSV"),
        ({"0.pq": TABLE.to_parquet(), "_delta_log/0.json": b"{}"}, "Delta Lake, which keeps outdated files"),
    ],
)
def test_what_is_no_table_is_refused(tmp_path, files, cause):
    for name, content in files.items():
        write(f"{tmp_path}/{name}", content)
    with pytest.raises(ValueError, match=cause):
        opened(tmp_path)


def test_links_and_names_with_brackets_are_followed(tmp_path):
    write(f"{tmp_path}/real/a[1].pq", TABLE.to_parquet())
    (tmp_path / "lake").mkdir()
    (tmp_path / "lake/link").symlink_to(tmp_path / "real")
    assert read(tmp_path / "real/a[1].pq") == read(tmp_path / "lake") == WHOLE


@pytest.mark.parametrize("chain", ["zip://*.csv::{}", "zip://::{}", "simplecache::zip://*::{}"])
def test_an_archive_may_be_the_folder(tmp_path, chain):
    with zipfile.ZipFile(tmp_path / "all.zip", "w") as archive:
        archive.writestr("0.csv", TABLE[:3].to_csv())
        archive.writestr("1.csv", TABLE[3:].to_csv())
    assert read(chain.format(tmp_path / "all.zip")) == WHOLE


@pytest.mark.parametrize("kind", [PermissionError, TimeoutError, RuntimeError])
@pytest.mark.parametrize("good_reads", [0, 1])
def test_a_failed_read_names_its_file_and_is_no_fault_of_the_contents(tmp_path, monkeypatch, fetched, kind, good_reads):
    (tmp_path / "0.pq").write_bytes(wide_file(1000)[1])
    table, (piece,) = opened(tmp_path)
    system = type(fsspec.filesystem("file"))
    cat_file = system.cat_file

    def failing(*arguments, **settings):
        if len(fetched) >= good_reads:
            raise kind("Forbidden")
        return cat_file(*arguments, **settings)

    fetched.clear()
    monkeypatch.setattr(system, "cat_file", failing)
    monkeypatch.setattr("muster._storage.retries.SECONDS_OF_TRYING", 0)
    with pytest.raises(OSError, match=r"0\.pq: .*Forbidden"):
        table.read(piece)


def test_a_url_keeps_its_host(monkeypatch, tmp_path):
    class Hosts(type(fsspec.filesystem("file"))):
        """Like HDFS, it has a default host."""

        protocol = "hosts"

        @classmethod
        def _strip_protocol(cls, path):
            return fsspec.utils.infer_storage_options(path)["path"]

    monkeypatch.setitem(sys.modules["fsspec.registry"]._registry, "hosts", Hosts)
    TABLE.to_csv(tmp_path / "0.csv")
    for source in tmp_path, tmp_path / "*.csv":
        assert list(map(str, opened(f"hosts://lab{source}")[1])) == [f"hosts://lab{tmp_path}/0.csv"]


@pytest.mark.slow
@pytest.mark.parametrize("form", ["csv", "parquet"])
def test_reading_imports_no_pandas(tmp_path, form):
    getattr(TABLE.assign(b=[0.5, None] * 3), f"to_{form}")(tmp_path / "0")
    script = f"""
import sys, muster._lake
table, (piece,) = muster._lake.open_table({str(tmp_path)!r}, "label", has_classes=True)
cells = table.read(piece)
cells.numbers(table.numeric), cells.labels(), cells.targets()
assert {form == "csv"} or "pyarrow.compute" not in sys.modules
cells.texts("town")
print(sorted({{"pandas", "numba", "sklearn"}} & set(sys.modules)))"""
    assert output_of(python("-c", script)) == "[]\n"


HEADER, *LINES = CLEAN = ["width,town,label", "1.5,Ayr,ash", ",Ely,ash", "7.5,,oak"]
CSV_FORMS = {
    "bars": [line.replace(",", "|") for line in CLEAN],
    "spaces after separators": [line.replace(",", ", ") for line in CLEAN],
    "spaces before quotes": [*CLEAN[:3], '7.5, "", "oak" '],
    "lines of spaces": [HEADER, "  ", *LINES, "  ", ""],
    "a line that names the separator": ["sep=;", *(line.replace(",", ";") for line in CLEAN)],
    "rows of separators": [*CLEAN, ",,", " , ,"],
    "long rows of separators": [*CLEAN, ",,,,,,"],
    "a title and metadata": ["Trees of the north", "", "Made,by hand", *CLEAN],
    "a header in two rows": ["size,place,", *CLEAN],
    "capitals and spaces in the header": [" width ,town\u200b, LABEL", *LINES],
    "joined files": ["\ufeff" + HEADER, *LINES[:2], "\ufeff" + HEADER, LINES[2]],
    "empty cells after a row": [*CLEAN[:3], LINES[2] + ",,"],
    "numbers in other forms": [HEADER, "\xa0+15e-1\u200b,Ayr,ash", *LINES[1:]],
    **{f"gaps as {gap}": [*CLEAN[:2], gap + LINES[1], LINES[2]] for gap in ("\\N", "<NA>", "None", "NA", "?", "nan")},
    "a gap in text": [*CLEAN[:3], "7.5,\\N,oak"],
    "notes with lines": [
        HEADER + ",note",
        LINES[0] + ',"tall, old\nand, er, bent, too"',
        *(k + "," for k in LINES[1:]),
    ],
    "notes that no row has": [HEADER + ",note", *LINES],
}


@pytest.mark.parametrize("end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("form", CSV_FORMS)
def test_a_csv_file_as_people_save_it_is_read_like_a_clean_one(tmp_path, form, end):
    (tmp_path / "0.csv").write_bytes(end.join(CSV_FORMS[form]).encode())
    expected = {"width": [1.5, numpy.nan, 7.5], "town": ["Ayr", "Ely", "gap"], "label": ["ash", "ash", "oak"]}
    numpy.testing.assert_equal(read(tmp_path, exclude=["note"] * form.startswith("notes")), expected)


@pytest.mark.parametrize(
    ("cells", "cause"),
    [
        ([*map(str, range(20)), "l2"], r"column 'a' must hold numbers .* row 21 has 'l2'.*exclude=\['a'\]"),
        (["1,5", "2,25"], "row 1 has '1,5'"),
        (["$1,200.50"], "must hold numbers"),
        (["2027-01-31", "2027-02-01 12:00"], r"'a' \(time\).*exclude=\['a'\]"),
        (["1", "2;3"], "line 3 has 3 cells, but the header has 2"),
    ],
)
def test_spoilt_numbers_do_not_become_categories(tmp_path, cells, cause):
    (tmp_path / "0.csv").write_text("a;label\n" + "".join(f"{cell};x\n" for cell in cells))
    with pytest.raises(ValueError, match=rf"0\.csv: .*{cause}"):
        opened(tmp_path)


def test_codes_of_which_some_are_digits_are_categories(tmp_path):
    (tmp_path / "0.csv").write_text("a,label\n01,x\n1,x\n")
    (tmp_path / "1.csv").write_text("a,label\n4+,x\n")
    assert read(tmp_path)["a"] == ["01", "1", "4+"]


def test_a_mistaken_label_is_not_found_among_the_cells(tmp_path):
    (tmp_path / "0.csv").write_text("a,b,class\n1,cork,x\n2,label,z\n3,cork,x\n")
    with pytest.raises(ValueError, match=r"one column 'label', but its columns are \['a', 'b', 'class'\]"):
        opened(tmp_path)


def test_numbers_that_were_saved_as_categories_are_categories(tmp_path):
    TABLE.astype({"a": "category"}).to_parquet(tmp_path / "0")
    assert read(tmp_path.iterdir(), features={"town", "a"}) == {**WHOLE, "a": list("012345")}


def test_a_shifted_row_does_not_pass_for_one_with_a_note(tmp_path):
    (tmp_path / "0.csv").write_text("a,label,note\n1,x\n2,x\n3,5,x\n")
    with pytest.raises(ValueError, match="line 4 has 3 cells, but most lines have 2"):
        opened(tmp_path, exclude=["note"])


def test_many_streams_are_read_without_copying_the_rest_for_each(tmp_path, monkeypatch):
    real, given = bz2.BZ2Decompressor, []

    class Counting:
        def __init__(self):
            self._real = real()

        def __getattr__(self, name):
            return getattr(self._real, name)

        def decompress(self, data):
            given.append(len(data))
            return self._real.decompress(data)

    (tmp_path / "0").write_bytes(bz2.compress(b"a,label\n") + bz2.compress(b"9.5,elm\n") * 20_000)
    table, (piece,) = opened(tmp_path)
    monkeypatch.setattr(bz2, "BZ2Decompressor", Counting)
    assert table.read(piece).row_count == 20_000
    assert 0 < sum(given) < 10_000 * 20_000


def test_a_long_csv_file_is_one_piece_of_which_the_driver_reads_the_head(tmp_path, fetched):
    (tmp_path / "0.csv").write_text("a,note,label\n" + '1,"two\nlines",x\n' * 300_000)
    table, (piece,) = opened(tmp_path, exclude=["note"], piece_bytes=1 << 20)
    assert sum(fetched) < 2 << 20
    assert table.read(piece).row_count == 300_000


@pytest.mark.parametrize("number", [0, 1], ids=["that the driver looks at", "that it does not"])
def test_a_csv_file_beside_parquet_files_is_read_once(tmp_path, fetched, number):
    for other in range(40):
        TABLE[["a", "label"]].to_parquet(tmp_path / f"{other:02}")
    size = (tmp_path / f"{number:02}").write_text("a,label\n" + f"1,{'x' * 500}\n" * 40_000)
    table, pieces = opened(tmp_path, piece_bytes=size // 5)
    fetched.clear()
    assert sum(table.read(piece).row_count for piece in pieces) == 39 * len(TABLE) + 40_000
    assert size < sum(fetched) < 1.5 * size
