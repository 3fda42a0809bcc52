import asyncio
import select
import signal
import socket
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually, fails_with
from proxy import Proxy

import muster
from muster import DidNotHappenError, OutcomeUnknownError, Status
from muster._engine import addresses
from muster._wire import frames


def through(proxy, run, **settings):
    return muster.Client(proxy.address, nodes="only-given", namespace=run, **settings)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda fault: fault.name)
def test_losing_the_primary_under_load_doubles_no_increment(doomed_cluster, fault):
    primary = doomed_cluster.primary_of("c")
    results, stop = [], threading.Event()

    def increment(client):
        while not stop.is_set():
            results.append(client.counter("c").add())

    async def increment_in_tasks(node):
        async def task():
            while not stop.is_set():
                results.append(await client.counter("c").add())

        async with muster.AsyncClient(node, nodes="prefer-given") as client:
            await asyncio.gather(*(task() for _ in range(16)))

    clients = [muster.Client(node, nodes="prefer-given") for node in doomed_cluster.nodes]
    clients.append(muster.Client(primary, nodes="prefer-given", name="named"))
    other_job = muster.Client(primary, nodes="prefer-given", name="named")  # No numbered call queues behind a wait.
    other_job.ready()
    at_primary = clients[doomed_cluster.nodes.index(primary)]
    with ThreadPoolExecutor(16) as pool:
        try:
            waiting = pool.submit(at_primary.with_deadline(90).barrier("{c}b", 2).wait)
            workers = [pool.submit(increment, client) for client in clients * 2]
            workers += [pool.submit(asyncio.run, increment_in_tasks(node)) for node in doomed_cluster.nodes]
            eventually(lambda: len(results) > 3000 and at_primary.barrier("{c}b", 2).status()["waiting"] == 1)
            doomed_cluster.signal(primary, fault)
            eventually(lambda: at_primary.node not in (primary, None))
            before = len(results)
            eventually(lambda: len(results) > before + 3000)
            assert at_primary.barrier("{c}b", 2).status()["waiting"] == 1
            assert other_job.step("arrive").barrier("{c}b", 2).wait() == waiting.result() == 0
        finally:
            stop.set()
            if fault == signal.SIGSTOP:
                doomed_cluster.signal(primary, signal.SIGCONT)
    for worker in workers:
        worker.result()
    assert sorted(results) == list(range(1, at_primary.counter("c").get() + 1))
    for client in [*clients, other_job]:
        client.close()


@pytest.mark.parametrize("ending", ["cut", "garbage"])
def test_a_call_whose_reply_was_lost_returns_its_original_result(client, proxy, run, ending):
    with through(proxy, run) as worker, ThreadPoolExecutor(1) as pool:
        worker.ready()
        proxy.lose_replies = True
        result = pool.submit(worker.counter("c").add)
        eventually(lambda: client.counter("c").get() == 1)
        client.counter("c").add(10)
        proxy.lose_replies = False
        if ending == "cut":
            proxy.cut()
        else:
            proxy.inject(b"HTTP/1.1 400 Bad Request\r\n")
        assert result.result() == 1
    assert client.counter("c").get() == 11


def test_a_client_told_to_move_on_leaves_a_node_that_still_answers(proxy, run):
    with muster.Client(proxy.address, nodes="prefer-given", namespace=run) as worker:
        worker.ready()
        proxy.inject(frames.frame(frames.MOVE_ON))
        results = []
        eventually(lambda: results.append(worker.counter("c").add()) or worker.node != proxy.address)
        assert results == list(range(1, len(results) + 1))


def test_a_client_told_to_move_on_that_knows_no_other_node_asks_the_same_one_again():
    alone = frames.frame(frames.WELCOME, bytes([frames.VERSION, 5]) + b"alone" + bytes(18))
    pong = frames.frame(frames.PONG, bytes(2))
    with (
        socket.create_server(("127.0.0.1", 0)) as node,
        ThreadPoolExecutor(1) as pool,
        muster.Client(f"127.0.0.1:{node.getsockname()[1]}", deadline=4) as worker,
    ):
        pool.submit(worker.counter("c").get)
        with node.accept()[0] as first:
            first.sendall(alone + frames.frame(frames.MOVE_ON))

            # The node is never silent, which would be another reason to connect again.
            eventually(lambda: first.sendall(pong) or select.select([node], [], [], 0)[0])


