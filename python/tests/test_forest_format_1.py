import json
import pickle

import pytest
from format_1 import ASKED, FOLDER, LEARNT, frame_of, ways_of

from muster.sklearn import load


@pytest.mark.filterwarnings("ignore:the model has")
@pytest.mark.parametrize("name", [*LEARNT, "45-classes-from-csv", "two-batches"])
def test_a_model_of_format_1_predicts_as_it_did_in_its_release(name, tmp_path):
    """Also once it has been saved again, and pickled."""
    load(FOLDER / f"{name}.muster").save(tmp_path / "again")
    models = load(FOLDER / f"{name}.muster"), pickle.loads(pickle.dumps(load(tmp_path / "again")))
    lines = (FOLDER / f"{name}.jsonl").read_text().splitlines()
    assert len(lines) > 60
    for asked, way, expected in map(json.loads, lines):
        for model in models:
            predicted = ways_of(model, frame_of(ASKED[asked]), tmp_path)[way]()
            assert predicted.tolist() == pytest.approx(expected, abs=1e-8), (asked, way)
