"""A call runs with what its driver had, and a driver gets nothing that was another's."""

import contextlib
import decimal
import operator
import os
import random
import subprocess
import sys
import uuid
from pathlib import Path

import cloudpickle
import joblib
import like_a_pool
import numpy
import pytest
from conftest import fails_with, output_of, python
from known_bugs import known_bug, should

import muster
import muster.worker
from muster._fleet import variables_of

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture
def name(run):
    return uuid.uuid4().hex


def as_process(event):
    path = {"PYTHONPATH": str(Path(muster.__file__).parents[1])}
    return subprocess.Popen([sys.executable, "-m", "muster.worker"], env={**os.environ, **path, **variables_of(event)})


@contextlib.contextmanager
def failing(name, workers=1, **settings):
    with contextlib.suppress(ConnectionAbortedError), muster.Run(name, workers, **settings) as night:
        yield night
        raise ConnectionAbortedError


@pytest.mark.parametrize("seed", range(3))
def test_a_drawn_program_prints_what_it_prints_with_a_process_pool(name, tmp_path, seed):
    for path, text in {**like_a_pool.FILES, "driver.py": like_a_pool.program(seed)}.items():
        (tmp_path / path).parent.mkdir(exist_ok=True)
        (tmp_path / path).write_text(text)
    flags = ["-u", "-B", "-W", "ignore", *["-O"] * (seed % 2)]
    pools, runs = (
        output_of(python(*flags, tmp_path / "driver.py", kind, name + kind, "--day", "monday")).splitlines()
        for kind in ("pool", "run")
    )
    assert runs == pools
    assert runs[-1] == "last"


@pytest.mark.parametrize("launch", [None, as_process])
def test_a_worker_that_starts_while_its_driver_is_elsewhere_follows_it_back(name, tmp_path, monkeypatch, launch):
    (tmp_path / "other").mkdir()
    monkeypatch.chdir(tmp_path)
    with muster.Run(name, 1, launch=launch) as night:
        os.chdir("other")
        if launch is None:  # A launched one starts only with the first call.
            os.kill(night.executor.submit(os.getpid).result(), 9)
        assert night.executor.submit(os.getcwd).result() == str(tmp_path / "other")
        os.chdir(tmp_path)
        assert night.executor.submit(os.getcwd).result() == str(tmp_path)


def test_a_driver_in_a_deleted_folder_reads_no_other_folders_files(name, tmp_path, monkeypatch):
    (tmp_path / "gone").mkdir()
    (tmp_path / "rows").touch()
    monkeypatch.chdir(tmp_path)
    with muster.Run(name, 1) as night:
        assert night.executor.submit(os.path.exists, "rows").result()
        os.chdir("gone")
        (tmp_path / "gone").rmdir()
        is_found = night.executor.submit(os.path.exists, "rows").result()
        os.chdir(tmp_path)
    assert not is_found


def test_a_variable_reaches_local_workers_but_not_the_cluster(name, monkeypatch):
    with muster.Run(name, 1) as night:
        monkeypatch.setenv("PASSWORD", "swordfish")
        assert night.executor.submit(os.getenv, "PASSWORD").result() == "swordfish"
        assert b"swordfish" not in b"".join(night._board.codes(night._driver).all().values())


def test_a_launched_workers_call_sees_no_event_and_can_open_a_run(name):
    def inner():
        left = [key for key in ("MUSTER_TICKET", "MUSTER_NAMESPACE", "MUSTER_DRIVER") if key in os.environ]
        with muster.Run(f"{name}-inner", 1) as night:
            return left, night.executor.submit(pow, 2, 10).result(60)

    with muster.Run(name, 1, launch=as_process) as night:
        assert night.executor.submit(inner).result() == ([], 1024)


@pytest.mark.parametrize(("vectors", "kind"), [("auto", "ndarray"), ("numpy", "ndarray"), ("array", "array")])
def test_a_calls_client_has_its_runs_arrays_and_stays_open(name, vectors, kind):
    def read():
        with muster.worker.client() as client:
            return type(client.value("votes").get()).__name__, client.counter("made").add()

    with muster.Run(name, 1, vectors=vectors) as night:
        night.client.value("votes").set(numpy.array([1, 2]))
        assert [night.executor.submit(read).result() for _ in range(2)] == [(kind, 1), (kind, 2)]


