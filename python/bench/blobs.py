"""An object store in memory, for benchmarks that move more than disks could take. It checks nobody's rights.

Start `python3 python/bench/blobs.py HOST PORT` on some machines, and list them as HOST:PORT,HOST:PORT in BLOB_SERVERS.
A process that has imported this module can then use URLs such as blobs://folder/name.
"""

from __future__ import annotations

import argparse
import io
import itertools
import json
import math
import os
import random
import sys
import threading
import time
import zlib
from collections import Counter, deque
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from posixpath import basename
from typing import Any, Callable, NamedTuple
from urllib.parse import parse_qsl, urlencode

import fsspec

_REQUESTS_AT_ONCE = 64
_CHUNK_BYTES = 8 << 20
_STRIPE_BYTES, _CHUNKS_AT_ONCE = 128 << 10, 4
#: Thousands of threads that each asked for the interpreter's lock every 5 ms would leave no time for anything else.
_SWITCH_SECONDS = 10


class Chunk(NamedTuple):
    data: bytes
    #: Of its whole object.
    size: int
    mtime: int


class Store:
    def __init__(self) -> None:
        #: By their objects' paths, and their numbers.
        self._chunks: dict[tuple[str, str], Chunk] = {}
        self._counts: Counter[str] = Counter()
        self._counting = threading.Lock()

    def answer(self, verb: str, body: bytes, path: str = "", chunk: str = "0", **terms: str) -> bytes | memoryview:
        reply: bytes | memoryview = b""
        if verb == "put":
            self._chunks[path, chunk] = Chunk(body, int(terms["size"]), time.time_ns())
        elif verb == "get":
            reply = memoryview(self._chunks[path, chunk].data)[int(terms["start"]) : int(terms["end"])]
        elif verb == "begin":  # The object's size, and its first chunk.
            own = self._chunks[path, chunk]
            reply = own.size.to_bytes(8, "big") + own.data
        elif verb == "copy":
            self._chunks[terms["to"], chunk] = self._chunks[path, chunk]
        elif verb == "delete":
            del self._chunks[path, chunk]
        elif verb == "delete_folder":
            for key in self._under(path):
                self._chunks.pop(key, None)
        elif verb in ("info", "list"):
            found = self._under(path) if verb == "list" else {(path, chunk): self._chunks[path, chunk]}
            firsts = {name: own for (name, number), own in found.items() if number == "0"}
            entries = [{"name": name, "size": own.size, "mtime": own.mtime} for name, own in firsts.items()]
            reply = json.dumps(entries).encode()
        elif verb == "counts":
            with self._counting:
                return json.dumps(self._counts).encode()
        with self._counting:
            is_further = int(chunk) > int(terms.get("first", 0))  # An object store would count one request.
            self._counts.update(
                {
                    "get" if verb == "begin" else verb: int(not is_further),
                    "bytes_written": len(body),
                    "bytes_read": len(reply),
                }
            )
        return reply

    def _under(self, folder: str) -> dict[tuple[str, str], Chunk]:
        return {key: own for key, own in self._chunks.copy().items() if key[0].startswith(f"{folder}/")}


class Server(ThreadingHTTPServer):
    request_queue_size = 8192
    store = Store()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        verb, _, query = self.path[1:].partition("?")
        body = self.rfile.read(size := int(self.headers["Content-Length"]))
        if len(body) < size:  # Its writer has died.
            return
        try:
            status, reply = HTTPStatus.OK, Server.store.answer(verb, body, **dict(parse_qsl(query)))
        except KeyError:
            status, reply = HTTPStatus.NOT_FOUND, b""
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)


