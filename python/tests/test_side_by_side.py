import pytest
from conftest import fails_with

import muster
from muster import ChainBrokenError, Status
from muster._chain import Chain, Links
from muster._engine.progress import ChainProgress
from muster._engine.request import Options
from muster._wire.frames import Result


def test_each_call_gets_its_own_result_also_at_the_chains_end(run):
    for _ in range(2):
        with muster.Client(namespace=run, name="ada") as ada, ada.chain() as chain:
            with chain.side_by_side():
                adds = [chain.counter(f"c{amount}").add(amount) for amount in range(20)]
            chain.barrier("step", 1).wait()
            with chain.side_by_side():
                reads = [chain.counter(f"c{amount}").get() for amount in (3, 4)]
        assert [pending.result() for pending in adds + reads] == [*range(20), 3, 4]


def test_one_fails_while_the_others_take_effect_and_the_chain_stops(run, client):
    client.map("b").set("key", 1)
    with muster.Client(namespace=run, name="ada") as ada:
        with pytest.raises(ChainBrokenError) as caught, ada.chain() as chain:  # noqa: PT012
            with chain.side_by_side():
                first, second, third = (chain.counter(name).add() for name in "abc")
            chain.counter("after").add()
        assert (caught.value.calls_done, first.result(), third.result()) == (2, 1, 1)
        with fails_with(ChainBrokenError, Status.WRONG_TYPE):
            second.result()
        assert ada.counter("after").get() == 0
        with pytest.raises(RuntimeError, match="waits"), ada.chain() as chain, chain.side_by_side():
            chain.barrier("step", 1).wait()


def test_a_read_and_a_change_of_one_object_keep_their_order(run):
    with muster.Client(namespace=run, name="ada") as ada, ada.chain() as chain, chain.side_by_side():
        calls = [chain.counter("a").get(), chain.counter("b").add(), chain.counter("a").add(), chain.counter("b").get()]
    assert [link.beside_next for link in chain._runner._links] == [True, False, True, False]
    assert [pending.result() for pending in calls] == [0, 1, 1, 1]


def test_a_deployed_method_that_may_read_keeps_its_order_with_every_call_of_its_object():
    options = Options()
    links = Links(options)
    chain = Chain(links, options)
    a, b = chain.object("tally", "a"), chain.object("tally", "b")
    with chain.side_by_side():
        a.call("vote"), b.call("vote"), a.call("votes"), a.read("votes"), a.read("votes")
    assert [link.beside_next for link in links.as_request().links] == [True, False, False, True, False]


def test_a_read_by_name_gives_a_rerun_its_original_result(run, client):
    for _ in range(2):
        with muster.Client(namespace=run, name="ada") as ada:
            assert ada.object("counter", "votes").read("get") == 0
        client.counter("votes").add()


@pytest.mark.xfail(strict=True, raises=muster.DidNotHappenError, reason="0.5.0 kept no result of such a read")
def test_so_does_one_that_the_first_run_made_as_release_0_5_0_did(run, client):
    client.counter("votes").add(5)
    for is_upgraded in (False, True):
        with muster.Client(namespace=run, name="ada") as ada:
            assert (ada if is_upgraded else ada.unrecorded()).object("counter", "votes").read("get") == 5
            ada.counter("votes").set(0)


def test_only_those_that_have_no_recorded_answer_are_sent_again():
    progress = ChainProgress([True, True, False, False])
    assert progress.restart() == [(0, True), (1, True), (2, False), (3, False)]
    assert progress.on_part(2, Result(Status.NOT_SENT, "busy"), 0) is None
    assert progress.on_part(0, Result(Status.OVERFLOW, "no"), 0) is None
    assert progress.on_part(1, Result(Status.OK, 20), 0).status is Status.NOT_SENT
    assert progress.restart() == [(2, False)]  # The chain is broken, so only its stage is finished.
    assert progress.on_reply(Result(Status.LATER, "again"), 0).status is Status.LATER
    assert progress.restart() == [(2, False)]
    assert progress.on_reply(Result(Status.OK, 30), 0).status is Status.OVERFLOW
    assert (progress.current, progress.calls_done()) == (0, 2)
