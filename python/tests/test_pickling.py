import asyncio
import pickle
import ssl
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

import pytest
from conftest import fails_with

import muster


def copied(thing):
    return pickle.loads(pickle.dumps(thing))


@pytest.mark.parametrize("start", ["spawn", "fork"])
@pytest.mark.filterwarnings("ignore:.*use of fork")
def test_handles_in_a_process_pool_count_every_call_once(client, start):
    counter = client.counter("c")
    assert counter.add() == 1
    with ProcessPoolExecutor(3, get_context(start)) as pool:
        from_pool = pool.map(counter.add, [1] * 60)
        taken = [counter.add() for _ in range(20)] + list(from_pool)
        with fails_with(muster.DidNotHappenError, muster.Status.WRONG_TYPE):
            pool.submit(client.map("c").size).result()
    assert sorted(taken) == list(range(2, 82))


def test_a_copy_gets_the_connection_of_one_that_has_gone_unless_that_was_closed(client):
    assert copied(client).counter("c").add() == 1
    with copied(client) as second:
        assert second.node is not None
    del second
    with copied(client.with_deadline(5)) as third:
        assert third.node is None
        assert third.counter("c").add() == 2
    assert client.counter("c").add() == 3


def test_closing_one_copy_leaves_another_open(client):
    with copied(client) as first:
        copied(client).close()
        assert first.counter("c").add() == 1


def test_a_copy_presents_the_token_that_its_pickle_holds(tmp_path, monkeypatch):
    monkeypatch.setattr("muster._client._tls_context", lambda _: None)
    (tmp_path / "token").write_text("old")
    client = muster.Client(credentials=tmp_path)
    run = muster.Namespace.parse("cluster/run/1")
    old = copied(client).run_token(run)
    (tmp_path / "token").write_text("new")
    assert copied(client).run_token(run) == client.run_token(run) != old


def test_an_asyncio_client_is_copied_too(run):
    async def add():
        async with muster.AsyncClient(namespace=run) as client, copied(client) as copy:
            return await copy.counter("c").add(2)

    assert asyncio.run(add()) == 2


def test_what_a_copy_could_not_do_is_refused(run):
    with pytest.raises(TypeError, match="SSLContext"):
        pickle.dumps(muster.Client(tls=ssl.create_default_context()))
    with muster.Client(namespace=run, name="chained") as named, named.chain() as chain:
        chain.counter("c").add()
        with pytest.raises(TypeError, match="chain"):
            pickle.dumps(chain.counter("c"))
