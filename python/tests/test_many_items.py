"""One call puts, takes or reads many items, with the promises of its single form."""

import asyncio
import json

import pytest
from conftest import command, fails_with

import muster
from muster import DidNotHappenError, Status


def test_items_are_put_in_order_all_or_none_and_taken_up_to_a_number(client):
    jobs = client.queue("jobs")
    assert (jobs.poll_many(3), jobs.take_many(3, limit=0), jobs.put_all([])) == ([], [], 0)
    with fails_with(DidNotHappenError, Status.BAD_ARGUMENT):
        jobs.put_all([1, None])
    assert jobs.put_all([1, [2, 3], "four", b"5", 6]) == 5
    assert (jobs.poll_many(1), jobs.take_many(2), jobs.take_many(9)) == ([1], [[2, 3], "four"], [b"5", 6])


def test_one_lease_holds_all_of_a_blocks_items(client):
    jobs = client.queue("jobs")
    jobs.put_all(range(5))
    with pytest.raises(KeyError), jobs.receive_many(2) as items, jobs.receive() as next_one:
        raise KeyError(items, next_one)
    with jobs.receive_many(4, ttl=60) as items:
        assert (items, jobs.size(), jobs.peek()) == ([0, 1, 2, 3], 5, 4)
    assert jobs.poll_many(9) == [4]
    with jobs.receive_many(2, limit=0) as items:
        assert items == []


def test_an_asynchronous_taker_waits_only_for_the_first_item(run):
    async def main():
        async with muster.AsyncClient(namespace=run) as worker:
            jobs = worker.queue("jobs")
            taken, _ = await asyncio.gather(jobs.take_many(9), jobs.put_all(["a", "b"]))
            await jobs.put("c")
            async with jobs.receive_many(9) as received:
                return taken, received, await worker.map("empty").get_all(["a"])

    assert asyncio.run(main()) == (["a", "b"], ["c"], {})


@pytest.mark.parametrize("most", [0, 10_001, 1.5, "2"])
def test_a_bad_number_of_items_is_named(client, most):
    with pytest.raises(DidNotHappenError, match="MOST must be an integer from 1 to 10000"):
        client.queue("jobs").poll_many(most)


def test_one_text_is_not_taken_for_its_letters(client):
    for method in client.queue("jobs").put_all, client.map("stats").get_all:
        with pytest.raises(TypeError, match="several values"):
            method("word")


def test_a_rerun_gets_the_same_items_and_diverges_if_it_asks_for_another_number(run, client):
    def work(take):
        with muster.Client(namespace=run, name="ada") as worker:
            jobs = worker.queue("jobs")
            return jobs.poll_many(2), jobs.put_all(range(5)), take(jobs)

    assert work(lambda jobs: jobs.take_many(3)) == work(lambda jobs: jobs.take_many(3)) == ([], 5, [0, 1, 2])
    for other in (lambda jobs: jobs.take_many(2)), (lambda jobs: jobs.take()):
        with fails_with(DidNotHappenError, Status.DIVERGED):
            work(other)
    assert client.queue("jobs").poll_many(9) == [3, 4]


def test_a_task_puts_many_items_once(client):
    for task in client.tasks("filling", 2):
        with task:
            task.queue("jobs").put_all([task.index, "next"])
    assert client.queue("jobs").poll_many(9) == [0, "next", 1, "next"]


def test_many_keys_are_read_at_once_within_the_bound_of_all(client):
    stats = client.map("stats")
    stats.merge_all({"a": 1, "b": 2.5, "c": 3})
    assert stats.get_all(["b", "absent", "a", "b"]) == {"a": 1, "b": 2.5}
    for key in "ab":
        stats.set(key, bytes(9 << 20))
    with fails_with(DidNotHappenError, Status.TOO_LARGE):
        stats.get_all(["a", "b"])


def test_the_command_line_has_them_all(run, client):
    def call(*words):
        return json.loads(command("call", "--namespace", run, *words))

    client.map("stats").merge_all({"1": 5, "2": 6})
    assert call("map", "stats", "get-all", 1, 2, 3) == {"1": 5, "2": 6}
    assert call("queue", "jobs", "put-all", "a", "b", "c", "d") == 4
    lease, items = call("queue", "jobs", "receive-many", 2, 60_000)
    assert (items, client.queue("jobs").confirm(lease)) == (["a", "b"], True)
    for _ in range(2):
        assert call("--client", "ada", "--seq", 1, "queue", "jobs", "take-many", 1) == ["c"]
    assert [call("queue", "jobs", "poll-many", 5) for _ in range(2)] == [["d"], []]
