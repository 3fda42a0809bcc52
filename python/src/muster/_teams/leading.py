"""The driver's part: it lays the work out, keeps it supplied with workers, and takes the trees."""

from __future__ import annotations

import logging
from collections.abc import Iterator, Sequence

from .._forest.binning import Binning
from .._forest.front import Part
from .._forest.job import Job
from .._forest.shelf import Parcel
from .._forest.shifts import Order
from .._forest.staff import Here, Staff
from .._run.board import patiently
from .._run.threads import map_on_threads
from .alone import grow_alone
from .board import PERMITS, Board
from .members import take_part
from .plan import Layout, Plan
from .records import record_of

_CALLS_AT_ONCE, _ITEMS_OF_A_CALL = 16, 10_000


def grow_in_teams(staff: Staff, digest: str, binning: Binning, parts: Sequence[Part]) -> Iterator[Parcel]:
    rows = sum(part.row_count for part in parts)
    layout = Layout.of(binning, rows, 1 if isinstance(staff, Here) else staff.size, staff.memory)
    if isinstance(staff, Job) and staff.place.folder is None:  # Each line's moved rows take room in the cluster.
        layout = layout._replace(lines=min(layout.lines, layout.holders), group=min(layout.group, 2))
    plan = Plan.of(layout, binning, parts, staff.shelf)
    logging.getLogger("muster").debug("teams: %s", layout)
    if isinstance(staff, Here):
        return grow_alone(staff.desk, plan)
    assert isinstance(staff, Job)
    staff.require_room(layout.lines * layout.group * rows * record_of(binning).itemsize // 2)
    name, seats = f"teams-{digest}-{'-'.join(map(str, layout))}", layout.places * layout.holders
    board = Board(staff.client, staff.place, order := Order(name, len(binning.recipe.seeds), seats, take_part))
    staff.own_maps([board.notes(batch).name for batch in plan.batches])
    _set_up(board, layout)
    return staff.led(order, plan, lambda: seats)


def _set_up(board: Board, layout: Layout) -> None:
    """Or finishes what an earlier driver began. A line that is done may be queued again."""
    places = range(layout.places)
    map_on_threads("muster-forest", _CALLS_AT_ONCE, lambda place: patiently(board.holders(place).init, PERMITS), places)
    patiently(board.finished.init, layout.lines)
    for queue, count in (board.seats, layout.places * layout.holders), (board.lines, layout.lines):
        if not patiently(queue.size):
            for first in range(0, count, _ITEMS_OF_A_CALL):
                patiently(queue.put_all, range(count)[first:][:_ITEMS_OF_A_CALL])
