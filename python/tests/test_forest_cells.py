"""One meaning for a cell: generated tables go through every writer, format and frame, in training and predicting."""

import calendar
import csv
import datetime
import io
import pickle
import warnings
from decimal import Decimal
from fractions import Fraction

import numpy
import pandas
import polars
import pyarrow.csv
import pyarrow.parquet
import pytest

from muster.sklearn import RandomForestClassifier, RandomForestRegressor, load

ROWS = 480
DAYS = pandas.to_datetime(["2027-01-01", "2027-01-02", "2027-03-01", "2027-03-02"])
#: In each, no two values stand for the same, so every reader leaves them apart.
CATEGORIES = {
    "words": ["oak", "Oak", "é,é", 'the "best"', "two\nlines", "5' 3\"", "back\\slash"],
    "padded": [" oak", "elm\xa0", "\u3000ash\t", "fir\u200b", "cafe\u0301"],
    "zeros": ["007", "02134", "10", "0"],
    "digits and a word": ["007", "1.50", "+44", "1e3", ".5", "TRUE", "other"],
    "fractions as text": ["1.50", "+2.25", "1e3", ".5"],
    "truths as text": ["TRUE", "false"],
    "integers": [7, -3, 100_000, 0],
    "long integers": [10**17 + 1000 * k + 1 for k in range(4)],
    "floats": [7.0, 0.1, 1e-5, 1e17],
    "narrow floats": numpy.array([7, 0.1, 2.7, 1e-5], "f4"),
    "decimals": [Decimal("1.50"), Decimal("7.00"), Decimal("-0.25")],
    "truths": [True, False],
    "days": DAYS,
    "times": DAYS + pandas.to_timedelta([0, 1500, 3_600_000, 1], "ms"),
    "times in UTC": (DAYS + pandas.to_timedelta([0, 1500, 3_600_000, 1], "ms")).tz_localize("UTC"),
    "times in a zone": (DAYS + pandas.to_timedelta([0, 1500, 3_600_000, 1], "ms")).tz_localize("America/St_Johns"),
    "dates": [day.date() for day in DAYS],
    "durations": pandas.to_timedelta([1, 24, 49, -1], "h"),
}
#: How the rows that lack a value show that.
GAPS = ["no gap", None, "", "NA", "NULL", "None", "nan", "\\N", "#N/A", "<NA>"]
NUMBERS = [
    pandas.array([0.25, -3, 1e-7, None], "float64"),
    pandas.array([0.1, 2.7, 9, None], "Float32"),
    pandas.array([1, 2**40, -5, None], "Int64"),
    pandas.array([True, False, None], "boolean"),
    pandas.array([Decimal("1.10"), Decimal("-2.35"), None], pandas.ArrowDtype(pyarrow.decimal128(9, 2))),
    numpy.array([3, 1, 200], "u1"),
]


def table_of(kind, gap, seed):
    random, values = numpy.random.default_rng(seed), CATEGORIES[kind]
    count = len(values) + (gap != "no gap")
    which, numbers = random.permutation(numpy.arange(ROWS) % count), NUMBERS[seed % len(NUMBERS)]
    if isinstance(gap, str) and gap != "no gap":
        values = [*values, gap]
    places = random.integers(len(numbers), size=ROWS)
    code = pandas.Categorical.from_codes(numpy.where(which < len(values), which, -1), values)
    return pandas.DataFrame({"code": code, "x": numbers.take(places), "y": 10.0 * which + places})


def plain(arrow):
    return arrow.cast(pyarrow.schema(own.with_type(getattr(own.type, "value_type", own.type)) for own in arrow.schema))


def arrow_of(frame):
    return pyarrow.Table.from_pandas(frame, preserve_index=False)


def as_spark(frame, path):
    def spelt(cell):
        is_quoted = any(each in cell for each in ',"\n')
        return '"' + cell.replace("\\", "\\\\").replace('"', '\\"') + '"' if is_quoted else cell

    rows = csv.reader(io.StringIO(frame.to_csv(index=False)))
    path.write_text("".join(",".join(map(spelt, row)) + "\n" for row in rows))


def in_two_files(frame, path):
    """Each has only its own values, as those of two days would."""
    path.mkdir()
    for name, part in ("0", frame[:3]), ("1", frame[3:]):
        part.assign(code=part.code.cat.remove_unused_categories()).to_parquet(path / name, index=False)


