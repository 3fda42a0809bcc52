import asyncio
import gc
import signal
import time
import weakref
from array import array
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually, fails_with, output_of, python

import muster
from muster import DidNotHappenError, Status
from muster._tasks.worker import Worker

# Its attempts differ from every other's in their values, their keys and their objects.
STUCK_WORKER = """
import sys, time, muster
with muster.Client(namespace=sys.argv[1]) as client:
    for task in client.tasks("t", 1, lease=0.3, holder="stuck"):
        with task:
            task.map("stats").merge("sum", 100)
            task.counter("other").add()
            print(flush=True)
            time.sleep(0.5)
"""


def test_workers_share_the_tasks_and_each_counts_once(client, run):
    def body(task):
        task.map("stats").merge("sum", array("q", [1, task.index]))
        task.allreduce("all", 40, "max").contribute(0, task.index)
        task.queue("seen").put(task.index)

    def work(name):
        with muster.Client(namespace=run, name=name) as worker:
            worker.tasks("t", 40, batch=3).run(body)
            return worker.map("stats").get("sum").tolist()

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(work, [None, None, "named"])) == [[40, 780]] * 3
    assert (client.allreduce("all", 40).total(0), client.queue("seen").size()) == (39, 40)
    assert client.tasks("t", 40).wait(limit=0)


@pytest.mark.parametrize("overlap", [False, True])
def test_only_with_overlap_does_a_task_begin_before_the_last_ones_sums_are_made(client, overlap):
    seen = []

    def body(task):
        total = client.map("stats").get("sum")
        seen.append(0 if total is None else total[0])
        task.map("stats").merge("sum", array("q", [1]) * 50_000)

    client.tasks("t", 6, overlap=overlap, duplicates=False).run(body)
    assert (seen != list(range(6))) == overlap
    assert set(client.map("stats").get("sum")) == {6}


def test_an_upload_begins_again_when_its_connection_ends_between_two_parts(run, client, proxy, monkeypatch):
    monkeypatch.setattr("muster._tasks.worker._PART_BYTES", 1)
    wait, methods = Worker._wait, []

    def cut_before_the_second_part(worker, method, *arguments):
        methods.append(method)
        if methods == ["claim", "hold", "part", "part"]:
            proxy.cut()
        return wait(worker, method, *arguments)

    def body(task):
        task.counter("c").add(1)
        task.counter("c").add(10)

    monkeypatch.setattr(Worker, "_wait", cut_before_the_second_part)
    with muster.Client(proxy.address, nodes="only-given", namespace=run) as worker:
        worker.tasks("t", 1).run(body)
    assert methods.count("hold") > 1
    assert client.counter("c").get() == 11


def test_a_frozen_worker_that_wakes_after_its_task_was_redone_changes_nothing(client, run):
    stuck = python("-c", STUCK_WORKER, run)
    stuck.stdout.readline()
    stuck.send_signal(signal.SIGSTOP)
    try:
        for task in client.tasks("t", 1):
            with task:
                task.map("stats").merge("sum", 1)
    finally:
        stuck.send_signal(signal.SIGCONT)
    output_of(stuck)
    # On a starved machine it may have finished before it was stopped.
    assert (client.map("stats").get("sum"), client.counter("other").get()) in [(1, 0), (100, 1)]


def test_a_live_worker_keeps_its_lease_by_itself(client):
    tasks = client.tasks("t", 1, lease=1.5, holder="ada")
    for task in tasks:
        with task:
            eventually(lambda: time.sleep(0.1) or tasks.status()["outstanding"][0]["millis"] > 1600)
            assert [(held["state"], held["holders"]) for held in tasks.status()["outstanding"]] == [
                ("running", ["ada"])
            ]


def test_a_named_workers_rerun_never_reads_what_an_earlier_task_or_level_read(run, client):
    def work(levels, peeks):
        with muster.Client(namespace=run, name="ada") as ada:
            if peeks:
                ada.unrecorded().counter("sum").get()
            for level in range(levels):
                client.value("weights").set(10**level)
                for task in ada.tasks(f"level-{level}", 2):
                    with task:
                        task.counter("sum").add(ada.value("weights").get())
            return ada.counter("sum").get(), ada.counter("runs").add()

    assert work(1, peeks=True) == work(1, peeks=False) == (2, 1)
    with fails_with(DidNotHappenError, Status.DIVERGED):
        work(2, peeks=False)
    assert client.counter("sum").get() == 22


def test_during_a_loop_every_threads_reads_are_fresh_and_its_changes_need_keys(run, client):
    for level in range(2):
        client.value("weights").set(level)
        with muster.Client(namespace=run, name="ada") as ada, ThreadPoolExecutor(1) as other:
            other.submit(int).result()
            for task in ada.tasks(f"level-{level}", 1):
                with task:
                    assert other.submit(ada.value("weights").get).result() == level
                    assert other.submit(ada.step("once").counter("once").add).result() == 1
                    assert "give the call a step key" in str(other.submit(ada.counter("once").add).exception())


def test_a_commit_outlasts_the_default_deadline(run, client):
    with muster.Client(namespace=run, deadline=1e-6) as hasty:
        for task in hasty.tasks("t", 2, batch=2):
            with task:
                task.counter("c").add()
    assert client.counter("c").get() == 2


def test_a_task_may_write_a_model_in_chunks(client):
    def train(task):
        for chunk in range(3):
            task.map("model").set(str(chunk), bytes([chunk]) * (5 << 20))
        task.queue("news").put("ready")

    with ThreadPoolExecutor(1) as pool:
        pool.submit(client.tasks("t", 1).run, train)
        client.queue("news").take()
        assert [client.map("model").get(str(chunk))[-1] for chunk in range(3)] == [0, 1, 2]


