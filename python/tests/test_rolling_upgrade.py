"""Programs of this release and of the one before it, which MUSTER_PREVIOUS names, in a cluster being upgraded."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
from conftest import ROOT, eventually, free_ports, output_of

import muster

PREVIOUS = os.environ.get("MUSTER_PREVIOUS", "")
pytestmark = pytest.mark.skipif(not PREVIOUS, reason="MUSTER_PREVIOUS is not set: see scripts/previous-release")

PROGRAMS = {"previous": Path(PREVIOUS, "muster"), "current": ROOT / "muster"}
PACKAGES = {"previous": Path(PREVIOUS, "python/src"), "current": Path(muster.__file__).parents[1]}

TRAINING = """
import select, sys, uuid, numpy, muster
from muster.sklearn import RandomForestClassifier

X = numpy.random.default_rng(0).random((3000, 8))

def fitted(run, growth):
    forest = RandomForestClassifier(4, max_depth=4, growth=growth, random_state=0, run=run)
    return forest.fit(X, X.sum(axis=1) > 4).predict_proba(X).tolist()

expected = {growth: fitted(None, growth) for growth in ("levels", "trees")}
with muster.Run(uuid.uuid4().hex, workers=1) as run:
    fits, is_last = 0, False
    while not is_last:
        is_last = bool(select.select([sys.stdin], [], [], 0.2)[0])
        for growth, probabilities in expected.items():
            assert fitted(run, growth) == probabilities
        fits += 1
        assert run.client.counter("fits").add() == fits
        if fits == 1:
            print("training", flush=True)
print(fits)
"""

WORKING = """
import select, sys, muster

with muster.Client() as client, muster.Client(name="ada") as named:
    rounds, is_last, jobs = 0, False, client.queue("jobs-of-this-release")
    while not is_last:
        is_last = bool(select.select([sys.stdin], [], [], 0.2)[0])
        rounds += 1
        tasks = client.tasks(f"round-{rounds}", 20, batch=8, overlap=True)
        total = tasks.run(lambda task: task.map("sums").merge("all", task.index), then_get=("sums", "all"))
        assert total == 190 * rounds
        jobs.put(rounds)
        with jobs.receive() as item:
            assert item == rounds
        assert named.counter("rounds").add() == rounds
        named.checkpoint(b"%d" % rounds)
        if rounds == 1:
            print("working", flush=True)
print(rounds)
"""

DRIVER = """
import json, os, subprocess, sys, uuid, muster, muster.worker

def launch(event):
    serve = "import json, sys, muster.worker; muster.worker.handler(json.loads(sys.argv[1]))"
    command = [sys.executable, "-B", "-c", serve, json.dumps({**event, "idle": 1})]
    subprocess.run(command, env={**os.environ, "PYTHONPATH": sys.argv[1]}, check=True)

with muster.Run(uuid.uuid4().hex, workers=1, launch=launch) as run:
    print(repr(run.executor.submit(lambda: muster.worker.client().counter("made").add()).exception()))
    print(run.client.counter("made").get())
"""


def start_python(release, program, *arguments):
    command = [sys.executable, "-B", "-c", program, *map(str, arguments)]
    environment = {**os.environ, "PYTHONPATH": str(PACKAGES[release])}
    return subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def operate(release, *arguments):
    return subprocess.run([PROGRAMS[release], *map(str, arguments)], check=True, stdout=subprocess.PIPE).stdout


@pytest.fixture
def old_cluster(tmp_path, monkeypatch):
    folder, port = tmp_path / "cluster", free_ports(3)
    monkeypatch.setenv("MUSTER_CLUSTER", ",".join(f"127.0.0.1:{port + index}" for index in range(3)))
    try:
        operate("previous", "local", "start", "--dir", folder, "--port", port)
        yield folder
    finally:
        operate("current", "local", "stop", "--dir", folder)


def replace_node(folder, index, release):
    operate("current", "safe-to-stop", index, "--wait", "2m")
    pid = int((folder / f"node-{index}" / "pid").read_text().split()[0])
    os.kill(pid, signal.SIGTERM)
    eventually(lambda: not Path(f"/proc/{pid}/exe").exists())
    operate(release, "local", "start", "--dir", folder, "--only", index)
    operate("current", "status", "--wait", "2m")


@pytest.mark.slow
def test_both_releases_train_exact_forests_through_a_whole_upgrade_that_goes_back_once(old_cluster):
    kinds = ("previous", TRAINING), ("current", TRAINING), ("current", WORKING)
    with contextlib.ExitStack() as stack:
        programs = [stack.enter_context(start_python(*kind)) for kind in kinds]
        try:
            assert [program.stdout.readline() for program in programs] == ["training\n", "training\n", "working\n"]
            for index, release in (0, "current"), (0, "previous"), (0, "current"), (1, "current"), (2, "current"):
                replace_node(old_cluster, index, release)
            assert json.loads(operate("current", "status", "--json"))["version"] == 7
            operate("current", "upgrade", "finish")
            assert json.loads(operate("current", "status", "--json"))["version"] == 8
            with start_python("current", TRAINING) as latecomer:
                assert output_of(latecomer).startswith("training\n")
        finally:
            rounds = [int(output_of(program)) for program in programs]
    assert min(rounds) > 1


@pytest.mark.parametrize(("driver", "worker"), [("current", "previous"), ("previous", "current")])
@pytest.mark.usefixtures("run")
def test_a_worker_of_another_release_makes_no_call_and_both_are_named(driver, worker):
    failure, calls_made = output_of(start_python(driver, DRIVER, PACKAGES[worker])).splitlines()
    releases = {"previous": "0.7.0", "current": muster.__version__}
    assert f"worker has release {releases[worker]} of Muster, and the driver {releases[driver]}" in failure
    assert calls_made == "0"


HALF_DONE = """
import os, sys, time, muster, muster.worker

def made(size):
    return bytes(size), muster.worker.client().counter("made").add()

with muster.Run(sys.argv[1], workers=1, reuse=True) as run:
    print(run.client.map("run/states").size(), run.client.map("run/data").size())
    print([run.executor.submit(made, size).result()[1] for size in (1, 400_000)], flush=True)
    if sys.argv[2] == "dies":
        waiting = [run.executor.submit(lambda _: time.sleep(600), bytes(300_000 + n)) for n in range(3)]
        while not waiting[0].running():
            time.sleep(0.01)
        os.kill(os.getpid(), 9)
"""


@pytest.mark.usefixtures("run")
def test_a_run_that_the_previous_release_left_half_done_is_cleared_and_its_calls_are_made_again():
    name = uuid.uuid4().hex
    assert start_python("previous", HALF_DONE, name, "dies").communicate(timeout=120)[0] == "0 0\n[1, 2]\n"
    assert output_of(start_python("current", HALF_DONE, name, "ends")) == "0 0\n[3, 4]\n"
