"""Draws a program from a seed, makes its calls on a run or by the standard means, and prints all that it sees.

Its arguments are the seed, the run's name or "standard", and a folder. With "killing" after them, it kills workers.
"""

import contextlib
import dataclasses
import enum
import multiprocessing
import random
import sys
import threading
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, wait
from pathlib import Path

import joblib
import numpy
from joblib import Parallel, delayed

import muster

threshold = 0


class Colour(enum.Enum):
    RED = 0
    BLUE = 1


@dataclasses.dataclass
class Score:
    value: float
    colour: Colour
    seen = 0

    def passes(self):
        return self.value >= threshold


class BadRow(Exception):
    pass


def total(rows, n):
    return float(rows.sum()) + n


def count_into(rows, n):
    numpy.add.at(rows, numpy.arange(n), 1)
    return float(rows.sum())


def scale(rows, n):
    return rows * n


def divide(rows, n):
    return len(rows) // n


def score(rows, n):
    if n == 3:
        raise BadRow(n)
    return Score(float(rows.max()) + n, Colour(n % 2))


def quick(n, oddity, mark=None, waits_for=None):
    """Its odd calls take long, raise or give much, which those before them do not foretell."""
    while waits_for is not None and not waits_for.exists():
        time.sleep(0.001)
    time.sleep(0.1 if oddity == "slow" else 0)
    if mark is not None:
        mark.touch()
    if oddity == "bad":
        raise BadRow(n)
    return numpy.full(50_000, n) if oddity == "large" else n * n


def described(result):
    if isinstance(result, numpy.ndarray):
        return result.shape, joblib.hash(result.tolist()[::997]), result.flags.writeable
    if isinstance(result, Score):
        Score.seen += 1
        return result, result.passes(), result.colour is Colour.RED, Score.seen
    return repr(result), isinstance(result, BadRow)


def draw_rows(dice):
    rows = numpy.full((dice.choice([10, 20_000, 60_000]), 2), dice.randrange(3), dice.choice(["f8", "i4"]))
    return dice.choice([rows, numpy.asfortranarray(rows), rows[::2]])


def on_executor(dice, executor, tables):
    calls = [(dice.choice([total, count_into, scale, divide, score]), dice.choice(tables), n) for n in range(5)]
    futures = [executor.submit(*call) for call in calls * dice.choice([1, 2])]
    return [described(future.exception() or future.result()) for future in futures]


def on_joblib(dice, executor, tables):
    function, rows = dice.choice([total, count_into, scale, divide]), dice.choice(tables)
    numbers = [dice.randrange(5) for _ in range(dice.randrange(12))]
    if dice.random() < 0.5:
        numbers = (executor.submit(abs, n).result() for n in numbers)
    parallel = Parallel(2, batch_size=1, return_as=dice.choice(["list", "generator"]))
    try:
        return [described(result) for result in parallel(delayed(function)(rows, n) for n in numbers)]
    except ZeroDivisionError as error:
        return described(error)


def draw_oddities(dice):
    return dice.choices([None, "slow", "bad", "large"], [150, 1, 2, 1], k=dice.choice([3, 100, 400]))


def by_map(dice, executor, _tables):
    oddities, seen = draw_oddities(dice), []
    try:
        for result in executor.map(quick, range(1000), oddities, chunksize=dice.choice([1, 1, 7, 64])):
            seen.append(described(result))
    except BadRow as error:
        seen.append(described(error))
    return seen


def with_cancelling(dice, executor, _tables):
    """Which calls can still be cancelled depends on the time, but none that was may be made."""
    oddities, prefix = draw_oddities(dice), uuid.uuid4().hex
    marks = [folder / f"{prefix}-{n}" for n in range(len(oddities))]
    futures = [executor.submit(quick, n, oddity, marks[n]) for n, oddity in enumerate(oddities)]
    chosen = dice.sample(range(len(futures)), len(futures) // 10)
    cancelled = [n for n in chosen if futures[n].cancel()]
    seen = [described(each.exception() or each.result()) for n, each in enumerate(futures) if n not in chosen]
    wait(futures[n] for n in chosen if n not in cancelled)
    return seen, [n for n, mark in enumerate(marks) if mark.exists() == (n in cancelled)]


def with_waiting(dice, executor, _tables):
    """Calls wait for earlier ones."""
    oddities, prefix = draw_oddities(dice), uuid.uuid4().hex
    marks = [folder / f"{prefix}-{n}" for n in range(len(oddities))]
    awaited = [dice.choice([None, *marks[max(0, n - 3) : n]]) for n in range(len(marks))]
    futures = [executor.submit(quick, n, oddity, marks[n], awaited[n]) for n, oddity in enumerate(oddities)]
    return [described(future.exception() or future.result()) for future in futures]


def kill_workers(run, dice):
    while not time.sleep(dice.uniform(2, 8)):
        dice.choice(run._fleet.processes).kill()


def run_program(seed, executor):
    global threshold
    dice = random.Random(seed)
    tables = [draw_rows(dice) for _ in range(3)]
    executor.submit(int).result()  # A pool forks now, before there are threads.
    for _ in range(50):
        threshold = dice.randrange(8)
        dice.choice(tables)[0] += 1
        tables[dice.randrange(3)] = dice.choice([draw_rows(dice), *tables])
        step = dice.choice([on_executor, on_joblib, on_executor, on_joblib, by_map, with_cancelling, with_waiting])
        print(step(dice, executor, tables), flush=True)


if __name__ == "__main__":
    folder, is_killing = Path(sys.argv[3]), "killing" in sys.argv
    with contextlib.ExitStack() as stack:
        if sys.argv[2] == "standard":
            chosen = stack.enter_context(ProcessPoolExecutor(2, multiprocessing.get_context("fork")))
        else:
            run = stack.enter_context(muster.Run(sys.argv[2], workers=2, reuse=is_killing))
            chosen = run.executor
            if is_killing:
                threading.Thread(target=kill_workers, args=(run, random.Random(sys.argv[1])), daemon=True).start()
            stack.enter_context(joblib.parallel_config(backend="muster"))
        run_program(sys.argv[1], chosen)
