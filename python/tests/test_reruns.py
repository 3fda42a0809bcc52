import asyncio
import contextlib
import gc
import itertools
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from conftest import eventually, fails_with, output_of, python

import muster
from muster import OutcomeUnknownError, Status
from muster._engine.named_takes import StepTake
from muster._wire.frames import Result


def worker(run):
    return muster.Client(namespace=run, name="worker")


def diverges():
    return fails_with(muster.DidNotHappenError, Status.DIVERGED)


@pytest.mark.parametrize("first_reads", [0, 1, 3])
@pytest.mark.parametrize("rerun_reads", [0, 1, 3])
def test_a_rerun_may_skip_or_add_unrecorded_reads_of_what_it_changes(run, client, first_reads, rerun_reads):
    def work(extra_reads, rounds):
        totals = []
        with worker(run) as me:
            for _ in range(rounds):
                for _ in range(extra_reads):
                    me.unrecorded().value("settings").wait()
                me.counter("claims").add()
                for _ in range(extra_reads):
                    me.unrecorded().counter("total").get()
                me.counter("total").set(me.counter("total").get() + 10)
                totals.append(me.counter("total").get())
        return totals

    client.value("settings").set("oak")
    assert work(first_reads, 2) == [10, 20]
    assert work(rerun_reads, 3) == [10, 20, 30]
    assert client.counter("claims").get() == 3


def test_a_rerun_that_adds_a_read_is_refused_and_told_what_to_write(run, client):
    with worker(run) as first:
        assert first.value("data").get() is None
    client.value("data").set(7)
    client.value("ready").set(True)
    with worker(run) as rerun:
        with pytest.raises(muster.DidNotHappenError, match=r"DIVERGED: call 1 .* value ready get, .*unrecorded\(\)"):
            rerun.value("ready").get()
        assert (rerun.unrecorded().value("data").get(), rerun.value("data").get()) == (7, None)


def test_a_rerun_that_skips_the_first_of_two_equal_reads_gets_the_firsts_result(run, client):
    """This is not promised against: such a rerun sends just what a faithful one does."""
    with worker(run) as first:
        assert [first.counter("c").get(), client.counter("c").add(), first.counter("c").get()] == [0, 1, 1]
    with worker(run) as rerun:
        assert rerun.counter("c").get() == 0


def test_a_twin_that_falls_behind_a_checkpoint_resumes_from_it(run):
    with worker(run) as fast, worker(run) as slow:
        assert fast.counter("c").add() == 1
        fast.checkpoint(b"1")
        assert fast.counter("c").add() == 2
        for behind in (slow.counter("c").add, lambda: slow.checkpoint(b"0")):
            with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
                behind()
        assert [slow.resume(), slow.counter("c").add(), slow.counter("c").add()] == [b"1", 2, 3]


def test_a_resend_into_a_dropped_namespace_has_an_unknown_outcome(run, client, proxy):
    with muster.Client(proxy.address, nodes="only-given", namespace=run) as late, ThreadPoolExecutor(1) as pool:
        late.ready()
        proxy.lose_replies = True
        added = pool.submit(late.counter("c").add)
        eventually(lambda: client.counter("c").get() == 1)
        client.namespaces.drop(run)
        proxy.cut()
        with fails_with(OutcomeUnknownError, Status.NO_NAMESPACE):
            added.result()


def add_until_interrupted_in(function, me):
    def interrupt(frame, event, _):
        if event == "call" and frame.f_code.co_name == function:
            raise KeyboardInterrupt

    me.ready()
    sys.setprofile(interrupt)
    with pytest.raises(KeyboardInterrupt):
        me.counter("c").add()


def test_a_call_whose_result_a_signal_hid_can_be_repeated(run):
    with worker(run) as me:
        add_until_interrupted_in("outcome", me)
        assert [me.counter("c").add(), me.counter("c").add()] == [1, 2]


def test_so_can_one_whose_reply_a_signal_cut_short(run, client):
    with worker(run) as me:
        add_until_interrupted_in("replied", me)
        assert me.counter("c").add() == 1
    assert client.counter("c").get() == 1


