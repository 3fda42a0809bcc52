"""Whatever deadline, break, cancellation or close comes at whatever call, an item or a permit has one owner."""

import itertools

import numpy
import pytest
from test_traces import ScriptedClient, answer

from muster import DidNotHappenError

HOUR = 3600


class World:
    """A client, and a queue with one item behind a network that fails at one of the client's calls."""

    def __init__(self, name, fails_at, loses):
        self.client = ScriptedClient("c1@a:1", name=name, nodes="only-given")
        self.node = self.client._session.driver()
        self.engine = self.node.engine
        self.fails_at, self.loses = fails_at, loses
        self.calls_seen = 0
        self.is_down = self.has_term = False
        self.items, self.lease, self.numbers = 1, None, itertools.count(7)
        self.records = {}

    def serve(self):
        self.node.turn()
        while self.node.calls:
            call = self.node.calls.popleft()
            fails = self.calls_seen == self.fails_at
            self.calls_seen += 1
            if not (self.is_down or (fails and self.loses == "call")):
                result = self._once(*call.words.split())
                if not fails:
                    answer(call, self.node.now, *result)
            self.is_down |= fails
            self.node.turn()

    def pass_time(self, seconds):
        for _ in range(4 * seconds):
            self.node.now += 0.25
            self.serve()

    def suffer(self, events, request):
        """Returns whether the request's caller got its outcome."""
        is_heard = True
        self.serve()
        for event in events:
            if event == "deadline":
                self.pass_time(3)
            elif event == "cancel":
                self.engine.tracker.give_up(request)
                is_heard = False
            elif event == "close":
                self.engine.begin_closing(self.node.now)
            else:
                self.is_down, self.fails_at = False, None
                if self.engine.home.current is not None:
                    self.engine.home.failed(self.engine.home.current, "connection reset", self.node.now)
            self.serve()
        self.pass_time(3)
        return is_heard

    def close(self):
        self.engine.begin_closing(self.node.now)
        self.pass_time(32)
        assert self.engine.refusal is not None
        return self.engine.left_over

    def _once(self, identity, *words):
        if "[" in identity:
            identity, words = words[0], words[2:]
        identity = identity.rstrip("*")
        result = self.records.get(identity) or self._apply(*words[2:])
        if result[0] == "OK" and identity != "logged":
            self.records[identity] = result
        return result

    def _apply(self, method, *arguments):
        if method in ("begin", "take-over"):
            return "OK", "1" if method == "begin" else "turn=2/0"
        if method == "put":
            self.items += 1
        elif method in ("receive", "try-receive"):
            self.lease = str(next(self.numbers))
            return "OK", f"{self.lease},job"
        elif self.lease is None or arguments[0] not in ("KEY", self.lease):
            return ("LEASE_LOST",)
        elif method == "renew":
            self.has_term |= len(arguments) > 1
        elif not (method == "let-go" and self.has_term):
            self.items -= method.startswith("confirm")
            self.lease = None
        return "OK", f"{arguments[0]},job" if method.startswith("confirm-") else "true"


@pytest.fixture(autouse=True)
def scripted(monkeypatch):
    monkeypatch.setattr("muster._session.Session.driver", lambda session: session._driver)


def stories(calls):
    """A caller that is cancelled has no deadline after that, and cannot be cancelled once its client has closed."""
    for fails_at, loses, length in itertools.product(range(calls), ["call", "reply"], range(5)):
        for events in itertools.permutations(["deadline", "cancel", "close", "heal"], length):
            if "close" not in events or "cancel" not in events[events.index("close") :]:
                print(fails_at, loses, events)
                yield fails_at, loses, events


def view_of(world, kind):
    return (world.client.step("one") if kind == "step" else world.client).with_deadline(2)


@pytest.mark.parametrize("method", ["take", "poll"])
@pytest.mark.parametrize("kind", ["unnamed", "numbered", "step"])
def test_a_takes_item_ends_with_one_of_its_queue_its_caller_and_the_closer(kind, method):
    for fails_at, loses, events in stories(5):
        world = World(None if kind == "unnamed" else "ada", fails_at, loses)
        take = getattr(view_of(world, kind).queue("jobs"), method)()
        is_heard = world.suffer(events, take)
        with_closer = len(getattr(world.close(), "items", ()))
        returned = is_heard and take.value == "job"
        in_doubt = with_closer + is_heard * len(getattr(take.error, "items", ()))
        assert returned + in_doubt <= 1
        assert world.items + returned <= 1
        assert world.items + returned + in_doubt >= 1
        if "heal" in events and (kind == "unnamed" or events[:2] == ("close", "heal")):
            assert not in_doubt


@pytest.mark.parametrize("kind", ["numbered", "step"])
def test_the_closer_is_not_given_an_item_that_a_repeat_has_fetched(kind):
    for fails_at in range(5):
        world = World("ada", fails_at, "reply")
        world.suffer(["cancel", "heal"], view_of(world, kind).queue("jobs").take())
        repeat = view_of(world, kind).queue("jobs").take()
        world.serve()
        assert (repeat.value, world.close(), world.items) == ("job", None, 0)


@pytest.mark.parametrize("ttl", [None, HOUR])
@pytest.mark.parametrize("method", ["confirm", "release", "renew"])
def test_a_lease_stays_with_its_holder_or_is_ended_or_is_reported(method, ttl):
    for (fails_at, loses, events), is_unsent in itertools.product(stories(2), [False, True]):
        world = World(None, None, loses)
        jobs = view_of(world, "unnamed").queue("jobs")
        jobs.receive(ttl=ttl)
        world.serve()
        world.fails_at = world.calls_seen + fails_at
        if is_unsent:
            world.engine.home.current.is_congested = lambda: True
        request = getattr(jobs, method)(7, *[HOUR] * (method == "renew"))
        is_heard = world.suffer(events, request)
        did_not_happen = is_heard and isinstance(request.error, DidNotHappenError)
        if did_not_happen and "close" not in events:
            assert (world.lease, world.has_term, bool(world.engine.tracker.held)) == ("7", bool(ttl), not ttl)
        elif method != "renew" and not did_not_happen:
            assert not world.engine.tracker.held
        report = world.close()
        if method != "renew":
            assert world.lease is None or not world.has_term or report is not None
            assert not getattr(report, "items", ())
        if "heal" in events:
            assert report is None


@pytest.mark.parametrize("kind", [numpy.int32, numpy.uint16, numpy.float32])
def test_times_in_numpys_narrow_types_keep_their_length(kind):
    world = World(None, None, "reply")
    world.node.now = 2.0**30
    world.client.queue("jobs").renew(7, ttl=kind(43_201))
    wait = world.client.with_deadline(kind(5)).value("model").wait(limit=kind(3))
    world.node.turn()
    renewal, waiting = world.node.calls
    assert (renewal.words.split()[-1], waiting.limit, wait.done) == ("43201000", "3000", False)


def test_a_repeated_confirm_takes_the_place_of_one_that_was_never_sent():
    world = World(None, None, "reply")
    jobs = view_of(world, "unnamed").queue("jobs")
    jobs.receive()
    world.serve()
    world.engine.home.current.is_congested = lambda: True
    world.suffer(["deadline"], jobs.confirm(7))
    repeat = jobs.confirm(7)
    world.suffer(["heal"], repeat)
    assert (repeat.value, world.items) == (True, 0)
