import contextlib
import importlib.util
import itertools
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
import uuid
from pathlib import Path

import pytest
from proxy import Proxy
from s3_server import BUCKET, s3_server

import muster

ROOT = Path(__file__).resolve().parents[2]
CLUSTER_FIXTURES = {"cluster", "doomed_cluster", "lone_node", "other", "s3", "secured", "upgraded"}
#: A node also listens for Redis and HTTP.
NODE_PORT_OFFSETS = (0, 1000, 2000)
#: With those offsets they meet neither each other, nor the Java tests' ports, nor those of outgoing connections.
PORT_BLOCKS = [range(first, first + 1000) for first in (11000, 14000, 17000)]

# These nodes do not live long enough to repay the optimizing compiler.
os.environ.setdefault("MUSTER_JAVA_OPTS", "-XX:TieredStopAtLevel=1 -Xms64m")


def pytest_collection_modifyitems(items):
    """Marks the tests that need nodes or train forests."""
    for item in items:
        if CLUSTER_FIXTURES.intersection(item.fixturenames) or "forest" in item.path.name:
            item.add_marker(pytest.mark.slow)


def command(*arguments):
    return subprocess.run([ROOT / "muster", *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def python(*arguments):
    """Starts an interpreter that imports the same `muster` as the tests."""
    environment = {**os.environ, "PYTHONPATH": str(Path(muster.__file__).parents[1])}
    return subprocess.Popen([sys.executable, *map(str, arguments)], env=environment, stdout=subprocess.PIPE, text=True)


def lacks(library):
    """Under CI nothing is left out, so a missing library fails its tests."""
    return "CI" not in os.environ and importlib.util.find_spec(library) is None


def output_of(process):
    output, _ = process.communicate(timeout=120)
    assert process.returncode == 0
    return output


def eventually(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.002)


@contextlib.contextmanager
def fails_with(kind, status):
    with pytest.raises(kind) as caught:
        yield
    assert caught.value.status is status


def fill_quota(night):
    """Puts a run over a quota of 8 MiB in every group, until the returned value is deleted."""
    ballast = night.client.value("ballast")
    ballast.set(bytes(12 << 20))
    night.client.namespaces.set_quota(night.namespace, 8 << 20)

    def is_refused(number):
        try:
            night.client.value(f"probe-{number}-{uuid.uuid4()}").set(0)
        except muster.DidNotHappenError as error:
            return error.status is muster.Status.FULL
        return False

    eventually(lambda: all(map(is_refused, range(100))))
    return ballast


def reports_of(client):
    """What the cluster keeps of a run's outcomes."""
    line, reports = client.object("run:calls", "run/calls"), []
    while page := line.read("reports", reports[-1][0] if reports else 0):
        reports += page
    return reports


def own_ports(process, processes):
    """Each process of a parallel run has its own, since a port is free while its node is down."""
    each_in_block = -(-processes // len(PORT_BLOCKS))
    block, place = divmod(process, each_in_block)
    size = len(PORT_BLOCKS[block]) // each_in_block
    return PORT_BLOCKS[block][place * size :][:size]


def free_ports(count):
    """The first of `count` in a row."""
    process = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    processes = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")) + 8  # A crashed one's successor has a new number.
    firsts = own_ports(process % processes, processes)[:-count:count]
    for first in random.sample(firsts, min(20, len(firsts))):
        with contextlib.ExitStack() as held, contextlib.suppress(OSError):
            for port, offset in itertools.product(range(first, first + count), NODE_PORT_OFFSETS):
                held.enter_context(socket.socket()).bind(("127.0.0.1", port + offset))
            return first
    raise OSError("no free ports")


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        self.port = free_ports(3)
        self.nodes = [f"127.0.0.1:{self.port + index}" for index in range(3)]

    def start(self, *flags):
        command("local", "start", "--dir", self.folder, "--nodes", 3, "--port", self.port, *flags)

    def primary_of(self, name):
        return json.loads(command("where", name, "--json", "--cluster", ",".join(self.nodes)))["primary"]

    def signal(self, node, number=signal.SIGKILL):
        os.kill(int((self.folder / f"node-{self.nodes.index(node)}" / "pid").read_text().split()[0]), number)


def running_cluster(folder, *flags):
    cluster = Cluster(folder / "cluster")
    try:
        cluster.start(*flags)
        yield cluster
    finally:
        command("local", "stop", "--dir", cluster.folder)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    yield from running_cluster(tmp_path_factory.mktemp("shared"))


@pytest.fixture
def doomed_cluster(tmp_path):
    yield from running_cluster(tmp_path)


@pytest.fixture
def run(cluster, monkeypatch):
    """The token of a fresh namespace, in the cluster that clients reach by default."""
    monkeypatch.setenv("MUSTER_CLUSTER", ",".join(cluster.nodes))
    with muster.Client() as driver:
        return driver.namespaces.create(uuid.uuid4().hex).token


@pytest.fixture
def client(run):
    with muster.Client(namespace=run) as client:
        yield client


@pytest.fixture(scope="session")
def s3_environment(tmp_path_factory):
    if "CI" not in os.environ and (lacks("s3fs") or not shutil.which("weed")):
        pytest.skip("needs s3fs and SeaweedFS")
    with s3_server(tmp_path_factory.mktemp("s3")) as environment:
        yield environment


@pytest.fixture
def s3(s3_environment, monkeypatch):
    """The URL of an empty folder on a real S3 server, which this process and those that it starts reach by default."""
    import fsspec

    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in s3_environment.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setitem(fsspec.config.conf, "s3", {"endpoint_url": s3_environment["AWS_ENDPOINT_URL"]})
    fsspec.filesystem("s3").makedirs(BUCKET, exist_ok=True)
    return f"s3://{BUCKET}/{uuid.uuid4().hex}"


@pytest.fixture
def proxy(cluster):
    with Proxy(cluster.nodes[0]) as proxy:
        yield proxy


@pytest.fixture
def in_teams(monkeypatch):
    """Has a forest by levels take every table for one that no worker can hold, with a top of several levels."""
    from muster._teams.plan import Layout

    def small(binning, rows, workers, memory, of=Layout.of):
        shares, layout = min(3, rows), of(binning, rows, workers, memory)
        return layout._replace(shares=shares, places=min(shares, workers), pack_rows=max(2, rows // 6))

    monkeypatch.setattr("muster.sklearn._training.has_room", lambda *_: False)
    monkeypatch.setattr(Layout, "of", small)


@pytest.fixture(params=["depth first", "in teams"])
def each_engine(request):
    if request.param == "in teams":
        request.getfixturevalue("in_teams")


@pytest.fixture(params=["trees", "levels", "levels in teams"])
def growth(request):
    if request.param == "levels in teams":
        request.getfixturevalue("in_teams")
    return request.param.split()[0]
