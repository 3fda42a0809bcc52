"""The summaries of a column of text, and the order that they give its values."""

import pickle

import numpy
import pyarrow
import pytest
from sklearn.metrics import roc_auc_score

from muster._categories import sums, tally
from muster._categories.folding import Folding, worth_of_a_row
from muster._categories.order import Order
from muster._categories.sample import hashes_of
from muster._categories.sums import FOLDS, Scale, sums_of, sums_together
from muster._categories.tally import tallies_of, tallies_together, vocabularies
from muster._categories.texts import Texts


def texts_of(cells):
    encoded = pyarrow.array(cells).cast(pyarrow.large_string()).dictionary_encode()
    return Texts.of(encoded.dictionary, encoded.indices.fill_null(-1).to_numpy())


def folds_of(count):
    return numpy.random.default_rng(7).integers(FOLDS, size=count)


def in_rounds(together, parts):
    while len(parts) > 1:
        parts = pickle.loads(pickle.dumps([together(parts[k : k + 3]) for k in range(0, len(parts), 3)]))
    return parts[0]


def tallied(texts, weights=None, wanted=None):
    return tallies_of([texts], [hashes_of(texts.values)], weights, wanted)


def plain_folding(counts, worth=1):
    return Folding(False, False, False, False, counts, 1, 0, worth, 0)


