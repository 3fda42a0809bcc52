"""Platforms on loopback: a stand-in for Lambda, Slurm's own daemons, and Kubernetes' own control plane."""

import contextlib
import getpass
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote

import pytest
from conftest import eventually, free_ports

import muster

SOURCES = str(Path(muster.__file__).parents[1])


def needs(*programs):
    """Under CI nothing is left out, so a missing program fails its tests."""
    if "CI" not in os.environ and not all(map(shutil.which, programs)):
        pytest.skip(f"this needs {', '.join(programs)}")


class Processes(contextlib.ExitStack):
    """They are killed when the block ends, the last one first."""

    def start(self, *command, **options):
        process = self.enter_context(subprocess.Popen(list(map(str, command)), **options))
        self.callback(process.kill)
        return process

    def daemon(self, folder, *command):
        with open(folder / f"{command[0]}.log", "w") as log:
            return self.start(*command, stdout=log, stderr=log, cwd=folder)


def printed_by(*command, given=None):
    return subprocess.run(list(map(str, command)), input=given, capture_output=True, text=True).stdout


def worker_environment(**variables):
    """A worker learns of its cluster from its event alone."""
    others = {name: value for name, value in os.environ.items() if not name.startswith("MUSTER_")}
    return {**others, "PYTHONPATH": SOURCES, **variables}


LAMBDA_RUNTIME = """
import importlib, json, sys, time, types
end = time.monotonic() + 900
context = types.SimpleNamespace(get_remaining_time_in_millis=lambda: int(1000 * (end - time.monotonic())))
try:
    print(json.dumps(importlib.import_module(sys.argv[1]).handler(json.load(sys.stdin), context)))
except Exception as error:
    print(json.dumps({"errorType": type(error).__name__, "errorMessage": str(error)}))
"""


class LambdaStandIn(ThreadingHTTPServer):
    """Lambda's Invoke API, with a new process for each invocation."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Invocation)
        self.url = f"http://127.0.0.1:{self.server_port}"
        #: By function, the module of its handler.
        self.functions = {"muster-worker": "muster.worker"}
        self.to_throttle = []
        #: What keeps every function from starting, of which only a caller that waits is told.
        self.hindrance = None
        self.events = []
        self.processes = Processes()

    def invoke(self, function, payload):
        command = sys.executable, "-c", LAMBDA_RUNTIME, self.functions[function]
        process = self.processes.start(
            *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=worker_environment()
        )
        with process.stdin:
            process.stdin.write(payload)
        return process


class _Invocation(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        payload = self.rfile.read(int(self.headers["Content-Length"]))
        function = unquote(re.fullmatch("/2015-03-31/functions/(.+)/invocations", self.path)[1])
        if function not in self.server.functions:
            return self.refuse(404, "ResourceNotFoundException", f"Function not found: {function}")
        with contextlib.suppress(IndexError):
            return self.refuse(429, "TooManyRequestsException", self.server.to_throttle.pop())
        is_event = self.headers["X-Amz-Invocation-Type"] == "Event"
        if self.server.hindrance is not None:
            return self.answer(202, b"", {}) if is_event else self.refuse(*self.server.hindrance)
        process = self.server.invoke(function, payload)
        if is_event:
            self.server.events.append(json.loads(payload))
            return self.answer(202, b"", {})
        result = process.stdout.read()
        self.answer(200, result, {"X-Amz-Function-Error": "Unhandled"} if b"errorType" in result else {})

    def refuse(self, status, kind, message):
        self.answer(status, json.dumps({"message": message}).encode(), {"X-Amzn-ErrorType": kind})

    def answer(self, status, body, headers):
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def lambda_on_loopback():
    with LambdaStandIn() as server, server.processes, pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        for name, value in {
            "ENDPOINT_URL": server.url,
            "DEFAULT_REGION": "us-east-1",
            "ACCESS_KEY_ID": "dummy",
            "SECRET_ACCESS_KEY": "dummy",
            "EC2_METADATA_DISABLED": "true",
            "CONFIG_FILE": os.devnull,
            "SHARED_CREDENTIALS_FILE": os.devnull,
        }.items():
            patch.setenv(f"AWS_{name}", value)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server
        finally:
            server.shutdown()


# Without EnableIPv6, it resolves no name on a machine that has only loopback.
SLURM_CONF = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmdPort={next_port}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny,EnableIPv6
SlurmUser={user}
SlurmdUser={user}
AuthInfo=socket={folder}/munge.socket
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd.pid
MailProg=/bin/true
ProctrackType=proctrack/pgid
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
MaxArraySize=20
NodeName={host} NodeAddr=127.0.0.1 CPUs=2
PartitionName=short Nodes=ALL Default=YES MaxTime=60
"""