FORKS = """
import os, sys, joblib, muster
with muster.Run(sys.argv[1], 1) as run, joblib.parallel_config(backend="muster"):
    waiting = run.executor.submit(lambda: __import__("muster.worker").worker.client().value("go").wait())
    if not os.fork():
        parallel = lambda: joblib.Parallel()([joblib.delayed(str)("child's")])
        for use in lambda: run.executor.submit(str, 1), parallel, lambda: run.share(1), waiting.cancel, run.cancel:
            try:
                use()
            except RuntimeError as error:
                print("only the process that opened" in str(error), flush=True)
        run.executor.shutdown()
        os._exit(0)
    os.wait()
    run.client.value("go").set(1)
    print(run.executor.submit(str, "parent's").result(60))
"""


def test_a_forked_child_cannot_use_its_parents_run(name):
    assert output_of(python("-W", "ignore", "-c", FORKS, name)).split() == ["True"] * 5 + ["parent's"]


def test_joblib_submits_no_more_calls_at_once_than_n_jobs(name, monkeypatch):
    unfinished = []
    with muster.Run(name, 3) as night, joblib.parallel_config(backend="muster"):
        futures, submit = [], night.executor._submit

        def counting(*arguments):
            futures.append(submit(*arguments))
            unfinished.append(sum(not future.done() for future in futures))
            return futures[-1]

        monkeypatch.setattr(night.executor, "_submit", counting)
        assert joblib.Parallel(2, batch_size=1)(joblib.delayed(abs)(-n) for n in range(20)) == list(range(20))
    assert max(unfinished) <= 2


REUSES = """
import sys, muster, muster.worker
def call(reads):
    return muster.worker.client().counter("made").add(), reads and sys.argv[-1]
with muster.Run(sys.argv[1], 1, reuse=True) as run:
    print(*run.executor.submit(call, False).result(), *run.executor.submit(call, True).result(), flush=True)
    run._leave()
"""


def test_a_result_that_may_depend_on_the_command_line_is_reused_only_with_the_same(name):
    printed = [output_of(python("-c", REUSES, name, day)).strip() for day in ("monday", "monday", "tuesday")]
    assert printed == ["1 False 2 monday", "1 False 2 monday", "1 False 3 tuesday"]


@known_bug("nothing notes which variables a call has read, and others differ at every start")
def test_a_result_that_depends_on_a_variable_is_reused_only_with_the_same(name, monkeypatch):
    seen = []
    for rate in "1", "100":
        monkeypatch.setenv("RATE", rate)
        with failing(name, reuse=True) as night:
            seen.append(night.executor.submit(os.getenv, "RATE").result())
    should(seen == ["1", "100"], seen)


def add_up(client, how, amount, **terms):
    client = client or muster.worker.client()
    tasks = client.team("totals", 4, **terms).level(0) if how == "team" else client.tasks("totals", 4, **terms)
    tasks.wait() if how == "wait" and amount > 1 else tasks.run(lambda task: task.counter("total").add(amount))
    return client.counter("total").get()


@pytest.mark.parametrize("how", ["loop", "wait", "team"])
@pytest.mark.parametrize("opening", [failing, muster.Run])
def test_a_later_driver_is_refused_the_tasks_that_an_earlier_one_did(name, how, opening):
    with opening(name, 1) as night:
        assert night.executor.submit(add_up, None, how, 1).result() == add_up(night.client, how, 1) == 4
    with failing(name) as night:
        for client in None, night.client:
            assert "reuse=True" in str(night.executor.submit(add_up, client, how, 100).exception())
        with fails_with(muster.DidNotHappenError, muster.Status.FAILED):
            add_up(night.client.with_deadline(60), how, 100)
    with muster.Run(name, 0, reuse=True) as night:
        assert add_up(night.client, how, 1) == 4


def test_a_later_driver_may_use_a_set_that_has_a_job_or_no_task_done(name):
    for _ in range(2):
        with failing(name, 0) as night:
            assert add_up(night.client, "loop", 1, job="ones") == 4
    with failing(name, 0) as night:
        assert not night.client.tasks("others", 4).wait(limit=0)
    with failing(name, 0) as night:
        for _ in range(2):
            night.client.tasks("others", 4).run(lambda task: task.counter("others done").add())
        assert night.client.counter("others done").get() == 4


def printed_by(name, folder, definitions, calls, **modules):
    for module, text in modules.items():
        (folder / f"{module}.py").write_text(text)
    opening = f"with muster.Run({name!r}, 1) as run:\n    each = lambda *call: list(run.executor.map(*call))"
    (folder / "driver.py").write_text(f"import muster\n{definitions}\n{opening}\n    print({calls})")
    return output_of(python("-B", folder / "driver.py")).strip()


