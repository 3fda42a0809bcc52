"""A process that has read a file trains on what the file holds now, whatever it remembers."""

import sys
import uuid
import zipfile

import fsspec
import pandas
import pytest

import muster
from muster.sklearn import RandomForestClassifier

CHAINS = [
    "{}/0.csv",
    "simplecache::{}/0.csv",
    "simplecache::{}/0.parquet",
    "filecache::{}/0.csv",
    "blockcache::{}/0.parquet",
    "cached::{}/0.csv",
    "zip://0.csv::{}/0.zip",
    "simplecache::zip://0.csv::{}/0.zip",
    "zip://0.csv::filecache::{}/0.zip",
    "filecache::zip://0.csv::blockcache::{}/0.zip",
]


class Lake(fsspec.AbstractFileSystem):
    """Like S3's, it reads as many bytes as its last listing told. Unlike it, it ignores `invalidate_cache`."""

    protocol = "lake"
    root_marker = "/"

    def ls(self, path, detail=True, **_):
        if path not in self.dircache:
            self.dircache[path] = fsspec.filesystem("file").ls(path, detail=True)
        return self.dircache[path]

    def _open(self, path, **options):
        return LakeFile(self, path, **options)


class LakeFile(fsspec.spec.AbstractBufferedFile):
    def _fetch_range(self, start, end):
        return fsspec.filesystem("file").cat_file(self.path, start, min(end, self.size))


def write(folder, labels):
    table = pandas.DataFrame({"x": range(len(labels)), "label": labels})
    table.to_csv(folder / "0.csv", index=False)
    table.to_parquet(folder / "0.parquet")
    with zipfile.ZipFile(folder / "0.zip", "w") as archive:
        archive.write(folder / "0.csv", "0.csv")


def learnt(url, rows, **settings):
    model = RandomForestClassifier(1, bootstrap=False, random_state=0, **settings).fit([url], "label")
    return model.predict(pandas.DataFrame({"x": range(rows)})).tolist()


#: The second has the first's length.
NIGHTS = [0, 0, 1, 1], [1, 1, 0, 0], [0, 1, 2] * 20


@pytest.mark.parametrize("has_lasting_cache", [False, True])
@pytest.mark.parametrize("chain", CHAINS)
def test_no_cache_of_files_or_listings_hides_a_change(tmp_path, monkeypatch, chain, has_lasting_cache):
    monkeypatch.setitem(sys.modules["fsspec.registry"]._registry, "lake", Lake)
    for cache in ("simplecache", "filecache", "blockcache") if has_lasting_cache else ():
        monkeypatch.setitem(fsspec.config.conf, cache, {"cache_storage": str(tmp_path / cache)})
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    url = chain.format(f"lake://{tmp_path}")
    for labels in NIGHTS:
        write(tmp_path, labels)
        assert learnt(url, len(labels)) == labels
    assert not list(tmp_path.glob("muster-*"))


@pytest.mark.parametrize("growth", ["trees", "levels"])
def test_a_warm_worker_trains_on_a_rewritten_file(cluster, tmp_path, growth):
    with muster.Run(uuid.uuid4().hex, workers=1, cluster=cluster.nodes) as run:
        for labels in NIGHTS:
            write(tmp_path, labels)
            assert learnt(f"simplecache::{tmp_path}/0.csv", len(labels), growth=growth, run=run) == labels
