import asyncio
import contextlib
import socket
import threading
import uuid

import pytest
from conftest import fails_with

import muster
from muster import Status
from muster._wire import frames

#: Shorter than the engine's patience with one silent address, so waiting that out cannot pass.
DEADLINE = 8


class NameServer:
    """Stands in for the system's resolver. A name that it does not know gets no answer until the test is over."""

    def __init__(self, cleanup):
        self.records = {}
        self.released = threading.Event()
        self._cleanup = cleanup
        self._resolve = socket.getaddrinfo
        cleanup.callback(self.released.set)

    def getaddrinfo(self, host, port, **options):
        if options.get("flags"):
            return self._resolve(host, port, **options)
        if host.decode() not in self.records:
            self.released.wait()
        if not (places := self.records.get(host.decode())):
            raise socket.gaierror(socket.EAI_NONAME, "unknown name")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", place) for place in places]

    def name(self, *places):
        host = f"{uuid.uuid4().hex}.test"
        if places:
            self.records[host] = places
        return f"{host}:1"

    def point(self, name, *places):
        self.records[name.removesuffix(":1")] = places

    def refusing(self):
        bound = self._cleanup.enter_context(socket.socket())
        bound.bind(("127.0.0.1", 0))
        return bound.getsockname()

    def answering(self, answer):
        """A server that says this to everybody, and then nothing more."""
        server = self._cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._cleanup.callback(server.shutdown, socket.SHUT_RDWR)

        def serve():
            with contextlib.suppress(OSError), contextlib.ExitStack() as accepted:
                while True:
                    accepted.enter_context(server.accept()[0]).sendall(answer)

        threading.Thread(target=serve, daemon=True).start()
        return server.getsockname()


@pytest.fixture
def dns(monkeypatch):
    with contextlib.ExitStack() as cleanup:
        server = NameServer(cleanup)
        monkeypatch.setattr(socket, "getaddrinfo", server.getaddrinfo)
        yield server


@pytest.fixture
def live(cluster):
    host, port = cluster.nodes[0].split(":")
    return host, int(port)


@pytest.fixture(params=["blocking", "asyncio"])
def add(request, run):
    """Makes one call with a new client."""

    def blocking(addresses, deadline=DEADLINE, namespace=run):
        with muster.Client(addresses, nodes="only-given", deadline=deadline, namespace=namespace) as client:
            return client.counter(uuid.uuid4().hex).add()

    async def evented(addresses, deadline=DEADLINE, namespace=run):
        async with muster.AsyncClient(addresses, nodes="only-given", deadline=deadline, namespace=namespace) as client:
            return await client.counter(uuid.uuid4().hex).add()

    return blocking if request.param == "blocking" else lambda *arguments: asyncio.run(evented(*arguments))


def goodbye(status):
    return frames.frame(frames.GOODBYE, bytes([status]) + b"not here")


def test_the_one_live_address_of_a_name_is_found(dns, live, add):
    answers = [b"", b"HTTP/1.1 400 Bad Request\r\n", goodbye(Status.NOT_SENT), goodbye(Status.DENIED)]
    name = dns.name(dns.refusing(), dns.refusing(), *map(dns.answering, answers * 3), live)
    assert [add(name) for _ in range(3)] == [1, 1, 1]


def test_a_client_that_knows_its_cluster_passes_over_anothers_nodes(dns, live, run):
    welcome = frames.frame(frames.WELCOME, bytes([frames.VERSION, 7]) + b"another" + bytes(18))
    name = dns.name(*(dns.answering(welcome) for _ in range(10)), live)
    for count in 1, 2, 3:
        with muster.Client(name, namespace=run, deadline=DEADLINE) as client:
            assert client.counter("c").add() == count
    foreign = muster.Client(dns.name(dns.answering(welcome)), namespace=run)
    with foreign, fails_with(muster.DidNotHappenError, Status.NO_NAMESPACE):
        foreign.ready()


@pytest.mark.parametrize("by_name", [True, False])
def test_addresses_that_lead_to_two_clusters_are_refused(dns, live, add, by_name):
    welcome = frames.frame(frames.WELCOME, bytes([frames.VERSION, 7]) + b"another" + bytes(18))
    answers = welcome + frames.frame(frames.ADDRESSES, bytes([1, 3]) + b"a:1")
    places = live, dns.refusing(), dns.answering(answers), dns.answering(answers)
    addresses = dns.name(*places) if by_name else [f"{host}:{port}" for host, port in places]
    for _ in range(8):
        with pytest.raises(muster.DidNotHappenError, match="not the address of a member"):
            add(addresses, DEADLINE, None)


def test_a_refusal_is_reported_though_another_address_is_silent(dns, add):
    with fails_with(muster.DidNotHappenError, Status.DENIED):
        add(dns.name(dns.answering(b""), dns.refusing(), dns.answering(goodbye(Status.DENIED))))


def test_a_name_that_moves_on_from_a_silent_address_is_followed(dns, live, add):
    name = dns.name(dns.answering(b""))
    threading.Timer(0.3, dns.point, [name, live]).start()
    assert add(name) == 1


def test_an_address_beside_many_silent_names_is_used(dns, cluster, add):
    assert add([*(dns.name() for _ in range(10)), cluster.nodes[0]]) == 1


def test_the_last_addresses_serve_while_the_name_server_fails_or_is_silent(dns, live, add):
    name = dns.name(live)
    assert add(name) == 1
    dns.point(name)
    assert add(name) == 1
    dns.records.clear()
    assert add(name) == 1


def test_a_deadline_holds_while_the_name_server_is_silent_and_a_late_answer_is_used(dns, live, add):
    name = dns.name()
    with pytest.raises(muster.DidNotHappenError, match="no answer from the name server"):
        add(name, 1)
    dns.point(name, live)
    dns.released.set()
    assert add(name) == 1
