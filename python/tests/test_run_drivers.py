"""Which results a run's later drivers get, and which code and which run a call belongs to."""

import contextlib
import importlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import uuid
from concurrent.futures import BrokenExecutor, ThreadPoolExecutor
from pathlib import Path

import cloudpickle
import joblib
import numpy
import pytest
from conftest import eventually, output_of, python
from proxy import Proxy

import muster
import muster.worker
from muster._run import results, stranding

cloudpickle.register_pickle_by_value(sys.modules[__name__])


@pytest.fixture
def name(run):
    return uuid.uuid4().hex


@pytest.fixture
def program(name, tmp_path):
    """Runs a script that lies in `tmp_path` from another folder. It ends only when its workers close its output."""
    (tmp_path / "current").mkdir()
    environment = {**os.environ, "PYTHONPATH": str(Path(muster.__file__).parents[1]), "PYTHONDONTWRITEBYTECODE": "1"}

    def run(text, *arguments):
        (tmp_path / "driver.py").write_text(f"import os, sys, time, muster, muster.worker\nNAME = {name!r}\n{text}")
        command = [sys.executable, "-u", tmp_path / "driver.py", *map(str, arguments)]
        options = {"cwd": tmp_path / "current", "env": environment, "timeout": 120}
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, **options).stdout.strip()

    return run


@contextlib.contextmanager
def failing(name, **settings):
    with (
        contextlib.suppress(ConnectionAbortedError),
        muster.Run(name, **{"workers": 1, "reuse": True, **settings}) as night,
    ):
        yield night
        raise ConnectionAbortedError


def count(*_):
    return muster.worker.client().counter("made").add()


def in_thread(event):
    return muster.worker.handler({**event, "idle": 0.3})


ENDINGS = """
def calls():
    with muster.Run(NAME, workers=1, reuse=True) as run:
        yield call(run)

def call(run):
    print(run.executor.submit(lambda: muster.worker.client().counter("made").add()).result())

if sys.argv[1] == "abandoned generator":
    next(calls())
elif sys.argv[1] == "never closed":
    call(muster.Run(NAME, workers=1, reuse=True))
else:
    with muster.Run(NAME, workers=1, reuse=True) as run:
        call(run)
        exec(sys.argv[1])
"""


@pytest.mark.parametrize(
    ("ending", "second"),
    [
        ("sys.exit(0)", "2"),
        ("sys.exit()", "2"),
        ("abandoned generator", "2"),
        ("never closed", "2"),
        ("run.executor.submit(os._exit, 78).exception()", "2"),
        ("sys.exit(1)", "1"),
        ("os.fork() or sys.exit(0); os.wait(); sys.exit(1)", "1"),
    ],
)
def test_only_a_driver_that_failed_leaves_its_results(program, ending, second):
    assert [program(ENDINGS, ending), program(ENDINGS, ending)] == ["1", second]


def test_a_driver_says_once_that_it_carries_on(name, caplog):
    with failing(name, workers=0):
        assert "carrying on" not in caplog.text
    for _ in range(2):
        muster.Run(name, workers=0, reuse=True).close()
    assert caplog.text.count("carrying on") == 1


def test_an_ended_runs_worker_does_not_answer_the_next(name):
    def slow_at_first():
        if (number := count()) == 1:
            muster.worker.client().value("go").wait()
        return number

    with ThreadPoolExecutor() as pool:
        with failing(name, workers=0) as first:
            first.executor.submit(slow_at_first)
            late = pool.submit(in_thread, first.event)
            eventually(first.client.counter("made").get)
        muster.Run(name, workers=0, reuse=True).close()
        with muster.Run(name, workers=0, reuse=True) as last:
            future = last.executor.submit(slow_at_first)
            last.client.value("go").set(True)
            late.result()
            in_thread(last.event)
            assert future.result() == 2


EDITED = """
import dataclasses, typing, pricing

@dataclasses.dataclass
class Order(typing.Generic[typing.TypeVar("T")]):
    net: int

def bill(order):
    return Order(pricing.price(order.net)), muster.worker.client().counter("made").add()

with muster.Run(NAME, workers=1, reuse=True) as run:
    order, made = run.executor.submit(bill, Order(100)).result()
    print(type(order) is Order, order.net, made)
    os.kill(os.getpid(), 9)
"""


def test_a_result_is_reused_unless_a_module_that_its_worker_imported_has_changed(program, tmp_path):
    (tmp_path / "pricing.py").write_text("def price(net):\n    from taxes.vat import RATE\n    return net + RATE")
    (tmp_path / "taxes").mkdir()
    (tmp_path / "taxes/vat.py").write_text("RATE = 20")
    assert [program(EDITED), program(EDITED)] == ["True 120 1"] * 2
    (tmp_path / "taxes/vat.py").write_text("RATE = 25")
    assert program(EDITED) == "True 125 2"
    (tmp_path / "pricing.py").write_text("def price(net): return net")
    assert program(EDITED) == "True 100 3"


VERSIONED = """
import importlib
sys.path.append(sys.argv[1])
with muster.Run(NAME, workers=1, reuse=True) as run:
    print(run.executor.submit(lambda: importlib.import_module("fast").VERSION).result())
    os.kill(os.getpid(), 9)
"""


def test_a_result_is_not_reused_after_a_compiled_package_is_installed_again(program, tmp_path):
    package = tmp_path / "site-packages/fast"
    package.mkdir(parents=True)
    shutil.copy(importlib.import_module("pandas._libs.byteswap").__file__, package)
    for version in "12":
        (package / "__init__.py").write_text(f"from . import byteswap\nVERSION = {version}")
        assert program(VERSIONED, package.parent) == version


