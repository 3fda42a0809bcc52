"""Objectives whose leaves are quantiles. LightGBM averages the ranks' own, which is right only if they are alike."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import lightgbm
import numpy
from numpy.typing import NDArray

from . import _settings
from ._rounds import Rounds

_OBJECTIVES = "regression_l1", "l1", "mae", "mean_absolute_error", "quantile", "mape", "mean_absolute_percentage_error"
#: At these quantiles of the labels, the ranks' shares of lower labels are compared.
_COMPARED = numpy.linspace(0.05, 0.95, 19)
#: By which a rank's share may differ from that of all the rows, and by how many deviations of chance besides.
_NEGLIGIBLE, _DEVIATIONS = 0.03, 4
#: Each rank has the same say, so a small one adds its noise to every leaf.
_MOST_RATIO_OF_ROWS = 20


def require_like_ranks(rounds: Rounds, params: Mapping[str, Any], constructed: lightgbm.Dataset) -> None:
    """All ranks come to the same verdict."""
    objective = str(_settings.value_of(params, "objective", "")).lower()
    if rounds.ranks == 1 or objective not in _OBJECTIVES:
        return
    labels = numpy.sort(numpy.asarray(constructed.get_label()))
    points = numpy.median(_of_all_ranks(rounds, labels[(_COMPARED * len(labels)).astype(int)]), axis=0)
    counts = _of_all_ranks(rounds, numpy.append(labels.searchsorted(points, "right"), len(labels)))
    below, rows = counts[:, :-1], counts[:, -1]
    differences = abs(below / rows[:, None] - below.sum(axis=0) / rows.sum()).max(axis=1)
    excesses = differences - _NEGLIGIBLE - _DEVIATIONS * 0.5 / numpy.sqrt(rows)
    if rows.max() > _MOST_RATIO_OF_ROWS * rows.min():
        cause = f"rank {rows.argmin()} has {rows.min():.0f} rows and rank {rows.argmax()} has {rows.max():.0f}"
    elif excesses.max() > 0:
        cause = f"the labels of rank {excesses.argmax()} are distributed otherwise than the others"
    else:
        return
    raise ValueError(
        f"with the objective {objective!r}, LightGBM averages the ranks' own quantiles, but {cause}:"
        " shuffle the rows evenly over the ranks, and train under another name"
    )


def _of_all_ranks(rounds: Rounds, own: NDArray[Any]) -> NDArray[Any]:
    return numpy.frombuffer(rounds.gather(own.astype("<f8").tobytes()), "<f8").reshape(rounds.ranks, -1)
