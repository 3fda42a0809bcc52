"""After a signal handler's exception, a worker that numbers its calls must resume. Nothing else notices a change."""

import asyncio
import contextlib
import itertools
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import lacks, output_of, python

import muster

KINDS = [muster.Client, muster.AsyncClient]


class AlarmError(Exception):
    pass


def ring(*_):
    raise AlarmError


@contextlib.contextmanager
def handled_by(handler):
    previous = signal.signal(signal.SIGUSR1, handler)
    try:
        yield
    finally:
        signal.signal(signal.SIGUSR1, previous)


def interrupt():
    with handled_by(ring), pytest.raises(AlarmError):
        signal.raise_signal(signal.SIGUSR1)


def must_resume():
    return pytest.raises(muster.OutcomeUnknownError, match=r"signal handler's exception.* Call resume")


async def outcome(result):
    return await result if hasattr(result, "__await__") else result


@pytest.fixture
def ada(run):
    with muster.Client(namespace=run, name="ada") as ada:
        yield ada


@pytest.mark.parametrize("kind", KINDS)
def test_a_call_counts_once_wherever_a_signal_lands_in_it_or_behind_it(run, client, kind):
    async def trial(name, events_before_signal):
        def send_signal(frame, event, _):
            is_in_loop = "asyncio" in frame.f_code.co_filename  # There it would end the loop, and not the call.
            if is_in_loop or frame.f_code.co_name == "_called_back":
                return
            is_near_caller = this in (frame.f_back, frame.f_back.f_back) or frame.f_code.co_name == "_hand_over"
            is_yield = kind is muster.AsyncClient and event == "return" and not has_outcome
            has_outcome.extend([True] * (frame.f_code.co_name == "_hand_over"))
            if event in ("call", "return") and is_near_caller and not is_yield and next(countdown) == 0:
                signal.raise_signal(signal.SIGUSR1)

        this, countdown, has_outcome = sys._getframe(), itertools.count(events_before_signal, -1), []
        me = kind(namespace=run, name=name)
        add = me.counter(name).add
        assert await outcome(add()) == 1
        try:
            sys.setprofile(send_signal)
            await add() if kind is muster.AsyncClient else add()
            sys.setprofile(None)
            return False
        except AlarmError:
            with must_resume():
                await outcome(add())
            assert [await outcome(call()) for call in (me.resume, add, add)] == [None, 1, 2]
            return True
        finally:
            sys.setprofile(None)
            await outcome(getattr(me, "aclose", me.close)())

    with handled_by(ring):
        for place in itertools.count():
            was_interrupted = asyncio.run(trial(f"worker-{place}", place))
            assert client.counter(f"worker-{place}").get() == 2
            if not was_interrupted:
                break
    assert place > 4


def test_only_calls_that_depend_on_its_place_are_refused_until_it_resumes(ada, client):
    def chain():
        with ada.chain() as links:
            links.counter("c").add()

    client.queue("jobs").put("job")
    ada.counter("c").add()
    ada.checkpoint(b"1")
    interrupt()
    for call in ada.counter("c").add, ada.counter("c").get, ada.queue("jobs").take, chain, lambda: ada.checkpoint(b""):
        with must_resume():
            call()
    ada.tasks("t", 1).run(lambda task: task.counter("others").add())
    assert (ada.step("one").counter("others").add(), ada.unrecorded().counter("c").get()) == (2, 1)
    assert (ada.resume(), ada.counter("c").add(), ada.queue("jobs").take()) == (b"1", 2, "job")
    ada.resume()
    interrupt()
    with must_resume():
        ada.counter("c").add()


def test_a_worker_that_has_numbered_no_call_need_not_resume(ada):
    ada.resume()
    ada.step("one").counter("c").add()
    interrupt()
    ada.checkpoint(b"1")
    assert ada.counter("c").add() == 2


def test_a_handler_that_returns_changes_nothing_even_while_it_runs(ada):
    counts = [ada.counter("c").add()]
    with handled_by(lambda *_: counts.append(ada.counter("c").add())):
        signal.raise_signal(signal.SIGUSR1)
    assert [*counts, ada.counter("c").add()] == [1, 2, 3]


def test_a_handler_that_another_installs_counts_too(ada):
    ada.counter("c").add()
    with handled_by(lambda number, _: signal.signal(number, ring)):
        signal.raise_signal(signal.SIGUSR1)
        with pytest.raises(AlarmError):
            signal.raise_signal(signal.SIGUSR1)
    with must_resume():
        ada.counter("c").add()


def test_a_client_of_other_threads_goes_on_but_none_may_repeat_the_main_threads_call(run, ada):
    with muster.Client(namespace=run, name="bob") as bob, ThreadPoolExecutor(1) as pool:
        assert (ada.counter("a").add(), pool.submit(bob.counter("b").add).result()) == (1, 1)
        interrupt()
        assert pool.submit(bob.counter("b").add).result() == 2
        with must_resume():
            pool.submit(ada.counter("a").add).result()
        assert [pool.submit(call).result() for call in (ada.resume, ada.counter("a").add)] == [None, 1]


