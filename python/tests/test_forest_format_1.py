import json
import pickle

import pandas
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


def test_a_warm_start_leaves_the_earlier_trees_their_lookup(tmp_path):
    model, asked = load(FOLDER / "words.muster"), frame_of(ASKED["texts"])
    leaves, table = model.apply(asked), pandas.concat([asked] * 40)
    model.set_params(warm_start=True, n_estimators=4).fit(table, table.index).save(tmp_path / "model")
    for own in model, load(tmp_path / "model"):
        assert own.apply(asked)[:, :2].tolist() == leaves.tolist()
        assert own.to_sklearn().predict(asked).tolist() == own.predict(asked).tolist()


def test_a_category_in_a_pickle_of_that_release_keeps_its_lookup():
    pickled = b"\x80\x02cmuster._categories.ranks\nRanks\n}X\x04\x00\x00\x00NoneK\x01sK\x00\x86\x81."
    ranks = pickle.loads(pickled)
    assert (ranks.by_value, ranks.of_others, ranks.lookup) == ({"None": 1}, 0, 1)
