"""The life of the shipped StatefulSet. PodsIT runs it as: pod_checks.py UNPACKED_ARCHIVE SCRATCH."""

import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

from pods import NAME_SERVER, Kubernetes

archive, scratch = map(Path, sys.argv[1:])
sys.path.insert(0, str(Path(__file__).resolve().parents[5] / "python/src"))
import muster  # noqa: E402

kubernetes = Kubernetes(archive, scratch)
pods = kubernetes.pods
secrets = scratch / "secrets"
service = kubernetes.domain + ":7400"


def command(*words):
    return subprocess.run([archive / "bin/muster", *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def ask(*words, cluster=service):
    return command(*words, "--cluster", cluster, "--credentials", secrets / "worker").strip()


def with_id(addresses):
    """The service's name is no member's own address."""
    return f"{(scratch / 'cluster-id').read_text()}@{addresses}"


def eventually(condition):
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def all_pass(probe):
    return all(pod.passes(probe) for pod in pods.values())


def count_everywhere():
    """Enough counters to need every group."""
    with muster.Client(with_id(service), credentials=secrets / "worker", deadline=60) as client:
        return {client.counter(f"c{index}").add() for index in range(40)}


def the_budget_and_the_services_select_the_pods():
    labels = kubernetes.stateful_set["template"]["metadata"]["labels"]
    budget = kubernetes.find("PodDisruptionBudget", "muster")
    assert (budget["selector"]["matchLabels"], budget["maxUnavailable"]) == (labels, 1)
    assert all(each["spec"]["selector"] == labels for each in kubernetes.objects if each["kind"] == "Service")


def the_image_is_tagged_with_the_release():
    assert kubernetes.container["image"] == "muster:" + command("--version").split()[1]


def one_command_founds_the_cluster_behind_a_name_with_dead_addresses():
    command("secure", secrets)
    kubernetes.set_secret(secrets / "node")
    kubernetes.stale = [NAME_SERVER, "192.0.2.2"]  # One refuses, and one is nobody's.
    for index in range(kubernetes.stateful_set["replicas"]):
        kubernetes.create(f"muster-{index}")
    eventually(lambda: all_pass("startup") and all_pass("liveness") and all_pass("readiness"))
    status = json.loads(ask("status", "--json", "--wait", "1m"))
    assert status["healthy"]
    (scratch / "cluster-id").write_text(status["cluster_id"])
    assert count_everywhere() == {1}


def each_node_is_in_its_pods_zone():
    eventually(lambda: [node["zone"] for node in json.loads(ask("status", "--json"))["nodes"]] == ["a", "b", ""])


def a_silent_name_server_hides_no_address():
    kubernetes.dns.silent = True
    given = with_id(f"unasked.{kubernetes.domain}:7400,{pods['muster-0'].address}:7400")
    assert ask("call", "counter", "c0", "get", cluster=given) == "1"
    with muster.Client(given, credentials=secrets / "worker", deadline=4) as client:
        assert client.counter("c0").get() == 1
    kubernetes.dns.silent = False


def a_pod_is_replaced_while_another_is_dead():
    kubernetes.delete("muster-0", gracefully=False)
    assert count_everywhere() == {2}
    assert kubernetes.delete("muster-1", gracefully=True) == 0
    kubernetes.create("muster-1")
    assert count_everywhere() == {3}


def a_pod_that_lost_its_volume_joins_through_the_service_alone():
    shutil.rmtree(kubernetes.volume("muster-0", "data"))
    kubernetes.create("muster-0", without="--founders")
    eventually(lambda: all_pass("readiness"))
    assert len(json.loads(ask("status", "--json", "--wait", "1m"))["nodes"]) == 3
    assert count_everywhere() == {4}


def an_expired_certificate_shows_and_is_renewed_without_a_restart():
    command("secure", secrets, "--renew", "--valid-for", "8s")
    kubernetes.set_secret(secrets / "node")
    eventually(lambda: all(pod.get("/ready") == (503, "the node's certificate has expired\n") for pod in pods.values()))
    assert all_pass("liveness")
    metrics = pods["muster-0"].get("/metrics", token=(secrets / "worker/token").read_text().strip())[1]
    assert 0 < float(metrics.split("\nmuster_certificate_expiry_timestamp_seconds ")[1].split()[0]) < time.time()

    command("secure", secrets, "--renew", "--valid-for", "2d")
    kubernetes.set_secret(secrets / "node")
    eventually(lambda: all_pass("readiness"))
    assert "has a certificate that expires at" in ask("status")
    assert count_everywhere() == {5}


def a_replaced_token_ends_only_the_clients_that_keep_it():
    token = (secrets / "worker/token").read_text()
    with (
        muster.Client(with_id(service), credentials=secrets / "worker", deadline=60) as following,
        muster.Client(with_id(service), credentials=secrets / "worker", token=token, deadline=2) as client,
    ):
        following.ready()
        client.with_deadline(60).ready()
        for file in "worker/token", "node/worker.tokens":
            (secrets / file).write_text("the-workers-next-token")
        kubernetes.set_secret(secrets / "node")
        eventually(lambda: all(pod.get("/metrics", token="the-workers-next-token")[0] == 200 for pod in pods.values()))
        try:
            client.counter("c0").add()
        except muster.MusterError as error:
            assert "token" in str(error), error
        assert following.counter("c0").get() == 5
    assert count_everywhere() == {6}


def a_rolling_update_stops_no_node_while_another_is_down():
    """Under Parallel, Kubernetes deletes the next pod though another is not ready, and ignores the budget."""
    assert kubernetes.stateful_set["updateStrategy"] == {"type": "RollingUpdate"}
    kubernetes.delete("muster-0", gracefully=False)
    assert count_everywhere() == {7}
    kubernetes.dns.silent = True
    hook = pods["muster-2"].start_pre_stop_hook()
    assert any("waiting" in line and "muster-1" in line for line in hook.stderr)
    kubernetes.dns.silent = False
    assert any("waiting" in line and "muster-1" not in line for line in hook.stderr)
    assert count_everywhere() == {8}
    assert hook.poll() is None

    kubernetes.create("muster-0")
    for name in "muster-2", "muster-1", "muster-0":
        hook = hook if name == "muster-2" else pods[name].start_pre_stop_hook()
        assert hook.wait() == 0, hook.stderr.read()
        assert kubernetes.delete(name, gracefully=True) == 0
        kubernetes.create(name)
    assert count_everywhere() == {9}


def the_last_pod_of_a_stopping_cluster_does_not_wait():
    kubernetes.delete("muster-0", gracefully=False)
    kubernetes.delete("muster-1", gracefully=False)
    assert pods["muster-2"].start_pre_stop_hook().wait() == 1


for step in (
    the_budget_and_the_services_select_the_pods,
    the_image_is_tagged_with_the_release,
    one_command_founds_the_cluster_behind_a_name_with_dead_addresses,
    each_node_is_in_its_pods_zone,
    a_silent_name_server_hides_no_address,
    a_pod_is_replaced_while_another_is_dead,
    a_pod_that_lost_its_volume_joins_through_the_service_alone,
    an_expired_certificate_shows_and_is_renewed_without_a_restart,
    a_replaced_token_ends_only_the_clients_that_keep_it,
    a_rolling_update_stops_no_node_while_another_is_down,
    the_last_pod_of_a_stopping_cluster_does_not_wait,
):
    print(time.strftime("%T"), step.__name__, flush=True)
    step()
