"""How a table and a forest are cut up for the workers. None of it changes the model."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import NamedTuple

from .._forest.binning import Binned, Binning
from .._forest.front import Catalogue, Part
from .._forest.rows import even_slices
from .._forest.shelf import Shelf
from .._run.threads import map_on_threads
from .records import Coder, by_column, record_of

#: How many shares a worker holds at most, and its memory over one share.
SHARES_HELD, _SHARES_TO_MEMORY = 3, 8
#: Of a worker's memory, for the subtrees that it grows.
_PACKS_SHARE = 0.3
#: Beside its record: a row's lot in a share, and its room in a growing subtree.
_BYTES_OF_A_LOT, _GROWING_BYTES_OF_A_ROW = 20, 160
#: Only memory makes a share smaller, since each sends whole histograms.
_FEWEST_SHARE_ROWS = 50_000
#: With fewer each, the first loads and the last packs would take much of a fit's time.
_MOVES_OF_A_WORKER = 12
#: For that sake alone, since each pack reads from every share.
_MOST_SHARES = 128
#: A chore takes several trees if it would otherwise have fewer rows, or if it has to load its share.
_ROWS_OF_A_CHORE, _MOST_TREES_OF_A_CHORE = 1_000_000, 32
#: Unless the moving batches would then be replaced fewer times than this, and so keep in step.
_FEWEST_WAVES = 4
#: How many batches are in each phase for each holder of a place. A step lasts several chores' time, as some are slow.
_TOPPING_OF_A_HOLDER, _MOVING_OF_A_HOLDER = 6, 8
#: Moved rows are written in pieces, so that a late request holds up little. Each takes memory meanwhile.
_PIECES_TO_PACK, _LEAST_PIECE_BYTES, _MOST_PIECE_BYTES = 8, 2 << 20, 16 << 20
#: For the codes of moved rows: so many rows of each of so many slices of the table.
_SAMPLED_ROWS, _SAMPLED_SLICES = 4096, 8


class Layout(NamedTuple):
    shares: int
    #: Share S belongs to place S modulo their number. A place has several only if the workers are too few.
    places: int
    #: How many workers each place should have.
    holders: int
    #: How many batches grow their tops at once, and how many have rows in storage.
    topping: int
    moving: int
    #: How many trees' tops grow together, and how many trees' rows move together.
    batch: int
    group: int
    #: The most rows that a worker fetches and grows at once.
    pack_rows: int

    @staticmethod
    def of(binning: Binning, row_count: int, workers: int, memory: int) -> Layout:
        trees, record = len(binning.recipe.seeds), record_of(binning).itemsize
        fewest = math.ceil(row_count / max(1, memory // _SHARES_TO_MEMORY // (record + _BYTES_OF_A_LOT)))
        wanted = max(fewest, min(_MOVES_OF_A_WORKER * workers // trees, _MOST_SHARES))
        shares = workers // max(1, workers // wanted) if workers <= trees * wanted else wanted
        shares = min(shares * math.ceil(fewest / shares), max(fewest, row_count // _FEWEST_SHARE_ROWS))
        places = min(shares, workers)
        holders = min(trees, workers // places)
        topping, moving = _TOPPING_OF_A_HOLDER * holders, _MOVING_OF_A_HOLDER * holders
        most_trees = min(_MOST_TREES_OF_A_CHORE, trees // (_FEWEST_WAVES * moving))
        batch = group = max(1, min(_ROWS_OF_A_CHORE * shares // row_count, most_trees))
        if shares > places * SHARES_HELD:
            topping, moving, batch, group = 1, 2, min(_MOST_TREES_OF_A_CHORE, math.ceil(trees / 2)), 2
        pack_rows = int(memory * _PACKS_SHARE) // (3 * record + _GROWING_BYTES_OF_A_ROW)
        return Layout(shares, places, holders, topping, moving, batch, group, max(2, pack_rows))


class Plan(NamedTuple):
    layout: Layout
    binning: Binning
    parts: Catalogue
    coder: Coder

    @staticmethod
    def of(layout: Layout, binning: Binning, parts: Sequence[Part], shelf: Shelf) -> Plan:
        """Every driver makes the same codes, wherever its parts are cut, so it can use the rows that have moved."""
        catalogue = Catalogue.of(shelf, parts)

        def sample(rows: slice) -> Binned:
            first_ones = slice(rows.start, min(rows.stop, rows.start + _SAMPLED_ROWS))
            return Binned.together(list(catalogue.rows_between(shelf, first_ones)))

        slices = even_slices(catalogue.row_count, min(_SAMPLED_SLICES, catalogue.row_count))
        coder = Coder(binning, map_on_threads("muster-forest", len(slices), sample, slices))
        return Plan(layout, binning, catalogue, coder)

    @property
    def row_count(self) -> int:
        return self.parts.row_count

    @property
    def transfers(self) -> int:
        """How many moves a worker has memory for at once, and how many packs. Two need a single, small share."""
        layout = self.layout
        return 2 if layout.shares == layout.places and self.row_count <= layout.shares * layout.pack_rows else 1

    @property
    def piece_bytes(self) -> int:
        of_pack = self.layout.pack_rows * record_of(self.binning).itemsize
        return min(max(_LEAST_PIECE_BYTES, of_pack // _PIECES_TO_PACK), _MOST_PIECE_BYTES)

    @property
    def batches(self) -> range:
        return range(math.ceil(len(self.binning.recipe.seeds) / self.layout.batch))

    def trees_of(self, batch: int) -> range:
        return range(len(self.binning.recipe.seeds))[batch * self.layout.batch :][: self.layout.batch]

    def load(self, shelf: Shelf, share: int) -> Binned:
        first, end = (self.row_count * each // self.layout.shares for each in (share, share + 1))
        return by_column(Binned.together(list(self.parts.rows_between(shelf, slice(first, end)))))
