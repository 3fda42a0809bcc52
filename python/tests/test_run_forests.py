"""What a forest asks of its run."""

import uuid

import numpy
import pytest
from conftest import eventually

import muster
import muster.worker
from muster._forest.crew import Crew
from muster._run.board import usage_of
from muster.sklearn import RandomForestClassifier


@pytest.fixture
def night(run):
    with muster.Run(uuid.uuid4().hex, 1, launch=lambda event: muster.worker.handler({**event, "idle": 0.3})) as night:
        yield night


def fitted(run, rows):
    X = numpy.random.default_rng(0).random((rows, 8))
    forest = RandomForestClassifier(2, max_depth=2, growth="levels", random_state=0, run=run)
    return forest.fit(X, X.sum(axis=1) > 4).predict_proba(X[:100]).tolist()


@pytest.mark.usefixtures("each_engine")
def test_a_fit_frees_the_rows_that_it_sent(night):
    fitted(night, 50_000)
    assert list(Crew(night).map(numpy.take, numpy.ones(100_000), range(3))) == [1] * 3
    eventually(lambda: night.client.map("run/data").size() == 0)
    assert usage_of(night.client) < 200_000
