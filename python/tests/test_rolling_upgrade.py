"""Programs of this release and of the one before it, which MUSTER_PREVIOUS names, in a cluster being upgraded."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import output_of

import muster

PREVIOUS = os.environ.get("MUSTER_PREVIOUS", "")
pytestmark = pytest.mark.skipif(not PREVIOUS, reason="MUSTER_PREVIOUS is not set: see scripts/previous-release")

PACKAGES = {"previous": Path(PREVIOUS, "python/src"), "current": Path(muster.__file__).parents[1]}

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


@pytest.mark.parametrize(("driver", "worker"), [("current", "previous"), ("previous", "current")])
@pytest.mark.usefixtures("run")
def test_a_worker_of_another_release_makes_no_call_and_both_are_named(driver, worker):
    failure, calls_made = output_of(start_python(driver, DRIVER, PACKAGES[worker])).splitlines()
    releases = {"previous": "0.6.0", "current": muster.__version__}
    assert f"worker has release {releases[worker]} of Muster, and the driver {releases[driver]}" in failure
    assert calls_made == "0"
