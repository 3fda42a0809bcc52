import asyncio
import contextlib
import importlib.util
import os
import pickle
import shutil
import socket
import ssl
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest
from conftest import command, eventually, fails_with, output_of, python, running_cluster

import muster
import muster.worker
from muster import _run_token
from muster._net import tls


@pytest.fixture(scope="module")
def secured(tmp_path_factory):
    yield from running_cluster(tmp_path_factory.mktemp("secured"), "--secure")


@pytest.fixture
def worker(secured):
    return secured.folder / "credentials" / "worker"


def test_a_folder_of_credentials_is_all_that_a_worker_needs(secured, worker, monkeypatch):
    large = bytes(range(256)) * 40_000
    with muster.Client(secured.nodes, credentials=worker) as client:
        client.value("v").set(large)

    async def read():
        async with muster.AsyncClient(secured.nodes) as client:
            return await client.value("v").get()

    monkeypatch.setenv("MUSTER_CREDENTIALS", str(worker))
    assert asyncio.run(read()) == large


def test_a_pickled_client_takes_its_credentials_along(secured, worker):
    with pickle.loads(pickle.dumps(muster.Client(secured.nodes, credentials=worker))) as copy:
        assert copy.counter("pickled").add() == 1


def test_the_token_may_come_from_the_environment(secured, worker, monkeypatch):
    monkeypatch.setenv("MUSTER_TLS_CA", str(worker / "ca.pem"))
    monkeypatch.setenv("MUSTER_TOKEN", (worker / "token").read_text().strip())
    with muster.Client(secured.nodes) as client:
        assert client.counter("c").add(2) == 2


@pytest.mark.parametrize("line_break", ["\n", "\r\n", "\\n", " "])
def test_the_authority_may_be_pem_text(secured, worker, line_break, monkeypatch):
    pem = (worker / "ca.pem").read_text().replace("\n", line_break)
    with muster.Client(secured.nodes, tls=pem, token=(worker / "token").read_text()) as client:
        client.ready()
    monkeypatch.setenv("MUSTER_TLS_CA", pem)
    monkeypatch.setenv("MUSTER_TOKEN", (worker / "token").read_text())
    with pickle.loads(pickle.dumps(muster.Client(secured.nodes))) as client:
        client.ready()


def test_a_client_follows_its_folder(secured, worker, tmp_path):
    command("secure", tmp_path)
    with muster.Client(secured.nodes, credentials=tmp_path / "worker") as client:
        for file in "ca.pem", "token":
            (tmp_path / "worker" / file).write_text((worker / file).read_text())
        client.ready()


def test_a_byte_order_mark_changes_nothing(secured, worker, tmp_path):
    for file in "ca.pem", "token":
        (tmp_path / file).write_text((worker / file).read_text(), encoding="utf-8-sig")
    with muster.Client(secured.nodes, credentials=tmp_path) as client:
        assert client.counter("marked").add() == 1


def test_a_key_given_by_mistake_is_not_quoted(secured):
    key = (secured.folder / "credentials" / "node" / "node.key").read_text()
    with pytest.raises(ValueError, match=r"^cannot read certificates from the PEM text: it holds none$"):
        muster.Client(tls=key)


def test_a_run_token_reaches_only_its_namespace(secured, worker):
    with muster.Client(secured.nodes, credentials=worker) as driver:
        mine, other = driver.namespaces.create("mine é"), driver.namespaces.create("other")
        token = driver.run_token(mine)
        printed = command("namespace", "run-token", "other", "--credentials", worker, "--cluster", secured.nodes[0])
        assert printed.strip() == driver.run_token(other.token)
        with muster.Client(secured.nodes, tls=worker / "ca.pem", token=token, name="ada") as run:
            assert run.counter("confined").add() == 1
            assert driver.counter("confined").get() == 0
            for task in run.tasks("work", 2):
                with task:
                    task.counter("confined").add()
            assert run.counter("confined").get() == 3
            with fails_with(muster.DidNotHappenError, muster.Status.DENIED):
                run.namespaces.drop(other)
            with pytest.raises(ValueError, match="made from a worker's"):
                run.run_token(other)
        astray = muster.Client(secured.nodes, tls=worker / "ca.pem", token=token, namespace=other)
        with astray, fails_with(muster.DidNotHappenError, muster.Status.DENIED):
            astray.counter("confined").add()


