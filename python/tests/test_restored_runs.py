"""A restored copy of a run changes none of the original's files, whatever is done with it."""

import tempfile
import threading
import uuid

import numpy
import pytest
from conftest import command, eventually, running_cluster
from drawn_forests import nodes_of, on_threads

import muster
import muster.worker
from muster._forest import job
from muster.sklearn import RandomForestRegressor, _training

X = numpy.random.default_rng(0).random((3000, 4))


@pytest.fixture(scope="module")
def other(tmp_path_factory):
    """A backup takes all of a cluster, so this one has little else."""
    yield from running_cluster(tmp_path_factory.mktemp("restored"))


def fitted(run=None):
    return nodes_of(RandomForestRegressor(3, growth="levels", random_state=0, run=run).fit(X, X[:, 0]))


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def close(name, storage):
    with on_threads(1, name, storage=storage, reuse=True) as copy:
        assert copy.executor.submit(bytes, 1 << 20).result() == bytes(1 << 20)


def cancel(name, storage):
    on_threads(1, name, storage=storage).cancel()


def fit(name, storage):
    with on_threads(1, name, storage=storage) as copy:
        assert fitted(copy) == fitted()


def serve(name, _storage):
    """With no driver, so the worker finds the original's calls."""
    with muster.Client() as client:
        assert muster.worker.handler({"namespace": client.namespaces.find(name).token, "idle": 1})["calls"]


@pytest.mark.parametrize("has_storage", [True, False], ids=["in storage", "in a temporary folder"])
def test_a_copy_changes_no_file_of_the_original(other, tmp_path, monkeypatch, has_storage):
    nodes, name, files = ",".join(other.nodes), uuid.uuid4().hex, tmp_path / "files"
    files.mkdir()
    storage = files if has_storage else None
    monkeypatch.setenv("MUSTER_CLUSTER", nodes)
    monkeypatch.setattr(tempfile, "tempdir", str(files))
    monkeypatch.setattr(job.Crew, "local_cores", int(not has_storage))
    monkeypatch.setattr(_training, "_MOST_CELLS_FOR_THREAD", 0)
    may_work = threading.Lock()

    def launch(event):
        with may_work:
            muster.worker.handler({**event, "idle": 0.3})

    with muster.Run(name, 1, launch=launch, storage=storage) as night:
        shared = night.share(numpy.ones(100_000))
        night.executor.submit(bytes, 1 << 20).result()
        with monkeypatch.context() as failing:
            failing.setattr(_training._trees.LazyTrees, "of", lambda *_: tmp_path.read_bytes())
            with pytest.raises(IsADirectoryError):
                fitted(night)
        with may_work:
            night.executor.submit(bytes, 1 << 20)
            eventually(lambda: night.executor._dispatch.sent)
            command("backup", tmp_path / "backup", "--cluster", nodes)
            assert len(before := contents(files)) >= 4
            for use in serve, close, cancel, fit:
                copy = f"{name}-{use.__name__}"
                command("restore", tmp_path / "backup", "--namespace", name, "--as", copy, "--cluster", nodes)
                use(copy, storage)
                assert contents(files) == before, use.__name__
        assert night.executor.submit(numpy.sum, shared).result() == 100_000
    assert not contents(files)