WRITERS = {
    "pandas's CSV": lambda frame, path: frame.to_csv(path, index=False),
    "a spreadsheet's CSV": lambda frame, path: frame.to_csv(
        path, index=False, sep=";", quoting=csv.QUOTE_ALL, encoding="utf-8-sig", lineterminator="\r\n"
    ),
    "Spark's CSV": as_spark,
    "polars's CSV": lambda frame, path: polars.from_arrow(plain(arrow_of(frame))).write_csv(path),
    "Arrow's CSV": lambda frame, path: pyarrow.csv.write_csv(plain(arrow_of(frame)), path),
    "pandas's Parquet": lambda frame, path: frame.to_parquet(path, index=False),
    "two Parquet files": in_two_files,
    "polars's Parquet": lambda frame, path: polars.from_arrow(plain(arrow_of(frame))).write_parquet(path),
}
FRAMES = {
    "pandas": lambda frame: frame,
    "objects": lambda frame: frame.astype(object),
    "pandas with Arrow's types": lambda frame: plain(arrow_of(frame)).to_pandas(types_mapper=pandas.ArrowDtype),
    "Arrow": arrow_of,
    "Arrow in chunks": lambda frame: pyarrow.concat_tables([arrow_of(frame[:7]), arrow_of(frame[7:])]),
    "Arrow's dictionaries": lambda frame: (own := arrow_of(frame)).set_column(1, "x", own["x"].dictionary_encode()),
    "a batch": lambda frame: pyarrow.RecordBatch.from_pandas(frame),
    "polars": lambda frame: polars.from_arrow(plain(arrow_of(frame))),
}
CSV_READERS = {
    "pandas": pandas.read_csv,
    "pandas, as text": lambda path: pandas.read_csv(path, dtype={"code": str}, keep_default_na=False, na_values=[""]),
    "polars": lambda path: polars.read_csv(path, infer_schema_length=None),
    "Arrow": lambda path: pyarrow.csv.read_csv(path, parse_options=pyarrow.csv.ParseOptions(newlines_in_values=True)),
}
OBJECTS = "object", str(NUMBERS[4].dtype)
TABLES = [
    (kind, gap)
    for number, (kind, values) in enumerate(CATEGORIES.items())
    for gap in (GAPS[:2] + GAPS[2:][number % 2 :: 2] if isinstance(values[0], str) else GAPS[:2])
]


def forest():
    return RandomForestRegressor(1, bootstrap=False, random_state=0)


def written(model, source, folder, **settings):
    model.predict_to(source, folder / "out", **settings)
    return pyarrow.parquet.read_table(folder / "out")


def files_of(table, kind, folder):
    for number, (writer, write) in enumerate(WRITERS.items()):
        if kind != "durations" or writer not in ("polars's CSV", "Arrow's CSV"):  # They fail, or write bare counts.
            write(table, folder / str(number))
            yield writer, folder / str(number)


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize(("kind", "gap"), TABLES)
def test_a_row_has_one_prediction(tmp_path, kind, gap):
    """Each row's target tells its cells, so a cell that is taken for another gives a wrong prediction."""
    table = table_of(kind, gap, TABLES.index((kind, gap)))
    expected, are_times = table.y.tolist(), kind.startswith(("days", "times", "dates", "durations"))
    forest().fit(table, table.y, exclude=["y"]).save(tmp_path / "model")
    models = {"a frame": load(tmp_path / "model"), "Arrow": forest().fit(arrow_of(table), table.y, exclude=["y"])}
    files = dict(files_of(table, kind, tmp_path))
    models["Parquet"] = forest().fit(files["two Parquet files"], "y")
    frames = {name: convert(table) for name, convert in FRAMES.items()}
    frames.update({f"CSV in {name}": read(files["pandas's CSV"]) for name, read in CSV_READERS.items()})
    if kind in ("words", "padded", "digits and a word"):  # A CSV file of digits alone holds numbers.
        models["CSV"] = forest().fit(files["Spark's CSV"], "y")
        models["pandas's reading"] = forest().fit(frames["CSV in pandas"], table.y, exclude=["y"])
    elif not are_times:
        read = frames["CSV in pandas"].astype({"code": "category"})
        models["pandas's reading"] = forest().fit(read, table.y, exclude=["y"])
    if are_times:
        with pytest.raises(ValueError, match="column 'code' must hold text, but holds"):
            models["Arrow"].score(files.pop("polars's Parquet"), "y")
    for source, model in models.items():
        pipeline = pickle.loads(pickle.dumps(model.to_sklearn()))
        for name, frame in frames.items():
            assert model.predict(frame).tolist() == expected, (source, name)
            if isinstance(frame, (pandas.DataFrame, polars.DataFrame)):
                # scikit-learn raises an error for pandas's NA among numbers that are objects.
                own = frame.assign(x=table.x.astype(float)) if str(frame["x"].dtype) in OBJECTS else frame
                assert pipeline.predict(own).tolist() == expected, (source, name, "pipeline")
        for name, path in files.items():
            assert model.score(path, "y") == 1, (source, name)
    for name, path in files.items():
        out = written(models["a frame"], path, tmp_path, keep=["y"])
        assert out["prediction"].to_pylist() == out["y"].to_pylist() == expected, name