def test_a_result_is_not_reused_after_a_module_that_only_workers_have_has_changed(program, tmp_path):
    text = VERSIONED.replace("sys.path.append(sys.argv[1])", "folder = sys.argv[1]")
    text = text.replace("lambda:", "lambda: sys.path.append(folder) or")
    (tmp_path / "elsewhere").mkdir()
    seen = []
    for version in "12":
        (tmp_path / "elsewhere/fast.py").write_text(f"VERSION = {version}")
        seen.append(program(text, tmp_path / "elsewhere"))
    assert seen == ["1", "2"]


def test_a_result_is_reused_while_a_module_that_only_workers_have_stays_the_same(program, tmp_path):
    (tmp_path / "elsewhere").mkdir()
    (tmp_path / "elsewhere/fast.py").touch()
    text = """
def call(folder):
    sys.path.append(folder)
    import fast
    return muster.worker.client().counter("made").add()

with muster.Run(NAME, workers=int(sys.argv[2]), reuse=True) as run:
    futures = [run.executor.submit(call, sys.argv[1]) for _ in range(3)]
    print(*[future.result() for future in futures] if run.workers else (futures[2].running(), futures[2].cancel()))
    os.kill(os.getpid(), 9)
"""
    printed = [program(text, tmp_path / "elsewhere", workers) for workers in (1, 1, 0, 1)]
    assert printed == ["1 2 3", "1 2 3", "False True", "1 2 4"]


def test_a_cancelled_calls_old_result_is_gone_even_if_the_collector_hears_of_it_first(program, tmp_path):
    (tmp_path / "elsewhere").mkdir()
    (tmp_path / "elsewhere/fast.py").touch()
    text = """
import threading
from muster._run.dispatch import Dispatch
from muster._run.results import Results

def call(folder):
    sys.path.append(folder)
    import fast
    return muster.worker.client().counter("made").add()

def free_late(*arguments, plain=Results.free):
    is_freeing.set()
    time.sleep(0.5)
    plain(*arguments)

with muster.Run(NAME, workers=int(sys.argv[2]), reuse=True) as run:
    future, is_freeing, withdraw = run.executor.submit(call, sys.argv[1]), threading.Event(), Dispatch.withdraw
    if not run.workers:
        Results.free, Dispatch.withdraw = free_late, lambda *arguments: withdraw(*arguments) and is_freeing.wait(60)
    print(future.result() if run.workers else future.cancel())
    os.kill(os.getpid(), 9)
"""
    assert [program(text, tmp_path / "elsewhere", workers) for workers in (1, 0, 1)] == ["1", "True", "2"]


def test_a_restart_redoes_nothing_though_only_its_workers_import_large_packages(program):
    text = """
def call():
    import pandas, sklearn.ensemble
    return muster.worker.client().counter("made").add()

with muster.Run(NAME, workers=1, reuse=True) as run:
    print(run.executor.submit(call).result())
    os.kill(os.getpid(), 9)
"""
    assert [program(text), program(text)] == ["1", "1"]


def test_a_worker_that_has_other_code_than_the_driver_gives_no_result(program, tmp_path):
    (tmp_path / "pricing.py").write_text("def price(): return 1")
    text = """
import pricing
with muster.Run(NAME, workers=1) as run:
    with open(pricing.__file__, "w") as file:
        file.write("def price(): return 2")
    print(run.executor.submit(pricing.price).exception())
"""
    assert "another version of the module pricing" in program(text)


def test_local_workers_find_modules_and_files_as_the_driver_does(program, tmp_path):
    (tmp_path / "added").mkdir()
    for path in ("features.py", "current/features.py", "added/extras.py"):
        (tmp_path / path).write_text(f"def where(): return {path!r}")
    (tmp_path / "current/logging.py").write_text("raise ImportError")
    text = """
import features
with muster.Run(NAME, workers=1) as run:
    print(run.executor.submit(features.where).result(30))
    sys.path.append(sys.argv[1])
    os.chdir(sys.argv[1])
    import extras
    print(run.executor.submit(extras.where).result(), *run.executor.submit(os.listdir).result())
"""
    assert program(text, tmp_path / "added").split() == ["features.py", "added/extras.py", "extras.py"]


def test_workers_that_cannot_start_fail_the_run(name, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "not a number")
    with pytest.raises(BrokenExecutor, match="ended as they started"), muster.Run(name, workers=1) as night:
        night.executor.submit(int).result(30)


def test_workers_end_with_a_killed_driver_whose_forked_child_lives_on(program, tmp_path):
    text = """
with muster.Run(NAME, workers=1) as run:
    print(run.executor.submit(abs, -1).result())
    if child := os.fork():
        with open(sys.argv[1], "w") as file:
            print(child, file=file)
        os.kill(os.getpid(), 9)
    os.close(1)
    time.sleep(200)
"""
    try:
        assert program(text, tmp_path / "child") == "1"
    finally:
        os.kill(int((tmp_path / "child").read_text()), signal.SIGKILL)


def test_a_launched_worker_serves_only_the_driver_that_launched_it(name):
    ended = []
    with failing(name, launch=lambda event: ended.append(muster.worker.handler({**event, "idle": 600}))) as first:
        first.executor.submit(int).result()
    with failing(name, workers=0) as second:
        future = second.executor.submit(float)
        eventually(lambda: ended or future.done())
        assert ended == [{"calls": 1}]


