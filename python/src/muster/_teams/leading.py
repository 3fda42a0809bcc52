"""The driver's part: it lays the teams out, keeps them supplied with workers, and takes the trees."""

from __future__ import annotations

import itertools
import logging
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import partial

from .._errors import DidNotHappenError
from .._forest.binning import Binning
from .._forest.front import Part
from .._forest.job import Job
from .._forest.rows import THREADS
from .._forest.shelf import Parcel
from .._forest.shifts import Order
from .._forest.staff import Here, Staff
from .._run.board import patiently
from .._run.threads import map_on_threads
from .alone import grow_alone
from .members import take_part
from .names import RESUME, Names
from .plan import Layout, Plan, record_of


def grow_in_teams(staff: Staff, digest: str, binning: Binning, parts: Sequence[Part]) -> Iterator[Parcel]:
    layout = Layout.of(binning, rows := sum(part.row_count for part in parts), staff.size, staff.memory)
    plan = Plan(layout, binning, parts)
    logging.getLogger("muster").debug("teams: %s", layout)
    if isinstance(staff, Here):
        return grow_alone(staff.desk, plan)
    assert isinstance(staff, Job)
    staff.require_room(layout.teams * layout.group * rows * record_of(binning).itemsize // 2)
    names = Names(staff.place, f"teams-{digest}-{'-'.join(map(str, layout))}")
    staff.own_maps([names.team(team) for team in range(layout.teams)])
    if staff.is_inherited:
        map_on_threads("muster-forest", THREADS, partial(_reopen, staff, layout), map(names.team, range(layout.teams)))

    def wanted() -> int:
        return layout.shares * (layout.teams - len(names.finished(staff.map, layout.teams)))

    order = Order(names.stage, len(binning.recipe.seeds), layout.teams * layout.shares, take_part)
    return staff.led(order, plan, wanted)


def _reopen(job: Job, layout: Layout, name: str) -> None:
    """The round under way may have been aborted by what failed the last driver."""
    _, first = patiently(job.client.map(name).get, RESUME) or (0, 0)
    for level in map(job.client.team(name, layout.shares).level, itertools.count(first)):
        with suppress(DidNotHappenError):  # It may not have been begun.
            patiently(level.reopen)
        if not patiently(partial(level.wait, limit=0)):
            return
