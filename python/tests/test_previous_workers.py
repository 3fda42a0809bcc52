"""Named workers that release 0.6.0 left half done, in its own data folder, carry on or are refused."""

import shutil
import subprocess
import uuid
from pathlib import Path

import pytest
from conftest import ROOT, command, eventually, fails_with
from test_one_process import in_a_fork

import muster

RECORDED = Path(__file__).parent / "half_done_workers"
#: The folder's own, which no other test uses.
ADDRESS = "127.12.3.1:15000"


def succeeds(*arguments):
    return subprocess.run([ROOT / "muster", *arguments, "--cluster", ADDRESS], check=False).returncode == 0


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory):
    """The settings of a client for the workers' namespace, in the folder of scripts/record-half-done-workers."""
    folder = tmp_path_factory.mktemp("previous")
    shutil.unpack_archive(RECORDED / "0.6.0.zip", folder)
    (folder / "mark").write_text(str(uuid.uuid4()))  # Or another run of this folder would make it an old copy.
    with subprocess.Popen([ROOT / "muster", "node", "--data", folder, "--listen", ADDRESS]) as node:
        try:
            # An unpacked folder is a copy, for which an operator may have to vouch.
            eventually(lambda: succeeds("status", "--wait", "1s") or succeeds("trust-disk", "--all"))
            command("status", "--cluster", ADDRESS, "--wait", "1m")
            yield {"cluster": ADDRESS, "namespace": (RECORDED / "token.txt").read_text().strip(), "deadline": 120}
        finally:
            node.kill()


def diverges():
    return pytest.raises(muster.DidNotHappenError, match=r"DIVERGED: .* 0\.6\.0 .* released or lost")


def numbered(me, jobs, count, _plain):
    assert (me.resume(), me.queue(jobs).take()) == (b"1", "x")
    with me.chain() as chain:
        results = chain.counter(count).add(), chain.counter(count).get()
    assert [result.result() for result in results] == [2, 2]
    assert (me.queue(jobs).take(), me.counter(count).add()) == ("y", 3)
    return 3, ["z"]


def keyed(me, jobs, count, _plain):
    assert (me.resume(), me.step("job").queue(jobs).take()) == (b"1", "x")
    assert [me.counter(count).add() for _ in range(2)] == [2, 3]
    return 3, ["y", "z"]


def confirmed(me, jobs, count, _plain):
    with fails_with(muster.DidNotHappenError, muster.Status.BAD_ARGUMENT):
        me.queue(jobs).receive()
    assert (me.queue(jobs).take(), me.counter(count).add()) == ("x", 1)
    return 1, ["y", "z"]


def confirmed_by_key(me, _jobs, count, _plain):
    assert me.resume() == b"1"
    me.checkpoint(b"again")
    assert (me.resume(), me.counter(count).add(), me.counter(count).add()) == (b"again", 2, 3)
    return 3, ["y", "z"]


def released(me, jobs, _count, _plain):
    with diverges():
        me.queue(jobs).take()
    return 0, ["y", "z"]


def released_by_key(me, jobs, _count, _plain):
    with diverges():
        me.step("job").queue(jobs).take()
    return 0, ["y", "z"]


def released_before_a_checkpoint(me, jobs, count, _plain):
    assert (me.resume(), me.counter(count).add(), me.step("next job").queue(jobs).take()) == (b"1", 1, "x")
    return 1, ["y", "z"]


def released_with_no_room(me, jobs, _count, _plain):
    """The key has no record, so a take would pass the item that was confirmed under it afterwards."""
    for _ in range(2):
        me.resume()
        with diverges():
            me.step("job").queue(jobs).take()
        me.checkpoint(b"2")
    return 0, ["y", "z"]


def forked(me, _jobs, count, _plain):
    def child():
        with pytest.raises(RuntimeError, match="cannot be used in a fork"):
            me.step("child").counter(count).add()

    assert me.counter(count).add() == 1
    in_a_fork(child)
    assert (me.counter(count).add(), me.step("child").counter(count).add()) == (3, 2)
    return 3, ["x", "y", "z"]


def holding(me, jobs, count, plain):
    eventually(lambda: plain.queue(jobs).peek() == "x")
    assert (me.counter(count).add(), me.queue(jobs).take(), me.step("count/x").counter(count).add()) == (1, "x", 2)
    return 2, ["y", "z"]


RERUNS = [
    numbered,
    keyed,
    confirmed,
    confirmed_by_key,
    released,
    released_by_key,
    released_before_a_checkpoint,
    released_with_no_room,
    forked,
    holding,
]


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_each_carries_on_or_is_refused_and_counts_nothing_twice(upgraded):
    """Each rerun returns what its counter and its queue must then hold."""
    with muster.Client(**upgraded) as plain:
        for rerun in RERUNS:
            name = rerun.__name__.replace("_", " ")
            jobs, count = f"{name}/jobs", f"{name}/count"
            with muster.Client(name=name, **upgraded) as me:
                expected = rerun(me, jobs, count, plain)
            assert (plain.counter(count).get(), list(iter(plain.queue(jobs).poll, None))) == expected, name


def test_what_came_with_version_7_is_refused_until_the_upgrade_is_finished(upgraded):
    with muster.Client(**upgraded) as client:
        jobs = client.queue("jobs")
        for call in (
            lambda: jobs.put_all([1]),
            lambda: jobs.poll_many(1),
            lambda: client.map("m").get_all([]),
            lambda: client.team("team", 1).level(0).run(print),
            lambda: muster.Run("unraised", workers=1, cluster=ADDRESS),
        ):
            with pytest.raises(muster.DidNotHappenError, match="upgrade finish"):
                call()
    words = "call", "queue", "jobs", "take-many", "2", "--cluster", ADDRESS
    refused = subprocess.run([ROOT / "muster", *words], capture_output=True, text=True, check=False)
    assert "`muster upgrade finish`" in refused.stderr


def test_until_then_each_tiny_task_sees_the_writes_of_those_before_it(upgraded):
    with muster.Client(**upgraded) as client:
        done, seen = client.counter("tiny"), []
        tiny = client.tasks("tiny/tasks", 5, batch=5, overlap=True)
        tiny.run(lambda task: (seen.append(done.get()), task.counter("tiny").add()))
    assert seen == [0, 1, 2, 3, 4]
