"""Counts what a round costs the busiest node and the median one, on a fresh local cluster of any size.

Unlike times, these counts hardly depend on how many cores the nodes have. It needs Linux and `ss`. For example:

    MUSTER_JAVA_OPTS=-Xmx1g python3 python/bench/nodes.py --nodes 48 levels --workers 1000 --level 4 --spread 10000
"""

from __future__ import annotations

import argparse
import collections
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

SOCKET = re.compile(r"(\S+ +\S+) +users:\(\(\"[^\"]*\",pid=(\d+),(.*)")
#: A connection's counts go with it, so what it moved in its last such interval is missed.
SAMPLE_SECONDS = 0.2


class Cluster:
    def __init__(self, folder: Path, size: int, port: int) -> None:
        self.pids = [int((folder / f"node-{node}" / "pid").read_text()) for node in range(size)]
        self.http_ports = range(port + 2000, port + 2000 + size)
        self.bytes_by_socket: dict[tuple[int, str], int] = {}

    def sample_sockets(self) -> None:
        listing = subprocess.check_output(["ss", "-tinpOH", "state", "established"], text=True)
        for ends, pid, details in SOCKET.findall(listing):
            counts = re.findall(r"bytes_(?:acked|received):(\d+)", details)
            self.bytes_by_socket[int(pid), " ".join(ends.split())] = sum(map(int, counts))

    def counts(self) -> list[dict[str, float]]:
        """Each node's, since its start."""
        self.sample_sockets()
        moved: collections.Counter[int] = collections.Counter()
        for (pid, _), count in self.bytes_by_socket.items():
            moved[pid] += count
        return [
            {"bytes": moved[pid], **log_counts(port), "cpu_ms": cpu_millis(pid)}
            for pid, port in zip(self.pids, self.http_ports)
        ]


def log_counts(port: int) -> dict[str, float]:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
        metrics = dict(re.findall(r"^muster_(\w+) (\S+)$", response.read().decode(), re.MULTILINE))
    return {"log_bytes": float(metrics["log_written_bytes_total"]), "syncs": float(metrics["log_syncs_total"])}


def cpu_millis(pid: int) -> float:
    user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) * 1000 / os.sysconf("SC_CLK_TCK")


def count_rounds(cluster: Cluster, bench: list[str]) -> dict[str, object]:
    before = cluster.counts()
    with subprocess.Popen(bench, stdout=subprocess.PIPE) as load:
        while load.poll() is None:
            cluster.sample_sockets()
            time.sleep(SAMPLE_SECONDS)
        output = load.communicate()[0].decode()
    if load.returncode:
        raise SystemExit(f"the benchmark failed: {output}")
    after = cluster.counts()
    report = json.loads(output)
    for name in before[0]:
        costs = [(new[name] - old[name]) / report["rounds"] for old, new in zip(before, after)]
        report[name] = {"busiest": round(max(costs)), "median": round(statistics.median(costs))}
    return dict(report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--muster", default=str(Path(__file__).resolve().parents[2] / "muster"))
    parser.add_argument("workload", choices=["round", "tasks", "levels", "allreduce"])
    parser.add_argument("options", nargs=argparse.REMAINDER, help="for `muster bench`, apart from --warmup")
    given = parser.parse_args()
    bench = [given.muster, "bench", given.workload, *given.options, "--warmup=0", "--json"]
    bench.append(f"--cluster=127.0.0.1:{given.port}")
    with tempfile.TemporaryDirectory() as folder:
        local = [given.muster, "local"]
        try:
            subprocess.check_output(
                [*local, "start", "--dir", folder, f"--nodes={given.nodes}", f"--port={given.port}"]
            )
            subprocess.check_output(bench)  # The same run, as a warm-up.
            print(
                json.dumps(
                    {"nodes": given.nodes, **count_rounds(Cluster(Path(folder), given.nodes, given.port), bench)}
                )
            )
        finally:
            subprocess.check_output([*local, "stop", "--dir", folder])


if __name__ == "__main__":
    main()