def test_a_wait_that_reached_its_limit_does_so_in_every_run(run, client):
    def work(limit):
        with worker(run) as me:
            opened = me.latch("gate").wait(limit=limit)
            me.counter("finished").add()
            return opened, me.counter("total").get()

    client.latch("gate").init(1)
    assert work(0.01) == (False, 0)
    client.counter("total").add(5)
    client.latch("gate").count_down()
    assert work(60) == (False, 0)
    with fails_with(muster.DidNotHappenError, Status.WAIT_LIMIT):
        work(None)
    assert client.counter("finished").get() == 1


def test_a_run_that_finishes_a_set_of_tasks_does_not_get_the_reads_of_one_that_left_it(run):
    def work(leaves):
        with worker(run) as me:
            for task in me.tasks("level", 3):
                with task:
                    task.counter("total").add()
                    if leaves:
                        task.leave()
            me.counter("finished").add()
            return me.counter("total").get()

    assert work(True) == 1
    with diverges():
        work(False)


def test_a_chain_can_be_repeated_wherever_a_signal_lands(run, client, request):
    gc.disable()  # The finalizer of an earlier client would swallow the exception.
    request.addfinalizer(gc.enable)

    def add_twice(me, counter, calls_before_signal):
        countdown = itertools.count(calls_before_signal, -1)

        def interrupt(_frame, event, _):
            if event == "call" and me_has_result() and next(countdown) == 0:
                raise KeyboardInterrupt

        def me_has_result():
            return links._whole is not None and links._whole.done

        with me.chain() as chain:
            links = chain._runner
            chain.counter(counter).add()
            last = chain.counter(counter).add()
            sys.setprofile(interrupt)
        sys.setprofile(None)
        return last.result()

    for place in itertools.count():
        with muster.Client(namespace=run, name=f"worker-{place}") as me:
            try:
                add_twice(me, f"c{place}", place)
                break
            except KeyboardInterrupt:
                assert add_twice(me, f"c{place}", -1) == 2
        assert client.counter(f"c{place}").get() == 2
    assert place > 3


def test_a_rerun_that_skips_a_read_is_not_answered_from_before_its_own_step(run):
    def work(reads_first):
        with worker(run) as me:
            if reads_first:
                me.counter("c").get()
            me.step("add").counter("c").add(5)
            return me.counter("c").get()

    assert work(True) == 5
    with diverges():
        work(False)


@pytest.mark.parametrize("waits", [False, True])
def test_a_step_that_every_run_makes_at_its_start_moves_no_read(run, client, waits):
    def work():
        with worker(run) as me:
            saved = me.resume()
            me.step("start").value("config").wait() if waits else me.step("start").counter("c").add()
            if saved is None:
                me.checkpoint(b"started")
            seen = me.counter("c").get()
        client.counter("c").add(10)
        return seen

    client.value("config").set(1)
    assert work() == work()


def test_a_chain_that_found_no_room_halfway_goes_on_from_there_after_a_checkpoint(client):
    run = client.namespaces.create(f"quota-{uuid.uuid4().hex}", quota=1 << 20)

    def send_chain(me):
        with me.chain() as chain:
            count = chain.counter("{one}count").add()
            chain.latch("{one}gate").wait()
            chain.queue("{one}items").put(bytes(1000))
        return count.result()

    def has_room():
        with contextlib.suppress(muster.DidNotHappenError):
            return driver.queue("{one}probe").put(bytes(1000))

    with muster.Client(namespace=run) as driver, worker(run) as first, ThreadPoolExecutor(1) as pool:
        driver.latch("{one}gate").init(1)
        refused = pool.submit(send_chain, first)
        eventually(lambda: driver.counter("{one}count").get() == 1)
        driver.value("{one}scratch").set(bytes(2 << 20))
        eventually(lambda: not has_room())
        driver.latch("{one}gate").count_down()
        assert refused.exception().status is Status.NO_ROOM
        first.checkpoint(b"before the chain")
        driver.value("{one}scratch").delete()
        eventually(has_room)
        with worker(run) as rerun:
            assert rerun.resume() == b"before the chain"
            assert send_chain(rerun) == send_chain(first) == 1
        assert [driver.counter("{one}count").get(), driver.queue("{one}items").size()] == [1, 1]


