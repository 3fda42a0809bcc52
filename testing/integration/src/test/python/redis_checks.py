"""Uses the Redis port through redis-py. RedisPortIT runs it as: redis_checks.py CHECK PORT."""

import random
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import redis

KEYS = [b"{t}a", b"{t}b", b"{t}\xff\r\n", b"{t}d"]
FIELDS = ["f", "", "é", "7"]
NUMBERS = ["0", "5", "-7", "007", "-0", "1.5", "-0.25", "x", ""]
VALUES = [*NUMBERS, str(2**63 - 1), str(-(2**63)), str(2**63), b"\x00\xff\r\n", "é" * 9000]
FORMS = """GET k, MGET k k, STRLEN k, SET k v, SET k v o, SET k v o o, SETNX k v, MSET k v k v, MSETNX k v k v,
    GETSET k v, GETDEL k, INCR k, INCRBY k v, DECR k, DECRBY k v, INCRBYFLOAT k n, DEL k, DEL k k, UNLINK k,
    EXISTS k k, TYPE k, TTL k, PTTL k, HGET k f, HMGET k f f, HEXISTS k f, HSTRLEN k f, HLEN k, HGETALL k, HKEYS k,
    HVALS k, HSET k f v, HSET k f v f v, HMSET k f v, HSETNX k f v, HDEL k f, HDEL k f f, HINCRBY k f v,
    HINCRBYFLOAT k f n, GET, HSET k f, SET k"""
CHOICES = {"k": KEYS, "f": FIELDS, "v": VALUES, "n": NUMBERS, "o": ["NX", "xx", "GET", "KEEPTTL", "what"]}


def bare(client):
    """Replies as they came, without redis-py's conversions."""
    client.response_callbacks.clear()
    return client


def run(client, commands, transaction):
    pipeline = client.pipeline(transaction=transaction)
    for command in commands:
        pipeline.execute_command(*command)
    try:
        replies = pipeline.execute(raise_on_error=False)
    except redis.ResponseError as error:
        return str(error)
    return [comparable(command[0], reply) for command, reply in zip(commands, replies)]


def comparable(name, reply):
    if isinstance(reply, Exception):
        return str(reply)
    if name == "HGETALL":
        return dict(zip(reply[::2], reply[1::2]))
    return sorted(reply) if name in ("HKEYS", "HVALS") else reply


def rounds_in_redis(real, command):
    """Redis adds in 80-bit binary, which drops the fraction of a sum near 2^63. Muster keeps it."""
    if not command[0].endswith("FLOAT"):
        return False
    try:
        held = real.execute_command("HGET" if command[0][0] == "H" else "GET", *command[1:-1])
        return abs(Decimal(held.decode())) > 2**53
    except (redis.ResponseError, AttributeError, ArithmeticError, UnicodeError):
        return False


def agrees_with_redis(port):
    seed = random.randrange(2**32)
    draw = random.Random(seed)
    forms = [form.split() for form in FORMS.split(",")]
    with tempfile.TemporaryDirectory() as folder:
        options = ["--port", "0", "--unixsocket", f"{folder}/s", "--save", "", "--dir", folder]
        with subprocess.Popen(["redis-server", *options], stdout=subprocess.DEVNULL) as server:
            try:
                real = bare(wait_for(redis.Redis(unix_socket_path=f"{folder}/s")))
                muster = bare(redis.Redis(port=port))
                for _ in range(1500):
                    chosen = draw.choices(forms, k=draw.choice([1, 2, 5, 30]))
                    commands = [[draw.choice(CHOICES.get(word, [word])) for word in form] for form in chosen]
                    # A float sum goes first or not at all, so that what it adds to is known.
                    commands[1:] = [command for command in commands[1:] if not command[0].endswith("FLOAT")]
                    if not rounds_in_redis(real, commands[0]):
                        whole = draw.random() < 0.3
                        expected, got = run(real, commands, whole), run(muster, commands, whole)
                        assert got == expected, f"seed {seed}: {commands!r:.2000}\n{expected!r:.2000}\n{got!r:.2000}"
            finally:
                server.kill()


def wait_for(client):
    while True:
        try:
            client.ping()
            return client
        except redis.ConnectionError:
            time.sleep(0.05)


def refused(action, words):
    try:
        action()
    except redis.RedisError as error:
        assert words in str(error), error
    else:
        raise AssertionError(f"expected an error with {words!r}")


def everyday_use(port):
    client = redis.Redis(port=port, client_name="ada")
    assert client.ping() and client.client_getname() == "ada"
    assert client.info()["server_name"] == "muster"
    assert client.config_get("databases") == {"databases": "1"}
    assert client.command()["hset"]["arity"] == -4

    big = random.randbytes(16 << 20)
    assert client.set("big", big) and client.get("big") == big

    # It writes all of this before it reads anything, far more than the sockets hold.
    pipeline = client.pipeline(transaction=False)
    for i in range(200):
        pipeline.set(f"page{i % 2}", big[i : i + 100_000]).get(f"page{i % 2}")
    assert pipeline.execute()[1::2] == [big[i : i + 100_000] for i in range(200)]

    refused(client.pipeline().incr("left").incr("right").execute, "transaction=False")
    refused(lambda: client.delete("big", "page0"), "same slot")
    refused(lambda: client.set("left", 1, ex=5), "expire")
    refused(lambda: client.lpush("left", 1), "unknown command")
    refused(lambda: client.hset("left", mapping={"good": 1, b"\xff": 2}), "UTF-8")
    assert (client.exists("left"), client.exists("right"), client.exists("big")) == (0, 0, 1)


