import json
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import lightgbm
import numpy
import pytest
import scipy.sparse
from boosting_rank import digest, shard
from conftest import ROOT, fails_with, free_ports, output_of, python

import muster.lightgbm
from muster import DidNotHappenError, Status
from muster.lightgbm import _rounds, _rows

BINARY = {"objective": "binary"}
QUIET = {**BINARY, "num_threads": 1, "verbosity": -1}


@pytest.fixture
def start():
    """Starts ranks. One that is left over would wait for ever."""
    started = []

    def start_rank(run, name, rank, ranks, params, **plan):
        arguments = {"run": run, "name": name, "rank": rank, "ranks": ranks, "params": params, **plan}
        started.append(python(ROOT / "python/tests/boosting_rank.py", json.dumps(arguments)))
        return started[-1]

    yield start_rank
    for process in started:
        process.kill()


def ends(processes):
    return {output_of(process).splitlines()[-1] for process in processes}


def in_threads(ranks, train):
    with ThreadPoolExecutor(ranks) as pool:
        return list(pool.map(train, range(ranks)))


def undisturbed(client, params, ranks=3, name="undisturbed"):
    params = {"num_leaves": 8, "num_threads": 1, "verbosity": -1, **params}
    boosters = in_threads(
        ranks, lambda rank: muster.lightgbm.train(client, name, rank, ranks, params, shard(rank, params), 20)
    )
    return {digest(booster) for booster in boosters}


def test_the_model_is_that_of_lightgbms_own_sockets_with_the_bins_of_all_rows(client):
    """With two ranks, the sockets' sums are rounded once too."""
    first = free_ports(2)
    params = {**BINARY, "num_leaves": 8, "num_threads": 1, "verbosity": -1, "tree_learner": "data"}
    params.update(deterministic=True, force_col_wise=True, machines=f"127.0.0.1:{first},127.0.0.1:{first + 1}")
    whole = numpy.concatenate([shard(rank, params).data for rank in range(2)])

    def over_sockets(rank):
        rows = shard(rank, params)
        rows.reference = lightgbm.Dataset(whole, categorical_feature=[7], params={"verbosity": -1}).construct()
        booster = lightgbm.train({**params, "local_listen_port": first + rank}, rows, 20)
        booster.free_network()
        return digest(booster)

    assert undisturbed(client, BINARY, ranks=2) == set(in_threads(2, over_sockets))


@pytest.mark.parametrize(
    "params",
    [
        {
            "objective": "multiclass",
            "num_class": 3,
            "bagging_fraction": 0.7,
            "bagging_freq": 2,
            "feature_fraction": 0.8,
        },
        {"objective": "l1", "boosting": "dart", "feature_fraction_bynode": 0.6, "force_row_wise": True},
    ],
    ids=["bagging", "dart"],
)
def test_ranks_that_are_killed_and_run_again_give_the_undisturbed_model(run, client, start, params):
    fleet = [start(run, "model", rank, 3, params, dies_after=[13, 1, None][rank]) for rank in range(3)]
    for rank in (1, 0):
        assert fleet[rank].wait(timeout=120) == -signal.SIGKILL
        fleet[rank] = start(run, "model", rank, 3, params)
    assert ends(fleet) == undisturbed(client, params)
    assert client.map("model/checkpoints").size() > 3


def test_a_node_and_a_rank_may_die_together_while_another_runs_twice(doomed_cluster, start, monkeypatch):
    monkeypatch.setenv("MUSTER_CLUSTER", ",".join(doomed_cluster.nodes))
    with muster.Client() as driver:
        run = driver.namespaces.create("boosting").token
    primary = doomed_cluster.primary_of("model")
    fleet = [start(run, "model", rank, 3, BINARY, reports_after=6) for rank in (0, 1, 2, 2)]
    fleet[0].stdout.readline()
    fleet[0].kill()
    doomed_cluster.signal(primary)
    assert fleet[0].wait() == -signal.SIGKILL
    fleet[0] = start(run, "model", 0, 3, BINARY)
    with muster.Client(namespace=run) as client:
        assert ends(fleet) == undisturbed(client, BINARY)


