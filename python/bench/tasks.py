"""Times tasks on the cluster at MUSTER_CLUSTER, with a process for each worker, and checks every total. For example:

python3 python/bench/tasks.py tiny --workers 3 --batch 100 --overlap
python3 python/bench/tasks.py levels --workers 16 --parts 16 --levels 200 --longs 8192
python3 python/bench/tasks.py levels --workers 34 --parts 32 --load 2 --work 0.3 --kill-every 4 --hints
"""

from __future__ import annotations

import argparse
import functools
import json
import multiprocessing
import random
import statistics
import time
import uuid
from array import array
from multiprocessing.process import BaseProcess
from typing import Any

import muster

processes = multiprocessing.get_context("fork")


def do_tiny_tasks(token: str, name: str, given: argparse.Namespace) -> None:
    with muster.Client(namespace=token) as client:
        tasks = client.tasks(name, given.count, batch=given.batch, overlap=given.overlap)
        tasks.run(lambda task: task.map("sums").merge(name, task.index))


def time_tiny_tasks(client: muster.Client, token: str, given: argparse.Namespace) -> dict[str, object]:
    millis = []
    with processes.Pool(given.workers) as pool:
        for name in map(str, range(given.sets)):
            began = time.perf_counter()
            pool.starmap(do_tiny_tasks, [(token, name, given)] * given.workers)
            millis.append(round(1000 * (time.perf_counter() - began) / given.count, 4))
            assert client.map("sums").get(name) == sum(range(given.count))
    return {"ms_per_task": statistics.median(millis), "each_set": millis}


def do_levels(token: str, given: argparse.Namespace) -> None:
    """Loads and tasks only sleep. With hints, a worker keeps every part that it has loaded."""
    client = muster.Client(namespace=token)

    def load(part: int) -> array[int]:
        client.counter("loads").add()
        time.sleep(given.load)
        return array("q", [(part + 1) << 40]) * given.longs

    load_once = functools.cache(load)
    team: Any = None if given.hints else client.team("level", given.parts, room=given.room)

    def add(level: int, task: muster.Task) -> None:
        sums = load_once(task.index) if given.hints else team.part(task, load)
        time.sleep(given.work * random.uniform(0.8, 1.2))
        task.map("sums").merge(str(level), sums)

    for level in range(given.levels):
        tasks = client.tasks(f"level/{level}", given.parts) if given.hints else team.level(level)
        total = tasks.run(functools.partial(add, level), then_get=("sums", str(level)))
        assert total[-1] == sum(range(given.parts + 1)) << 40
        time.sleep(given.pause * random.random())


def time_levels(client: muster.Client, token: str, given: argparse.Namespace) -> dict[str, object]:
    def launch() -> BaseProcess:
        worker = processes.Process(target=do_levels, args=(token, given))
        worker.start()
        return worker

    began = killed_at = time.perf_counter()
    workers = [launch() for _ in range(given.workers)]
    ends, kills = [began], 0
    for level in range(given.levels):
        while True:
            if given.kill_every and time.perf_counter() > killed_at + given.kill_every:
                workers.pop(random.randrange(len(workers))).kill()
                workers.append(launch())
                killed_at, kills = time.perf_counter(), kills + 1
            if client.tasks(f"level/{level}", given.parts).wait(limit=0.2):
                break
        ends.append(time.perf_counter())
    for worker in workers:
        worker.join()
        assert worker.exitcode == 0
    return {
        "seconds": round(ends[-1] - began, 2),
        "level_p50_ms": round(1000 * statistics.median(end - start for start, end in zip(ends, ends[1:])), 1),
        "loads": client.counter("loads").get(),
        "kills": kills,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    workloads = parser.add_subparsers(required=True)
    tiny = workloads.add_parser("tiny")
    tiny.set_defaults(measure=time_tiny_tasks)
    for option, default in {"workers": 3, "count": 3000, "batch": 1, "sets": 5}.items():
        tiny.add_argument(f"--{option}", type=int, default=default)
    tiny.add_argument("--overlap", action="store_true")
    levels = workloads.add_parser("levels")
    levels.set_defaults(measure=time_levels)
    for option, default in {"workers": 8, "parts": 8, "room": 2, "levels": 40, "longs": 1}.items():
        levels.add_argument(f"--{option}", type=int, default=default)
    for option in ("load", "work", "pause", "kill-every"):
        levels.add_argument(f"--{option}", type=float, default=0, metavar="SECONDS")
    levels.add_argument("--hints", action="store_true", help="use plain sets in place of a team")
    given = parser.parse_args()
    name = f"bench-{uuid.uuid4()}"
    with muster.Client() as operator:
        token = operator.namespaces.create(name, ttl=3600).token
        with muster.Client(namespace=token) as client:
            print(json.dumps(given.measure(client, token, given)))
        operator.namespaces.drop(name)


if __name__ == "__main__":
    main()
