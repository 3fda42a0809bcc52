"""Anonymous parties of one client wait, give up, `arrive` and start afresh, while calls and replies take any time."""

import random
from collections import Counter
from functools import partial

import pytest
from scripted_node import reply_to, scripted
from test_traces import describe

from muster import Status
from muster._wire.primitives import Reader

PARTIES = 3


class Party:
    request = None
    round = 0
    has_come = is_arriving = only_watches = gave_up = False


class Barrier:
    """The cluster's side."""

    def __init__(self, node, in_transit):
        self.node, self.in_transit = node, in_transit
        self.round = self.arrived = 0
        self.waiting, self.records = {}, {}

    def apply(self, request_id, call):
        header = Reader(call, 1)
        _namespace, limit = header.varint(), header.varint() - 1
        identity, _, _, method, *arguments = describe(Reader(call))[0].replace("*", "").split()
        reply = partial(self.reply, identity, request_id)
        if identity in self.records:
            reply(self.records[identity])
        elif method == "delete":
            for _, counts, answer in self.waiting.values():
                assert not counts
                answer(Status.DELETED)
            self.round, self.arrived, self.waiting = 0, 0, {}
            reply(True)
        elif method == "arrive":
            self.arrived += 1
            reply(self.round)
        else:
            counts = method == "await"
            self.arrived += counts and identity not in self.waiting
            self.waiting[identity] = self.round if counts else int(arguments[0]), counts, reply
            if self.arrived < PARTIES and limit == 0:
                self.arrived -= counts
                del self.waiting[identity]
                reply(Status.WAIT_LIMIT)

    def open_if_full(self):
        self.round, self.arrived = self.round + self.arrived // PARTIES, self.arrived % PARTIES
        for identity, (awaited, _, reply) in list(self.waiting.items()):
            if awaited < self.round:
                del self.waiting[identity]
                reply(awaited)

    def reply(self, identity, request_id, result):
        self.records[identity] = result
        frame = reply_to(request_id, result, result if isinstance(result, Status) else 0)
        self.in_transit.append(partial(self.node.send, frame))


class Schedule:
    def __init__(self, monkeypatch, seed):
        client, self.node = scripted(monkeypatch)
        self.node.run = lambda request: request
        self.step, self.draw = client.barrier("step", PARTIES), random.Random(seed)
        self.in_transit = []
        self.barrier = Barrier(self.node, self.in_transit)
        self.parties = [Party() for _ in range(PARTIES)]
        self.was_refused, self.tally = False, Counter()

    def run(self):
        for _ in range(150):
            action = self.draw.randrange(100)
            if action < 40:
                self.act(self.draw.randrange(PARTIES))
            elif action < 50:
                self.give_up(self.draw.choice(self.parties))
            elif action < (60 if self.was_refused else 51):
                self.start_afresh()
            else:
                self.carry_one()
        goal = self.barrier.round + 2
        for _ in range(20):
            self.act_all()
            self.carry_all()
            if self.was_refused or self.barrier.round >= goal:
                return
        pytest.fail("the parties neither went on nor were refused")

    def act_all(self):
        for index in range(PARTIES):
            self.act(index)

    def act(self, index):
        party = self.parties[index]
        if party.request is None:
            party.is_arriving, party.has_come = not party.has_come and self.draw.randrange(5) == 0, True
            method = self.step.arrive if party.is_arriving else self.step.wait
            party.request = self.step.wait_for(party.round) if party.only_watches else method()
            self.submit(party.request)
        elif party.request.error is not None:
            assert "Name the party" in str(party.request.error)
            assert any(other.gave_up for other in self.parties)
            self.tally["refusals"] += 1
            self.was_refused, party.request = True, None
        elif party.request.done:
            assert party.request.value == party.round
            party.has_come = party.only_watches = party.is_arriving
            party.round += not party.is_arriving
            self.tally["passes after a refusal"] += bool(self.tally["refusals"])
            party.request = None

    def submit(self, request):
        self.node.engine.submit(request, 0)
        self.node.turn()
        return request

    def give_up(self, party):
        """Its release may have come already."""
        if party.request is not None and party.request.error is None and not party.is_arriving:
            self.node.engine.tracker.give_up(party.request)
            self.node.turn()
            party.request, party.gave_up = None, party.gave_up or not party.only_watches

    def start_afresh(self):
        for party in self.parties:
            self.give_up(party)
        if any(party.is_arriving for party in self.parties):
            self.carry_all()
        deletion = self.submit(self.step.delete())
        self.carry_all()
        assert deletion.value is True
        self.parties, self.was_refused = [Party() for _ in range(PARTIES)], False

    def carry_all(self):
        while self.carry_one():
            pass

    def carry_one(self):
        self.in_transit += [partial(self.apply, *call) for call in self.node.calls]
        self.node.calls.clear()
        if not self.in_transit:
            return False
        self.in_transit.pop(self.draw.randrange(len(self.in_transit)))()
        return True

    def apply(self, request_id, call):
        barrier = self.barrier
        barrier.apply(request_id, call)
        assert barrier.arrived <= sum(party.has_come and party.round == barrier.round for party in self.parties)
        barrier.open_if_full()


def test_each_party_counts_once_in_each_round_and_passes_it_or_is_refused(monkeypatch):
    tally = Counter()
    for seed in range(900):
        print("seed", seed)
        schedule = Schedule(monkeypatch, seed)
        schedule.run()
        tally += schedule.tally
    assert min(tally["refusals"], tally["passes after a refusal"]) > 100
