"""The package on Python 3.9, which `check` fetches unless OLD_PYTHON names one."""

import os
import subprocess
from pathlib import Path

import pytest

import muster

PACKAGE = Path(muster.__file__).parent

pytestmark = pytest.mark.skipif(
    "CI" not in os.environ and not os.environ.get("OLD_PYTHON"), reason="needs a Python 3.9, named by OLD_PYTHON"
)


def run_on_it(program, *arguments):
    program = f"import sys\nassert sys.version_info[:2] == (3, 9), sys.version\n{program}"
    environment = {**os.environ, "PYTHONPATH": str(PACKAGE.parent)}
    subprocess.run([os.environ["OLD_PYTHON"], "-B", "-c", program, *arguments], env=environment, check=True)


def test_every_module_compiles():
    program = """
for name in sys.argv[1:]:
    compile(open(name, "rb").read(), name, "exec")
assert len(sys.argv) > 100
"""
    run_on_it(program, *PACKAGE.rglob("*.py"))


@pytest.mark.slow
def test_frames_and_files_give_one_forest_which_is_saved_and_predicts(tmp_path):
    program = """
import os, pickle, numpy, pandas, muster.sklearn
os.chdir(sys.argv[1])
rows = numpy.arange(600)
X = pandas.DataFrame({"tree": numpy.array(["oak", "elm", "007", None])[rows % 4], "height": rows % 7 / 2})
table = X.assign(label=(rows % 4 == 1) | (rows % 7 == 0))
table.to_csv("table.csv", index=False)
table.to_parquet("table.parquet")
for growth in "trees", "levels":
    model = muster.sklearn.RandomForestClassifier(3, growth=growth, random_state=0)
    expected = model.fit(X, table.label).predict_proba(X)
    for source in "table.csv", "table.parquet":
        model.fit(source, "label").save("model")
        loaded = muster.sklearn.load("model")
        assert loaded.score(source, "label") == 1
        assert loaded.predict_to(source, "scores", keep=["tree"]) == 600
        assert (pandas.read_parquet("scores").iloc[:, 2:].to_numpy() == expected).all()
        assert (pickle.loads(pickle.dumps(loaded.to_sklearn())).predict_proba(X) == expected).all()
"""
    run_on_it(program, tmp_path)


def test_a_category_of_times_keeps_its_zone():
    program = """
import pandas, muster.sklearn
times = pandas.date_range("2027-01-04", periods=3, freq="8h", tz="Europe/Berlin")
X, y = pandas.DataFrame({"slot": pandas.Categorical.from_codes([0, 1, 2, -1] * 40, times)}), [0, 3, 1, 2] * 40
model = muster.sklearn.RandomForestRegressor(1, bootstrap=False).fit(X, y)
for predicting in model, model.to_sklearn():
    assert predicting.predict(X).tolist() == predicting.predict(X.astype(times.dtype)).tolist() == y
"""
    run_on_it(program)
