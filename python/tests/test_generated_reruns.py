"""Generated programs of a named worker are killed at every call, run as twins and altered, while groups split."""

from __future__ import annotations

import asyncio
import itertools
import json
import os
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import pytest
from conftest import Cluster, command

import muster
from muster import Status
from muster._engine.calls import Call
from muster._wire import frames
from muster._wire.frames import Result

NUMBERED = ["add", "claim", "read", "limited wait", "arrive", "chain", "broken chain", "take", "poll"]
KINDS = [*NUMBERED, "step", "step take", "tasks"]
LARGEST = (1 << 63) - 1
#: A killed run's lease outlives the test, so there are items to spare.
ITEMS = 12


class Part(NamedTuple):
    kind: str
    #: No two parts of a program make equal calls, since a rerun that left out the first would pass for a faithful one.
    tag: int


class Worker:
    """A name, and what its runs have been told."""

    def __init__(self, driver: muster.Client, settings: dict[str, Any], name: str) -> None:
        self.driver, self.settings, self.name = driver, settings, name
        self.results: dict[Part, object] = {}
        for item in range(ITEMS):
            driver.queue(f"{name}/jobs").put(item)

    def check_effects(self, program: list[Part]) -> None:
        for kind, tag in program:
            adds = {"add": 1, "step": 1, "broken chain": 1, "tasks": 2, "chain": 2}.get(kind, 0)
            assert self.driver.counter(f"{self.name}/{tag}").get() == adds, (self.name, kind)
        taken = [self.results[part] for part in program if part.kind in ("take", "step take")]
        assert len(set(taken)) == len(taken) == ITEMS - self.driver.queue(f"{self.name}/jobs").size()


