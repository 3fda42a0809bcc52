"""Forests whose nodes draw one cut for each feature that they try, and take the best of those."""

from __future__ import annotations

from functools import partialmethod

from sklearn import ensemble

from ._estimators import RandomForestClassifier, RandomForestRegressor


class ExtraTreesClassifier(RandomForestClassifier):
    """It has a `RandomForestClassifier`'s parameters, but by default each tree takes all the rows."""

    _plain, _draws_cuts = ensemble.ExtraTreesClassifier, True
    __init__ = partialmethod(RandomForestClassifier.__init__, bootstrap=False)


class ExtraTreesRegressor(RandomForestRegressor):
    """It has a `RandomForestRegressor`'s parameters, but by default each tree takes all the rows."""

    _plain, _draws_cuts = ensemble.ExtraTreesRegressor, True
    __init__ = partialmethod(RandomForestRegressor.__init__, bootstrap=False)
