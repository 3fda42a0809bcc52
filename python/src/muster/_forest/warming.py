"""Loads or compiles the loops ahead of their use. They are the same for every forest, so tiny tables reach them all."""

from __future__ import annotations

from functools import cache

import numpy

from .binning import Binning
from .edges import MOST_BINS, Edges
from .recipe import Recipe
from .rows import Lots, Rows
from .staff import USUAL_MEMORY
from .summary import Summary
from .survey import Survey
from .table import Table, Tree

_ROWS = Rows(numpy.arange(4, dtype=numpy.float32)[:, None], numpy.arange(4) % 2, None)
_RECIPE = Recipe((0,), 2, False, None, 1, 2, 1, 2, 0.0, 1)


def compile_loops() -> None:
    """All that a worker can need. Call it when an image is built, to fill Numba's cache."""
    binning, tree = _binning(), load_growing_loops()
    tree.predict(binning, binning.apply(_ROWS, Lots.of(_ROWS, _RECIPE)).bins, numpy.arange(4))
    _load_teams_loops(binning)


@cache
def load_growing_loops() -> Tree:
    binning = _binning()
    return Table(_RECIPE, binning, 4, [binning.apply(_ROWS, Lots.of(_ROWS, _RECIPE))], USUAL_MEMORY).grow(0)


@cache
def load_survey_loops() -> None:
    """A driver chooses the edges with them. Never beside its other work, as Numba's compiler swallows all warnings."""
    rows = Rows(numpy.arange(2 * MOST_BINS, dtype=numpy.float32)[:, None], numpy.arange(2 * MOST_BINS) % 2, None)
    Edges.of(Survey.of(rows, Lots.hashes_of(rows), Summary.of(rows)), 2, MOST_BINS)


def _load_teams_loops(binning: Binning) -> None:
    from .loops import codes, histograms, sweeps

    share, rule, none = binning.apply(_ROWS, Lots.of(_ROWS, _RECIPE)), binning.rule, numpy.zeros(0, numpy.int64)
    layout, found = (none, none.reshape(0, 4)), none.reshape(0, histograms.SUMS)
    cells, places, room = share.bins[:0].ravel(), none.astype(numpy.int32), sweeps.Room.of(1)
    outline = places.reshape(0, 4), none, binning.columns
    share.lots.draws_by_loop(0)
    sweeps.add_rows((share.bins, cells, share.classes, share.amounts), outline, layout, rule, room, none)
    sweeps.find_places(share.bins, cells, outline, room, places, none)
    sweeps.copy_rows(share.bins, 0, share.bins[:0])
    sweeps.deal_rows((share.bins,) * 4, places, none, share.bins)
    codes.encode(share.bins[:0], none.astype(numpy.uint16), cells, 0)
    codes.decode(numpy.frombuffer(b"", numpy.uint8), none.astype(numpy.uint16), room.rows, share.bins[:0])
    histograms.find_splits(none, layout, (none, binning.middles), rule, (none, none), found, found.view(numpy.float64))
    histograms.choose_entries(none, 0, 0, none)
    histograms.is_open(numpy.zeros(rule.channels, numpy.int64), 0, rule)
    histograms.key_of_child(0, 0)


def _binning() -> Binning:
    return Binning(_RECIPE, Summary.of(_ROWS), Edges([numpy.array([1.5])], {}, {}, []), has_weights=False)
