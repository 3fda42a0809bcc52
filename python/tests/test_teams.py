"""Teams, handing work back, and tiny tasks that finish together. The simulator's stories say when a part moves."""

import asyncio
import math
import threading
from array import array
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
from conftest import eventually

import muster
from muster._leases.renewals import Renewals
from muster._tasks import holdings, unsent
from muster._tasks.worker import Worker

HOUR = 3600


class Loads(list):
    """Each seems to take an hour, so no part may move because its holder is late."""

    def __init__(self, monkeypatch):
        self._own = threading.local()
        monkeypatch.setattr(holdings, "monotonic", lambda: getattr(self._own, "time", 0))

    def __call__(self, index):
        self._own.time = getattr(self._own, "time", 0) + HOUR
        self.append(index)
        return index


@pytest.fixture
def loads(monkeypatch):
    return Loads(monkeypatch)


def run_level(team, level, loads, **options):
    def add(task):
        task.map("sums").merge(str(level), team.part(task, loads))

    return team.level(level, **options).run(add, then_get=("sums", str(level)))


@pytest.mark.parametrize(("room", "expected_loads"), [(4, 4), (3, 4 + 1 + 1), (1, 4 + 3 + 3)])
def test_one_worker_loads_only_what_it_cannot_hold(client, loads, room, expected_loads):
    team = client.team("t", 4, room=room)
    assert [run_level(team, level, loads) for level in range(3)] == [6, 6, 6]
    assert (len(loads), len(team.held), team.has_left) == (expected_loads, room, False)


def test_a_loop_carries_its_parts_from_level_to_level_too(client, loads):
    team = client.team("t", 3, room=2)
    for level in range(3):
        for task in team.level(level):
            with task:
                task.counter("c").add(team.part(task, loads))
    assert (client.counter("c").get(), len(loads)) == (9, 3 + 1 + 1)


def test_a_part_is_dropped_before_the_next_is_loaded(client):
    team = client.team("t", 3, room=2)
    held_while_loading = []
    team.level(0).run(lambda task: team.part(task, lambda _: held_while_loading.append(len(team.held))))
    assert held_while_loading == [0, 1, 1]


def test_a_spare_that_comes_first_takes_nothing_until_the_holder_leaves(client, loads):
    holder, spare = client.team("t", 2, room=2), client.team("t", 2, room=2)
    run_level(holder, 0, loads)
    run_level(holder, 1, loads)
    assert [run_level(spare, level, loads) for level in range(2)] == [1, 1]
    assert run_level(spare, 2, loads, limit=0.5) is None
    assert (spare.has_left, loads) == (True, [0, 1])

    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(run_level, spare, 2, loads)
        run_level(holder, 2, loads, limit=0)
        assert holder.has_left
        assert waiting.result() == 1
    assert sorted(loads) == [0, 0, 1, 1]


def test_the_next_level_does_not_wait_for_a_holder_that_left_with_the_last_task(client, loads):
    holder, spare = client.team("t", 1), client.team("t", 1)
    run_level(holder, 0, loads)
    holder.level(1).run(lambda task: task.leave())
    assert [run_level(spare, level, loads) for level in range(3)] == [0, None, 0]


def test_an_async_worker_awaits_its_loads(run):
    async def load(index):
        return 10 * index

    async def work():
        async with muster.AsyncClient(namespace=run) as client:
            team = client.team("t", 3, room=3)

            async def add(task):
                task.counter("c").add(await team.part_async(task, load))

            for level in range(2):
                await team.level(level).run(add)
            return await client.counter("c").get(), dict(team.held)

    assert asyncio.run(work()) == (60, {0: 0, 1: 10, 2: 20})


def test_odd_teams_are_refused(client):
    with pytest.raises(ValueError, match="1 to 8192 parts"):
        client.team("t", 0)
    with pytest.raises(ValueError, match="room for 1 to 1000"):
        client.team("t", 1, room=0)
    with pytest.raises(ValueError, match="no level -1"):
        client.team("t", 1).level(-1)


def test_a_task_that_is_handed_back_writes_nothing_and_has_not_failed(client):
    def hand_back(task):
        task.counter("c").add(100)
        task.hand_back()

    tasks = client.tasks("t", 2, batch=2, max_attempts=1, lease=HOUR)
    tasks.run(hand_back)
    assert tasks.failures() == []
    tasks.run(lambda task: task.counter("c").add())
    assert client.counter("c").get() == 2


