"""Forests on ordinary tables with text, against the better of scikit-learn's with a TargetEncoder and with plain codes.

Running this file measures scikit-learn again, and rewrites the yardstick.
"""

import json
import warnings
from pathlib import Path

import numpy
import pandas
import pytest
from category_tables import TABLES, accuracy, area, balanced
from sklearn import ensemble
from sklearn.model_selection import KFold, StratifiedKFold
from sklearn.preprocessing import OrdinalEncoder, TargetEncoder

import muster.sklearn

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore::UserWarning")]

#: By table: scikit-learn's mean score on the seeds, its deviation between ten seeds, and its excess out of bag.
YARDSTICK = Path(__file__).with_name("category_yardstick.json")
SEEDS = 20, 21, 22
#: A loss may be three of those deviations, within these bounds. Out of bag, the excess may be larger by the last.
LEAST_LOSS, MOST_LOSS, MOST_LEAK = 0.01, 0.03, 0.06
OPEN = {
    "values_seen_once_with_latitude": "new values are predicted from the latitudes of the hidden fold",
    "menu": "separate observations that are equal in every column pass for copies",
    "ratings": "trees with no limit learn noise from steady ranks, which an encoder's folds blur",
    "ids_oversampled_to_a_balance": "a row's copies vote on it out of bag",
    "days_with_levels_of_their_own": "rare values get no codes if the folds agree and their neighbours' means do not",
}


def measured(name, seed, way):
    """The held-out score, and how far the score out of bag lies above it."""
    make, measure, settings = TABLES[name]
    (X, y, *weights), (new, truth) = make(numpy.random.default_rng(seed))
    settings = {"n_estimators": 30, "oob_score": True, "random_state": seed, **settings}
    has_classes = measure in (area, accuracy, balanced)
    kind = "RandomForestClassifier" if has_classes else "RandomForestRegressor"
    if way in ("trees", "levels"):
        model = getattr(muster.sklearn, kind)(growth=way, **settings).fit(X, y, *weights)
    else:
        X, new = encoded(X, y, new, way, has_classes, seed)
        model = getattr(ensemble, kind)(**settings).fit(X, y, *weights)
    if has_classes:
        held_out, out_of_bag = (numpy.zeros((len(own), max(y.max(), truth.max()) + 1)) for own in (truth, y))
        held_out[:, model.classes_], out_of_bag[:, model.classes_] = (
            model.predict_proba(new),
            model.oob_decision_function_,
        )
    else:
        held_out, out_of_bag = model.predict(new), numpy.asarray(model.oob_prediction_)
    voted = out_of_bag.sum(axis=1) > 0 if has_classes else numpy.isfinite(out_of_bag)
    return (score := measure(truth, held_out)), measure(y[voted], out_of_bag[voted]) - score


def encoded(X, y, new, way, has_classes, seed):
    texts = [name for name in X if not pandas.api.types.is_numeric_dtype(X[name])]
    if way == "codes":
        encoder = OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=-1)
    else:
        folds = (StratifiedKFold if has_classes else KFold)(5, shuffle=True, random_state=seed)
        encoder = TargetEncoder(target_type="auto" if has_classes else "continuous", cv=folds)
    old = numpy.hstack([encoder.fit_transform(X[texts], y), X.drop(columns=texts)])
    return old, numpy.hstack([encoder.transform(new[texts]), new.drop(columns=texts)])


def cases():
    """Each table by one growth, in turns, since both take the same ranks."""
    for number, name in enumerate(TABLES):
        marks = [pytest.mark.xfail(strict=True, reason=OPEN[name])] if name in OPEN else []
        yield pytest.param(name, "levels" if number % 2 else "trees", marks=marks)


@pytest.mark.parametrize(("name", "way"), list(cases()))
def test_it_scores_as_scikit_learn_does_and_leaks_no_more(name, way):
    theirs, deviation, their_excess = json.loads(YARDSTICK.read_text())[name]
    score, excess = numpy.mean([measured(name, seed, way) for seed in SEEDS], axis=0)
    assert score > theirs - numpy.clip(3 * deviation, LEAST_LOSS, MOST_LOSS)
    assert excess < max(0, their_excess) + MOST_LEAK


def yardstick_of(name):
    warnings.simplefilter("ignore")
    each = (numpy.array([measured(name, SEEDS[0] + k, way) for k in range(10)]) for way in ("means", "codes"))
    better = max(each, key=lambda own: own[: len(SEEDS), 0].mean())
    # With balanced classes, scikit-learn draws every row of a rare one for every tree, and has no score out of bag.
    score, excess = numpy.nan_to_num(better[: len(SEEDS)].mean(axis=0))
    return [round(float(own), 4) for own in (score, better[:, 0].std(ddof=1), excess)]


if __name__ == "__main__":
    from joblib import Parallel, delayed

    found = Parallel(-1)(delayed(yardstick_of)(name) for name in TABLES)
    lines = (f'  "{name}": {own}' for name, own in zip(TABLES, found))
    YARDSTICK.write_text("{\n" + ",\n".join(lines) + "\n}\n")
