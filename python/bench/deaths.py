"""Times how soon a killed holder's items reach another client, against MUSTER_CLUSTER.

python3 python/bench/deaths.py --holders 1 --held 0.5
"""

from __future__ import annotations

import argparse
import statistics
import subprocess
import sys
import time
import uuid

import muster

HOLDER = """
import sys, time, muster
with muster.Client(namespace=sys.argv[1]).queue("jobs").receive():
    print(flush=True)
    time.sleep(3600)
"""


def seconds_until_all_are_free(token: str, holders: int, held: float) -> float:
    with muster.Client(namespace=token) as client:
        jobs = client.queue("jobs")
        jobs.put_all(range(holders))
        fleet = [
            subprocess.Popen([sys.executable, "-c", HOLDER, token], stdout=subprocess.PIPE) for _ in range(holders)
        ]
        for holder in fleet:
            assert holder.stdout is not None
            holder.stdout.readline()
        time.sleep(held)
        began = time.monotonic()
        for holder in fleet:
            holder.kill()
        freed: list[int] = []
        while len(freed) < holders:
            freed += jobs.take_many(holders)
        seconds = time.monotonic() - began
    for holder in fleet:
        holder.communicate()
    assert sorted(freed) == list(range(holders))
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--holders", type=int, default=1, help="how many are killed at once")
    parser.add_argument("--held", type=float, default=0.5, help="seconds between the last grant and the deaths")
    parser.add_argument("--repeats", type=int, default=10)
    options = parser.parse_args()
    with muster.Client() as client:
        namespace = client.namespaces.create(uuid.uuid4().hex)
        times = [
            seconds_until_all_are_free(namespace.token, options.holders, options.held) for _ in range(options.repeats)
        ]
        client.namespaces.drop(namespace)
    print(f"median {statistics.median(times):.3f} s, least {min(times):.3f} s, most {max(times):.3f} s")


if __name__ == "__main__":
    main()