def orders_by_key_when_asked(port):
    client = redis.Redis(port=port, single_connection_client=True)
    assert client.execute_command("MUSTER.ORDER", "KEY") == b"OK"
    keys = [random.randrange(200) for _ in range(3000)]
    client.connection.send_packed_command(client.connection.pack_commands([("INCR", f"own{key}") for key in keys]))
    assert [client.connection.read_response() for _ in keys] == [keys[: i + 1].count(k) for i, k in enumerate(keys)]


def keeps_order_across_keys(port):
    """A reader that asks for the later key first can never see it ahead."""
    writer = redis.Connection(port=port)
    writer.send_packed_command(writer.pack_commands([("INCR", key) for key in ("first", "second") * 500]))
    reader = redis.Redis(port=port)
    second = 0
    while second < 500:
        second, first = (int(n or 0) for n in reader.pipeline(False).get("second").get("first").execute())
        assert first >= second, (first, second)
    assert [writer.read_response() for _ in range(1000)] == [n // 2 + 1 for n in range(1000)]


def keeps_order_among_writes_of_many_keys(port):
    """Two pipelines raise the keys from the first to the last, with reads of their own and a large value on the way."""
    keys = [f"step{i}" for i in range(60)]
    reader = redis.Redis(port=port)
    reader.set("step-long", "x" * 100_000)
    commands = [*(("INCR", key) for key in keys), ("GET", keys[0]), ("STRLEN", "step-long"), ("HGET", keys[1], "f")]
    writers = [redis.Connection(port=port) for _ in range(2)]
    for writer in writers:
        writer.send_packed_command(writer.pack_commands(commands * 40))
    later = 0
    while later < 80:
        first, second = sorted(random.sample(range(len(keys)), 2))
        later, earlier = int(reader.get(keys[second]) or 0), int(reader.get(keys[first]) or 0)
        assert earlier >= later, (first, second, earlier, later)
    given = []
    for writer in writers:
        for _ in range(40):
            given.append([writer.read_response() for _ in keys])
            assert int(writer.read_response()) >= given[-1][0] and writer.read_response() == 100_000
            refused(writer.read_response, "WRONGTYPE")
    assert all(sorted(counts) == list(range(1, 81)) for counts in zip(*given))


def keeps_order_among_reads_of_many_keys(port):
    """The keys are raised from the last to the first, so no read may be behind the one before it."""
    keys = [f"wave{i}" for i in range(40)]
    writer = redis.Connection(port=port)
    writer.send_packed_command(writer.pack_commands([("INCR", key) for key in keys[::-1] * 50]))
    reader = redis.Redis(port=port)
    reader.set("wave-long", "x" * 100_000)
    counts = [0]
    while counts[0] < 50:
        reads = reader.pipeline(False)
        for key in [*keys, "wave-long", *keys[:5]]:
            reads.get(key)
        replies = reads.execute()
        counts = [int(n or 0) for n in replies[:40]]
        assert counts == sorted(counts), counts
        assert len(replies[40]) == 100_000


def a_connection_that_has_gone_takes_nothing(port):
    client = redis.Redis(port=port)
    assert client.execute_command("MUSTER.CALL", "semaphore", "slots", "init", 1) == 1
    lease = client.execute_command("MUSTER.CALL", "semaphore", "slots", "acquire", 1)
    for wait in (b"queue jobs receive", b"CLIENT w SEQ 1 queue jobs take", b"semaphore slots acquire 1"):
        with socket.create_connection(("127.0.0.1", port)) as gone:
            gone.sendall(b"MUSTER.CALL " + wait + b"\r\nSET behind-the-wait 1\r\n")
            gone.shutdown(socket.SHUT_WR)
            assert gone.makefile("rb").read().startswith(b"-WITHDRAWN")
    assert client.execute_command("MUSTER.CALL", "queue", "jobs", "put", "job") == 1
    assert client.execute_command("MUSTER.CALL", "semaphore", "slots", "release", lease) == 1
    assert client.execute_command("MUSTER.CALL", "semaphore", "slots", "available") == 1
    assert client.get("behind-the-wait") is None


def large_commands_behind_a_barrier_leave_room_for_its_other_parties(port):
    """Together they are more than the port may hold."""
    parties, value = 40, bytes(4 << 20)

    def work(_):
        pipeline = redis.Redis(port=port).pipeline(transaction=False)
        return pipeline.execute_command("MUSTER.CALL", "barrier", "bulky", "await", parties).set("bulk", value).execute()

    with ThreadPoolExecutor(parties) as pool:
        assert list(pool.map(work, range(parties))) == [[0, True]] * parties


def describes_itself_as_redis_7_does(port):
    client = redis.Redis(port=port)
    described = client.command()
    assert len(described) == client.command_count()
    wanted = {"arity": -3, "flags": ["write"], "first_key_pos": 1, "last_key_pos": -1, "step_count": 2}
    assert wanted.items() <= described["mset"].items()
    get, missing = bare(client).execute_command("COMMAND INFO", "get", "nothing")
    assert (get[0], len(get), missing) == (b"get", 10, None)
    hello = client.execute_command("HELLO", 2)
    assert hello[::2] == b"server version proto id mode role modules".split()
    assert hello[7] == client.execute_command("CLIENT ID") != redis.Redis(port=port).client_id()


if __name__ == "__main__":
    globals()[sys.argv[1]](int(sys.argv[2]))
