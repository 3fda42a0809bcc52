"""One rank's training, from its first meeting with the others to the check of its model."""

from __future__ import annotations

import atexit
import math
import struct
import threading
from collections.abc import Mapping
from concurrent.futures import Future, InvalidStateError
from contextlib import suppress
from typing import Any

import lightgbm

from .._client import Client
from . import _bins, _model, _quantiles, _rows, _settings
from ._network import Network, require_known_layout
from ._rounds import DivergedError, Rounds

__all__ = ["DivergedError", "train"]

#: A checksum of a rank's rows, and its number of threads.
_FIRST_RUN = struct.Struct("<II")

_UNWINDING_SECONDS = 10


def train(
    client: Client,
    name: str,
    rank: int,
    ranks: int,
    params: Mapping[str, Any],
    train_set: lightgbm.Dataset,
    num_boost_round: int = 100,
    **options: Any,
) -> lightgbm.Booster:
    """Trains one model on the rows of all the ranks, and returns it to each. Otherwise it is `lightgbm.train`.

    A rank that is killed is simply run again, with the same rows and parameters, while the others wait.

    Args:
        client: A client without a name, in the run's own namespace.
        name: The name of this training, which all its ranks share.
        rank: This process's number, from 0 to `ranks` - 1.
        train_set: This rank's rows. It must not have been constructed, since the ranks agree on its bins.
        options: Passed on to `lightgbm.train`. Callbacks run on another thread, and run again in a rerun.

    Raises:
        DivergedError: The ranks disagree, or this run does not repeat an earlier one of this name and rank.
    """
    require_known_layout()
    _check_arguments(client, rank, ranks, train_set)
    params = _settings.for_ranks(params, ranks)
    rounds = Rounds(client, name, rank, ranks)
    terms = {**(train_set.params or {}), **params, "num_boost_round": num_boost_round}
    terms["LightGBM's version"] = lightgbm.__version__
    terms["the number of features"] = getattr(train_set.data, "shape", (None,))[-1]
    terms["the origin of the bins"] = _bins.origin_of(train_set)
    if train_set.categorical_feature != "auto":  # LightGBM moves it into the parameters only as it makes the bins.
        terms["the Dataset's categorical_feature"] = sorted(set(train_set.categorical_feature or ()), key=str)
    _agree(rounds, _settings.shared_part(terms))
    params = _as_in_first_run(rounds, params, train_set)
    with _bins.shared(rounds, params, train_set):
        booster = _train_on_own_thread(rounds, params, train_set, num_boost_round, options)
    _model.agree_on(booster, rounds, bool(options.get("keep_training_booster")))
    rounds.checkpoint()
    return booster


def _check_arguments(client: Client, rank: int, ranks: int, train_set: lightgbm.Dataset) -> None:
    if not isinstance(client, Client):
        raise TypeError(f"training needs a muster.Client, not a {type(client).__name__}")
    if client._session.driver().engine.settings.client_name is not None:
        raise ValueError("training needs a client without a name: a named one would keep every histogram")
    if not 0 <= rank < ranks:
        raise ValueError(f"rank must be from 0 to ranks - 1, which is {ranks - 1}, not {rank}")
    if not isinstance(train_set, lightgbm.Dataset):
        raise TypeError(f"train_set must be a lightgbm.Dataset, not a {type(train_set).__name__}")
    if _bins.is_constructed(train_set):
        raise ValueError("train_set has been constructed, with bins that the other ranks do not share: make a new one")


def _agree(rounds: Rounds, terms: bytes) -> None:
    for rank, theirs in enumerate(rounds.gather(terms).splitlines()):
        difference = _settings.first_difference(terms, theirs)
        if difference is not None:
            raise DivergedError(f"{difference} for rank {rank}, as it first ran under this name")


def _as_in_first_run(rounds: Rounds, params: dict[str, Any], train_set: lightgbm.Dataset) -> dict[str, Any]:
    """Refuses other rows than this rank first ran with, and returns the parameters with that run's threads."""
    checksum = _rows.checksum(train_set)
    first_runs = rounds.gather(_FIRST_RUN.pack(checksum, _settings.threads(params)))
    first_checksum, threads = _FIRST_RUN.unpack_from(first_runs, rounds.rank * _FIRST_RUN.size)
    if checksum != first_checksum:
        raise rounds.not_repeated()
    return _settings.with_threads(params, threads)


def _train_on_own_thread(
    rounds: Rounds, params: dict[str, Any], train_set: lightgbm.Dataset, iterations: int, options: dict[str, Any]
) -> lightgbm.Booster:
    """On the main thread, a signal's exception could land in a call from C++, be ignored, and skip a collective."""
    outcome: Future[lightgbm.Booster] = Future()

    def fail(error: BaseException) -> None:
        with suppress(InvalidStateError):  # The first error is the cause.
            outcome.set_exception(error)

    network = Network(rounds, int(params.get("max_cat_threshold", 32)), fail)

    def before_iteration(state: Any) -> None:
        network.before_iteration()
        if state.iteration == state.begin_iteration:  # Only now are a file's labels known.
            _quantiles.require_like_ranks(rounds, params, train_set)

    def after_iteration(_: object) -> None:
        network.require_sound()  # After a failure the last tree is made up, and no callback may see it.

    before_iteration.__dict__.update(before_iteration=True, order=-math.inf)
    after_iteration.__dict__.update(order=-math.inf)
    options["callbacks"] = [before_iteration, after_iteration, *(options.get("callbacks") or ())]

    def run() -> None:
        try:
            with network.installed(_settings.verbosity(params)):
                booster = lightgbm.train(params, train_set, iterations, **options)
            outcome.set_result(booster)
        except BaseException as error:
            fail(error)

    thread = threading.Thread(target=run, name="muster-lightgbm", daemon=True)
    thread.start()
    try:
        return outcome.result()
    except BaseException:
        # A thread that Python ends while it is inside C++ aborts the process.
        atexit.register(thread.join, _UNWINDING_SECONDS)
        raise
    finally:
        network.failed = True
