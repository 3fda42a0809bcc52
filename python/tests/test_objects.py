import pickle
import subprocess
from array import array

import numpy
import pytest
from conftest import ROOT, fails_with, output_of, python

import muster
from muster import DidNotHappenError, Status


def java(*arguments):
    home = subprocess.check_output([ROOT / "scripts/find-jdk"], text=True).strip()
    return subprocess.check_output([f"{home}/bin/java", "-cp", ROOT / "cli/target/run/muster.jar", *arguments])


def use_every_method(client):
    """Makes the calls of EveryMethod.java."""
    counter = client.counter("counter")
    assert (counter.set(5), counter.add(), counter.get_and_add(2), counter.compare_and_set(8, 9)) == (0, 6, 6, True)
    assert (counter.claim(5, 11), counter.get(), counter.delete()) == (range(9, 11), 11, True)

    stats = client.map("map")
    assert (stats.put("a", "x"), stats.put_if_absent("a", "y"), stats.set("b", 0.5)) == (None, "x", True)
    assert (stats.compare_and_set("a", "x", [1, b"\2"]), stats.size()) == (True, 2)
    assert stats.all() == {"a": [1, b"\2"], "b": 0.5}
    assert stats.page(None, 1).entries == {"a": [1, b"\2"]}
    assert stats.remove("b") == 0.5
    stats.merge("h", numpy.array([1, 300, -2]))
    stats.merge("h", muster.Sparse(3, array("i", [2]), array("q", [9])), "max")
    stats.merge_all({"\uff5e": 1, "\U0001f332": array("d", [1.5])})
    assert stats.merge_and_get("h", array("q", [1, 1, 1])).tolist() == stats.get("h").tolist() == [2, 301, 10]

    latch = client.latch("latch")
    assert (latch.init(2), latch.count_down(), latch.wait(limit=0), latch.count_down("p")) == (True, 1, False, 0)
    assert (latch.count(), latch.wait()) == (0, True)

    assert (client.barrier("anonymous", 1).wait(), client.barrier("named", 1).wait_as("p", 0)) == (0, 0)
    assert (client.barrier("named", 1).status()["round"], client.barrier("named", 1).abort("why")) == (1, 0)
    assert (client.barrier("changing", 2).arrive(), client.barrier("changing", 2).arrive_as("p", 0)) == (0, 0)
    assert (client.barrier("changing", 1).wait_as("q", 1), client.barrier("changing", 1).wait_for(0)) == (1, 0)

    ring = client.allreduce("ring", 1)
    assert (ring.keep_from(0), ring.reduce(0, 0, array("q", [4])).tolist()) == (None, [4])
    assert (ring.allgather(0, 1, b"\5"), ring.broadcast(0, 2, array("d", [0.5])).tolist()) == ([b"\5"], [0.5])

    value = client.value("value")
    assert (value.wait(limit=0), value.set(1), value.compare_and_set(1, 2)) == (None, None, True)
    assert (value.get(), value.wait()) == (2, 2)

    queue = client.queue("queue")
    assert (queue.put("a"), queue.put("b"), queue.peek(), queue.size()) == (1, 2, "a", 2)
    assert (queue.take(), queue.poll(), queue.take(limit=0), queue.put("c")) == ("a", "b", None, 1)

    permits = client.semaphore("semaphore")
    assert (permits.init(2), permits.available()) == (True, 2)


def test_every_method(client):
    use_every_method(client)


def test_a_java_worker_rerun_in_python_makes_the_same_calls(cluster, run):
    java(ROOT / "python/tests/EveryMethod.java", cluster.nodes[0], run)
    with muster.Client(namespace=run, name="replayed") as client:
        use_every_method(client)
        assert client.step("once").counter("steps").add() == 1
        client.tasks("tasks", 1).run(lambda task: task.counter("steps").add())
        assert client.queue("queue").take() == "c"
        assert client.counter("steps").add() == 3
    with muster.Client(namespace=run, name="checkpointed") as client:
        assert client.resume() == b"\7"
        assert client.counter("resumed").add() == 2


