"""A run that goes on without an item must not be given an earlier round's item in a later round."""

import contextlib
import gc
import pickle
from array import array

import pytest
from conftest import eventually, fails_with

import muster
from muster import DidNotHappenError, OutcomeUnknownError, Status
from muster._engine.named_takes import StepConfirm
from muster._engine.procedures import Procedure, RequestFailedError

PATIENCE = 120  # Seconds for a call of 64 MiB, which is slow on starved cores.


def worker(run, deadline=None):
    return muster.Client(namespace=run, name="ada", deadline=deadline)


@contextlib.contextmanager
def may_be_refused():
    try:
        yield
    except muster.MusterError as error:
        if error.status not in (Status.DIVERGED, Status.SUPERSEDED):
            raise


def count(me, number, value):
    me.step(f"round {number}").counter("sum").add(value)


@pytest.mark.parametrize("way", ["numbered", "keyed"])
def test_a_rerun_that_skips_a_confirmed_item_does_not_count_it_in_its_next_round(run, client, way):
    def two_rounds(me):
        """Yields where its work on an item may fail."""
        keys = 0
        for number in range(2):
            with contextlib.suppress(TimeoutError):
                with (me if way == "numbered" else me.step(f"job {keys}")).queue("jobs").receive() as value:
                    yield
                keys += 1
                count(me, number, value)

    for item in 1, 10:
        client.queue("jobs").put(item)
    with worker(run) as first:
        rounds = two_rounds(first)
        next(rounds), next(rounds)
        rounds.close()
    assert client.counter("sum").get() == 1
    with worker(run) as rerun, may_be_refused():
        rounds = two_rounds(rerun)
        next(rounds)
        rounds.throw(TimeoutError)
        list(rounds)
    assert client.counter("sum").get() in (1, 11)


@pytest.mark.parametrize("again", ["in a rerun", "after a resume"])
def test_nor_does_one_whose_copy_skips_it(run, client, again):
    def job(me, error=None):
        with contextlib.suppress(TimeoutError), pickle.loads(pickle.dumps(me)).step("job").queue("jobs").receive() as x:
            if error:
                raise error
            return x

    client.queue("jobs").put(1)
    with worker(run) as first, worker(run) as rerun:
        count(first, 0, job(first))
        me = rerun if again == "in a rerun" else first
        me.resume()
        job(me, TimeoutError)
        with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
            count(me, 1, job(me))
        me.resume()
        count(me, 0, job(me))
    assert client.counter("sum").get() == 1


def test_a_rerun_goes_on_if_another_try_of_its_job_has_confirmed_the_item(run, client):
    client.queue("jobs").put(1)
    with worker(run) as first:
        first.step("job").queue("jobs").take()
    with worker(run) as rerun:
        slow, quick = (pickle.loads(pickle.dumps(rerun)).step("job").queue("jobs") for _ in range(2))
        with contextlib.suppress(TimeoutError), slow.receive():
            with quick.receive() as value:
                pass
            raise TimeoutError
        count(rerun, 0, value)
    assert client.counter("sum").get() == 1


@pytest.mark.parametrize("way", ["numbered", "keyed"])
def test_a_rerun_receives_again_where_its_first_run_did_or_where_it_saw_nothing(run, client, way):
    client.queue("jobs").put(1)
    for is_rerun in False, True:
        with worker(run) as me:
            jobs = (me if way == "numbered" else me.step("job")).queue("jobs")
            jobs.release(jobs.receive().lease)
            if is_rerun:
                jobs.receive()  # As after an interrupt.
                gc.collect()
            with jobs.receive() as value:
                pass
            count(me, 0, value)
    assert client.counter("sum").get() == 1


def test_an_item_that_a_copy_confirmed_late_is_not_counted_in_two_rounds(run, client, monkeypatch):
    delayed, may_arrive = [], []
    give_back = StepConfirm.give_back

    def arrive_late(confirm):
        while not may_arrive:
            confirm.is_before(confirm.procedures.now + 0.01)
            yield
        yield from confirm.make(delayed[0])
        yield from give_back(confirm)

    def send_later(confirm, call):
        if b"confirm-take" in call.operation:
            delayed.append(call)
            raise RequestFailedError(confirm.unanswered("it is delayed"))
        Procedure.send(confirm, call)

    def job(me, key):
        item = me.step(key).queue("jobs").receive(ttl=600)
        me.queue("jobs").confirm(item.lease)
        return item.value

    def job_that_is_delayed(me, key):
        jobs = me.step(key).queue("jobs")
        with monkeypatch.context() as patch:
            patch.setattr(StepConfirm, "send", send_later)
            patch.setattr(StepConfirm, "give_back", arrive_late)
            with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
                job(me, key)
        item = jobs.receive(ttl=600)
        may_arrive.append(True)
        eventually(lambda: delayed[0].result is not None)
        with fails_with(DidNotHappenError, Status.LEASE_LOST):
            jobs.confirm(item.lease)

    def rounds(me, jobs):
        keys = 0
        for number, each in enumerate(jobs):
            if (value := each(pickle.loads(pickle.dumps(me)), f"job {keys}")) is not None:
                keys += 1
                count(me, number, value)

    for item in 1, 10:
        client.queue("jobs").put(item)
    with worker(run) as first, may_be_refused():
        rounds(first, [job_that_is_delayed, job])
    with worker(run) as rerun:
        rounds(rerun, [job])
    assert client.counter("sum").get() == 1


@pytest.mark.parametrize(("way", "arrays"), [("numbered", 32_720), ("keyed", 32_720), ("numbered", 32_696)])
def test_a_rerun_does_not_count_a_later_item_where_a_very_large_one_was_released(run, client, monkeypatch, way, arrays):
    """Once packed, the larger item is too long for a call, and the smaller only for a node to store."""

    def one_round(me, number):
        jobs = (me if way == "numbered" else me.step("job")).queue("jobs")
        item = jobs.receive(ttl=600)
        if isinstance(item.value, list):
            jobs.release(item.lease)
        else:
            jobs.confirm(item.lease)
            count(me, number, item.value)

    queue = client.with_deadline(PATIENCE).queue("jobs")
    with monkeypatch.context() as as_in_release_0_4_0:
        as_in_release_0_4_0.setattr("muster._wire.vectors.LEAST_PACKED_LENGTH", 1 << 30)
        queue.put([array("d", [0.1] * 256)] * arrays)
    queue.put(1)
    with worker(run, PATIENCE) as first:
        one_round(first, 0)
        queue.take()
        one_round(first, 1)
    with worker(run, PATIENCE) as rerun, may_be_refused():
        one_round(rerun, 0)
    assert client.counter("sum").get() == 1


@pytest.mark.parametrize("way", ["numbered", "keyed"])
def test_an_item_that_fits_in_no_record_is_not_received_but_can_be_taken(run, client, monkeypatch, way):
    monkeypatch.setattr("muster._engine.items._MAX_RECORD_BYTES", 100)
    client.queue("jobs").put(bytes(100))
    with worker(run) as me:
        jobs = (me if way == "numbered" else me.step("job")).queue("jobs")
        with fails_with(OutcomeUnknownError, Status.NO_ROOM):
            jobs.receive()
        assert jobs.take() == bytes(100)
