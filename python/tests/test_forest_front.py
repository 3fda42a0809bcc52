"""How often a fit reads its files, and what it does when reads fail or room is short."""

import mmap
import os
import pickle
import re
import shutil
import threading
import uuid

import fsspec
import numpy
import pandas
import pyarrow
import pytest
from conftest import output_of, python
from drawn_forests import counted, nodes_of, on_threads
from sklearn.metrics import r2_score

import muster
import muster.worker
from muster._forest import files, front, harvest, out_of_bag, shelf, shifts, staff, table
from muster._forest.job import Job
from muster._lake import Table, open_table
from muster._run import storage
from muster._storage import Place, retries
from muster._storage.systems import System
from muster.sklearn import RandomForestClassifier, RandomForestRegressor, _training


@pytest.fixture(scope="module")
def lake(tmp_path_factory):
    """A large file of many row groups, and small ones. No one task takes so many cells."""
    folder, random = tmp_path_factory.mktemp("lake"), numpy.random.default_rng(0)
    rows = pandas.DataFrame(random.random((40_000, 30), numpy.float32)).rename(columns="f{}".format)
    rows["y"] = rows.f0 + rows.f1 * rows.f2
    rows[:30_000].to_parquet(folder / "a.parquet", row_group_size=2500, index=False)
    for k in range(10):
        rows[30_000 + 1000 * k :][:1000].to_parquet(folder / f"b{k}.parquet", index=False)
    return folder


def fitted(lake, run=None, trees=40):
    forest = RandomForestRegressor(trees, max_depth=11, max_features=3, oob_score=True, growth="levels", random_state=0)
    return forest.set_params(run=run).fit(lake, "y").oob_prediction_.tobytes()


@pytest.fixture(scope="module")
def expected(lake):
    return fitted(lake)


@pytest.mark.parametrize(("memory", "most_reads"), [(2 << 30, 1), (4 << 20, 3)])
def test_a_worker_reads_a_piece_again_only_if_it_has_no_room_to_hold_it(
    run, lake, expected, monkeypatch, memory, most_reads
):
    monkeypatch.setattr(_training, "has_room", lambda *_: True)
    reads = counted(monkeypatch, Table, "read", lambda _, piece: piece)
    with on_threads(worker_memory=memory) as night:
        assert fitted(lake, night) == expected
    assert (min(reads.values()), max(reads.values())) == (1, most_reads)


@pytest.mark.parametrize(("memory", "at_once"), [(2 << 30, 4), (100 << 20, 1)])
def test_remote_files_are_read_side_by_side_only_if_they_are_small(tmp_path, monkeypatch, memory, at_once):
    rows = pandas.DataFrame({"x": numpy.random.default_rng(0).random(50_000), "y": 1.0})
    for number in range(4):
        fsspec.filesystem("memory").pipe(f"{tmp_path}/{number}", rows.to_parquet())
    own, pieces = open_table(f"memory://{tmp_path}", "y", has_classes=False)
    together, threads, read = threading.Barrier(at_once), set(), Table.read
    monkeypatch.setattr(
        Table, "read", lambda *all: (threads.add(threading.get_ident()), together.wait(60), read(*all))[2]
    )
    assert [each.piece for each in files._count(staff.Desk(shelf.Shelf(), memory), own, pieces).found] == pieces
    assert len(threads) == at_once


