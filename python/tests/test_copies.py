"""Every copy of a client knows the nodes and the authority that the client has learned of."""

import asyncio
import multiprocessing
import os
import pickle
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import command, eventually, fails_with, running_cluster
from proxy import Proxy

import muster
import muster.worker
from muster._leases.renewals import send_together


class Doorway(Proxy):
    """The one address that a client is given. Once it has died, only the nodes that it listed lead to the cluster."""

    def die(self):
        self._loop.call_soon_threadsafe(self._server.close)
        self.cut()


@pytest.fixture
def door(cluster):
    with Doorway(cluster.nodes[0]) as door:
        yield door


@pytest.fixture(params=["any", "prefer-given"])
def moved(run, door, request):
    with muster.Client(door.address, namespace=run, nodes=request.param) as client:
        client.ready()
        door.die()
        yield client


def copied(thing):
    return pickle.loads(pickle.dumps(thing))


def test_a_pickle_goes_on(moved):
    with copied(moved) as copy:
        assert copy.counter("c").add() == 1


@pytest.mark.filterwarnings("ignore:.*use of fork")
def test_a_fork_goes_on(moved):
    child = multiprocessing.get_context("fork").Process(target=moved.counter("c").add)
    child.start()
    child.join()
    assert moved.counter("c").get() == 1


def test_a_late_write_still_aborts_its_set(moved):
    kept = []
    moved.tasks("t", 1).run(kept.append)
    with pytest.raises(RuntimeError, match="was lost"):
        kept[0].counter("c").add()
    with fails_with(muster.DidNotHappenError, muster.Status.ABORTED):
        moved.tasks("t", 1).wait()


@pytest.mark.parametrize("heals", [False, True])
def test_an_abort_that_got_no_answer_is_seen_through_or_reported(run, client, door, heals):
    worker, kept = muster.Client(door.address, namespace=run, nodes="only-given", deadline=2), []
    worker.tasks("t", 1).run(kept.append)
    door.lose_replies = True
    with pytest.raises(RuntimeError, match="was lost"):
        kept[0].counter("c").add()
    if heals:
        door.cut()
        eventually(lambda: "aborted" in client.tasks("t", 1).status())
        eventually(lambda: not worker._session.driver().engine.is_winding_up())
        worker.close()
    else:
        with pytest.raises(muster.OutcomeUnknownError, match="abort"):
            worker.close()


def test_closing_sees_such_an_abort_through(run, client, door):
    worker, kept = muster.Client(door.address, namespace=run, nodes="only-given", deadline=2), []
    worker.tasks("t", 1).run(kept.append)
    door.lose_replies = True
    with pytest.raises(RuntimeError, match="was lost"):
        kept[0].counter("c").add()
    engine = worker._session.driver().engine
    engine.procedures.default_deadline = 60  # The short one was only for giving up the first try.
    with ThreadPoolExecutor() as pool:
        closed = pool.submit(worker.close)
        eventually(lambda: engine.is_closing() or closed.done())
        door.cut()
        closed.result()
    assert "aborted" in client.tasks("t", 1).status()


def test_a_pickle_brings_its_news_to_the_earlier_copy_whose_place_it_takes(run, door):
    with muster.Client(door.address, namespace=run) as client:
        copied(client)
        client.ready()
        door.die()
        with copied(client) as copy:
            assert copy.counter("c").add() == 1


def test_a_spare_connection_hears_of_nodes_that_its_client_finds_later(run, door):
    with muster.Client(door.address, namespace=run) as client, client._session.spare_driver() as spare:
        client.ready()
        door.die()
        assert spare.run(client.counter("c")._request("change", "add", 1)) == 1


def test_a_copy_still_prefers_the_given_address(run, door):
    with muster.Client(door.address, namespace=run, nodes="prefer-given") as client:
        client.ready()
        for _ in range(10):
            before = door.connections
            with copied(client) as copy:
                copy.ready()
            eventually(lambda before=before: door.connections > before)


def test_an_asynchronous_worker_goes_on_renewing(run, client, door, monkeypatch):
    """Four renewals outlast the lease. They are the worker's own, since its standby would hide their failure."""

    def send_and_note(renewals, driver):
        is_late = send_together(renewals, driver)
        accepted.extend(renewal for renewal in renewals if renewal.value)
        return is_late

    async def body(_task):
        await asyncio.to_thread(eventually, lambda: len(accepted) >= 4)
        lapsed.append(client.tasks("t", 1).status()["lapsed"])

    async def main():
        async with muster.AsyncClient(door.address, namespace=run) as worker:
            await worker.ready()
            door.die()
            await worker.tasks("t", 1).run(body)

    monkeypatch.setattr("muster._leases.renewals.send_together", send_and_note)
    accepted, lapsed = [], []
    asyncio.run(main())
    assert lapsed == [0]


@pytest.mark.parametrize("is_launched", [False, True])
def test_a_run_gets_new_workers(cluster, client, door, is_launched):
    def launch(event):
        pool.submit(muster.worker.handler, {**event, "idle": 0.3})

    given = f"{client.cluster_id}@{door.address}"
    with (
        ThreadPoolExecutor() as pool,
        muster.Run(f"moved-{is_launched}", 1, cluster=given, launch=launch if is_launched else None) as night,
    ):
        worker = None if is_launched else night.executor.submit(os.getpid).result()
        door.die()
        if worker is not None:
            os.kill(worker, signal.SIGKILL)
        assert night.executor.submit(abs, -1).result(60) == 1


@pytest.fixture
def secured(tmp_path):
    yield from running_cluster(tmp_path, "--secure")


def test_a_runs_workers_follow_a_new_authority(secured, tmp_path):
    old, new = secured.folder / "credentials", tmp_path / "next"
    command("secure", new)
    authority = (new / "node/ca.pem").read_text()

    def has_new_certificate(node):
        try:
            with muster.Client(node, credentials=old / "worker", tls=authority, nodes="only-given") as probe:
                probe.ready()
        except muster.MusterError:
            return False
        return True

    with muster.Run("long", workers=1, cluster=secured.nodes, credentials=old / "worker") as night:
        worker = night.executor.submit(os.getpid).result()
        for folder in "node", "worker", "operator":
            with open(old / folder / "ca.pem", "a") as file:
                file.write(authority)
        for name in "node.pem", "node.key":
            shutil.copy(new / "node" / name, old / "node" / name)
        eventually(lambda: all(map(has_new_certificate, secured.nodes)))
        assert muster.worker.handler({**night.event, "idle": 0.1}) == {"calls": 0}
        os.kill(worker, signal.SIGKILL)
        assert night.executor.submit(abs, -1).result(60) == 1
