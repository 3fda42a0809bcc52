"""A holder keeps its leases through a call that holds the GIL, unless it is killed or stopped meanwhile."""

import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from conftest import eventually, output_of, python

HOLDER = """
import asyncio, ctypes, os, sys, time
import muster
run, name, seconds = sys.argv[1:]

def compute(_task):
    if name == "killed" and os.fork() == 0:
        os.close(1)
        muster.Client(namespace=run).value("over").wait(limit=100)
        os._exit(0)
    print("holding", flush=True)
    until = time.monotonic() + int(seconds)
    while time.monotonic() < until:
        ctypes.PyDLL(None).usleep(400_000 if name == "busy" else 1_000_000 * int(seconds))

async def main():
    async with muster.AsyncClient(namespace=run) as client:
        async with client.semaphore(name + " lock").hold(), client.queue(name).receive():
            compute(None)

if name in ("asyncio", "busy"):
    asyncio.run(main())
else:
    with muster.Client(namespace=run) as client, client.semaphore(name + " lock").hold(), client.queue(name).receive():
        client.tasks(name + " tasks", 1, duplicates=False).run(compute)
"""


def start_holder(run, client, name, seconds):
    client.queue(name).put("job")
    client.semaphore(f"{name} lock").init(1)
    holder = python("-W", "ignore", "-c", HOLDER, run, name, seconds)
    assert holder.stdout.readline() == "holding\n"
    return holder


def tasks_done_by_rival(client, name):
    done = []
    client.tasks(f"{name} tasks", 1, duplicates=False).run(done.append)
    return len(done)


def a_blocking_holder_keeps_all(run, client):
    holder = start_holder(run, client, "blocking", 15)
    assert tasks_done_by_rival(client, "blocking") == 0
    assert (output_of(holder), client.queue("blocking").size()) == ("", 0)


def so_does_a_coroutine(run, client):
    assert (output_of(start_holder(run, client, "asyncio", 15)), client.queue("asyncio").size()) == ("", 0)


def so_does_one_that_makes_many_shorter_calls(run, client):
    assert (output_of(start_holder(run, client, "busy", 15)), client.queue("busy").size()) == ("", 0)


def a_stopped_holder_loses_all(run, client, name="stopped", number=signal.SIGSTOP):
    with start_holder(run, client, name, 600) as holder:
        try:
            assert client.queue(name).take(limit=6) is None  # The standby has taken over by then.
            holder.send_signal(number)
            assert client.queue(name).take(limit=60) == "job"
            assert client.semaphore(f"{name} lock").try_acquire(limit=60) is not None
            assert tasks_done_by_rival(client, name) == 1
        finally:
            holder.kill()


def so_does_a_killed_one_whose_child_lives(run, client):
    a_stopped_holder_loses_all(run, client, "killed", signal.SIGKILL)
    client.value("over").set(1)


def what_a_holder_has_dropped_is_not_kept_for_it(run, client):
    client.semaphore("dropped").init(1)
    client.semaphore("dropped").hold()
    eventually(client.semaphore("dropped").available)


TWO_JOBS = """
import asyncio, ctypes, sys
import muster

async def job(client):
    async with client.queue("two jobs").receive():
        ctypes.PyDLL(None).sleep(seconds.pop())

async def main():
    async with muster.AsyncClient(namespace=sys.argv[1]) as client:
        await client.ready()
        jobs = asyncio.gather(job(client), job(client))
        await asyncio.sleep(1)
        for item in "xy":  # This blocks the loop, so both grants come in one turn.
            muster.Client(namespace=sys.argv[1]).queue("two jobs").put(item)
        ctypes.PyDLL(None).usleep(200_000)
        await jobs

seconds = [0, 15]
asyncio.run(main())
"""

HELD_UP = """
import ctypes, sys
import muster

def hold_up(frame, event, _):
    if event == "call" and frame.f_code.co_name == "add" and frame.f_globals["__name__"] == "muster._leases.standby":
        sys.setprofile(None)
        print("held up")
        ctypes.PyDLL(None).sleep(15)  # As another thread may, just before the standby is told.

lock = muster.Client(namespace=sys.argv[1]).semaphore("held up")
lock.init(1)
sys.setprofile(hold_up)
with lock.hold():
    pass
"""

#: It adopts orphans, as a container's first process does. So the standby is its only child.
ADOPTER = """
import ctypes, multiprocessing, os, pathlib, signal, sys, time
import muster
from muster._leases.standby import _standby, await_standby
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
lock = muster.Client(namespace=sys.argv[1]).semaphore(str(os.getpid()))
lock.init(1)

def children(parent=None):
    for stat in pathlib.Path("/proc").glob("[0-9]*/stat"):
        try:
            if int(stat.read_bytes().rpartition(b")")[2].split()[1]) == (parent or os.getpid()):
                yield int(stat.parent.name)
        except OSError:
            pass

def job():
    with lock.hold():
        pass
"""


