"""Quick calls travel together, and each still behaves as if it had travelled alone."""

import contextlib
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import cloudpickle
import pytest
from conftest import eventually, reports_of

import muster
import muster.worker
from muster._run import shift
from muster._run.line import Line

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture
def name(run, monkeypatch):
    """However busy the machine is, calls count as quick."""
    monkeypatch.setattr(shift, "BATCH_SECONDS", 1000)
    return uuid.uuid4().hex


@pytest.fixture
def patient_workers(monkeypatch):
    monkeypatch.setattr(shift, "LONGEST_BATCH_SECONDS", 600)


@pytest.fixture
def log(tmp_path):
    (tmp_path / "log").touch()
    return tmp_path / "log"


@pytest.fixture
def night(name, log):
    """It knows that `step` is quick, and has no workers."""
    with muster.Run(name, workers=0) as night:
        first = night.executor.submit(step, log, "")
        with workers(night):
            first.result(60)
        yield night
        night.cancel()


def step(log, mark, waits_for="", seconds=0, dies=False, size=0):
    with log.open("a") as file:
        file.write(mark)
    while waits_for not in log.read_text():
        time.sleep(0.002)
    time.sleep(seconds)
    if dies:
        raise KeyboardInterrupt
    return mark * size if size else mark


def other_step(log, mark):
    return step(log, mark)


