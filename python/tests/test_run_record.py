import json
import logging
import os
import re
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import BrokenExecutor
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import pytest
from conftest import command, eventually

import muster
from muster._record import fits, recorder
from muster._record.failures import Failures
from muster._record.fits import FitProgress
from muster._record.printed import Printed

TOKEN = "0123456789abcdef" * 4


@pytest.fixture
def name(run, monkeypatch):
    monkeypatch.setattr(recorder, "_REPORT_EVERY_SECONDS", 0.05)
    return f"night-{uuid.uuid4().hex[:8]}"


def record_of(name):
    (found,) = json.loads(command("runs", name, "--json"))["runs"]
    return found


def awaited(name, condition):
    seen = []
    eventually(lambda: seen.append(record_of(name)) or condition(seen[-1]))
    return seen[-1]


def driver(program):
    environment = {**os.environ, "PYTHONPATH": str(Path(muster.__file__).parents[1])}
    return subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True, text=True, timeout=120)


def test_a_run_shows_its_calls_workers_and_deaths_and_then_its_end(name, caplog, monkeypatch):
    def hang():
        muster.worker.client().value("pid").set(os.getpid())
        muster.worker.client().value("go").wait()

    monkeypatch.setattr(recorder, "_FIRST_LOG_SECONDS", 0.05)
    caplog.set_level(logging.INFO, "muster.progress")
    began = time.time()
    with muster.Run(name, workers=2) as night:
        hung = night.executor.submit(hang)
        pid = night.client.value("pid").wait()
        busy = awaited(name, lambda found: (found["working"], found["idle"]) == (1, 1))
        assert (busy["state"], busy["ended"], busy["workers"], busy["deaths"]) == ("running", None, 2, 0)
        (call,) = busy["calls"]
        assert call["function"].endswith("hang")
        assert call["worker"].endswith(f":{pid}")
        awaited(name, lambda found: found["calls"][0]["seconds"] > call["seconds"])
        eventually(lambda: re.search("running for .* 0 of 1 calls done; .*2 asked for, 1 working.*hang", caplog.text))
        os.kill(pid, signal.SIGKILL)
        awaited(name, lambda found: found["deaths"] == 1)
        night.client.value("go").set(True)
        hung.result()
    ended = record_of(name)
    assert (ended["state"], ended["calls"], ended["errors"], ended["deaths"]) == ("finished", [], [], 1)
    assert busy["worker_seconds"] < ended["worker_seconds"]
    dates = [datetime.strptime(ended[key], "%Y-%m-%dT%H:%M:%S%z").timestamp() for key in ("started", "ended")]
    assert began - 1 <= dates[0] <= dates[1] <= time.time()
    assert re.search(f"{name}' finished after .* 1 of 1 calls done.*deaths: 1", caplog.text)
    assert re.search(f"{name}\tfinished\t.*\t1 of 1 calls", command("runs"))


def test_an_error_keeps_its_traceback_and_last_lines_as_text_and_without_tokens(name):
    def load(token):
        for row in range(100):
            print("row", row)
        print(f"\x1b[2Jusing {token} \udcff", file=sys.stderr)
        raise ValueError(f"\x1b]0;no column\x07 {token}")

    with muster.Run(name, workers=1) as night:
        night.executor.submit(print, "of an earlier call").result()
        night.executor.submit(int, "seven").exception()
        night.executor.submit(load, TOKEN).exception()
    silent, loud = record_of(name)["errors"]
    assert (silent["function"], silent["printed"]) == ("int", "")
    assert silent["error"].startswith("ValueError: invalid literal")
    assert "in load" in loud["traceback"]
    assert loud["worker"].startswith(os.uname().nodename)
    assert loud["printed"].startswith("row 81\n")
    assert "row 99\n\x1b[2Jusing 012345***" in loud["printed"]
    shown = command("runs", name)
    assert "| ValueError: ?]0;no column? 012345***" in shown
    assert "| row 99" in shown
    assert "\x1b" not in shown
    assert TOKEN not in command("runs", name, "--json")


