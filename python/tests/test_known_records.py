"""Open bugs in what a run's record and the status page say of runs."""

import json
import os
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy
import pandas
from conftest import command, eventually
from drawn_forests import on_threads
from known_bugs import cancelled_run, gate, known_bug, should, soon
from platforms import Processes, worker_environment

from muster._forest import holders
from muster._record import recorder
from muster._teams import subtrees, tops
from muster.sklearn import RandomForestRegressor

X = numpy.random.default_rng(0).random((2000, 4))


def record_of(name):
    (found,) = json.loads(command("runs", name, "--json"))["runs"]
    return found


def rounds_of(night):
    return json.loads(command("explain", night.namespace.name, "--json"))["rounds"]


def fitted(night):
    return RandomForestRegressor(1, growth="levels", random_state=0, run=night).fit(X, X[:, 0])


@known_bug("only a thread of Python's reports for the driver")
def test_a_driver_that_holds_the_gil_is_not_shown_as_crashed(cluster, run):
    name = uuid.uuid4().hex
    program = f"import ctypes, muster; run = muster.Run({name!r}, 0); print(flush=True); ctypes.PyDLL(None).sleep(600)"
    with Processes() as processes:
        environment = worker_environment(MUSTER_CLUSTER=",".join(cluster.nodes))
        assert processes.start(sys.executable, "-c", program, env=environment, stdout=subprocess.PIPE).stdout.readline()
        time.sleep(15)
        should(not soon(lambda: record_of(name)["state"] == "crashed", 30), "it shows as crashed")


@known_bug("each of a forest's workers sits in one long call")
def test_a_forests_workers_that_have_nothing_to_do_count_as_idle(run, in_teams, monkeypatch):
    def late(*arguments, real=subtrees.grafted):
        grafting.append(True)
        freed.wait()
        return real(*arguments)

    grafting = []
    fitted(None)  # It compiles the loops.
    monkeypatch.setattr(recorder, "_REPORT_EVERY_SECONDS", 0.05)
    monkeypatch.setattr(subtrees, "grafted", late)
    with ThreadPoolExecutor() as pool, on_threads(3) as night, gate() as freed:
        fit = pool.submit(fitted, night)
        eventually(lambda: grafting and night._record._report()["working"] + night._record._report()["idle"] == 3)
        has_idle = soon(lambda: night._record._report()["idle"])
        freed.set()
        fit.result(60)
    should(has_idle, "all three count as working")


@known_bug("a forest's rounds know their parties by their shares' numbers")
def test_a_forests_slow_round_names_the_worker_that_was_last(run, in_teams, monkeypatch):
    def late_once(*arguments, real=tops.Census.sums_in):
        counts.append(True)
        time.sleep(2 * (len(counts) == 3))
        return real(*arguments)

    counts = []
    monkeypatch.setattr(tops.Census, "sums_in", late_once)
    with on_threads(3) as night:
        fitted(night)
        eventually(lambda: rounds_of(night))
        last = [party for own in rounds_of(night) for party in own["last"]]
    should(any(str(os.getpid()) in party for party in last if isinstance(party, str)), last)


@known_bug("a stage that has all its results ends its sets by aborting them")
def test_a_finished_fit_leaves_no_aborted_set_on_the_page(run, tmp_path, monkeypatch):
    monkeypatch.setattr(holders, "_LEAST_PATIENCE_SECONDS", 60)  # The driver sees the results first.
    for number in range(4):
        pandas.DataFrame(X + number).add_prefix("x").to_parquet(tmp_path / f"{number}.parquet")
    with on_threads() as night:
        RandomForestRegressor(1, max_depth=2, growth="levels", run=night).fit(tmp_path, "x0")
    sets = [
        own for own in json.loads(command("barriers", "--json"))["tasks"] if own["namespace"] == night.namespace.name
    ]
    should(not sets, sets)


@known_bug("a traceback is cut to its end, which a long message fills")
def test_a_long_error_keeps_its_file_and_line_in_the_record(run):
    with cancelled_run(1) as night:
        assert night.executor.submit(exec, "raise ValueError('x' * 4000)").exception(60)
    (error,) = record_of(night.namespace.name)["errors"]
    should('File "<string>", line 1' in error["traceback"], error["traceback"][:100])
