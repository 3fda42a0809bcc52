"""A worker of a `muster.Run`: the program `python -m muster.worker`, or the Lambda handler `muster.worker.handler`."""

from __future__ import annotations

import math
from collections.abc import Mapping
from typing import Any, cast

from .._client import Client
from .._engine.settings import numpy_finder
from .._errors import MusterError
from .._fleet.places import Place
from .._run.board import GONE, Board, patiently, without_deadline
from .._run.clients import LentClient, RunClient
from .._run.serving import Worker, current_worker
from .._run.stranding import SECONDS_WITHOUT_CLUSTER, closed_if_stranded

__all__ = ["client", "handler", "seconds_left"]

IDLE_SECONDS = 5.0


def handler(event: Mapping[str, Any], context: Any = None) -> dict[str, int]:
    """Makes the run's calls until it is idle or short of time, and returns how many.

    Args:
        event: What the run gave to `launch`. You may add `seconds`, its time limit, and `idle`, in seconds too.
        context: Lambda's, which gives the time limit.
    """
    if not event.get("namespace"):
        raise ValueError("a worker needs its namespace's token, as `namespace` in its event or as MUSTER_NAMESPACE")
    seconds = float(event.get("seconds", math.inf))
    if hasattr(context, "get_remaining_time_in_millis"):
        seconds = min(seconds, context.get_remaining_time_in_millis() / 1000)
    settings = {"nodes": event.get("nodes", "any"), "token": event.get("token"), "tls": event.get("tls_ca") or None}
    with RunClient(event.get("cluster") or None, namespace=event["namespace"], **settings) as own:
        if event.get("known_nodes") and settings["nodes"] != "only-given":
            own._session.driver().engine.home.learned.nodes = tuple(event["known_nodes"].split(","))
        board = Board(own)
        worker = Worker(board, event, seconds)
        idle = float(event.get("idle", IDLE_SECONDS))
        with closed_if_stranded(
            board, worker.seconds_left, SECONDS_WITHOUT_CLUSTER if event.get("ticket") else math.inf
        ):
            try:
                # A local worker ends with its driver, and one that gave up would fail the run.
                patiently((without_deadline(own) if "parent" in event else own).ready)
                place = Place(board, int(event["workers"]), event["ticket"]) if event.get("ticket") else None
            except MusterError as error:
                if error.status in GONE and event.get("ticket"):  # A platform would try again after an error.
                    return {"calls": 0}
                raise
            if place is not None:
                return {"calls": 0 if place.lease is None else worker.serve(idle, place.keep)}
            if "restarts_itself" in event and "driver" not in event:
                worker.is_replaceable = True
                return {"calls": worker.serve(idle, lambda: True), "outdated": worker.has_made_way}
            return {"calls": worker.serve(idle, lambda: True)}


def client() -> Client:
    """For a function that a worker is running: a client in its run's namespace, which closing leaves open."""
    worker = current_worker()
    worker.has_lent_client = True
    attempts, own = worker.attempts, cast("RunClient", worker.board.client)
    engine = own._session.driver().engine
    if (finder := numpy_finder(attempts.vectors)) is not engine.settings.numpy:
        engine.settings = engine.settings._replace(numpy=finder)
    return own.working_for(attempts.driver, attempts.reuse, LentClient)


def seconds_left() -> float:
    """For a function that a worker is running: how long it has before the worker's or the call's limit, or inf."""
    return current_worker().seconds_left_for_call()
