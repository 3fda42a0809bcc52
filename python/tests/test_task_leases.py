"""Whoever holds a task can renew it."""

import asyncio
import socket
import threading
import time
from array import array
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from conftest import eventually
from proxy import Proxy

import muster
from muster._engine.request import Options
from muster._leases import renewals as _renewals
from muster._tasks.history import Trail
from muster._tasks.worker import Terms, Worker, operation


class SlowProxy(Proxy):
    """It buffers little, so that a client sees how far its upload has got."""

    #: Seconds by which each piece that a client sends is held up.
    delay = 0.0

    def __init__(self, node):
        super().__init__(node)
        self._server.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)

    async def _pump(self, reader, writer, replies):
        async def read_late(size, read=reader.read):
            data = await read(size)
            await asyncio.sleep(0 if replies else self.delay)
            return data

        reader.read = read_late
        await super()._pump(reader, writer, replies)


@pytest.fixture
def proxy(cluster):
    with SlowProxy(cluster.nodes[0]) as proxy:
        yield proxy


def test_a_large_attempt_over_a_slow_link_is_sent_once(run, client, proxy):
    size = 9 << 20

    def body(task):
        proxy.delay = 0.04  # Nearly six seconds for the second part.
        task.counter("c").add()
        task.value("large").set(bytes(size))

    with muster.Client(proxy.address, nodes="only-given", namespace=run) as worker:
        thread = threading.Thread(target=worker.tasks("t", 1, lease=3).run, args=(body,), daemon=True)
        thread.start()
        eventually(lambda: not thread.is_alive() or len(proxy.sent) > 1.2 * size)
        assert len(proxy.sent) < 1.2 * size
    assert client.counter("c").get() == 1