class Blobs(fsspec.AbstractFileSystem):  # type: ignore[misc]
    """An object is spread in chunks, by its last name alone. So a copy into another folder moves no bytes."""

    protocol = "blobs"
    #: Set by a process whose objects all others read, and only whole. A real store would serve those from many hosts.
    writes_stripes = False

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._servers = os.environ["BLOB_SERVERS"].split(",")

    def counts(self) -> Counter[str]:
        """Of requests and bytes, since the servers' start."""
        return sum((Counter(json.loads(reply)) for reply in self._ask_all("counts", "")), Counter())

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        if start is None and end is None:
            return self._whole(path)
        position, pieces = start or 0, []
        first = position // _CHUNK_BYTES
        for chunk in itertools.count(first):
            before = chunk * _CHUNK_BYTES
            own_end = _CHUNK_BYTES if end is None else min(_CHUNK_BYTES, end - before)
            pieces.append(self._ask("get", path, chunk, start=position - before, end=own_end, first=first))
            position += len(pieces[-1])
            if position == end or position < before + _CHUNK_BYTES:
                break
        return b"".join(pieces)

    def _whole(self, path: str) -> bytes:
        def get(chunk: int) -> bytes:
            return self._ask("get", path, chunk, start=0, end=_CHUNK_BYTES)

        reply = self._ask("begin", path)
        size, first = int.from_bytes(reply[:8], "big"), reply[8:]
        if len(first) == size:
            return first
        chunks = list(range(1, math.ceil(size / len(first))))
        random.shuffle(chunks)  # Or all its readers would go from server to server together.
        pieces = dict(zip(chunks, _side_by_side(get, chunks)))
        return b"".join([first, *map(pieces.__getitem__, sorted(pieces))])

    def pipe_file(self, path: str, value: bytes, **_: Any) -> None:
        def put(chunk: int) -> bytes:
            return self._ask("put", path, chunk, memoryview(value)[chunk * step :][:step], size=len(value))

        step = _STRIPE_BYTES if self.writes_stripes else _CHUNK_BYTES
        _side_by_side(put, range(1, len(value) // step + 1))
        put(0)  # It makes the object appear.

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        if basename(path1) == basename(path2):
            for chunk in reversed(_chunks_of(self.size(path1))):
                self._ask("copy", path1, chunk, to=self._strip_protocol(path2))
        else:
            self.pipe_file(path2, self.cat_file(path1))

    def rm_file(self, path: str) -> None:
        for chunk in _chunks_of(self.size(path)):
            self._ask("delete", path, chunk)

    def rm(self, path: str, recursive: bool = False, maxdepth: int | None = None) -> None:
        if recursive:
            self._ask_all("delete_folder", path)
        else:
            self.rm_file(path)

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        try:
            return {"type": "file", **json.loads(self._ask("info", path))[0]}
        except FileNotFoundError:
            if not self.ls(path):
                raise
        return {"name": self._strip_protocol(path), "size": 0, "type": "directory"}

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        """With the objects of its folders too."""
        entries = [{"type": "file", **entry} for reply in self._ask_all("list", path) for entry in json.loads(reply)]
        return entries if detail else [entry["name"] for entry in entries]

    def _open(self, path: str, mode: str = "rb", **_: Any) -> io.BytesIO:
        return io.BytesIO(self.cat_file(path)) if mode == "rb" else _Upload(self, path)

    def _ask(self, verb: str, path: str, chunk: int = 0, body: bytes | memoryview = b"", **terms: object) -> bytes:
        server = self._servers[(zlib.crc32(basename(path).encode()) + chunk) % len(self._servers)]
        return _request(server, verb, body, path=self._strip_protocol(path), chunk=chunk, **terms)

    def _ask_all(self, verb: str, path: str) -> list[bytes]:
        with ThreadPoolExecutor(_REQUESTS_AT_ONCE) as threads:
            folder = self._strip_protocol(path)
            return list(threads.map(lambda server: _request(server, verb, b"", path=folder), self._servers))


class _Upload(io.BytesIO):
    def __init__(self, system: Blobs, path: str) -> None:
        super().__init__()
        self._system, self._path = system, path

    def close(self) -> None:
        if not self.closed:
            data = self.getvalue()
            super().close()
            self._system.pipe_file(self._path, data)


def _side_by_side(request: Callable[[int], bytes], chunks: Iterable[int]) -> list[bytes]:
    with ThreadPoolExecutor(_CHUNKS_AT_ONCE) as threads:
        return list(threads.map(request, chunks))


def _chunks_of(size: int) -> range:
    """The last one is never full, which tells a reader that it is the last."""
    return range(size // _CHUNK_BYTES + 1)


_idle_connections: dict[str, deque[HTTPConnection]] = {}


def _request(server: str, verb: str, body: bytes | memoryview, **terms: object) -> bytes:
    idle = _idle_connections.setdefault(server, deque())
    try:
        connection = idle.pop()
    except IndexError:
        connection = HTTPConnection(server)
    connection.request("POST", f"/{verb}?{urlencode(terms)}", body)
    response = connection.getresponse()
    reply = response.read()
    idle.append(connection)
    if response.status == HTTPStatus.NOT_FOUND:
        raise FileNotFoundError(terms["path"])
    return reply


fsspec.register_implementation(Blobs.protocol, Blobs)

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    given = parser.parse_args()
    sys.setswitchinterval(_SWITCH_SECONDS)
    Server((given.host, given.port), Handler).serve_forever()