@pytest.mark.parametrize("ending", ["run.cancel()", "raise KeyboardInterrupt", "os.kill(os.getpid(), 9)"])
def test_the_programs_that_a_call_started_end_with_its_worker(program, ending):
    text = """
import subprocess
with muster.Run(NAME, workers=1) as run:
    run.executor.submit(subprocess.run, "(touch begun; sleep 60; echo outlived) & wait", shell=True)
    while not os.path.exists("begun"):
        time.sleep(0.01)
    print("begun")
    exec(sys.argv[1])
"""
    assert program(text, ending) == "begun"


def test_workers_on_threads_of_one_process_each_belong_to_their_own_run(name):
    def count_when_told():
        client = muster.worker.client()
        client.value("begun").set(True)
        client.value("go").wait()
        with ThreadPoolExecutor() as pool:
            return count(), repr(pool.submit(count).exception())

    with failing(name, launch=in_thread) as one, failing(f"{name}-2", launch=in_thread) as other:
        futures, seen = [], []
        for night in (one, other):
            futures.append(night.executor.submit(count_when_told))
            night.client.value("begun").wait()
        for night, future in zip((one, other), futures):
            night.client.value("go").set(True)
            seen.append(future.result()[1])
        assert [night.client.counter("made").get() for night in (one, other)] == [1, 2]
        assert "several runs" in seen[0]


def test_joblib_uses_the_run_of_its_own_thread(name):
    both_open = threading.Barrier(3, timeout=60)

    def count_by_joblib(calls):
        with joblib.parallel_config(backend="muster"):
            return max(joblib.Parallel()(joblib.delayed(count)() for _ in range(calls)))

    def drive(calls):
        with muster.Run(f"{name}-{calls}", workers=1) as night:
            both_open.wait()
            count_by_joblib(calls)
            both_open.wait()
            return night.client.counter("made").get()

    with ThreadPoolExecutor() as pool:
        made = pool.map(drive, [3, 5])
        both_open.wait()
        of_neither = pool.submit(count_by_joblib, 1).exception()
        both_open.wait()
        assert list(made) == [3, 5]
    assert "several runs" in str(of_neither)
    with muster.Run(name, workers=1), ThreadPoolExecutor() as pool:
        muster.Run(f"{name}-inner", workers=0).close()
        assert (count_by_joblib(1), pool.submit(count_by_joblib, 1).result()) == (1, 2)


def doubled(first, second):
    return first + second, count()


def double_on(night):
    rows = numpy.arange(400_000.0)
    total, made = night.executor.submit(doubled, night.share(rows - 1), night.share(rows + 1)).result()
    assert numpy.array_equal(total, rows * 2)
    return made


def test_a_restart_with_storage_redoes_nothing(name, tmp_path):
    for _ in range(2):
        with failing(name, storage=tmp_path) as night:
            assert double_on(night) == 1


@pytest.mark.parametrize("harm", [Path.unlink, lambda file: file.write_bytes(bytes(file.stat().st_size))])
@pytest.mark.parametrize("second_folder", ["first", "second"])
def test_a_restart_does_without_the_files_that_were_lost_or_damaged(name, tmp_path, harm, second_folder):
    with failing(name, storage=tmp_path / "first") as night:
        assert double_on(night) == 1
    for file in list(tmp_path.glob("first/*/*")):
        harm(file)
    with muster.Run(name, workers=1, reuse=True, storage=tmp_path / second_folder) as night:
        assert double_on(night) == 2
    assert not list(tmp_path.glob("*/*/*"))


