"""The ways in which programmers write loops and bodies: each counts a task whole, or not at all."""

import asyncio
import contextlib
import pickle
import time
from array import array
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from conftest import fails_with, output_of, python
from scripted_node import scripted

import muster
from muster import DidNotHappenError, OutcomeUnknownError, Status
from muster._engine.request import Options
from muster._tasks.history import Trail
from muster._tasks.worker import Terms, Worker

SHOWS_THE_FORM = r"(?s)for task in client\.tasks.*with task:"


def count(task):
    task.counter("c").add()


def count_in_block(task):
    with task:
        count(task)


def passed_on(tasks):
    yield from tasks


def one_ahead(tasks):
    waiting = []
    for task in tasks:
        waiting.append(task)
        if len(waiting) == 2:
            yield waiting.pop(0)
    yield from waiting


def progress(client):
    return client.tasks("t", 3).status()["done"], client.counter("c").get()


@pytest.mark.parametrize("wrap", [iter, passed_on, lambda tasks: (task for _, task in enumerate(tasks))])
def test_an_iterator_may_be_kept_and_wrapped(client, wrap):
    kept = wrap(client.tasks("t", 3))
    count_in_block(next(kept))
    assert progress(client) == (1, 1)
    for task in kept:
        count_in_block(task)
    assert progress(client) == (3, 3)


def test_break_return_and_leave_all_finish_the_task(client):
    tasks = client.tasks("t", 3, lease=600, batch=3)

    def handler():
        for task in tasks:
            with task:
                count(task)
                return

    for task in tasks:
        with task:
            count(task)
            break
    assert progress(client) == (1, 1)
    tasks.run(lambda task: (count(task), task.leave()))
    assert progress(client) == (2, 2)
    handler()
    assert progress(client) == (3, 3)


def test_an_error_that_the_loop_swallows_drops_the_half_that_was_written(client):
    failed = set()
    for task in client.tasks("t", 3, lease=600):
        with contextlib.suppress(OSError), task:
            count(task)
            if task.index not in failed:
                failed.add(task.index)
                raise OSError("the shard is away")
            task.counter("second half").add()
    assert (*progress(client), client.counter("second half").get()) == (3, 3, 3)


def test_an_error_in_a_body_reaches_the_caller_and_its_task_is_still_to_do(client):
    with pytest.raises(ValueError, match="cannot wait"):
        client.tasks("t", 3, lease=600, batch=2).run(lambda task: (count(task), task.call("queue", "q", "take")))
    assert progress(client) == (0, 0)
    client.tasks("t", 3, duplicates=False).run(count)
    assert progress(client) == (3, 3)


@pytest.mark.parametrize(
    "misuse",
    [
        list,
        lambda tasks: [count(task) for task in tasks],
        lambda tasks: [count_in_block(task) for task in one_ahead(tasks)],
        lambda tasks: tasks.run(count_in_block),
    ],
)
def test_a_task_outside_its_block_is_refused_and_stays_to_do(client, misuse):
    with pytest.raises(RuntimeError, match=SHOWS_THE_FORM):
        misuse(client.tasks("t", 3, lease=600))
    assert progress(client) == (0, 0)


def test_a_task_whose_iterator_was_dropped_says_how_to_do_only_one(client):
    task = next(iter(client.tasks("t", 3, lease=600)))
    with pytest.raises(RuntimeError, match=r"iterator was dropped.*task\.leave"):
        count_in_block(task)
    assert progress(client) == (0, 0)


def test_a_block_that_outlasts_its_loop_does_not_count(client):
    tasks = iter(client.tasks("t", 3, lease=600))
    with pytest.raises(RuntimeError, match="the loop ended before task 0"), next(tasks) as task:  # noqa: PT012
        count(task)
        with pytest.raises(RuntimeError, match="asked for before task 0 had ended"):
            next(tasks)
    assert progress(client) == (0, 0)


async def coroutine(task):
    count(task)


def generator(task):
    yield count(task)


@pytest.mark.parametrize("body", [coroutine, generator, lambda _: Future(), lambda task: map(count, [task])])
def test_a_body_whose_work_is_still_to_come_is_refused(client, body):
    with pytest.raises(TypeError, match="returning finishes the task"):
        client.tasks("t", 3).run(body)
    assert progress(client) == (0, 0)


def test_a_write_after_the_body_has_returned_is_logged_and_aborts_the_set(client, caplog):
    kept = []
    client.tasks("t", 3).run(lambda task: (kept.append(task), task.leave()))
    with ThreadPoolExecutor() as pool:
        pool.submit(count, kept[0])
    assert "task 0 wrote to c after its body had ended" in caplog.text
    with fails_with(DidNotHappenError, Status.ABORTED):
        client.tasks("t", 3).wait()
    with pytest.raises(TypeError, match=r"pass task\.index"):
        pickle.dumps(kept[0])


def test_a_named_client_refuses_a_change_that_may_or_may_not_be_in_the_loop(run):
    for _ in range(2):
        with muster.Client(namespace=run, name="ada") as ada:
            kept = iter(ada.tasks("t", 3))
            count_in_block(next(kept))
            with pytest.raises(RuntimeError, match="during a loop over tasks"):
                ada.counter("once").add()
            kept.close()
            assert ada.counter("once").add() == 1