@pytest.mark.filterwarnings("error::UserWarning")
@pytest.mark.parametrize("writer", WRITERS)
def test_values_that_stand_for_the_same_stay_apart(tmp_path, writer):
    values = ["007", "7", "7.0", "1.1", "1.10", "true", "True", "NA", "None", "nan", "<NA>", None, "oak"]
    table = pandas.DataFrame({"code": pandas.Categorical(values * 40), "y": list(range(len(values))) * 40})
    WRITERS[writer](table, tmp_path / "rows")
    for model in forest().fit(table[["code"]], table.y), forest().fit(tmp_path / "rows", "y"):
        assert model.score(tmp_path / "rows", "y") == 1
        for frame in table, table.astype(object), polars.from_pandas(table):
            assert model.predict(frame).tolist() == model.to_sklearn().predict(frame).tolist() == table.y.tolist()


@pytest.mark.parametrize(
    ("values", "words"),
    [(["007", "7"], "'7' from '007'"), (["TRUE", "true"], "'true' from 'TRUE'"), (["NA", ""], "'NA' from a gap")],
)
def test_a_frame_whose_reader_has_merged_values_gives_a_warning(tmp_path, values, words):
    table = pandas.DataFrame({"code": [*values, "oak"] * 60, "y": [0, 1, 2] * 60})
    table[table.y < 2].to_csv(tmp_path / "rows", index=False)
    with pytest.warns(UserWarning, match=f"tells {words} in 'code'"):
        forest().fit(table[["code"]], table.y).predict(pandas.read_csv(tmp_path / "rows"))


@pytest.mark.parametrize(("values", "words"), [(["a", "a "], "'a' and 'a '"), (["", None], "a gap and ''")])
def test_typed_cells_that_count_as_one_value_give_a_warning(tmp_path, values, words):
    table = pandas.DataFrame({"code": values, "y": [0, 1]})
    table.to_parquet(tmp_path / "rows")
    for arguments in (table[["code"]], table.y), (tmp_path / "rows", "y"):
        with pytest.warns(UserWarning, match=f"'code' has both {words}"):
            forest().fit(*arguments)


@pytest.mark.parametrize("spellings", [("caf\xe9", "cafe\u0301"), ("cafe\u0301", "caf\xe9")])
def test_an_accent_may_be_written_apart_from_its_letter(spellings):
    old, new = (pandas.DataFrame({"code": [own, "tea", "mate"] * 40}) for own in spellings)
    model = forest().fit(old, [0, 9, 1] * 40)
    assert model.predict(new).tolist() == model.to_sklearn().predict(new).tolist() == [0, 9, 1] * 40


@pytest.mark.parametrize("writer", ["pandas's CSV", "two Parquet files"])
def test_every_path_warns_once_of_many_unseen_values(tmp_path, writer):
    table = table_of("words", "no gap", 0)
    model = forest().fit(table, table.y, exclude=["y"])
    new = table.assign(code=table.code.cat.rename_categories({"oak": "OAK", "Oak": "OAk"}))
    WRITERS[writer](new, path := tmp_path / "rows")
    for call in lambda: model.predict(new), lambda: model.score(path, "y"), lambda: written(model, path, tmp_path):
        with pytest.warns(UserWarning, match="not seen the values of 'code' in 138 of 480 rows, such as 'OAK'") as told:
            call()
        assert len(told) == 1


