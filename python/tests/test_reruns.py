import asyncio
import contextlib
import gc
import itertools
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import eventually, fails_with

import muster
from muster import OutcomeUnknownError, Status


def worker(run):
    return muster.Client(namespace=run, name="worker")


@pytest.mark.parametrize("first_reads", [0, 1, 3])
@pytest.mark.parametrize("rerun_reads", [0, 1, 3])
def test_a_rerun_may_skip_or_add_reads_of_what_it_changes(run, client, first_reads, rerun_reads):
    def work(extra_reads, rounds):
        totals = []
        with worker(run) as me:
            for _ in range(rounds):
                for _ in range(extra_reads):
                    me.value("settings").wait()
                me.counter("claims").add()
                for _ in range(extra_reads):
                    me.counter("total").get()
                me.counter("total").set(me.counter("total").get() + 10)
                totals.append(me.counter("total").get())
        return totals

    client.value("settings").set("oak")
    assert work(first_reads, 2) == [10, 20]
    assert work(rerun_reads, 3) == [10, 20, 30]
    assert client.counter("claims").get() == 3


def test_a_rerun_waits_for_the_permit_that_it_is_told_it_holds(run, client):
    lock = client.semaphore("lock")
    lock.init(1)
    with worker(run) as first:
        lease = first.semaphore("lock").acquire(ttl=30)
        assert first.semaphore("lock").release(lease)
    others = lock.acquire()
    with worker(run) as rerun:
        with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
            rerun.with_deadline(0.2).semaphore("lock").acquire(ttl=30)
        lock.release(others)
        assert rerun.semaphore("lock").acquire(ttl=30) == lease
        assert lock.available() == 0
        assert rerun.semaphore("lock").release(lease)
    assert lock.available() == 1


def test_a_resumed_acquire_does_not_return_a_lapsed_lease(run, client):
    with muster.Client(namespace=run) as other:
        with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
            client.with_deadline(0.1).semaphore("lock").acquire(ttl=0.3)
        other.semaphore("lock").init(1)
        others = other.semaphore("lock").acquire()
        with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
            client.with_deadline(0.2).semaphore("lock").acquire(ttl=0.3)
        other.semaphore("lock").release(others)
    assert client.semaphore("lock").acquire(ttl=0.3) > others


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


def test_a_call_that_is_repeated_after_a_signal_closed_its_client_is_not_denied(run, client):
    with worker(run) as me:
        add_until_interrupted_in("replied", me)
        with pytest.raises(OutcomeUnknownError):
            me.counter("c").add()
    assert client.counter("c").get() == 1


def test_a_lease_of_a_deleted_semaphore_is_not_taken_for_one_of_its_successor(run, client):
    lock = client.semaphore("lock")
    lock.init(1)
    with worker(run) as first:
        lease = first.semaphore("lock").acquire()
    lock.delete()
    lock.init(1)
    others = lock.acquire()
    assert not lock.release(lease)
    with worker(run) as rerun:
        with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
            rerun.with_deadline(0.2).semaphore("lock").acquire()
        assert lock.release(others)
        assert rerun.semaphore("lock").acquire() == lease
    assert lock.available() == 0


def test_a_release_by_a_deleted_barrier_is_not_taken_for_one_by_its_successor(run, client):
    with fails_with(OutcomeUnknownError, Status.NO_ANSWER):
        client.with_deadline(0.1).barrier("step", 2).wait()
    with muster.Client(namespace=run) as other:
        other.barrier("step", 2).wait()
        client.counter("c").add()  # By now the client has the release.
        other.barrier("step", 2).delete()
        assert other.barrier("step", 1).wait() == 0
    with fails_with(OutcomeUnknownError, Status.DELETED):
        client.barrier("step", 2).wait()


