"""Overlapping runs of one worker get the same items, or are told to resume."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually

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


USES = {
    "poll": lambda jobs: jobs.poll(),
    "take": lambda jobs: jobs.take(limit=0),
    "poll_many": lambda jobs: jobs.poll_many(2),
    "take_many": lambda jobs: jobs.take_many(2, limit=0),
}


@pytest.mark.parametrize("use", USES.values(), ids=USES)
@pytest.mark.parametrize("is_keyed", [False, True])
def test_no_run_passes_over_the_item_that_a_stalled_run_holds(run, client, proxy, use, is_keyed):
    """The first run stalls after each of its requests for a lease. A lease outlasts the second run."""

    def drain(me, name, calls):
        return [use((me.step(f"job {call}") if is_keyed else me).queue(name)) for call in calls]

    client.queue("undisturbed").put_all([1, 2, 3])
    with worker(run) as alone:
        undisturbed = drain(alone, "undisturbed", range(4))
    for stalled_call in range(sum(map(bool, undisturbed))):
        name = f"jobs-{stalled_call}"
        client.queue(name).put_all([1, 2, 3])
        with (
            muster.Client(proxy.address, nodes="only-given", namespace=run, name=name) as first,
            ThreadPoolExecutor() as pool,
        ):
            before = drain(first, name, range(stalled_call))
            oldest = client.queue(name).peek()
            proxy.lose_replies_from = b"receive"
            after = pool.submit(drain, first, name, range(stalled_call, 4))
            eventually(lambda name=name, oldest=oldest: client.queue(name).peek() != oldest)
            with muster.Client(namespace=run, name=name) as second:
                got = drain(second, name, range(4))
            proxy.cut()
            assert got == before + after.result() == undisturbed
        assert client.queue(name).size() == 0
