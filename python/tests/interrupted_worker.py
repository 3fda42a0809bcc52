"""Raises at every line of the client in turn, and checks what each interrupted worker did to the cluster.

Run as: interrupted_worker.py blocking|asyncio|gevent alone|shared|named|parties NAMESPACE.
It prints how many lines it tried.
"""

from __future__ import annotations

import sys

DRIVER, COMPANY, RUN = sys.argv[1:]
if DRIVER == "gevent":
    import gevent.monkey

    gevent.monkey.patch_all()

import asyncio  # noqa: E402
import contextlib  # noqa: E402
import faulthandler  # noqa: E402
import itertools  # noqa: E402
import os  # noqa: E402
import socket  # noqa: E402
import threading  # noqa: E402
import warnings  # noqa: E402
from array import array  # noqa: E402
from collections import Counter  # noqa: E402
from typing import Any, Callable  # noqa: E402

import muster  # noqa: E402
from muster._errors import MisuseError  # noqa: E402
from muster._net import turns  # noqa: E402

FOLDERS = tuple(os.path.join(os.path.dirname(muster.__file__), folder) for folder in ("_net", "_engine"))
#: Every element differs, so that bytes which are repeated or skipped show. It is large enough to wait for room.
RAMP = array("d", range(25_000))
PIECE_BYTES = 60_000
ITEMS = ["a", "b", "c"]
NODE = os.environ["MUSTER_CLUSTER"].split(",")[0]
ADDRESS = NODE.replace("127.0.0.1", "localhost") if COMPANY == "parties" else NODE

#: Steps that share a group share the lines to try, unless MUSTER_EVERY_STEP is set, which takes three times as long.
GROUPS = {"connect": "stream", "merge": "stream", "read": "stream", "add": "take", "add again": "take"}
GROUPS.update(dict.fromkeys(["give up", "resume", "acquire", "arrive", "delete", "poll"], "take"))

turns._PATIENCE = 0.002
warnings.filterwarnings("ignore", "coroutine .* was never awaited")


class AlarmError(TimeoutError, RuntimeError, ValueError, KeyboardInterrupt):
    """Handlers also raise classes that the client could take for its own errors."""


class Interrupter:
    """Raises once in each step, at a line where it has not yet, and every other time again in the code that follows."""

    def __init__(self) -> None:
        self.tried: set[tuple[str, Any, int, int]] = set()
        self._step = ""
        self._visits: Counter[tuple[Any, int]] = Counter()
        self._calls_until_second = 0

    def arm(self, step: str) -> None:
        self._step = step if "MUSTER_EVERY_STEP" in os.environ else GROUPS.get(step, step)
        self._thread = threading.get_ident()
        self._visits.clear()
        sys.settrace(self._on_call)

    def disarm(self) -> None:
        sys.settrace(None)
        sys.setprofile(None)

    def _is_ours(self, frame: Any) -> bool:
        return frame.f_code.co_filename.startswith(FOLDERS) and threading.get_ident() == self._thread

    def _on_call(self, frame: Any, _event: str, _argument: object) -> Any:
        return self._on_line if self._is_ours(frame) else None

    def _on_line(self, frame: Any, event: str, _argument: object) -> Any:
        line = frame.f_code, frame.f_lineno
        if event == "line" and self._is_ours(frame):  # Another green thread may resume a generator that is traced.
            self._visits[line] += 1
            in_mid_stream = frame.f_code.co_filename.endswith("link.py")
            place = self._step, *line, min(self._visits[line], 4 if in_mid_stream else 1)
            if place not in self.tried:
                self.tried.add(place)
                if len(self.tried) % 2:
                    self._calls_until_second = [0, 0, 1, 2, len(self.tried) % 97][len(self.tried) % 5]
                    sys.setprofile(self._raise_again)
                raise AlarmError(place)
        return self._on_line

    def _raise_again(self, frame: Any, event: str, _argument: object) -> None:
        if event == "call" and self._is_ours(frame):
            self._calls_until_second -= 1
            if self._calls_until_second < 0:
                raise KeyboardInterrupt


