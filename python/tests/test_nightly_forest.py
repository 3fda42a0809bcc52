import ast
import re
import uuid

import pandas
from conftest import ROOT, output_of, python


def test_the_guide_runs_on_s3(run, s3):
    page = (ROOT / "docs/nightly-forest.md").read_text(encoding="utf-8").replace("s3://lab", s3)
    page = re.sub(r'(Run\(f?")', rf"\g<1>{uuid.uuid4().hex}-", page)
    table, night, serving, rescoring = re.findall(r"```python\n(.*?)```", page, re.S)
    assert len(night.splitlines()) < 20
    output_of(python("-c", table))
    printed = (line.split(": ", 1) for line in output_of(python("-c", night)).splitlines())
    said = {name: ast.literal_eval(value) for name, value in printed}
    assert said["accuracy"] > 0.96
    assert said["average precision"] > 0.3  # Guessing gets 0.03, and the true risk 0.36.
    assert set(sorted(said["importances"], key=said["importances"].get)[2:]) == {"merchant", "amount"}
    scores = pandas.read_parquet(f"{s3}/scores", storage_options={})
    assert sorted(scores.id) == list(range(said["rows scored"])) == list(range(100_000))
    assert f"# {output_of(python('-c', 'import sys; sys.modules.update(muster=None); ' + serving))}" in serving
    again = scores[scores.day == "10"].drop(columns="day").reset_index(drop=True)
    assert int(output_of(python("-c", rescoring))) == len(again)
    pandas.testing.assert_frame_equal(pandas.read_parquet(f"{s3}/scores-of-day-10", storage_options={}), again)