@pytest.mark.parametrize(("when", "tls"), [("first", False), ("first", True), ("after-import", False)])
@pytest.mark.parametrize("library", ["eventlet", "gevent"])
def test_green_threads_share_a_client(cluster, secured, worker, library, when, tls):
    if importlib.util.find_spec(library) is None:
        pytest.skip(f"{library} is not installed")
    where = [secured.nodes[0].replace("127.0.0.1", "localhost"), worker] if tls else [cluster.nodes[0]]
    output_of(python(Path(__file__).with_name("green_workers.py"), library, when, *where))


def test_each_mistake_is_named(cluster, secured, worker, tmp_path):
    command("secure", tmp_path)
    for nodes, settings, words in [
        (secured.nodes, {}, "needs TLS"),
        (secured.nodes, {"tls": worker / "ca.pem"}, "token is missing or wrong"),
        (secured.nodes, {"credentials": worker, "token": "x" * 64}, "token is missing or wrong"),
        (secured.nodes, {"credentials": tmp_path / "worker"}, "certificate is not trusted"),
        (cluster.nodes, {"credentials": worker}, "does not speak TLS"),
    ]:
        with muster.Client(nodes, **settings) as client, pytest.raises(muster.DidNotHappenError, match=words):
            client.ready()
    with pytest.raises(ValueError, match="credentials"):
        muster.Client(credentials=tmp_path / "node")


@pytest.mark.parametrize("source", ["environment", "argument"])
def test_a_token_is_never_sent_without_tls(source, monkeypatch):
    token = "0123456789abcdef" * 4
    settings = {"token": token} if source == "argument" else {}
    if source == "environment":
        monkeypatch.setenv("MUSTER_TOKEN", token)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with muster.Client(address, deadline=0.5, **settings) as client, pytest.raises(muster.DidNotHappenError):
            client.ready()
        with listener.accept()[0] as connection:
            hello = connection.recv(4096)
    assert b"MSTR" in hello
    assert token.encode() not in hello


def test_the_settings_do_not_show_the_token(worker):
    with muster.Client(credentials=worker) as client:
        settings = client._session.driver().engine.settings
    assert settings.token()
    assert settings.token() not in repr(settings)


def test_a_run_token_comes_before_the_token_of_a_folder_in_the_environment(secured, worker, monkeypatch):
    with muster.Client(secured.nodes, credentials=worker) as driver:
        run = driver.namespaces.create("beside")
        monkeypatch.setenv("MUSTER_CREDENTIALS", str(worker))
        monkeypatch.setenv("MUSTER_TOKEN", driver.run_token(run))
        with muster.Client(secured.nodes) as confined:
            assert confined.counter("beside").add() == 1
        assert command("call", "--cluster", secured.nodes[0], "counter", "beside", "add", 1).strip() == "2"
        assert driver.counter("beside").get() == 0


def test_a_wait_ends_when_its_token_is_withdrawn(secured, worker, monkeypatch):
    monkeypatch.setattr("muster._engine.home._LOCKED_OUT_AFTER", 0.5)
    tokens, token = secured.folder / "credentials" / "node" / "worker.tokens", "short-lived" * 2
    before = tokens.read_text()
    tokens.write_text(f"{before}{token}\n")

    def is_accepted_everywhere():
        with contextlib.suppress(muster.DidNotHappenError):
            for node in secured.nodes:
                with muster.Client(node, credentials=worker, token=token, nodes="only-given") as client:
                    client.ready()
            return True

    eventually(is_accepted_everywhere)
    with (
        ThreadPoolExecutor(1) as pool,
        muster.Client(secured.nodes, credentials=worker) as driver,
        muster.Client(secured.nodes, credentials=worker, token=token) as doomed,
    ):
        wait = pool.submit(doomed.barrier("locked-out", 2).wait)
        eventually(lambda: driver.barrier("locked-out", 2).status()["waiting"] == 1)
        tokens.write_text(before)
        with pytest.raises(muster.OutcomeUnknownError, match="no longer let this client in"):
            wait.result(60)


def test_a_tenant_has_runs_under_its_prefix(secured):
    command("secure", secured.folder / "credentials", "--tenant", "vision-", "--quota", "64MiB")
    folder = secured.folder / "credentials" / "tenant-vision"

    def is_admitted(node):
        with contextlib.suppress(muster.MusterError), muster.Client(node, credentials=folder) as client:
            return client.namespaces.all() == []

    eventually(lambda: all(map(is_admitted, secured.nodes)))
    with muster.Run("vision-night", 2, cluster=secured.nodes, credentials=folder) as run:
        assert list(run.executor.map(abs, [-1, -2, -3])) == [1, 2, 3]
    with pytest.raises(muster.MusterError, match="begin with vision-"):
        muster.Run("speech-night", 1, cluster=secured.nodes, credentials=folder)