def test_calls_queue_in_the_order_of_their_asking_but_not_behind_a_wait(run, client):
    async def work():
        async with muster.AsyncClient(namespace=run, name="worker") as me:
            counter = me.counter("c")
            assert await asyncio.gather(counter.add(), counter.get(), counter.add(5), counter.get()) == [1, 1, 6, 6]
            for view in (me, me.step("config")):
                waited, read = await asyncio.gather(view.value("config").wait(), counter.get(), return_exceptions=True)
                assert waited == "oak"
                assert "counter c get cannot queue behind value config await" in str(read)
            return await counter.add()

    client.value("config").set("oak")
    assert asyncio.run(work()) == asyncio.run(work()) == 7


@pytest.mark.parametrize("steps_of_loop", range(1, 12, 2))
def test_queued_calls_that_are_cancelled_together_count_once(run, client, steps_of_loop):
    async def work():
        async with muster.AsyncClient(namespace=run, name="worker") as me:
            await me.counter("begun").get()
            calls = [asyncio.ensure_future(me.counter("c").add(10**power)) for power in range(4)]
            for _ in range(steps_of_loop):
                await asyncio.sleep(0)
                time.sleep(0.01)
            cancelled = [call.cancel() for call in calls]
            return [await (me.counter("c").add(10**at) if cancelled[at] else calls[at]) for at in range(4)]

    assert asyncio.run(work()) == [1, 11, 111, 1111]


def test_no_numbered_call_passes_a_step_that_was_given_up(run, client):
    with worker(run) as me:
        with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
            me.with_deadline(0.05).step("hint").value("hint").wait()
        with pytest.raises(RuntimeError, match="cannot follow step 'hint'"):
            me.counter("c").get()
        client.value("hint").set(1)
        assert (me.step("hint").value("hint").wait(), me.counter("c").get()) == (1, 0)


@pytest.mark.parametrize("is_early", [False, True])
def test_a_rerun_whose_other_job_makes_its_step_on_the_other_side_of_a_read_is_refused(run, is_early):
    def work(is_early):
        with worker(run) as me, ThreadPoolExecutor(1) as pool:
            jobs = [me.step("other").counter("c").add, me.counter("c").get][:: 1 if is_early else -1]
            return [pool.submit(job).result() for job in jobs]

    assert work(is_early) == work(is_early)
    with diverges():
        work(not is_early)


def test_a_chain_is_not_answered_from_before_its_callers_step(run):
    with worker(run) as first:
        first.counter("c").get()
    with worker(run) as rerun:
        rerun.step("add").counter("c").add(5)
        with diverges(), rerun.chain() as chain:
            chain.counter("c").get()


def program_of(client):
    return client._session.driver().engine.tracker.program


@pytest.fixture
def original_and_clone(run, proxy):
    """Both have the first turn and the same clocks. The original keeps its connection, and the clone's is dead."""
    with (
        worker(run) as original,
        muster.Client(proxy.address, nodes="only-given", namespace=run, name="worker") as clone,
    ):
        assert original.counter("c").add() == clone.counter("c").add() == 1
        program_of(clone).turn = 1
        proxy.cut()
        yield original, clone


@pytest.mark.parametrize("way", range(4))  # So that some are in other groups.
@pytest.mark.parametrize("clone_is_first", [False, True])
def test_of_a_clone_and_its_original_only_the_first_chooses_the_way(original_and_clone, clone_is_first, way):
    first, second = original_and_clone[::-1] if clone_is_first else original_and_clone
    assert first.counter("one way").add() == 1
    with diverges():
        second.counter(f"another way {way}").add()
    assert second.counter("one way").add() == 1


def test_a_worker_that_moves_while_its_connection_works_keeps_its_turn(run):
    with worker(run) as mover:
        mover.counter("c").add()
        home = mover._session.driver().engine.home
        first = home.current
        home.renew(first, time.monotonic() + 1)
        eventually(lambda: mover.counter("c").add() and home.current is not first)
        mover.counter("c").add()
        assert program_of(mover).turn == 1


