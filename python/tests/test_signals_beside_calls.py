"""An exception lands in the client, but outside its calls. The worker repeats what was interrupted."""

import asyncio
import gc
import itertools
import os
import sys
from inspect import CO_COROUTINE, CO_GENERATOR

import pytest

import muster

PACKAGE = os.path.dirname(muster.__file__)
ABOVE_DRIVER = [PACKAGE, *(os.path.join(PACKAGE, folder) for folder in ("_tasks", "_leases"))]
KINDS = [muster.Client, muster.AsyncClient]


class Signals:
    """Raises as the nth function begins that the client runs outside its driver, which other tests interrupt."""

    def __init__(self, nth):
        self._countdown = itertools.count(nth, -1)
        self.has_raised = False

    async def repeat_if_interrupted(self, action):
        try:
            sys.setprofile(self._on_event)
            return await action()
        except KeyboardInterrupt:
            return await action()
        finally:
            sys.setprofile(None)

    def _on_event(self, frame, event, _):
        if event != "call" or frame.f_code.co_flags & (CO_COROUTINE | CO_GENERATOR):
            return
        is_ours = os.path.dirname(frame.f_code.co_filename) in (*ABOVE_DRIVER, os.path.join(PACKAGE, "_engine"))
        if is_ours and os.path.dirname(frame.f_back.f_code.co_filename) in ABOVE_DRIVER and next(self._countdown) == 0:
            self.has_raised = True
            raise KeyboardInterrupt


async def result_of(call):
    return await call if hasattr(call, "__await__") else call


def at_every_place(trial):
    for nth in itertools.count():
        signals = Signals(nth)
        asyncio.run(trial(f"trial-{nth}", signals))
        if not signals.has_raised:
            assert nth > 5
            return


@pytest.fixture(autouse=True)
def without_collector():
    """It would run other tests' finalizers in the middle of these."""
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize("kind", KINDS)
def test_a_run_of_tasks_that_is_repeated_keeps_its_workers_place(run, client, kind):
    async def program(name, signals):
        worker = kind(namespace=run, name=name)
        tasks = worker.tasks(name, 1)

        def run_tasks():
            return result_of(
                tasks.run(lambda task: task.map(name + "/sums").merge("k", 1), then_get=(name + "/sums", "k"))
            )

        try:
            value = await (run_tasks() if signals is None else signals.repeat_if_interrupted(run_tasks))
            return value, await result_of(worker.counter(name + "/count").add())
        finally:
            await result_of(worker.close() if kind is muster.Client else worker.aclose())

    async def trial(name, signals):
        client.tasks(name, 1).run(lambda task: task.map(name + "/sums").merge("k", 1))  # So no lease must lapse.
        assert await program(name, signals) == (1, 1)
        assert await program(name, None) == (1, 1)

    asyncio.run(program("imports", None))
    at_every_place(trial)


def test_tasks_are_no_longer_renewed_if_a_signal_cuts_the_end_of_their_loop_short(run, client, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    with muster.Client(namespace=run) as worker:
        with monkeypatch.context() as patch:
            patch.setattr("muster._tasks.loop.Loop.close", interrupt)
            patch.setattr("muster._tasks.loop.Loop.enter", interrupt)
            with pytest.raises(KeyboardInterrupt):
                worker.tasks("left", 1, lease=1, duplicates=False).run(print)
        client.with_deadline(60).tasks("left", 1, duplicates=False).run(lambda _: None)


async def do_an_item(worker):
    await result_of(worker.queue("jobs").put("job"))
    if isinstance(worker, muster.Client):
        with worker.queue("jobs").receive():
            pass
    else:
        async with worker.queue("jobs").receive():
            pass


async def read_after_tasks(worker):
    await result_of(worker.tasks("level", 1).run(lambda _: None, then_get=("sums", "k")))


@pytest.mark.parametrize(("action", "name"), [(do_an_item, None), (read_after_tasks, "ada")])
@pytest.mark.parametrize("kind", KINDS)
def test_no_function_runs_between_a_last_outcome_and_its_caller(run, kind, action, name):
    def note(frame, event, _):
        if event == "call" and frame.f_code is not result_of.__code__:
            begun.append(frame.f_code.co_name)
        elif event == "return" and frame.f_code.co_name == "_hand_over":
            begun.clear()

    async def main():
        worker = kind(namespace=run, name=name)
        try:
            sys.setprofile(note)
            await action(worker)
        finally:
            sys.setprofile(None)
        await result_of(worker.close() if kind is muster.Client else worker.aclose())

    begun = []
    asyncio.run(main())
    assert begun == []
