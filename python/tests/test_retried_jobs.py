"""A pool may try a named worker's job again while an earlier try still runs."""

import contextlib
import multiprocessing
import pickle
from concurrent.futures import ProcessPoolExecutor

import pytest
from conftest import fails_with

import muster
from muster import MusterError, OutcomeUnknownError, Status


def in_a_new_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(function, *arguments).result()


def peek_and_receive(job):
    me = pickle.loads(job)
    queue = me.step("item").queue("jobs")
    first = queue.receive()
    me.queue("jobs").release(first.lease)
    me.step("skip").queue("jobs").take()
    with queue.receive() as second:
        return first.value, second


def test_a_third_try_gets_the_items_of_the_one_that_was_recorded(run, client):
    for item in range(3):
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me:
        job = pickle.dumps(me)
        slow = pickle.loads(job)
        held = slow.step("item").queue("jobs").receive()
        recorded = in_a_new_process(peek_and_receive, job)
        slow.queue("jobs").release(held.lease)
        with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
            slow.step("peek").counter("peeks").add()

        assert in_a_new_process(peek_and_receive, job) == recorded


def test_a_retry_repeats_a_recorded_release_although_the_last_try_died_of_a_later_item(run, client):
    def release_one(me):
        item = me.step("job").queue("jobs").receive()
        me.queue("jobs").release(item.lease)
        return item.value

    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me:
        job = pickle.dumps(me)
        first_try = pickle.loads(job)
        assert release_one(first_try) == "x"
        client.queue("jobs").take()
        assert release_one(first_try) == "y"

        assert release_one(pickle.loads(job)) == "x"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a try that has just released an item passes for dead")
