"""A run gives an earlier driver's results only to forests, and to a driver that asks for them."""

import contextlib
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import cloudpickle
import joblib
import numpy
import pytest
from conftest import eventually

import muster
import muster.sklearn
import muster.worker
from muster.sklearn import _training

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture
def name(run):
    return uuid.uuid4().hex


@pytest.fixture
def rows(tmp_path):
    path = tmp_path / "rows.txt"
    path.write_text("bad")
    return path


@contextlib.contextmanager
def failing(name, workers=1, **settings):
    with contextlib.suppress(ConnectionAbortedError), muster.Run(name, workers, **settings) as night:
        yield night
        raise ConnectionAbortedError


def read(path, *_):
    return path.read_text()


def by_submit(night, path):
    return night.executor.submit(read, path).result()


def by_map(night, path):
    return next(night.executor.map(partial(read, path), [0]))


def by_joblib(_night, path):
    with joblib.parallel_config(backend="muster"):
        return joblib.Parallel()([joblib.delayed(read)(path)])[0]


@pytest.mark.parametrize("call", [by_submit, by_map, by_joblib])
def test_a_mended_file_is_read_again(name, rows, call, caplog):
    with failing(name) as first:
        assert call(first, rows) == "bad"
    rows.write_text("good")
    with muster.Run(name, 1) as second:
        assert call(second, rows) == "good"
    assert "reuse=True was not given" in caplog.text
    assert "has reused" not in caplog.text


def test_a_driver_that_asks_for_results_says_which_it_got(name, rows, caplog):
    with failing(name) as first:
        list(first.executor.map(read, [rows] * 3, range(3)))
        first.executor.submit(abs, -1).result()
    rows.write_text("good")
    with muster.Run(name, 1, reuse=True) as second:
        assert list(second.executor.map(read, [rows] * 4, range(4))) == ["bad", "bad", "bad", "good"]
        second.executor.submit(abs, -1).result()
    reports = [message for message in caplog.messages if "has reused" in message]
    assert reports == ["The run has reused results of earlier drivers: 3 of 'read', 1 of 'abs'"]


def test_results_that_a_driver_did_without_do_not_come_back_for_the_next(name, rows):
    with failing(name) as first:
        list(first.executor.map(read, [rows] * 2, range(2)))
    rows.write_text("good")
    with failing(name) as second:
        second.executor.submit(read, rows, 0).result()
    rows.write_text("newer")
    with muster.Run(name, 1, reuse=True) as third:
        assert list(third.executor.map(read, [rows] * 2, range(2))) == ["good", "newer"]


def test_an_earlier_drivers_call_that_ends_late_does_not_answer_the_next_driver(name, rows):
    def read_and_wait(path):
        text, client = path.read_text(), muster.worker.client()
        client.counter("begun").add()
        client.value("go").wait()
        return text

    def work(night):
        return muster.worker.handler({**night.event, "idle": 0.3})

    with ThreadPoolExecutor() as pool:
        with failing(name, workers=0) as first:
            first.executor.submit(read_and_wait, rows)
            late = pool.submit(work, first)
            eventually(first.client.counter("begun").get)
        rows.write_text("good")
        with muster.Run(name, 0) as second:
            future = second.executor.submit(read_and_wait, rows)
            second.client.value("go").set(True)
            late.result()
            work(second)
            assert future.result() == "good"


def test_whole_trees_are_reused_unasked_but_only_for_the_same_rows(name, monkeypatch, caplog):
    monkeypatch.setattr(_training, "_MOST_CELLS_FOR_THREAD", 0)
    features = numpy.random.default_rng(0).normal(size=(200, 3))
    labels = features[:, 0] > 0

    def fit(labels):
        caplog.clear()
        with failing(name) as night:
            forest = muster.sklearn.RandomForestClassifier(4, random_state=0, growth="trees", run=night)
            assert forest.fit(features, labels).score(features, labels) > 0.95
        return any("has reused" in message and "grow_whole" in message for message in caplog.messages)

    assert [fit(labels), fit(labels), fit(~labels)] == [False, True, False]


def test_reuse_is_not_taken_from_text(name):
    with pytest.raises(TypeError, match="reuse must be True or False"):
        muster.Run(name, 0, reuse="false")
