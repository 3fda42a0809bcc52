"""The driver's part: it lays the work out, keeps it supplied with workers, and takes the trees."""

from __future__ import annotations

import logging
from collections.abc import Iterator, Sequence
from functools import partial
from typing import Callable

from .._forest.binning import Binning
from .._forest.front import Part
from .._forest.job import Job
from .._forest.shelf import Parcel
from .._forest.shifts import Order
from .._forest.staff import Here, Staff
from .._handle import Blocking
from .._objects import Queue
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
    if isinstance(staff, Job) and staff.place.folder is None:  # Moved rows take room in the cluster.
        layout = layout._replace(moving=min(layout.moving, layout.holders), group=min(layout.group, 2))
    plan = Plan.of(layout, binning, parts, staff.shelf)
    logging.getLogger("muster").debug("teams: %s", layout)
    if isinstance(staff, Here):
        return grow_alone(staff.desk, plan)
    assert isinstance(staff, Job)
    staff.require_room(min(layout.moving, len(plan.batches)) * layout.group * rows * record_of(binning).itemsize // 2)
    name, seats = staff.named(f"teams-{digest}-{'-'.join(map(str, layout))}"), layout.places * layout.holders
    board = Board(staff.client, staff.place, order := Order(name, len(binning.recipe.seeds), seats, take_part))
    staff.own_maps([board.notes(batch).name for batch in plan.batches])
    if not patiently(staff.map.get, name):  # No driver has given the order yet, so no worker has taken anything.
        _set_up(board, plan)
    return staff.led(order, plan, lambda: seats)


def _set_up(board: Board, plan: Plan) -> None:
    """Or finishes what an earlier driver began."""
    layout, batches = plan.layout, len(plan.batches)

    def fill(queue: Queue[Blocking], count: int) -> None:
        for first in range(patiently(queue.size), count, _ITEMS_OF_A_CALL):
            patiently(queue.put_all, range(count)[first:][:_ITEMS_OF_A_CALL])

    steps: list[Callable[[], object]] = [
        partial(fill, board.seats, layout.places * layout.holders),
        partial(fill, board.unbegun, batches),
        partial(fill, board.topping, layout.topping),
        partial(fill, board.moving, layout.moving),
        partial(patiently, board.finished.init, batches),
        *(partial(patiently, board.holders(place).init, PERMITS) for place in range(layout.places)),
    ]
    map_on_threads("muster-forest", _CALLS_AT_ONCE, lambda step: step(), steps)