PRELUDE = """
import asyncio, signal, sys
import muster
signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's background job ignores it.
ada = muster.Client(namespace=sys.argv[1], name="ada")

def count_or_refusal():
    try:
        return ada.counter("c").add()
    except muster.OutcomeUnknownError:
        return "refused"

def press_ctrl_c():
    try:
        signal.raise_signal(signal.SIGINT)
    except KeyboardInterrupt:
        pass
"""


def test_ctrl_c_counts_and_every_handler_is_seen_as_it_was_installed(run):
    program = f"""{PRELUDE}
async def main():
    return count_or_refusal()

assert count_or_refusal() == 1
assert asyncio.run(main()) == 2  # It installs a handler if it finds Python's, and puts that back if it finds its own.
assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
assert signal.signal(signal.SIGUSR1, print) is signal.SIG_DFL
assert signal.getsignal(signal.SIGUSR1) is signal.signal(signal.SIGUSR1, signal.SIG_IGN) is print
press_ctrl_c()
print(count_or_refusal())
"""
    assert output_of(python("-c", program, run)) == "refused\n"


@pytest.mark.skipif(sys.version_info < (3, 11), reason="before that, Ctrl-C raises in `asyncio.run` too")
def test_ctrl_c_in_asyncio_run_is_still_a_cancellation_after_which_a_worker_goes_on(run):
    program = f"""{PRELUDE}
async def main():
    try:
        signal.raise_signal(signal.SIGINT)
        await asyncio.sleep(60)
    except asyncio.CancelledError:
        return count_or_refusal()

print(count_or_refusal(), asyncio.run(main()))
"""
    assert output_of(python("-c", program, run)) == "1 2\n"


@pytest.mark.parametrize("kind", KINDS)
def test_a_handler_that_cancels_a_task_just_as_it_returns_a_result_counts_too(run, kind):
    async def add():
        count = await outcome(me.counter("c").add())
        signal.raise_signal(signal.SIGUSR1)
        return count

    async def main():
        with pytest.raises(asyncio.CancelledError):
            await asyncio.ensure_future(add())
        with must_resume():
            await outcome(me.counter("c").add())
        assert [await outcome(call()) for call in (me.resume, me.counter("c").add)] == [None, 1]

    with (
        handled_by(lambda *_: asyncio.current_task().cancel()),
        contextlib.closing(kind(namespace=run, name="a")) as me,
    ):
        asyncio.run(main())


def test_a_signal_beside_another_cancellation_does_not(ada):
    async def sleep():
        try:
            await asyncio.sleep(60)
        finally:
            signal.raise_signal(signal.SIGUSR1)

    ada.counter("c").add()
    with handled_by(lambda *_: None), pytest.raises(asyncio.TimeoutError):
        asyncio.run(asyncio.wait_for(sleep(), 0.01))
    assert ada.counter("c").add() == 2


def test_a_handler_that_c_code_has_put_over_pythons_stays(run):
    program = f"""{PRELUDE}
import faulthandler
faulthandler.register(signal.SIGINT, sys.stdout)
print(count_or_refusal(), flush=True)
press_ctrl_c()
print(count_or_refusal())
"""
    first, *traceback, last = output_of(python("-c", program, run)).splitlines()
    assert (first, last) == ("1", "2")
    assert "in press_ctrl_c" in "".join(traceback)


def test_the_package_can_be_imported_afresh(run):
    program = f"""{PRELUDE}
count_or_refusal()
for module in [name for name in sys.modules if name.split(".")[0] == "muster"]:
    del sys.modules[module]
import muster
ada = muster.Client(namespace=sys.argv[1], name="bob")
print(count_or_refusal())
press_ctrl_c()
print(count_or_refusal())
"""
    assert output_of(python("-c", program, run)).split() == ["2", "refused"]


def test_a_process_that_numbers_no_calls_keeps_the_interpreters_functions(run):
    program = f"""{PRELUDE}
import _signal
before = _signal.signal, _signal.getsignal
muster.Client(namespace=sys.argv[1]).counter("c").add()
ada.step("one").counter("c").add()
print(before == (_signal.signal, _signal.getsignal))
"""
    assert output_of(python("-c", program, run)) == "True\n"


@pytest.mark.parametrize("library", ["gevent", "eventlet"])
def test_it_counts_in_any_green_thread_whose_own_timeout_can_still_be_repeated(run, library):
    if lacks(library):
        pytest.skip(f"{library} is not installed")
    patch = "from gevent.monkey import patch_all" if library == "gevent" else "patch_all = green.monkey_patch"
    program = f"""
import {library} as green
{patch}
patch_all()
{PRELUDE}
import threading

def work():
    print(count_or_refusal())
    with green.Timeout(0.05, False):
        ada.value("late").wait()
    muster.Client(namespace=sys.argv[1]).value("late").set("set")
    print(ada.value("late").wait())
    press_ctrl_c()
    print(count_or_refusal())

thread = threading.Thread(target=work)
thread.start()
thread.join()
"""
    assert output_of(python("-W", "ignore", "-c", program, run)).split() == ["1", "set", "refused"]