def test_an_interrupt_does_not_give_up_again_a_step_that_has_been_repeated(run, client, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    def interrupt_ask(take):
        next(ask(take))
        interrupt()

    def slow_release(take):
        while is_slow and take.is_abandoned:
            yield
        yield from release(take)

    ask, release, is_slow = StepTake.ask, StepTake.release, True
    monkeypatch.setattr(StepTake, "release", slow_release)
    with worker(run) as me:
        with mock.patch.object(StepTake, "ask", interrupt_ask), pytest.raises(KeyboardInterrupt):
            me.step("job").queue("jobs").take()
        assert me.step("job").queue("jobs").take(limit=0) is None
        with mock.patch.object(me._session.driver().engine, "submit", interrupt), pytest.raises(KeyboardInterrupt):
            me.unrecorded().counter("c").get()
        is_slow = False
        assert me.counter("c").add() == 1


def test_a_checkpoint_that_was_repeated_does_not_supersede_a_reruns_equal_one(run):
    with worker(run) as first:
        engine = first._session.driver().engine
        engine._answered = lambda call, _, now: type(engine)._answered(engine, call, Result(Status.FULL, ""), now)
        for _ in range(3):
            with pytest.raises(OutcomeUnknownError):
                first.checkpoint(b"state")
    with worker(run) as rerun, worker(run) as witness:
        assert witness.resume() == b"state"
        rerun.checkpoint(b"state")


def test_a_rerun_gets_the_refusal_of_a_take_with_surplus_arguments(run):
    for _ in range(2):
        with worker(run) as each:
            try:
                each.object("queue", "jobs").call("take", 1, 2)
            except muster.DidNotHappenError as error:
                if error.status is not Status.BAD_ARGUMENT:
                    raise
            assert each.counter("after").add() == 1


def test_a_rerun_passes_a_set_that_its_first_run_deleted(run):
    for _ in range(2):
        with worker(run) as each:
            each.tasks("level", count=2).run(lambda task: None)
            each.tasks("level", count=2).delete()


def test_a_deleted_set_counts_as_done_only_for_a_named_worker_and_only_if_its_tasks_were(run, client):
    done, unfinished = client.tasks("done", count=2), client.tasks("unfinished", count=2)
    done.run(lambda task: task.counter("bodies").add(1))
    unfinished.run(lambda task: task.leave())
    for tasks in (done, done, unfinished):
        tasks.delete()
    with worker(run) as named:
        named.tasks("done", count=2).run(lambda task: task.counter("bodies").add(1))
        others = [
            named.tasks("unfinished", count=2),
            named.tasks("done", count=3),
            named.tasks("done", count=2, job="new"),
        ]
        for tasks in (done, *others):
            with fails_with(muster.DidNotHappenError, Status.DELETED):
                tasks.run(lambda task: task.counter("bodies").add(1))
    assert client.counter("bodies").get() == 2


def test_listing_all_keys_is_the_call_without_arguments_that_other_clients_make(run, client):
    with worker(run) as first:
        assert first.object("map", "trees").call("keys") == []
    client.map("trees").set("oak", 1)
    with worker(run) as rerun:
        assert rerun.map("trees").keys() == []


def test_a_rerun_under_another_hash_seed_sends_its_sets_as_the_first_run_did(run, client, monkeypatch):
    program = f"""if True:
        import muster
        keys = {{"trees", "seed", "depth", "rate", "leaves", "features"}}
        with muster.Client(namespace={run!r}, name="ada") as ada:
            ada.map("settings").get_all(keys)
            ada.queue("jobs").put_all(frozenset([*keys, 10, 2]))
            print(ada.queue("jobs").put_all(dict.fromkeys("ba").keys()))
    """
    for seed in "123":
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        assert output_of(python("-c", program)).strip() == "10"
    in_order = [2, 10, "depth", "features", "leaves", "rate", "seed", "trees", "b", "a"]
    assert client.queue("jobs").poll_many(99) == in_order