@pytest.fixture
def finishes(monkeypatch):
    """The calls that finish tasks, on a machine that is never too slow for them to count as tiny."""
    made, wait = [], Worker._wait

    def noting(worker, method, *arguments):
        made.extend([method] if method.startswith("finish") else [])
        return wait(worker, method, *arguments)

    monkeypatch.setattr(Worker, "_wait", noting)
    monkeypatch.setattr(unsent, "_LONGEST_WAIT", HOUR)
    return made


@pytest.mark.parametrize(("overlap", "expected"), [(True, ["finish-all"] * 2), (False, ["finish"] * 40)])
def test_tiny_tasks_finish_together_only_with_overlap(client, finishes, overlap, expected):
    client.tasks("t", 40, batch=20, overlap=overlap, lease=HOUR).run(lambda task: task.queue("q").put(task.index))
    assert finishes == expected
    assert [client.queue("q").poll() for _ in range(41)] == [*range(40), None]


def test_a_large_task_goes_alone_after_the_tiny_ones_before_it(client, finishes):
    def put(task):
        task.queue("q").put(bytes([task.index]) * (20_000 if task.index == 2 else 1))

    client.tasks("t", 5, batch=5, overlap=True, lease=HOUR).run(put)
    assert finishes == ["finish-all", "finish", "finish-all"]
    assert [client.queue("q").poll()[0] for _ in range(5)] == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("how", ["break", "raise", "leave", "hand back"])
def test_tiny_tasks_count_however_their_loop_ends(client, finishes, how):
    tasks = client.tasks("t", 20, batch=20, overlap=True)
    with pytest.raises(KeyError) if how == "raise" else nullcontext():
        for task in tasks:
            if task.index == 5 and how == "break":
                break
            with task:
                task.counter("c").add()
                if task.index == 5:
                    {"leave": task.leave, "hand back": task.hand_back}[how]()
    assert client.counter("c").get() == (6 if how == "leave" else 5)
    assert [failure["task"] for failure in tasks.failures()] == ([5] if how == "raise" else [])


def test_a_task_may_wait_for_the_writes_of_the_tiny_ones_before_it(client, finishes):
    def add(task):
        if task.index == 5:
            eventually(lambda: client.counter("c").get() == 5)
        task.counter("c").add()

    client.tasks("t", 10, batch=10, overlap=True, lease=1.5).run(add)
    assert client.counter("c").get() == 10


def test_tiny_tasks_that_are_sent_behind_a_long_one_log_no_error(run, finishes, monkeypatch, caplog):
    """Their answer is an array, and NumPy's has no truth value."""

    def renew(*arguments):
        was_sent = bool(finishes)
        real(*arguments)
        if was_sent:
            has_renewed_since.set()

    has_renewed_since, real = threading.Event(), Renewals._renew
    monkeypatch.setattr(Renewals, "_renew", renew)
    with muster.Client(namespace=run, vectors="numpy") as client:
        client.tasks("t", 3, batch=3, overlap=True, lease=1.5).run(
            lambda task: task.index == 1 and eventually(has_renewed_since.is_set)
        )
    assert not caplog.records


def test_copies_of_tiny_tasks_that_go_unanswered_grow_rare(monkeypatch):
    now = 0
    monkeypatch.setattr(unsent, "monotonic", lambda: now)
    waiting = unsent.Unsent(1, Mock(), lambda: False)
    waiting.add(0, [], 0)
    sent_at = []
    for now in range(1, 100):
        sent_at += [now] if waiting.renewal() else []
    assert sent_at == [1, 2, 4, 8, 16, 32, 64]


def test_no_copy_is_made_of_tiny_tasks_that_their_worker_is_sending(client, finishes, monkeypatch):
    def request(waiting):
        monkeypatch.setattr(unsent, "monotonic", lambda: math.inf)
        monkeypatch.setattr(unsent.Unsent, "request", real)
        copies.append(waiting.renewal())
        return real(waiting)

    copies, real = [], unsent.Unsent.request
    monkeypatch.setattr(unsent.Unsent, "request", request)
    client.tasks("t", 3, batch=3, overlap=True, lease=HOUR).run(lambda task: task.counter("c").add())
    assert copies == [None]


def test_a_refused_write_among_tiny_tasks_aborts_their_set(client, finishes):
    with pytest.raises(muster.DidNotHappenError, match="write to map 'm' was refused") as refusal:
        client.tasks("t", 9, batch=9, overlap=True).run(
            lambda task: task.map("m").merge("k", array("q", [1, 2] if task.index == 4 else [1, 2, 3]))
        )
    assert (refusal.value.status, client.map("m").get("k")) == (muster.Status.ABORTED, None)
