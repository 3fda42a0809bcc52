"""A client holds a result from a new era until it knows that nothing which it saw is lost."""

import pickle
import random

import pytest
from scripted_node import scripted

from muster import Client, OutcomeUnknownError, Status
from muster._engine.checkpoints import Checkpoint
from muster._engine.eras import Era, EraRange, EraWatch, Question, SeenEras
from muster._engine.procedures import Procedure
from muster._wire import frames
from muster._wire.primitives import Reader, varint

OLD, NEW, OTHER = Era(0, 2, b"aaaa"), Era(0, 3, b"bbbb"), Era(4, 2, b"cccc")
UNSEEN = Era(0, 2, b"dddd")


def test_results_wait_in_order_for_one_question_while_other_groups_pass():
    questions, delivered = [], []
    watch = EraWatch(SeenEras(), questions.append)

    def receive(request_id, era, index):
        source = varint(era.group) + varint(era.group + 4) + era.encode() + UNSEEN.encode() + varint(99)
        watch.on_reached(Reader(varint(1) + source + varint(index)))
        if watch.must_hold(request_id):
            watch.hold(request_id, lambda _: delivered.append(index))
        else:
            delivered.append(index)

    receive(1, OLD, 10)
    receive(2, NEW, 12)
    receive(2, OTHER, 70)  # The same chain's next result.
    receive(3, NEW, 13)
    receive(4, OTHER, 71)
    assert delivered == [10, 71]

    watch.on_end(Reader(OLD.encode() + NEW.encode() + varint(10)), 0)
    assert delivered == [10, 71, 12, 70, 13]
    assert questions == [Question(0, (OLD, NEW), 10)]


@pytest.mark.parametrize(("previous", "end", "asks"), [(OLD, 10, False), (OLD, 9, True), (UNSEEN, 10, True)])
@pytest.mark.parametrize("order", [1, -1])
def test_an_era_that_follows_all_that_was_seen_needs_no_question(previous, end, asks, order):
    seen = SeenEras()
    first, second = [(EraRange(0, 4, OLD), 10), (EraRange(0, 4, NEW, previous, end), 12)][::order]
    assert seen.note(*first) is None
    assert seen.note(*second) == (Question(0, (OLD, NEW), 10) if asks else None)


def test_a_label_that_stands_for_nothing_ends_the_connection(monkeypatch):
    client, node = scripted(monkeypatch)
    client.counter("trees").get()
    node.send(frames.frame(frames.REACHED, varint(8) + varint(1)))
    assert not node.connections[0].open


def answers_of_a_sound_history(dice):
    """Eight slots go through entries, failovers and splits. Returns answers, and each slot's era ends in order."""
    groups = [(EraRange(0, 8, OLD), 2)]
    answers, ends = [], [{} for _ in range(8)]
    for _ in range(40):
        (start, end, era, *_), index = groups.pop(dice.randrange(len(groups)))
        if dice.random() < 0.3:
            era = Era(start, era.term + 1, dice.randbytes(4))
        answers.append((EraRange(start, end, era), index))
        for slot in range(start, end):
            ends[slot][era] = index
        if end - start > 1 and dice.random() < 0.2:
            middle = (start + end) // 2
            groups.append((EraRange(middle, end, Era(middle, 2, dice.randbytes(4))), 2))
            end = middle
        groups.append((EraRange(start, end, era), index + 1))
    return answers, ends


@pytest.mark.parametrize("seed", range(50))
def test_answers_in_any_order_raise_no_alarm_and_leave_each_slots_latest(seed):
    dice = random.Random(seed)
    answers, ends = answers_of_a_sound_history(dice)
    dice.shuffle(answers)
    seen = SeenEras()
    for answer in answers:
        seen = pickle.loads(pickle.dumps(seen.copy())) if dice.random() < 0.1 else seen
        while question := seen.note(*answer):
            end = ends[question.slot][question.eras[0]]
            assert question.seen_index <= end
            seen.learn(question.eras, end)

    last = Era(99, 2, b"zzzz")
    for slot in range(8):
        era, index = ends[slot].popitem()
        assert seen.note(EraRange(slot, slot + 1, last), 2) == Question(slot, (era, last), index)