def order_of(cells, targets, classes=0, weights=None, cuts=1):
    slices = [slice(len(cells) * k // cuts, len(cells) * (k + 1) // cuts) for k in range(cuts)]
    parts = [([texts_of(cells[own])], own, None if weights is None else weights[own]) for own in slices]

    def count(wanted):
        return in_rounds(tallies_together, [[], *(tallied(*texts, own, wanted) for texts, _, own in parts)])

    (counted,) = vocabularies(count(None), count, classes)
    scale, folds = Scale(classes, counted.rows, targets.min(), targets.max()), folds_of(len(cells))
    summed = [
        sums_of([texts[0].slots_in(counted.values)], [folds[own]], targets[own], its, scale)
        for texts, own, its in parts
    ]
    folding = plain_folding(counted.counts, worth_of_a_row(targets))
    return Order.of(counted.values, folding, in_rounds(sums_together, [*summed, []])[0], scale)


def ranks_for_new(order, cells):
    return order.ranks[texts_of(cells).slots_in(order.vocabulary), -1].astype(int)


@pytest.mark.parametrize(("most", "room"), [(40, 0), (40, 300), (40, 900), (1 << 18, 0)])
@pytest.mark.parametrize("classes", [0, 2, 7])
@pytest.mark.parametrize("has_weights", [False, True])
def test_no_cutting_changes_the_order_even_if_the_tally_overflows(monkeypatch, most, room, classes, has_weights):
    monkeypatch.setattr(tally, "MOST_RECOUNTED", room)
    monkeypatch.setattr(tally, "MOST_VALUES", most)
    random = numpy.random.default_rng(0)
    cells = numpy.sort(random.zipf(1.3, 5000) % 900)[::-1] if has_weights else random.zipf(1.3, 5000) % 900
    targets = (cells + random.integers(2, size=5000)) % classes if classes else random.lognormal(cells % 3)
    weights = random.random(5000).round(1) if has_weights else None
    whole, *others = (order_of(cells, targets, classes, weights, cuts) for cuts in (1, 2, 31))
    values, counts = numpy.unique(cells if weights is None else cells[weights > 0], return_counts=True)
    fewest = counts.sum() // (most + 1) + 1 if most < len(values) else 1
    kept = list(map(int, whole.vocabulary.to_pylist()))
    assert set(values[counts >= fewest]) <= set(kept) <= set(values)
    expected = min(len(values), max(most, room))
    by_chance = min(40, 3 * expected**0.5) * (expected < len(values))  # The rarer values are drawn by lot.
    assert len(kept) == pytest.approx(expected, abs=by_chance)
    for other in others:
        assert other.vocabulary == whole.vocabulary
        numpy.testing.assert_array_equal(other.ranks, whole.ranks)


def test_a_column_of_ids_has_a_bounded_tally_and_one_rank(monkeypatch):
    monkeypatch.setattr(tally, "MOST_VALUES", 100)
    ids, merged = numpy.arange(9000), []
    for part in numpy.split(ids, 300):
        merged = tallies_together([merged, tallied(texts_of(part))])
        assert len(merged[0].values) <= 100
    assert order_of(ids, ids // 4500, 2, cuts=7).ranks.tolist() == [[0] * (FOLDS + 1)]


def test_many_classes_keep_only_the_commonest_values_whose_sums_fit(monkeypatch):
    monkeypatch.setattr(tally, "MOST_SUMS", 100)
    cells = numpy.arange(40).repeat(numpy.arange(40))
    assert order_of(cells, cells % 4, 4).vocabulary.to_pylist() == ["39", "38", "37", "36", "35"]


@pytest.mark.parametrize("others_tell", [False, True])
@pytest.mark.parametrize("classes", [0, 2, 5])
def test_the_ranks_of_training_rows_do_not_tell_their_own_labels(classes, others_tell):
    """The first 20,000 rows are noise. They are ordered by the target only if the other rows' values tell it."""
    random = numpy.random.default_rng(0)
    cells, targets = random.integers(5000, size=20_000), random.integers(classes or 2, size=20_000)
    others = 5000 + numpy.arange(5000 * others_tell) // 4
    all_cells, all_targets = numpy.append(cells, others), numpy.append(targets, others % (classes or 2))
    order = order_of(all_cells, all_targets.astype(int if classes else float), classes)
    in_training = order.in_training(texts_of(cells).slots_in(order.vocabulary), folds_of(len(all_cells))[:20_000])[0]
    assert abs(numpy.corrcoef(in_training, targets)[0, 1]) < 0.03
    assert (abs(numpy.corrcoef(ranks_for_new(order, cells), targets)[0, 1]) > 0.2) == others_tell


@pytest.mark.parametrize("classes", [0, 2])
def test_nor_do_those_of_values_with_many_rows_and_few_events(classes):
    random, cells = numpy.random.default_rng(0), numpy.arange(1000).repeat(30)
    old, new = -4.7 + random.normal(size=1000)[cells] + random.logistic(size=(2, 30_000)) > 0
    order = order_of(cells, old.astype(int if classes else float), classes)
    in_training = order.in_training(texts_of(cells).slots_in(order.vocabulary), folds_of(30_000))[0]
    of_new_rows = roc_auc_score(new, ranks_for_new(order, cells))
    assert of_new_rows > 0.6
    assert roc_auc_score(old, in_training) < of_new_rows + 0.03


@pytest.mark.parametrize("share", [0.05, 0.13, 0.3, 0.42])
def test_nor_does_the_rounding_of_their_means(share):
    cells, folds, random = numpy.arange(10_000).repeat(2), folds_of(20_000), numpy.random.default_rng(0)
    targets = (random.random(20_000) < 0.7 * (random.random(10_000) < share)[cells]).astype(int)
    order = order_of(cells, targets, 2)
    are_alike = (targets.reshape(-1, 2)[:, ::-1].ravel() == 0) & numpy.diff(folds)[::2].repeat(2).astype(bool)
    assert len(set(order.in_training(texts_of(cells).slots_in(order.vocabulary), folds)[0][are_alike])) == 1


def test_the_ranks_of_rare_values_fit_a_byte():
    random = numpy.random.default_rng(0)
    cells = numpy.arange(5000).repeat(6)
    assert order_of(cells, random.normal(size=5000)[cells] + random.normal(size=30_000)).ranks.dtype == numpy.uint8


@pytest.mark.parametrize(("offset", "unit"), [(0, 1), (1e9, 1), (-5e-100, 1e-100), (0, 1e130)])
def test_values_are_ordered_by_their_means_at_any_scale(offset, unit):
    random = numpy.random.default_rng(0)
    cells, means = random.integers(2000, size=40_000), random.normal(size=2000)
    order = order_of(cells, offset + unit * (means[cells] + random.normal(0, 0.3, 40_000)))
    assert numpy.corrcoef(ranks_for_new(order, numpy.arange(2000)), means.argsort().argsort())[0, 1] > 0.98


def test_with_many_classes_the_values_of_a_class_stand_together():
    cells = numpy.arange(600).repeat(20)
    ranks = ranks_for_new(order_of(cells, cells % 30, 30), numpy.arange(600))
    assert (numpy.diff(ranks.argsort() % 30) >= 0).all()


def test_values_with_one_favourite_class_stand_apart_by_their_second():
    cells = numpy.arange(600).repeat(60)
    favourites, seconds = cells % 5, (cells % 5 + 1 + cells // 5 % 4) % 5
    order = order_of(cells, numpy.where(numpy.arange(len(cells)) % 3, favourites, seconds), 5)
    pairs = (favourites * 5 + seconds)[ranks_for_new(order, cells).argsort()]
    assert numpy.count_nonzero(numpy.diff(pairs)) < 2 * 20


def test_classes_of_which_the_values_tell_nothing_do_not_disturb_the_order():
    random = numpy.random.default_rng(0)
    cells = numpy.arange(1000).repeat(20)
    targets = (cells + (random.random(len(cells)) < 0.2)) % 2
    targets = numpy.where(random.random(len(cells)) < 0.2, random.integers(2, 70, len(cells)), targets)
    ranks = ranks_for_new(order_of(cells, targets, 70), numpy.arange(1000))
    assert (
        (ranks > numpy.median(ranks[::2]) / 2 + numpy.median(ranks[1::2]) / 2) == numpy.arange(1000) % 2
    ).mean() > 0.85


@pytest.mark.parametrize("values", [8, 200, 6000])
def test_common_values_with_one_mean_stay_apart_and_keep_one_rank(values):
    cells, targets, folds = numpy.arange(values).repeat(40), numpy.arange(values * 40) % 2, folds_of(values * 40)
    order = order_of(cells, targets, 2)
    assert len(set(ranks_for_new(order, numpy.arange(values)))) == values
    in_training = order.in_training(texts_of(cells).slots_in(order.vocabulary), folds)[0]
    assert in_training.tolist() == ranks_for_new(order, cells).tolist()


@pytest.mark.parametrize("texts", [["", "-7", "2", "2.5", "10", "9" * 40], ["", "10", "2", "A1", "A2", "b"]])
def test_values_with_one_mean_stand_in_the_order_of_their_numbers_or_else_their_texts(texts):
    cells = numpy.repeat(texts, [40, 80, 60, 20, 120, 100])
    ranks = ranks_for_new(order_of(cells, numpy.arange(len(cells)) % 2, 2), texts)
    assert (numpy.diff(ranks) > 0).all()


def test_an_unseen_value_stands_with_the_rare_ones_and_a_gap_is_a_value():
    cells = ["usual"] * 100 + [None] * 100 + list(map(str, range(100)))
    order = order_of(cells, numpy.repeat([1.0, 0.0, 2.0], 100))
    gap, spelt_gap, usual, rare, unseen = ranks_for_new(order, [None, "", "usual", "7", "unseen"])
    assert gap == spelt_gap < usual < rare == unseen


@pytest.mark.parametrize("classes", [0, 2, 5])
def test_a_value_with_one_row_is_pooled_in_training_but_a_new_row_learns_from_it(classes):
    random = numpy.random.default_rng(0)
    cells, of_values = random.integers(5000, size=5000), random.integers(classes or 2, size=5000)
    order = order_of(cells, of_values[cells].astype(int if classes else float), classes)
    lone, folds = numpy.bincount(cells)[cells] == 1, folds_of(5000)
    in_training = order.in_training(texts_of(cells).slots_in(order.vocabulary), folds)[0]
    assert in_training[lone].tolist() == order.ranks[0, folds[lone]].tolist()
    ranks = ranks_for_new(order, cells[lone])
    assert len(set(zip(ranks, of_values[cells[lone]]))) == len(set(ranks)) == (classes or 2)


def test_the_sums_of_a_billion_rows_do_not_overflow():
    scale, texts = Scale(0, 2**30, -1.0, 1.0), texts_of(["a", "b"] * 512)
    (total,) = sums_of([texts.slots_in(texts.values)], [folds_of(1024)], numpy.array([-1.0, 1.0] * 512), None, scale)
    for _ in range(20):
        total = sums.Sums.merged(total, total)
    assert total.amounts[0].sum() == 2**60
    ranks = ranks_for_new(Order.of(texts.values, plain_folding([2**29, 2**29, 0]), total, scale), ["a", "unseen", "b"])
    assert ranks[0] < ranks[1] < ranks[2]


def test_a_values_hash_depends_on_all_its_bytes_and_on_nothing_around_it():
    texts = ["a" * before + odd + "a" * after for before in range(40) for odd in "b\0" for after in range(20)]
    values = pyarrow.array(["", *texts, "a" * 3_000_000, "z"], pyarrow.large_string())
    hashes = hashes_of(values)
    assert len(set(hashes)) == len(values)
    assert hashes_of(values[::-1]).tolist() == hashes[::-1].tolist()
    assert hashes_of(values[5:]).tolist() == hashes[5:].tolist()
    assert hashes_of(values[:0]).tolist() == []