def move_bytes_in_pieces() -> None:
    send, recv_into = socket.socket.send, socket.socket.recv_into
    socket.socket.send = lambda self, data: send(self, data[:PIECE_BYTES])
    socket.socket.recv_into = lambda self, gap: recv_into(self, gap[:PIECE_BYTES])


def await_outcome(call: Callable[[], Any], cancels: bool) -> Any:
    """An interrupt stops the loop. The program then runs it on, with or without cancelling its task first."""

    async def catch() -> tuple[Any, BaseException | None]:
        try:
            return await call(), None
        except BaseException as error:
            return None, error

    task = LOOP.create_task(catch())
    task.add_done_callback(lambda _: LOOP.stop())
    while not task.done():
        try:
            LOOP.run_forever()
        except KeyboardInterrupt:
            if cancels:
                task.cancel()
    if task.cancelled() or isinstance(task.result()[1], asyncio.CancelledError):
        raise KeyboardInterrupt
    value, error = task.result()
    if error is not None:
        raise error
    return value


@contextlib.contextmanager
def unless_in_doubt() -> Any:
    """Lets a barrier refuse a wait because an arrival was given up, and for no other reason."""
    try:
        yield
    except MisuseError as refusal:
        if "could count a party twice" not in str(refusal):
            raise


class Trial:
    """One worker's life, on objects of its own."""

    def __init__(self, number: int, interrupter: Interrupter, observer: muster.Client) -> None:
        self.tag, self.interrupter, self.observer = f"{{{number}}}", interrupter, observer
        self.cancels = number % 2 == 0
        kind = muster.AsyncClient if DRIVER == "asyncio" else muster.Client
        name = self.tag if COMPANY == "named" else None
        self.client: Any = kind(ADDRESS, nodes="only-given", namespace=RUN, name=name, deadline=60)

    def outcome(self, call: Callable[[], Any]) -> Any:
        return await_outcome(call, self.cancels) if DRIVER == "asyncio" else call()

    def attempt(self, step: str, call: Callable[[], Any]) -> list[Any]:
        """The result, unless the call was interrupted or gave up."""
        try:
            self.interrupter.arm(step)
            return [self.outcome(call)]
        except KeyboardInterrupt:
            return []
        except muster.MusterError:
            if step == "give up":
                return []
            raise
        finally:
            self.interrupter.disarm()

    def close(self) -> None:
        close = self.client.aclose if DRIVER == "asyncio" else self.client.close
        self.attempt("close", close)
        self.outcome(close)

    def stream(self) -> None:
        sums, key = self.client.map(self.tag + "sums"), "ramp"
        self.attempt("connect", self.client.ready)
        merged = self.attempt("merge", lambda: sums.merge(key, RAMP))
        self.outcome(lambda: sums.merge(key, RAMP))
        possible = [array("d", (times * term for term in RAMP)) for times in ([2] if merged else [1, 2])]
        for total in [*self.attempt("read", lambda: sums.get(key)), self.outcome(lambda: sums.get(key))]:
            assert total in possible
        self.outcome(sums.delete)

    def take(self) -> None:
        jobs, slots, taken = self.tag + "jobs", self.tag + "slots", []
        hasty = self.client.with_deadline(0.002)
        self.outcome(self.client.ready)
        self.attempt("give up", hasty.queue(jobs).take)
        with contextlib.suppress(muster.MusterError):
            self.outcome(hasty.semaphore(slots).acquire)
        for item in ITEMS:
            self.observer.queue(jobs).put(item)
        self.observer.semaphore(slots).init(1)
        taken += self.attempt("resume", self.client.queue(jobs).take)
        taken += self.attempt("take", self.client.queue(jobs).take)
        if self.cancels:
            for lease in self.attempt("acquire", self.client.semaphore(slots).acquire):
                assert self.observer.semaphore(slots).release(lease)
        self.stop_bystander()
        self.close()
        taken += iter(self.observer.queue(jobs).poll, None)
        assert sorted(taken) == ITEMS
        assert self.observer.semaphore(slots).available() == 1

    def arrive_and_delete(self) -> None:
        """Its repeated arrival is refused or counts once, and neither it nor the refusal outlives its delete."""
        barrier, jobs = self.client.barrier(self.tag + "barrier", 2), self.tag + "jobs"
        others, hasty = (
            self.observer.barrier(barrier.name, 2),
            self.client.with_deadline(0.002).barrier(barrier.name, 2),
        )
        self.attempt("connect", self.client.ready)
        self.attempt("give up", hasty.wait)
        others.arrive()
        with unless_in_doubt():
            assert (self.attempt("arrive", barrier.wait) or [self.outcome(barrier.wait)]) == [0]
        status = others.status()
        assert status["round"] + status["waiting"] == 1
        with contextlib.suppress(muster.MusterError), unless_in_doubt():
            self.outcome(hasty.wait)
        self.attempt("delete", barrier.delete)
        self.outcome(barrier.delete)
        assert others.status()["waiting"] == 0
        alone = self.client.barrier(barrier.name, 1)
        assert self.outcome(alone.wait) == 0
        passed = self.attempt("pass", alone.wait)
        with unless_in_doubt():
            assert (passed or [self.outcome(alone.wait)]) == [1]
        self.observer.queue(jobs).put("a")
        taken = self.attempt("poll", self.client.queue(jobs).poll)
        self.outcome(self.client.aclose if DRIVER == "asyncio" else self.client.close)
        assert [*taken, *iter(self.observer.queue(jobs).poll, None)] == ["a"]

    def rerun_by_name(self) -> None:
        """After each interrupt it repeats the call. It then goes back to the beginning."""
        count, jobs = self.client.counter(self.tag + "count"), self.client.queue(self.tag + "jobs")
        for item in ITEMS:
            self.observer.queue(jobs.name).put(item)
        program = [("add", count.add, 1), ("take", jobs.take, "a"), ("add again", count.add, 2)]
        self.outcome(self.client.resume)
        for step, call, expected in program:
            assert (self.attempt(step, call) or [self.outcome(call)]) == [expected]
        self.attempt("resume", self.client.resume) or self.outcome(self.client.resume)
        assert [self.outcome(call) for _, call, _ in program] == [expected for _, _, expected in program]
        self.close()
        assert self.observer.counter(count.name).get() == 2
        assert self.observer.queue(jobs.name).size() == 2

    def start_bystander(self) -> None:
        """Another thread or task that uses the client all along, and must notice nothing."""
        counter, self.counts, self.stopping = self.client.counter(self.tag + "bystander"), [], False

        def count() -> None:
            while not self.stopping:
                self.counts.append(counter.add())
            self.counts.append(None)

        async def count_in_task() -> None:
            while not self.stopping:
                self.counts.append(await counter.add())
            self.counts.append(None)

        if DRIVER == "asyncio":
            self.bystander: Any = LOOP.create_task(count_in_task())
        else:
            self.bystander = threading.Thread(target=count, daemon=True)
            self.bystander.start()

    def stop_bystander(self) -> None:
        if COMPANY != "shared":
            return
        self.stopping = True
        if DRIVER == "asyncio":
            self.outcome(lambda: asyncio.wait([self.bystander]))
            if isinstance(self.bystander.exception(), KeyboardInterrupt):  # It was the task that was running.
                self.counts.append(None)
        else:
            self.bystander.join()
        assert self.counts == [*range(1, len(self.counts)), None]

    def run(self) -> None:
        if COMPANY == "named":
            self.rerun_by_name()
        elif COMPANY == "parties":
            self.arrive_and_delete()
        elif COMPANY == "shared":
            self.start_bystander()
            self.take()
        else:
            self.stream()
            self.take()


def main() -> None:
    move_bytes_in_pieces()
    interrupter, idle_trials = Interrupter(), 0
    with muster.Client(NODE, nodes="only-given", namespace=RUN) as observer:
        for number in itertools.count():
            before = set(interrupter.tried)
            faulthandler.dump_traceback_later(100, exit=True)
            try:
                Trial(number, interrupter, observer).run()
            except BaseException:
                print("Interrupted at", *(interrupter.tried - before), sep="\n", file=sys.stderr)
                raise
            idle_trials = idle_trials + 1 if interrupter.tried == before else 0
            if idle_trials == 2:
                break
    print(len(interrupter.tried))


if DRIVER == "asyncio":
    LOOP = asyncio.new_event_loop()
main()
