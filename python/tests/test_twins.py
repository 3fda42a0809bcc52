"""Overlapping runs of one worker get the same items, or are told to resume."""

import contextlib
import itertools
import multiprocessing
import pickle
import random

import pytest
from conftest import fails_with

import muster
from muster import OutcomeUnknownError, Status


def worker(run):
    return muster.Client(namespace=run, name="ada")


def receive(me, way):
    return (me if way == "numbered" else me.step("job")).queue("jobs").receive()


def receive_and_release(me, way):
    me = pickle.loads(pickle.dumps(me)) if way == "in a copy" else me
    item = receive(me, way)
    me.queue("jobs").release(item.lease)
    return item.value


EVERY_WAY = pytest.mark.parametrize("way", ["numbered", "keyed", "in a copy"])


@EVERY_WAY
def test_twins_that_release_the_same_item_stay_in_step(run, client, way):
    for item in {"not": ["mine", 0.5]}, "mine":
        client.queue("jobs").put(item)
    with worker(run) as first, worker(run) as second:
        assert receive_and_release(first, way) == receive_and_release(second, way)
        client.queue("jobs").take()
        assert [receive_and_release(me, way) for me in (first, second)] == ["mine"] * 2
        for me in first, second:
            me.checkpoint(b"")


@EVERY_WAY
@pytest.mark.parametrize("twins_end", ["confirm", "release"])
def test_one_that_released_another_item_than_its_twin_got_must_resume(run, client, way, twins_end):
    for item in "xy":
        client.queue("jobs").put(item)
    with worker(run) as late, worker(run) as ahead:
        assert receive_and_release(late, way) == client.queue("jobs").take() == "x"
        getattr(ahead.queue("jobs"), twins_end)(receive(ahead, way).lease)
        ahead.step("next").counter("c").add()
        for call in lambda: late.checkpoint(b""), late.counter("c").get, late.step("next").counter("c").add:
            with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
                call()
        assert (late.resume(), receive_and_release(late, way)) == (None, "y")


@EVERY_WAY
@pytest.mark.parametrize("twins_end", ["confirm", "release"])
@pytest.mark.parametrize("twin_is_first", [False, True])
def test_one_that_lost_its_item_where_its_twin_got_another_must_resume(run, client, way, twins_end, twin_is_first):
    """Its next receive may be the next round's, which must not get the twin's item of this round."""
    for item in "xy":
        client.queue("jobs").put(item)
    with worker(run) as late, worker(run) as ahead:
        holder = pickle.loads(pickle.dumps(late)) if way == "in a copy" else late
        lost, twins = receive(holder, way), receive(ahead, way)

        def lose():
            client.queue("jobs").release(lost.lease)
            with fails_with(muster.DidNotHappenError, Status.LEASE_LOST):
                holder.queue("jobs").confirm(lost.lease)

        def get_ahead():
            getattr(ahead.queue("jobs"), twins_end)(twins.lease)
            ahead.step("next").counter("c").add()

        for act in (get_ahead, lose) if twin_is_first else (lose, get_ahead):
            act()
        for call in lambda: receive(late, way), lambda: late.checkpoint(b""), late.step("next").counter("c").add:
            with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
                call()
        assert (late.resume(), receive(late, way).value) == (None, "y")


@pytest.mark.parametrize("slow_end", ["confirm", "release"])
@pytest.mark.parametrize("quick_end", ["confirm", "release", "find none"])
def test_a_job_that_is_tried_twice_is_no_twin_of_its_worker(run, client, slow_end, quick_end):
    for item in "x" if quick_end == "find none" else "xy":
        client.queue("jobs").put(item)
    with worker(run) as me:
        job = pickle.dumps(me)
        slow = pickle.loads(job)
        held = receive(slow, "keyed")
        quick = multiprocessing.get_context("spawn").Process(target=try_job, args=(job, quick_end))
        quick.start()
        quick.join()
        assert quick.exitcode == 0
        with contextlib.suppress(muster.DidNotHappenError):
            getattr(slow.queue("jobs"), slow_end)(held.lease)

        with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
            receive(slow, "keyed")
        assert me.counter("ends").add() == 1
        me.checkpoint(b"")
        expected = {"confirm": "y", "release": "x", "find none": None}[quick_end]
        assert me.step("job").queue("jobs").receive(limit=0).value == expected


def try_job(job, end):
    me = pickle.loads(job)
    item = me.step("job").queue("jobs").receive(limit=0)
    if end != "find none":
        getattr(me.queue("jobs"), end)(item.lease)
    me.step("after").counter("c").add()


def test_a_run_whose_twin_has_taken_over_unnoticed_gets_that_ones_item(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with worker(run) as late, worker(run) as ahead:
        assert [me.counter("c").add() for me in (late, ahead)] == [1, 1]
        assert ahead.queue("jobs").take() == late.queue("jobs").receive().value == "x"


ROUNDS = 8


def rounds(me, seed, dice, saved, told):
    """Yields between its calls. Whether it releases an item depends on the item and the round alone."""
    start = int(me.resume() or 0)
    assert start >= saved[-1]
    for number in range(start, ROUNDS):
        key = random.Random(f"{seed} {number}").choice([None, f"job {number}"])
        while True:
            yield
            item = (me if key is None else me.step(key)).queue("jobs").receive()
            yield
            if is_released := random.Random(f"{seed} {number} {item.value}").random() < 0.5:
                me.queue("jobs").release(item.lease)
                break
            try:
                me.queue("jobs").confirm(item.lease)
                break
            except muster.DidNotHappenError as error:
                if error.status is not Status.LEASE_LOST:
                    raise
        yield
        me.step(f"round {number}").queue("seen").put([number, item.value, is_released])
        assert told.setdefault(number, item.value) == item.value
        if dice.random() < 0.3:
            yield
            me.checkpoint(b"%d" % (number + 1))
            assert number + 1 >= saved[-1]
            saved.append(number + 1)
    assert me.counter("ends").add() == 1


@pytest.mark.parametrize("seed", range(20))
def test_every_schedule_of_twins_agrees_on_each_rounds_item(run, client, seed):
    dice, saved, told, items = random.Random(seed), [0], {}, itertools.count()
    jobs = client.queue("jobs")
    with worker(run) as first, worker(run) as second, worker(run) as third:
        running = {me: rounds(me, seed, dice, saved, told) for me in (first, second, third)}
        while running:
            while jobs.size() < 4:
                jobs.put(next(items))
            if dice.random() < 0.1:
                jobs.take()
            me = dice.choice(list(running))
            try:
                next(running[me])
            except StopIteration:
                del running[me]
            except OutcomeUnknownError as error:
                if error.status is not Status.SUPERSEDED:
                    raise
                running[me] = rounds(me, seed, dice, saved, told)
    with worker(run) as rerun:
        list(rounds(rerun, seed, dice, saved, told))
    assert [seen[:2] for seen in iter(client.queue("seen").poll, None)] == [[at, told[at]] for at in range(ROUNDS)]
