import inspect
import json
import os
import re
import shlex
import socket
import subprocess
import sys
import threading
import time
import uuid
from base64 import b64decode
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from types import SimpleNamespace

import pyarrow
import pyarrow.parquet
import pytest
from conftest import ROOT, eventually, output_of, python
from platforms import (
    Processes,
    kubectl,
    kubernetes_on_loopback,
    lambda_on_loopback,
    objects,
    printed_by,
    slurm_on_loopback,
    worker_environment,
)
from test_manual import examples

import muster
import muster.worker
from muster._fleet import launched, pace
from muster.launch import _aws_lambda, _lambda_client, _lambda_helpers

PAGE = (ROOT / "docs/platforms.md").read_text(encoding="utf-8")
SECRET = "s3cr3t 'x' \"y\" $(touch oops) `touch oops`\n$HOME"


@pytest.fixture
def name(run, monkeypatch):
    monkeypatch.setattr(pace, "_FIRST_PAUSE_SECONDS", 0.001)
    monkeypatch.setattr(launched, "_SHORTEST_GAP_BETWEEN_LOOKS", 0.2)
    return uuid.uuid4().hex


def failure_of(name, launch, workers=2):
    with muster.Run(name, workers, launch=launch) as night:
        futures = [night.executor.submit(abs, number) for number in range(workers)]
        error = futures[0].exception(120)
    assert isinstance(error, BrokenExecutor)
    return str(error)


def meet(parties):
    """Returns only if so many workers are at work at once."""
    return lambda _: muster.worker.client().barrier("all", parties).wait()


def test_launches_are_made_side_by_side(name):
    together = threading.Barrier(300, action=(met := threading.Event()).set)
    night = muster.Run(name, 300, launch=lambda _: together.wait(60))
    try:
        night.executor.map(time.sleep, range(300))
        assert met.wait(60)
    finally:
        night.cancel()


def test_a_process_that_a_launch_returns_says_that_its_worker_cannot_start(name):
    assert "ended with the status 3" in failure_of(name, lambda _: subprocess.Popen(["sh", "-c", "exit 3"]))


def test_and_so_does_a_future(name):
    with ThreadPoolExecutor() as pool:
        assert "needs its namespace" in failure_of(name, lambda _: pool.submit(muster.worker.handler, {}))


def test_a_launch_may_return_the_process_that_queued_its_job(name):
    events = []
    with muster.Run(name, 1, launch=lambda event: events.append(event) or subprocess.Popen(["true"])) as night:
        future = night.executor.submit(abs, -1)
        eventually(lambda: night._fleet._looked_at > 0)
        muster.worker.handler({**events[0], "idle": 0.3})
        assert (future.result(), len(events)) == (1, 1)


def test_the_recipe_for_lithops_names_every_parameter_as_its_releases_before_3_9_demand(name):
    def call_async(function, arguments):
        assert set(arguments) == set(inspect.signature(function).parameters)
        function(**{**arguments, "event": {**arguments["event"], "idle": 0.3}})

    recipe = re.search(r"^\| Lithops \| `(.*?)`", PAGE, re.M)[1]
    launch = eval(recipe, {"muster": muster, "executor": SimpleNamespace(call_async=call_async)})
    with muster.Run(name, 1, launch=launch) as night:
        assert night.executor.submit(abs, -7).result() == 7


def test_the_launchers_need_no_import_of_their_own_and_load_no_platforms_library():
    program = "import sys, muster; muster.launch.slurm; print('botocore' in sys.modules)"
    assert output_of(python("-c", program)) == "False\n"


def test_bad_arguments_are_refused_at_once(monkeypatch):
    with pytest.raises(TypeError, match="name or ARN"):
        muster.launch.aws_lambda(None)
    with pytest.raises(ValueError, match="one string"):
        muster.launch.slurm("--time", "30")
    monkeypatch.setenv("PATH", "")
    with pytest.raises(FileNotFoundError, match="kubectl"):
        muster.launch.kubernetes("image")


@pytest.fixture
def aws():
    with lambda_on_loopback() as server:
        yield server


def test_lambda_runs_a_fleet_though_it_throttles(name, aws):
    aws.to_throttle += ["Rate exceeded"] * 5
    with muster.Run(name, 3, launch=muster.launch.aws_lambda("muster-worker")) as night:
        assert len(list(night.executor.map(meet(3), range(3)))) == 3
    assert not aws.to_throttle
    assert len({event["ticket"] for event in aws.events}) == len(aws.events) == 3