def test_two_tries_that_both_go_on_have_got_the_same_item(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me:
        job = pickle.dumps(me)
        tries, items = [pickle.loads(job), pickle.loads(job)], []
        for each in tries:
            item = each.step("job").queue("jobs").receive()
            each.queue("jobs").release(item.lease)
            items.append(item.value)
            client.queue("jobs").take()
        with contextlib.suppress(OutcomeUnknownError):
            for each in tries:
                each.step("end").counter("ends").add()
            assert items[0] == items[1]


def lose_a_try_and_do_another_job(me, holds, was_tried_again, outcomes):
    held = me.step("job 1").queue("jobs").receive()
    holds.set()
    was_tried_again.wait()
    me.queue("jobs").release(held.lease)
    with contextlib.suppress(OutcomeUnknownError):
        me.step("job 1 ends").counter("ends").add()
    try:
        outcomes.put(me.step("job 2").counter("others").add())
    except OutcomeUnknownError as error:
        outcomes.put(error.status)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a fork cannot tell where the losing try ends")
def test_a_fork_whose_try_has_lost_can_do_other_jobs(run, client):
    for item in range(2):
        client.queue("jobs").put(item)
    forks = multiprocessing.get_context("fork")
    holds, was_tried_again, outcomes = forks.Event(), forks.Event(), forks.Queue()
    with muster.Client(namespace=run, name="ada") as me:
        fork = forks.Process(target=lose_a_try_and_do_another_job, args=(me, holds, was_tried_again, outcomes))
        fork.start()
        holds.wait(60)
        with me.step("job 1").queue("jobs").receive():
            pass
        was_tried_again.set()
        outcome = outcomes.get(timeout=60)
        fork.join()
    assert outcome == 1


def do_jobs(me, connection):
    for key, fails in iter(connection.recv, None):
        try:
            item = me.step(key).queue("jobs").receive()
            (me.queue("jobs").release if fails else me.queue("jobs").confirm)(item.lease)
            connection.send(item.value)
        except MusterError as error:
            connection.send(error.status)


@contextlib.contextmanager
def forked_worker(me):
    forks = multiprocessing.get_context("fork")
    ours, theirs = forks.Pipe()
    fork = forks.Process(target=do_jobs, args=(me, theirs))
    fork.start()
    theirs.close()

    def do_job(key, fails=False):
        ours.send((key, fails))
        return ours.recv()

    try:
        yield do_job
    finally:
        ours.send(None)
        fork.join()


@pytest.mark.xfail(strict=True, raises=OutcomeUnknownError, reason="a note would be recorded by any step of a fork")
def test_a_fork_learns_of_an_item_that_its_parent_releases_later(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me, forked_worker(me) as do_job:
        me.queue("jobs").release(me.step("job").queue("jobs").receive().lease)
        assert do_job("job") in ("x", "y")

        assert me.counter("rounds").add() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a note of each such resume would need room")
def test_a_resume_forgives_a_fork_whose_failed_try_was_made_good(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me, forked_worker(me) as one, forked_worker(me) as other:
        assert [one("job 1"), other("job 1", fails=True), one("job 1")] == ["x", "x", "x"]
        me.counter("rounds").add()
        assert other("job 2") is Status.SUPERSEDED

        me.resume()
        assert other("job 2") == "y"


def test_copies_that_a_pool_keeps_from_one_pickle_can_share_a_key(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me:
        broadcast = pickle.dumps(me)
        one, other = pickle.loads(broadcast), pickle.loads(broadcast)
        one.queue("jobs").release(one.step("slot").queue("jobs").receive().lease)
        with other.step("slot").queue("jobs").receive():
            pass

        assert one.step("next job").counter("jobs done").add() == 1


def count_an_item(job, turn):
    me = pickle.loads(job)
    with me.step("slot").queue("jobs").receive() as item:
        pass
    me.step(f"count {turn}").counter(item).add()


def test_an_item_counts_once_if_its_try_died_and_the_retry_released_it(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me, contextlib.suppress(OutcomeUnknownError):
        job = pickle.dumps(me)
        count_an_item(job, 1)
        retry = pickle.loads(job)
        retry.queue("jobs").release(retry.step("slot").queue("jobs").receive().lease)
        me.counter("rounds").add()
        count_an_item(pickle.dumps(me), 2)
    assert client.counter("x").get() == 1


def release_in_a_retry(job):
    retry = pickle.loads(job)
    retry.queue("jobs").release(retry.step("slot").queue("jobs").receive().lease)


@pytest.mark.parametrize("is_refused", [False, True])
def test_such_a_release_is_made_good_by_a_third_try_or_else_by_a_resume(run, client, is_refused):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me:
        job = pickle.dumps(me)
        count_an_item(job, 1)
        release_in_a_retry(job)
        pickle.loads(job).step("other job").counter("others").add()
        if is_refused:
            for call in me.counter("rounds").add, lambda: count_an_item(pickle.dumps(me), 2), me.counter("rounds").add:
                with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
                    call()
            me.resume()
            job = pickle.dumps(me)
        count_an_item(job, 1)
        assert me.counter("rounds").add() == 1
    assert client.counter("x").get() == 1


def test_a_duplicate_that_dies_does_not_make_another_items_release_count(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me:
        job = pickle.dumps(me)
        slow = pickle.loads(job)
        held = slow.step("slot").queue("jobs").receive()
        in_a_new_process(count_an_item, job, 1)
        in_a_new_process(only_receive, job)
        slow.queue("jobs").release(held.lease)

        assert me.counter("rounds").add() == 1


def only_receive(job):
    return pickle.loads(job).step("slot").queue("jobs").receive().value


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key's next job looks like a third try")
def test_the_item_counts_once_even_if_the_original_makes_no_call_between_the_jobs(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me, contextlib.suppress(OutcomeUnknownError):
        job = pickle.dumps(me)
        count_an_item(job, 1)
        release_in_a_retry(job)
        count_an_item(pickle.dumps(me), 2)
    assert client.counter("x").get() == 1


@pytest.mark.xfail(strict=True, raises=OutcomeUnknownError, reason="a record does not say which try went on from it")
def test_a_rerun_can_retry_a_job_that_died_just_after_a_recorded_release(run, client):
    def release_one(me):
        me.queue("jobs").release(me.step("slot").queue("jobs").receive().lease)

    def whole_job(me):
        release_one(me)
        with me.step("slot").queue("jobs").receive() as item:
            return item

    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as me:
        first = whole_job(pickle.loads(pickle.dumps(me)))
    with muster.Client(namespace=run, name="ada") as me:
        job = pickle.dumps(me)
        release_one(pickle.loads(job))
        assert whole_job(pickle.loads(job)) == first
