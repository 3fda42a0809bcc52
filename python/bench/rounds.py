"""Times rounds made by Python worker processes, and the CPU time that each worker spends on one.

    python rounds.py round --workers 16 --bytes 4096

It needs a running cluster, at MUSTER_CLUSTER or 127.0.0.1:7400. Every result is checked. The workloads are:

round      A named worker claims an index, and then in one chain merges into two of 256 maps, waits at a barrier and
           reads the busiest map. It saves a checkpoint every 20 rounds.
tasks      The same merges and read, with one task for each worker.
level      As a forest's team: each worker's task merges into one total, which all read and one removes.
allreduce  Each worker contributes one vector, and gets the sum.
allgather  Each worker gives one vector, and gets those of all.
"""

from __future__ import annotations

import argparse
import cProfile
import json
import multiprocessing
import statistics
import time
import uuid

import numpy

import muster

MAPS = 256
CHECKPOINT_EVERY = 20
KEPT_TOTALS = 4


def vector_of(options):
    """Workers send it with a count in its first element, by which they check their results."""
    random, length = numpy.random.default_rng(options.seed), max(1, options.bytes // 8)
    if options.values == "double":
        vector = random.standard_normal(length)
    else:
        vector = random.geometric(1 / 20, length) * (random.random(length) > 1 / 3)
    vector[0] = 1
    return vector


def maps_of(options):
    """For each round and index, two maps drawn by Zipf; and how many merges the busiest has had after each round."""
    weights = 1 / numpy.arange(1, MAPS + 1)
    shape = options.warmup + options.rounds, options.workers, 2
    drawn = numpy.random.default_rng(options.seed).choice(MAPS, shape, p=weights / weights.sum())
    return drawn.tolist(), (drawn == 0).sum(axis=(1, 2)).tolist()


def check(total, count):
    if (0 if total is None else total[0]) != count:
        raise AssertionError(f"a total counts {total if total is None else total[0]} vectors, not {count}")


def round_of_calls(client, options, _worker, vector):
    drawn, busiest = maps_of(options)

    def play(number):
        index = client.counter("indices").get_and_add() % options.workers
        with client.chain() as chain:
            with chain.side_by_side():
                for place in drawn[number][index]:
                    chain.map(f"stats-{place}").merge(str(number), vector)
            chain.barrier("step", options.workers).wait()
            total = chain.map("stats-0").get(str(number))
        check(total.result(), busiest[number])
        if number % CHECKPOINT_EVERY == 0:
            client.checkpoint(str(number).encode())

    return play


def round_of_tasks(client, options, _worker, vector):
    drawn, busiest = maps_of(options)

    def play(number):
        def merge(task):
            for place in drawn[number][task.index]:
                task.map(f"stats-{place}").merge(str(number), vector)

        total = client.tasks(f"round-{number}", options.workers).run(merge, then_get=("stats-0", str(number)))
        check(total, busiest[number])

    return play


def level(client, options, worker, vector):
    def play(number):
        def merge(task):
            task.map("totals").merge(str(number), vector)

        total = client.tasks(f"level-{number}", options.workers).run(merge, then_get=("totals", str(number)))
        if total is not None:  # A worker that has had no task may come after it is removed.
            check(total, options.workers)
        if worker == 0:
            client.map("totals").remove(str(number - KEPT_TOTALS))

    return play


def allreduce(client, options, worker, vector):
    ring = client.allreduce("ring", options.workers)
    return lambda number: check(ring.reduce(worker, number, vector), options.workers)


def allgather(client, options, worker, vector):
    ring = client.allreduce("ring", options.workers)
    return lambda number: check([sum(each[0] for each in ring.allgather(worker, number, vector))], options.workers)


WORKLOADS = {
    "round": round_of_calls,
    "tasks": round_of_tasks,
    "level": level,
    "allreduce": allreduce,
    "allgather": allgather,
}


def work(options, run, worker):
    name = f"worker-{worker}" if options.workload == "round" else None
    profile = cProfile.Profile(time.thread_time) if options.profile and worker == 0 else None
    with muster.Client(namespace=run, name=name) as client:
        play = WORKLOADS[options.workload](client, options, worker, vector_of(options))
        for number in range(options.warmup):
            play(number)
        cpu, ends = time.process_time(), [time.perf_counter()]
        for number in range(options.warmup, options.warmup + options.rounds):
            play(number) if profile is None else profile.runcall(play, number)
            ends.append(time.perf_counter())
        cpu = time.process_time() - cpu
    if profile is not None:
        profile.dump_stats(options.profile)
    return cpu / options.rounds, numpy.diff(ends)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--bytes", type=int, default=4096, help="of one vector")
    parser.add_argument("--values", choices=["long", "double"], default="long")
    parser.add_argument("--rounds", type=int, default=1000)
    parser.add_argument("--warmup", type=int, default=500, help="untimed rounds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--profile", metavar="FILE", help="writes the first worker's profile there, for pstats")
    options = parser.parse_args()

    with muster.Client() as driver, multiprocessing.get_context("fork").Pool(options.workers) as pool:
        run = driver.namespaces.create(f"rounds-{uuid.uuid4().hex}", ttl=3600)
        try:
            results = pool.starmap(work, [(options, run.token, worker) for worker in range(options.workers)], 1)
        finally:
            driver.namespaces.drop(run)
    median, tail = numpy.percentile(results[0][1], [50, 99]) * 1000
    cpu = statistics.median(cpu for cpu, _ in results) * 1e6
    print(json.dumps({"round_p50_ms": round(median, 2), "round_p99_ms": round(tail, 2), "worker_cpu_us": round(cpu)}))


if __name__ == "__main__":
    main()