@pytest.mark.parametrize("frame", [pandas.DataFrame, polars.DataFrame, pyarrow.table])
@pytest.mark.parametrize("unit", ["M8[us]", "m8[us]"])
@pytest.mark.filterwarnings("ignore:X has feature names")
def test_times_do_not_pass_for_numbers(frame, unit):
    seconds = numpy.arange(10)
    for X in pandas.DataFrame({"at": seconds}), seconds[:, None]:
        with pytest.raises(ValueError, match="column 'at' must hold numbers, but holds"):
            forest().fit(X, seconds).predict(frame({"at": seconds.astype(unit)}))


def model_of_hours(zone):
    hours = pandas.date_range("2027-01-04", periods=24, freq="h", tz=zone)
    return hours, forest().fit(pandas.DataFrame({"at": pandas.Categorical(hours.repeat(40))}), hours.hour.repeat(40))


@pytest.mark.parametrize("zone", ["UTC", "Europe/Berlin"])
def test_a_time_with_no_zone_is_not_taken_for_one_in_utc(zone):
    hours, model = model_of_hours(zone)
    with pytest.warns(UserWarning, match="in 24 of 24 rows"):
        model.predict(pandas.DataFrame({"at": hours.tz_localize(None)}))


@pytest.mark.xfail(strict=True, raises=UserWarning, reason="a time is only known in its own zone and in UTC")
@pytest.mark.filterwarnings("error::UserWarning")
def test_a_time_is_known_in_any_zone():
    hours, model = model_of_hours("UTC")
    assert model.predict(pandas.DataFrame({"at": hours.tz_convert("Asia/Tokyo")})).tolist() == list(range(24))


def test_the_gaps_of_a_dictionary_of_targets_are_refused():
    X, y = numpy.arange(3)[:, None], pyarrow.chunked_array([pyarrow.array([0.5, None, 2]).dictionary_encode()])
    for call in forest().fit, forest().fit(X, range(3)).score:
        with pytest.raises(ValueError, match="NaN"):
            call(X, y)


def test_dictionaries_may_together_have_more_values_than_their_indexes_can_count():
    days = [pandas.DataFrame({"code": pandas.Categorical(map(str, range(k, k + 100)))}) for k in (0, 100)] * 30
    X, y = pyarrow.concat_tables(map(arrow_of, days)), numpy.arange(6000) % 2
    assert forest().fit(X, y).predict(X).tolist() == y.tolist()


def test_a_dictionary_may_have_a_gap_among_its_values():
    chunks = [pyarrow.array(own * 20).dictionary_encode(null_encoding="encode") for own in (["a", None], [None, "b"])]
    X, y = pyarrow.table({"code": pyarrow.chunked_array(chunks)}), [0, 9] * 20 + [9, 1] * 20
    assert forest().fit(X, y).predict(X).tolist() == y


def test_fractions_are_numbers():
    X, y = pandas.DataFrame({"x": [Fraction(1, 3), Fraction(2, 3), None, 3]}), [0, 1, 2, 3]
    model = forest().fit(X, y)
    assert model.predict(X).tolist() == model.predict(X.astype(float)).tolist() == y


def test_a_frame_with_no_rows_is_refused():
    X = pandas.DataFrame({"code": ["a", "b"]})
    with pytest.raises(ValueError, match="no rows"):
        forest().fit(X, [0, 1]).predict(X[:0])


@pytest.mark.parametrize("writer", [name for name in WRITERS if "CSV" in name])
@pytest.mark.parametrize("features", [["code"], ["x"], ["code", "x"]])
@pytest.mark.parametrize("empty", [[0], [3, 4], [9], range(10)])
def test_a_row_of_gaps_keeps_its_place(tmp_path, writer, features, empty):
    table = table_of("padded", None, 0)
    model, new = forest().fit(table[features], table.y), table[features][:10].copy()
    new.loc[list(empty)] = None
    WRITERS[writer](new, tmp_path / "rows")
    assert written(model, tmp_path / "rows", tmp_path)["prediction"].to_pylist() == model.predict(new).tolist()


