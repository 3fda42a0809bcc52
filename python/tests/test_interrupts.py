"""An exception from a signal handler or a green thread's timeout may land between any two lines of the client."""

import asyncio
import contextlib
import errno
import faulthandler
import itertools
import os
import select
import signal
import sys
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import ROOT, eventually, lacks, python
from test_closing import has_waiter

import muster

VARIANTS = [
    ("blocking", "alone"),
    ("blocking", "shared"),
    ("blocking", "named"),
    ("blocking", "parties"),
    # Python 3.11 can crash when a tracing function raises in a coroutine.
    *(
        []
        if sys.version_info[:2] == (3, 11) and "CI" not in os.environ
        else [("asyncio", "alone"), ("asyncio", "shared")]
    ),
    *([] if lacks("gevent") else [("gevent", "shared")]),
]


def test_an_exception_at_any_line_garbles_no_call_and_loses_nothing(client):
    """The workers mostly wait for the cluster, so they run at once."""
    faulthandler.cancel_dump_traceback_later()  # Each has its own, and on few cores they take minutes.
    with contextlib.ExitStack() as running:
        workers = {}
        for variant in VARIANTS:
            run = client.namespaces.create(uuid.uuid4().hex).token
            workers[variant] = running.enter_context(python(ROOT / "python/tests/interrupted_worker.py", *variant, run))
        lines_tried = {variant: int(worker.communicate()[0] or 0) for variant, worker in workers.items()}
    assert min(lines_tried.values()) > 500, lines_tried


@pytest.mark.parametrize("library", ["gevent", "eventlet"])
def test_no_other_green_thread_runs_inside_a_turn(cluster, run, library):
    if lacks(library):
        pytest.skip(f"{library} is not installed")
    program = f"""
import {library}
if "{library}" == "gevent":
    import gevent.monkey
    gevent.monkey.patch_all()
else:
    eventlet.monkey_patch()
import greenlet, muster, time, traceback

def note(_event, greenlets):
    stack = traceback.extract_stack(greenlets[0].gr_frame) if greenlets[0].gr_frame else []
    switches.append([frame.name for frame in stack if "muster" in frame.filename])

switches = []
greenlet.settrace(note)
for address in {cluster.nodes[0]!r}, {cluster.nodes[0].replace("127.0.0.1", "localhost")!r}:
    with muster.Client(address, namespace={run!r}) as client:
        for _ in range(3):
            client.value("large").set(bytes(8 << 20))
            time.sleep(0.02)
assert any("_see_through" in stack for stack in switches)
assert not (in_turns := [stack for stack in switches if "_take" in stack]), in_turns
"""
    with python("-c", program) as process:
        assert process.wait(120) == 0


def test_consumers_that_are_cancelled_as_their_items_come_lose_none(run, client):
    async def cancel_and_close():
        async with muster.AsyncClient(namespace=run) as worker:
            take = worker.queue("jobs").take()
            client.queue("jobs").put("job")
            await worker.ready()
            await asyncio.wait([take.send(None)])  # The item has come, and the consumer has yet to run.
            asyncio.get_running_loop().call_soon(take.close)

    asyncio.run(cancel_and_close())
    assert client.queue("jobs").poll() == "job"


def test_closing_takes_an_item_back_from_a_task_whose_loop_has_stopped(run, client):
    worker = muster.AsyncClient(namespace=run)
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        take = loop.create_task(worker.queue("stopped").take())
        loop.run_until_complete(asyncio.to_thread(eventually, lambda: has_waiter(client, "stopped")))
        client.queue("stopped").put("job")
        driver = worker._session.driver()
        link = driver._links[driver.engine.home.current]  # A slow node may have made it open a second.
        eventually(lambda: select.select([link.socket], [], [], 0)[0])  # So closing finds the grant.
        worker.close()
        assert client.queue("stopped").poll() == "job"
        with pytest.raises(muster.OutcomeUnknownError):
            loop.run_until_complete(take)