def test_a_worker_with_a_run_token_stores_a_large_result_and_a_large_error(secured, worker):
    def fail(size):
        raise ValueError(bytes(size))

    with muster.Run("large", workers=1, cluster=secured.nodes, credentials=worker) as run:
        assert run.executor.submit(bytes, 17 << 20).result() == bytes(17 << 20)
        assert run.executor.submit(fail, 17 << 20).exception().args == (bytes(17 << 20),)


def test_a_result_that_can_never_fit_is_refused_by_the_present_quota_and_without_the_wait_for_room(secured):
    with muster.Run("vast", 1, cluster=secured.nodes, credentials=secured.folder / "credentials/operator") as night:
        for quota in 2 << 20, 3 << 20:
            night.client.namespaces.set_quota(night.namespace, quota)
            # The groups hear of a quota a moment later, so a result may still get in.
            errors = (night.executor.submit(bytes, 16 << 20).exception(60) for _ in range(100))
            assert f"never fit in the namespace's quota of {quota}" in str(next(filter(None, errors)))
        night.client.namespaces.set_quota(night.namespace, 1 << 30)
        assert len(night.executor.submit(bytes, 8 << 20).result()) == 8 << 20


def test_a_runs_workers_get_only_a_run_token_and_not_in_their_arguments(secured, worker):
    def secrets():
        token = muster.worker.client()._session.driver().engine.settings.token()
        shown = [Path("/proc/self/cmdline").read_text(), *os.environ.values()]
        return token, shown, Path("/proc/self/environ").read_text()

    with muster.Run("secured", workers=1, cluster=secured.nodes, credentials=worker) as run:
        token, shown, first_variables = run.executor.submit(secrets).result()
        drivers = run.client._session.driver().engine.settings.token()
        assert token == run.client.run_token(run.namespace) != drivers
    assert shown[0].split("\0")[-4:-1] == ["muster.worker", "--parent", str(os.getpid())]
    assert not [text for text in shown if token in text or drivers in text]
    assert drivers not in first_variables


def test_a_calls_own_client_reaches_what_its_drivers_does(secured, worker, monkeypatch):
    def count():
        with muster.Client() as client:
            return client.counter("counted by a call and its driver").add()

    monkeypatch.setenv("MUSTER_CLUSTER", ",".join(secured.nodes))
    monkeypatch.setenv("MUSTER_CREDENTIALS", str(worker))
    with muster.Run("own-clients", workers=1) as run:
        assert [count(), run.executor.submit(count).result()] == [1, 2]


@pytest.mark.parametrize("setting", ["namespace", "cluster", "tls", "credentials"])
def test_a_token_in_the_wrong_setting_is_not_quoted(run, setting):
    workers = "0123456789abcdef" * 4
    for token in (workers, _run_token.derive(workers, muster.Namespace.parse(run))):
        with (
            pytest.raises((ValueError, muster.MusterError), match=r"\*{58}") as caught,
            muster.Client(**{setting: token}) as client,
        ):
            client.ready()
        assert token[-20:] not in repr(caught.value)


def test_a_run_token_is_not_taken_for_a_namespaces_name_or_token(client, run):
    token = _run_token.derive("parent", muster.Namespace.parse(run))
    for use in (client.namespaces.create, muster.Namespace.parse):
        with pytest.raises(ValueError, match=r"\*{64}"):
            use(token)


def test_a_runs_workers_are_replaced_when_the_drivers_token_is(secured, worker, tmp_path):
    tokens = secured.folder / "credentials/node/worker.tokens"
    before, old = tokens.read_text(), uuid.uuid4().hex * 2
    shutil.copy(worker / "ca.pem", tmp_path)
    (tmp_path / "token").write_text(old)
    tokens.write_text(f"{before}{old}\n")

    def is_accepted(node):
        with contextlib.suppress(muster.MusterError), muster.Client(node, credentials=tmp_path, token=old) as client:
            client.ready()
            return True

    eventually(lambda: all(map(is_accepted, secured.nodes)))
    with muster.Run("rotated", workers=1, cluster=secured.nodes, credentials=tmp_path) as run:
        first = run.executor.submit(os.getpid).result()
        shutil.copy(worker / "token", tmp_path)
        tokens.write_text(before)
        eventually(lambda: not any(map(is_accepted, secured.nodes)))
        assert run.executor.submit(os.getpid).result(90) != first