def test_helpers_invoke_a_large_fleet_pass_refusals_on_and_then_end(name, aws, monkeypatch, caplog):
    is_over, by_driver = threading.Event(), []
    monkeypatch.setattr(_aws_lambda, "own_cores", lambda: 2)
    monkeypatch.setattr(_aws_lambda, "invoke", lambda _client, _function, how, _event: by_driver.append(how))
    monkeypatch.setattr(_lambda_helpers, "time", SimpleNamespace(sleep=lambda _: is_over.wait(120)))
    launcher = muster.launch.aws_lambda("muster-worker")
    launcher.expect(6000)
    eventually(lambda: launcher._helpers._idle_lines.qsize() == _lambda_client.CONNECTIONS)
    aws.to_throttle += ["Rate exceeded"] * 5
    with muster.Run(name, 3, launch=launcher) as night:
        assert len(list(night.executor.map(meet(3), range(3)))) == 3
    assert len({event["ticket"] for event in aws.events}) == len(aws.events) == 3
    assert "Rate exceeded" in caplog.text
    assert "Event" not in by_driver
    is_over.set()
    eventually(lambda: not launcher._helpers._alive.locked())
    launcher({})
    assert by_driver[-1] == "Event"


def test_a_flood_of_launches_goes_to_helpers_several_at_a_time(name, aws, monkeypatch):
    def start(event, request, count):
        counts.append(count)
        plain(event, request, count)

    monkeypatch.setattr(_aws_lambda, "own_cores", lambda: 2)
    monkeypatch.setattr(_aws_lambda, "_LAUNCHES_FOR_EACH_HELPER", 1)
    launcher, counts = muster.launch.aws_lambda("muster-worker"), []
    plain, launcher.start, launcher.most_at_once = launcher.start, start, 1
    aws.to_throttle += ["Rate exceeded"]
    with muster.Run(name, 3, launch=launcher) as night:
        night.executor._unfinished = lambda plain=night.executor._unfinished: plain() and 3  # All in one wave.
        assert len(list(night.executor.map(meet(3), range(3)))) == 3
    assert counts[0] == 3
    assert len({event["ticket"] for event in aws.events}) == len(aws.events) == 3


def test_lambda_names_a_missing_function(name, aws):
    assert "Function not found: other" in failure_of(name, muster.launch.aws_lambda("other"))


def test_lambda_names_the_error_of_a_function_that_cannot_start(name, aws):
    aws.functions["broken"] = "no_such_handler"
    assert "No module named 'no_such_handler'" in failure_of(name, muster.launch.aws_lambda("broken"))


def test_lambda_names_what_keeps_it_from_starting_a_function(name, aws):
    aws.hindrance = 502, "InvalidSubnetIDException", "no such subnet"
    assert "no such subnet" in failure_of(name, muster.launch.aws_lambda("muster-worker"))


def test_lambda_names_a_cluster_that_its_function_cannot_reach(run, aws):
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        event = {"cluster": f"127.0.0.1:{deaf.getsockname()[1]}", "namespace": run}
        causes = muster.launch.aws_lambda("muster-worker").failures(event, "fleet", ["ticket"])
    assert f"cannot join the cluster at {event['cluster']}" in causes["ticket"]


def test_a_sound_function_passes_its_trial_and_takes_no_call(name, aws):
    with muster.Run(name, 0) as night:
        future = night.executor.submit(abs, -1)
        assert muster.launch.aws_lambda("muster-worker").failures(night.event, "fleet", ["ticket"]) == {}
        assert future.cancel()


def test_an_arn_gives_the_region(aws):
    launcher = muster.launch.aws_lambda("arn:aws:lambda:eu-north-1:123456789012:function:muster-worker")
    assert (launcher._client.meta.region_name, launcher._client.meta.endpoint_url) == ("eu-north-1", aws.url)


@pytest.fixture(scope="module")
def slurm_daemons(tmp_path_factory):
    with slurm_on_loopback(tmp_path_factory.mktemp("slurm")):
        yield


