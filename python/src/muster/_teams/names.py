"""What the driver and the members call the teams' objects."""

from __future__ import annotations

from typing import Any, NamedTuple

from .._forest.shelf import Place
from .._run.board import patiently

#: The key in a team's map of a batch that it has begun, and that batch's first round.
RESUME = "resume"


class Names(NamedTuple):
    place: Place
    stage: str

    def team(self, number: int) -> str:
        """Of the team, and of its map."""
        return f"{self.place.name}/{self.stage}/team-{number}"

    def ending_of(self, team: int) -> str:
        """A key in the job's map. These sort before the stage's other keys."""
        return f"{self.stage}#{team}"

    def finished(self, jobs_map: Any, teams: int) -> set[int]:
        keys = set(patiently(jobs_map.keys, f"{self.stage}#", teams))
        return {team for team in range(teams) if self.ending_of(team) in keys}
