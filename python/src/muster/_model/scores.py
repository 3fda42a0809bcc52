"""A forest's accuracy or R² on a table in files. Each slice of rows gives a few sums."""

from __future__ import annotations

import math
from functools import partial
from typing import Any, NamedTuple

import numpy
import pyarrow

from .._forest.rows import Array
from .._lake import Cells, Table
from .._lake.labels import Labels, classes_of
from .._run.run import Run
from .forest import Forest
from .passes import Pass


class _Hits(NamedTuple):
    weight: float
    right: float
    #: Whether any row's label is one of the model's classes.
    knows_a_label: bool
    label: str


class _Errors(NamedTuple):
    rows: int
    weight: float
    mean: float
    #: Weighted sums of squares: of the targets' distances from their mean, and from their predictions.
    spread: float
    error: float


def score(forest: Forest, run: Run | None, threads: int, source: object, label: str, weight: object) -> float:
    if not isinstance(weight, (str, type(None))):
        raise ValueError("if y names a column, sample_weight must name one too, or be None")
    if not label or label in (forest.outline.features or ()):
        raise ValueError(f"y must name a column that is none of the model's features, not {label!r}")
    classes = forest.outline.classes
    over = Pass(forest, run, threads, source, Table(label, weight, classes is not None, ()))
    finish: Any = _errors if classes is None else partial(_hits, _as_labels(classes, label))
    sums = [each for piece in over.staffed(lambda: over.results(finish)) for each in piece]
    if not (total := math.fsum(each.weight for each in sums)):
        raise ValueError("all sample weights are zero")
    if classes is None:
        return _r2(sums, total)
    if not any(each.knows_a_label for each in sums):
        raise ValueError(
            f"column {label!r} has labels such as {sums[0].label!r}, but none of the model's classes, such as"
            f" {str(classes[0])!r}"
        )
    return math.fsum(each.right for each in sums) / total


def _as_labels(classes: Array, label: str) -> tuple[Labels, Array]:
    return Cells(pyarrow.table({label: classes}), label, None, "the model's classes").labels()


def _hits(classes: tuple[Labels, Array], cells: Cells, means: Array) -> _Hits:
    """The rule that gives a fit's files their classes also tells which of the model's a label stands for."""
    (known, places), (labels, which) = classes, cells.labels()
    if labels.dtype is None:  # A CSV file's labels have lost their spaces, so the classes must lose theirs.
        own = {text.strip(): text for text in known.texts}
        labels = labels._replace(texts=[text if text in known.texts else own.get(text, text) for text in labels.texts])
    _, (of_known, of_labels) = classes_of([known, labels], ["the model", cells.url], cells.label)
    weights, is_right = _weights_of(cells), of_known[places][means.argmax(1)] == of_labels[which]
    knows = bool(numpy.isin(of_labels, of_known).any())
    return _Hits(float(weights.sum()), float(weights[is_right].sum()), knows, labels.texts[0])


def _errors(cells: Cells, means: Array) -> _Errors:
    targets, weights = cells.targets(), _weights_of(cells)
    weight, origin = float(weights.sum()), targets[weights.argmax()]  # So that equal targets have no spread at all.
    mean = float(origin + (weights * (targets - origin)).sum() / (weight or 1))
    spread, error = (float((weights * (targets - other) ** 2).sum()) for other in (mean, means[:, 0]))
    return _Errors(len(targets), weight, mean, spread, error)


def _r2(sums: list[_Errors], total: float) -> float:
    """With scikit-learn's answers for one row, and for a constant target."""
    if sum(each.rows for each in sums) < 2:
        return math.nan
    origin = max(sums, key=lambda each: each.weight).mean
    mean = origin + math.fsum(each.weight * (each.mean - origin) for each in sums) / total
    spread = math.fsum(each.spread + each.weight * (each.mean - mean) ** 2 for each in sums)
    error = math.fsum(each.error for each in sums)
    return 1 - error / spread if spread else float(not error)


def _weights_of(cells: Cells) -> Array:
    weights = cells.weights()
    return numpy.ones(cells.row_count) if weights is None else weights
