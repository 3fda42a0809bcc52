"""A checkpoint passes an unconfirmed item that it has no room to record, though a twin may have confirmed another."""

import contextlib

import pytest
from conftest import fails_with

import muster
from muster import DidNotHappenError, OutcomeUnknownError, Status
from muster._wire.frames import Result


def refuse_records(me):
    """As when each reply is lost, and the node has no room for the next copy."""
    engine = me._session.driver().engine
    answered = engine._answered

    def refuse(call, result, now):
        answered(call, Result(Status.NO_ROOM, "") if b"confirm-take" in call.operation else result, now)

    engine._answered = refuse


@contextlib.contextmanager
def twin_that_holds_another_item(run, client, key):
    for item in "xy":
        client.queue("jobs").put(item)
    with muster.Client(namespace=run, name="ada") as late, muster.Client(namespace=run, name="ada") as twin:
        held = (late.step(key) if key else late).queue("jobs").receive()
        with (twin.step(key) if key else twin).queue("jobs").receive():
            pass
        yield late, held.lease


@pytest.mark.parametrize("key", [None, "job"])
def test_a_checkpoint_does_not_pass_an_item_that_was_lost_to_a_twins(run, client, key):
    with twin_that_holds_another_item(run, client, key) as (late, lease):
        with fails_with(DidNotHappenError, Status.LEASE_LOST):
            late.queue("jobs").confirm(lease)
        refuse_records(late)
        with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
            late.checkpoint(b"")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a release does not see the twin's record")
def test_a_checkpoint_does_not_pass_a_released_item_where_a_twin_has_confirmed_one(run, client):
    with twin_that_holds_another_item(run, client, None) as (late, lease):
        late.queue("jobs").release(lease)
        refuse_records(late)
        with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
            late.checkpoint(b"")