@pytest.mark.parametrize("padding", ["", " "])
def test_a_spreadsheets_empty_rows_at_the_end_get_no_predictions(tmp_path, padding):
    model = forest().fit(pandas.DataFrame({"x": [1, 2]}), [1, 2])
    (tmp_path / "rows").write_text(f'id,x\n7,{padding}"1"\n\n,\n8,2\n,\n,\n\n')
    assert written(model, tmp_path / "rows", tmp_path, keep=["id"])["id"].to_pylist() == [7, None, 8]


SAVINGS = {
    "Python on Windows": lambda lines: "".join(line + "\r\r\n" for line in lines),
    "joined": lambda lines: "\n".join([*lines[:3], lines[0], *lines[3:5], "\ufeff" + lines[0].upper(), *lines[5:], ""]),
    "Ctrl-Z": lambda lines: "\r\n".join([*lines, "\x1a"]),
    "a terminal's colours": lambda lines: "\n".join([*lines, "\x1b[0m"]),
    "an old Mac": lambda lines: "\r".join([*lines, ""]),
}


@pytest.mark.parametrize("saving", SAVINGS)
@pytest.mark.parametrize("last", ["{}", ' "{}"', "{},"])
@pytest.mark.parametrize("values", [["oak", "elm", "ash"], [1, 2, 3]])
def test_a_lone_column_has_a_prediction_for_each_row_however_it_is_saved(tmp_path, saving, last, values):
    model = forest().fit(pandas.DataFrame({"a": [*values, None] * 40}), [0, 1, 2, 3] * 40)
    lines = ["a", values[2], "", values[0], "", "", values[1], last.format(values[0])]
    (tmp_path / "rows").write_bytes(SAVINGS[saving](list(map(str, lines))).encode())
    assert written(model, tmp_path / "rows", tmp_path)["prediction"].to_pylist() == [2, 3, 0, 3, 3, 1, 0]


@pytest.mark.parametrize(("value", "expected"), [("state", [0, 1, 0, 1]), ("State", [0, 1, 1])])
def test_a_known_value_is_no_repeat_of_the_header(tmp_path, value, expected):
    model = forest().fit(pandas.DataFrame({"state": [value, "city"] * 40}), [0, 1] * 40)
    (tmp_path / "rows").write_text(f"state\n{value}\ncity\nstate\ncity\n")
    assert written(model, tmp_path / "rows", tmp_path)["prediction"].to_pylist() == expected


@pytest.mark.parametrize("end", ["", "\x1a", "3,b,\n", '3, "b, ""c"", "\n', "  \n3,b\n"])
def test_a_kept_cell_keeps_its_spaces_whatever_the_other_rows_are(tmp_path, end):
    (tmp_path / "rows").write_text('x,key\n0,  a\n1, a\n2,"a, ""b"""\n' + end)
    out = written(forest().fit(pandas.DataFrame({"x": [1, 2]}), [1, 2]), tmp_path / "rows", tmp_path, keep=["key"])
    assert out["key"].to_pylist()[:3] == ["  a", " a", 'a, "b"']


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only rows that are scored together are compared")
def test_the_kept_codes_1_and_1_point_0_stay_apart_in_different_files(tmp_path):
    for name, code in ("0.csv", "1"), ("1.csv", "1.0"):
        (tmp_path / name).write_text(f"x,code\n0,{code}\n0,1.1\n")
    model = forest().fit(pandas.DataFrame({"x": [1, 2]}), [1, 2])
    assert len(written(model, tmp_path / "*.csv", tmp_path, keep=["code"])["code"].unique()) == 3


