"""What a run takes from its surroundings."""

import os
import sys
import uuid

import fsspec
import joblib
import numpy
import pytest
from fsspec.implementations.memory import MemoryFileSystem

import muster
import muster.worker
from muster._fleet import cores
from muster._forest.crew import Crew
from muster._objects import Map
from muster._run import storage


class Buckets(MemoryFileSystem):
    """As s3fs does for a role with rights to one prefix, it refuses to make folders."""

    protocol = "buckets"

    @classmethod
    def _strip_protocol(cls, path):
        return super()._strip_protocol(path.removeprefix("buckets://"))

    def split_path(self, path):
        return path.partition("/")[::2]

    def makedirs(self, path, exist_ok=False):
        raise PermissionError("CreateBucket")


def in_thread(event):
    muster.worker.handler({**event, "idle": 0.3})


def added_on(night):
    return night.executor.submit(numpy.add, night.share(numpy.ones(400_000)), 1).result().sum()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells a process's cores")
@pytest.mark.parametrize(
    ("files", "workers"),
    [
        ({}, 3),
        ({"cpu.max": "max 100000"}, 3),
        ({"cpu.max": "150000 100000"}, 2),
        ({"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"}, 3),
        ({"cpu/cpu.cfs_quota_us": "50000", "cpu/cpu.cfs_period_us": "100000"}, 1),
    ],
)
@pytest.mark.usefixtures("run")
def test_there_is_a_worker_for_each_core_that_the_driver_may_use(files, workers, tmp_path, monkeypatch):
    (tmp_path / "cpu").mkdir()
    for name, text in files.items():
        (tmp_path / name).write_text(text + "\n")
    monkeypatch.setattr(cores, "_CGROUP", tmp_path)
    monkeypatch.setattr(os, "cpu_count", lambda: 64)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {4, 5, 6})
    with muster.Run(uuid.uuid4().hex, launch=in_thread) as night:
        assert night.workers == workers


@pytest.mark.parametrize("url", ["buckets://lab/scratch", "dir://scratch::buckets://lab"])
@pytest.mark.usefixtures("run")
def test_no_bucket_is_made(url):
    fsspec.register_implementation("buckets", Buckets, clobber=True)
    with muster.Run(uuid.uuid4().hex, 1, launch=in_thread, storage=url) as night:
        assert added_on(night) == 800_000
        assert len(Buckets().find("lab/scratch")) == 2


@pytest.mark.parametrize("given", [None, "given"])
@pytest.mark.usefixtures("run")
def test_the_environment_gives_the_storage_unless_the_program_does(given, tmp_path, monkeypatch):
    monkeypatch.setenv("MUSTER_STORAGE", str(tmp_path / "default"))
    with muster.Run(uuid.uuid4().hex, 1, launch=in_thread, storage=given and tmp_path / given) as night:
        assert added_on(night) == 800_000
        assert [folder.name for folder in tmp_path.iterdir()] == [given or "default"]


@pytest.mark.parametrize("size", [0, -1, "2G", True, float("nan")])
def test_a_workers_memory_is_a_positive_number(size):
    with pytest.raises(ValueError, match="worker_memory"):
        muster.Run("never opened", 0, worker_memory=size)


@pytest.mark.usefixtures("run")
@pytest.mark.parametrize("ending", [muster.Run.close, muster.Run.cancel])
def test_a_jobs_leftovers_go_when_its_run_ends(tmp_path, ending):
    night = muster.Run(uuid.uuid4().hex, 0)
    folder = f"{storage.folder_in(str(tmp_path), night.client)}-job"
    storage.write(folder, "part", memoryview(b"rows"))
    assert (storage.place_of(folder) / "part").read_range(1, 3) == b"ow"
    night.client.map("totals").set("root", 1)
    night._board.leftovers.set("job", [night._driver, folder, ["totals"]])
    ending(night)
    assert not list(tmp_path.iterdir())
    if ending is muster.Run.close:
        with muster.Client(namespace=night.namespace) as client:
            assert client.map("totals").size() == client.map("run/leftovers").size() == 0


@pytest.mark.usefixtures("run")
def test_a_run_plans_for_the_workers_that_its_user_starts_and_starts_none():
    with muster.Run(uuid.uuid4().hex, 300, launch=False) as night:
        with joblib.parallel_config(backend="muster"):
            assert joblib.effective_n_jobs(-1) == Crew(night).expected_size == 300
        made_by = night.executor.submit(os.getpid)
        assert muster.worker.handler({**night.event, "idle": 0.3}) == {"calls": 1}
        assert made_by.result() == os.getpid()
        assert not night._fleet.processes


@pytest.mark.usefixtures("run")
def test_workers_that_have_the_same_modules_store_their_list_once(monkeypatch):
    written, real_set = [], Map.set
    monkeypatch.setattr(Map, "set", lambda handle, key, value: written.append(key) or real_set(handle, key, value))
    with muster.Run(uuid.uuid4().hex, launch=False) as night:
        for _ in range(3):
            night.executor.submit(int)
            assert muster.worker.handler({**night.event, "idle": 0.3}) == {"calls": 1}
    assert len(written) == len(set(written)) > 0
