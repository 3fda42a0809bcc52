"""Says where the time of a fit of forest_fleet.py went. Give it the outputs of all commands, which may be gzipped."""

from __future__ import annotations

import argparse
import gzip
import json
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import numpy

_LINES = 30


def spread(values: Any, digits: int = 2) -> str:
    """The median, the 90th percentile and the largest."""
    return "; ".join(f"{each:.{digits}f}" for each in numpy.percentile(list(values), (50, 90, 100)))


def print_processes(title: str, samples: list[Any], first: float, last: float, step_seconds: int) -> None:
    tables: dict[str, Any] = {name: Counter() for name in ("kinds", "phases", "both", "lines")}
    timeline: dict[int, Any] = defaultdict(Counter)
    cpu: Any = Counter()
    peaks: dict[str, int] = {}
    for process, start, end, used, megabytes, places in samples:
        if (share := (min(end, last) - max(start, first)) / max(end - start, 0.01)) > 0:
            cpu[process] += share * used
            peaks[process] = megabytes
            for place, seconds in places.items():
                phase, kind, _ = place.split("|")
                if phase == "beside its lanes":
                    continue
                for table, key in zip(tables.values(), (kind, phase, f"{phase}|{kind}", place)):
                    table[key] += share * seconds
                timeline[max(0, int((start - first) // step_seconds))][f"{phase}|{kind}"] += share * seconds
    print(f"{len(cpu)} {title}: {spread(cpu.values(), 1)} s of CPU, {spread(peaks.values(), 0)} MiB")
    for name in tables if len(cpu) > 1 else ["lines"]:
        print(f"{name}, in seconds of the mean one:")
        for key, seconds in tables[name].most_common(_LINES):
            if (share := seconds / len(cpu) / (last - first)) > 0.002:
                print(f"  {seconds / len(cpu):7.2f} s {share:6.1%}  {key}")
    for step, busy in sorted(timeline.items()) if len(cpu) > 1 else ():
        counts = (f"{seconds / step_seconds:.0f} {key}" for key, seconds in busy.most_common(7))
        print(f"  at {step * step_seconds:4} s:", ", ".join(counts))


def print_steps(steps: list[Any], chores: list[Any]) -> None:
    """A step's coordination is its time less its longest chore's. That includes waits behind other trees' chores."""
    by_step, rows = defaultdict(list), defaultdict(list)
    for _, batch, name, end, seconds in chores:
        by_step[batch, name].append((end, seconds))
    for _, batch, name, end, seconds in steps:
        if own := [each for each in by_step[batch, name] if end - seconds < each[0] < end + 0.1]:
            ends, lengths = numpy.array(own).T
            waits = ends - lengths - (end - seconds)
            times = numpy.median(waits), waits.max(), numpy.median(lengths), lengths.max(), end - ends.max()
            rows[name.partition("-")[0]].append((len(own), seconds, *times, seconds - lengths.max()))
    titles = (
        "chores",
        "s in all",
        "s until the median chore began",
        "s until the last one began",
        "s of the median chore",
        "s of the longest chore",
        "s from the last chore's end until the captain had the totals",
        "s of coordination",
    )
    for kind, own in rows.items():
        print(f"{len(own)} steps of {kind}, as median; p90; most:")
        for title, column in zip(titles, zip(*own)):
            print(f"  {spread(column):>24}  {title}")


def print_machines(samples: list[Any], first: float, last: float, step_seconds: int) -> None:
    roles: dict[str, Any] = defaultdict(lambda: defaultdict(list))
    for machine, role, now, counts, available in samples:
        if first - 1 <= now <= last + 1:
            roles[role][machine].append([*counts, now, available])
    for role, machines in roles.items():
        series = [numpy.array(own) for own in machines.values()]
        busy, withheld, ticks, received, sent, *_ = numpy.array([own[-1] - own[0] for own in series]).T
        steps = [numpy.diff(own, axis=0) for own in series]
        print(
            f"{len(series)} machines of {role}: {spread(100 * busy / ticks, 0)}% busy,",
            f"{spread(100 * withheld / ticks, 0)}% withheld, {received.sum() / 1e9:.1f} GB in,",
            f"{sent.sum() / 1e9:.1f} GB out, {spread((received + sent) / 1e9)} GB each,",
            f"{spread((((own[:, 3] + own[:, 4]) / own[:, 5]).max() / 1e6 for own in steps), 0)} MB/s at their peaks,",
            f"at least {min(own[:, -1].min() for own in series) / 2**20:.1f} GiB free",
        )
        times = numpy.arange(first, last + step_seconds, step_seconds)
        counts = [sum(numpy.interp(times, own[:, 5], own[:, k]) for own in series) for k in range(5)]
        busy, _, ticks, received, sent = numpy.diff(counts)
        rates = (received + sent) / len(series) / step_seconds / 1e6
        print("  % busy and MB/s over time:", *(f"{a:.0f}/{b:.0f}" for a, b in zip(100 * busy / ticks.clip(1), rates)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("outputs", type=Path, nargs="+")
    parser.add_argument("--step", type=int, default=5, help="of the timeline, in seconds")
    options = parser.parse_args()
    lines = defaultdict(list)
    for path in options.outputs:
        text = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        for kind, *fields in map(json.loads, text.split(b"\n")[:-1]):
            lines[kind].append(fields)
    for _, figures in lines["fit"] + lines["quality"]:
        print(json.dumps(figures))
    # A fit that is under way, or was stopped, has its driver's samples.
    first = lines["driver"][0][1]
    last = first + lines["fit"][0][1]["seconds"] if lines["fit"] else lines["driver"][-1][2]
    print_processes("workers", lines["worker"], first, last, options.step)
    print_steps(lines["step"], lines["chore"])
    print_processes("driver", lines["driver"], first, last, options.step)
    cores = [used / (end - start) for _, start, end, used, *_ in lines["driver"][1:] if end < last]
    print(f"  {spread(cores)} cores, by the second")
    print_machines(lines["machine"], first, last, options.step)


if __name__ == "__main__":
    main()
