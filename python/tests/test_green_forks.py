"""Green threads live on in a forked child, where real ones do not."""

import pytest
from conftest import lacks, output_of, python

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import contextlib, os, sys, time, gevent, muster
from muster._net.link import Link

parent = os.getpid()
on_ready = Link.on_ready
def guarded(*arguments):
    if os.getpid() != parent:
        os._exit(1)
    return on_ready(*arguments)
Link.on_ready = guarded

def wait():
    with contextlib.suppress(RuntimeError):
        client.value("signal").wait()

client = muster.Client(namespace=sys.argv[1])
client.counter("c").get()
with contextlib.suppress(muster.OutcomeUnknownError):
    client.with_deadline(0.2).queue("q").take()
waiter = gevent.spawn(wait)
time.sleep(0.2)
child = os.fork()
if child == 0:
    time.sleep(2)
    os._exit(0)
for _ in range(20):
    client.counter("c").add()
    time.sleep(0.1)
print(os.waitpid(child, 0)[1])
client.value("signal").set(1)
waiter.join()
client.close()
"""


@pytest.mark.skipif(lacks("gevent"), reason="gevent is not installed")
def test_a_forked_childs_green_threads_leave_the_parents_connection_alone(run):
    assert output_of(python("-c", PROGRAM, run)) == "0\n"