def test_the_standby_follows_a_replaced_token(secured, worker, tmp_path):
    tokens = secured.folder / "credentials/node/worker.tokens"
    before, old = tokens.read_text(), uuid.uuid4().hex * 2
    shutil.copy(worker / "ca.pem", tmp_path)
    (tmp_path / "token").write_text(old)
    tokens.write_text(f"{before}{old}\n")
    program = """
import ctypes, muster, os, sys
lock = muster.Client(sys.argv[1], credentials=sys.argv[2]).semaphore("rotated")
lock.init(1)
with lock.hold():
    print(flush=True)
    while not os.path.exists(sys.argv[2] + "/replaced"):
        ctypes.CDLL(None).usleep(10_000)
    ctypes.PyDLL(None).sleep(14)
"""

    def is_accepted(node):
        with contextlib.suppress(muster.MusterError), muster.Client(node, credentials=tmp_path, token=old) as client:
            client.ready()
            return True

    eventually(lambda: all(map(is_accepted, secured.nodes)))
    holder = python("-c", program, ",".join(secured.nodes), tmp_path)
    try:
        holder.stdout.readline()
        shutil.copy(worker / "token", tmp_path)
        tokens.write_text(before)
        eventually(lambda: not any(map(is_accepted, secured.nodes)))
    finally:
        (tmp_path / "replaced").touch()
    assert output_of(holder) == ""


def test_a_client_that_was_given_a_context_has_a_standby(secured, worker):
    program = """
import ctypes, muster, pathlib, ssl, sys
nodes, folder, kind = sys.argv[1:]
context = ssl.create_default_context()
if kind == "subclass":
    context = type("OwnChecks", (ssl.SSLContext,), {})(ssl.PROTOCOL_TLS_CLIENT)
if kind == "no authority":
    context.verify_flags |= 0x80000
    context.load_verify_locations(folder + "/../node/node.pem")
else:
    context.load_verify_locations(folder + "/ca.pem")
context.check_hostname = False
lock = muster.Client(nodes, tls=context, token=pathlib.Path(folder, "token").read_text()).semaphore(kind)
lock.init(1)
with lock.hold():
    ctypes.PyDLL(None).sleep(14)
"""
    kinds = ["given", "subclass", "no authority"]
    holders = [python("-c", program, ",".join(secured.nodes), worker, kind) for kind in kinds]
    assert [(holder.communicate(timeout=120)[0], holder.returncode) for holder in holders] == [("", 0)] * len(kinds)


def test_a_context_that_cannot_be_copied_passes_on_only_what_it_has_accepted(secured, worker, tmp_path):
    command("secure", tmp_path / "other")
    other = ssl.PEM_cert_to_DER_cert((tmp_path / "other/node/node.pem").read_text())
    context = type("OwnChecks", (ssl.SSLContext,), {})(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(worker / "ca.pem")
    tls.note_accepted(context, "elsewhere:1", SimpleNamespace(getpeercert=lambda _binary: other))
    copy = pickle.loads(pickle.dumps(tls.for_standby(context)))
    with (
        muster.Client(secured.nodes, tls=copy, token=(worker / "token").read_text()) as client,
        pytest.raises(muster.MusterError, match="not trusted"),
    ):
        client.ready()


def test_the_standbys_context_trusts_no_more_than_the_clients(worker):
    context = ssl.create_default_context(cafile=worker / "ca.pem")
    context.minimum_version, context.verify_flags = ssl.TLSVersion.TLSv1_3, ssl.VERIFY_CRL_CHECK_LEAF
    copy = pickle.loads(pickle.dumps(tls.for_standby(context)))
    assert (copy.check_hostname, copy.verify_mode) == (True, ssl.CERT_REQUIRED)
    assert (copy.minimum_version, copy.verify_flags) == (context.minimum_version, context.verify_flags)
    assert copy.get_ca_certs() == context.get_ca_certs()
    assert tls.for_standby(type("OwnChecks", (ssl.SSLContext,), {})(ssl.PROTOCOL_TLS_CLIENT)) is None
