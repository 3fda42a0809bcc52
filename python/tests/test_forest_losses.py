"""Each of a forest's working files is lost or damaged in turn. The model is the same, and no finished tree goes."""

import contextlib
import itertools
import os
import shutil
import threading
import uuid
from pathlib import Path

import pytest
from drawn_forests import counted, nodes_of, on_threads
from fitted_models import FEATURES, regressor, sales

from muster._forest import harvest, losses, shelf, table
from muster._storage import LostError, Place, retries
from muster._storage.systems import System
from muster.sklearn import RandomForestRegressor, _training, _trees, load

TABLE = sales(3000)


def flip(path, start=0, end=None):
    data = bytearray(Path(path).read_bytes())
    data[(start + min(end or len(data), len(data))) // 2] ^= 1
    Path(path).write_bytes(data)


def remove(path, **_):
    os.remove(path)


@contextlib.contextmanager
def spoiling(monkeypatch, harm, is_meant):
    """Harms a file just before its first reading. Gives a list of those harmed."""
    seen, harmed, lock = set(), [], threading.Lock()

    def ask(system, method, path, *arguments, ask=System.ask, **options):
        with lock, contextlib.suppress(FileNotFoundError):
            if method == "cat_file" and "/muster-" in path and path not in seen and not path.endswith("marker"):
                seen.add(path)
                if is_meant(len(seen) - 1):
                    harm(path, **{name: options[name] for name in ("start", "end") if name in options})
                    harmed.append(path)
        return ask(system, method, path, *arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(System, "ask", ask)
        yield harmed


def spoil_each(monkeypatch, job):
    expected = job()
    for number in itertools.count():
        with spoiling(monkeypatch, [flip, remove][number % 2], number.__eq__) as harmed:
            assert job() == expected, harmed
        if not harmed:
            return number


def fitted(night, growth="levels", trees=2, **settings):
    forest = RandomForestRegressor(trees, growth=growth, random_state=0, run=night, **settings)
    return forest.fit(TABLE, TABLE.amount, features=FEATURES)


@pytest.mark.filterwarnings("ignore:every tree drew")
def test_any_file_of_a_fit_by_levels_may_be_lost(run, tmp_path, monkeypatch, each_engine):
    def job():
        forest = fitted(night, trees=1, oob_score=True, max_depth=5)
        return nodes_of(forest), forest.oob_prediction_.tobytes()

    monkeypatch.setattr(shelf, "_LARGE_BYTES", 1000)
    with on_threads(2, storage=tmp_path) as night:
        assert spoil_each(monkeypatch, job) >= 6
    assert not list(tmp_path.glob("*/*"))


def test_any_file_of_a_fit_of_whole_trees_may_be_lost(run, tmp_path, monkeypatch):
    monkeypatch.setattr("muster._run.run.LARGE_BYTES", 0)
    monkeypatch.setattr(_training, "_CELLS_PER_CALL", 1)
    monkeypatch.setattr("muster._run.cache.Cache.read", lambda _, read, *part: read(*part))
    grown = counted(monkeypatch, _trees, "grow_whole")
    with on_threads(storage=tmp_path) as night:
        assert (files := spoil_each(monkeypatch, lambda: nodes_of(fitted(night, "trees", 3)))) >= 4
    assert grown[None] <= 3 * (files + 2) + files, "each loss costs one tree at most"


def test_any_file_of_a_scoring_may_be_lost(run, tmp_path, monkeypatch):
    monkeypatch.setattr(shelf, "_LARGE_BYTES", 0)
    TABLE.to_parquet(source := tmp_path / "sales")
    regressor().save(tmp_path / "model")
    with on_threads(storage=tmp_path / "scratch") as night:
        model = load(tmp_path / "model", run=night)
        assert spoil_each(monkeypatch, lambda: model.score(source, "amount")) >= 4


@pytest.mark.filterwarnings("ignore:every tree drew")
@pytest.mark.parametrize("trees_lost", [0, 2])
@pytest.mark.parametrize("has_new_driver", [False, True])
def test_only_the_lost_trees_grow_again(run, tmp_path, monkeypatch, each_engine, trees_lost, has_new_driver):
    expected, name = fitted(None, trees=5, oob_score=True).oob_prediction_.tobytes(), uuid.uuid4().hex
    made, score = set(), _training.score_in_parts

    def note(own, value, apart=False, put=shelf.SharedShelf.put):
        if isinstance(value, table.Tree):
            made.add((value.seed, own.__class__, parcel := put(own, value, True)))
            return parcel
        return put(own, value, apart)

    def lose_all_but_trees(staff, key, forest, *rest):
        monkeypatch.setattr(_training, "score_in_parts", score)
        kept = {parcel.partition(":")[0] for parcel in forest.trees[trees_lost:]}
        for path in tmp_path.glob("*/*"):
            if path.name not in kept:
                path.unlink(missing_ok=True)
        made.clear()
        if has_new_driver:
            raise ConnectionError
        return score(staff, key, forest, *rest)

    monkeypatch.setattr(shelf.SharedShelf, "put", note)
    monkeypatch.setattr(_training, "score_in_parts", lose_all_but_trees)
    if has_new_driver:
        with pytest.raises(ConnectionError), on_threads(1, name, storage=tmp_path) as night:
            fitted(night, trees=5, oob_score=True)
    with on_threads(1, name, storage=tmp_path) as night:
        assert fitted(night, trees=5, oob_score=True).oob_prediction_.tobytes() == expected
    assert len({seed for seed, *_ in made}) == trees_lost


def test_a_file_that_alone_cannot_be_read_counts_as_lost(run, tmp_path, monkeypatch):
    def refuse(system, method, path, *arguments, ask=System.ask, **options):
        if method == "cat_file" and unreadable.setdefault(None, path) == path:
            raise ConnectionResetError("its key is gone")
        return ask(system, method, path, *arguments, **options)

    unreadable, expected = {}, nodes_of(fitted(None))
    monkeypatch.setattr(retries, "SECONDS_OF_TRYING", 0)
    monkeypatch.setattr(System, "ask", refuse)
    with on_threads(storage=tmp_path) as night:
        assert nodes_of(fitted(night)) == expected
    assert unreadable


@pytest.mark.parametrize("growth", ["levels", "trees"])
def test_a_storage_that_keeps_nothing_fails_the_fit(run, tmp_path, monkeypatch, caplog, growth):
    monkeypatch.setattr(Place, "write", lambda place, _, write=Place.write: write(place, b""))
    with on_threads(storage=tmp_path) as night, pytest.raises(LostError):
        fitted(night, growth)
    assert 0 < caplog.text.count("Making again") < losses.MOST_LOSSES**2


def test_a_large_model_lies_apart_from_the_working_files_and_is_checked(run, tmp_path, monkeypatch):
    monkeypatch.setattr(harvest, "_MOST_FETCHED_BYTES", -1)
    with on_threads(storage=tmp_path) as night:
        first, second = fitted(night), fitted(night)
    for working_files in tmp_path.glob("muster-*"):  # As the advised lifecycle rule would.
        shutil.rmtree(working_files)
    assert nodes_of(first) == nodes_of(fitted(None))
    for path in tmp_path.glob("model-of-muster-*/*"):
        flip(path)
    with pytest.raises(LostError, match="damaged"):
        nodes_of(second)


@pytest.mark.filterwarnings("ignore:every tree drew")
@pytest.mark.parametrize("is_copy", [False, True])
def test_a_large_model_keeps_no_file_that_was_damaged_during_its_fit(run, tmp_path, monkeypatch, is_copy):
    def job():
        forest = fitted(night, oob_score=True, max_depth=5)
        return nodes_of(forest), forest.oob_prediction_.tobytes()

    def copy_to(place, other, copy_to=Place.copy_to):
        copy_to(place, other)
        if next(copies) == number:
            for spoilt in [other] if is_copy else [place, other]:
                flip(spoilt.path)

    monkeypatch.setattr(harvest, "_MOST_FETCHED_BYTES", -1)
    monkeypatch.setattr(shelf, "_LARGE_BYTES", 0)
    monkeypatch.setattr(shelf, "_CHECKED_BYTES_AT_ONCE", 500)
    monkeypatch.setattr(Place, "copy_to", copy_to)
    with on_threads(storage=tmp_path) as night:
        copies, number = itertools.count(), None
        expected, count = job(), next(copies)
        assert count >= 2
        for number in range(count):
            copies = itertools.count()
            assert job() == expected, number
