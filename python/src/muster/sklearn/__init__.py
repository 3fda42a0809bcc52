"""Random forests with scikit-learn's interface, which grow on a run's workers.

with muster.Run("night", workers=8) as run:
    model = muster.sklearn.RandomForestClassifier(500, max_depth=12, run=run).fit(X, y)
"""

from __future__ import annotations

import os
from typing import Any

from .._run.run import Run
from ._estimators import RandomForestClassifier, RandomForestRegressor
from ._extra_trees import ExtraTreesClassifier, ExtraTreesRegressor
from ._serving import loaded

__all__ = ["ExtraTreesClassifier", "ExtraTreesRegressor", "RandomForestClassifier", "RandomForestRegressor", "load"]


def load(url: str | os.PathLike[str], *, run: Run | None = None) -> Any:
    """The model that `save` wrote to that fsspec URL. The run's workers do its `score` and `predict_to` on files."""
    return loaded(url, run, [globals()[name] for name in __all__ if name != "load"])
