"""Follows the image's recipe as far as it can be followed without a container engine."""

import platform
import re
import shlex
import subprocess
import sys
import uuid

import numpy
import pyarrow
import pyarrow.parquet
import pytest
from conftest import ROOT
from platforms import Processes, worker_environment

import muster
from muster.sklearn import RandomForestClassifier, RandomForestRegressor

RECIPE = (ROOT / "python/Containerfile").read_text()
ABSENT = "sklearn", "scipy", "pandas", "polars", "joblib", "tqdm"


def variables_of_image():
    arguments = dict(re.findall(r"^ARG (\w+)=(.*)", RECIPE, re.M))
    settings = " ".join(re.findall(r"^ENV (.*)", RECIPE, re.M))
    return dict(re.findall(r"(\w+)=(\S+)", re.sub(r"\$(\w+)", lambda name: arguments[name[1]], settings)))


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the recipe's default CPU is an x86")
def test_the_images_worker_compiles_nothing_and_needs_none_of_the_drivers_other_packages(run, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(f"import sys; sys.modules.update(dict.fromkeys({ABSENT}))")
    image = worker_environment(**{**variables_of_image(), "NUMBA_CACHE_DIR": str(tmp_path / "loops")})
    image["PYTHONPATH"] += f":{tmp_path}"
    compiling = shlex.split(re.search(r'^RUN python (-c ".*compile_loops.*?")', RECIPE, re.M)[1])
    subprocess.run([sys.executable, *compiling], env=image, check=True)

    def launch(event):
        variables = {f"MUSTER_{key.upper()}": value for key, value in event.items()}
        environment = {**image, **variables, "NUMBA_DEBUG_CACHE": "1"}
        return processes.start(sys.executable, "-m", "muster.worker", env=environment, stdout=output)

    rows = numpy.random.default_rng(0).normal(size=(500, 3))
    columns = {"a": rows[:, 0], "b": numpy.where(rows[:, 1] > 1, numpy.nan, rows[:, 1]), "label": rows[:, 0] > 0}
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "table.parquet")
    fits = [
        (RandomForestClassifier, ([str(tmp_path / "table.parquet")], "label")),
        (RandomForestRegressor, (rows, rows[:, 0], abs(rows[:, 2]))),
    ]
    with (
        open(tmp_path / "output", "w") as output,
        Processes() as processes,
        muster.Run(uuid.uuid4().hex, 1, launch=launch) as night,
    ):
        for kind, table in fits:
            settings = {"n_estimators": 30, "growth": "levels", "oob_score": True, "random_state": 0}
            there, here = (kind(**settings, run=where).fit(*table) for where in (night, None))
            assert there.oob_score_ == here.oob_score_ > 0.8
            assert numpy.array_equal(there.feature_importances_, here.feature_importances_)
        table = pyarrow.table({**columns, "shop": (rows[:, 2] > 0).astype(str)})
        pyarrow.parquet.write_table(table, source := tmp_path / "shops.parquet")
        model = RandomForestClassifier(3).fit(table, columns["label"], exclude=["label"]).set_params(run=night)
        assert model.score(source, "label") == model.score(table, columns["label"])
        assert model.predict_to(source, tmp_path / "predictions", keep=["shop"]) == len(rows)
    printed = (tmp_path / "output").read_text()
    assert "data loaded" in printed
    assert "data saved" not in printed
