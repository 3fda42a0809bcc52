"""Times a run's executor against MUSTER_CLUSTER, or with --ray the same calls on Ray. It prints a line of JSON.

python3 python/bench/executor.py --workers 256 [--large] [--launched] [--deaths]
"""

from __future__ import annotations

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Callable

import numpy

Each = Callable[[Callable[[Any], Any], list[Any]], list[Any]]

LARGE = 12_500_000


def echo(item: int) -> int:
    return item


def nap(seconds: float) -> tuple[int, float]:
    time.sleep(seconds)
    return os.getpid(), time.process_time()


def noise(count: int) -> Any:
    return numpy.random.default_rng(0).random(count)


@contextmanager
def on_muster(workers: int, launched: bool) -> Iterator[dict[str, Each]]:
    import muster

    def launch(event: dict[str, str]) -> None:
        variables = {f"MUSTER_{key.upper()}": value for key, value in event.items()}
        subprocess.run([sys.executable, "-m", "muster.worker", "--idle", "60"], env={**os.environ, **variables})

    start = time.monotonic()
    with muster.Run(uuid.uuid4().hex, workers, launch=launch if launched else None) as run:
        run.executor.submit(int).result()
        print(f"The first result came after {time.monotonic() - start:.3f} s", file=sys.stderr)
        submit = run.executor.submit
        yield {
            "submit": lambda function, items: [each.result() for each in [submit(function, item) for item in items]],
            "map": lambda function, items: list(run.executor.map(function, items)),
        }
        run.cancel()


@contextmanager
def on_ray(workers: int) -> Iterator[dict[str, Each]]:
    with tempfile.TemporaryDirectory() as home:
        with open(f"{home}/ray_bootstrap_config.yaml", "w") as file:  # Without it, Ray asks which cloud it is on.
            file.write("provider: {type: local}\n")
        os.environ.update(HOME=home, RAY_TMPDIR=home, RAY_USAGE_STATS_ENABLED="0")
        import ray

        ray.init(num_cpus=workers, include_dashboard=False, object_store_memory=2 << 30, _node_ip_address="127.0.0.1")
        remotes = {function: ray.remote(function) for function in (echo, nap, noise)}
        remotes.update({each: ray.remote(lambda item, call=each: call(item)) for each in (len, abs, time.sleep)})
        yield {"submit": lambda function, items: ray.get([remotes[function].remote(item) for item in items])}
        ray.shutdown()


def timed(each: Each, function: Callable[[Any], Any], items: list[Any]) -> tuple[list[Any], float, float]:
    """The results, the seconds that they took, and the driver's microseconds of CPU for each."""
    start, cpu = time.monotonic(), time.process_time()
    results = each(function, items)
    return results, time.monotonic() - start, (time.process_time() - cpu) * 1e6 / len(items)


def workers_cpu(each: Each, workers: int) -> float:
    """It also waits until all the workers have started."""
    while len(by_worker := dict(each(nap, [0.5] * workers))) < workers:
        pass
    return float(sum(by_worker.values()))


def die_at_first(mark: str) -> float:
    """Returns how long ago its first attempt died."""
    if os.path.exists(mark):
        return time.time() - os.stat(mark).st_mtime
    with open(mark, "w"):
        os.kill(os.getpid(), signal.SIGKILL)
    raise AssertionError


def delays_by_deaths(each: Each, workers: int) -> dict[str, float]:
    """The worst of five. A killed idle worker still gets one of the next calls, since workers take turns."""
    idle, busy = [], []
    with tempfile.TemporaryDirectory() as folder:
        for number in range(5):
            workers_cpu(each, workers)
            busy += each(die_at_first, [f"{folder}/{number}"])
            workers_cpu(each, workers)
            os.kill(each(nap, [0])[0][0], signal.SIGKILL)
            idle.append(sum(timed(each, nap, [0])[1] for _ in range(workers)))
    return {"idle_death_s": max(idle), "busy_death_s": max(busy)}


def measure(ways: dict[str, Each], workers: int, count: int, large: bool) -> dict[str, float]:
    each, figures, numbers = ways["submit"], {}, list(range(count))
    workers_cpu(each, workers)
    for way, calls in ways.items():
        before = workers_cpu(each, workers)
        results, seconds, figures[f"{way}_driver_us"] = timed(calls, echo, numbers)
        assert results == numbers
        figures[f"{way}_per_s"] = count / seconds
        figures[f"{way}_worker_us"] = (workers_cpu(each, workers) - before) * 1e6 / count
    figures["builtin_per_s"] = count / timed(each, abs, numbers)[1]
    naps = min(count, 50 * workers)
    _, seconds, figures["100ms_driver_us"] = timed(each, time.sleep, [0.1] * naps)
    figures["100ms_busy"] = naps * 0.1 / seconds
    figures["one_call_ms"] = 1000 * statistics.median(timed(each, echo, [number])[1] for number in range(200))
    if large:
        rows = noise(LARGE)
        sent = [timed(each, len, [rows + number]) for number in range(3)]
        got = [timed(each, noise, [LARGE]) for _ in range(3)]
        assert all(one[0] == [LARGE] for one in sent)
        assert all(numpy.array_equal(one[0][0], rows) for one in got)
        figures["100MB_argument_s"] = statistics.median(one[1] for one in sent)
        figures["100MB_result_s"] = statistics.median(one[1] for one in got)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--count", type=int, default=4000, help="of calls")
    parser.add_argument("--large", action="store_true", help="also time an argument and a result of 100 MB")
    parser.add_argument("--launched", action="store_true", help="start the workers as a platform would")
    parser.add_argument("--deaths", action="store_true", help="also time what a killed worker costs a call")
    parser.add_argument("--ray", action="store_true")
    given = parser.parse_args()
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with on_ray(given.workers) if given.ray else on_muster(given.workers, given.launched) as ways:
        figures = measure(ways, given.workers, given.count, given.large)
        if given.deaths:
            figures.update(delays_by_deaths(ways["submit"], given.workers))
    print(json.dumps({"workers": given.workers, **{name: float(f"{each:.3g}") for name, each in figures.items()}}))


if __name__ == "__main__":
    main()