class Run:
    """It dies as it is about to hear its `answers`-th answer. Other workers keep changing what it reads."""

    def __init__(self, worker: Worker, seed: object, answers: int | None = None, saves: bool = True) -> None:
        self.worker, self.draw, self.answers_left, self.saves = worker, random.Random(str(seed)), answers, saves
        kind = self.draw.choice([muster.Client, muster.AsyncClient])
        self.me: Any = kind(name=worker.name, deadline=100, **worker.settings)
        self.is_dead = False
        self.parts_done = self.turns_lost = 0
        self._meddle_with(self.me._session.driver().engine)

    def _meddle_with(self, engine: Any) -> None:
        answered = engine._answered

        def die_or_answer(call: Call, result: Result | None, now: float) -> None:
            if self.answers_left == 0:
                self.is_dead = True
                engine.refuse_all(Status.NOT_SENT, "killed")  # It sends nothing more.
                return
            self.answers_left = self.answers_left and self.answers_left - 1
            # As when a reply is lost, and the node has no room for the next copy.
            is_refused = result and call.flags & frames.NUMBERED == frames.NUMBERED and self.draw.random() < 0.05
            answered(call, Result(Status.NO_ROOM, "") if is_refused else result, now)

        engine._answered = die_or_answer

    def go(self, program: list[Part]) -> str:
        return asyncio.run(self._go(program))

    async def _go(self, program: list[Part]) -> str:
        try:
            while True:
                try:
                    await self._work(program)
                    return "finished"
                except muster.MusterError as error:
                    if self.is_dead or error.status is Status.DIVERGED:
                        return "killed" if self.is_dead else "diverged"
                    if error.status is not Status.SUPERSEDED:
                        raise
        finally:
            self.turns_lost = self.me._session.driver().engine.tracker.program.turns_lost
            await outcome(getattr(self.me, "aclose", self.me.close)())

    async def _work(self, program: list[Part]) -> None:
        place = int(await outcome(self.me.resume()) or b"0")
        while place < len(program):
            if self.saves and self.draw.random() < 0.15:
                await outcome(self.me.checkpoint(b"%d" % place))
            if self.draw.random() < 0.2:
                await outcome(self.me.unrecorded().counter("shared").get())
            if self.draw.random() < 0.2:  # The refusal uses no number and no key.
                with pytest.raises(muster.MusterError, match=r"cannot hold a lease|killed"):
                    await outcome(self._jobs(self.draw.choice([self.me, self.me.step("lease")])).receive())
            part = program[place]
            try:
                result = await getattr(self, part.kind.replace(" ", "_"))(f"{self.worker.name}/{part.tag}", part.tag)
            except muster.MusterError as error:
                if error.status is not Status.NO_ROOM:
                    raise
            else:
                assert self.worker.results.setdefault(part, result) == result, (self.worker.name, part)
                self.parts_done = place = place + 1

    async def add(self, own: str, _tag: int) -> object:
        return await outcome(self.me.counter(own).add())

    async def claim(self, _own: str, tag: int) -> object:
        return await outcome(self.me.counter("shared").add(tag))

    async def read(self, _own: str, tag: int) -> object:
        self.worker.driver.map("news").merge(str(tag), 1)
        return await outcome(self.me.map("news").get(str(tag)))

    async def limited_wait(self, own: str, _tag: int) -> object:
        seen = await outcome(self.me.value(f"{own}/late").wait(limit=0.002))
        self.worker.driver.value(f"{own}/late").set(1)
        return seen

    async def arrive(self, own: str, _tag: int) -> object:
        """The other party may come first, or only when this run is waiting or has died."""
        other = threading.Timer(self.draw.random() / 50, self.worker.driver.barrier(f"{own}/b", 2).arrive_as, ["p", 0])
        other.start()
        try:
            assert await outcome(self.me.barrier(f"{own}/b", 2).wait()) == 0
        finally:
            other.join()
        return 0

    async def chain(self, own: str, tag: int) -> object:
        def add_calls(chain: muster.Chain) -> list[Any]:
            with chain.side_by_side():
                pending = [chain.counter(own).add(), chain.counter("shared").add(tag), chain.map("news").size()]
            return [*pending, chain.barrier("all", 1).wait(), chain.counter("shared").get(), chain.counter(own).add()]

        return [pending.result() for pending in await self._send_chain(add_calls)]

    async def broken_chain(self, own: str, _tag: int) -> object:
        def add_calls(chain: muster.Chain) -> None:
            chain.counter(own).add()
            with chain.side_by_side():
                chain.counter("largest").add()
                seen.append(chain.counter("shared").get())
            chain.counter(own).add(1000)

        seen: list[Any] = []
        try:
            await self._send_chain(add_calls)
        except muster.ChainBrokenError as error:
            if (error.status, error.calls_done) != (Status.OVERFLOW, 2):
                raise
        return seen[0].result()

    async def take(self, _own: str, _tag: int) -> object:
        return await outcome(self._jobs(self.me).take())

    async def poll(self, own: str, _tag: int) -> object:
        nothing = await outcome(self.me.queue(f"{own}/late").poll())
        self.worker.driver.queue(f"{own}/late").put(1)
        return nothing

    async def step(self, own: str, _tag: int) -> object:
        return await outcome(self.me.step(own).counter(own).add())

    async def step_take(self, own: str, _tag: int) -> object:
        return await outcome(self._jobs(self.me.step(own)).take())

    async def tasks(self, own: str, _tag: int) -> object:
        return await outcome(self.me.tasks(f"{own}/tasks", 2, lease=0.3).run(lambda task: task.counter(own).add()))

    def _jobs(self, view: Any) -> Any:
        return view.queue(f"{self.worker.name}/jobs")

    async def _send_chain(self, add_calls: Any) -> Any:
        if isinstance(self.me, muster.Client):
            with self.me.chain() as chain:
                return add_calls(chain)
        async with self.me.chain() as chain:
            return add_calls(chain)


async def outcome(result: Any) -> Any:
    return await result if hasattr(result, "__await__") else result


def program_of(seed: int) -> list[Part]:
    """Every kind once, two more, and a read that shows which steps came last."""
    kinds = random.Random(seed).sample([*KINDS, "step", "chain"], len(KINDS) + 2)
    return [Part(kind, tag) for tag, kind in enumerate([*kinds, "read"], 1)]


