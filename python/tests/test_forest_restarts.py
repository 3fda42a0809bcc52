"""A driver that follows a failed fit is not held up by what that has left."""

import threading
import uuid
from concurrent.futures import BrokenExecutor

import numpy
import pytest
from conftest import eventually
from drawn_forests import counted, nodes_of, on_threads

import muster
import muster.worker
from muster._forest import job, shelf, shifts, table
from muster._run import storage
from muster.sklearn import RandomForestRegressor, _training

X = numpy.random.default_rng(0).random((60_000, 20))


def fitted(run=None, trees=2):
    return nodes_of(RandomForestRegressor(trees, max_depth=3, growth="levels", random_state=0, run=run).fit(X, X[:, 0]))


def fail_after_the_trees(monkeypatch, name, **settings):
    with monkeypatch.context() as failing, pytest.raises(IsADirectoryError), on_threads(1, name, **settings) as night:  # noqa: PT012
        failing.setattr(_training._trees.LazyTrees, "of", lambda *_: open("/"))  # noqa: SIM115
        fitted(night)


@pytest.mark.parametrize("earlier", [None, "earlier"])
def test_it_uses_the_storage_that_it_is_given(run, tmp_path, monkeypatch, earlier):
    fail_after_the_trees(monkeypatch, name := uuid.uuid4().hex, storage=earlier and tmp_path / earlier)
    written = counted(monkeypatch, shelf.StorageShelf, "write", lambda own, _: own.folder.split("/")[-2])
    with on_threads(1, name, storage=tmp_path / "later") as night:
        assert fitted(night) == fitted()
    assert (list(written), list(tmp_path.glob("*/*"))) == (["later"], [])


def test_it_needs_no_room_for_the_bins_that_are_there(run, monkeypatch):
    fail_after_the_trees(monkeypatch, name := uuid.uuid4().hex)
    monkeypatch.setattr(job, "_room_of", lambda _: 500_000)
    with on_threads(1, name) as night:
        assert fitted(night) == fitted()
        with pytest.raises(muster.DidNotHappenError, match="give the run storage="):
            fitted(night, trees=3)


def test_a_worker_leaves_the_forest_of_a_driver_that_has_been_succeeded(run, monkeypatch):
    name, is_succeeded = uuid.uuid4().hex, threading.Event()
    grown = counted(monkeypatch, table.Table, "grow", lambda *_: grown.update(["begun"]) or not is_succeeded.wait(60))
    monkeypatch.setattr(shifts, "_LOOK_AT_DRIVER_SECONDS", 0)
    monkeypatch.setattr(job.Job, "__exit__", lambda own, *_: job._under_way.discard(own._claim))  # As if killed.

    def fit_until_succeeded():
        with pytest.raises((BrokenExecutor, muster.MusterError)):
            fitted(first, trees=20)

    with muster.Run(name, 1, launch=False) as first:
        threads = [
            threading.Thread(target=fit_until_succeeded),
            threading.Thread(target=muster.worker.handler, args=[{**first.event, "idle": 600}]),
        ]
        for thread in threads:
            thread.start()
        eventually(lambda: grown)
        with muster.Run(name, 1, launch=False) as second:
            is_succeeded.set()
            assert second.executor.submit(lambda: 1).result() == 1
            assert grown["begun"] == 1
            second.cancel()
        for thread in threads:
            thread.join()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody sweeps a folder again once it has been cleared")
def test_a_write_that_arrives_after_its_run_has_ended_goes_with_the_next(run, tmp_path, monkeypatch):
    folders = counted(monkeypatch, shelf.StorageShelf, "write", lambda own, _: own.folder)
    with on_threads(1, name := uuid.uuid4().hex, storage=tmp_path) as night:
        fitted(night)
    storage.write(*folders, "late", b"rows")
    on_threads(1, name, storage=tmp_path).close()
    assert not list(tmp_path.glob("*/*"))
