"""A client holds a result from a new era until it knows that nothing which it saw is lost."""

import pickle
import random

import pytest
from scripted_node import scripted

from muster._engine.eras import Era, EraRange, EraWatch, Question, SeenEras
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

    client.checkpoint(b"1")
    check = frames.operation(frames.target("$turns", "ada"), "check-eras", (0, 4))
    reach(0, NEW, 0)
    node.reply()
    assert node.calls[-1][1].endswith(check)

    node.send(frames.frame(frames.ERA_END, OLD.encode() + NEW.encode() + varint(10)))
    assert b"store" in node.calls[-1][1]
