"""`fit` warns of what makes a score too good: a feature that counts the rows, and copied rows."""

import warnings

import numpy
import pandas
import pytest
import scipy.sparse

from muster.sklearn import RandomForestClassifier

ROWS = 1200
PLACES = numpy.arange(ROWS)


def warnings_of(words, *table, **settings):
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always")
        RandomForestClassifier(1, max_depth=1, **settings).fit(*table)
    return [str(own.message) for own in said if words in str(own.message)]


def everywhere(words, frame, folder, **settings):
    """In memory, and in files of which one has a single row."""
    for number, rows in enumerate([slice(0, 1), slice(1, 600), slice(600, None)]):
        frame[rows].to_parquet(folder / str(number), index=False)
    found = warnings_of(words, frame.drop(columns="label"), frame.label, **settings)
    assert warnings_of(words, folder, "label", **settings) == found
    return found


def noise(rows=ROWS):
    random = numpy.random.default_rng(0)
    return pandas.DataFrame(random.normal(size=(rows, 3)), columns=list("xyz")).assign(label=numpy.arange(rows) % 2)


@pytest.mark.parametrize(
    ("ids", "is_counter"),
    [
        (PLACES, True),
        (5000 - PLACES, True),
        (PLACES + 10**9, True),
        (PLACES * 3 + PLACES % 2, True),
        (PLACES % 24, False),
        (PLACES // 100, False),
        (PLACES * 1.5, False),
        (PLACES * 0 + 10**9, False),
        (abs(PLACES - 600), False),
        (PLACES * 7 % ROWS, False),
    ],
)
def test_a_feature_that_counts_the_rows_is_named(tmp_path, ids, is_counter):
    frame = noise().assign(id=ids)
    assert ["['id']" in own for own in everywhere("count the rows", frame, tmp_path)] == [True] * is_counter
    matrix = scipy.sparse.csr_matrix(frame[["x", "id"]].to_numpy())
    assert ["[1]" in own for own in warnings_of("count the rows", matrix, frame.label)] == [True] * is_counter


def coarse(frame):
    return frame.assign(x=frame.x.round(), y=frame.y.round(), z=frame.z.round())


@pytest.mark.parametrize(
    ("change", "share"),
    [
        (lambda frame: pandas.concat([frame, frame]), "100%"),
        (lambda frame: pandas.concat([frame, *[frame[:100]] * 4]), "31%"),
        (lambda frame: frame.sample(frac=1, replace=True, random_state=0), "6"),
        (lambda frame: pandas.concat([frame.assign(z=(PLACES % 30).astype(str))] * 2), "100%"),
        (lambda frame: frame, None),
        (coarse, None),
        (lambda frame: coarse(frame).assign(label=frame.x.round() > 0), None),
        (lambda frame: pandas.concat([frame, frame.assign(label=PLACES // 2 % 2)]), None),
    ],
    ids=["twice", "oversampled", "bootstrap", "category", "none", "coarse", "coarse and sure", "separate trials"],
)
@pytest.mark.parametrize("growth", ["trees", "levels"])
def test_copied_rows_are_noticed_if_there_is_a_score_out_of_bag(tmp_path, change, share, growth):
    frame = change(noise())
    found = everywhere("have copies", frame, tmp_path, oob_score=True, growth=growth)
    assert [own.startswith(f"about {share}") for own in found] == [True] * bool(share)
    assert not everywhere("have copies", frame, tmp_path)