def test_a_column_that_a_file_lacks_is_not_taken_from_its_namesake(tmp_path):
    table = pandas.DataFrame({"t": [0, 1, 0], "T": [0, 0, 1], "Y": 0, "y": [0, 1, 2]})
    for name in "all", "T", "y":
        table.drop(columns=name, errors="ignore").to_csv(tmp_path / name, index=False)
    model, without_T = forest().fit(tmp_path / "all", "y"), forest().fit(tmp_path / "all", "y", exclude=["T"])
    (tmp_path / "no-t").write_text("T,Y,y\n0,0,0\n")
    (tmp_path / "both").write_text("aB,Ab\n0,1\n")
    for name, call in [
        ("T", lambda: written(model, tmp_path / "T", tmp_path)),
        ("T", lambda: model.score(tmp_path / "T", "y")),
        ("T", lambda: forest().fit([tmp_path / "all", tmp_path / "T"], "y")),
        ("T", lambda: written(without_T, tmp_path / "T", tmp_path, keep=["T"])),
        ("t", lambda: forest().fit([tmp_path / "all", tmp_path / "no-t"], "y", exclude=["T"])),
        ("y", lambda: model.score(tmp_path / "y", "y")),
        ("ab", lambda: written(forest().fit(pandas.DataFrame({"ab": [0]}), [0]), tmp_path / "both", tmp_path)),
    ]:
        with pytest.raises(ValueError, match=f"must have one column '{name}'"):
            call()


def test_a_feature_may_come_from_a_folder_beside_its_namesake_and_be_kept_as_the_file_spells_it(tmp_path):
    model = forest().fit(pandas.DataFrame({"t": [0, 1, 0], "T": [0, 0, 1], "x": 0}), [0, 1, 2])
    (folder := tmp_path / "lake" / "T=0").mkdir(parents=True)
    (folder / "rows").write_text("t,X\n1,7\n")
    assert written(model, tmp_path / "lake", tmp_path, keep=["X"]).to_pylist() == [{"X": 7, "prediction": 1}]


def test_a_model_of_bare_counts_takes_the_category_of_durations_that_they_were_read_from(tmp_path):
    """PyArrow and release 0.7.0 both read it as integers."""
    table = pandas.DataFrame({"term": pandas.Categorical(CATEGORIES["durations"]), "y": range(4)})
    table.to_parquet(tmp_path / "rows")
    model = forest().fit(pyarrow.parquet.read_table(tmp_path / "rows", columns=["term"]), table.y)
    assert not model._batches[0].categories
    assert model.score(tmp_path / "rows", "y") == 1
    assert written(model, tmp_path / "rows", tmp_path)["prediction"].to_pylist() == [0, 1, 2, 3]


@pytest.mark.parametrize("cells", [["C:\\a,\\", "\\\\b,", 'c\\"'], [" a", 'b, "c"', "d "]])
def test_a_kept_cell_keeps_its_backslashes_and_spaces(tmp_path, cells):
    table = pandas.DataFrame({"x": range(3), "path": cells})
    table.to_csv(tmp_path / "rows", index=False)
    out = written(forest().fit(table[["x"]], table.x), tmp_path / "rows", tmp_path, keep=["path"])
    assert out["path"].to_pylist() == table.path.tolist()


@pytest.mark.parametrize(
    "times", [pyarrow.array([datetime.datetime(9999, 12, 31), None]), pyarrow.array([1, 10**18 + 1], "timestamp[ns]")]
)
def test_sparks_timestamps_are_kept_as_they_are(tmp_path, times):
    table = pyarrow.table({"x": [0, 1], "at": times})
    pyarrow.parquet.write_table(table, tmp_path / "rows", use_deprecated_int96_timestamps=True, store_schema=False)
    out = written(forest().fit(table.select(["x"]), [0, 1]), tmp_path / "rows", tmp_path, keep=["at"])
    assert out["at"].combine_chunks().equals(times)


def test_a_footer_that_counts_no_rows_hides_none(tmp_path):
    table = pandas.DataFrame({"x": range(50)})
    count, row_groups = b"\x16\x64", b"\x19\x1c"  # In Thrift's compact form.
    content = table.to_parquet()
    assert content.count(count + row_groups) == 1
    (tmp_path / "rows").write_bytes(content.replace(count + row_groups, b"\x16\0" + row_groups))
    assert pyarrow.parquet.read_metadata(tmp_path / "rows").num_rows == 0
    assert forest().fit(table, table.x).predict_to(tmp_path / "rows", tmp_path / "out") == 50


def test_a_kept_partition_has_the_same_type_every_night(tmp_path):
    table = pandas.DataFrame({"x": [0, 1], "day": 10})
    table.to_parquet(tmp_path / "lake", partition_cols=["day"])
    out = written(forest().fit(table[["x"]], table.x), tmp_path / "lake", tmp_path, keep=["day"])
    assert out["day"].to_pylist() == ["10", "10"]