def test_large_merges_count_once_if_an_attempt_is_cut_short_and_the_next_reorders_them(run, client, cluster):
    size = 9 << 20

    class CutShort(Proxy):
        async def _pump(self, reader, writer, replies):
            async def read_until_the_cut(count, read=reader.read):
                return await read(count) if replies or len(self.sent) < 1.3 * size else b""

            reader.read = read_until_the_cut
            await super()._pump(reader, writer, replies)

    def work(worker, keys):
        def body(task):
            for key in keys:
                task.map("stats").merge_all({key: array("d", [1]) * (size // 8)})

        worker.tasks("t", 1, lease=1).run(body)

    with CutShort(cluster.nodes[0]) as proxy, ThreadPoolExecutor() as pool:
        with muster.Client(proxy.address, nodes="only-given", namespace=run) as first:
            pool.submit(work, first, "ab")
            eventually(lambda: len(proxy.sent) >= 1.3 * size)
        work(client, "ba")
    assert [set(client.map("stats").get(key)) for key in "ab"] == [{1}, {1}]


def test_a_worker_that_has_lost_its_lease_takes_one_up_to_upload(run, client, proxy):
    states = []

    with muster.Client(proxy.address, nodes="only-given", namespace=run) as worker:

        def watch():
            eventually(lambda: len(proxy.sent) > 1 << 20)
            states.append(client.tasks("t", 1).status()["outstanding"][0]["state"])
            proxy.delay = 0

        watcher = threading.Thread(target=watch)
        for task in worker.tasks("t", 1, lease=600):
            with task:
                client.object("tasks", "t").call("release", task._loop.worker._number)
                proxy.delay = 0.04
                watcher.start()
                task.counter("c").add()
                task.value("large").set(bytes(9 << 20))
        watcher.join()
    assert states == ["running"]


def test_the_leases_of_many_loops_are_renewed_together(run, client, proxy):
    loops = 200

    async def main():
        begun = []
        checked = asyncio.Event()

        async def body(task):
            begun.append(task.index)
            await checked.wait()

        async with muster.AsyncClient(proxy.address, nodes="only-given", namespace=run) as worker:
            tasks = worker.tasks("t", loops, lease=3, duplicates=False)
            runs = asyncio.gather(*(tasks.run(body) for _ in range(loops)))
            while len(begun) < loops:
                await asyncio.sleep(0.01)
            proxy.delay = 0.05
            await asyncio.sleep(4)
            lapsed = client.tasks("t", loops).status()["lapsed"]
            proxy.delay = 0
            checked.set()
            await runs
            return lapsed

    assert asyncio.run(main()) == 0


def test_one_renewal_that_throws_stops_no_others(client, caplog):
    class Broken:
        period = 0.01

        def renewal(self):
            raise MemoryError

    tasks = client.tasks("t", 1, lease=1.5)
    for task in tasks:
        with task:
            broken = Broken()
            task._loop._renewals.add(broken)
            time.sleep(2)
            task._loop._renewals.discard(broken)
            assert tasks.status()["lapsed"] == 0
    assert "A lease could not be renewed" in caplog.text


def test_a_short_lease_in_a_slow_cluster_is_not_renewed_as_fast_as_it_can_be(monkeypatch):
    """Its renewals go unanswered, in simulated time."""
    clock = SimpleNamespace(now=0.0, renewals=0)

    def pass_time(seconds):
        clock.now += max(seconds, 1e-6)

    def time_out(requests):
        for request in requests:
            clock.renewals += 1
            pass_time(request.options.deadline)
            request.finish(None, muster.OutcomeUnknownError(muster.Status.NO_ANSWER, "the deadline passed"))

    monkeypatch.setattr(_renewals, "monotonic", lambda: clock.now if threading.get_ident() == own else time.monotonic())
    own, renewals = threading.get_ident(), _renewals.Renewals(None, None)
    renewals._wakes_at, renewals._changed.wait = 0.0, pass_time  # So it starts no thread.
    renewals.add(Worker("t", Terms(1, 30, 1, True, 0, "", False), Options(), None))
    next(iter(renewals._due))._held = (0,)
    while clock.now < 10:
        renewals._renew(renewals._await_due(), SimpleNamespace(send=time_out))
    assert 5 <= clock.renewals <= 15


def renewal_times(monkeypatch, lease_millis, answer_at):
    """When renewals are answered in ten simulated seconds, if one that is sent at `t` can be at `answer_at(t)`."""
    clock, answers = SimpleNamespace(now=0.0), []

    def pass_time(seconds):
        clock.now += max(seconds, 1e-6)

    def send(requests):
        for request in requests:
            wait = answer_at(clock.now) - clock.now
            pass_time(min(wait, request.options.deadline))
            if wait > request.options.deadline:
                request.finish(None, muster.OutcomeUnknownError(muster.Status.NO_ANSWER, "the deadline passed"))
            else:
                request.finish(True, None)
                answers.append(clock.now)

    monkeypatch.setattr(_renewals, "monotonic", lambda: clock.now if threading.get_ident() == own else time.monotonic())
    own, renewals = threading.get_ident(), _renewals.Renewals(None, None)
    renewals._wakes_at, renewals._changed.wait = 0.0, pass_time  # So it starts no thread.
    renewals._cover = SimpleNamespace(keep_only=lambda _: None, postpone=lambda *_: None)
    renewals.add(Worker("t", Terms(1, lease_millis, 1, True, 0, "", False), Options(), None))
    next(iter(renewals._due))._held = (0,)
    while clock.now < 10:
        renewals._renew(renewals._await_due(), SimpleNamespace(send=send))
    return answers


def test_nor_is_one_whose_renewals_are_all_answered_late(monkeypatch):
    assert 5 <= len(renewal_times(monkeypatch, 30, lambda now: now + 0.05)) <= 15


def test_a_short_lease_is_renewed_in_time_after_a_pause_that_took_nothing_from_it(monkeypatch):
    for end in (1 + twentieths / 20 for twentieths in range(1, 41)):
        answers = renewal_times(monkeypatch, 300, lambda now, end=end: (max(now, end) if now >= 1 else now) + 0.001)
        on_groups_clock = [at if at < end else at - (end - 1) for at in answers]
        assert max(later - earlier for earlier, later in zip(on_groups_clock, on_groups_clock[1:])) < 0.3, end


def test_a_worker_whose_lease_has_ended_renews_again_while_its_finish_claims():
    worker = Worker("t", Terms(2, 300, 1, True, 0, "", False), Options(), Trail("t", 2, {}))
    worker._take(array("q", [0]))
    renewal = worker.renewal()
    renewal.finish(False, None)
    renewal.outcome()
    worker.begin_ending()
    assert worker.renewal() is None
    finishing = worker.finish([], claims=True)
    next(finishing)
    assert worker.renewal() is not None


def test_a_task_to_announce_begins_only_once_the_set_has_answered_and_not_if_it_has_ended():
    worker = Worker("t", Terms(3, 300, 3, True, 0, "", False), Options(), Trail("t", 3, {}))
    worker._take(array("q", [~0, 1, ~2]))
    steps = worker.next_index()
    assert next(steps).operation == operation("tasks", "t", "renew", (worker._number, array("q", [0, 1, 2])))
    with pytest.raises(StopIteration, match="0"):
        steps.send(True)
    worker.begin_ending()
    with pytest.raises(StopIteration, match="1"):
        next(worker.next_index())
    worker.begin_ending()
    steps = worker.next_index()
    next(steps)
    with pytest.raises(muster.DidNotHappenError):
        steps.throw(muster.DidNotHappenError(muster.Status.ABORTED, "the tasks were aborted"))
    assert worker.has_failed