def test_a_wait_with_no_limit_goes_on_where_an_earlier_runs_limit_passed(run, client):
    def work(limit):
        with worker(run) as me:
            opened = me.latch("gate").wait(limit=limit)
            me.counter("finished").add()
            return opened, me.counter("total").get()

    client.latch("gate").init(1)
    assert work(0.01) == (False, 0)
    client.counter("total").add(5)
    client.latch("gate").count_down()
    assert work(None) == (True, 5)
    client.counter("total").add(5)
    assert [work(0.01), work(None)] == [(False, 0), (True, 5)]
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

    assert [work(True), work(False)] == [1, 3]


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
                with contextlib.suppress(OutcomeUnknownError):  # The signal may have closed the client.
                    assert add_twice(me, f"c{place}", -1) == 2
        assert client.counter(f"c{place}").get() == 2
    assert place > 3


@pytest.mark.parametrize("adds_first", [True, False])
def test_a_twin_that_has_been_superseded_can_release_its_lease(run, client, adds_first):
    client.semaphore("lock").init(1)
    with worker(run) as fast, worker(run) as slow:
        fast.semaphore("lock").release(fast.semaphore("lock").acquire())
        lease = slow.semaphore("lock").acquire()
        fast.checkpoint(b"1")
        fast.counter("c").add()
        assert fast.semaphore("lock").available() == 0
        if adds_first:
            with fails_with(OutcomeUnknownError, Status.SUPERSEDED):
                slow.counter("c").add()
        assert slow.semaphore("lock").release(lease)
    assert client.semaphore("lock").available() == 1


def test_a_rerun_that_skips_a_read_is_not_answered_from_before_its_own_step(run):
    def work(reads_first):
        with worker(run) as me:
            if reads_first:
                me.counter("c").get()
            me.step("add").counter("c").add(5)
            return me.counter("c").get()

    assert [work(True), work(False)] == [5, 5]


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


def test_a_rerun_is_not_told_that_an_acquire_which_succeeded_came_to_nothing(run, client):
    client.semaphore("lock").init(1)
    with worker(run) as first:
        first.semaphore("lock").release(first.semaphore("lock").try_acquire())
    client.semaphore("lock").acquire()
    with worker(run) as rerun, fails_with(OutcomeUnknownError, Status.WAIT_LIMIT):
        rerun.semaphore("lock").try_acquire()


def test_a_rerun_does_not_take_back_a_permit_that_another_client_released(run, client):
    client.semaphore("slots").init(1)
    with worker(run) as first:
        lease = first.semaphore("slots").acquire()
    client.semaphore("slots").release(lease)
    with worker(run) as rerun:
        assert rerun.semaphore("slots").acquire() == lease
    assert client.semaphore("slots").available() == 1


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


@pytest.mark.xfail(
    strict=True, raises=muster.OutcomeUnknownError, reason="a semaphore does not hear of a rerun that waits at another"
)
def test_reruns_get_past_each_others_later_leases_in_two_semaphores(run, client):
    def work(locks):
        with muster.Client(namespace=run, name=locks) as worker:
            first, second = map(worker.semaphore, locks)
            first.release(first.try_acquire(limit=1))
            worker.barrier("swap", 2).wait()
            return second.acquire()

    for lock in "ab":
        client.semaphore(lock).init(1)
    with ThreadPoolExecutor(2) as pool:
        leases = list(pool.map(work, ["ab", "ba"]))
        assert list(pool.map(work, ["ab", "ba"])) == leases