def test_a_finished_training_keeps_no_histograms_and_a_rerun_still_gets_its_model(run, client, start):
    model = ends([start(run, "model", rank, 3, BINARY) for rank in range(3)])
    with fails_with(DidNotHappenError, Status.FAILED):
        client.allreduce("model", 3).total(client.allreduce("model", 3).status()["round"] - 1)
    kept = {key: len(value) for key, value in client.map("model/checkpoints").all().items()}
    assert kept.pop("0") < 9 * 3 * 600 * 8  # For each cell of the bins' sample.
    assert sum(kept.values()) < 150 * 20 * 8  # For each leaf.
    reruns = [start(run, "model", 1, 3, BINARY), start(run, "model", 1, 3, BINARY, rows_of=9)]
    assert ends(reruns[:1]) == model
    assert "not repeating an earlier run" in output_of(reruns[1])


def test_a_rerun_that_differs_or_is_interrupted_fails_alone(run, client, start):
    fleet = [start(run, "model", rank, 2, BINARY, dies_after=[1, None][rank]) for rank in range(2)]
    assert fleet[0].wait(timeout=120) == -signal.SIGKILL
    assert "not repeating an earlier run" in output_of(start(run, "model", 0, 2, BINARY, rows_of=9))
    assert "eta is 0.5 here, but None" in output_of(start(run, "model", 0, 2, {**BINARY, "eta": 0.5}))
    fleet[1].kill()
    interrupted = start(run, "model", 0, 2, BINARY, reports_after=0)
    interrupted.stdout.readline()
    interrupted.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in output_of(interrupted)
    assert ends([start(run, "model", rank, 2, BINARY) for rank in range(2)]) == undisturbed(client, BINARY, ranks=2)


def test_a_rerun_on_other_cores_samples_the_same_rows(run, start):
    goss = {**BINARY, "data_sample_strategy": "goss"}
    model = ends([start(run, "undisturbed", rank, 2, goss, rows=5000) for rank in range(2)])
    fleet = [start(run, "model", rank, 2, goss, rows=5000, dies_after=[None, 3][rank]) for rank in range(2)]
    assert fleet[1].wait(timeout=120) == -signal.SIGKILL
    fleet[1] = start(run, "model", 1, 2, {**goss, "num_threads": 2}, rows=5000)
    assert ends(fleet) == model


def test_a_rerun_on_other_cores_adds_up_sparse_features_alike(client):
    def train(rank, threads=2):
        random = numpy.random.default_rng(rank)
        table = random.normal(size=(20_000, 40)) * (random.random((20_000, 40)) < 0.25)
        rows = lightgbm.Dataset(table, table[:, :3].sum(1), weight=0.999 ** numpy.arange(20_000))
        params = {**QUIET, "objective": "regression", "num_leaves": 15, "num_threads": threads}
        return digest(muster.lightgbm.train(client.with_deadline(60), "model", rank, 2, params, rows, 3))

    assert set(in_threads(2, train)) == {train(1, threads=1)}


def test_categorical_features_must_be_those_of_the_other_ranks_and_the_first_run(client):
    def train(name, rank, categorical):
        table = numpy.random.default_rng(rank).integers(0, 30, (600, 4))
        rows = lightgbm.Dataset(table, table[:, 0] % 2, categorical_feature=categorical)
        try:
            return digest(muster.lightgbm.train(client.with_deadline(60), name, rank, 2, QUIET, rows, 1))
        except muster.lightgbm.DivergedError as error:
            return str(error)

    in_threads(2, lambda rank: train("again", rank, "auto"))
    assert "categorical_feature is [0] here" in train("again", 0, [0])
    for outcome in in_threads(2, lambda rank: train("mixed", rank, ["auto", [0]][rank])):
        assert "categorical_feature is" in outcome
    assert len(set(in_threads(2, lambda rank: train("any order", rank, [[0, 1], [1, 0]][rank])))) == 1