def outcome_of(cells, files, folder):
    (folder := folder / str(files)).mkdir()
    table = pandas.DataFrame({"a": cells, "y": numpy.arange(len(cells)) % 7})
    for number, rows in enumerate(numpy.array_split(table.index, files)):
        table.loc[rows].to_csv(folder / f"{number:03}", index=False)
    try:
        model = forest().fit(folder, "y")
    except ValueError as error:
        return "times" if "(time)" in str(error) else "spoilt" if "'a' must hold numbers" in str(error) else error
    return "category" if model._batches[0].categories else "numbers", model.predict(table).tolist()


@pytest.mark.parametrize(
    ("usual", "odd", "expected"),
    [
        (lambda row: row % 5, lambda row: "other", "category"),
        (lambda row: row % 5, lambda row: "12e345" if row % 2 else "x", "category"),
        (lambda row: row % 5, lambda row: "NA", "numbers"),
        (lambda row: "", lambda row: "oak", "category"),
        (lambda row: row % 50, lambda row: "other", "spoilt"),
        (lambda row: row % 50, lambda row: f"x{row}", "category"),
        (lambda row: "none yet", lambda row: row / 8, "spoilt"),
        (lambda row: row % 5, lambda row: "1,5", "spoilt"),
        (lambda row: "2027-01-31", lambda row: "never", "category"),
        (lambda row: "", lambda row: "2027-01-31", "times"),
    ],
)
def test_all_of_a_columns_cells_decide_its_kind_however_they_are_cut_into_files(tmp_path, usual, odd, expected):
    """The driver does not look at the second of forty files."""
    cells = [str((odd if 15 <= row < 30 else usual)(row)) for row in range(600)]
    first, *others = (outcome_of(cells, files, tmp_path) for files in (1, 7, 40))
    assert others == [first] * 2
    assert expected in (first, first[0])


@pytest.mark.parametrize(
    ("usual", "odd", "is_category"),
    [([1, 2], ["oak", "1"], True), (["1", "2"], [0.5, 2], False), ([1, 2], pandas.Categorical([1.0, None]), True)],
)
def test_so_do_the_types_of_all_parquet_files(tmp_path, usual, odd, is_category):
    for number in range(40):
        pandas.DataFrame({"a": odd if number == 1 else usual, "y": [0, 1]}).to_parquet(tmp_path / f"{number:02}")
    assert bool(forest().fit(tmp_path, "y")._batches[0].categories) == is_category


@pytest.mark.parametrize(
    "notation",
    ["${:.2f}", "({:.2f})", "{:.2f}-", "{:.2f} kg", "{:.0f} km/h", "{:.1f}°C", "EUR {:.2f}", "R$ {:,.2f}", "{:.1f}K"],
)
def test_amounts_in_another_notation_are_refused(tmp_path, notation):
    cells = [notation.format(row - 1000 * (notation[0] not in "({")) for row in numpy.arange(300) * 12.25]
    assert outcome_of(cells, 1, tmp_path) == "spoilt"
    with pytest.raises(ValueError, match="'a' is text, but nearly all its cells are different numbers"):
        forest().fit(pandas.DataFrame({"a": cells}), range(300))


@pytest.mark.parametrize(
    "spell",
    [
        *(form.format for form in ("shop {}", "{}A", "{}-7", "1.{}.2", "10.20.30.{}", "{:02}.01.2027", "E{}.1")),
        *(lambda k: f"{k % 5} kg", lambda k: f"{k % 5}-", lambda k: "½¼"[k % 2]),
    ],
)
def test_sizes_and_codes_are_no_amounts(tmp_path, spell):
    assert outcome_of([spell(row % 300) for row in range(900)], 1, tmp_path)[0] == "category"


