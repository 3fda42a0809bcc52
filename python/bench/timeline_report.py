"""Prints where the time of a run of `timeline.py` went: python timeline_report.py FOLDER..."""

from __future__ import annotations

import argparse
from pathlib import Path

import numpy
from timeline import CPU_STATES, PHASES, SAMPLED

_MARKS_BEFORE_ROUNDS = 2
_SHARES = 50, 90, 100
#: A round is slow if it takes this many times the median.
_SLOW = 1.5


class Record:
    def __init__(self, folders: list[Path], warmup: int) -> None:
        def load(pattern: str) -> list:
            return [numpy.load(path) for folder in folders for path in sorted(folder.rglob(pattern))]

        parts = load("workers-*.npz")
        steps = [part["steps"] for part in parts]
        self.samples = {"workers": [part["samples"] for part in parts]}
        self.samples["nodes"] = [part["samples"] for part in load("node-*.npz")]
        self.machine = numpy.repeat(numpy.arange(len(parts)), [each.shape[2] for each in steps])
        #: By mark and worker, in seconds.
        self.time, self.cpu, self.queued = numpy.concatenate(steps, axis=2).cumsum(axis=1) / 1e5
        rounds = (len(self.time) - _MARKS_BEFORE_ROUNDS - 1) // len(PHASES)
        #: The mark at which each measured round begins.
        self.firsts = _MARKS_BEFORE_ROUNDS + len(PHASES) * numpy.arange(warmup, rounds)
        #: A round begins when the last one's barrier releases its first worker.
        self.begins = self.time[self.firsts - 1].min(axis=1)
        self.lengths = self.time[self.firsts + len(PHASES) - 1].min(axis=1) - self.begins

    def ends_of(self, phase: int) -> numpy.ndarray:
        return self.time[self.firsts + phase + 1] - self.begins[:, None]

    def spent_in(self, clock: numpy.ndarray, phase: int) -> numpy.ndarray:
        return clock[self.firsts + phase + 1] - clock[self.firsts + phase]

    def growth(self, role: str, starts: numpy.ndarray, ends: numpy.ndarray) -> dict[str, numpy.ndarray]:
        """Of each sampled counter, by machine and span of time."""

        def of(samples: numpy.ndarray, column: int) -> numpy.ndarray:
            at_start, at_end = (numpy.interp(times, samples[:, 0], samples[:, column]) for times in (starts, ends))
            return at_end - at_start

        return {name: numpy.array([of(each, k) for each in self.samples[role]]) for k, name in enumerate(SAMPLED)}


def steal_in(grown: dict[str, numpy.ndarray]) -> numpy.ndarray:
    """The percentage of a machine's time that its host withheld."""
    return 100 * grown["steal"] / numpy.maximum(1, sum(grown[state] for state in CPU_STATES))


def row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:,.1f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def print_whole(record: Record) -> None:
    began, rounds = record.time[0].min(), record.lengths * 1000
    connected = numpy.percentile(record.time[1] - began, _SHARES).round(2)
    print(f"{len(record.machine)} workers took {record.time.max() - began:.1f} s.", end=" ")
    print(f"Half, 90% and all were connected after {connected} s.")
    print(f"{len(rounds)} rounds, in ms: mean {rounds.mean():.0f}, median {numpy.median(rounds):.0f},", end=" ")
    print(f"p90 {numpy.percentile(rounds, 90):.0f}, worst {rounds.max():.0f}\n")


def print_phases(record: Record) -> None:
    row("ms", "Half done", "90% done", "All done", "A call: p50", "p99", "Computing", "Waiting for a core", "Answer")
    for phase, name in enumerate(PHASES):
        done = numpy.median(numpy.percentile(record.ends_of(phase), _SHARES, axis=1), axis=1)
        wall, cpu, queued = (record.spent_in(clock, phase) for clock in (record.time, record.cpu, record.queued))
        shares = cpu.mean(), queued.mean(), (wall - cpu - queued).mean()
        row(name, *(1000 * each for each in (*done, *numpy.percentile(wall, (50, 99)), *shares)))
    print()


def print_machines(record: Record) -> None:
    """From a round's beginning until 90% of the workers have come to its barrier."""
    ends = record.begins + numpy.percentile(record.ends_of(PHASES.index("merge")), 90, axis=1)
    row("% of cores", *CPU_STATES, "Disk busy, %", "MB/s sent", "Busiest machine, %", "Its MB/s")
    for role in record.samples:
        grown = {name: each.sum(axis=1) for name, each in record.growth(role, record.begins, ends).items()}
        ticks, seconds = sum(grown[state] for state in CPU_STATES), grown["time"][0]
        busy = 100 - 100 * (grown["idle"] + grown["iowait"] + grown["steal"]) / ticks
        shares = (100 * grown[state].sum() / ticks.sum() for state in CPU_STATES)
        sent = grown["sent_bytes"] / seconds / 1e6
        row(role, *shares, grown["disk_ms"].mean() / seconds / 10, sent.mean(), busy.max(), sent.max())
    print()


def print_tail(record: Record) -> None:
    arrivals = record.ends_of(PHASES.index("merge"))
    lasts = numpy.bincount(record.machine[arrivals.argmax(axis=1)], minlength=record.machine.max() + 1)
    cpu = sum(record.spent_in(record.cpu, phase) for phase in range(len(PHASES))).mean(axis=0)
    cpu_ms = 1000 * numpy.bincount(record.machine, cpu) / numpy.bincount(record.machine)
    stolen = steal_in(record.growth("workers", record.begins, record.begins + record.lengths)).mean(axis=1)
    row("Machine", "Rounds in which it had the last worker", "A worker's CPU for a round, ms", "Steal, %")
    row("median", "", numpy.median(cpu_ms), numpy.median(stolen))
    for machine in numpy.argsort(-lasts)[:3]:
        row(machine, lasts[machine], cpu_ms[machine], stolen[machine])
    print()
    is_slow = record.lengths > _SLOW * numpy.median(record.lengths)
    row("Rounds", "Count", "Mean, ms", "Machines", "Segments sent again", "Worst machine's steal, %", "Its disk, ms")
    for name, chosen in ("usual", ~is_slow), ("slow", is_slow):
        for role in record.samples if chosen.any() else ():
            begins, lengths = record.begins[chosen], record.lengths[chosen]
            grown = record.growth(role, begins, begins + lengths)
            causes = grown["resent_segments"].sum(axis=0), steal_in(grown).max(axis=0), grown["disk_ms"].max(axis=0)
            row(name, len(lengths), 1000 * lengths.mean(), role, *(each.mean() for each in causes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--warmup", type=int, default=10, help="first rounds that are left out; at least 1")
    options = parser.parse_args()
    record = Record(options.folders, options.warmup)
    for section in print_whole, print_phases, print_machines, print_tail:
        section(record)


if __name__ == "__main__":
    main()