def test_files_are_synced_and_checked_and_go_when_the_run_is_cancelled(name, tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    with muster.Run(name, workers=1, storage=tmp_path) as night:
        shared = night.share(numpy.ones(100_000))
        (file,) = tmp_path.glob("*/*")
        file.write_bytes(bytes(800_000))
        assert "damaged" in str(night.executor.submit(numpy.sum, shared).exception())
        assert {file.stat().st_ino, file.parent.stat().st_ino} <= set(synced)
        night.cancel()
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("url", ["dir://inner::file://{}", "simplecache::file://{}/inner"])
def test_the_storages_url_keeps_its_chain(name, tmp_path, url):
    with muster.Run(name, workers=1, storage=url.format(tmp_path)) as night:
        assert double_on(night) == 1
        assert len(list(tmp_path.glob("inner/*/*"))) == 3
    assert not list(tmp_path.glob("inner/*/*"))


def test_a_driver_that_is_slow_to_close_deletes_nothing_of_its_successors(name, monkeypatch):
    is_clearing, may_clear, delete = threading.Event(), threading.Event(), muster.Map.delete

    def delete_late(handle):
        if not is_clearing.is_set():
            is_clearing.set()
            may_clear.wait(60)
        return delete(handle)

    first = muster.Run(name, workers=0)
    first.share(numpy.ones(100_000))
    monkeypatch.setattr(muster.Map, "delete", delete_late)
    with ThreadPoolExecutor() as pool:
        closing = pool.submit(first.close)
        assert is_clearing.wait(60)
        with failing(name, workers=0) as second:
            future = second.executor.submit(numpy.sum, second.share(numpy.ones(100_000)))
            may_clear.set()
            closing.result()
            in_thread(second.event)
            assert future.result(30) == 100_000


def test_the_results_of_drivers_that_keep_failing_do_not_pile_up(name, monkeypatch):
    monkeypatch.setattr(results, "_KEPT_BYTES", 1 << 20)
    for number in range(5):
        with failing(name, launch=in_thread) as night:
            assert night.client.map("run/data").size() == min(number, 2)
            night.executor.submit(bytes, night.share(bytes(400_000 + number))).result()


#: Its time limit runs from its first call. It counts its stay in short sleeps, which a busy machine slows too.
TIMED_WORKER = """
import json, os, sys, threading, time, muster.worker
from muster._run.serving import Worker

def seconds_left(worker, real=Worker.seconds_left):
    if not worker.calls_made:
        worker._end = time.monotonic() + vars(worker).setdefault("allowed", real(worker))
    return real(worker)

def count():
    while not time.sleep(0.01):
        stay.append(0.01 * os.path.exists(sys.argv[2]))

Worker.seconds_left, stay = seconds_left, []
threading.Thread(target=count, daemon=True).start()
try:
    muster.worker.handler(json.loads(sys.argv[1]))
finally:
    print(sum(stay))
"""


def test_a_worker_whose_cluster_has_gone_leaves_at_its_time_limit(name, cluster, tmp_path):
    with muster.Run(name, workers=0) as night, contextlib.ExitStack() as ending:
        future = night.executor.submit(int)
        with Proxy(cluster.nodes[0]) as proxy:
            event = {**night.event, "cluster": proxy.address, "nodes": "only-given", "seconds": 8, "idle": 600}
            worker = ending.enter_context(python("-c", TIMED_WORKER, json.dumps(event), tmp_path / "gone"))
            ending.callback(worker.kill)
            ending.callback(future.cancel)
            future.result(60)
        (tmp_path / "gone").touch()
        assert float(worker.communicate(timeout=120)[0]) < 12


def test_a_launched_worker_whose_cluster_has_gone_leaves_without_a_time_limit_too(name, cluster, monkeypatch):
    def launch(event):
        muster.worker.handler({**event, "cluster": proxy.address, "nodes": "only-given", "idle": 600})
        if is_gone.is_set():
            has_left.set()

    monkeypatch.setattr(muster.worker, "SECONDS_WITHOUT_CLUSTER", 0)
    monkeypatch.setattr(stranding, "_LONGEST_PAUSE_SECONDS", 0.1)
    is_gone, has_left = threading.Event(), threading.Event()
    with muster.Run(name, workers=1, launch=launch) as night:
        with Proxy(cluster.nodes[0]) as proxy:
            night.executor.submit(int).result()
            is_gone.set()
        assert has_left.wait(60)


def test_joblib_uses_the_only_open_run_on_a_thread_whose_own_is_closed(name):
    muster.Run(f"{name}-earlier", workers=0).close()
    with (
        ThreadPoolExecutor() as pool,
        contextlib.closing(pool.submit(muster.Run, name, workers=1).result()),
        joblib.parallel_config(backend="muster"),
    ):
        assert joblib.Parallel()([joblib.delayed(count)()]) == [1]


def test_joblib_forgets_a_closed_run_that_was_changed_or_entered_again(name):
    with muster.Run(f"{name}-earlier", workers=0) as earlier:
        earlier.workers = 3
    with earlier:
        pass
    with muster.Run(name, workers=1), ThreadPoolExecutor() as pool:
        assert pool.submit(joblib.Parallel, backend="muster").result()([joblib.delayed(count)()]) == [1]


def test_an_edited_module_does_not_fail_calls_that_never_use_it(program, tmp_path):
    (tmp_path / "pricing.py").write_text("def price(): return 1")
    text = """
import importlib, pricing
with muster.Run(NAME, workers=1) as run:
    run.executor.submit(pricing.price).result()
    with open(pricing.__file__, "w") as file:
        file.write("def price(): return 20")
    importlib.reload(pricing)
    square = run.executor.submit(pow, 3, 2)
    print(square.exception() or square.result())
"""
    assert program(text) == "9"


@pytest.mark.xfail(strict=True, raises=ImportError, reason="nothing can replace a process of the user's own")
def test_nor_does_an_edit_fail_other_calls_on_a_worker_that_the_user_started(name, tmp_path, monkeypatch):
    (tmp_path / "edited_by_hand.py").write_text("def price(): return 1")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.chdir(tmp_path)
    pricing = importlib.import_module("edited_by_hand")
    with muster.Run(name, workers=0) as night, contextlib.ExitStack() as ending:
        event = {**night.event, "idle": 600}
        worker = ending.enter_context(python("-c", f"import muster.worker; muster.worker.handler({event})"))
        ending.callback(worker.kill)
        assert night.executor.submit(pricing.price).exception() is None
        (tmp_path / "edited_by_hand.py").write_text("def price(): return 20")
        importlib.reload(pricing)
        assert night.executor.submit(pow, 3, 2).result() == 9


def test_workers_follow_an_edit_once_the_driver_has_reloaded_the_module(program, tmp_path):
    (tmp_path / "pricing.py").write_text("def price(): return 1")
    text = """
import importlib, pathlib, pricing, threading

def show(function):
    future = run.executor.submit(function)
    print(type(future.exception()).__name__ if future.exception() else future.result())

with muster.Run(NAME, workers=1) as run:
    run.executor.submit(lambda: threading.Thread(target=time.sleep, args=[600]).start()).result()
    pathlib.Path(pricing.__file__).write_text("def price(): return 20")
    show(pricing.price)
    show(int)
    importlib.reload(pricing)
    show(pricing.price)
    pathlib.Path(pricing.__file__).write_text("def price(): return 300")
    importlib.reload(pricing)
    show(pricing.price)
"""
    assert program(text).split() == ["ImportError", "0", "20", "300"]


@pytest.mark.parametrize("patch", ["pricing.price.__code__ = (lambda: 20).__code__", "pricing.RATE = 20"])
def test_no_worker_answers_for_a_module_that_autoreload_has_patched(program, tmp_path, patch):
    source = "RATE = 1\ndef price(): return RATE"
    (tmp_path / "pricing.py").write_text(source)
    text = f"""
import importlib, pathlib, pricing, types

def show():
    future = run.executor.submit(lambda: pricing.price())
    print(type(future.exception()).__name__ if future.exception() else future.result())

with muster.Run(NAME, workers=1) as run:
    show()
    pathlib.Path(pricing.__file__).write_text({source.replace("1", "20")!r})
    show()
    sys.modules["IPython.extensions.autoreload"] = types.ModuleType("autoreload")
    {patch}
    show()
    importlib.reload(pricing)
    show()
"""
    assert program(text).split() == ["1", "1", "ImportError", "20"]


def test_a_run_loads_no_lazy_module(program, tmp_path):
    (tmp_path / "plots.py").write_text("import a_library_that_is_missing")
    text = """
import importlib.util
spec = importlib.util.find_spec("plots")
spec.loader = importlib.util.LazyLoader(spec.loader)
sys.modules["plots"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules["plots"])
with muster.Run(NAME, workers=1) as run:
    print(run.executor.submit(pow, 3, 2).result())
"""
    assert program(text) == "9"


@pytest.mark.parametrize(
    ("later", "outcome"), [("pass", "1"), ("path.write_text('price = lambda: 20')", "ImportError")]
)
def test_the_version_of_a_module_that_was_loaded_by_its_path_is_known(program, tmp_path, later, outcome):
    text = f"""
import importlib.util, pathlib
path = pathlib.Path({str(tmp_path / "pricing.py")!r})
path.write_text("def price(): return 1")
spec = importlib.util.spec_from_file_location("pricing", path)
pricing = sys.modules["pricing"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(pricing)
{later}
with muster.Run(NAME, workers=1) as run:
    future = run.executor.submit(pricing.price)
    print(type(future.exception()).__name__ if future.exception() else future.result())
"""
    assert program(text) == outcome


@pytest.mark.parametrize("again", ["pass", "pricing = sys.modules['pricing'] = importlib.util.module_from_spec(spec)"])
def test_workers_follow_a_module_that_is_run_again_from_its_old_spec(program, tmp_path, again):
    (tmp_path / "pricing.py").write_text("def price(): return 1")
    text = f"""
import importlib.util, pathlib, pricing
spec = pricing.__spec__
with muster.Run(NAME, workers=1) as run:
    print(run.executor.submit(pricing.price).result())
    pathlib.Path(spec.origin).write_text("def price(): return 20")
    {again}
    spec.loader.exec_module(pricing)
    print(run.executor.submit(pricing.price).result())
"""
    assert program(text).split() == ["1", "20"]


LOAD = """
import importlib.machinery, importlib.util, pathlib
def load(name, path, **options):
    spec = importlib.util.spec_from_file_location(name, path, **options)
    sys.modules[name] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(sys.modules[name])
    return sys.modules[name]
def outcome(run, function):
    future = run.executor.submit(function)
    return type(future.exception()).__name__ if future.exception() else future.result()
"""


def test_a_private_copy_does_not_change_a_modules_version(program, tmp_path):
    (tmp_path / "pricing.py").write_text("def price(): return 1")
    text = f"""{LOAD}
import pricing
pathlib.Path(pricing.__file__).write_text("def price(): return 20")
pricing.__spec__.loader.exec_module(importlib.util.module_from_spec(pricing.__spec__))
with muster.Run(NAME, workers=1) as run:
    print(outcome(run, pricing.price))
"""
    assert program(text) == "ImportError"


def test_a_call_may_load_another_file_under_a_borrowed_name(program, tmp_path):
    (tmp_path / "pricing.py").write_text("PRICE = 1")
    (tmp_path / "plugin.py").write_text("PRICE = 20")
    text = f"""{LOAD}
import pricing
def borrow():
    load("pricing", {str(tmp_path / "plugin.py")!r})
    return sys.modules.pop("pricing").PRICE
with muster.Run(NAME, workers=1) as run:
    print(outcome(run, borrow))
"""
    assert program(text) == "20"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the object that was put back names no file")
def test_the_driver_may_borrow_the_name_of_a_module_that_replaced_itself(program, tmp_path):
    (tmp_path / "pricing.py").write_text("import sys\nclass Pricing: PRICE = 1\nsys.modules[__name__] = Pricing()")
    (tmp_path / "plugin.py").write_text("PRICE = 20")
    text = f"""{LOAD}
import pricing
load("pricing", {str(tmp_path / "plugin.py")!r})
sys.modules["pricing"] = pricing
with muster.Run(NAME, workers=1) as run:
    print(outcome(run, lambda: __import__("pricing").PRICE))
"""
    assert program(text) == "1"


def test_a_loader_may_have_a_get_code_of_its_own(program, tmp_path):
    text = f"""{LOAD}
class Loader(importlib.machinery.SourceFileLoader):
    def get_code(self, fullname):
        return super().get_code(fullname=fullname)
path = {str(tmp_path / "pricing.py")!r}
pathlib.Path(path).write_text("def price(): return 1")
pricing = load("pricing", path, loader=Loader("pricing", path))
with muster.Run(NAME, workers=1) as run:
    print(outcome(run, pricing.price))
"""
    assert program(text) == "1"


def test_a_lazy_module_has_the_version_that_it_loaded(program, tmp_path):
    (tmp_path / "pricing.py").write_text("PRICE = 1")
    text = """
import importlib.util, pathlib
spec = importlib.util.find_spec("pricing")
spec.loader = importlib.util.LazyLoader(spec.loader)
sys.modules["pricing"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(sys.modules["pricing"])
price = lambda: importlib.import_module("pricing").PRICE
with muster.Run(NAME, workers=1) as run:
    print(run.executor.submit(price).result())
    pathlib.Path(spec.origin).write_text("PRICE = 20")
    print(price(), run.executor.submit(price).result())
"""
    assert program(text).split() == ["1", "20", "20"]


@pytest.mark.parametrize("loading", ["import pricing", "load('pricing', path)"])
def test_an_edit_is_noticed_in_a_module_that_put_an_object_in_its_place(program, tmp_path, loading):
    source = "import sys\nclass Pricing: PRICE = 1\nsys.modules[__name__] = Pricing()"
    (tmp_path / "pricing.py").write_text(source)
    text = f"""{LOAD}
path = {str(tmp_path / "pricing.py")!r}
{loading}
pathlib.Path(path).write_text({source.replace("1", "20")!r})
with muster.Run(NAME, workers=1) as run:
    print(type(run.executor.submit(lambda: __import__("pricing").PRICE).exception()).__name__)
"""
    assert program(text) == "ImportError"


def test_a_call_stops_where_it_loads_another_version_by_its_path(program, tmp_path):
    (tmp_path / "pricing.py").write_text("PRICE = 1")
    text = """
import importlib.util, pathlib, pricing, muster.worker
def sell(path):
    spec = importlib.util.spec_from_file_location("pricing", path)
    module = sys.modules["pricing"] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    muster.worker.client().counter("sold").add(module.PRICE)
pathlib.Path(pricing.__file__).write_text("PRICE = 20")
with muster.Run(NAME, workers=1) as run:
    print(type(run.executor.submit(sell, pricing.__file__).exception()).__name__, run.client.counter("sold").get())
"""
    assert program(text) == "ImportError 0"


def test_a_call_that_meets_another_version_is_not_made(program, tmp_path):
    source = "import muster.worker\ndef sell(): muster.worker.client().counter('sold').add(1)"
    (tmp_path / "pricing.py").write_text(source)
    text = f"""
import pathlib, pricing
with muster.Run(NAME, workers=1) as run:
    pathlib.Path(pricing.__file__).write_text({source.replace("1", "20")!r})
    print(type(run.executor.submit(pricing.sell).exception()).__name__, run.client.counter("sold").get())
"""
    assert program(text) == "ImportError 0"


def test_a_worker_follows_a_module_that_was_saved_during_the_call_that_imported_it(program, tmp_path):
    (tmp_path / "pricing.py").write_text("def price(): return 1")
    text = """
import importlib, pathlib, pricing

def import_and_save():
    import pricing
    pathlib.Path(pricing.__file__).write_text("def price(): return 20")

with muster.Run(NAME, workers=1) as run:
    run.executor.submit(import_and_save).result()
    importlib.reload(pricing)
    print(run.executor.submit(pricing.price).result())
"""
    assert program(text) == "20"


def test_the_workers_program_follows_edits_though_the_user_started_it(name, tmp_path, monkeypatch):
    source = "import os\ndef price(): return os.chdir('/') or {}"
    (tmp_path / "followed_by_hand.py").write_text(source.format(1))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.chdir(tmp_path)
    pricing = importlib.import_module("followed_by_hand")

    def edit(price):
        (tmp_path / "followed_by_hand.py").write_text(source.format(price))
        importlib.reload(pricing)

    with contextlib.ExitStack() as ending:
        with muster.Run(name, workers=0) as first:
            monkeypatch.setenv("MUSTER_NAMESPACE", first.event["namespace"])
            worker = ending.enter_context(python("-m", "muster.worker", "--idle", 600, "--seconds", 900))
            ending.callback(worker.kill)
            assert first.executor.submit(pricing.price).result() == 1
            edit(20)
            assert first.executor.submit(pow, 3, 2).result() == 9
            assert first.executor.submit(pricing.price).result() == 20
        edit(300)
        with muster.Run(name, workers=0, reuse=True) as second:
            assert second.executor.submit(pricing.price).result() == 300
            assert second.executor.submit(muster.worker.seconds_left).result() < 900


@pytest.mark.parametrize("function", ["pricing.price", "shop.sell"])
def test_a_worker_is_not_replaced_by_one_that_would_fail_alike(program, tmp_path, function):
    source = "print('imported', flush=True)\ndef price(): return 1"
    (tmp_path / "pricing.py").write_text(source)
    (tmp_path / "shop.py").write_text("import pricing\ndef sell(): return pricing.price()")
    text = f"""
import pathlib, pricing, shop
with muster.Run(NAME, workers=1) as run:
    pathlib.Path(pricing.__file__).write_text({source.replace("1", "20")!r})
    for _ in range(3):
        print(type(run.executor.submit({function}).exception()).__name__)
    pathlib.Path(pricing.__file__).write_text({source!r})
    print(run.executor.submit({function}).result())
"""
    assert program(text).split() == ["imported", *["ImportError"] * 3, "imported", "1"]


LAUNCHING = """
import importlib, pathlib, subprocess, pricing

def launch(event):
    variables = {"MUSTER_" + key.upper(): value for key, value in event.items()}
    path = os.pathsep.join([os.environ["PYTHONPATH"], sys.argv[1]])
    subprocess.run([sys.executable, "-m", "muster.worker"], env={**os.environ, **variables, "PYTHONPATH": path})

with muster.Run(NAME, workers=1, launch=lambda event: launch({**event, "idle": "600"})) as run:
    first = run.executor.submit(os.getpid).result()
    for _ in range(3):
        print(type(run.executor.submit(pricing.price).exception()).__name__)
    print(run.executor.submit(os.getpid).result() == first)
"""


@pytest.mark.parametrize("folder", ["deployed", "site-packages"])
def test_nor_is_a_launched_worker_whose_files_differ(program, tmp_path, folder):
    (tmp_path / "pricing.py").write_text("def price(): return 1")
    (tmp_path / folder).mkdir()
    (tmp_path / folder / "pricing.py").write_text("def price(): return 20")
    assert program(LAUNCHING, tmp_path / folder).split() == [*["ImportError"] * 3, "True"]


@pytest.mark.parametrize("caught", ["ImportError", "BaseException"])
def test_no_call_goes_on_without_a_module_that_its_worker_refused(program, tmp_path, caught):
    (tmp_path / "shop").mkdir()
    (tmp_path / "shop/till.py").write_text("FEE = 100")
    (tmp_path / "shop/__init__.py").write_text(f"""
import shop.till
try:
    import pricing
except {caught}:
    pricing = None
def sell(): return pricing.price() + shop.till.FEE if pricing else 0
""")
    (tmp_path / "pricing.py").write_text("def price(): return 1")
    text = """
import importlib, pathlib, pricing, shop
with muster.Run(NAME, workers=1) as run:
    pathlib.Path(pricing.__file__).write_text("def price(): return 20")
    for _ in range(2):
        print(type(run.executor.submit(shop.sell).exception()).__name__)
    importlib.reload(pricing)
    print(run.executor.submit(shop.sell).result())
"""
    assert program(text).split() == ["ImportError", "ImportError", "120"]


@pytest.mark.parametrize(
    ("source", "has_bytecode"),
    [
        ("def price(): return 1", False),
        ("class Shop:\n    def price(self): return 1\nprice = Shop().price", False),
        ("RATE = 1\ndef price(): return RATE", True),
        ("RATE = 1\ndef price(): return RATE", False),
    ],
    ids=["function", "method", "constant", "constant without bytecode"],
)
def test_an_edit_before_the_run_opens_is_noticed(program, tmp_path, source, has_bytecode):
    (tmp_path / "pricing.py").write_text(source)
    text = f"""
sys.dont_write_bytecode = {not has_bytecode}
import pathlib, pricing
pathlib.Path(pricing.__file__).write_text({source.replace("1", "20")!r})
with muster.Run(NAME, workers=1) as run:
    print(run.executor.submit(pricing.price).exception())
"""
    assert "another version of the module pricing" in program(text)


IMPORTS_FIRST = """
import importlib, os, pathlib, sys, time, pricing
exec(sys.argv[2])
import muster
with muster.Run(sys.argv[1], workers=1) as run:
    for _ in range(2):
        future = run.executor.submit(pricing.price)
        print(future.exception() or future.result())
        importlib.reload(pricing)
"""
EDIT = "time.sleep(0.1); pathlib.Path(pricing.__file__).write_text('RATE = 20\\ndef price(): return RATE')"


@pytest.mark.parametrize("then", ["pass", "time.sleep(0.1); os.fork() and sys.exit(os.wait()[1])"])
def test_an_edit_is_noticed_in_a_module_that_was_imported_before_muster(name, tmp_path, monkeypatch, then):
    (tmp_path / "pricing.py").write_text("RATE = 1\ndef price(): return RATE")
    monkeypatch.chdir(tmp_path)
    refusal, answer = output_of(python("-B", "-c", IMPORTS_FIRST, name, f"{EDIT}; {then}")).splitlines()
    assert ("reload the module" in refusal, answer) == (True, "20")


def test_nor_does_a_private_copy_hide_that_edit(name, tmp_path, monkeypatch):
    (tmp_path / "pricing.py").write_text("RATE = 1\ndef price(): return RATE")
    monkeypatch.chdir(tmp_path)
    copy = "import muster, importlib.util as u; s = u.find_spec('pricing'); s.loader.exec_module(u.module_from_spec(s))"
    refusal, _ = output_of(python("-B", "-c", IMPORTS_FIRST, name, f"{EDIT}; {copy}")).splitlines()
    assert "reload the module" in refusal


BEFORE_RUN_IS_NAMED = f"""{LOAD}
import os, sys, time
path = pathlib.Path("pricing.py").absolute()
source = path.read_text()
def edit(price):
    time.sleep(0.02)
    path.write_text(source.replace("1", str(price)))
def turn(release):
    time.sleep(0.02)
    os.symlink(release, "next")
    os.replace("next", "current")
def run_into(module, file):
    type(module.__loader__)(module.__name__, file).exec_module(module)
def swap(folder, other):
    os.rename(folder, "gone")
    os.rename(other, folder)
exec(sys.argv[2])
import muster
with muster.Run(sys.argv[1], workers=1) as run:
    print(outcome(run, lambda: __import__("pricing").PRICE))
"""
PLAIN, REPLACED = "PRICE = 1", "import sys\nclass Pricing: PRICE = 1\nsys.modules[__name__] = Pricing()"
FUNCTION = "def price(): return 1\nPRICE = price()"
LIVE = "sys.path.insert(0, 'live'); import pricing; time.sleep(0.02)"


@pytest.mark.parametrize(
    ("source", "steps", "outcome"),
    [
        (PLAIN, "import muster; edit(20); import pricing", "20"),
        (PLAIN, "import muster, pricing; edit(20)", "ImportError"),
        (PLAIN, "import muster, pricing as p; edit(20); p.__spec__.loader.exec_module(p); edit(1)", "ImportError"),
        (PLAIN, "import muster; load('pricing', path); edit(20)", "ImportError"),
        (PLAIN, "import muster, pricing; time.sleep(0.02); path.touch()", "1"),
        (PLAIN, "turn('old'); sys.path.insert(0, 'current'); import pricing; turn('.')", "ImportError"),
        (PLAIN, "sys.path.insert(0, 'live'); import pricing, muster; swap('live', 'old')", "ImportError"),
        (PLAIN, "sys.path.insert(0, 'live'); import pricing, muster", "1"),
        (PLAIN, f"{LIVE}; swap('live', 'old')", "ImportError"),
        (PLAIN, f"{LIVE}; swap('live', 'old'); os.mkdir('live/logs')", "ImportError"),
        (FUNCTION, f"{LIVE}; swap('live', 'old'); os.mkdir('live/logs')", "ImportError"),
        (FUNCTION, f"{LIVE}; os.mkdir('logs'); os.mkdir('live/logs')", "1"),
        (FUNCTION, f"{LIVE}; os.mkdir('logs'); os.chmod('live', 0o700); os.chmod('live/data', 0o700)", "1"),
        (PLAIN, "import muster, pricing; run_into(pricing, 'old/pricing.py')", "ImportError"),
        (REPLACED, "import muster, pricing; edit(20)", "ImportError"),
        (REPLACED, "import muster; load('pricing', path); edit(20)", "ImportError"),
        (REPLACED, "import pricing; edit(20)", "ImportError"),
        (REPLACED, "import pricing", "1"),
    ],
)
def test_no_edit_is_missed_before_the_program_names_run(name, tmp_path, monkeypatch, source, steps, outcome):
    (tmp_path / "pricing.py").write_text(source)
    for folder, text in ("old", source.replace("1", "300") if source == FUNCTION else "PRICE = 300"), ("live", source):
        (tmp_path / folder / "data").mkdir(parents=True)
        (tmp_path / folder / "pricing.py").write_text(text)
    monkeypatch.chdir(tmp_path)
    assert output_of(python("-B", "-c", BEFORE_RUN_IS_NAMED, name, steps)).strip() == outcome


def test_a_module_that_its_process_wrote_before_python_started_is_trusted(name, tmp_path, monkeypatch):
    """A shell that fetches a program often becomes its interpreter."""
    installed = tmp_path / "installed"
    installed.mkdir()
    shutil.copy(Path(muster.__file__).parents[1] / "muster.pth", installed)
    monkeypatch.chdir(tmp_path)
    driver = f"import site; site.addsitedir({str(installed)!r}){IMPORTS_FIRST}"
    shell = f"""
import os, pathlib, sys, time
time.sleep(0.1)
pathlib.Path("pricing.py").write_text("def price(): return 1")
os.execv(sys.executable, [sys.executable, "-c", {driver!r}, {name!r}, "pass"])
"""
    assert output_of(python("-c", shell)).split() == ["1", "1"]


def test_a_module_that_was_reloaded_before_the_run_opens_is_up_to_date(program, tmp_path):
    (tmp_path / "pricing.py").write_text("def price(): return 1\nclass Old:\n    def price(self): return 2")
    text = """
import importlib, pathlib, pricing
pathlib.Path(pricing.__file__).write_text("def price(): return 20")
importlib.reload(pricing)
with muster.Run(NAME, workers=1) as run:
    print(run.executor.submit(pricing.price).result())
"""
    assert program(text) == "20"


def test_aliases_that_a_reload_leaves_behind_do_not_make_a_module_outdated(program, tmp_path):
    source = "def price(): return 1\nclass Shop:\n    def cost(self): return 1\n"
    aliases = "old_price, OldShop, cost = price, Shop, Shop.cost\nclass Gone:\n    borrowed = price"
    (tmp_path / "pricing.py").write_text(source + aliases)
    text = f"""
import importlib, pathlib, pricing
pathlib.Path(pricing.__file__).write_text({source.replace("1", "20")!r})
importlib.reload(pricing)
with muster.Run(NAME, workers=1) as run:
    future = run.executor.submit(pricing.price)
    print(future.exception() or future.result())
"""
    assert program(text) == "20"


def test_a_result_is_not_reused_in_another_folder(program, tmp_path):
    text = """
with muster.Run(NAME, workers=1, reuse=True) as run:
    os.chdir(sys.argv[1])
    print(run.executor.submit(os.getcwd).result())
    os.kill(os.getpid(), 9)
"""
    for folder in tmp_path, tmp_path.parent:
        assert program(text, folder) == str(folder)


def test_a_call_does_not_see_an_attribute_that_its_class_has_lost(program):
    text = """
class Model:
    rate = 1
class Tuned(Model):
    rate = 50
with muster.Run(NAME, workers=1) as run:
    print(run.executor.submit(getattr, Tuned(), "rate").result())
    del Tuned.rate
    print(run.executor.submit(getattr, Tuned(), "rate").result())
"""
    assert program(text).split() == ["50", "1"]


@pytest.mark.parametrize("is_in_config", [False, True])
def test_joblibs_initializer_is_refused(name, is_in_config):
    for_config, for_parallel = ({"initializer": int}, {}) if is_in_config else ({}, {"initializer": int})
    with (
        muster.Run(name, workers=1),
        joblib.parallel_config(backend="muster", **for_config),
        pytest.raises(ValueError, match="initializer"),
    ):
        joblib.Parallel(**for_parallel)([joblib.delayed(int)()])


def test_imports_work_after_the_witness_is_reloaded():
    program = "import importlib, muster; importlib.reload(muster._import_witness); import wave; print(wave.__name__)"
    assert output_of(python("-c", program)) == "wave\n"


def test_imports_work_beside_another_finder_that_asks_all_the_rest():
    program = """
import sys
class Asking:
    def find_spec(self, *search):
        return next(filter(None, (each.find_spec(*search) for each in sys.meta_path if each is not self)), None)
sys.meta_path.insert(0, Asking())
import muster, colorsys
"""
    assert output_of(python("-c", program)) == ""