FORKING_WORKER = """
import os, sys, muster
client = muster.Client(namespace=sys.argv[1])
tasks = client.tasks("t", 2, lease=600, batch=2)
def body(task):
    if os.fork() == 0:
        sys.exit(0)
    os.wait()
    print([held["holders"] != [] for held in tasks.status()["outstanding"]], flush=True)
tasks.run(body)
"""


def test_a_forked_child_that_exits_leaves_its_parents_leases_alone(run):
    assert output_of(python("-c", FORKING_WORKER, run)) == "[True, True]\n[True]\n"


def test_an_asynchronous_body_that_computes_keeps_its_lease(run, client):
    async def body(task):
        time.sleep(2.5)
        assert [held["state"] for held in client.tasks("t", 1).status()["outstanding"]] == ["running"]
        count(task)

    async def main():
        async with muster.AsyncClient(namespace=run) as worker:
            await worker.tasks("t", 1, lease=1.5).run(body)

    asyncio.run(main())
    assert client.counter("c").get() == 1


def test_an_asynchronous_loop_needs_an_asynchronous_block(run, client):
    async def main():
        async with muster.AsyncClient(namespace=run) as worker:
            async for task in worker.tasks("t", 3):
                with pytest.raises(TypeError, match="async with"):
                    count_in_block(task)
                async with task:
                    count(task)

    asyncio.run(main())
    assert progress(client) == (3, 3)


def test_no_room_for_a_finish_that_was_sent_before_is_an_unknown_outcome():
    worker = Worker("level", Terms(1, 3000, 1, False, 0, "w", False), Options(), Trail("level", 1, {}))
    claiming = worker.next_index()
    next(claiming)
    with pytest.raises(StopIteration):
        claiming.send(array("q", [0]))
    worker.begin_ending()
    finishing = worker.finish([], claims=False)
    next(finishing)
    finishing.throw(OutcomeUnknownError(Status.NO_ROOM, "sent before"))  # It first gives the task back.
    with pytest.raises(OutcomeUnknownError, match="FULL: sent before"):
        finishing.send(None)


LEAVING_WORKER = """if True:
    import asyncio, muster

    def leave():
        {leave}

    async def work(client):
        async for task in client.tasks("t", 20, {terms}):
            if task.index == 5:
                return leave()
            async with task:
                task.counter("done").add()

    async def in_block(pause=None):
        async with muster.AsyncClient(namespace={run!r}) as client:
            await work(client)
            if pause is not None:
                await asyncio.sleep(pause)

    async def closed_at_once():
        client = muster.AsyncClient(namespace={run!r})
        try:
            await work(client)
        finally:
            client.close()

    def with_kept_iterator():
        with muster.Client(namespace={run!r}) as client:
            tasks = iter(client.tasks("t", 20, {terms}))
            for task in tasks:
                if task.index == 5:
                    return leave()
                with task:
                    task.counter("done").add()

    try:
        {program}
    except KeyError:
        pass
"""


@pytest.mark.parametrize("terms", ["batch=10, overlap=True", "max_attempts=1"])
@pytest.mark.parametrize(
    ("program", "leave"),
    [
        ("asyncio.run(in_block())", "pass"),
        ("asyncio.run(in_block())", "raise KeyError"),
        ("asyncio.run(in_block(0))", "pass"),
        ("asyncio.run(closed_at_once())", "pass"),
        ("asyncio.run(work(client := muster.AsyncClient(namespace={run!r})))", "pass"),
        ("with_kept_iterator()", "pass"),
    ],
)
def test_a_worker_that_leaves_between_tasks_and_ends_hands_in_all_that_it_holds(run, client, terms, program, leave):
    source = LEAVING_WORKER.format(run=run, terms=terms, program=program.format(run=run), leave=leave)
    output_of(python("-c", source))
    begun = []
    client.tasks("t", 20, duplicates=False).run(lambda task: begun.append(task.index))
    assert (client.counter("done").get(), sorted(begun)) == (5, list(range(5, 20)))


def test_no_task_begins_after_the_limit_however_long_its_announcement_takes(monkeypatch):
    now = [0.0]
    monkeypatch.setattr("muster._tasks.worker.monotonic", lambda: now[0])
    terms = Terms(3, 10_000, 1, True, 1, "ada", False, limit=5)
    steps = Worker("t", terms, Options(), Trail.take("t", 3, {})).next_index()
    assert next(steps).describe() == "tasks t claim"
    assert steps.send(array("q", [~0])).describe() == "tasks t renew"
    now[0] = 6
    with pytest.raises(StopIteration) as end:
        steps.send(True)
    assert end.value.value is None


@pytest.mark.parametrize("ending", ["release", "fail"])
def test_a_task_that_ends_in_an_outage_is_handed_in_however_long_that_lasts(monkeypatch, ending):
    _, node = scripted(monkeypatch)
    worker = Worker("t", Terms(3, 1000, 1, True, 1, "ada", False), Options(), Trail.take("t", 3, {}))
    worker._take(array("q", [0]))
    worker.begin_ending()
    request = node.run(next(worker.fail(KeyError() if ending == "fail" else None)))
    node.pass_time(2)
    assert isinstance(request.error, OutcomeUnknownError)

    node.calls.clear()
    node.engine.home.failed(node.connections[-1], "connection reset", node.now)
    node.pass_time(1)
    assert [call for _, call in node.calls if ending.encode() in call]