def test_an_exception_is_not_swallowed_while_a_named_take_is_being_ended(run, client):
    def interrupt(frame, event, _):
        if event == "call" and frame.f_code.co_name == "ask":
            callers = [caller.f_code.co_name for caller, _ in traceback.walk_stack(frame)]
            if "_stop" in callers:
                raise KeyboardInterrupt

    with ThreadPoolExecutor(1) as pool, muster.Client(namespace=run, name="ada") as ada:
        pool.submit(ada.queue("unswallowed").take)
        eventually(lambda: has_waiter(client, "unswallowed"))
        try:
            sys.setprofile(interrupt)
            with pytest.raises(KeyboardInterrupt):
                ada.close()
        finally:
            sys.setprofile(None)


@contextlib.contextmanager
def handled_while_waiting(handler, has_begun):
    """Runs the handler as a signal's, when this thread is about to poll for a wait that has begun."""

    def signal_in_poll(_frame, event, function):
        if event == "c_call" and function.__name__ == "poll":
            sys.setprofile(None)
            eventually(has_begun)
            os.kill(os.getpid(), signal.SIGUSR1)

    previous = signal.signal(signal.SIGUSR1, lambda *_: handler())
    try:
        sys.setprofile(signal_in_poll)
        yield
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGUSR1, previous)


@pytest.fixture
def worker(cluster, run):
    """It is connected and has a fresh stamp, so its next call is sent before it polls."""
    with muster.Client(cluster.nodes, nodes="only-given", namespace=run) as worker:
        worker.counter("connected").add()
        yield worker


def test_a_signal_handler_that_closes_the_client_sees_the_closing_through(client, worker):
    sizes = []

    def close():
        client.queue("handled").put("job")
        worker.close()
        sizes.append(client.queue("handled").size())  # It could end the process here.

    with handled_while_waiting(close, lambda: has_waiter(client, "handled")), pytest.raises(muster.OutcomeUnknownError):
        worker.queue("handled").take()
    assert sizes == [1]


def test_other_threads_go_on_while_a_signal_handler_waits_for_them(client, worker):
    def join_producer():
        pool.submit(worker.queue("joined").put, "job").result(timeout=30)

    with ThreadPoolExecutor(1) as pool, handled_while_waiting(join_producer, lambda: has_waiter(client, "joined")):
        assert worker.queue("joined").take() == "job"


@pytest.mark.parametrize("number", [errno.ENOENT, errno.ECONNRESET, errno.ETIMEDOUT, errno.EAGAIN])
def test_a_signal_handlers_os_error_is_not_taken_for_the_connections(client, worker, number):
    def fail(*_):
        raise OSError(number, "from the handler")

    def signal_after_read(_frame, event, function):
        if event == "c_return" and function.__name__ == "recv":
            sys.setprofile(None)
            signal.raise_signal(signal.SIGUSR1)

    client.queue("handled").put("job")
    previous = signal.signal(signal.SIGUSR1, fail)
    try:
        sys.setprofile(signal_after_read)
        with pytest.raises(OSError, match="from the handler"):
            worker.with_deadline(10).queue("handled").take()
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGUSR1, previous)
    assert worker.with_deadline(30).queue("handled").take() == "job"


@pytest.mark.parametrize("kind", [muster.Client, muster.AsyncClient])
def test_a_signal_handlers_refusal_is_not_taken_for_that_of_the_call_which_it_interrupts(run, client, kind):
    async def add(worker, name):
        result = worker.counter(name).add()
        return await result if kind is muster.AsyncClient else result

    async def add_with_signal_after(worker, calls, name):
        def interrupt(frame, event, _):
            if event == "call" and "muster" in frame.f_globals["__name__"] and next(countdown) == 0:
                raise muster.DidNotHappenError(muster.Status.FULL, "a call that the handler made")

        countdown = itertools.count(calls, -1)
        await add(worker, "connected")
        try:
            sys.setprofile(interrupt)
            await add(worker, name)
        except muster.MusterError as error:
            told[name] = type(error)
        finally:
            sys.setprofile(None)
        return next(countdown) < 0

    async def main():
        with contextlib.closing(kind(namespace=run)) as worker:
            for calls in itertools.count():
                if not await add_with_signal_after(worker, calls, f"c{calls}"):
                    return

    told = {}
    asyncio.run(main())
    assert {error for name, error in told.items() if client.counter(name).get()} == {muster.OutcomeUnknownError}
