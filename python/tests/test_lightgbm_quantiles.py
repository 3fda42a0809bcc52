"""LightGBM averages the ranks' own quantiles, so ranks that differ are refused."""

import lightgbm
import numpy
import pytest
from test_lightgbm import in_threads

import muster.lightgbm

PARAMS = {"alpha": 0.9, "num_leaves": 8, "learning_rate": 0.5, "num_threads": 1, "verbosity": -1}
ROWS = 8000


def regions(cut):
    random, is_dear = numpy.random.default_rng(1), numpy.arange(ROWS) >= cut
    X = random.normal(size=(ROWS, 3))
    return X, 5 + X[:, 0] + random.normal(size=ROWS) * (1 + 2 * is_dear) + 3 * is_dear


def outcomes(client, params, datasets):
    """Each rank's booster, or its refusal."""

    def train(rank):
        try:
            arguments = client.with_deadline(100), "model", rank, len(datasets)
            return muster.lightgbm.train(*arguments, {**PARAMS, **params}, datasets[rank], 10)
        except ValueError as error:
            return str(error)

    return in_threads(len(datasets), train)


def cut_at(cut, X, y):
    return [lightgbm.Dataset(X[:cut], y[:cut]), lightgbm.Dataset(X[cut:], y[cut:])]


@pytest.mark.parametrize(
    ("params", "cut", "cause"),
    [
        ({"objective": "l1"}, 7200, "labels of rank 1"),
        ({"loss": "MAE"}, 7990, "rank 1 has 10 rows and rank 0 has 7990"),
        ({"objective": "quantile"}, 4000, "labels of rank"),
        ({"objective": "mape"}, 800, "labels of rank 0"),
    ],
)
def test_ranks_that_differ_are_all_refused_and_so_is_a_rerun(client, params, cut, cause):
    (refusal,) = {own for _ in range(2) for own in outcomes(client, params, cut_at(cut, *regions(cut)))}
    assert cause in refusal
    assert "shuffle the rows" in refusal


def test_so_are_their_files(client, tmp_path):
    X, y = regions(4000)
    for rank, own in enumerate(numpy.split(numpy.column_stack([y, X]), 2)):
        numpy.savetxt(tmp_path / str(rank), own, delimiter=",")
    (refusal,) = set(outcomes(client, {"objective": "l1"}, [lightgbm.Dataset(tmp_path / own) for own in "01"]))
    assert "labels of rank" in refusal


@pytest.mark.parametrize(("objective", "share", "cut"), [("l1", 0.5, 7200), ("quantile", 0.9, 4000)])
def test_shuffled_rows_get_their_quantile(client, objective, share, cut):
    X, y = (own[numpy.random.default_rng(0).permutation(ROWS)] for own in regions(cut))
    booster, _ = outcomes(client, {"objective": objective}, cut_at(cut, X, y))
    assert (y < booster.predict(X)).mean() == pytest.approx(share, abs=0.03)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the ranks' labels and sizes are compared")
def test_ranks_with_like_labels_and_opposite_effects_get_their_quantile_or_are_refused(client):
    random = numpy.random.default_rng(0)
    X = random.normal(size=(ROWS, 3))
    y = numpy.repeat([2, -2], ROWS // 2) * X[:, 0] + random.normal(size=ROWS)
    outcome, _ = outcomes(client, {"objective": "quantile"}, cut_at(ROWS // 2, X, y))
    assert isinstance(outcome, str) or (y < outcome.predict(X)).mean() == pytest.approx(0.9, abs=0.03)
