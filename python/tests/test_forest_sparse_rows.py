"""A sparse matrix is learnt as its dense form is, without being made dense all at once."""

import tracemalloc
import uuid

import numpy
import pandas
import pytest
from drawn_forests import nodes_of
from scipy import sparse
from sklearn import ensemble

import muster
from muster.sklearn import ExtraTreesClassifier, RandomForestClassifier, RandomForestRegressor, _training

pytestmark = pytest.mark.filterwarnings("ignore:every tree drew")


def words(rows, vocabulary, seed=0, each=8):
    """Counts of words, some of them entered twice. The label depends on the commonest ten."""
    columns = numpy.random.default_rng(seed).zipf(1.3, rows * each) % vocabulary
    X = sparse.coo_array((numpy.ones(len(columns)), (numpy.arange(rows).repeat(each), columns)), (rows, vocabulary))
    return X, X.tocsr()[:, 1:11] @ numpy.resize([-1, 1], 10) >= 0


@pytest.mark.parametrize("form", [sparse.coo_array, sparse.csc_matrix, sparse.csr_array])
@pytest.mark.parametrize("kind", [RandomForestClassifier, RandomForestRegressor])
def test_it_gives_the_model_of_its_dense_form(growth, kind, form):
    X, y = words(600, 2000 if form is sparse.csr_array else 40)
    weights, model = numpy.arange(600) % 3, kind(3, max_depth=6, oob_score=True, growth=growth, random_state=0)
    model.fit(X.toarray(), y, weights)
    expected = model.predict(X.toarray()).tolist(), model.apply(X.toarray()).tolist(), model.oob_score_
    model.fit(form(X), y, weights)
    assert (model.predict(form(X)).tolist(), model.apply(form(X)).tolist(), model.oob_score_) == expected


def test_entries_of_one_cell_add_up_and_the_matrix_stays_as_it_is(growth):
    X = sparse.csr_matrix((numpy.ones(6, "f4"), [1, 0, 1, 1, 0, 1], [0, 3, 5, 6]), (3, 2))
    model = RandomForestRegressor(1, bootstrap=False, growth=growth).fit(X, [5, 6, 7])
    assert (model.predict(X).tolist(), X.indices.tolist()) == ([5, 6, 7], [1, 0, 1, 1, 0, 1])


@pytest.mark.parametrize("kind", [RandomForestClassifier, ExtraTreesClassifier])
def test_a_wide_one_takes_little_memory_and_scores_as_by_scikit_learn(kind):
    (X, y), new = words(2000, 100_000), words(2000, 100_000, seed=1)
    tracemalloc.start()
    try:
        model = kind(10, bootstrap=True, oob_score=True, random_state=0).fit(X, y)
        score, (_, peak) = model.score(*new), tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert (model.growth_, peak < 2000 * 100_000 / 4) == ("trees", True)
    plain = getattr(ensemble, kind.__name__)(10, bootstrap=True, random_state=0)
    narrow = [sparse.csr_matrix((own.data, own.indices, own.indptr), own.shape) for own in (X.tocsr(), new[0].tocsr())]
    assert score == pytest.approx(plain.fit(narrow[0], y).score(narrow[1], new[1]), abs=0.03)


def test_a_large_one_with_many_cells_filled_grows_by_levels(monkeypatch):
    monkeypatch.setattr(_training, "_MOST_CELLS_FOR_TREES", 1000)
    assert RandomForestClassifier(1).fit(*words(100, 40)).growth_ == "levels"


@pytest.mark.parametrize("fill", [0, numpy.nan])
def test_a_frame_of_sparse_columns_is_taken_with_its_own_fill(fill):
    X = pandas.DataFrame({"a": [0, 1, numpy.nan]}).astype(pandas.SparseDtype(float, fill))
    assert RandomForestRegressor(1, bootstrap=False).fit(X, [5, 6, 7]).predict(X).tolist() == [5, 6, 7]


def test_gaps_are_refused_as_by_scikit_learn():
    with pytest.raises(ValueError, match="sparse X contains NaN"):
        RandomForestRegressor().fit(sparse.csr_array([[numpy.nan], [1]]), [0, 1])


def test_workers_grow_this_processs_model(cluster, growth, monkeypatch):
    monkeypatch.setattr(_training, "_MOST_CELLS_FOR_THREAD", 0)
    (X, y), model = words(60_000, 30), RandomForestClassifier(3, max_depth=5, growth=growth, random_state=0)
    expected = nodes_of(model.fit(X, y))
    with muster.Run(uuid.uuid4().hex, workers=2, cluster=cluster.nodes) as run:
        assert nodes_of(model.set_params(run=run).fit(X, y)) == expected
