"""A named worker's place in its program depends on the program alone, and not on timing or on faults."""

import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually, fails_with
from test_closing import has_waiter
from test_traces import ScriptedClient, answer, request

import muster
from muster import DidNotHappenError, OutcomeUnknownError, Status
from muster._engine.checkpoints import Checkpoint
from muster._engine.context import CallContext
from muster._engine.procedures import Procedure
from muster._wire.frames import Result


def worker(run, name="ada"):
    return muster.Client(namespace=run, name=name)


def status_of(call, *arguments):
    try:
        return call(*arguments)
    except muster.MusterError as error:
        return error.status.name


@pytest.mark.parametrize("way", ["steps", "loops", "takes"])
def test_a_slow_runs_checkpoint_does_not_replace_a_later_one(run, client, way):
    def work(each, trees):
        for tree in trees:
            if way == "steps":
                each.step(f"tree-{tree}").counter("trees").add()
            elif way == "loops":
                each.tasks(f"tree-{tree}", 1).run(lambda task: None)
            else:
                client.queue("jobs").put(tree)
                each.step(f"tree-{tree}").queue("jobs").take()

    with worker(run) as ahead, worker(run) as behind, worker(run) as third:
        work(ahead, range(8))
        ahead.checkpoint(b"8")
        for tree in range(3):
            work(behind, [tree])
            with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
                behind.checkpoint(b"older")
        assert third.resume() == b"8"
        third.checkpoint(b"8 again")
        work(ahead, [8])
        with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
            ahead.checkpoint(b"9")
        assert ahead.resume() == b"8 again"
        ahead.checkpoint(b"9")
        assert behind.resume() == b"9"


def job(me, driver, tag, draw):
    """Yields wherever another job may go on, and returns all that it was told."""
    told, queue = [], f"{tag}/jobs"
    if draw.random() < 0.3:
        for task in me.tasks(f"{tag}/tasks", 1):
            with task:
                yield
    for place in range(draw.randrange(4)):
        told.append(me.step(f"{tag}/add {place}").counter("shared").add())
        for attempt in range(draw.randrange(3)):
            if draw.random() < 0.7:
                driver.queue(queue).put(driver.counter("items").add())
            yield
            told.append(me.step(f"{tag}/poll {place} {attempt}").queue(queue).poll())
            yield
    return told


@pytest.mark.parametrize("seed", range(12))
def test_every_schedule_of_concurrent_jobs_gets_the_original_results(run, client, seed):
    def work(attempt):
        schedule = random.Random(f"{seed} {attempt}")
        with worker(run) as me:
            for stage in range(int(me.resume() or 0), 3):
                tags = [f"{stage}-{number}" for number in range(3)]
                jobs = {tag: job(me, client, tag, random.Random(f"{seed} {tag}")) for tag in tags}
                while jobs:
                    tag = schedule.choice(list(jobs))
                    try:
                        next(jobs[tag])
                    except StopIteration as end:
                        assert results.setdefault(tag, end.value) == end.value  # noqa: PT017
                        del jobs[tag]
                if attempt > 1 and schedule.random() < 0.4:
                    me.checkpoint(b"%d" % (stage + 1))
            assert me.counter("ends").add() == 1

    results = {}
    for attempt in range(4):
        work(attempt)


def test_a_step_beside_a_loop_may_come_before_it_in_one_run_and_during_it_in_another(run):
    with worker(run) as first, ThreadPoolExecutor() as pool:
        in_loop = threading.Event()
        beside = pool.submit(lambda: in_loop.wait(60) and first.step("beside").counter("c").add())
        first.tasks("t", 1).run(lambda task: in_loop.set() or beside.result())
        assert first.counter("ends").add() == 1
    with worker(run) as rerun:
        assert rerun.step("beside").counter("c").add() == 1
        rerun.tasks("t", 1).run(lambda task: None)
        assert rerun.counter("ends").add() == 1


def call_after_step_and_loop(run, how):
    with worker(run) as me:
        if how == "resumes":
            assert me.resume() == b""
        else:
            if how.startswith("before"):
                me.step("beside").counter("c").add()
            me.tasks("t", 1).run(lambda task: how.startswith("during") and me.step("beside").counter("c").add())
        if "+saves" in how:
            me.checkpoint(b"")
        return None if "+dies" in how else me.counter("ends").add()


def test_a_checkpoint_may_follow_such_a_step_in_the_later_run(run):
    assert [call_after_step_and_loop(run, how) for how in ("during", "before+saves", "resumes")] == [1, 1, 1]


def test_a_checkpoint_keeps_a_step_that_fell_inside_a_loop(run):
    assert [call_after_step_and_loop(run, how) for how in ("during+saves+dies", "before", "resumes")] == [None, 1, 1]


@pytest.mark.parametrize(("first", "second"), [("never", "before"), ("before", "never")])
def test_no_run_may_add_or_skip_a_step_outside_a_loop(run, first, second):
    call_after_step_and_loop(run, first)
    with pytest.raises(DidNotHappenError, match="not the call that an earlier run made"):
        call_after_step_and_loop(run, second)
    assert [call_after_step_and_loop(run, how) for how in (first + "+saves", "resumes")] == [1, 1]