def a_job_that_has_yet_to_wake_can_still_confirm_its_item(run, client):
    assert (output_of(python("-c", TWO_JOBS, run)), client.queue("two jobs").size()) == ("", 0)


def a_thread_that_is_held_up_gets_no_expired_permit(run, client):
    assert output_of(python("-c", HELD_UP, run)) == "held up\n"


def the_standby_outlives_a_signal_to_the_whole_job(run, client):
    program = f"""{ADOPTER}
with lock.hold():
    os.kill(next(children()), signal.SIGTERM)
    ctypes.PyDLL(None).sleep(15)
"""
    assert output_of(python("-c", program, run)) == ""


def a_new_standby_is_told_of_earlier_leases(run, client):
    program = f"""{ADOPTER}
import threading
is_told, tell_all = threading.Event(), _standby._tell_all
with lock.hold():
    await_standby()
    _standby._tell_all = lambda outbox: (tell_all(outbox), is_told.set())
    os.killpg(os.getpgid(next(children())), signal.SIGKILL)
    assert is_told.wait(60)
    await_standby()
    ctypes.PyDLL(None).sleep(15)
"""
    assert output_of(python("-c", program, run)) == ""


def an_adopted_standby_ends_when_it_is_idle_and_another_follows(run, client):
    program = f"""{ADOPTER}
signal.alarm(90)
job()
os.wait()
print(list(children()))
with lock.hold():
    ctypes.PyDLL(None).sleep(15)
"""
    assert output_of(python("-c", program, run)) == "[]\n"


def test_joined_children_leave_no_standbys_to_a_parent_that_adopts_orphans(run):
    program = f"""{ADOPTER}
signal.alarm(60)
own = os.fork() or os._exit(7)
child = multiprocessing.get_context("fork").Process(target=job)
child.start()
child.join()
while list(children()) != [own]:
    time.sleep(0.01)
print(child.exitcode, os.waitstatus_to_exitcode(os.waitpid(own, 0)[1]))
"""
    assert output_of(python("-c", program, run)) == "0 7\n"


def test_importing_muster_is_enough_for_that(run):
    job = f"import muster, os; muster.Client(namespace={run!r}).tasks('t', 1).run(id); os._exit(0)"
    program = f"""
import contextlib, ctypes, os, signal, subprocess, sys, time
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
import muster
signal.alarm(90)
subprocess.run([sys.executable, "-c", {job!r}], check=True)
with contextlib.suppress(ChildProcessError):
    while True:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        time.sleep(0.01)
print("no child is left")
"""
    assert output_of(python("-c", program)) == "no child is left\n"


def test_reaping_outlasts_a_lack_of_descriptors():
    program = """
import os, resource
from muster._leases.reaping import reap_standbys
child = os.fork() or os._exit(0)
os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
reap_standbys()
print("returned")
"""
    assert output_of(python("-c", program)) == "returned\n"


def test_the_reaper_lets_gevents_loop_end():
    pytest.importorskip("gevent")
    program = """
import gevent.monkey
gevent.monkey.patch_all()
import ctypes
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
import muster
print(gevent.wait(timeout=30))
"""
    assert output_of(python("-c", program)) == "True\n"


def test_the_reaper_does_not_use_a_programs_mock_of_sleep():
    program = """
import ctypes, threading, unittest.mock
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
import muster
with unittest.mock.patch("time.sleep") as sleep:
    threading.Event().wait(2.5)
print(sleep.call_count)
"""
    assert output_of(python("-c", program)) == "0\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its parent can reap a process")
def test_nor_do_they_to_one_that_never_imports_muster(run):
    job = f"import muster, os; muster.Client(namespace={run!r}).tasks('t', 1).run(id); os._exit(0)"
    program = f"""
import contextlib, ctypes, os, subprocess, sys
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
subprocess.run([sys.executable, "-c", {job!r}], check=True)
with contextlib.suppress(ChildProcessError):
    print(os.wait())
"""
    assert output_of(python("-c", program)) == ""


def lease_outlasts(killing, run, client):
    """The holder's own thread is kept from renewing, and so from starting another standby, even during the killing."""
    program = f"""{ADOPTER}
from muster._leases.renewals import LeaseKeeper
libc = ctypes.PyDLL(None)

def only_child(parent=None, but=None):
    while not (found := set(children(parent)) - {{but}}):
        pass
    return found.pop()

with lock.hold():
    await_standby()
    LeaseKeeper._renew_those_due = lambda *_: None
    standby = only_child()
    understudy = only_child(standby)
    {killing}
    print(flush=True)
    libc.sleep(600)
"""
    with python("-c", program, run) as holder:
        try:
            assert holder.stdout.readline() == "\n"
            assert client.semaphore(str(holder.pid)).try_acquire(limit=30) is None
        finally:
            holder.kill()


def test_a_lease_outlasts_a_standby_that_is_killed_while_the_gil_is_held(run, client):
    killings = [
        "libc.kill(standby, 9)",
        "libc.kill(standby, 9); only_child(understudy); libc.kill(understudy, 9)",
        "libc.kill(understudy, 9); only_child(standby, but=understudy); libc.kill(standby, 9)",
    ]
    tell_at_once([partial(lease_outlasts, killing) for killing in killings], run, client)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing is left that can run")
