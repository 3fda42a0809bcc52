"""Whole numbers that sort a column's values by their effects. Each array is by slot and left-out fold."""

from __future__ import annotations

from collections.abc import Iterator

import numpy

from .._lake.arrays import Array
from .effects import Effects

#: Effects are cut into so many steps of equal weight, and as many of equal width. Those then fit a byte.
_STEPS, _FEWEST_STEPS = 120, 2
#: So many classes may lie on a line, as grades do.
_MOST_CLASSES_IN_LINE = 64
#: Of the favourite's strength.
_SHARE_OF_A_RIVAL = 0.3
#: Of a class's variance, that the values must explain for it to get a further column.
_LEAST_FORETOLD = 0.01
#: How far a value falls short of a rarer class tells little but its count of rows, by which trees would know its fold.
_RARE_SHARE = 0.1
#: Two splits single out any of so few values.
_MOST_VALUES_OF_ONE_ORDER = 3


def main_keys(effects: Effects) -> Array:
    if effects.channels <= 2:
        return _along(effects, numpy.eye(effects.channels)[-1])
    if effects.channels > _MOST_CLASSES_IN_LINE:
        return _by_favourites(effects)
    return max(_by_favourites(effects), _along(effects, _main_direction(effects)), key=effects.told_by)


def further_keys(effects: Effects, most: int) -> Iterator[Array]:
    """For each class that the values tell of. If those are too many, each column is shared by a group of them."""
    values = int(numpy.count_nonzero(~effects.is_lone))
    if numpy.count_nonzero(effects.means) <= 2 or values <= _MOST_VALUES_OF_ONE_ORDER:
        return
    told = numpy.flatnonzero(effects.foretold() > _LEAST_FORETOLD)
    told = told[numpy.argsort(-effects.means[told], kind="stable")]
    if not (count := min(most, len(told), values)):
        return
    groups = [told[first::count] for first in range(count)]
    found: list[list[Array]] = [[] for _ in groups]
    for block in effects.blocks():
        for group, parts in zip(groups, found):
            parts.append((block[..., group] / effects.spreads[group]).max(axis=2).astype(numpy.float32))
    for group, parts in zip(groups, found):
        sizes = numpy.concatenate(parts)
        yield effects.steps(sizes.clip(min=0) if effects.means[group].max() < _RARE_SHARE else sizes, _STEPS)


def numbered(keys: Array) -> Array:
    numbers: Array = numpy.unique(keys).searchsorted(keys)
    return numbers


def _along(effects: Effects, direction: Array) -> Array:
    return effects.steps(numpy.concatenate([(own * direction).sum(axis=2) for own in effects.blocks()]), _STEPS)


def _by_favourites(effects: Effects) -> Array:
    """By the class most above its share. Then by its rival, if there is one, or else by how far above."""
    found, none = [], effects.channels
    for own in effects.blocks():
        own /= effects.spreads  # Or a rare class would never be the furthest.
        favourites, sizes = own.argmax(axis=2), own.max(axis=2)
        own += effects.means / effects.spreads  # A rival must be likely too.
        strengths = numpy.take_along_axis(own, favourites[..., None], 2)[..., 0]
        numpy.put_along_axis(own, favourites[..., None], -1, 2)
        has_rival = (own.max(axis=2) > _SHARE_OF_A_RIVAL * strengths) & (sizes > 0)
        found.append(((favourites + 1) * (sizes > 0), numpy.where(has_rival, own.argmax(axis=2), none), sizes))
    sides, rivals, sizes = map(numpy.concatenate, zip(*found))
    within = rivals + effects.steps(sizes, max(_FEWEST_STEPS, _STEPS // none // 2)) * (rivals == none)
    return numbered(sides * (within.max() + 1) + within)


def _main_direction(effects: Effects) -> Array:
    """The mixture of classes in which the values differ most.

    Machines agree on it, since it is rounded, and since no library chooses among directions that are equally good.
    """
    power = effects.products()
    for _ in range(6):
        power = (power := power / max(1e-300, abs(power).max())) @ power
    direction = power @ numpy.sqrt(numpy.arange(effects.channels))
    scaled: Array = (direction / max(1e-300, numpy.linalg.norm(direction))).round(3) / effects.spreads
    return scaled
