"""SeaweedFS, a real S3 server, on loopback."""

import contextlib
import json
import os
import socket
import subprocess
import time
from pathlib import Path

BUCKET = "lake"


@contextlib.contextmanager
def s3_server(folder):
    """Yields the environment in which s3fs reaches it, and nothing else."""
    keys = {"accessKey": "dummy", "secretKey": "dummy"}
    (folder / "s3.json").write_text(
        json.dumps({"identities": [{"name": "tests", "credentials": [keys], "actions": ["Admin", "Read", "Write"]}]})
    )
    names = [f"{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
    ports = _unused_ports(len(names))
    options = {
        **dict(zip(names, ports)),
        "dir": folder,
        "ip": "127.0.0.1",
        "s3": "true",
        "s3.config": folder / "s3.json",
        "s3.port.iceberg": 0,
        "master.peers": "none",
        "master.telemetry": "false",
        "master.volumeSizeLimitMB": 1024,
        "volume.max": 32,
        "volume.minFreeSpace": 0,
    }
    command = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
    with open(folder / "log", "w") as log, subprocess.Popen(command, cwd=folder, stdout=log, stderr=log) as server:
        try:
            deadline = time.monotonic() + 120
            while not _is_listening(ports[0]):
                assert server.poll() is None, (folder / "log").read_text()
                assert time.monotonic() < deadline, (folder / "log").read_text()
                time.sleep(0.05)
            yield {
                "AWS_ENDPOINT_URL": f"http://127.0.0.1:{ports[0]}",
                "FSSPEC_S3_ENDPOINT_URL": f"http://127.0.0.1:{ports[0]}",
                "AWS_ACCESS_KEY_ID": keys["accessKey"],
                "AWS_SECRET_ACCESS_KEY": keys["secretKey"],
                "AWS_DEFAULT_REGION": "us-east-1",
                "AWS_EC2_METADATA_DISABLED": "true",
                "AWS_CONFIG_FILE": os.devnull,
                "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
                "NO_PROXY": "127.0.0.1",
                "no_proxy": "127.0.0.1",
            }
        finally:
            server.kill()
            for path in (path for port in ports for path in _sockets_of(port)):
                path.unlink()


def _unused_ports(count):
    """Its parts meet at sockets in /tmp that are named by these, and which servers on other networks may have too."""
    ports = []
    with contextlib.ExitStack() as held:
        while len(ports) < count:
            probe = held.enter_context(socket.socket())
            probe.bind(("127.0.0.1", 0))
            if not _sockets_of(port := probe.getsockname()[1]):
                ports.append(port)
    return ports


def _sockets_of(port):
    return list(Path("/tmp").glob(f"seaweedfs-*-{port}.sock"))


def _is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