def test_a_checkpoint_is_sent_only_once_the_groups_that_its_run_used_have_been_judged(monkeypatch):
    def reach(start, era, index):
        source = varint(start) + varint(start + 4) + era.encode() + UNSEEN.encode() + varint(99)
        node.send(frames.frame(frames.REACHED, varint(1) + source + varint(index)))

    client, node = scripted(monkeypatch, name="ada")
    client.step("first").counter("trees").add()
    reach(0, OLD, 10)
    node.reply(1)
    reach(4, OTHER, 0)

    client.checkpoint(bytes(64 << 10))  # Too long to be sent with a guard.
    check = frames.operation(frames.target("$turns", "ada"), "check-eras", (0, 4))
    reach(0, NEW, 0)
    node.reply()
    assert node.calls[-1][1].endswith(check)

    node.send(frames.frame(frames.ERA_END, OLD.encode() + NEW.encode() + varint(10)))
    assert b"store" in node.calls[-1][1]


def test_a_checkpoint_expects_the_latest_ranges_in_the_slots_that_results_came_from():
    """The Java client's test has the same digest."""
    first, seen = Era(0, 7, bytes([11, 0, 0, 0])), SeenEras()
    seen.note(EraRange(0, 100, first), 9)
    seen.note(EraRange(50, 100, Era(50, 2, bytes([33, 0, 0, 0])), first, 9), 0)
    seen.note(EraRange(0, 50, first), 0)
    seen.note(EraRange(100, 200, Era(100, 1, b"eeee")), 0)
    seen.note(EraRange(1 << 20, (1 << 20) + 1, Era(1 << 20, 1, b"ffff")), 3)

    assert seen.digest_of_used() == -7482998141875362357


class TestGuardedCheckpoint:
    """The run has had a result from the era OLD."""

    @pytest.fixture(autouse=True)
    def begin(self, monkeypatch):
        self.client, self.node = scripted(monkeypatch, name="ada")
        self.client.step("first").counter("trees").add()
        self.reach(OLD, 10)
        self.node.reply(1)
        self.node.calls.clear()

    def reach(self, era, index):
        source = varint(0) + varint(4) + era.encode() + UNSEEN.encode() + varint(99)
        self.node.send(frames.frame(frames.REACHED, varint(1) + source + varint(index)))

    def sent(self):
        methods = "expect-eras", "check-eras", "store"
        return [[method for method in methods if method.encode() in call] for _, call in self.node.calls]

    def reconnect(self):
        self.node.engine.home.failed(self.node.engine.home.current, "connection reset", self.node.now)
        self.node.pass_time(0.1)

    def test_it_takes_one_trip(self):
        saved = self.client.checkpoint(b"1")
        self.node.reply()
        assert not saved.done
        self.node.reply(True)

        assert (saved.done, saved.error) == (True, None)
        assert self.sent() == [["expect-eras", "store"]]

    def test_after_a_change_of_era_the_store_waits_for_the_clients_judgement(self):
        self.client.checkpoint(b"1")
        self.reach(NEW, 0)
        self.node.reply(status=Status.ABORTED)
        assert self.sent() == [["expect-eras", "store"]]

        self.node.send(frames.frame(frames.ERA_END, OLD.encode() + NEW.encode() + varint(10)))
        assert self.sent()[1:] == [["store"]]

    def test_any_other_refusal_is_no_check(self):
        self.client.checkpoint(b"1")
        self.node.reply(status=Status.NO_SUCH_METHOD)
        assert self.sent()[1:] == [["check-eras"]]

    def test_each_copy_is_guarded_until_the_guard_has_passed(self):
        self.client.checkpoint(b"1")
        self.reconnect()
        self.node.reply()
        self.reconnect()
        assert self.sent() == [["expect-eras", "store"], ["expect-eras", "store"], ["store"]]

    @pytest.mark.parametrize("refusal", [Status.ABORTED, Status.DENIED])
    def test_a_refusal_of_a_later_copy_leaves_the_first_in_doubt(self, refusal):
        saved = self.client.checkpoint(b"1")
        self.reconnect()
        self.node.reply(status=refusal)
        self.node.reply(status=Status.DENIED)
        assert isinstance(saved.error, OutcomeUnknownError)

    def test_a_long_one_is_sent_only_after_its_check(self):
        self.client.checkpoint(bytes(64 << 10))
        assert self.sent() == [["check-eras"]]


def test_a_real_node_passes_the_guard_of_a_checkpoint(run, monkeypatch):
    """Primaries may move meanwhile, so not every guard need pass."""
    made = []
    monkeypatch.setattr(Checkpoint, "make", lambda self, call: made.append(call) or Procedure.make(self, call))
    with Client(namespace=run, name="ada") as worker:
        for state in range(3):
            for counter in range(20):
                worker.counter(str(counter)).add()
            worker.checkpoint(bytes([state]))
    assert len(made) < 2 * 3
