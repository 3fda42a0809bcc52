"""The check that all ranks have ended with one model."""

from __future__ import annotations

import hashlib
import re

import lightgbm

from ._rounds import DivergedError, Rounds

#: LightGBM gives a tree with no split the number of the rank's own rows. Other trees have several counts in this line.
_OWN_COUNT = re.compile(r"(?m)^leaf_count=\d+$")
#: The lengths of the trees' texts, which a model can be loaded without.
_TREE_SIZES = re.compile(r"(?m)^tree_sizes=.*\n")
_PARAMETERS = re.compile(r"(?s)\nparameters:\n.*\nend of parameters")


def agree_on(booster: lightgbm.Booster, rounds: Rounds, keeps_training: bool) -> None:
    """Gives every rank the counts of rank 0, where they have their own."""
    text = _TREE_SIZES.sub("", booster.model_to_string())
    # Its length is that of no structure which LightGBM gathers, so a rank that is still training notices it.
    digest = b"model" + hashlib.sha256(_PARAMETERS.sub("", _OWN_COUNT.sub("", text)).encode()).digest()
    if rounds.gather(digest) != digest * rounds.ranks:
        raise DivergedError(
            "the ranks have different models: all must have the same features and categories, and stop together"
        )
    own = _OWN_COUNT.findall(text)
    shared = rounds.gather(" ".join(own).encode() if rounds.rank == 0 else b"").decode().split()
    if shared != own and not keeps_training:  # A reloaded booster has lost its rows, and its `update` crashes.
        counts = iter(shared)
        booster.model_from_string(_OWN_COUNT.sub(lambda _: next(counts), text))