@known_bug("a worker imports each module afresh")
def test_a_drivers_assignment_to_a_module_reaches_calls(name, tmp_path):
    definitions = "import config; config.RATE = 2"
    seen = printed_by(name, tmp_path, definitions, "each(lambda _: config.RATE, [0])", config="RATE = 1")
    should(seen == "[2]", seen)


SQUARES = "TABLE.update({n: n * n for n in range(1000)})"
LAZY_TABLES = {
    "flag in another module": f"""
import state
from state import TABLE
def load(): {SQUARES}; state.loaded = True
def get(key):
    if not state.loaded: load()
    return TABLE.get(key, 0)
""",
    "private setter": f"""
_loaded, TABLE = False, {{}}
def _mark(value):
    global _loaded
    _loaded = value
def get(key):
    if not _loaded: {SQUARES}; _mark(True)
    return TABLE.get(key, 0)
""",
    "flag in a dict": f"""
_status, TABLE = {{"loaded": False}}, {{}}
def _load(status): {SQUARES}; status["loaded"] = True
def get(key):
    if not _status["loaded"]: _load(_status)
    return TABLE.get(key, 0)
""",
    "connection": """
import sqlite3
def get(key):
    import state
    if not state.loaded: state.connection = sqlite3.connect(":memory:"); state.loaded = True
    return state.connection.execute("select ? * ?", (key, key)).fetchone()[0]
""",
}


@pytest.mark.parametrize("shape", LAZY_TABLES)
def test_a_worker_loads_for_itself_what_its_driver_has_loaded_lazily(name, tmp_path, shape):
    modules = {"table": LAZY_TABLES[shape], "state": "loaded, TABLE, connection = False, {}, None"}
    assert printed_by(name, tmp_path, "import table; table.get(1)", "each(table.get, [2, 3])", **modules) == "[4, 9]"


def test_an_import_in_a_call_leaves_what_the_call_has_set(name, tmp_path):
    definitions = """
import config, model
config.RATE = 2
def bill(rate):
    config.RATE = rate
    from model import go
    return go()
"""
    modules = {"config": "RATE = 1", "model": "import config\ndef go(): return config.RATE"}
    assert printed_by(name, tmp_path, definitions, "each(bill, [10, 20, 30])", **modules) == "[10, 20, 30]"


def test_an_import_in_a_call_leaves_what_other_imports_have_registered(name, tmp_path):
    definitions = "import registry, a\ndef rates(_):\n    import b, a\n    return ''.join(sorted(registry.RATES))"
    modules = {"registry": "RATES = {}", **{each: f"import registry; registry.RATES[{each!r}] = 1" for each in "ab"}}
    assert printed_by(name, tmp_path, definitions, "*each(rates, [0, 1])", **modules) == "ab ab"


def test_all_of_joblibs_batches_have_the_decimal_context_of_their_start(name):
    with muster.Run(name, 2), joblib.parallel_config(backend="muster"), joblib.Parallel(2, batch_size=1) as parallel:
        for digits in 4, 6, 28:
            with decimal.localcontext(decimal.Context(digits)):
                thirds = parallel(joblib.delayed(operator.truediv)(decimal.Decimal(1), 3) for _ in range(12))
            assert set(map(str, thirds)) == {"0." + "3" * digits}


def test_a_workers_import_does_not_undo_the_drivers_decimal_context(name, tmp_path):
    money = "import decimal\ndecimal.getcontext().prec = 9\ndef share(parts): return str(decimal.Decimal(1) / parts)"
    definitions = "import decimal, money; decimal.getcontext().prec = 2"
    assert printed_by(name, tmp_path, definitions, "*each(money.share, [3, 6])", money=money) == "0.33 0.17"


SEEDED = {
    "script's Random": ("own = random.Random()", "own.seed(1)", "own.random()"),
    "script's RandomState": ("own = numpy.random.RandomState()", "own.seed(1)", "own.normal()"),
    **{
        bits: ("", f"own = numpy.random.Generator(numpy.random.{bits}(1))", "own.integers(2**32, dtype='u4')")
        for bits in ("PCG64", "Philox", "MT19937")
    },
    "random": ("from random import gauss", "random.seed(1)", "gauss(0, 1)"),
    "numpy": ("from numpy.random import normal", "numpy.random.seed(1)", "normal()"),
    "scipy": ("from scipy.stats import norm; NOISES = [norm(0, 1)]", "numpy.random.seed(1)", "NOISES[0].rvs()"),
}