def pass_step_and_loop(first, second, is_inside_in_first):
    inside, outside = (first, second) if is_inside_in_first else (second, first)
    inside.tasks("t", 1).run(lambda task: inside.step("beside").counter("c").add())
    outside.step("beside").counter("c").add()
    outside.tasks("t", 1).run(lambda task: None)


@pytest.mark.parametrize("is_inside", [False, True])
def test_a_late_twin_cannot_replace_a_later_checkpoint_wherever_its_step_fell(run, is_inside):
    with worker(run) as ahead, worker(run) as late:
        pass_step_and_loop(ahead, late, is_inside)
        for state in b"1", b"2":
            ahead.checkpoint(state)
        assert status_of(late.checkpoint, b"1") == "SUPERSEDED"
        assert late.resume() == b"2"


@pytest.mark.parametrize("is_inside", [False, True])
def test_a_late_twin_may_save_the_checkpoint_from_which_a_rerun_went_on(run, is_inside):
    with worker(run) as ahead, worker(run) as late:
        pass_step_and_loop(ahead, late, is_inside)
        ahead.checkpoint(b"")
        assert call_after_step_and_loop(run, "resumes") == 1
        late.checkpoint(b"")
        assert late.counter("ends").add() == 1
    assert call_after_step_and_loop(run, "resumes") == 1


def test_a_step_may_come_while_a_take_waits_in_one_run_and_after_it_in_another(run, client):
    with ThreadPoolExecutor() as pool, worker(run) as first:
        waiting = pool.submit(first.queue("jobs").take)
        eventually(lambda: has_waiter(client, "jobs"))
        first.step("beside").counter("c").add()
        client.queue("jobs").put("a")
        assert (waiting.result(), first.counter("ends").add()) == ("a", 1)
    with worker(run) as rerun:
        assert rerun.queue("jobs").take() == "a"
        assert (rerun.step("beside").counter("c").add(), rerun.counter("ends").add()) == (1, 1)


def test_a_late_twin_cannot_replace_a_checkpoint_that_came_before_another_threads_step(run):
    with worker(run) as ahead, worker(run) as late:
        for state in b"1", b"2":
            ahead.checkpoint(state)
        late.step("beside").counter("c").add()
        assert status_of(late.checkpoint, b"1") == "SUPERSEDED"
        assert late.resume() == b"2"


def test_a_slow_run_that_makes_no_calls_cannot_replace_anothers_checkpoint(run):
    with worker(run) as ahead, worker(run) as slow:
        ahead.checkpoint(b"80")
        assert [status_of(slow.checkpoint, state) for state in (b"10", b"20", b"30")] == ["SUPERSEDED"] * 3
        assert slow.resume() == b"80"


def test_a_checkpoint_replaces_its_runs_own_whose_answer_was_lost(run, monkeypatch):
    def lose_answer(self, call):
        if (yield from Procedure.make(self, call)).value is True:
            call.result = Result(Status.NO_ANSWER, "lost")
        return call.result

    with worker(run) as me:
        with monkeypatch.context() as patch:
            patch.setattr(Checkpoint, "make", lose_answer)
            assert [status_of(me.checkpoint, state) for state in (b"1", b"2")] == ["NO_ANSWER"] * 2
        me.checkpoint(b"3")
        assert me.resume() == b"3"


@pytest.mark.xfail(strict=True, raises=DidNotHappenError, reason="only so many keys of steps inside loops are kept")
def test_a_step_may_fall_inside_a_loop_that_has_had_very_many(run, monkeypatch):
    monkeypatch.setattr("muster._engine.keys._MOST_IN_LOOPS", 1)
    with worker(run) as first:
        first.tasks("t", 1).run(lambda task: [first.step(key).counter("c").add() for key in ("own", "beside")])
        first.counter("ends").add()
    assert call_after_step_and_loop(run, "before") == 1


def test_a_run_that_repeats_the_step_of_a_twins_task_is_still_ahead(run):
    with worker(run) as late, worker(run) as ahead:
        for me in late, ahead:
            me.tasks("t", 1).run(lambda task, me=me: me.step("task").counter("c").add())
        for state in b"1", b"2":
            late.checkpoint(state)
            ahead.checkpoint(state)
        ahead.step("task").counter("c").add()
        ahead.checkpoint(b"3")
        assert late.resume() == b"3"


def test_a_keyed_take_in_a_task_is_not_expected_of_a_rerun(run, client):
    client.queue("jobs").put("a")
    for _ in range(2):
        with worker(run) as me:
            me.tasks("t", 1).run(lambda task, me=me: me.step("job").queue("jobs").take())
            assert me.counter("ends").add() == 1


class Script:
    def __init__(self):
        self.client = ScriptedClient("c1@a:1", name="ada", nodes="only-given")
        self.node = self.client._session.driver()

    def sent(self):
        self.node.turn()
        return self.node.calls.popleft()

    def reply(self, *result):
        call = self.sent()
        answer(call, self.node.now, *result)
        self.node.turn()
        return call


