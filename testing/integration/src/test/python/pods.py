"""A stand-in for Kubernetes: runs a StatefulSet's pods in network and mount namespaces, with a name server.

It must itself run in fresh network, mount and PID namespaces, so that it reaches nothing and leaves nothing.
"""

import http.client
import itertools
import json
import os
import re
import shutil
import socket
import ssl
import struct
import subprocess
import threading

import yaml

NAME_SERVER = "192.0.2.1"
NAMESPACE = "trees"


def run(line):
    subprocess.run(line, shell=True, check=True)


class NameServer:
    def __init__(self):
        self.records = {}
        self.silent = False
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((NAME_SERVER, 53))
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        while True:
            query, asker = self._socket.recvfrom(512)
            if not self.silent:
                self._socket.sendto(self._answer(query), asker)

    def _answer(self, query):
        labels, at = [], 12
        while length := query[at]:
            labels.append(query[at + 1 : at + 1 + length].decode())
            at += 1 + length
        known = self.records.get(".".join(labels))
        addresses = known if known and query[at + 1 : at + 3] == b"\0\1" else []
        header = query[:2] + struct.pack(">5H", 0x8180 if known else 0x8183, 1, len(addresses), 0, 0)
        record = struct.pack(">3HIH", 0xC00C, 1, 1, 1, 4)
        return header + query[12 : at + 5] + b"".join(record + socket.inet_aton(each) for each in addresses)


class Kubernetes:
    def __init__(self, archive, scratch):
        assert os.getpid() == 1 and [name for _, name in socket.if_nameindex() if name.startswith("e")] == []
        self.scratch = scratch
        self.archive = archive
        self.objects = list(yaml.safe_load_all((archive / "etc/kubernetes.yaml").read_text()))
        self.stateful_set = self.find("StatefulSet", "muster")
        self.container = self.stateful_set["template"]["spec"]["containers"][0]
        self.pods = {}
        #: Addresses that the headless service lists ahead of its pods.
        self.stale = []
        self.domain = f"{self.stateful_set['serviceName']}.{NAMESPACE}.svc.cluster.local"
        self._hosts = itertools.count(10)
        self._versions = itertools.count()
        run("ip link set lo up && ip link add pods type bridge && ip link set pods up")
        run(f"ip address add {NAME_SERVER}/24 dev pods")
        for name, text in {"resolv.conf": f"nameserver {NAME_SERVER}", "nsswitch.conf": "hosts: files dns"}.items():
            (scratch / name).write_text(text + "\n")
            run(f"mount --bind '{scratch / name}' /etc/{name}")
        self.dns = NameServer()

    def find(self, kind, name):
        return next(each["spec"] for each in self.objects if (each["kind"], each["metadata"]["name"]) == (kind, name))

    def set_secret(self, folder):
        """Changes all the files at once by turning a link, as the kubelet does."""
        mount = self.scratch / "credentials"
        version = f"..{next(self._versions)}"
        shutil.copytree(folder, mount / version)
        (mount / "..next").symlink_to(version)
        (mount / "..next").replace(mount / "..data")
        for file in folder.iterdir():
            if not (mount / file.name).is_symlink():
                (mount / file.name).symlink_to(f"..data/{file.name}")

    def create(self, name, without=None):
        """The pod gets a new address and an empty /dev/shm, and keeps its volume."""
        self.pods[name] = Pod(self, name, next(self._hosts), without)
        self._publish()

    def delete(self, name, gracefully):
        pod = self.pods.pop(name)
        pod.process.terminate() if gracefully else pod.process.kill()
        status = pod.process.wait(self.stateful_set["template"]["spec"]["terminationGracePeriodSeconds"])
        self._publish()
        return status

    def volume(self, pod, name):
        return self.scratch / (name if name == "credentials" else f"{name}-{pod}")

    def _publish(self):
        assert self.find("Service", self.stateful_set["serviceName"])["publishNotReadyAddresses"]
        records = {f"{name}.{self.domain}": [pod.address] for name, pod in self.pods.items()}
        self.dns.records = {**records, self.domain: self.stale + [pod.address for pod in self.pods.values()]}


class Pod:
    def __init__(self, kubernetes, name, host, without):
        self.address = f"192.0.2.{host}"
        self._container = kubernetes.container
        fields = {"metadata.name": name, "metadata.namespace": NAMESPACE}
        # The third pod's machine has no zone, and a label that is missing reads as empty.
        fields["metadata.labels['topology.kubernetes.io/zone']"] = {"muster-0": "a", "muster-1": "b"}.get(name, "")
        # What services called muster, muster-http and muster-resp give every pod.
        variables = {f"MUSTER{each}_PORT": "tcp://10.96.0.7:9400" for each in ("", "_HTTP", "_RESP")}

        def expand(text):
            return re.sub(r"\$\((\w+)\)", lambda found: variables[found[1]], text)

        for each in self._container["env"]:
            source = each.get("valueFrom")
            if source is None:
                variables[each["name"]] = expand(each["value"])
            elif "fieldRef" in source:
                variables[each["name"]] = fields[source["fieldRef"]["fieldPath"]]
            else:
                kind, resource = source["resourceFieldRef"]["resource"].split(".")
                variables[each["name"]] = self._container["resources"][kind][resource]
        variables["MUSTER_JAVA_OPTS"] += " " + os.environ.get("MUSTER_JAVA_OPTS", "")
        paths = {each["mountPath"]: kubernetes.volume(name, each["name"]) for each in self._container["volumeMounts"]}
        paths["/opt/muster"] = kubernetes.archive
        entry = re.search("^ENTRYPOINT (.*)", (kubernetes.archive / "etc/Containerfile").read_text(), re.M)[1]
        self._locate = lambda word: re.sub("|".join(paths), lambda found: str(paths[found[0]]), word)
        self._environment = {**os.environ, **variables}
        command = [
            self._locate(expand(word))
            for word in json.loads(entry) + self._container["args"]
            if word.partition("=")[0] != without
        ]
        setup = f"""set -e; mount -t tmpfs shm /dev/shm
            ip link add eth0 type veth peer name pod{host} netns 1
            nsenter --net=/proc/1/ns/net ip link set pod{host} master pods up
            ip address add {self.address}/24 dev eth0; ip link set eth0 up; ip link set lo up; exec "$@" """
        self.process = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", setup, name, *command], env=self._environment
        )

    def start_pre_stop_hook(self):
        """The kubelet sends SIGTERM once this has ended, whether it has failed or not."""
        command = map(self._locate, self._container["lifecycle"]["preStop"]["exec"]["command"])
        inside = ["nsenter", f"--net=/proc/{self.process.pid}/ns/net"]
        return subprocess.Popen([*inside, *command], env=self._environment, stderr=subprocess.PIPE, text=True)

    def get(self, path, port="https", token=""):
        assert self.process.poll() is None, "the container has exited"
        number = next(each["containerPort"] for each in self._container["ports"] if each["name"] == port)
        # The kubelet verifies no certificate either.
        connection = http.client.HTTPSConnection(self.address, number, timeout=5, context=ssl._create_unverified_context())
        try:
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except OSError as error:
            return 0, str(error)
        finally:
            connection.close()

    def passes(self, probe):
        request = self._container[probe + "Probe"]["httpGet"]
        assert request["scheme"] == "HTTPS"
        return self.get(request["path"], request["port"])[0] == 200
