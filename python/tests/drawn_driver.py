"""Draws a program from a seed, makes its calls on a run or by the standard means, and prints all that it sees."""

import contextlib
import dataclasses
import enum
import multiprocessing
import random
import sys
from concurrent.futures import ProcessPoolExecutor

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


def run_program(seed, executor):
    global threshold
    dice = random.Random(seed)
    tables = [draw_rows(dice) for _ in range(3)]
    executor.submit(int).result()  # A pool forks now, before there are threads.
    for _ in range(30):
        threshold = dice.randrange(8)
        dice.choice(tables)[0] += 1
        tables[dice.randrange(3)] = dice.choice([draw_rows(dice), *tables])
        print(dice.choice([on_executor, on_joblib])(dice, executor, tables))


if __name__ == "__main__":
    with contextlib.ExitStack() as stack:
        if sys.argv[2] == "standard":
            chosen = stack.enter_context(ProcessPoolExecutor(2, multiprocessing.get_context("fork")))
        else:
            chosen = stack.enter_context(muster.Run(sys.argv[2], workers=2)).executor
            stack.enter_context(joblib.parallel_config(backend="muster"))
        run_program(sys.argv[1], chosen)