@pytest.fixture
def script(monkeypatch):
    monkeypatch.setattr("muster._session.Session.driver", lambda session: session._driver)
    return Script()


def test_each_of_a_chains_waits_has_the_whole_limit_and_no_more(script):
    waits = "40000 value a await ; value b await ; value c await"
    chain = request(script.client, "chain", waits.split())
    script.reply("OK", "1")
    first, _, _ = (script.sent() for _ in range(3))
    script.node.now = 39
    answer(first, script.node.now, "OK", "1")
    for script.node.now in 44, 78:
        script.node.engine.home.failed(script.node.connections[-1], "connection reset", script.node.now)
        assert [script.sent().limit for _ in range(2)] == [f"{(79 - script.node.now) * 1000}", "40000"]
    assert not chain.done


def test_a_steps_lost_confirm_leaves_a_numbered_call_in_doubt(script):
    script.client.counter("progress").add()
    script.reply("OK", "1")
    script.reply("NO_ROOM")
    script.client.step("job").queue("jobs").take()
    script.reply("LEASE_LOST")
    script.reply("OK", "7,job")
    script.reply("LEASE_LOST")
    assert script.reply("LEASE_LOST").words == "ada/job queue jobs confirm-take OLDEST0"
    script.reply("OK", "8,job")
    assert script.reply("OK", "8,job").words == "ada/job queue jobs confirm-take 8"
    script.client.counter("trees").add()
    assert script.sent().words == "ada[1 1 0 ca09] counter trees add 1"


def test_a_checkpoint_whose_call_has_expired_is_sent_again_with_its_serial(script):
    saved = script.client.checkpoint(b"state")
    first, second = script.reply("EXPIRED").words.split(), script.reply("OK", "true").words.split()
    assert (first[0] != second[0], first[1:], saved.done, saved.error) == (True, second[1:], True, None)


@pytest.mark.parametrize("refusal", ["close", "DENIED"])
@pytest.mark.parametrize("kind", ["checkpoint", "step", "chosen number"])
def test_the_repeat_of_a_call_in_doubt_is_never_said_not_to_have_happened(script, kind, refusal):
    def make():
        if kind == "checkpoint":
            return script.client.checkpoint(b"state")
        return (script.client.step("one") if kind == "step" else script.client.with_sequence(1)).counter("c").add()

    first = make()
    script.sent()
    script.node.engine.tracker.give_up(first)
    if refusal == "close":
        script.node.engine.begin_closing(script.node.now)
    repeat = make()
    if refusal != "close":
        script.reply(refusal)
    assert isinstance(repeat.error, OutcomeUnknownError)


def fill_quota(filler, named):
    """Returns the names of the values that fill it."""
    names, keys = [], (f"s{at}" for at in itertools.count())

    def is_refused():
        names.append(f"v{len(names)}")
        return status_of(filler.value(names[-1]).set, random.randbytes(100_000)) == "FULL"

    eventually(
        lambda: all(is_refused() for _ in range(50)) and status_of(named.step(next(keys)).counter("c").get) == "NO_ROOM"
    )
    return names


def with_room(*call):
    outcomes = []
    eventually(lambda: outcomes.append(status_of(*call)) or outcomes[-1] != "NO_ROOM")
    return outcomes[-1]


def test_a_run_that_resumes_over_a_quota_makes_no_call_that_a_late_twin_cannot_repeat(client, monkeypatch):
    def compare_and_make_room(context, request):
        result = yield from compare(context, request)
        while names:
            other.value(names.pop()).delete()
        for counter in ["ends", *"abcdefgh"]:
            with_room(probe.step(counter).counter(counter).get)
        return result

    token = muster.Client().namespaces.create("twin-over-quota", quota=1 << 20).token
    compare = CallContext.compare
    with worker(token) as ahead, worker(token) as late, worker(token, "bob") as probe:
        assert [me.counter("begun").add() for me in (ahead, late)] == [1, 1]
        pass_step_and_loop(ahead, late, True)
        ahead.checkpoint(b"")
        with muster.Client(namespace=token) as other, monkeypatch.context() as patch:
            names = fill_quota(other, probe)
            patch.setattr(CallContext, "compare", compare_and_make_room)
            assert status_of(call_after_step_and_loop, token, "resumes") in (1, "NO_ROOM")
        for _ in range(2):
            with_room(late.checkpoint, b"")
        told = with_room(late.counter("ends").add)
    assert (told, with_room(call_after_step_and_loop, token, "resumes")) == (1, 1)


def test_a_run_that_resumes_with_keys_gets_its_results_over_a_quota(client):
    token = muster.Client().namespaces.create("resumed-over-quota", quota=1 << 20).token
    with worker(token) as first, muster.Client(namespace=token) as other:
        first.step("before").counter("c").add()
        first.checkpoint(b"")
        first.counter("ends").add()
        fill_quota(other, first)
    assert call_after_step_and_loop(token, "resumes") == 1