def test_a_cancelled_or_dropped_run_keeps_its_record(name):
    with muster.Run(name, workers=0) as night:
        night.executor.submit(int)
        night.cancel()
    assert (record_of(name)["state"], record_of(name)["progress"]["calls_done"]) == ("cancelled", 0)
    with muster.Run(f"{name}-2", workers=0) as night:
        waiting = night.executor.submit(int)
        night.client.namespaces.drop(night.namespace)
        assert isinstance(waiting.exception(), BrokenExecutor)
    assert record_of(f"{name}-2")["state"] == "cancelled"


def test_a_program_with_no_logging_and_no_block_says_how_it_ended(name):
    opening = f"import muster; run = muster.Run({name!r}, workers=0); "
    assert f"The run '{name}' failed after" in driver(opening + "1 / 0").stderr
    assert record_of(name)["errors"][0]["error"].startswith("ZeroDivisionError")
    silenced = driver(opening + "import logging; logging.getLogger('muster.progress').setLevel('WARNING')")
    assert "finished" not in silenced.stderr
    assert record_of(name)["state"] == "finished"


@pytest.mark.skipif(sys.version_info < (3, 12), reason="earlier Pythons cannot tell")
@pytest.mark.parametrize(
    ("ending", "state"),
    [
        ("return 'the input is missing'", "failed"),
        ("raise SystemExit(3)", "failed"),
        ("return 0", "finished"),
        ("with contextlib.suppress(SystemExit): sys.exit(1)", "finished"),
    ],
)
def test_a_program_with_no_block_has_failed_if_its_exit_status_says_so(name, ending, state):
    driver(f"import contextlib, sys, muster\ndef main():\n  muster.Run({name!r}, 0)\n  {ending}\nsys.exit(main())")
    assert record_of(name)["state"] == state
    with muster.Run(name, 0) as successor:
        assert successor._record._report()["drivers"] == (2 if state == "failed" else 1)


@pytest.mark.parametrize(
    ("ending", "state"),
    [
        ("return 'the input is missing'", "failed"),
        ("with contextlib.suppress(SystemExit): sys.exit(1)", "finished"),
        ("sys.exit(0)", "finished"),
        ("with contextlib.suppress(SystemExit): sys.exit(1)\n  sys.exit(0)", "finished"),
        ("threading.Thread(target=sys.exit, args=[1]).start(); time.sleep(0.1); sys.exit(0)", "finished"),
        ("raise SystemExit(1)", "failed"),
        ("exit(1)", "failed"),
        ("import asyncio\n  async def stop(): sys.exit(1)\n  asyncio.run(stop())", "failed"),
        ("threading.Thread(target=sys.exit, args=[1]).start(); time.sleep(0.1)", "finished"),
    ],
)
def test_and_so_it_has_by_sys_exit_on_a_python_without_monitoring(name, ending, state):
    opening = "import contextlib, sys, threading, time, muster\nvars(sys).pop('monitoring', None)"
    driver(f"{opening}\ndef main():\n  muster.Run({name!r}, 0)\n  {ending}\nif status := main(): sys.exit(status)")
    assert record_of(name)["state"] == state


@pytest.mark.parametrize(("status", "state"), [(0, "finished"), (None, "finished"), (3, "failed")])
def test_there_an_exit_with_what_main_returns_tells_its_status(name, status, state):
    opening = "import sys\nvars(sys).pop('monitoring', None)\nimport muster"
    main = f"def main():\n  muster.Run({name!r}, 0)\n  return {status}"
    driver(f"{opening}\n{main}\nsys.exit(main())")
    assert record_of(name)["state"] == state


def test_an_outage_counts_in_the_workers_seconds_and_a_calls_age(doomed_cluster):
    with muster.Run("night", 1, cluster=doomed_cluster.nodes) as night:
        night.executor.submit(time.sleep, 600)
        eventually(lambda: night._board.line.status()["working"])
        taken_by = time.monotonic()
        for number in signal.SIGSTOP, signal.SIGCONT:
            time.sleep(5 * (number == signal.SIGCONT))
            for node in doomed_cluster.nodes[:2]:
                doomed_cluster.signal(node, number)

        def has_caught_up():
            millis, status = 1000 * (time.monotonic() - taken_by), night._board.line.status()
            return status["calls"] and min(status["worker_millis"], status["calls"][0]["millis"]) > millis - 1000

        eventually(has_caught_up)
        night.cancel()


