"""Times how long a run takes to ask for its launches, on the cluster at MUSTER_CLUSTER. No worker starts.

With --aws they go through muster.launch.aws_lambda, to a stand-in on loopback that only counts them.
"""

from __future__ import annotations

import argparse
import asyncio
import json
import multiprocessing
import os
import re
import socket
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import muster


def serve_as_lambda(listener: socket.socket, workers: int, latency: float, has_asked_all: Any) -> None:
    asked = set()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(EOFError, OSError):
            while length := re.search(rb"Content-Length: (\d+)", await reader.readuntil(b"\r\n\r\n")):
                ticket = json.loads(await reader.readexactly(int(length[1]))).get("ticket")
                await asyncio.sleep(latency)
                writer.write(b"HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
                asked.update([ticket] if ticket else [])
                if len(asked) == workers:
                    has_asked_all.set()

    async def listen() -> None:
        await (await asyncio.start_server(serve, sock=listener, backlog=1024)).serve_forever()

    asyncio.run(listen())


@contextmanager
def on_lambda(workers: int, latency: float) -> Iterator[tuple[Any, Any]]:
    context = multiprocessing.get_context("spawn")
    has_asked_all = context.Event()
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        os.environ.update(AWS_ENDPOINT_URL=f"http://127.0.0.1:{listener.getsockname()[1]}", AWS_DEFAULT_REGION="none")
        os.environ.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_EC2_METADATA_DISABLED="true")
        server = context.Process(target=serve_as_lambda, args=(listener, workers, latency, has_asked_all))
        server.start()
        try:
            yield muster.launch.aws_lambda("worker"), has_asked_all
        finally:
            server.kill()


@contextmanager
def by_function(workers: int, latency: float) -> Iterator[tuple[Any, Any]]:
    asked: set[str] = set()
    has_asked_all = threading.Event()

    def launch(event: dict[str, str]) -> None:
        time.sleep(latency)
        asked.add(event["ticket"])
        if len(asked) == workers:
            has_asked_all.set()

    yield launch, has_asked_all


def measure(workers: int, launch: Any, has_asked_all: Any) -> str:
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
    parser.add_argument("--aws", action="store_true")
    options = parser.parse_args()
    for latency in options.latency:
        with (on_lambda if options.aws else by_function)(options.workers, latency) as platform:
            print(f"{options.workers} launches of {latency} s: {measure(options.workers, *platform)}")