def test_a_rerun_with_other_rows_is_refused_even_before_the_first_tree(client):
    def dies(_):
        raise KeyboardInterrupt

    def until_the_first_tree(rank):
        with pytest.raises(KeyboardInterrupt):
            muster.lightgbm.train(client, "model", rank, 2, QUIET, shard(rank, QUIET), callbacks=[dies])

    dies.before_iteration = True
    in_threads(2, until_the_first_tree)
    with pytest.raises(muster.lightgbm.DivergedError, match="not repeating"):
        muster.lightgbm.train(client.with_deadline(20), "model", 1, 2, QUIET, shard(9, QUIET))


def test_the_checksum_covers_every_form_of_rows(tmp_path):
    class Batches(lightgbm.Sequence):
        def __init__(self, table):
            self.table = table

        def __getitem__(self, index):
            return self.table[index]

        def __len__(self):
            return len(self.table)

    def as_file(table):
        numpy.savetxt(tmp_path / "rows", table)
        return tmp_path / "rows"

    table = numpy.random.default_rng(0).standard_normal((5000, 3))
    changed = table.copy()
    changed[-1, -1] = 0
    forms = numpy.asfortranarray, scipy.sparse.csc_matrix, Batches, as_file, lambda rows: [rows[:9], rows[9:]]
    for form in forms:
        sums = [_rows.checksum(lightgbm.Dataset(form(rows))) for rows in (table, table.copy(), changed)]
        assert sums[0] == sums[1] != sums[2]
    assert len({_rows.checksum(lightgbm.Dataset(table, **{field: table[:, 0]})) for field in ("label", "weight")}) == 2
    assert len({_rows.checksum(lightgbm.Dataset(rows).subset(range(5000))) for rows in (table, changed)}) == 2


def test_no_callback_sees_a_tree_that_was_made_up_after_an_abort(client):
    def rank_main(rank):
        seen = []

        def abort(state):
            if state.iteration == 2:
                client.allreduce("model", 2).abort()

        def note(state):
            seen.append(state.iteration)

        abort.before_iteration = True
        with fails_with(DidNotHappenError, Status.ABORTED):
            muster.lightgbm.train(client, "model", rank, 2, QUIET, shard(rank, QUIET), callbacks=[abort, note])
        return seen

    seen = in_threads(2, rank_main)
    for thread in threading.enumerate():
        if thread.name == "muster-lightgbm":
            thread.join(5)
    assert max(max(iterations) for iterations in seen) == 1


def test_ranks_with_unequal_shares_of_the_bins_checkpoint_together(client, monkeypatch):
    def rows(rank):
        random = numpy.random.default_rng(rank)
        table = numpy.hstack([random.standard_normal((2000, 4)), random.integers(2, size=(2000, 4))])
        return lightgbm.Dataset(table, table[:, 0] > 0)

    for limit in (10_000, 30_000, 50_000):
        monkeypatch.setattr(_rounds, "_CHECKPOINT_BYTES", limit)
        arguments = client.with_deadline(20), f"model-{limit}"
        boosters = in_threads(2, lambda rank, at=arguments: muster.lightgbm.train(*at, rank, 2, QUIET, rows(rank), 4))
        assert len(set(map(digest, boosters))) == 1


@pytest.mark.parametrize(
    ("params", "rows"),
    [
        ({"objective": "multiclass", "num_class": 3, "num_leaves": 4, "min_gain_to_split": 20}, [999, 1000]),
        ({**BINARY, "num_leaves": 4, "max_cat_threshold": 512}, [600, 600]),
        ({"objective": "quantile", "num_leaves": 1024, "min_data_in_leaf": 1, "max_bin": 63}, [30_000, 30_000]),
    ],
    ids=["a tree with no split", "long proposals", "many leaves"],
)
def test_all_ranks_and_a_rerun_get_one_model(client, params, rows):
    params = {**QUIET, **params}
    trees = 1 if params["num_leaves"] > 4 else 30

    def train(rank):
        return muster.lightgbm.train(client, "model", rank, 2, params, shard(rank, params, rows[rank]), trees)

    boosters = [*in_threads(2, train), train(1)]
    assert len(set(map(digest, boosters))) == 1
    leaves = {tree["num_leaves"] for tree in boosters[0].dump_model()["tree_info"]}
    assert max(leaves) == params["num_leaves"]
    assert (1 in leaves) == ("min_gain_to_split" in params)