@contextlib.contextmanager
def workers(night, count=1):
    def work():
        while not ended.is_set():
            with contextlib.suppress(KeyboardInterrupt):
                muster.worker.handler({**night.event, "idle": 0.05})

    ended = threading.Event()
    threads = [threading.Thread(target=work, daemon=True) for _ in range(count)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        ended.set()
    for thread in threads:
        thread.join()


def as_one_batch(night, log, **steps):
    """Each keyword is a step's mark, and gives its other arguments."""
    futures = [night.executor.submit(step, log, mark, **more) for mark, more in steps.items()]
    eventually(lambda: night._board.line.waiting(night._driver) == len(steps))
    return futures


def results(futures):
    return [future.result(60) for future in futures]


@pytest.mark.usefixtures("patient_workers")
def test_quick_calls_share_batches_and_slow_ones_do_not(night, monkeypatch):
    with workers(night, 2):
        assert list(night.executor.map(abs, range(5000))) == list(range(5000))
        assert (quick := len(reports_of(night.client))) < 2500
        monkeypatch.setattr(shift, "BATCH_SECONDS", 0.02)
        assert list(night.executor.map(time.sleep, [0.02] * 60)) == [None] * 60
    assert len(reports_of(night.client)) == quick + 60


def test_a_long_call_that_is_the_last_of_its_batch_holds_up_no_result(night, log, monkeypatch):
    before, long = as_one_batch(night, log, a={}, b={"waits_for": "!"})
    monkeypatch.setattr(shift, "LONGEST_BATCH_SECONDS", 600)
    with workers(night):
        eventually(lambda: "b" in log.read_text())
        monkeypatch.setattr(shift, "LONGEST_BATCH_SECONDS", 0.06)
        assert (before.result(60), long.running()) == ("a", True)
        step(log, "!")
        assert long.result(60) == "b"


def test_a_long_call_holds_up_neither_the_results_before_it_nor_the_calls_behind_it(night, log):
    before, long, behind = as_one_batch(night, log, a={}, b={"waits_for": "!"}, c={})
    with workers(night, 2):
        assert results([before, behind]) == ["a", "c"]
        assert long.running()
        step(log, "!")
        assert long.result(60) == "b"
    assert sorted(log.read_text()) == list("!abc")


def test_calls_that_are_handed_back_keep_their_places(night, log):
    futures = as_one_batch(night, log, a={"seconds": 0.1}, b={}, c={"seconds": 0.1}, d={})
    futures.append(night.executor.submit(other_step, log, "e"))
    futures += [night.executor.submit(step, log, mark) for mark in "fg"]
    with workers(night):
        assert results(futures) == list("abcdefg")
    assert log.read_text() == "abcdefg"


def test_quick_calls_that_meet_through_the_client_never_fill_the_workers_with_waiting(night):
    def meet(number):
        return muster.worker.client().barrier(f"pair-{number // 2}", 2).wait()

    with workers(night, 2):
        assert list(night.executor.map(meet, range(200), timeout=60)) == [0] * 200


@pytest.mark.usefixtures("patient_workers")
def test_nor_do_quick_calls_that_meet_through_files(night, log, monkeypatch):
    """Each of two workers gets a batch whose first call waits for its second. Going singly, the pairs would meet."""

    def meet(number):
        """The first calls wait for nothing, and are quick."""
        step(log, f"({number})", waits_for=f"({number ^ 1})" if number >= 0 else "")

    futures = [night.executor.submit(meet, -1)]
    with workers(night):
        results(futures)
    futures = [night.executor.submit(meet, number) for number in range(2)]
    eventually(lambda: night._board.line.waiting(night._driver) == 2)
    with workers(night):
        eventually(lambda: "(0)" in log.read_text())
        futures += [night.executor.submit(meet, number) for number in range(2, 40)]
        eventually(lambda: night._board.line.waiting(night._driver) == 38)
        with workers(night):
            eventually(lambda: "(2)" in log.read_text())
            monkeypatch.setattr(shift, "LONGEST_BATCH_SECONDS", 0.06)
            assert results(futures) == [None] * 40
    assert sorted(log.read_text().split("(")[2:]) == sorted(f"{number})" for number in range(40))


def test_more_workers_than_the_run_knows_of_all_get_calls(night):
    with workers(night, 20):
        futures = [night.executor.submit(lambda: muster.worker.client().barrier("all", 20).wait()) for _ in range(20)]
        assert results(futures) == [0] * 20


def test_a_call_is_cancelled_without_the_rest_of_its_batch(night, log):
    first, cancelled, last = as_one_batch(night, log, a={}, b={}, c={})
    assert cancelled.cancel()
    with workers(night):
        assert results([first, last]) == ["a", "c"]
    assert log.read_text() == "ac"
    eventually(lambda: not night.executor._dispatch.sent)


def test_a_call_cannot_be_cancelled_while_its_result_is_being_delivered(night, log, monkeypatch):
    def retire(calls):
        real(calls)
        cancelling.append(pool.submit(future.cancel))
        wait(cancelling, timeout=0.2)

    cancelling, real = [], night.executor._dispatch.retire
    monkeypatch.setattr(night.executor._dispatch, "retire", retire)
    future = night.executor.submit(step, log, "a")
    with ThreadPoolExecutor() as pool, workers(night):
        eventually(lambda: cancelling)
        assert (cancelling[0].result(60), future.result(60)) == (False, "a")


@pytest.mark.usefixtures("patient_workers")
def test_a_call_that_has_been_taken_counts_as_begun(night, log):
    futures = as_one_batch(night, log, a={"waits_for": "!"}, b={})
    with workers(night):
        eventually(log.read_text)
        assert (futures[1].running(), futures[1].cancel()) == (True, False)
        step(log, "!")
        assert results(futures) == ["a", "b"]


@pytest.mark.usefixtures("patient_workers")
def test_after_a_death_a_batch_is_tried_singly_and_only_those_attempts_count(night, log):
    before, deadly, behind = as_one_batch(night, log, a={}, b={"dies": True}, c={})
    with workers(night):
        assert results([before, behind]) == ["a", "c"]
        assert "10 workers died" in str(deadly.exception(60))
    assert log.read_text() == "ab" + "a" + "b" * 10 + "c"


def test_a_death_after_a_report_repeats_only_the_call_that_was_under_way(night, log):
    before, deadly, behind = as_one_batch(night, log, a={}, b={"waits_for": "!", "dies": True}, c={})
    with workers(night, 2):
        assert results([before, behind]) == ["a", "c"]
        step(log, "!")
        assert "10 workers died" in str(deadly.exception(60))
    assert [log.read_text().count(mark) for mark in "ac"] == [1, 1]


@pytest.mark.usefixtures("patient_workers")
def test_a_worker_that_was_thought_dead_changes_no_outcome_of_its_batch(night, log, monkeypatch):
    def take_seat(line):
        seats.append(real(line))
        return seats[-1]

    seats, real = [], Line.take_seat
    monkeypatch.setattr(Line, "take_seat", take_seat)
    futures = as_one_batch(night, log, a={}, b={"waits_for": "!"}, c={})
    with workers(night):
        eventually(lambda: "b" in log.read_text())
        night._board.line.release(seats[-1])
        with workers(night, 2):
            assert results(futures[::2]) == ["a", "c"]
            step(log, "!")
            assert futures[1].result(60) == "b"
            stored = reports_of(night.client)
    assert reports_of(night.client) == stored


@pytest.mark.parametrize("size", [200_000, 3_000_000])
def test_large_results_among_small_ones_arrive(night, log, size):
    marks = "abcdefghij"
    futures = as_one_batch(night, log, **{mark: {"size": 1 if mark in "ae" else size} for mark in marks})
    with workers(night):
        assert results(futures) == [mark * (1 if mark in "ae" else size) for mark in marks]
    assert log.read_text() == marks


def test_a_chunk_of_a_map_is_one_call(night):
    with workers(night):
        calls = night.executor.map(
            lambda n, m: (n + m, muster.worker.client().ready()), range(25), range(30), chunksize=10
        )
        assert [total for total, _ in calls] == list(range(0, 50, 2))
    assert night._board.line.status()["submitted"] == 1 + 3
    with pytest.raises(ValueError, match="chunksize"):
        night.executor.map(abs, [1], chunksize=0)


def test_a_shared_value_of_middling_size_is_not_copied_into_calls(night):
    future = night.executor.submit(len, night.share(bytes(100_000)))
    assert len(future._call.order()) < 2000
    with workers(night):
        assert future.result(60) == 100_000


def test_each_result_of_a_batch_is_reused_once(name):
    def draw(_):
        return uuid.uuid4()

    def drawn(numbers):
        with contextlib.suppress(ConnectionAbortedError), muster.Run(name, workers=1, reuse=True) as night:
            found = list(night.executor.map(draw, numbers))
            raise ConnectionAbortedError
        return found

    numbers = [number % 100 for number in range(1000)]
    first, second = drawn(numbers), drawn([*numbers, 0])
    assert second[:-1] == first
    assert len(set(second)) == 1001


def test_threads_that_submit_and_cancel_at_once_lose_and_repeat_no_call(night, log):
    def submit_and_cancel(thread):
        futures = {f"{thread}-{n} ": night.executor.submit(step, log, f"{thread}-{n} ") for n in range(200)}
        kept = [mark for n, (mark, future) in enumerate(futures.items()) if n % 7 or not future.cancel()]
        assert results(futures[mark] for mark in kept) == kept
        return kept

    with workers(night, 2), ThreadPoolExecutor(4) as pool:
        made = [mark.strip() for kept in pool.map(submit_and_cancel, range(4)) for mark in kept]
    assert sorted(log.read_text().split()) == sorted(made)


def test_each_small_call_gets_its_function_as_it_was_and_as_its_own(night):
    space = {"__name__": "__main__", "rate": 1}
    exec("def charge(net, fee=0, *, tax=0):\n global rate\n seen = rate, fee, tax\n rate = None\n return seen", space)
    charge, cell = space["charge"], 0
    futures = [night.executor.submit(charge, 0), night.executor.submit(charge, 0)]
    for change in (
        "rate = 2",
        "charge.__defaults__ = 3,",
        "charge.__kwdefaults__['tax'] = 4",
        "rate = [5]",
        "rate += [6]",
    ):
        exec(change, space)
        futures.append(night.executor.submit(charge, 0))

    def enclosed():
        return cell

    for cell in 7, 8:  # noqa: B007
        futures.append(night.executor.submit(enclosed))
    with workers(night):
        *charged, seven, eight = results(futures)
    assert charged == [(1, 0, 0), (1, 0, 0), (2, 0, 0), (2, 3, 0), (2, 3, 4), ([5], 3, 4), ([5, 6], 3, 4)]
    assert (seven, eight) == (7, 8)