def test_an_arrival_keeps_its_place_whether_or_not_another_call_is_under_way(run, client):
    async def work(config_is_set):
        async with muster.AsyncClient(namespace=run, name="worker") as me:
            config = asyncio.ensure_future(me.value("config").wait())
            await (config if config_is_set else asyncio.sleep(0))
            await asyncio.gather(me.barrier("ready", 1).wait(), me.counter("started").add())
            seen = await me.counter("done").get()
            await me.counter("done").add()
            client.value("config").set(1)
            await config
            return seen

    assert [asyncio.run(work(False)), asyncio.run(work(True))] == [0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rerun begins like one that repeats both reads")
def test_a_rerun_that_skips_a_read_during_its_step_reads_from_after_that_step(run, client):
    async def work(looks_meanwhile):
        async with muster.AsyncClient(namespace=run, name="worker") as me:
            config = asyncio.ensure_future(me.step("config").value("config").wait())
            await asyncio.sleep(0)
            if looks_meanwhile:
                await me.value("config").get()
            client.value("config").set(1)
            await config
            return await me.value("config").get()

    assert [asyncio.run(work(True)), asyncio.run(work(False))] == [1, 1]


def test_a_rerun_keeps_its_reads_although_a_step_missed_its_deadline_in_the_first_run_only(run, client):
    def work(deadline):
        with worker(run) as me:
            me.counter("begun").add()
            with contextlib.suppress(OutcomeUnknownError):
                me.with_deadline(deadline).step("hint").value("hint").wait()
            me.counter("loaded").add()
            me.counter("refined" if me.counter("built").get() else "built").add()

    work(0.5)
    client.value("hint").set(1)
    work(30)
    assert [client.counter(name).get() for name in ("built", "refined")] == [1, 0]


def test_a_rerun_keeps_its_reads_although_a_step_from_before_its_checkpoint_was_given_up(run, client):
    async def work():
        async with muster.AsyncClient(namespace=run, name="worker") as me:
            if await me.resume() is None:
                hint = asyncio.ensure_future(me.step("hint").value("hint").wait())
                await asyncio.sleep(0)
                await me.counter("loaded").add()
                await me.checkpoint(b"loaded")
                hint.cancel()
                await asyncio.wait([hint])
            await me.counter("refined" if await me.counter("built").get() else "built").add()

    asyncio.run(work())
    asyncio.run(work())
    assert [client.counter(name).get() for name in ("built", "refined")] == [1, 0]


@pytest.mark.parametrize("early", [(False, True), (True, False)])
@pytest.mark.parametrize("waits", [False, True])
def test_a_rerun_keeps_its_reads_wherever_another_job_makes_its_step(run, client, early, waits):
    def work(is_early):
        with worker(run) as me, ThreadPoolExecutor(1) as pool:
            step = me.step("other").value("ready").wait if waits else me.step("other").counter("c").add
            jobs = [pool.submit(job) for job in [step, me.counter("c").get][:: 1 if is_early else -1]]
            seen = [job.result() for job in jobs][is_early]
        client.counter("c").add(10)
        return seen

    client.value("ready").set(1)
    assert work(early[0]) == work(early[1])


def test_a_rerun_keeps_both_reads_that_another_task_stepped_between(run):
    async def work(is_early):
        async def report():
            await me.step("report").counter("c").add()

        async with muster.AsyncClient(namespace=run, name="worker") as me:
            seen = [] if is_early else [await me.counter("c").get()]
            await asyncio.ensure_future(report())
            while len(seen) < 2:
                seen.append(await me.counter("c").get())
            return seen

    assert [asyncio.run(work(False)), asyncio.run(work(True))] == [[0, 1], [0, 1]]


def test_a_chain_is_not_answered_from_before_its_callers_step(run):
    with worker(run) as first:
        first.counter("c").get()
    with worker(run) as rerun:
        rerun.step("add").counter("c").add(5)
        with rerun.chain() as chain:
            seen = chain.counter("c").get()
    assert seen.result() == 5


def test_a_step_still_counts_as_begun_after_its_run_has_resumed_again(run, client):
    def work(resumes_again):
        with worker(run) as me:
            me.resume()
            me.step("start").value("config").wait()
            if resumes_again:
                me.resume()
            seen = me.counter("c").get()
        client.counter("c").add(10)
        return seen

    client.value("config").set(1)
    assert work(True) == work(False)


@pytest.mark.parametrize("trouble", ["overlaps", "resumes"])
def test_a_slow_step_counts_as_begun_whatever_its_run_does_meanwhile(run, client, trouble):
    async def work(meanwhile):
        async def ask():
            asked = asyncio.ensure_future(me.step("start").value("config").wait())
            await me.counter("other").get()  # By its end the step has been sent.
            return asked

        async with muster.AsyncClient(namespace=run, name="worker") as me:
            await me.resume()
            config = await ask()
            if meanwhile == "overlaps":
                first, config = config, await ask()
                first.cancel()
                await asyncio.wait([first])
            elif meanwhile == "resumes":
                await me.resume()
            client.value("config").set(1)
            await config
            client.counter("c").add(10)
            return await me.counter("c").get()

    assert asyncio.run(work(trouble)) == asyncio.run(work(None))
