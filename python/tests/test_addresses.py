"""Addresses that lead elsewhere than they seem to: to two clusters, through a load balancer, or to an earlier time."""

import contextlib
import pickle
import shutil
import signal
import socket
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
import scripted_node
from conftest import command, eventually, fails_with, running_cluster
from proxy import Proxy

import muster
from muster import Status
from muster._wire import frames
from muster._wire.primitives import text, varint


@pytest.fixture(scope="module")
def other(tmp_path_factory):
    yield from running_cluster(tmp_path_factory.mktemp("other"))


@contextlib.contextmanager
def frozen(cluster, node):
    cluster.signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.signal(node, signal.SIGCONT)


def test_an_address_in_a_silent_cluster_is_refused(cluster, other):
    with frozen(other, other.nodes[0]), muster.Client([cluster.nodes[0], other.nodes[0]]) as client:
        with pytest.raises(muster.DidNotHappenError, match=f"{other.nodes[0]} is not the address of a member"):
            client.counter("index").get()
        assert client.namespaces.find("none") is None


def test_a_balancer_needs_the_id_that_the_refusal_prints(cluster, other):
    name = uuid.uuid4().hex
    with Proxy(*cluster.nodes) as balancer:
        # An earlier run of a named client may have made the call.
        refused = pytest.raises(muster.OutcomeUnknownError, match=f"{balancer.address} is not the address of a member")
        with muster.Client(balancer.address, name=name) as client, refused as refusal:
            client.counter(name).add()
        assert refusal.value.status is Status.NO_NAMESPACE
        advised = str(refusal.value).split()[-1]
        with muster.Client(advised, nodes="only-given") as client:
            assert client.counter(name).add() == 1
        assert command("call", "counter", name, "get", "--cluster", advised) == "1\n"

        balancer.nodes = other.nodes
        with muster.Client(advised) as client, pytest.raises(muster.DidNotHappenError, match="it is in cluster"):
            client.counter(name).add()
        for line in (["status", "--cluster", advised], ["call", "counter", name, "get", "--cluster", balancer.address]):
            with pytest.raises(subprocess.CalledProcessError, match="exit status 1"):
                command(*line)


def test_an_id_picks_its_cluster_though_another_answers_first(cluster, other):
    name = uuid.uuid4().hex
    with muster.Client(cluster.nodes) as driver:
        cluster_id = driver.namespaces.create(name, ttl=60).token.partition("/")[0]
    for count in range(1, 21):
        with muster.Client([*other.nodes, f"{cluster_id}@{cluster.nodes[0]}"]) as client:
            assert client.counter(name).add() == count


def test_a_copy_is_refused_like_its_original(proxy):
    with muster.Client(proxy.address) as client:
        client.namespaces.find("none")
        with pickle.loads(pickle.dumps(client)) as copy, fails_with(muster.DidNotHappenError, Status.NO_NAMESPACE):
            copy.counter("index").get()


def test_localhost_is_a_spelling_of_a_members_address(cluster):
    with muster.Client([node.replace("127.0.0.1", "localhost") for node in cluster.nodes]) as client:
        assert client.counter(uuid.uuid4().hex).add() == 1


@pytest.mark.parametrize(("given", "token"), [("a@x:1,b@y:1", None), ("a@x:1", "b/night/1"), ("@x:1", None)])
def test_ids_that_disagree_or_are_empty_are_refused(given, token):
    with pytest.raises(ValueError, match="cluster"):
        muster.Client(given, namespace=token)


def test_one_descriptor_is_enough_behind_a_balancer(cluster, run):
    program = """if True:
        import contextlib, os, resource, sys, muster
        def add():
            with muster.Client(sys.argv[1], nodes="only-given", namespace=sys.argv[2], deadline=60) as client:
                return client.counter("trees").add()
        add()  # Its imports need descriptors too.
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
        with contextlib.suppress(OSError):
            while True:
                last = os.dup(1)
        os.close(last)
        print(add())
    """
    with Proxy(*cluster.nodes) as balancer:
        line = [sys.executable, "-c", program, balancer.address, run]
        assert subprocess.check_output(line, cwd=Path(muster.__file__).parents[1], text=True, timeout=150) == "2\n"