def test_a_task_that_always_raises_aborts_its_set_with_its_error(client):
    tasks = client.tasks("t", 3, max_attempts=2)
    for _ in range(2):
        with pytest.raises(ZeroDivisionError):
            tasks.run(lambda task: 1 / (task.index - 1))
    with pytest.raises(DidNotHappenError, match=r"ABORTED.*task 1 failed 2 times.*ZeroDivisionError"):
        tasks.wait()


@pytest.mark.parametrize(("name", "size"), [(None, 10), (None, 300_000), ("ada", 10)])
def test_a_run_returns_the_key_that_it_was_asked_to_get(run, name, size):
    def body(task):
        task.map("model").set("last", bytes([task.index]) * size)

    with muster.Client(namespace=run, name=name) as client:
        tasks = client.tasks("t", 3)
        assert tasks.run(lambda task: (body(task), task.leave()), then_get=("model", "last")) is None
        assert tasks.run(body, then_get=("model", "last")) == bytes([2]) * size
        assert tasks.run(body, then_get=("model", "none")) is None


def test_a_total_that_came_with_the_news_is_freed_without_the_collector(client):
    def body(task):
        task.map("sums").merge("k", array("q", range(100_000)))

    gc.disable()
    try:
        total = weakref.ref(client.tasks("t", 1).run(body, then_get=("sums", "k")))
        assert total() is None
    finally:
        gc.enable()


def test_a_worker_begins_with_the_tasks_of_its_last_set(client, run):
    with muster.Client(namespace=run) as other:
        other.tasks("level-0", 3).run(muster.Task.leave)
    order = []
    for level in ("level-0", "level-1"):
        client.tasks(level, 3).run(lambda task: order.append(task.index))
    assert order == [1, 2, 1, 2, 0]


def test_a_task_may_make_more_writes_than_a_group_applies_at_once(client):
    for task in client.tasks("t", 1):
        with task:
            for _ in range(1030):
                task.counter("{t}c").add()
    assert client.counter("{t}c").get() == 1030


def test_a_refused_write_fails_everybody_with_its_cause(client):
    def work():
        for task in client.tasks("t", 2):
            with task:
                task.map("stats").merge("k", array("q", [1] * (task.index + 1)))

    with fails_with(DidNotHappenError, Status.ABORTED):
        work()
    with pytest.raises(DidNotHappenError, match=r"ABORTED.*a task's write to map 'stats' was refused: cannot merge"):
        client.tasks("t", 2).wait()


def test_tasks_that_disagree_on_a_round_fail_it_for_a_driver_that_waits_only_for_the_total(client):
    with ThreadPoolExecutor(1) as pool:
        total = pool.submit(client.allreduce("sum", 2).total, 0)
        with fails_with(DidNotHappenError, Status.ABORTED):
            client.tasks("t", 2).run(
                lambda task: task.allreduce("sum", 2).contribute(0, array("d", [1] * (task.index + 1)))
            )
        with pytest.raises(DidNotHappenError, match=r"ABORTED.*round 0 failed"):
            total.result(timeout=60)


def test_a_late_write_aborts_a_set_that_is_already_done(client):
    kept = []
    client.tasks("t", 1).run(kept.append)
    with pytest.raises(RuntimeError, match="was lost"):
        kept[0].counter("c").add()
    with pytest.raises(DidNotHappenError, match=r"ABORTED.*task 0 wrote to c"):
        client.tasks("t", 1).wait()


def test_a_worker_that_has_lost_a_write_fails_without_hearing_from_its_set(client):
    tasks = iter(client.tasks("t", 1))
    with next(tasks) as task:
        task.leave()  # So that it asks the set nothing more.
    with pytest.raises(RuntimeError, match="was lost"):
        task.counter("c").add()
    with pytest.raises(DidNotHappenError, match=r"ABORTED.*task 0 wrote to c"):
        next(tasks)


def test_a_worker_that_starts_after_its_set_was_deleted_does_not_redo_it(client):
    def work():
        for task in client.tasks("t", 3):
            with task:
                task.counter("c").add()

    work()
    assert [client.tasks("t", 3).delete() for _ in range(2)] == [True, False]
    with fails_with(DidNotHappenError, Status.DELETED):
        work()
    assert client.counter("c").get() == 3


def test_coroutines_do_tasks_and_allreduce(run):
    async def work(client, party):
        async for task in client.tasks("t", 20):
            async with task:
                task.counter("c").add()
        done = await client.counter("c").get()
        return await client.allreduce("a", 3).reduce(party, 0, done + party)

    async def main():
        async with muster.AsyncClient(namespace=run) as client:
            return await asyncio.gather(*(work(client, party) for party in range(3)))

    assert asyncio.run(main()) == [63] * 3


def test_a_named_coroutine_is_back_in_program_order_straight_after_a_break(run):
    async def main():
        async with muster.AsyncClient(namespace=run, name="ada") as ada:
            async for task in ada.tasks("t", 2):
                async with task:
                    break
            return await ada.counter("c").add()

    assert [asyncio.run(main()) for _ in range(2)] == [1, 1]


@pytest.mark.parametrize(("done_by_another", "left"), [(6, []), (4, [4, 5])])
def test_a_worker_skips_the_tasks_of_its_batch_that_others_have_done(client, done_by_another, left):
    tasks = client.tasks("t", 6, lease=600, batch=6)
    begun = []

    def body(task):
        for index in range(0 if begun else done_by_another):
            client.object("tasks", "t").call("finish", 6, 1, index, [])
        begun.append(task.index)

    tasks.run(body)
    assert begun == [0, *left]