def test_a_record_lasts_through_restarts_of_drivers_and_nodes_and_a_killed_driver_has_crashed(
    doomed_cluster, monkeypatch
):
    monkeypatch.setenv("MUSTER_CLUSTER", ",".join(doomed_cluster.nodes))
    driver("import muster, os; muster.Run('killed', workers=0); os.kill(os.getpid(), 9)")
    with pytest.raises(ValueError, match="seven"), muster.Run("night", workers=1) as night:
        night.executor.submit(int, "seven").result()
    failed = record_of("night")
    assert (failed["state"], [error["function"] for error in failed["errors"]]) == ("failed", ["int", ""])
    command("local", "stop", "--dir", doomed_cluster.folder)
    command("local", "start", "--dir", doomed_cluster.folder)
    assert record_of("night") == failed

    muster.Run("night", workers=0).close()
    again = record_of("night")
    assert (again["state"], again["drivers"], again["error_count"]) == ("finished", 2, 2)
    assert (again["started"], again["errors"]) == (failed["started"], failed["errors"])
    assert again["worker_seconds"] >= failed["worker_seconds"] > 0
    muster.Run("night", workers=0).close()
    assert [record_of("night")[key] for key in ("drivers", "errors", "worker_seconds")] == [1, [], 0]
    assert awaited("killed", lambda found: found["state"] != "running")["state"] == "crashed"


@pytest.mark.parametrize("growth", ["trees", "levels"])
def test_a_fit_reports_its_trees(name, growth):
    import numpy

    from muster.sklearn import RandomForestClassifier

    rows = numpy.random.default_rng(0).random((200, 3))
    with muster.Run(name, workers=1) as night:
        RandomForestClassifier(5, growth=growth, oob_score=False, run=night).fit(rows, rows[:, 0] > 0.5)
    assert "progress: done, 5 of 5 trees" in command("runs", name)


def test_the_time_left_follows_the_trees_so_far(monkeypatch):
    fit = FitProgress(10)
    for now, step, left in (
        (100, fit.begin_growing, None),
        (104, fit.add_tree, 36),
        (105, fit.add_tree, 20),
        (110, int, 15),
        (130, int, None),
    ):
        with monkeypatch.context() as patch:
            patch.setattr(time, "monotonic", lambda now=now: now)
            step()
            assert fit.seconds_left() == left


def test_the_time_left_leaves_out_the_trees_of_an_earlier_driver(name, monkeypatch):
    def seconds_left_after(night, times):
        night._record.fit = fit = FitProgress(100)
        for now, step in zip(times, [fit.begin_growing, *[fit.add_tree] * 100]):
            monkeypatch.setattr(fits, "time", SimpleNamespace(monotonic=lambda now=now: now))
            step()
        return night._record._report()["progress"]["seconds_left"]

    with pytest.raises(ZeroDivisionError), muster.Run(name, 0) as first:
        _ = seconds_left_after(first, range(81)) / 0
    with muster.Run(name, 0) as second:
        assert seconds_left_after(second, [0] + [1] * 80) is None
        assert seconds_left_after(second, [0] + [1] * 80 + [2, 3]) == 18


def test_a_report_fits_its_limit_and_keeps_the_first_and_last_errors():
    failures = Failures()
    for number in range(1000):
        failures.add(ValueError(), str(number), trace="\x01" * 20_000, printed="\x01" * 1500)
    assert [each["function"] for each in failures.kept] == ["0", "1", "2", "995", "996", "997", "998", "999"]
    failures.kept[-1]["traceback"] = "short"
    packed = recorder._packed({"calls": [{"function": "\x01" * 120}] * 100, "errors": failures.kept})
    assert len(packed) <= 48 << 10
    assert [json.loads(packed)["errors"][end]["function"] for end in (0, -1)] == ["0", "999"]


def test_no_part_of_a_token_is_left_where_printed_text_is_cut(capsys):
    printed = Printed()
    for length in range(1400, 3100, 7):
        with printed:
            print(TOKEN + " " * length)
        assert "cdef" not in printed.last_lines()
    assert TOKEN in capsys.readouterr().out