@contextlib.contextmanager
def slurm_on_loopback(folder):
    """One node with room for two jobs."""
    needs("munged", "slurmctld", "slurmd", "sbatch")
    host, port = socket.gethostname().partition(".")[0], free_ports(2)
    if not socket.gethostbyname(host).startswith("127."):
        pytest.skip("Slurm listens at the address of the host's name, which is not on loopback")
    settings = SLURM_CONF.format(host=host, port=port, next_port=port + 1, user=getpass.getuser(), folder=folder)
    (folder / "slurm.conf").write_text(settings)
    (folder / "munge.key").touch(0o600)
    (folder / "munge.key").write_bytes(os.urandom(128))
    files = [f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed")]
    with Processes() as daemons, pytest.MonkeyPatch.context() as patch:
        patch.setenv("SLURM_CONF", str(folder / "slurm.conf"))
        daemons.daemon(folder, "munged", "-Ff", "--origin=127.0.0.1", f"--socket={folder}/munge.socket", *files)
        eventually((folder / "munge.socket").exists)
        daemons.daemon(folder, "slurmctld", "-D")
        daemons.daemon(folder, "slurmd", "-D")
        eventually(lambda: printed_by("sinfo", "--noheader", "--format=%T") == "idle\n")
        try:
            yield
        finally:
            printed_by("scancel", "--me")
            eventually(lambda: not printed_by("squeue", "--noheader"))


def kubectl(*arguments, given=None):
    command = ["kubectl", *arguments]
    return subprocess.run(command, input=given, stdout=subprocess.PIPE, text=True, check=True).stdout


def objects(kinds, namespace):
    return json.loads(kubectl("get", kinds, "--namespace", namespace, "--output=json"))["items"]


@contextlib.contextmanager
def kubernetes_on_loopback(folder):
    """The API server and the controllers of Jobs and of garbage. There is no kubelet, so pods wait for `run_pod`."""
    needs("etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "openssl")
    port, token = free_ports(3), os.urandom(16).hex()
    store, peer = f"http://127.0.0.1:{port + 1}", f"http://127.0.0.1:{port + 2}"
    subprocess.run(["openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", folder / "signing.key"], check=True)
    (folder / "tokens").write_text(f"{token},admin,admin,system:masters\n{token}-2,driver,driver\n")
    cluster = {"server": f"https://127.0.0.1:{port}", "certificate-authority": str(folder / "apiserver.crt")}
    config = {
        "clusters": [{"name": "test", "cluster": cluster}],
        "users": [{"name": "admin", "user": {"token": token}}, {"name": "driver", "user": {"token": f"{token}-2"}}],
        "contexts": [{"name": user, "context": {"cluster": "test", "user": user}} for user in ("admin", "driver")],
        "current-context": "admin",
    }
    (folder / "config").write_text(json.dumps(config))
    etcd = f"""etcd --data-dir=etcd --listen-client-urls={store} --advertise-client-urls={store}
        --listen-peer-urls={peer} --initial-advertise-peer-urls={peer} --initial-cluster=default={peer}"""
    server = f"""kube-apiserver --etcd-servers={store} --bind-address=127.0.0.1 --advertise-address=127.0.0.1
        --secure-port={port} --cert-dir=. --endpoint-reconciler-type=none --service-cluster-ip-range=10.0.0.0/24
        --token-auth-file=tokens --authorization-mode=RBAC --service-account-issuer=test
        --service-account-key-file=signing.key --service-account-signing-key-file=signing.key"""
    controllers = """kube-controller-manager --kubeconfig=config --leader-elect=false --secure-port=0
        --controllers=job,garbagecollector,serviceaccount"""
    with Processes() as daemons, pytest.MonkeyPatch.context() as patch:
        patch.setenv("KUBECONFIG", str(folder / "config"))
        patch.setenv("KUBECACHEDIR", str(folder / "cache"))
        daemons.daemon(folder, *etcd.split())
        daemons.daemon(folder, *server.split())
        eventually(lambda: printed_by("kubectl", "get", "--raw=/readyz") == "ok")
        daemons.daemon(folder, *controllers.split())
        yield
