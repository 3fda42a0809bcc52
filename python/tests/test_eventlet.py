"""Under eventlet, one green thread may close or take over the sockets that another is waiting for."""

import pytest
from conftest import lacks, output_of, python

pytestmark = pytest.mark.skipif(lacks("eventlet"), reason="eventlet is not installed")

START = """
import eventlet
eventlet.monkey_patch()
import contextlib, socket, sys, time, muster, muster._net.driver

node, token = sys.argv[1:]
listener, accepted = eventlet.listen(("127.0.0.1", 0)), []
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
#: The relay stops reading a connection that is in here once it meets a long run of zeros.
clogged = set()

def pump(source, sink):
    with contextlib.suppress(OSError, EOFError):
        while (data := source.recv(1 << 16)) and not (source in clogged and bytes(1000) in data):
            sink.sendall(data)

def relay():
    host, port = node.split(":")
    while True:
        accepted.append(listener.accept()[0])
        to_node = eventlet.connect((host, int(port)))
        eventlet.spawn(pump, accepted[-1], to_node)
        eventlet.spawn(pump, to_node, accepted[-1])

eventlet.spawn(relay)
client = muster.Client(f"localhost:{listener.getsockname()[1]}", namespace=token, nodes="only-given")
assert client.counter("c").add() == 1
driver = client._session.driver()
"""


def test_a_connection_can_end_while_another_green_thread_waits_to_write_to_it(cluster, run):
    program = """
clogged.update(accepted)
for link in driver._links.values():
    link.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
writer = eventlet.spawn(client.value("large").set, bytes(200_000))
while not (driver._leader and any(link.wants_to_write for link in driver._links.values())):
    time.sleep(0.05)
for connection in list(accepted):
    connection.close()
muster._net.driver.time = lambda: time.time() + 60  # After a pause, the next caller looks at the sockets.
assert client.counter("c").add() == 2
writer.wait()
assert len(accepted) > len(clogged) and len(client.value("large").get()) == 200_000
"""
    output_of(python("-c", START + program, cluster.nodes[0], run))


def test_a_green_thread_can_take_over_from_one_that_is_still_waiting(cluster, run):
    program = """
waiter = eventlet.spawn(client.value("signal").wait)
while driver._leader is None:
    time.sleep(0.01)
driver._leader.cannot_lead = lambda _: True
client.value("signal").set(5)
assert waiter.wait() == 5
"""
    output_of(python("-c", START + program, cluster.nodes[0], run))