def kill_and_run_twins(worker: Worker, program: list[Part], answers: int) -> Counter[str]:
    first = Run(worker, (worker.name, 1), answers).go(program)
    assert {first, Run(worker, (worker.name, 2), answers * 7 % 40).go(program)} <= {"killed", "finished"}
    twins = [Run(worker, (worker.name, 3)), Run(worker, (worker.name, 4))]
    with ThreadPoolExecutor() as pool:
        assert list(pool.map(Run.go, twins, [program] * 2)) == ["finished"] * 2
    worker.check_effects(program)
    return Counter({first: 1, "turns lost": sum(twin.turns_lost for twin in twins)})


def kill_and_alter(worker: Worker, program: list[Part], answers: int) -> Counter[str]:
    """The second run leaves out or adds a part, before the last numbered one that the first run finished."""
    first = Run(worker, (worker.name, 1), answers, saves=False)
    first.go(program)
    last = max((place for place in range(first.parts_done) if program[place].kind in NUMBERED), default=0)
    if not last:
        return Counter()
    place, added = first.draw.randrange(last), Part(first.draw.choice(["add", "read", "step", "chain"]), 99)
    altered = [*program[:place], *first.draw.choice([[], [added, program[place]]]), *program[place + 1 :]]
    assert Run(worker, (worker.name, 2), saves=False).go(altered) == "diverged"
    assert worker.driver.counter(f"{worker.name}/99").get() == (added.kind == "step" and added in altered)
    assert Run(worker, (worker.name, 3)).go(program) == "finished"
    worker.check_effects(program)
    return Counter(["diverged"])


def groups_of(driver: muster.Client) -> int:
    slot = 0
    for count in itertools.count(1):
        if (slot := driver.object("$range", str(slot)).read("usage")["end"]) == 1 << 20:
            return count
    raise AssertionError


@pytest.fixture
def lone_node(tmp_path):
    """A cluster of one, whose groups split when it grows to three."""
    cluster = Cluster(tmp_path / "cluster")
    try:
        command("local", "start", "--dir", cluster.folder, "--nodes", 1, "--port", cluster.port)
        yield cluster
    finally:
        command("local", "stop", "--dir", cluster.folder)


def test_every_run_gets_the_original_results_or_is_refused(lone_node):
    def try_program(seed: int) -> Counter[str]:
        program, tally = program_of(seed), Counter()
        for answers in itertools.count():
            tally += kill_and_run_twins(Worker(driver, settings, f"twins-{seed}-{answers}"), program, answers)
            tally += kill_and_alter(Worker(driver, settings, f"altered-{seed}-{answers}"), program, answers)
            has_begun.set()
            if tally["finished"]:
                return tally
        raise AssertionError

    def try_programs(first_seed: int) -> Counter[str]:
        tally = Counter()
        for seed in itertools.count(first_seed, 3):
            if seed >= programs and groups_of(driver) > groups_at_first:
                return tally
            assert seed < programs + 30, "no group has split"
            tally += try_program(seed)
        raise AssertionError

    programs = int(os.environ.get("MUSTER_PROGRAMS", 3))
    with muster.Client(lone_node.nodes[0]) as owner:
        settings = {"cluster": lone_node.nodes[0], "namespace": owner.namespaces.create("reruns")}
    with muster.Client(deadline=100, **settings) as driver, ThreadPoolExecutor() as pool:
        driver.counter("largest").set(LARGEST)
        groups_at_first, has_begun = groups_of(driver), threading.Event()
        tallies = pool.map(try_programs, range(3))
        has_begun.wait(60)
        command("local", "add", "--dir", lone_node.folder, "--nodes", 2)
        tally = sum(tallies, Counter())
        print(json.dumps(tally), groups_at_first, "groups became", groups_of(driver))
    assert min(tally["killed"], tally["diverged"]) > 2 * len(KINDS)
    assert tally["turns lost"]
