"""What a dead process held goes to others at once, and what a live one holds stays with it."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import ROOT, command, eventually
from proxy import Proxy

import muster

#: A lease that was renewed until its holder's death lasts for seven seconds more.
BEFORE_EXPIRY = 6

HOLDER = """
import ctypes, os, sys, time, muster

client = muster.Client(sys.argv[1], namespace=sys.argv[2], nodes=sys.argv[3])
jobs = client.queue("jobs")
def wait():
    print("holding", flush=True)
    ctypes.PyDLL(None).read(0, ctypes.create_string_buffer(1), 1)  # It keeps the GIL.
"""
RECEIVES = "with jobs.receive(): wait()"

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="they find standbys in /proc")


@contextlib.contextmanager
def holding(address, run, program, nodes="only-given"):
    environment = {**os.environ, "PYTHONPATH": str(Path(muster.__file__).parents[1])}
    words = [sys.executable, "-c", HOLDER + program, address, run, nodes]
    with subprocess.Popen(words, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
        try:
            assert holder.stdout.readline() == "holding\n"
            yield holder
        finally:
            holder.kill()


def assert_it_can_confirm(holder):
    holder.communicate("!", timeout=60)
    assert holder.returncode == 0


def standbys_of(holder):
    """Its standby, and the understudy of that."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text()
            if "standby_process" in words and words.endswith(f"\0{holder.pid}\0"):
                found.append(int(process.name))
    return found


def await_wills(proxy, count):
    eventually(lambda: proxy.sent.count(b"\4will") >= count)


@pytest.mark.parametrize(
    "program", [RECEIVES, "with jobs.receive(): os.fork() or os._exit(len(sys.stdin.read())); wait()"]
)
def test_the_item_of_a_holder_that_is_killed_at_once_is_free_even_if_its_child_lives(run, client, proxy, program):
    client.queue("jobs").put("job")
    with holding(proxy.address, run, program) as holder:
        holder.kill()
        assert client.queue("jobs").take(limit=BEFORE_EXPIRY) == "job"


def test_so_is_the_item_of_a_container_whose_processes_are_all_killed(run, client, proxy):
    client.queue("jobs").put("job")
    with holding(proxy.address, run, RECEIVES) as holder:
        await_wills(proxy, 1)
        processes = [*standbys_of(holder), holder.pid]
        for number in signal.SIGSTOP, signal.SIGKILL:
            for process in processes:
                os.kill(process, number)
        assert client.queue("jobs").take(limit=BEFORE_EXPIRY) == "job"


@pytest.mark.parametrize("method", ["receive", "take"])
def test_a_killed_waiter_does_not_keep_the_next_item(run, client, proxy, method):
    with holding(proxy.address, run, f"print('holding', flush=True); jobs.{method}()") as holder:
        await_wills(proxy, 1)
        holder.kill()
        holder.wait()
        client.queue("jobs").put("job")
        assert client.queue("jobs").take(limit=BEFORE_EXPIRY) == "job"


def test_a_killed_workers_task_is_begun_again_however_long_its_lease(run, client, proxy):
    with holding(proxy.address, run, "client.tasks('level', 1, lease=3600).run(lambda task: wait())") as holder:
        holder.kill()
        client.tasks("level", 1, duplicates=False, limit=60).run(lambda task: task.counter("done").add(1))
    assert client.counter("done").get() == 1


JAVA_HOLDER = """
void main(String[] words) throws Exception {
    io.muster.client.Muster.builder().addresses(words[0]).pinned().namespace(words[1]).build().queue("jobs").receive();
    Thread.sleep(Long.MAX_VALUE);
}
"""


def test_a_killed_java_holders_item_is_free_too(run, client, proxy, tmp_path):
    client.queue("jobs").put("job")
    (source := tmp_path / "Holder.java").write_text(JAVA_HOLDER)
    java = Path(subprocess.check_output(ROOT / "scripts/find-jdk", text=True).strip(), "bin/java")
    classes = os.pathsep.join(str(ROOT / module / "target/classes") for module in ("client", "protocol"))
    with subprocess.Popen([java, "-cp", classes, source, proxy.address, run]) as holder:
        try:
            await_wills(proxy, 1)
        finally:
            holder.kill()
    assert client.queue("jobs").take(limit=BEFORE_EXPIRY) == "job"


def test_a_permit_outlasts_its_holder_until_it_expires(run, client, proxy):
    client.queue("jobs").put("job")
    client.semaphore("lock").init(1)
    with holding(proxy.address, run, "with client.semaphore('lock').hold(), jobs.receive(): wait()") as holder:
        holder.kill()
        assert client.queue("jobs").take(limit=BEFORE_EXPIRY) == "job"
        assert client.semaphore("lock").available() == 0


class HesitantProxy(Proxy):
    """Tells the node of a cut only when asked, so that a slow machine cannot make the client late."""

    def cut_clients(self):
        async def cut():
            for to_node, to_client in zip(self._writers[::2], self._writers[1::2]):
                self.left.append(to_node.get_extra_info("socket").dup())
                to_client.transport.abort()
            await asyncio.sleep(0)

        self.left = []
        self._run(cut())


def test_a_holder_that_keeps_the_gil_comes_back_after_a_proxy_has_dropped_it(run, client, cluster):
    client.queue("jobs").put("job")
    with HesitantProxy(*cluster.nodes) as proxy, holding(proxy.address, run, RECEIVES) as holder:
        await_wills(proxy, 1)
        proxy.cut_clients()
        await_wills(proxy, 3)  # The first again, and a new one once that has been revoked.
        for connection in proxy.left:
            connection.close()
        assert client.queue("jobs").take(limit=1) is None
        holder.kill()
        assert client.queue("jobs").take(limit=BEFORE_EXPIRY) == "job"


def test_the_end_of_the_standby_alone_is_no_death(run, client, proxy):
    client.queue("jobs").put("job")
    with holding(proxy.address, run, RECEIVES) as holder:
        await_wills(proxy, 1)
        for process in standbys_of(holder):
            os.kill(process, signal.SIGKILL)
        assert client.queue("jobs").take(limit=1) is None
        assert_it_can_confirm(holder)


def test_a_rolling_restart_and_a_killed_node_take_nothing_from_live_holders(doomed_cluster):
    nodes, folder = doomed_cluster.nodes, doomed_cluster.folder
    with muster.Client(nodes) as client, contextlib.ExitStack() as stack:
        run = client.namespaces.create("night").token
        jobs = stack.enter_context(muster.Client(nodes, namespace=run)).queue("jobs")
        jobs.put_all(nodes)
        holders = [stack.enter_context(holding(node, run, RECEIVES, "prefer-given")) for node in nodes]
        for index, number in (0, signal.SIGTERM), (1, signal.SIGTERM), (2, signal.SIGTERM), (0, signal.SIGKILL):
            process = Path("/proc", (folder / f"node-{index}" / "pid").read_text().split()[0], "exe")
            doomed_cluster.signal(nodes[index], number)
            eventually(lambda process=process: not process.exists())
            command("local", "start", "--dir", folder, "--only", index)
            command("status", "--cluster", ",".join(nodes), "--wait", "2m")
        assert jobs.poll() is None
        holders.pop().kill()
        assert jobs.take(limit=BEFORE_EXPIRY) == nodes[-1]
        for holder in holders:
            assert_it_can_confirm(holder)
