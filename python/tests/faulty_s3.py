"""A proxy before the tests' S3 server, which spoils the requests that a test chooses."""

import contextlib
import http.client
import itertools
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

import fsspec

from muster._storage import retries, systems

_ERRORS = {"error": (500, "InternalError"), "refusal": (403, "AccessDenied"), "throttle": (503, "SlowDown")}


class _Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append(request := f"{self.command} {unquote(self.path)}")
        fault = self.server.fault_for(request)
        # A "cut" answer ends before its stated length. A "short" one states the length that it has.
        self.close_connection = fault in ("silence", "lost answer", "cut")
        if fault == "silence":
            self.rfile.read()  # Until its client gives up.
            return
        status, headers, data = self.refusal(*_ERRORS[fault]) if fault in _ERRORS else self.forwarded(body)
        if fault == "lost answer":
            return
        if fault == "flip" and data:
            data = data[: len(data) // 2] + bytes([data[len(data) // 2] ^ 1]) + data[len(data) // 2 + 1 :]
        sent = data[: len(data) // 2] if fault in ("cut", "short") else data
        if self.command != "HEAD":
            headers["Content-Length"] = len(sent if fault == "short" else data)
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(sent)

    do_HEAD = do_GET = do_PUT = do_POST = do_DELETE = serve

    def refusal(self, status, code):
        data = (
            b"" if self.command == "HEAD" else f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
        )
        return status, {"Content-Length": len(data)}, data

    def forwarded(self, body):
        with contextlib.closing(http.client.HTTPConnection(self.server.behind)) as link:
            link.request(self.command, self.path, body, {k: v for k, v in self.headers.items() if k != "Expect"})
            answer = link.getresponse()
            # Not every store gives checksums, so Muster must do without.
            kept = {k: v for k, v in answer.getheaders() if k != "Transfer-Encoding" and "checksum" not in k.lower()}
            return answer.status, kept, answer.read()


class FaultyS3(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, behind):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.behind, self.requests = behind, []
        self.fault_for = lambda _: None

    def handle_error(self, *_):
        pass

    def spoil(self, number, fault, kind=""):
        """One of the requests from now on that begin so. Gives a list, which has that request once it has come."""
        numbers, spoilt = itertools.count(), []

        def fault_for(request):
            if request.startswith(kind) and next(numbers) == number:
                spoilt.append(request)
                return fault

        self.fault_for = fault_for
        return spoilt


@contextlib.contextmanager
def faulty_s3(monkeypatch):
    """Use it after the fixture `s3`. botocore tries each request only once, so that Muster meets every fault."""
    with FaultyS3(urlsplit(os.environ["AWS_ENDPOINT_URL"]).netloc) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        settings = {"retries": {"total_max_attempts": 1}, "read_timeout": 0.5}
        own = {"endpoint_url": f"http://127.0.0.1:{proxy.server_port}", "config_kwargs": settings}
        monkeypatch.setitem(fsspec.config.conf, "s3", own)
        monkeypatch.setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required")
        monkeypatch.setattr(retries, "_FIRST_PAUSE_SECONDS", 0.005)
        monkeypatch.setattr(systems, "_stores", {})
        try:
            yield proxy
        finally:
            proxy.shutdown()
