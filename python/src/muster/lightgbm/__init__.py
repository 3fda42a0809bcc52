"""LightGBM's data-parallel training with Muster as its communicator, so that a rank may be killed and run again.

with muster.Client(namespace=run) as client:
    booster = muster.lightgbm.train(client, "model", rank, ranks, params, lightgbm.Dataset(my_rows, my_labels))
"""

from ._train import DivergedError, train

__all__ = ["DivergedError", "train"]
