"""Open bugs in what the status page finds and says."""

import json
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import command, eventually
from known_bugs import known_bug, should, soon

import muster


def page_of(cluster, search=""):
    with urllib.request.urlopen(f"http://127.0.0.1:{cluster.port + 2000}/status.json?search={search}") as page:
        return json.load(page)


@pytest.fixture
def namespace(client):
    yield (own := client.namespaces.create(uuid.uuid4().hex))
    client.namespaces.drop(own)


@known_bug("the page lists the rounds of only those namespaces that exist")
def test_the_page_finds_the_rounds_of_a_namespace_that_was_dropped(cluster, client, namespace):
    def rounds():
        return json.loads(command("explain", namespace.name, "--json"))["rounds"]

    with muster.Client(namespace=namespace) as own:
        own.barrier("b", 2).arrive()
        time.sleep(1)
        own.barrier("b", 2).arrive()
    eventually(rounds)
    client.namespaces.drop(namespace)
    assert rounds()
    should(soon(lambda: namespace.name in str(page_of(cluster, namespace.name)["work"]["runs"])), "none is found")


@known_bug("the search applies only to runs, and the page has room for a hundred barriers")
def test_a_search_finds_a_namespaces_barrier_behind_a_hundred_others(cluster, client, namespace):
    def is_found():
        work = page_of(cluster, namespace.name)["work"]
        return work["whole"] and namespace.name in str(work["barriers"])

    crowd = client.namespaces.create(uuid.uuid4().hex)
    try:
        with muster.Client(namespace=crowd) as other, muster.Client(namespace=namespace) as own:
            for number in range(110):
                other.barrier(f"a{number}", 2).arrive()
            time.sleep(1)
            own.barrier("stuck", 2).arrive()
        eventually(lambda: page_of(cluster)["work"]["barriers"]["more"] > 10)
        should(soon(is_found), "it is not shown")
    finally:
        client.namespaces.drop(crowd)


@known_bug("a barrier knows only the names that its parties give it")
def test_a_named_worker_that_is_missing_from_a_barrier_is_named(namespace):
    ada, bob = (muster.Client(namespace=namespace, name=name) for name in ("ada", "bob"))
    with ada, bob, ThreadPoolExecutor() as pool:
        list(pool.map(lambda own: own.barrier("merged", 2).wait(), (ada, bob)))
        ada.barrier("merged", 2).arrive()
        barriers = json.loads(command("barriers", "--json"))["barriers"]
    (found,) = [own for own in barriers if own["namespace"] == namespace.name]
    should(found["missing"] == ["bob"], found)