@pytest.mark.parametrize("vectors", ["numpy", "array"])
def test_long_vectors_come_back_whole(run, vectors):
    doubles = numpy.random.default_rng().random(2 << 20)
    with muster.Client(namespace=run, vectors=vectors) as client:
        for sent in (doubles, (doubles * 2**62).astype("int64"), (doubles * 6e4 - 3e4).astype("int64")):
            client.value("vector").set(sent)
            got = client.value("vector").get()
            assert isinstance(got, numpy.ndarray if vectors == "numpy" else array)
            assert numpy.array_equal(got, sent)
            got[0] += 1  # The caller owns it.


def test_a_refusal_names_its_cause_and_crosses_processes(client):
    client.counter("c").set(2**63 - 1)
    with pytest.raises(DidNotHappenError) as caught:
        client.counter("c").add()
    assert pickle.loads(pickle.dumps(caught.value)).status is Status.OVERFLOW
    with fails_with(DidNotHappenError, Status.WRONG_TYPE):
        client.map("c").get("key")
    with fails_with(DidNotHappenError, Status.NO_SUCH_METHOD):
        client.object("counter", "c").call("fly")
    with fails_with(DidNotHappenError, Status.BAD_ARGUMENT):
        client.map("m").merge("key", muster.Sparse(5, array("q", [3, 1]), array("q", [1, 1])))


@pytest.mark.parametrize(
    "settings",
    [
        {"cluster": "no-port"},
        {"cluster": []},
        {"name": ""},
        {"namespace": "a/b"},
        {"deadline": float("nan")},
        {"token": "x" * 5000},
        {"tls": __file__},
        {"nodes": "some"},
        {"vectors": "list"},
    ],
    ids=lambda settings: next(iter(settings)),
)
def test_bad_settings_are_refused_at_once(settings):
    with pytest.raises(ValueError, match=r"address|name|deadline|token|certificates|nodes|vectors"):
        muster.Client(**settings)


def test_a_token_never_reaches_a_later_namespace_of_the_same_name(client, run):
    first = muster.Namespace.parse(run)
    assert client.namespaces.find(first.name) == first
    assert first in client.namespaces.all()
    client.counter("c").add()
    assert client.namespaces.drop(run)
    with muster.Client(namespace=first.name) as late, fails_with(DidNotHappenError, Status.NO_NAMESPACE):
        late.counter("c").get()
    tonight = client.namespaces.create(first.name, ttl=600)
    with muster.Client(namespace=first.name) as late, fails_with(DidNotHappenError, Status.FAILED):
        late.counter("c").add()
    with muster.Client(namespace=tonight) as second:
        assert second.counter("c").add() == 1
    with fails_with(DidNotHappenError, Status.NO_NAMESPACE):
        client.counter("c").add()


def test_a_token_of_another_cluster_is_refused(client, run):
    foreign = muster.Namespace.parse(run)._replace(cluster_id="other")
    with muster.Client(namespace=foreign) as worker, fails_with(DidNotHappenError, Status.NO_NAMESPACE):
        worker.ready()
    with fails_with(DidNotHappenError, Status.NO_NAMESPACE):
        client.namespaces.drop(foreign)
    assert client.counter("c").add() == 1


def test_a_first_call_loads_nothing_heavy_and_starts_no_thread(run):
    program = f"""
import array, muster, sys, threading
stats = muster.Client(namespace={run!r}).map("m")
print(stats.merge_and_get("k", array.array("q", [1])), threading.active_count())
print({{"numpy", "asyncio", "ssl", "inspect", "typing", "re"}} & set(sys.modules))
"""
    assert output_of(python("-S", "-c", program)) == "array('q', [1]) 1\nset()\n"


@pytest.mark.parametrize("vector", [numpy.ones(4, "float16"), numpy.zeros(9_000_000)], ids=["type", "length"])
def test_a_contribution_that_cannot_be_encoded_fails_its_round(client, vector):
    sums = client.allreduce("sums", 2)
    sums.contribute(0, 0, numpy.ones(4))
    with fails_with(DidNotHappenError, Status.BAD_ARGUMENT):
        sums.reduce(1, 0, vector)
    with pytest.raises(muster.MusterError, match=r"ABORTED.*party 1 was refused"):
        sums.total(0, limit=5)
