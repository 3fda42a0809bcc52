"""Overlapping runs of one worker get the same items, or are told to resume."""

import itertools
import random

import pytest

import muster
from muster import OutcomeUnknownError, Status


def worker(run):
    return muster.Client(namespace=run, name="ada")


def test_a_run_whose_twin_has_taken_over_unnoticed_gets_that_ones_item(run, client):
    for item in "xy":
        client.queue("jobs").put(item)
    with worker(run) as late, worker(run) as ahead:
        assert [me.counter("c").add() for me in (late, ahead)] == [1, 1]
        assert ahead.queue("jobs").take() == late.queue("jobs").take() == "x"
    assert list(iter(client.queue("jobs").poll, None)) == ["y"]


def test_an_item_goes_back_if_a_twin_found_none_at_that_call(run, client):
    with worker(run) as late, worker(run) as ahead:
        assert [me.counter("c").add() for me in (late, ahead)] == [1, 1]
        assert ahead.queue("jobs").take(limit=0) is None
        client.queue("jobs").put("x")
        assert late.queue("jobs").take(limit=0) is None
    assert client.queue("jobs").poll() == "x"


ROUNDS = 8


def rounds(me, seed, dice, saved, told):
    """Yields between its calls."""
    start = int(me.resume() or 0)
    assert start >= saved[-1]
    for number in range(start, ROUNDS):
        key = random.Random(f"{seed} {number}").choice([None, f"job {number}"])
        yield
        item = (me if key is None else me.step(key)).queue("jobs").take()
        yield
        me.step(f"round {number}").queue("seen").put([number, item])
        assert told.setdefault(number, item) == item
        if dice.random() < 0.3:
            yield
            me.checkpoint(b"%d" % (number + 1))
            assert number + 1 >= saved[-1]
            saved.append(number + 1)
    assert me.counter("ends").add() == 1


@pytest.mark.parametrize("seed", range(20))
def test_every_schedule_of_twins_agrees_on_each_rounds_item(run, client, seed):
    dice, saved, told, items = random.Random(seed), [0], {}, itertools.count()
    jobs, taken_by_others = client.queue("jobs"), []
    with worker(run) as first, worker(run) as second, worker(run) as third:
        running = {me: rounds(me, seed, dice, saved, told) for me in (first, second, third)}
        while running:
            while jobs.size() < 4:
                jobs.put(next(items))
            if dice.random() < 0.1:
                taken_by_others.append(jobs.take())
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
    assert list(iter(client.queue("seen").poll, None)) == [[at, told[at]] for at in range(ROUNDS)]
    assert sorted([*told.values(), *taken_by_others, *iter(jobs.poll, None)]) == list(range(next(items)))
