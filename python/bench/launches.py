"""Times how long a run takes to ask for its launches, on the cluster at MUSTER_CLUSTER. No worker starts."""

from __future__ import annotations

import argparse
import threading
import time
import uuid

import muster


def measure(workers: int, latency: float) -> str:
    asked: set[str] = set()
    has_asked_all = threading.Event()

    def launch(event: dict[str, str]) -> None:
        time.sleep(latency)
        asked.add(event["ticket"])
        if len(asked) == workers:
            has_asked_all.set()

    run = muster.Run(uuid.uuid4().hex, workers, launch=launch)
    try:
        began = time.monotonic()
        for number in range(workers):
            run.executor.submit(time.sleep, 60 + number)
        submitted = time.monotonic()
        has_asked_all.wait()
        ended = time.monotonic()
        time.sleep(2)
        cpu = time.process_time()
        time.sleep(3)
        cores = (time.process_time() - cpu) / 3
    finally:
        run.cancel()
    return f"{ended - began:.2f} s, of which submitting took {submitted - began:.2f}; then {cores:.2f} cores"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=6000)
    parser.add_argument("--latency", type=float, nargs="*", default=[0, 0.02, 0.1], help="of a launch, in seconds")
    options = parser.parse_args()
    for latency in options.latency:
        print(f"{options.workers} launches of {latency} s: {measure(options.workers, latency)}")
