"""Processes that make a large fleet's first invocations, since botocore spends 1 to 3 ms of CPU on each."""

from __future__ import annotations

import math
import os
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from itertools import chain
from multiprocessing.connection import Connection, Pipe
from queue import Empty, SimpleQueue
from typing import Any

from .._fleet import Event
from ._lambda_client import CONNECTIONS, invoke, new_client, new_session

#: Far less than the credentials that they are given last.
_SECONDS_OF_LIFE = 10.0
_PROGRAM = f"import sys; sys.path[:] = filter(None, sys.path); from {__name__} import serve; serve()"


class Helpers:
    """Each line leads to one thread of a helper, and carries one request at a time."""

    def __init__(self, function: str, session: Any, client: Any) -> None:
        self._function, self._session, self._client = function, session, client
        self._idle_lines: SimpleQueue[Connection] = SimpleQueue()
        self._alive = threading.Lock()

    def summon(self, count: int) -> None:
        """Unless some are there already. If they cannot start, the driver makes its invocations by itself."""
        if not self._alive.acquire(blocking=False):
            return
        with suppress(Exception), ExitStack() as ending:
            ending.callback(self._alive.release)
            key, secret, token, *_ = self._session.get_credentials().get_frozen_credentials()
            settings = {"region_name": self._client.meta.region_name, "endpoint_url": self._client.meta.endpoint_url}
            settings.update(aws_access_key_id=key, aws_secret_access_key=secret, aws_session_token=token)
            started = [self._start_one(math.ceil(CONNECTIONS / count), settings, ending) for _ in range(count)]
            for line in chain.from_iterable(zip(*started)):
                self._idle_lines.put(line)
                ending.callback(lambda: self._idle_lines.get().close())
            threading.Thread(target=_end_later, args=[ending.pop_all()], name="muster-launch", daemon=True).start()

    def are_alive(self) -> bool:
        return self._alive.locked()

    def invoke(self, events: list[Event]) -> bool:
        """Says whether a helper has made them, and raises at the first that Lambda refuses."""
        try:
            line = self._idle_lines.get_nowait()
        except Empty:
            return False
        try:
            line.send(events)
            refusal = line.recv()
        except (EOFError, OSError):
            return False
        finally:
            self._idle_lines.put(line)
        if refusal is not None:
            raise RuntimeError(refusal)
        return True

    def _start_one(self, lines: int, settings: dict[str, str | None], ending: ExitStack) -> list[Connection]:
        pairs = [Pipe() for _ in range(lines)]
        theirs = [end.fileno() for _, end in pairs]
        environment = {**os.environ, "PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}
        command = [sys.executable, "-c", _PROGRAM, *map(str, theirs)]
        # In a session of its own, since a terminal's Ctrl-C is for the driver.
        process = ending.enter_context(
            subprocess.Popen(command, env=environment, pass_fds=theirs, start_new_session=True)
        )
        ending.callback(process.kill)  # A forked child of the driver may keep its lines open.
        pairs[0][0].send((self._function, settings))
        for _, its in pairs:
            its.close()
        return [own for own, _ in pairs]


def _end_later(helpers: ExitStack) -> None:
    with helpers:
        time.sleep(_SECONDS_OF_LIFE)


def serve() -> None:
    lines = [Connection(int(descriptor)) for descriptor in sys.argv[1:]]
    function, settings = lines[0].recv()
    client = new_client(new_session(), **settings)

    def refusal_of(events: list[Event]) -> str | None:
        try:
            for event in events:
                invoke(client, function, "Event", event)
        except Exception as error:
            return repr(error)
        return None

    def serve_line(line: Connection) -> None:
        with suppress(EOFError, OSError):
            while True:
                line.send(refusal_of(line.recv()))

    for line in lines:
        threading.Thread(target=serve_line, args=[line]).start()
