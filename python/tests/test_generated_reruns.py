"""Generated programs of a named worker are killed at every call, and run again with each difference that is allowed."""

from __future__ import annotations

import contextlib
import itertools
import random
from collections import Counter
from typing import Any

import pytest

import muster
from muster import ChainBrokenError, DidNotHappenError, OutcomeUnknownError, Status
from muster._wire.frames import Result

KINDS = ["add", "read", "step", "watch", "gated chain", "refused chain", "side by side", "lease", "checkpoint"]
DIFFERENCES = ["none", "skips reads", "adds reads", "no limits", "finds no room"]
LARGEST = (1 << 63) - 1


class KilledError(BaseException):
    pass


def program_of(seed: int) -> list[tuple[str, str]]:
    """Every kind once, some twice, each on one of two counters."""
    draw = random.Random(seed)
    kinds = [*KINDS, "read", "gated chain", "lease"]
    return [(kind, draw.choice("ab")) for kind in draw.sample(kinds, len(kinds))]


def adds_of(kind: str) -> int:
    return {"read": 0, "watch": 0, "checkpoint": 0, "gated chain": 2, "side by side": 2}.get(kind, 1)


class Run:
    """Only this worker changes its counters, so every result of a change follows from its place in the program."""

    def __init__(self, run: str, driver: muster.Client, name: str, difference: str, answers: int | None) -> None:
        self.me = muster.Client(namespace=run, name=name, deadline=20)
        self.driver, self.name, self.difference = driver, name, difference
        self.answers_left = answers
        self.draw = random.Random(f"{name} {difference}")
        #: How far it is within one part of its program, which a checkpoint for lack of room must save.
        self.progress = 0
        self._intercept_answers(self.me._session.driver())

    def _intercept_answers(self, driver: Any) -> None:
        engine = driver.engine
        answered, answer_locally = engine.tracker.answered, engine._answer_locally

        def finds_no_room(call: Any) -> bool:
            is_plain = call.identity == "program order" and call.kind != "checkpoint" and not call.links
            return is_plain and self.difference == "finds no room" and self.draw.random() < 0.25

        def die_or_answer(call: Any, result: Result) -> None:
            if call.survey is not None and call.survey._slot:  # Its calls to later groups are like the first.
                return answered(call, result)
            if self.answers_left == 0:
                driver._turn = lambda *_: None
                driver.has_loose_ends = lambda: False
                for link in driver._links.values():
                    link.close()
                raise KilledError
            self.answers_left = self.answers_left and self.answers_left - 1
            # As when a reply is lost, and the node has no room for the next copy.
            answered(call, Result(Status.NO_ROOM, "") if finds_no_room(call) else result)

        def refuse_or_send(call: Any) -> bool:
            if not finds_no_room(call):
                return answer_locally(call)
            answered(call, Result(Status.NO_ROOM, ""))
            return True

        engine.tracker.answered, engine._answer_locally = die_or_answer, refuse_or_send

    def work(self, program: list[tuple[str, str]]) -> None:
        start, self.progress = map(int, (self.me.resume() or b"0 0").split())
        totals: Counter[str] = Counter()
        for place, (kind, letter) in enumerate(program):
            if place >= start:
                self.place, self.counter, self.before = place, f"{self.name}/{letter}", totals[letter]
                if self.difference == "adds reads":
                    self.read()
                getattr(self, kind.replace(" ", "_"))()
                self.progress = 0
            totals[letter] += adds_of(kind)
        self.me.close()

    def with_room(self, call: Any) -> Any:
        while True:
            try:
                return call()
            except OutcomeUnknownError as error:
                if error.status is not Status.NO_ROOM:
                    raise
            with contextlib.suppress(DidNotHappenError):
                self.me.checkpoint(b"%d %d" % (self.place, self.progress))

    def add(self) -> None:
        assert self.with_room(self.me.counter(self.counter).add) == self.before + 1

    def read(self) -> None:
        if self.difference != "skips reads" or self.draw.random() < 0.3:
            assert self.with_room(self.me.counter(self.counter).get) >= self.before

    def step(self) -> None:
        self.read()
        assert self.me.step(str(self.place)).counter(self.counter).add() == self.before + 1
        assert self.with_room(self.me.counter(self.counter).get) >= self.before + 1

    def watch(self) -> None:
        if self.difference != "skips reads":
            assert self.with_room(self.me.value("settings").wait) == "oak"

    def gated_chain(self) -> None:
        """Its gate opens only when a limit has passed, and it then goes on from that wait."""
        gate = f"{self.name}/gate-{self.place}"
        if self.difference == "no limits":
            self.driver.latch(gate).init(0)

        def send() -> None:
            with (self.me if self.difference == "no limits" else self.me.with_wait_limit(0.005)).chain() as chain:
                if not self.progress:
                    chain.counter(self.counter).add()
                chain.latch(gate).wait()
                last = chain.counter(self.counter).add()
            assert last.result() == self.before + 2

        while True:
            try:
                return self.with_room(send)
            except (ChainBrokenError, DidNotHappenError) as error:
                if error.status is not Status.WAIT_LIMIT:
                    raise
            self.progress = 1
            self.driver.latch(gate).init(0)

    def refused_chain(self) -> None:
        def send() -> None:
            with self.me.chain() as chain:
                chain.counter(self.counter).add()
                chain.counter("largest").add()
                chain.counter(self.counter).add(1000)

        with pytest.raises(ChainBrokenError) as broken:
            self.with_room(send)
        assert (broken.value.status, broken.value.calls_done) == (Status.OVERFLOW, 1)

    def side_by_side(self) -> None:
        def send() -> None:
            with self.me.chain() as chain:
                with chain.side_by_side():
                    first = chain.counter(self.counter).add()
                    chain.queue(f"{self.name}/items").put(self.place)
                last = chain.counter(self.counter).add()
            assert [first.result(), last.result()] == [self.before + 1, self.before + 2]

        self.with_room(send)

    def lease(self) -> None:
        """It has no time to live, so a run that is killed leaves it held."""
        lock = self.me.semaphore(f"{self.name}/lock")
        if self.progress >= 0:
            self.progress = self.progress or self.with_room(lambda: lock.try_acquire(limit=20))
            self.add()
            self.progress = -self.progress
        self.with_room(lambda: lock.release(-self.progress))

    def checkpoint(self) -> None:
        self.me.checkpoint(b"%d 0" % (self.place + 1))


@pytest.mark.parametrize("seed", range(len(DIFFERENCES)))
def test_every_change_happens_once_wherever_a_run_is_killed(run, client, seed):
    program = program_of(seed)
    client.value("settings").set("oak")
    client.counter("largest").set(LARGEST)
    for answers in itertools.count():
        name = f"worker-{answers}"
        client.semaphore(f"{name}/lock").init(1)
        first, second, third = (DIFFERENCES[(seed + answers * step) % len(DIFFERENCES)] for step in (0, 1, 2))
        finished = False
        with contextlib.suppress(KilledError):
            Run(run, client, name, first, answers).work(program)
            finished = True
        with contextlib.suppress(KilledError):
            Run(run, client, name, second, answers * 7 % 40).work(program)
        Run(run, client, name, third, None).work(program)
        for letter in "ab":
            expected = sum(adds_of(kind) for kind, its_letter in program if its_letter == letter)
            assert client.counter(f"{name}/{letter}").get() == expected
        assert client.queue(f"{name}/items").size() == 1
        assert client.semaphore(f"{name}/lock").available() == 1
        if finished:
            break
    assert answers > len(program)
