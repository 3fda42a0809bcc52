"""Records where the time of the main job goes, with real Python workers on any number of machines.

    python timeline.py clock    # on one machine, which tells the others the time
    python timeline.py watch --clock HOST --out FOLDER    # on each machine of a node, until SIGTERM
    python timeline.py work --clock HOST --out FOLDER --run NAME --part I/N --workers 6000    # on each of N machines

`work` needs a cluster at MUSTER_CLUSTER, and a namespace NAME. Each worker is a process with a name and a connection of
its own. In every round it claims an index, merges two vectors, waits at a barrier and reads a total, which it checks.
Gather the machines' folders, and give them to `timeline_report.py`.
"""

from __future__ import annotations

import argparse
import gc
import mmap
import multiprocessing
import os
import signal
import socket
import struct
import threading
import time
from pathlib import Path

import numpy
from rounds import CHECKPOINT_EVERY, check, maps_of, vector_of

import muster

PHASES = "claim", "merge", "barrier", "read"
CPU_STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"
#: The columns of a machine's samples.
SAMPLED = "time", *CPU_STATES, "disk_ms", "sent_bytes", "resent_segments"

_CLOCK_PORT = 7399
_CLOCK_QUESTIONS = 200
_SAMPLE_EVERY_SECONDS = 0.02


def tell_time(_options: argparse.Namespace) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("", _CLOCK_PORT))
        while True:
            asker = server.recvfrom(8)[1]
            server.sendto(struct.pack("d", time.monotonic()), asker)


def offset_from(host: str) -> float:
    """Machines' clocks differ by much of a round. The quickest answer leaves half its round trip of doubt."""
    answers = []
    for _ in range(_CLOCK_QUESTIONS):
        with socket.socket(type=socket.SOCK_DGRAM) as asker:  # A late answer must not pass for the next question's.
            asker.settimeout(1)
            asked = time.monotonic()
            asker.sendto(b"?", (host, _CLOCK_PORT))
            try:
                (told,) = struct.unpack("d", asker.recv(8))
            except TimeoutError:
                continue
            answered = time.monotonic()
        answers.append((answered - asked, told - (asked + answered) / 2))
    return min(answers)[1]


def sample_machine(options: argparse.Namespace) -> list[float]:
    def lines(name: str) -> list[list[str]]:
        return [line.split() for line in Path("/proc", name).read_text().splitlines()]

    cpu = lines("stat")[0][1 : 1 + len(CPU_STATES)]
    disk_ms = max(int(disk[12]) for disk in lines("diskstats"))
    (sent,) = (int(link[9]) for link in lines("net/dev") if link[0] == f"{options.link}:")
    tcp = dict(zip(*(line for line in lines("net/snmp") if line[0] == "Tcp:")))
    return [time.monotonic() + options.offset, *map(int, cpu), disk_ms, sent, int(tcp["RetransSegs"])]


def samples_until(stop: threading.Event, options: argparse.Namespace) -> numpy.ndarray:
    samples = []
    while not stop.wait(_SAMPLE_EVERY_SECONDS):
        samples.append(sample_machine(options))
    return numpy.array(samples)


def watch(options: argparse.Namespace) -> None:
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    options.offset = offset_from(options.clock)
    samples = samples_until(stop, options)
    numpy.savez_compressed(options.out / f"node-{socket.gethostname()}", samples=samples)


def play(options: argparse.Namespace, worker: int, marks: numpy.ndarray, drawn: list, busiest: list[int]) -> None:
    """Each mark has the time, and how long the worker has had a core and has waited for one."""
    scheduled, vector = os.open("/proc/self/schedstat", os.O_RDONLY), vector_of(options)
    places = iter(marks)

    def mark() -> None:
        queued = int(os.pread(scheduled, 100, 0).split()[1]) / 1e9
        next(places)[:] = time.monotonic() + options.offset, time.thread_time(), queued

    mark()
    with muster.Client(namespace=options.token, name=f"worker-{worker}", deadline=300) as client:
        client.counter("connected").add()
        mark()
        client.barrier("start", options.workers).wait()
        mark()
        for number in range(options.rounds):
            index = client.counter("indices").get_and_add() % options.workers
            mark()
            with client.chain() as chain, chain.side_by_side():
                for place in drawn[number, index]:
                    chain.map(f"stats-{place}").merge(str(number), vector)
            mark()
            client.barrier("step", options.workers).wait()
            mark()
            check(client.map("stats-0").get(str(number)), busiest[number])
            if number % CHECKPOINT_EVERY == 0:
                client.checkpoint(str(number).encode())
            mark()


def work(options: argparse.Namespace) -> None:
    part, parts = map(int, options.part.split("/"))
    own = range(part, options.workers, parts)
    options.offset, options.warmup = offset_from(options.clock), 0
    drawn, busiest = maps_of(options)
    drawn = numpy.array(drawn)
    with muster.Client() as driver:
        options.token = driver.namespaces.find(options.run).token
    with muster.Client(namespace=options.token, deadline=300) as driver:
        driver.barrier("machines", parts).wait()

    shape = len(own), 3 + options.rounds * len(PHASES), 3
    marks = numpy.frombuffer(mmap.mmap(-1, 8 * int(numpy.prod(shape)))).reshape(shape)
    fork = multiprocessing.get_context("fork").Process
    workers = [fork(target=play, args=(options, *each, drawn, busiest)) for each in zip(own, marks)]
    gc.freeze()
    for worker in workers:
        worker.start()
    stop = threading.Event()
    threading.Thread(target=lambda: ([worker.join() for worker in workers], stop.set())).start()
    samples = samples_until(stop, options)
    if failed := sum(worker.exitcode != 0 for worker in workers):
        raise SystemExit(f"{failed} workers have failed")
    # As steps of 10 microseconds, which compress well.
    steps = numpy.diff(numpy.rint(marks * 1e5).astype(numpy.int64), axis=1, prepend=0)
    numpy.savez_compressed(options.out / f"workers-{part}", samples=samples, steps=steps.transpose(2, 1, 0))


def main() -> None:
    jobs = {"clock": tell_time, "watch": watch, "work": work}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", choices=jobs)
    parser.add_argument("--clock", default="127.0.0.1", metavar="HOST")
    parser.add_argument("--out", type=Path, default=Path(), metavar="FOLDER")
    parser.add_argument("--link", default="lo", metavar="NAME", help="the network interface whose bytes are counted")
    parser.add_argument("--run", metavar="NAME")
    parser.add_argument("--part", default="0/1", metavar="I/N")
    parser.add_argument("--workers", type=int, default=16, help="on all machines together")
    parser.add_argument("--bytes", type=int, default=4096, help="of one vector")
    parser.add_argument("--values", choices=["long", "double"], default="double")
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    jobs[options.job](options)


if __name__ == "__main__":
    main()
