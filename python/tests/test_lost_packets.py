"""A client's connection sends a lost packet again sooner than Linux would by itself."""

import socket
import sys

import pytest

import muster
from muster._net import link

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the option is Linux's")

TCP_RTO_MIN_US = 45


def least_timeout(connection):
    return connection.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US)


def on_connecting(monkeypatch, look):
    """Returns what `look` made of each socket that a client connected to a silent listener."""
    seen = []

    class Watched(socket.socket):
        def connect_ex(self, address):
            seen.append(look(self))
            return super().connect_ex(address)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        monkeypatch.setattr(socket, "socket", Watched)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        with pytest.raises(muster.MusterError), muster.Client(address, deadline=0.5) as client:
            client.counter("trees").get()
    return seen


def test_a_connection_has_the_shorter_timer(monkeypatch):
    with socket.socket() as plain:
        try:
            least_timeout(plain)
        except OSError:
            pytest.skip("it needs Linux 6.15")
    assert 50_000 <= on_connecting(monkeypatch, least_timeout)[0] <= 60_000  # It counts in whole ticks.


def test_a_kernel_without_the_option_connects_all_the_same(monkeypatch):
    monkeypatch.setattr(link, "_TCP_RTO_MIN_US", 9999)
    assert on_connecting(monkeypatch, lambda _: True)
