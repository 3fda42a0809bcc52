"""Random forests with scikit-learn's interface, which grow on a run's workers.

with muster.Run("night", workers=8) as run:
    model = muster.sklearn.RandomForestClassifier(500, max_depth=12, run=run).fit(X, y)
"""

from ._estimators import RandomForestClassifier, RandomForestRegressor
from ._extra_trees import ExtraTreesClassifier, ExtraTreesRegressor

__all__ = ["ExtraTreesClassifier", "ExtraTreesRegressor", "RandomForestClassifier", "RandomForestRegressor"]