def test_every_rank_keeps_its_training_booster_although_a_tree_has_no_split(client):
    params = {**QUIET, "objective": "multiclass", "num_class": 3, "num_leaves": 4, "min_gain_to_split": 20}

    def train(rank):
        rows = shard(rank, params, 999 + rank)
        return muster.lightgbm.train(client, "model", rank, 2, params, rows, 30, keep_training_booster=True)

    for booster in in_threads(2, train):
        assert 1 in {tree["num_leaves"] for tree in booster.dump_model()["tree_info"]}
        assert [result[1] for result in booster.eval_train()] == ["multi_logloss"]


def test_ranks_that_disagree_all_fail_instead_of_waiting(client):
    params = {**BINARY, "num_threads": 1, "verbosity": -1}

    def stops_early(state):
        raise lightgbm.callback.EarlyStopException(state.iteration, [])

    def with_other_leaves(rank):
        with pytest.raises(muster.lightgbm.DivergedError, match="num_leaves is"):
            muster.lightgbm.train(client, "a", rank, 2, {**params, "num_leaves": 4 + rank}, shard(rank, params))

    def with_one_stopping(rank):
        with pytest.raises(muster.lightgbm.DivergedError, match="stop together"):
            muster.lightgbm.train(client, "b", rank, 2, params, shard(rank, params), callbacks=[stops_early][:rank])

    def with_other_features(rank):
        data = shard(rank, params)
        data = lightgbm.Dataset(data.data[:, rank:], data.label)
        with pytest.raises(muster.lightgbm.DivergedError, match="features"):
            muster.lightgbm.train(client, "c", rank, 2, params, data)

    for mistake in (with_other_leaves, with_one_stopping, with_other_features):
        in_threads(2, mistake)


@pytest.mark.parametrize(
    "setting",
    [
        {"deterministic": False},
        {"tree": "voting"},
        {"device": "gpu"},
        {"machines": "a:1"},
        {"extra_tree": 1},
        {"use_quantized_grad": True},
        {"interaction_constraints": [[0]]},
    ],
)
def test_settings_that_a_rerun_could_not_repeat_are_refused(client, setting):
    with pytest.raises(ValueError, match=next(iter(setting))):
        muster.lightgbm.train(client, "model", 0, 2, {**BINARY, **setting}, shard(0, BINARY))


def test_a_quiet_training_prints_nothing(client, capfd):
    undisturbed(client, BINARY, ranks=2)
    assert capfd.readouterr().out == ""


def test_a_dataset_with_its_own_bins_is_refused(client):
    with pytest.raises(ValueError, match="has been constructed"):
        muster.lightgbm.train(client, "model", 0, 2, BINARY, shard(0, BINARY).construct())


def test_a_named_client_is_refused(run):
    with muster.Client(namespace=run, name="ada") as named, pytest.raises(ValueError, match="without a name"):
        muster.lightgbm.train(named, "model", 0, 2, BINARY, shard(0, BINARY))


def test_the_example_and_the_manuals_rank_train_a_good_model(run):
    result = json.loads(*ends([python(ROOT / "python/examples/boosting.py", "--ranks", 2, "--trees", 15)]))
    assert (result["identical"], result["ranks_killed"]) == (True, 2)
    assert result["accuracy"] > 0.85

    manual = {}
    exec(re.search(r"```python\n(.*?)```", (ROOT / "docs/boosting.md").read_text(encoding="utf-8"), re.S)[1], manual)
    shards = [shard(rank, BINARY) for rank in range(3)]
    boosters = in_threads(2, lambda rank: manual["work"](run, rank, 2, shards[rank].data, shards[rank].label))
    assert ((boosters[0].predict(shards[2].data) > 0.5) == shards[2].label).mean() > 0.7


def test_a_lightgbm_whose_splits_are_laid_out_otherwise_is_refused(client, monkeypatch):
    monkeypatch.setattr(lightgbm, "__version__", "4.5.0")
    with pytest.raises(ImportError, match=r"4\.6 or later, not 4\.5\.0"):
        muster.lightgbm.train(client, "old", 0, 1, QUIET, shard(0, QUIET))
