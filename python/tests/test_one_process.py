"""A named client belongs to the process that made it."""

import asyncio
import copy
import multiprocessing
import pickle
from concurrent.futures import ProcessPoolExecutor

import pytest

import muster

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
KINDS = [muster.Client, muster.AsyncClient]
ADVICE = "belongs to the process that made it.* make a client of its own"


def outcome(result):
    async def wait():
        return await result

    return asyncio.run(wait()) if hasattr(result, "__await__") else result


def in_a_fork(work):
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join()
    assert child.exitcode == 0


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("make_copy", [pickle.dumps, copy.deepcopy])
def test_neither_it_nor_a_handle_on_it_can_be_pickled(kind, make_copy):
    ada = kind(name="ada")
    views = ada, ada.step("one"), ada.unrecorded()
    for thing in *views, ada.counter("c"), ada.counter("c").add, ada.tasks("t", 1), ada.namespaces:
        with pytest.raises(TypeError, match=ADVICE):
            make_copy(thing)


@pytest.mark.parametrize("kind", KINDS)
def test_a_fork_can_only_close_it_and_the_parent_goes_on(run, client, kind):
    def try_every_way():
        for call in (
            ada.counter("c").add,
            ada.step("one").counter("c").add,
            ada.with_sequence(1).counter("c").add,
            ada.unrecorded().counter("c").get,
            ada.queue("jobs").take,
            ada.resume,
            lambda: ada.checkpoint(b"child"),
            lambda: ada.tasks("t", 1).run(lambda task: task.counter("c").add()),
            lambda: ada.namespaces.drop(run),
        ):
            with pytest.raises(RuntimeError, match=ADVICE):
                outcome(call())
        ada.close()

    client.queue("jobs").put("job")
    ada = kind(namespace=run, name="ada")
    assert outcome(ada.counter("c").add()) == 1
    in_a_fork(try_every_way)
    assert [outcome(call()) for call in (ada.counter("c").add, ada.queue("jobs").take, ada.resume)] == [2, "job", None]
    ada.close()


def test_a_fork_may_leave_its_parents_task(run, client):
    with muster.Client(namespace=run, name="ada") as ada:
        ada.tasks("t", 2).run(lambda task: in_a_fork(ada.close) or task.counter("c").add())
        assert ada.counter("c").get() == 2


def job(run, round, number):
    with muster.Client(namespace=run, name=f"round-{round}/job-{number}") as me:
        return me.counter("c").add()


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_jobs_with_clients_of_their_own_count_once_however_often_they_are_tried(run, start):
    with (
        muster.Client(namespace=run, name="ada") as ada,
        ProcessPoolExecutor(2, multiprocessing.get_context(start)) as pool,
    ):
        for round in range(2):
            assert ada.counter("c").get() == 3 * round
            tries = list(pool.map(job, [run] * 6, [round] * 6, [0, 1, 2] * 2))
            assert tries[:3] == tries[3:]
        assert ada.counter("c").get() == 6