@pytest.fixture
def slurm(slurm_daemons, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield muster.launch.slurm
    printed_by("scancel", "--me")


def jobs(state):
    return printed_by("squeue", "--noheader", "--array", f"--states={state}", "--format=%i").split()


def test_slurm_runs_what_it_has_room_for_and_a_closed_run_withdraws_the_rest(name, slurm, tmp_path):
    def wait_for_file(_):
        while not os.path.exists("go"):
            time.sleep(0.01)
        return os.environ["SLURM_JOB_ID"]

    with muster.Run(name, 30, launch=slurm("--time=5")) as night:  # More than one array may hold.
        results = night.executor.map(wait_for_file, range(30))
        eventually(lambda: len(jobs("RUNNING")) == 2 and night.client.counter("run/arrivals").get() == 2)
        eventually(lambda: len(jobs("PENDING")) == 28)
        (tmp_path / "go").touch()
        assert 1 <= len(set(results)) <= 2
        assert len(jobs("PENDING")) == 28
    assert jobs("PENDING") == []


def test_slurm_takes_text_as_text_and_shows_no_secret_in_its_listings(name, slurm, tmp_path):
    odd = tmp_path / "py thon; touch oops"
    odd.write_text(f'#!/bin/sh\nexec {shlex.quote(sys.executable)} "$@"\n')
    odd.chmod(0o700)
    launcher = slurm("--export=NONE", python=str(odd))
    odd.write_text(odd.read_text().replace("exec", f"PYTHONPATH={shlex.quote(os.pathsep.join(sys.path))} exec"))
    with muster.Run(name, 1, launch=lambda event: launcher({**event, "note": SECRET})) as night:
        assert night.executor.submit(lambda: os.environ["MUSTER_NOTE"]).result(120) == SECRET
        listing = printed_by("scontrol", "show", "job", "--details")
    assert "JobName=muster-" in listing
    assert "s3cr3t" not in listing
    assert not (tmp_path / "oops").exists()


def test_slurms_workers_follow_the_drivers_folder(name, slurm, tmp_path):
    with muster.Run(name, 1, launch=slurm()) as night:
        for folder in tmp_path / "monday", tmp_path / "tuesday":
            folder.mkdir()
            os.chdir(folder)
            assert night.executor.submit(os.getcwd).result(120) == str(folder)


def test_a_worker_knows_the_end_of_its_job(name, slurm, monkeypatch):
    monkeypatch.setenv("SLURM_JOB_END_TIME", str(int(time.time()) + 3600))  # As releases after 22.05 set it.
    with muster.Run(name, 1, launch=slurm()) as night:
        assert 3000 < night.executor.submit(muster.worker.seconds_left).result(120) < 3600


@pytest.mark.parametrize(
    ("options", "settings", "cause"),
    [
        (["--partition=none"], {}, "invalid partition"),
        (["--time=90"], {}, "more time or resources than its partition allows"),
        ([], {"python": "/no/python"}, "/no/python: not found"),
    ],
)
def test_slurm_says_why_no_worker_can_start(name, slurm, options, settings, cause):
    assert cause in failure_of(name, slurm(*options, **settings))
    assert jobs("PENDING") == []


@pytest.fixture(scope="module")
def control_plane(tmp_path_factory):
    with kubernetes_on_loopback(tmp_path_factory.mktemp("kubernetes")):
        yield


@pytest.fixture
def space(control_plane, name):
    kubectl("create", "namespace", name)
    eventually(lambda: objects("serviceaccounts", name))
    return name


def variables_of(pod):
    """What a kubelet would give its container."""
    metadata, (container,) = pod["metadata"], pod["spec"]["containers"]
    secrets = {secret["metadata"]["name"]: secret["data"] for secret in objects("secrets", metadata["namespace"])}
    (source,) = container["envFrom"]
    variables = {key: b64decode(value).decode() for key, value in secrets[source["secretRef"]["name"]].items()}
    for variable in container["env"]:
        if "valueFrom" in variable:
            field, key, _ = variable["valueFrom"]["fieldRef"]["fieldPath"].split("'")
            text = metadata[field.removeprefix("metadata.").removesuffix("[")][key]
        else:
            text = variable["value"]
            for earlier, value in variables.items():
                text = text.replace(f"$({earlier})", value)
        variables[variable["name"]] = text
    return variables


def launcher_in(space, **settings):
    """It has only the rights that the manual asks for."""
    rights = re.findall(r"^\| `(jobs|pods|secrets|events)` \| (.*) \|$", PAGE, re.M)
    for resource, verbs in rights:
        verbs = verbs.replace("`", "").replace(" ", "")
        kubectl("create", "role", resource, "--namespace", space, f"--resource={resource}", f"--verb={verbs}")
        kubectl("create", "rolebinding", resource, "--namespace", space, f"--role={resource}", "--user=driver")
    return muster.launch.kubernetes("workers:1", namespace=space, context="driver", **settings)


def test_kubernetes_makes_pods_that_join_and_a_closed_run_deletes_them(name, space):
    launcher = launcher_in(space, container={"env": [{"name": "A", "value": "b"}]})
    with Processes() as processes, muster.Run(name, 3, launch=launcher) as night:
        results = night.executor.map(meet(2), range(4))
        eventually(lambda: len(objects("pods", space)) == 3)
        for pod in objects("pods", space)[:2]:
            program, *arguments = pod["spec"]["containers"][0]["command"]
            assert (program, variables_of(pod)["A"]) == ("python", "b")
            processes.start(sys.executable, *arguments, env=worker_environment(**variables_of(pod)))
        assert len(list(results)) == 4
        assert night.client.map("run/launches").size() == 1
        assert len(objects("pods", space)) == 3
    eventually(lambda: not objects("jobs,pods,secrets", space))


@pytest.mark.slow
def test_kubernetes_keeps_the_event_in_a_secret(space):
    muster.launch.kubernetes("workers:1", namespace=space)({"token": SECRET})
    eventually(lambda: objects("pods", space))
    assert variables_of(objects("pods", space)[0])["MUSTER_TOKEN"] == SECRET
    assert "s3cr3t" not in json.dumps(objects("jobs,pods,events", space))


@pytest.mark.parametrize(
    ("phase", "state"),
    [
        ("Pending", {"waiting": {"reason": "ImagePullBackOff", "message": "the reason"}}),
        ("Failed", {"terminated": {"reason": "Error", "exitCode": 1, "message": "it printed\nthe reason\n"}}),
    ],
)
def test_kubernetes_says_why_its_pods_cannot_start(name, space, phase, state):
    container = {"name": "worker", "image": "workers:1", "imageID": "", "ready": False, "restartCount": 0}
    status = json.dumps({"status": {"phase": phase, "containerStatuses": [{**container, "state": state}]}})
    with muster.Run(name, 1, launch=launcher_in(space)) as night:
        future, failed = night.executor.submit(abs, -1), set()
        while not future.done():
            for pod in {pod["metadata"]["name"] for pod in objects("pods", space)} - failed:
                kubectl("patch", "pod", pod, "--namespace", space, "--subresource=status", "--patch", status)
                failed.add(pod)
    assert "the reason" in str(future.exception())
    assert len(failed) == 3


def test_kubernetes_says_why_it_refuses_the_pods(name, space):
    launcher = launcher_in(space, pod={"serviceAccountName": "nobody"})
    assert 'serviceaccount "nobody" not found' in failure_of(name, launcher)


@pytest.mark.slow
def test_a_full_quota_is_a_queue_and_a_deleted_pod_or_job_is_a_lost_launch(space):
    launcher, tickets = muster.launch.kubernetes("workers:1", namespace=space), ["f-0-0", "f-0-1", "f-1-0", "f-2-0"]
    launcher.start({"workers": "4"}, "f-0", 2)
    eventually(lambda: len(objects("pods", space)) == 2)
    kubectl("create", "quota", "full", "--namespace", space, "--hard=pods=2")
    status = json.dumps({"status": {"hard": {"pods": "2"}, "used": {"pods": "2"}}})
    kubectl("patch", "quota", "full", "--namespace", space, "--subresource=status", "--patch", status)

    def is_refused():
        command = "run", "trial", "--image=any", "--namespace", space, "--dry-run=server"
        return not printed_by("kubectl", *command)

    eventually(is_refused)
    launcher.start({"workers": "4"}, "f-1", 1)
    eventually(lambda: "exceeded quota" in json.dumps(objects("events", space)))
    assert list(launcher.failures({}, "f", tickets)) == ["f-2-0"]
    kubectl("delete", "pods", "--namespace", space, "--selector=batch.kubernetes.io/job-completion-index=1")
    eventually(lambda: sorted(launcher.failures({}, "f", tickets)) == ["f-0-1", "f-2-0"])


@pytest.mark.parametrize(
    ("guide", "platform", "arguments"), [("lambda", "aws", []), ("kubernetes-or-slurm", "slurm", ["slurm"])]
)
def test_a_guides_script_trains_a_forest(run, request, tmp_path, monkeypatch, guide, platform, arguments):
    request.getfixturevalue(platform)
    monkeypatch.setenv("MUSTER_STORAGE", str(tmp_path / "storage"))
    (tmp_path / "sales").mkdir()
    table = pyarrow.table({"price": range(200), "still": [1] * 200, "label": [row > 99 for row in range(200)]})
    pyarrow.parquet.write_table(table, tmp_path / "sales/0.parquet")
    script = examples(f"docs/workers-on-{guide}.md")
    assert output_of(python("-c", script, *arguments, tmp_path / "sales", 2)) == "price 1.00\nstill 0.00\n"
