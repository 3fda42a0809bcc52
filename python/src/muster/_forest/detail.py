"""Signs that trees may need a feature in more detail than its usual bins have, though no single bin shows it."""

from __future__ import annotations

import math

import numpy

from .rows import Array

_COMPARED_ROWS, _FEATURES_AT_ONCE = 1024, 512
#: With fewer rows to each feature, chance would explain too much of one by the others.
_BALANCED_ROWS, _ROWS_TO_A_FEATURE = 4096, 4
#: By how many deviations chance must be ruled out.
_DEVIATIONS = 6
#: A feature is cut into stretches of equal rows, which are compared singly and in runs of so many.
_MOST_STRETCHES, _FEWEST_ROWS_OF_A_STRETCH, _STRETCHES_JOINED = 2048, 16, (1, 8, 32)
#: Between fewer, a smooth curve would seem to jump.
_FEWEST_STRETCHES = 48
#: Of the waves that show closeness: their height, and how many span a feature's ranks.
_HEIGHT, _WAVES = 32, 4
#: A value with a larger share of the rows has a usual bin to itself.
_SHARE_OF_A_SPIKE = 1 / 32


def likeness(features: Array) -> Array:
    """For each feature, the strongest correlation of its ranks with another's.

    A tree learns the difference of two nearly equal features only from splits that are finer than that difference.
    """
    cells = features[:: 1 + len(features) // _COMPARED_ROWS].T
    is_present, ranks = ~numpy.isnan(cells), numpy.zeros(cells.shape)
    for own, present, found in zip(cells, is_present, ranks):
        ordered, values = numpy.sort(own[present]), own[present]
        found[present] = ordered.searchsorted(values) + ordered.searchsorted(values, "right") - len(values)
    # All sums are of whole numbers, so every machine gets the same.
    squares, masks, strongest = ranks**2, is_present.astype(float), numpy.zeros(len(cells))
    for first in range(0, len(cells), _FEATURES_AT_ONCE):
        block = slice(first, first + _FEATURES_AT_ONCE)
        products = abs(ranks[block] @ ranks.T)
        if is_present.all():
            spreads = numpy.outer(squares[block].sum(axis=1), squares.sum(axis=1))
        else:
            products *= masks[block] @ masks.T >= 2 * _FEWEST_ROWS_OF_A_STRETCH
            spreads = (squares[block] @ masks.T) * (masks[block] @ squares.T)
        numpy.fill_diagonal(products[:, block], 0)
        strongest[block] = (products / numpy.sqrt(spreads.clip(min=1))).max(axis=1)
    return strongest


def closeness(features: Array) -> Array:
    """For each feature, about the largest share of the rows in which another is close to it, beyond chance.

    Unlike a correlation, it is not spoilt by the other rows. Each cell becomes a point on a short wave, once by its
    rank and once by its value, and only close cells stay in step. All sums are of whole numbers that floats hold.
    """
    cells = features[:: 1 + len(features) // _COMPARED_ROWS].T
    counts, ranks, closest = numpy.isfinite(cells), numpy.zeros(cells.shape), numpy.zeros(len(cells))
    for own, present, found in zip(cells, counts, ranks):
        ordered = numpy.sort(own[present])
        first, last = ordered.searchsorted(own), ordered.searchsorted(own, "right")
        found[:] = _WAVES * (first + last) / max(1, 2 * len(ordered))
        present &= last - first <= _SHARE_OF_A_SPIKE * len(own)
    for phases in ranks, 2 * numpy.frexp(numpy.where(counts, cells, 0))[0]:
        waves = numpy.stack([_HEIGHT * (4 * abs((phases + shift) % 1 - 0.5) - 1) for shift in (0, 0.25)], axis=1)
        waves = waves.round() * counts[:, None]
        waves -= (waves.sum(axis=2) / counts.sum(axis=1, keepdims=True).clip(min=1)).round()[..., None]
        waves = (waves * counts[:, None]).reshape(len(cells), -1).astype(numpy.float32)
        for start in range(0, len(cells), _FEATURES_AT_ONCE):
            block = slice(start, start + _FEATURES_AT_ONCE)
            products = waves[block] @ waves.T
            numpy.fill_diagonal(products[:, block], 0)
            closest[block] = numpy.maximum(closest[block], products.max(axis=1))
    shares: Array = closest / (2 / 3 * _HEIGHT**2 * max(1, cells.shape[1]))
    return shares


def balance(features: Array) -> Array:
    """For each feature, its correlation with the best sum of the others, as a total has with its parts.

    Features with many gaps take no part. It is rounded, so that machines agree on it.
    """
    cells, found = features[:: 1 + len(features) // _BALANCED_ROWS], numpy.zeros(features.shape[1])
    columns = numpy.flatnonzero(numpy.isfinite(cells).mean(axis=0) > 0.9)
    cells = cells[:, columns][numpy.isfinite(cells[:, columns]).all(axis=1)].astype(float)
    if 0 < len(columns) * _ROWS_TO_A_FEATURE <= len(cells):
        cells -= cells.mean(axis=0)
        cells /= numpy.linalg.norm(cells, axis=0).clip(min=1e-300)
        inverse = numpy.linalg.inv(cells.T @ cells + 1e-6 * numpy.eye(len(columns)))
        found[columns] = numpy.sqrt((1 - 1 / inverse.diagonal()).clip(min=0)).round(4) * cells.any(axis=0)
    return found


def is_rough(channels: Array, amounts: Array, width: int) -> bool:
    """Whether the target jumps between neighbouring stretches of a feature, as on a fine map or at a narrow band.

    The rows are in the feature's order. Each has one amount for its channel, of `width` in all, or else one for each.
    """
    size = max(_FEWEST_ROWS_OF_A_STRETCH, len(channels) // _MOST_STRETCHES)
    count = len(channels) // size
    if amounts.shape[1] == 1:  # A channel's rows all have the same amount.
        cells = numpy.arange(0, count * width, width).repeat(size) + channels[: count * size].astype(int)
        totals = numpy.tile(numpy.bincount(cells, minlength=count * width), (2, 1))
    else:  # A band may only spread a regression's targets, if another feature gives the sign.
        parts = amounts[: count * size].T.astype(float, order="C")
        parts = numpy.stack([*parts, abs(parts[0])]).reshape(width := width + 1, count, size)
        totals = numpy.stack([own.sum(axis=2).T.ravel() for own in (parts, parts**2)])
    for joined in _STRETCHES_JOINED:
        if count // joined < _FEWEST_STRETCHES:
            break
        sums, squares = totals[:, : count // joined * joined * width].reshape(2, -1, joined, width).sum(axis=2)
        # A rare class's few rows would understate their own variance.
        variances = squares - sums**2 / (size * joined)
        variances = numpy.maximum(variances, variances.mean(axis=0)).clip(min=1e-30)
        # A smooth slope has no second differences.
        scores = numpy.diff(sums, 2, axis=0) ** 2 / (variances[:-2] + 4 * variances[1:-1] + variances[2:])
        if scores.max() > _DEVIATIONS**2 or (scores - 1).sum() > 2 * _DEVIATIONS * math.sqrt(scores.size):
            return True
    return False
