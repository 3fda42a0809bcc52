"""Categories of awkward spellings, and every way to predict from them.

Release 0.7.0 wrote saved_models/format-1 by running this file. Those files are stored data: never write them again.
"""

import json
import sys
import warnings
from datetime import date
from decimal import Decimal
from pathlib import Path

import numpy
import pandas
import polars
import pyarrow.parquet

from muster.sklearn import RandomForestClassifier, RandomForestRegressor

FOLDER = Path(__file__).parent / "saved_models" / "format-1"
WORDS = ["oak", "Oak", " elm", "ash\t", "fir\xa0", "é", "007", "8", "9.0", "1.50", "+44", "1e3", "0.1", "TRUE", "False"]
WORDS += ["2027-01-01", "2027-01-02 00:00:00", "(0, 5]", "100000000000000001", "NaT", "-", "a,b"]
GAPS = ["", "NA", "NULL", "None", "nan", "NaN", "<NA>", "\\N", "#N/A"]
OTHERS = ["elm", "ash", "fir", "7", "7.0", "08", "9", "1.5", "44", "1000.0", "true", "True", "2027-01-02", "new"]
DAYS = pandas.to_datetime(["2027-01-01", "2027-01-02", None])

#: The values of each model's category.
LEARNT = {
    "words": pandas.Series([*WORDS, None], dtype=object),
    "words-for-gaps": pandas.Series([*WORDS, "", "NA", "NULL", "\\N"], dtype=object),
    "floats": pandas.Series([7, 8, 0.1, 1.5, 1e17, None], dtype="category"),
    "truths": pandas.Series([True, False, None], dtype="category"),
    "days": pandas.Series(DAYS, dtype="category"),
}
#: The values that each model is asked about.
ASKED = {
    "texts": pandas.Series([*WORDS, *GAPS, *OTHERS, None], dtype=object),
    "integers": pandas.Series([7, 8, 9, 44, 1000, 10**17 + 1]),
    "integers with a gap": pandas.Series([7, 8, 10**17 + 1, None], dtype="Int64"),
    "floats": pandas.Series([7, 8, 9, 0.1, 1.5, 1e3, 1e17, None]),
    "narrow floats": pandas.Series([7, 0.1, 1.5, None], dtype="float32"),
    "coded floats": pandas.Series([7, 0.1, 1.5, None], dtype="category"),
    "decimals": pandas.Series([Decimal("7.00"), Decimal("1.50"), None]),
    "truths": pandas.Series([True, False, None], dtype="boolean"),
    "days": pandas.Series(DAYS, dtype="category"),
    "dates": pandas.Series([date(2027, 1, 1), date(2027, 1, 2), None]),
    "intervals": pandas.Series(pandas.cut([1, 7, 99], [0, 5, 10])),
    "bytes": pandas.Series([b"oak", b" 007", None]),
}


def frame_of(values):
    return pandas.DataFrame({"code": values.reset_index(drop=True), "size": numpy.arange(len(values)) % 2})


def ways_of(model, frame, folder):
    """Each gives a number for each row."""
    frame.to_csv(folder / "rows.csv", index=False)

    def numbers(own, X):
        return own.predict_proba(X) @ numpy.arange(len(own.classes_)) if hasattr(own, "classes_") else own.predict(X)

    def written(name):
        model.predict_to(folder / name, folder / "out")
        out = pyarrow.parquet.read_table(folder / "out").to_pandas().to_numpy()
        return out[:, 1:].astype(float) @ numpy.arange(out.shape[1] - 1) if out.shape[1] > 1 else out[:, 0]

    return {
        "pandas": lambda: numbers(model, frame),
        "Arrow": lambda: numbers(model, pyarrow.table(frame)),
        "polars": lambda: numbers(model, polars.from_pandas(frame)),
        "pipeline": lambda: numbers(model.to_sklearn(), frame),
        "CSV": lambda: written("rows.csv"),
        "Parquet": lambda: frame.to_parquet(folder / "rows.parquet") or written("rows.parquet"),
    }


def _models(folder):
    for name, values in LEARNT.items():
        which = numpy.arange(60 * len(values)) // 60
        model = RandomForestRegressor(2, bootstrap=False, random_state=0)
        yield name, model.fit(frame_of(values.take(which)), which * 10 + numpy.arange(len(which)) % 2)
    values = pandas.Series([*WORDS, *GAPS], dtype=object)
    which = numpy.arange(60 * len(values)) // 60
    table = frame_of(values.take(which)).assign(label=(2 * which + numpy.arange(len(which)) % 2) % 45)
    table.to_csv(folder / "table.csv", index=False)
    model = RandomForestClassifier(2, growth="levels", warm_start=True, random_state=0)
    yield "45-classes-from-csv", model.fit(str(folder / "table.csv"), "label")
    yield "two-batches", model.set_params(n_estimators=4).fit(table[:900], 50 - table.label[:900])


def _record(folder):
    warnings.simplefilter("ignore")
    FOLDER.mkdir()
    for name, model in _models(folder):
        model.save(FOLDER / f"{name}.muster")
        lines = []
        for asked, values in ASKED.items():
            for way, predict in ways_of(model, frame_of(values), folder).items():
                try:
                    lines.append(json.dumps([asked, way, predict().round(9).tolist()]) + "\n")
                except Exception as error:
                    print(f"{name} refuses {asked} by {way}: {error!r}")
        (FOLDER / f"{name}.jsonl").write_text("".join(lines))


if __name__ == "__main__":
    _record(Path(sys.argv[1]))