def test_a_lease_outlasts_a_standby_that_is_killed_with_its_understudy(run, client):
    lease_outlasts("libc.killpg(os.getpgid(standby), 9)", run, client)


def test_an_understudy_has_the_live_messages_after_its_notes_are_begun_again(tmp_path):
    successor = (
        "import sys, muster._leases.understudy as u; print(*u.inherited_messages(), file=open(sys.argv[1], 'w'))"
    )
    program = f"""
import pickle, sys
from muster._leases import understudy as _understudy
live = ["first"]
understudy = _understudy.Understudy([sys.executable, "-c", {successor!r}, sys.argv[1]], lambda: live)
live = ["kept"]
understudy.note(pickle.dumps(bytes(_understudy._MOST_ADDED_BYTES)))
understudy.note(pickle.dumps("later"))
understudy.note(pickle.dumps("cut short")[:-3])
"""
    (tmp_path / "read").touch()
    output_of(python("-c", program, tmp_path / "read"))
    eventually((tmp_path / "read").read_text)
    assert (tmp_path / "read").read_text() == "kept later\n"


def test_what_takes_more_than_a_term(run, client):
    """They only wait, so they run at once."""
    stories = [
        a_blocking_holder_keeps_all,
        so_does_a_coroutine,
        so_does_one_that_makes_many_shorter_calls,
        a_stopped_holder_loses_all,
        so_does_a_killed_one_whose_child_lives,
        what_a_holder_has_dropped_is_not_kept_for_it,
    ]
    tell_at_once(stories, run, client)


def test_no_lease_goes_without_a_standby(run, client):
    stories = [
        a_job_that_has_yet_to_wake_can_still_confirm_its_item,
        a_thread_that_is_held_up_gets_no_expired_permit,
        the_standby_outlives_a_signal_to_the_whole_job,
        a_new_standby_is_told_of_earlier_leases,
        an_adopted_standby_ends_when_it_is_idle_and_another_follows,
    ]
    tell_at_once(stories, run, client)


def tell_at_once(stories, run, client):
    with ThreadPoolExecutor(len(stories)) as pool:
        for story in [pool.submit(story, run, client) for story in stories]:
            story.result()


def test_a_program_has_no_child_that_it_did_not_start(run):
    program = f"""
import muster, os
muster.Client(namespace={run!r}).tasks("t", 1).run(lambda task: None)
try:
    print(os.waitpid(-1, os.WNOHANG))
except ChildProcessError:
    print("none")
"""
    assert output_of(python("-c", program)) == "none\n"


@pytest.mark.parametrize(
    "is_frozen",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="a frozen executable has no standby"))],
)
def test_a_short_lease_of_a_task_is_kept_too(run, client, is_frozen):
    program = f"""
import ctypes, muster, sys
sys.frozen = {is_frozen}
def compute(_task):
    print(flush=True)
    ctypes.PyDLL(None).sleep(600)
muster.Client(namespace={run!r}).tasks("{{t}}", 1, lease=5).run(compute)
"""
    with python("-c", program) as holder:
        try:
            holder.stdout.readline()
            client.value("{t}never").wait(limit=7)  # In the lease's own group, since a busy group's clock runs slow.
            assert client.tasks("{t}", 1).status()["lapsed"] == 0
        finally:
            holder.kill()


def test_a_standby_starts_under_gevent_though_its_shell_has_already_ended():
    pytest.importorskip("gevent")
    program = """
import gevent.monkey
gevent.monkey.patch_all()
import ctypes, signal, sys
from muster._leases.standby import Terms, _Message, _standby

def dawdle(frame, event, function):
    if event == "c_return" and function.__name__ == "posix_spawn":
        ctypes.CDLL(None).sleep(1)

signal.alarm(20)
sys.setprofile(dawdle)
_standby.tell(_Message(0, 0, 0, Terms(b"", b"", 3, float("inf"))))
assert _standby._ends
print("started")
"""
    assert output_of(python("-c", program)) == "started\n"


def test_a_short_lease_is_kept_though_the_standby_is_slow_to_start(run, client, tmp_path):
    (tmp_path / "python").write_text(f'#!/bin/sh\nsleep 12\nexec "{sys.executable}" "$@"')
    (tmp_path / "python").chmod(0o755)
    program = f"""
import ctypes, muster, sys
sys.executable = {str(tmp_path / "python")!r}
def compute(_task):
    print(flush=True)
    ctypes.PyDLL(None).sleep(600)
muster.Client(namespace={run!r}).tasks("{{t}}", 1, lease=8).run(compute)
"""
    with python("-c", program) as holder:
        try:
            holder.stdout.readline()
            client.value("{t}never").wait(limit=10)
            assert client.tasks("{t}", 1).status()["lapsed"] == 0
        finally:
            holder.kill()