def test_a_pinned_client_that_is_told_to_move_on_dials_its_balancer_again(cluster, run):
    with (
        Proxy(*cluster.nodes) as balancer,
        muster.Client(balancer.address, nodes="only-given", namespace=run) as client,
    ):
        client.counter("trees").add()
        balancer.inject(frames.frame(frames.MOVE_ON))
        eventually(lambda: client.counter("trees").get() and balancer.connections > 1)


def test_a_client_that_cannot_reach_the_listed_nodes_leaves_its_node_by_way_of_its_balancer(cluster, run):
    with Proxy(*cluster.nodes) as balancer, socket.socket() as unreachable:
        unreachable.bind(("127.0.0.1", 0))
        with muster.Client(balancer.address, nodes="prefer-given", namespace=run, deadline=30) as client:
            client.counter("trees").add()
            balancer.inject(move_on_to(f"127.0.0.1:{unreachable.getsockname()[1]}"))
            eventually(lambda: client.counter("trees").get() and balancer.connections > 1)


def test_a_sleeping_client_whose_nodes_have_left_goes_to_those_that_its_last_one_named(cluster, run):
    with Proxy(cluster.nodes[0]) as first, Proxy(cluster.nodes[1]) as newcomer:
        client = muster.Client(first.address, nodes="prefer-given", namespace=run)
        with client:
            client.counter("trees").add()
            first.inject(move_on_to(newcomer.address))
            first.nodes = ("127.0.0.1:1",)
            eventually(lambda: client.counter("trees").get() and newcomer.connections)


def move_on_to(address):
    return frames.frame(frames.MOVE_ON, varint(1) + text(address))


def test_a_client_that_has_seen_later_disks_is_refused(doomed_cluster, tmp_path):
    """The originals of copied folders stand in for snapshots of disks, as their files keep their creation times."""
    folder, originals = doomed_cluster.folder, tmp_path / "originals"
    command("local", "stop", "--dir", folder)
    shutil.copytree(folder.rename(originals), folder)
    doomed_cluster.start()
    with muster.Client(doomed_cluster.nodes) as witness:
        assert witness.counter("trees").add(9) == 9
        command("local", "stop", "--dir", folder)
        shutil.rmtree(folder)
        for name in originals.rename(folder).rglob("mark"):
            Path(f"/dev/shm/muster-{name.read_text().strip()}").unlink(missing_ok=True)
        doomed_cluster.start()

        with pickle.loads(pickle.dumps(witness)) as copy, pytest.raises(muster.MusterError, match="gone back in time"):
            copy.counter("trees").get()
        with pytest.raises(muster.MusterError, match="gone back in time"):
            witness.counter("trees").get()
        with fails_with(muster.DidNotHappenError, Status.NO_NAMESPACE):
            witness.counter("trees").get()

    with muster.Client(doomed_cluster.nodes) as newcomer, pytest.raises(muster.MusterError, match="namespace reopen"):
        newcomer.counter("trees").get()
    assert command("namespace", "reopen", "--cluster", doomed_cluster.nodes[0]) == "Reopened.\n"
    with muster.Client(doomed_cluster.nodes) as newcomer:
        assert newcomer.counter("trees").get() == 0


def test_a_backlog_does_not_go_round_nodes_that_all_send_the_client_on(monkeypatch):
    welcome = scripted_node.WELCOME
    monkeypatch.setattr(scripted_node, "WELCOME", welcome + frames.frame(frames.MOVE_ON))
    client, node = scripted_node.scripted(monkeypatch, "a:1,b:1,c:1")
    for number in range(500):
        client.value(f"v{number}").set("x" * 200)
    home = node.connections[0]
    for _ in range(100):
        node.pass_time(0.1)
        home.received(frames.frame(frames.PONG, bytes(2)), node.now)
    assert len(node.calls) == 500

    monkeypatch.setattr(scripted_node, "WELCOME", welcome)
    for _ in range(6):
        node.engine.home.current.received(frames.frame(frames.PONG, bytes(2)), node.now)
        node.pass_time(0.1)
    assert len(node.calls) == 1000


def test_a_pinned_client_is_invited_back_to_its_node_but_to_no_other(monkeypatch):
    client, node = scripted_node.scripted(monkeypatch, "a:1,b:1")
    client.counter("c").get()
    first = node.connections[0].address
    node.send(frames.frame(frames.MOVE_ON))
    for address in ("c:1", first):
        assert len(node.connections) == 2
        node.send(frames.frame(frames.INVITATION, text(address)))
    node.pass_time(0.3)
    assert node.engine.home.current.address == first