def test_a_named_client_must_repeat_a_call_whose_outcome_is_unknown(client, proxy, run):
    with through(proxy, run, name="worker") as worker:
        worker.counter("c").get()
        proxy.lose_replies = True
        with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
            worker.with_deadline(0.1).counter("c").add(5)
        eventually(lambda: client.counter("c").get() == 5)
        proxy.cut()
        with fails_with(DidNotHappenError, Status.DIVERGED):
            worker.counter("c").add(6)
        assert (worker.counter("c").add(5), worker.counter("c").add(6)) == (5, 11)


def test_a_rerun_that_differs_is_refused(run):
    with muster.Client(namespace=run, name="worker") as first, muster.Client(namespace=run, name="worker") as second:
        first.counter("c").add(1)
        with fails_with(DidNotHappenError, Status.DIVERGED):
            second.counter("c").add(2)
        assert second.counter("c").add(1) == 1


def test_frames_may_arrive_in_any_pieces(proxy, run):
    proxy.piece_bytes = 3
    with through(proxy, run) as client:
        assert [client.queue("q").put("x" * size) for size in range(4)] == [1, 2, 3, 4]
        assert [client.queue("q").take() for _ in range(4)] == ["", "x", "xx", "xxx"]


def test_a_call_that_reached_no_node_did_not_happen():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        client = muster.Client(f"127.0.0.1:{closed.getsockname()[1]}", deadline=0.2)
        with client, pytest.raises(DidNotHappenError, match=r"counter c add did not happen.*refused"):
            client.counter("c").add()


def test_a_refusal_of_the_hello_is_final(proxy, run):
    proxy.lose_replies = True
    with through(proxy, run) as client, ThreadPoolExecutor(1) as pool:
        result = pool.submit(client.counter("c").add)
        eventually(lambda: proxy.sent == frames.hello(""))
        proxy.inject(frames.frame(frames.GOODBYE, bytes([Status.DENIED]) + b"the token is missing or wrong"))
        for call in (result.result, client.ready):
            with fails_with(DidNotHappenError, Status.DENIED):
                call()


def test_a_node_of_version_1_is_said_to_need_an_upgrade(proxy, run):
    proxy.lose_replies = True
    its_words = f"not Muster's protocol: this node speaks version 1, not {frames.VERSION}"
    with through(proxy, run) as client, ThreadPoolExecutor(1) as pool:
        result = pool.submit(client.ready)
        eventually(lambda: proxy.sent == frames.hello(""))
        proxy.inject(frames.frame(frames.GOODBYE, bytes([Status.MALFORMED]) + its_words.encode()))
        with pytest.raises(DidNotHappenError, match="upgrade the cluster"):
            result.result()


def test_a_tls_context_verifies_the_host_and_carries_large_calls(cluster, run, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=DNS:localhost"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    settings = {"nodes": "only-given", "namespace": run, "tls": ssl.create_default_context(cafile=certificate)}
    large = bytes(range(256)) * 40_000

    async def read(address):
        async with muster.AsyncClient(address, **settings) as client:
            return await asyncio.gather(*(client.value(name).get() for name in ["v", "unset"] * 2))

    with Proxy(cluster.nodes[0], tls=context) as proxy:
        by_name = proxy.address.replace("127.0.0.1", "localhost")
        with muster.Client(by_name, **settings) as client:
            client.value("v").set(large)
            assert client.value("v").get() == large
        assert asyncio.run(read(by_name)) == [large, None] * 2
        with muster.Client(proxy.address, **settings) as client, fails_with(DidNotHappenError, Status.DENIED):
            client.ready()
        # An authority's file demands the name that all nodes share, whichever host was dialed.
        settings["tls"] = certificate
        with muster.Client(by_name, **settings) as client, fails_with(DidNotHappenError, Status.DENIED):
            client.ready()


def test_a_client_goes_back_to_the_node_that_it_had_to_leave(cluster, run, monkeypatch):
    monkeypatch.setattr(addresses, "_FIRST_RETURN_WAIT", 0.5)
    with Proxy(cluster.nodes[0]) as given, muster.Client(given.address, nodes="prefer-given", namespace=run) as client:
        counter = client.counter("c")
        counter.add()
        given.cut()
        assert counter.add() == 2
        assert client.node != given.address
        eventually(lambda: counter.add() and client.node == given.address)
