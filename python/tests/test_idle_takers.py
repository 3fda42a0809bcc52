"""A blocking client whose program has gone on to other things, as a pool's idle process has."""

import time

import pytest
from conftest import eventually

import muster


@pytest.mark.parametrize("calls_meanwhile", [False, True])
def test_an_idle_client_does_not_keep_its_given_up_take(run, client, calls_meanwhile):
    with muster.Client(namespace=run) as idle:
        idle.queue("jobs").poll()
        with pytest.raises(muster.OutcomeUnknownError):
            idle.with_deadline(0.5).queue("jobs").take()
        time.sleep(5)
        if calls_meanwhile:
            idle.counter("other").get()
            time.sleep(5)
        client.queue("jobs").put("first")
        assert client.queue("jobs").poll() == "first"
        client.queue("jobs").put("second")
        assert idle.queue("jobs").take() == "second"


def test_a_named_worker_that_is_idle_in_a_task_keeps_its_place(run):
    def body(task):
        with pytest.raises(muster.OutcomeUnknownError):
            worker.with_deadline(0.5).queue("hints").take()
        time.sleep(4)

    with muster.Client(namespace=run, name="worker") as worker:
        worker.resume()
        worker.tasks("t", 1, lease=600).run(body)
        assert worker.counter("after").add() == 1


def test_an_idle_client_hears_what_its_given_up_take_got(run, client, proxy):
    with muster.Client(proxy.address, nodes="only-given", namespace=run) as idle:
        idle.queue("jobs").poll()
        client.queue("jobs").put("job")
        proxy.lose_replies = True
        with pytest.raises(muster.OutcomeUnknownError):
            idle.with_deadline(0.5).queue("jobs").take()
        time.sleep(3.2)
        proxy.cut()
        [take] = idle._session.driver().engine.tracker.ledger.calls()
        eventually(take.has_taken)
        assert idle.queue("jobs").take() == "job"


def test_an_idle_client_keeps_the_connection_that_will_bring_another_waits_result(run):
    with muster.Client(namespace=run) as idle:
        idle.queue("jobs").poll()
        for wait in (idle.with_deadline(0.5).barrier("b", 2).wait, idle.with_deadline(0.5).queue("jobs").take):
            with pytest.raises(muster.OutcomeUnknownError):
                wait()
        time.sleep(4)
        assert idle._session.driver().engine.home.current is not None