@pytest.mark.parametrize(
    "spell",
    [
        lambda k: f"{1000 + 7 * k} {chr(65 + k % 17)}{chr(65 + k % 23)}",
        lambda k: f"{1950 + k // 4} {('Ford', 'BMW', 'Audi', 'Kia')[k % 4]}",
        lambda k: f"{1 + k // 12} {calendar.month_abbr[1 + k % 12]}",
        lambda k: f"{k // 10}.{k % 10}b",
        lambda k: f"({200 + k})",
        *(form.format for form in ("7{:03} JP", "8{:03} Bern", "{}G")),
    ],
)
def test_a_number_beside_a_word_that_is_no_unit_is_a_code(tmp_path, spell):
    """Also if each row has its own."""
    table = pandas.DataFrame({"a": map(spell, range(300)), "y": 0})
    table.to_parquet(tmp_path / "rows")
    assert outcome_of(table.a.tolist() * 3, 7, tmp_path)[0] == outcome_of(table.a, 1, tmp_path)[0] == "category"
    for arguments in (table[["a"]].astype("category"), table.y), (tmp_path / "rows", "y"):
        assert forest().fit(*arguments)._batches[0].categories


@pytest.mark.parametrize("notation", ["({})", "{}-", "{} kg", "{} KG", "{}ms", "{} m²", "{} days", "{}.5 tons"])
def test_amounts_among_plain_numbers_are_refused_with_the_remedy_for_a_category(tmp_path, notation):
    (tmp_path / "rows").write_text("a,y\n" + "".join(f"{k},0\n{notation.format(k)},1\n" for k in range(300)))
    with pytest.raises(ValueError, match=r"'a' must hold numbers .* save it as text in Parquet"):
        forest().fit(tmp_path / "rows", "y")


def test_a_label_in_a_csv_file_finds_a_class_that_has_spaces(tmp_path):
    table = pandas.DataFrame({"x": [0, 1], "y": ["ash ", " oak"]})
    table.to_csv(tmp_path / "rows", index=False)
    assert RandomForestClassifier(1, bootstrap=False).fit(table[["x"]], table.y).score(tmp_path / "rows", "y") == 1


def test_a_warm_start_knows_its_category_in_a_file_of_digits(tmp_path):
    (tmp_path / "old").write_text("code,y\n" + "7,0\nother,1\n" * 40)
    (tmp_path / "new").write_text("code,y\n" + "7,0\n8,1\n" * 40)
    model = forest().set_params(warm_start=True).fit(tmp_path / "old", "y")
    assert model.set_params(n_estimators=2).fit(tmp_path / "new", "y").predict(pandas.DataFrame({"code": [7]})) == 0


@pytest.mark.parametrize("line", ["1,oak,2\n", "1,y,2", '[{"x": 1, "y": 2}, {"x": 3, "y": 4}]'])
def test_a_file_of_one_line_that_is_no_header_is_refused(tmp_path, line):
    for number in range(40):
        (tmp_path / f"{number:02}").write_text(line if number == 1 else "x,code,y\n1,oak,2\n")
    model = forest().fit(tmp_path / "00", "y")
    for call in forest().fit, model.score:
        with pytest.raises(ValueError, match="01: it has one line, which is no header"):
            call(tmp_path, "y")


@pytest.mark.parametrize("name", ["", "Unnamed: 1"])
@pytest.mark.parametrize(("cells", "is_told"), [([0.5, 2, 1], 1), (list("abc"), 1), ([2, 0, 1], 0), ([None] * 3, 0)])
def test_a_column_with_no_name_is_left_out_with_a_warning_unless_it_counts_rows(tmp_path, name, cells, is_told):
    table = pandas.DataFrame({"x": 0, name: cells, "y": 0})
    table.to_csv(tmp_path / "0", index=False), table.to_parquet(tmp_path / "1")
    for arguments in (table[["x", name]], table.y), (tmp_path / "0", "y"), (tmp_path / "1", "y"):
        with warnings.catch_warnings(record=True) as told:
            warnings.simplefilter("always")
            assert forest().fit(*arguments).feature_names_in_.tolist() == ["x"]
        assert sum("it has no name" in str(own.message) for own in told) == is_told


@pytest.mark.xfail(strict=True, reason="only the files that the driver looks at say whether a column numbers rows")
@pytest.mark.filterwarnings("ignore:.*row numbers")
def test_a_column_that_numbers_the_rows_of_only_some_files_is_a_feature_however_many_they_are(tmp_path):
    for number in range(40):
        table = pandas.DataFrame({"X": [5] * 50 if number == 1 else range(50), "a": 0, "y": 0})
        table.to_csv(tmp_path / f"{number:02}", index=False)
    assert forest().fit(tmp_path, "y").n_features_in_ == forest().fit(tmp_path / "0[01]", "y").n_features_in_
