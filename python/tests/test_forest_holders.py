"""Who does the tasks of a stage over bundles, who merges their results, and what happens when either is late."""

import threading
from collections import defaultdict
from contextlib import suppress

import pytest
from drawn_forests import counted, on_threads

from muster._forest import holders, shifts
from muster._forest.job import Job
from muster._forest.staff import Stage


class Steps:
    """Notes what each worker does. The first that comes to the step `stalled` stays there until `freed` is set."""

    def __init__(self):
        self.by_worker, self.stalled, self.freed = defaultdict(list), [], threading.Event()

    def take(self, *step):
        self.by_worker[threading.get_ident()].append(step)
        if step in self.stalled:
            self.stalled.remove(step)
            assert self.freed.wait(60)

    def takers(self, *step):
        return [worker for worker, own in self.by_worker.items() for each in own if each == step]


steps = Steps()


@pytest.fixture(autouse=True)
def new_steps():
    steps.__init__()


def listed(_desk, stage, bundle):
    steps.take(stage, bundle)
    return [bundle]


def joined(results):
    whole = [bundle for own in results for bundle in own]
    steps.take("merge", whole[0], whole[-1])
    return whole


def load_loops():
    steps.take("load")


def stage(name, bundles):
    return Stage.over_bundles(name, listed, name, range(bundles), 3, then=load_loops if name == "survey" else None)


def read_and_merge(run, bundles):
    with Job(run, "holders") as job:
        try:
            assert len(list(job.results(stage("census", bundles)))) == bundles
            assert job.merged(stage("survey", bundles), joined) == list(range(bundles))
        finally:
            steps.freed.set()


@pytest.mark.parametrize("bundles", [1, 16, 17, 49, 200])
def test_holders_do_and_merge_their_bundles_once_with_no_further_order(run, monkeypatch, bundles):
    monkeypatch.setattr(holders, "_LEAST_PATIENCE_SECONDS", 60)
    monkeypatch.setattr(holders, "_USUAL_PATIENCE_SECONDS", 60)
    orders = counted(monkeypatch, Job, "_give", lambda _job, order, terms: (order.name, order.results, terms.items))
    with on_threads(3) as night:
        read_and_merge(night, bundles)
    assert orders == {("census", bundles, ()): 1, ("survey", {17: 6, 49: 6, 200: 8}.get(bundles, bundles), ()): 1}
    for bundle in range(bundles):  # A late reading has a duplicate, and either worker may then hold its bundle.
        surveyors = steps.takers("survey", bundle)
        assert 0 < len(surveyors) == len(set(surveyors) & set(steps.takers("census", bundle)))


def test_a_worker_loads_its_loops_after_the_merges_that_it_completes(run):
    with on_threads() as night:
        read_and_merge(night, 49)
    (own,) = (own for own in steps.by_worker.values() if ("census", 0) in own)
    assert [step[0] for step in own[own.index(("load",)) - 2 :][:3]] == ["merge", "merge", "load"]
    assert len(set(own) - {("load",)}) == len(own) - own.count(("load",)) == 49 + 49 + 17 + 6


@pytest.mark.parametrize("step", [("census", 7), ("survey", 7), ("merge", 3, 5), ("merge", 9, 17)])
def test_others_do_what_a_stalled_worker_has_begun(run, monkeypatch, step):
    monkeypatch.setattr(holders, "_USUAL_PATIENCE_SECONDS", 0)
    steps.stalled.append(step)
    with on_threads(3) as night:
        read_and_merge(night, 49)
    assert len(set(steps.takers(*step))) >= 2


def test_a_worker_fetches_only_the_page_with_its_item(run, monkeypatch):
    pages, posted = [], shifts.Shift.posted

    def note(shift, key):
        found = posted(shift, key)
        if "census/items" in key:
            pages.append(found)
        return found

    monkeypatch.setattr(shifts.Shift, "posted", note)
    with on_threads() as night:
        read_and_merge(night, 70)
    assert pages == [range(32), range(32, 64), range(64, 70)]


def test_a_later_driver_that_skips_a_stage_takes_no_group_of_its_census_for_a_bundle(run):
    """A tiny table is one bundle, however many tasks have read it."""

    def read_and_tally(job, census):
        assert len(list(job.results(stage(census, 5)))) == 5
        assert job.merged(stage("tally", 1), joined) == [0]

    with on_threads() as night:
        with suppress(ConnectionResetError), Job(night, "holders") as job:
            read_and_tally(job, "first census")
            raise ConnectionResetError("the store is away")
        with Job(night, "holders") as job:
            read_and_tally(job, "second census")
            assert job.merged(stage("survey", 1), joined) == [0]
    assert len(steps.takers("tally", 0)) == 1