@pytest.mark.parametrize("kind", SEEDED)
def test_seeded_calls_draw_different_numbers_and_repeat_them(name, kind):
    opening, seeding, drawing = SEEDED[kind]
    script = {"__name__": "__main__", "random": random, "numpy": numpy}
    exec(f"{opening}\ndef draw(_=None): return {drawing}\n{seeding}", script)
    alone, rounds = [script["draw"]() for _ in range(1500)], []
    with muster.Run(name, 2) as night:
        for _ in range(3):
            exec(seeding, script)
            rounds.append(list(night.executor.map(script["draw"], range(8))))
            assert [script["draw"]() for _ in range(1500)] == alone
    assert rounds == [rounds[0]] * 3
    assert (len(set(rounds[0])), rounds[0][0]) == (8, alone[0])


def test_a_librarys_generator_is_copied_as_an_argument(name):
    from scipy.stats import norm

    numpy.random.seed(0)
    with muster.Run(name, 2) as night:
        drawn = [*night.executor.map(lambda own: own.normal(), [numpy.random.mtrand._rand] * 3)]
        drawn += night.executor.map(lambda own: own.rvs(), [norm(0, 1)] * 3)
    assert drawn == [numpy.random.normal()] * 6


def test_a_call_can_seed_imported_functions_and_leaves_no_seed_behind(name, tmp_path):
    definitions = "import random\nfrom random import randrange\ndef draw(n): random.seed(n); return randrange(10**9)"
    calls = "each(draw, [1, 2]) == [draw(1), draw(2)]"
    rest = "len({(each(draw, [1]), each(lambda _: random.random(), [0]))[1][0] for _ in range(3)})"
    assert printed_by(name, tmp_path, definitions, f"{calls}, {rest}") == "True 3"


STAGES = """
import os, sys, muster, early
with muster.Run(sys.argv[1], 1) as run:
    os.environ["STAGE"] = "test"
    import late
    print(*(run.executor.submit(module.stages).result() for module in (early, late)))
"""


def test_a_worker_imports_a_module_in_the_environment_that_its_driver_did(name, tmp_path, monkeypatch):
    text = (
        "import os\nAT_IMPORT = os.getenv('STAGE', 'live')\ndef stages(): return AT_IMPORT + '/' + os.environ['STAGE']"
    )
    for module in "early", "late":
        (tmp_path / f"{module}.py").write_text(text)
    monkeypatch.chdir(tmp_path)
    assert output_of(python("-B", "-c", STAGES, name)) == "live/test test/test\n"


@known_bug("nothing tells a worker when an import inside a call ends")
def test_and_so_it_does_when_the_calls_own_code_imports_it(name, tmp_path):
    calls = "os.environ.update(STAGE='test') or each(lambda _: __import__('early').STAGE, [0])"
    seen = printed_by(name, tmp_path, "import os, early", calls, early="import os; STAGE = os.getenv('STAGE', 'live')")
    should(seen == "['live']", seen)


def test_a_command_line_reaches_local_workers_but_not_the_cluster(name, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["night.py", "--password", "swordfish"])
    with muster.Run(name, 1) as night:
        assert night.executor.submit(lambda: sys.argv[2].upper()).result() == "SWORDFISH"
        stored = [night._board.codes(night._driver).all(), night._board.line.reports(0)]
        assert all(stored)
        assert "swordfish" not in repr(stored)


def test_a_launched_worker_has_the_command_line_too(name, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["night.py", "monday"])
    with muster.Run(name, 1, launch=as_process) as night:
        assert night.executor.submit(lambda: sys.argv).result() == ["night.py", "monday"]


def test_a_later_driver_is_refused_a_team_at_a_level_that_nobody_has_begun(name):
    with failing(name, 0) as night:
        add_up(night.client, "team", 1)
    with failing(name, 0) as night, fails_with(muster.DidNotHappenError, muster.Status.FAILED):
        night.client.team("totals", 4).level(2).wait(limit=0)


LEAVES = """
import atexit, sys, time, muster, muster.worker
def late():
    time.sleep(0.2)
    return bytes(20_000_000)
launch = lambda event: muster.worker.handler({**event, "idle": 0.3})
run = muster.Run(sys.argv[1], 1, launch=launch if sys.argv[2] == "launched" else None)
run.executor.submit(late).add_done_callback(lambda future: print(len(future.result())))
atexit.register(print, "cleaned up")
"""


@pytest.mark.parametrize("workers", ["local", "launched"])
def test_a_program_that_ends_still_launches_workers_fetches_results_and_calls_back(name, workers):
    assert output_of(python("-c", LEAVES, name, workers)) == "20000000\ncleaned up\n"
    muster.Run(name, 0).cancel()  # A run that was never closed keeps its results.