def test_class_weight_costs_no_further_read(tmp_path, monkeypatch):
    rows = pandas.DataFrame({"x": range(90), "y": numpy.arange(90) % 9 // 4})
    rows.to_parquet(tmp_path / "0")
    forest = RandomForestClassifier(3, class_weight={0: 0, 1: 0.1, 2: 7}, growth="levels", random_state=0)
    expected = nodes_of(forest.fit(rows[["x"]], rows.y))
    monkeypatch.setattr(staff.Desk, "hold", lambda *_: None)
    reads = counted(monkeypatch, Table, "read")
    assert (nodes_of(forest.fit(tmp_path, "y")), reads[None]) == (expected, 3)


@pytest.mark.parametrize("has_room", [False, True])
def test_a_worker_fetches_a_categorys_values_again_only_if_it_does_not_hold_its_rows(
    run, tmp_path, monkeypatch, has_room
):
    codes = numpy.arange(40_000) % 10_000
    rows = pandas.DataFrame({"shop": [f"shop {code} of many" for code in codes], "y": codes % 7 * 1.0})
    rows.to_parquet(lake := tmp_path / "lake")
    forest = RandomForestRegressor(2, max_depth=3, growth="levels", random_state=0)
    expected, fetched, read = nodes_of(forest.fit(lake, "y")), [], pyarrow.decompress
    if not has_room:
        monkeypatch.setattr(staff.Desk, "hold", lambda *_: None)

    def note(*arguments):
        data = read(*arguments)
        fetched.append(b"shop 9999 of many" in bytes(data))
        return data

    monkeypatch.setattr(pyarrow, "decompress", note)
    with on_threads(storage=tmp_path / "storage") as night:
        assert nodes_of(forest.set_params(run=night).fit(lake, "y")) == expected
    assert sum(fetched) == 1 + 1 + (not has_room)  # The driver's tally, the sums' terms, and then once at most.


def test_threads_merge_their_results_in_rounds(monkeypatch):
    here = staff.Here(1)
    stages = counted(monkeypatch, here, "parcels", lambda stage: len(stage.items))
    assert here.merged(staff.Stage("", lambda _desk, _terms, item: item, None, range(300)), sum) == 44850
    assert list(stages) == [300, 19, 2]


def test_a_range_of_rows_costs_only_its_own_pages_of_the_catalogue(monkeypatch):
    monkeypatch.setattr(front, "_PARTS_OF_A_PAGE", 4)
    rows, own = numpy.arange(100), shelf.Shelf()
    whole = front.Binned(rows, front.Lots(rows, rows, None), rows, rows)
    catalogue = front.Catalogue.of(own, [front.Part(k, 5, whole.part(slice(k, k + 5)), None) for k in range(0, 100, 5)])
    for first, end, pages in (0, 100, 5), (20, 40, 1), (19, 41, 3), (99, 100, 1):
        gets = counted(monkeypatch, own, "get", type)
        found = front.Binned.together(list(catalogue.rows_between(own, slice(first, end))))
        assert (found.bins.tolist(), gets[list]) == (list(range(first, end)), pages)


def fail(shift, order):
    if order.name == "dismissed":
        shift.map.set(shifts.OCCASION, "")
    raise shelf.LostError("the forest has ended")


@pytest.mark.parametrize("name", ["wanted", "dismissed"])
def test_a_worker_reports_no_error_once_it_is_dismissed(run, name):
    summons = shifts.Summons(shelf.Place("forest", None, False), "now", 1 << 30, 1)
    with on_threads() as night:
        night.client.map("forest").set(shifts.OCCASION, "now")
        summons.order(night.client, 0).set(pickle.dumps(shifts.Order(name, 1, 1, fail)))
        assert (night.executor.submit(shifts.work, summons, 0, 0).exception() is None) == (name == "dismissed")


@pytest.mark.parametrize(("bound", "most"), [("_MOST_DESCENTS", 150_000), ("_MOST_TREE_BYTES", 1 << 20)])
def test_no_task_out_of_bag_takes_all_of_a_large_forests_trees(run, lake, expected, monkeypatch, bound, most):
    """It might not end within a worker's life."""
    monkeypatch.setattr(out_of_bag, bound, most)
    trees = counted(monkeypatch, out_of_bag, "_trees_in", lambda _desk, forest, _rows: len(forest.trees))
    with on_threads(workers=2) as night:
        assert fitted(lake, night) == expected
    assert 1 < max(trees) <= 20


def test_each_stage_out_of_bag_frees_the_one_before_it(run, lake, expected, tmp_path, monkeypatch):
    monkeypatch.setattr(out_of_bag, "_MOST_DESCENTS", 100_000)

    def polls(*_):
        return sum(b"Poll" in path.read_bytes()[:100] for path in tmp_path.rglob("*") if path.is_file())

    stages = counted(monkeypatch, out_of_bag, "_trees_in", polls)
    with on_threads(storage=tmp_path) as night:
        assert fitted(lake, night) == expected
    assert stages == {0: 1, 1: 7}


def test_a_fit_on_a_run_that_has_ended_names_the_cure(run, lake):
    with on_threads(name="yesterday") as night:
        pass
    with pytest.raises(RuntimeError, match=r"the run 'yesterday' has ended.*set_params\(run="):
        fitted(lake, night)


def test_small_files_share_a_task_and_a_large_one_is_cut(run, lake, monkeypatch):
    sizes, bin_rows = [], front.Front.parts

    def note(own, *arguments):
        sizes.extend(numpy.diff([bundle.first_row for bundle in own.bundles], append=40_000))
        return bin_rows(own, *arguments)

    monkeypatch.setattr(front.Front, "parts", note)
    with on_threads(workers=2, worker_memory=64 << 20) as night:
        fitted(lake, night)
    assert len(sizes) == 4
    assert 7000 <= min(sizes) <= max(sizes) <= 13_000


def test_each_worker_makes_one_call_and_the_driver_touches_no_bins(run, lake, expected, s3, monkeypatch):
    def is_working_file(place, *_):
        return "/muster-" in place.path

    reads = [counted(monkeypatch, Place, way, is_working_file) for way in ("read", "read_ranges")]
    writes = counted(monkeypatch, storage, "write", lambda *all: len(all[2]))
    with muster.Run(uuid.uuid4().hex, 2, storage=s3) as night:
        calls = counted(monkeypatch, night.executor, "submit")
        assert fitted(lake, night) == expected
        assert not fsspec.filesystem("s3", skip_instance_cache=True).du(s3)
    assert calls[None] == 2
    assert sum(writes) < 300_000  # The edges. The bins take over a million bytes.
    assert 0 < sum(own[True] for own in reads) <= 40 + 2 + 2  # Trees, surveys and scores.


class Outage:
    """Has one kind of request fail during one stage, a number of times. It is the table's or else the storage's."""

    def __init__(self, monkeypatch, stage, owner, name, failures):
        method = {"read": "cat_file", "write": "open"}[name]
        self.failures, self.is_due, ask, give = failures, False, System.ask, muster._forest.job.Job._give

        def note(job, order, terms):
            self.is_due = order.name.startswith(stage)
            give(job, order, terms)

        def ask_or_fail(system, asked, path, *arguments, **options):
            is_meant = asked == method and path.endswith(".parquet") == (owner is Table)
            if is_meant and self.is_due and self.failures > 0:
                self.failures -= 1
                raise ConnectionResetError("the store is away")
            return ask(system, asked, path, *arguments, **options)

        monkeypatch.setattr(muster._forest.job.Job, "_give", note)
        monkeypatch.setattr(System, "ask", ask_or_fail)
        monkeypatch.setattr(staff.Desk, "hold", lambda *_: None)


each_read = pytest.mark.parametrize(
    ("stage", "owner", "name"),
    [
        *((stage, Table, "read") for stage in ("census", "survey", "bin")),
        *((stage, storage, "write") for stage in ("survey", "bin", "trees")),
        *((stage, storage, "read") for stage in ("trees", "out-of-bag")),
    ],
)


@each_read
def test_a_read_or_write_that_fails_for_a_while_is_tried_again(
    run, lake, expected, tmp_path, monkeypatch, stage, owner, name
):
    outage = Outage(monkeypatch, stage, owner, name, failures=3)
    with on_threads(storage=tmp_path) as night:
        assert fitted(lake, night) == expected
    assert outage.failures == 0


@each_read
def test_one_that_keeps_failing_names_its_file_and_the_next_driver_has_the_finished_work(
    run, lake, expected, tmp_path, monkeypatch, stage, owner, name
):
    monkeypatch.setattr(retries, "SECONDS_OF_TRYING", 0.2)
    outage, night = Outage(monkeypatch, stage, owner, name, failures=10**9), uuid.uuid4().hex
    words = "reading .*/a.parquet" if owner is Table else "-forest-[0-9a-f]+/[0-9a-f]{32}"
    with pytest.raises(OSError, match=f"{words}.*the store is away"), on_threads(name=night, storage=tmp_path) as first:
        fitted(lake, first)
    outage.failures, steps = 0, ["census", "survey", "bin", "trees", "out-of-bag"]
    done = [
        counted(monkeypatch, *step) for step in [(front.Survey, "of"), (front.Binning, "apply"), (table.Table, "grow")]
    ]
    with on_threads(2, night, storage=tmp_path) as second:
        assert fitted(lake, second) == expected
    assert [bool(counts) for counts in done] == [step >= steps.index(stage) for step in (1, 2, 3)]
    assert not list(tmp_path.glob("*/*"))


@pytest.mark.parametrize(("stage", "is_drivers"), [("survey", False), ("bin", False), ("bin", True)])
def test_nobody_waits_for_a_write_that_hangs(run, lake, expected, tmp_path, monkeypatch, stage, is_drivers):
    hung, is_freed, write, give = [], threading.Event(), storage.write, Job._give

    def hang_once(*arguments):
        if (b"Stage" in arguments[2][:100]) != is_drivers:
            return write(*arguments)
        monkeypatch.setattr(storage, "write", write)
        hung.append(is_freed.wait(60))
        return write(*arguments)

    def note(job, order, terms):
        if order.name.startswith("trees"):
            is_freed.set()
        if order.name.startswith(stage):
            monkeypatch.setattr(storage, "write", hang_once)
        give(job, order, terms)

    monkeypatch.setattr(Job, "_give", note)
    with on_threads(storage=tmp_path) as night:
        assert fitted(lake, night) == expected
    assert set(hung) == {True}


def test_a_fits_first_write_is_tried_again_too(run, lake, expected, tmp_path, monkeypatch):
    outage = Outage(monkeypatch, "", storage, "write", failures=2)
    outage.is_due = True
    with on_threads(storage=tmp_path) as night:
        assert fitted(lake, night) == expected
    assert outage.failures == 0


def test_a_closed_run_frees_what_a_failed_fit_left(run, lake, tmp_path, monkeypatch):
    monkeypatch.setattr(retries, "SECONDS_OF_TRYING", 0)
    Outage(monkeypatch, "out-of-bag", storage, "read", failures=10**9)
    with on_threads(storage=tmp_path) as night:
        with pytest.raises(OSError, match="the store is away"):
            fitted(lake, night)
        assert list(tmp_path.glob("*/*"))
    assert not list(tmp_path.glob("*/*"))


def test_the_next_driver_grows_new_trees_if_a_file_has_other_contents_with_the_same_size_and_time(
    run, tmp_path, monkeypatch
):
    def predicted(night, labels):
        (path := tmp_path / "0.csv").write_text("x,y\n" + "".join(f"{k},{y}\n" for k, y in enumerate(labels)))
        os.utime(path, (1e9, 1e9))
        forest = RandomForestRegressor(1, bootstrap=False, growth="levels", random_state=0, run=night)
        return forest.fit(path, "y").predict(pandas.DataFrame({"x": [0, 1]})).tolist()

    with on_threads() as night:
        with monkeypatch.context() as failing:
            failing.setattr(_training._trees.LazyTrees, "of", lambda *_: open(tmp_path))  # noqa: SIM115
            with pytest.raises(IsADirectoryError):
                predicted(night, [3, 4])
        assert predicted(night, [5, 6]) == [5, 6]


@pytest.mark.parametrize("growth", ["auto", "levels"])
def test_the_driver_loads_no_loop_beside_its_own_work(run, lake, monkeypatch, growth):
    """Numba's compiler would swallow the fit's warnings."""
    threads = counted(monkeypatch, _training, "load_survey_loops", threading.current_thread)
    with on_threads() as night:
        RandomForestRegressor(1, max_depth=1, growth=growth, run=night).fit(lake, "y")
    assert list(threads) == [threading.current_thread()] * (growth == "levels")


def test_a_file_that_changes_between_two_readings_fails_the_fit(lake, monkeypatch):
    read, seen = files.Reading.of, set()

    def changing(table, cells, texts):
        reading, piece = read(table, cells, texts), (cells.url, cells.rows_before)
        reading.rows.features[0, 0] += piece in seen
        seen.add(piece)
        return reading

    monkeypatch.setattr(files.Reading, "of", changing)
    monkeypatch.setattr(staff.Desk, "hold", lambda *_: None)
    with pytest.raises(ValueError, match=r"a\.parquet has changed during the training"):
        fitted(lake)


def test_a_launched_run_with_no_storage_says_at_once_that_the_cluster_lacks_the_room(run, lake, monkeypatch):
    surveys = counted(monkeypatch, front.Front, "survey")
    with on_threads() as night:
        night.client.namespaces.set_quota(night.namespace, 3 << 19)
        with pytest.raises(muster.DidNotHappenError, match="give the run storage="):
            fitted(lake, night)
    assert not surveys


@pytest.mark.filterwarnings("ignore:the forest may take")
def test_so_does_one_whose_trees_would_fill_the_nodes_heaps(run, lake):
    with on_threads() as night, pytest.raises(muster.DidNotHappenError, match="give the run storage="):
        RandomForestRegressor(200_000, growth="levels", run=night).fit(lake, "y")


@pytest.mark.filterwarnings("error::UserWarning")
def test_an_absurdly_large_forest_is_named_before_it_grows(lake):
    with pytest.raises(UserWarning, match=r"take 728 GB: raise min_samples_leaf"):
        RandomForestRegressor(200_000, growth="levels").fit(lake, "y")


@pytest.mark.parametrize("is_on_s3", [False, True])
def test_trees_beyond_the_drivers_room_stay_in_storage_and_work_after_the_run(
    run, lake, tmp_path, request, monkeypatch, caplog, is_on_s3
):
    folder = request.getfixturevalue("s3") if is_on_s3 else tmp_path
    forest = RandomForestRegressor(5, max_features=1, growth="levels", random_state=0)
    expected = nodes_of(forest.fit(lake, "y"))
    monkeypatch.setattr(harvest, "_MOST_FETCHED_BYTES", 1)
    with on_threads(storage=folder) as night:
        forest.set_params(run=night).fit(lake, "y")
    (kept,) = re.findall("trees or out-of-bag predictions stay in (.*) until", caplog.text)
    system, path = fsspec.url_to_fs(kept, skip_instance_cache=True)
    assert len(system.find(path)) == 4
    assert nodes_of(pickle.loads(pickle.dumps(forest))) == expected


def test_the_driver_fetches_trees_while_an_earlier_one_is_late(run, lake, tmp_path, monkeypatch):
    forest = RandomForestRegressor(4, max_features=1, oob_score=True, growth="levels", random_state=0)
    with pytest.warns(UserWarning, match="every tree drew"):
        expected, first = (nodes_of(forest.fit(lake, "y")), forest.oob_score_), forest.estimators_[0].random_state
    fetched, are_there, grow, fetch = [], threading.Event(), table.Table.grow, harvest.Harvest._fetched_or_left

    def grow_late(own, seed):
        assert seed != first or are_there.wait(60)
        return grow(own, seed)

    def note(own, parcel):
        fetched.append(parcel)
        if len(fetched) == 3:
            are_there.set()
        return fetch(own, parcel)

    monkeypatch.setattr(table.Table, "grow", grow_late)
    monkeypatch.setattr(harvest.Harvest, "_fetched_or_left", note)
    with on_threads(2, storage=tmp_path) as night, pytest.warns(UserWarning, match="every tree drew"):
        forest.set_params(run=night).fit(lake, "y")
    assert ((nodes_of(forest), forest.oob_score_), len(fetched)) == (expected, 4)


@pytest.mark.parametrize("has_storage", [False, True])
def test_many_rows_predictions_out_of_bag_stay_out_of_the_drivers_memory(run, lake, tmp_path, monkeypatch, has_storage):
    forest = RandomForestRegressor(20, max_depth=4, max_features=3, oob_score=True, growth="levels", random_state=0)
    expected, score = forest.fit(lake, "y").oob_prediction_, forest.oob_score_
    targets = pandas.concat(map(pandas.read_parquet, sorted(lake.iterdir()))).y
    assert score == pytest.approx(r2_score(targets[~numpy.isnan(expected)], expected[~numpy.isnan(expected)]), 1e-6)
    monkeypatch.setattr(out_of_bag, "MOST_HELD_BYTES", 1000)
    with on_threads(storage=tmp_path if has_storage else None) as night:
        forest.set_params(run=night).fit(lake, "y")
    assert (forest.oob_score_, "oob_prediction_" in vars(forest)) == (score, not has_storage)
    for working_files in tmp_path.glob("muster-*"):  # As the advised lifecycle rule would.
        shutil.rmtree(working_files)
    assert pickle.loads(pickle.dumps(forest)).oob_prediction_.tobytes() == expected.tobytes()
    assert (forest.oob_prediction_.tobytes(), hasattr(forest, "oob_decision_function_")) == (expected.tobytes(), False)
    owner = forest.oob_prediction_
    while isinstance(owner, numpy.ndarray):
        owner = owner.base
    assert isinstance(owner, mmap.mmap)


LOOPS = """
import sys, numpy
from muster._forest import warming
from muster._forest.loops import cells, depth_first, histograms, nodes

def signatures():
    loops = [each for module in (cells, depth_first, histograms, nodes) for each in vars(module).values()]
    return sum(len(loop.signatures) for loop in loops if hasattr(getattr(loop, "_cache", 0), "_cache_file"))

warming.compile_loops()
before, needs = signatures(), {"sklearn", "pandas", "joblib"} & set(sys.modules)
import muster.sklearn as forests
X = numpy.random.default_rng(0).integers(999, size=(3000, 3))
for kind in forests.RandomForestClassifier, forests.RandomForestRegressor:
    for weights in None, X[:, 0] / 7:
        for rows in X, X[:, :1]:
            forests._training.has_room = lambda *_: rows is X
            kind(20, min_samples_leaf=2, oob_score=True, growth="levels").fit(rows, X[:, 1] % 3, weights).predict(rows)
print(before > 0, signatures() - before, needs)
"""


def test_an_images_build_compiles_every_loop_that_a_worker_needs():
    assert output_of(python("-c", LOOPS)) == "True 0 set()\n"


def test_a_stage_out_of_bag_is_named_by_where_its_slices_are_cut(lake, monkeypatch):
    """The same rows in files of other sizes have other cuts, and a later driver must not join its slices to those."""
    calls, score = [], out_of_bag.score_in_parts
    monkeypatch.setattr(_training, "score_in_parts", lambda *all: calls.append(all) or score(*all))
    fitted(lake)
    (_, key, forest, parts, origin), here = calls[0], staff.Here(len(calls[0][3]))
    names = counted(monkeypatch, here, "parcels", lambda stage: stage.name)
    moved = [parts[0], parts[1]._replace(first_row=parts[1].first_row + 1), *parts[2:]]
    for own in parts, moved, parts:
        score(here, key, forest, own, origin)
    assert list(names.values()) == [2, 1]
