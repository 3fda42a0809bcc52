"""Chooses nodes among those that the client was given and those that its last welcome listed."""

from __future__ import annotations

from collections.abc import Sequence

from .settings import Learned, Settings
from .timing import NEVER, draw

_AVOIDED_FOR = 5.0
# Once listed nodes have been reached, one failure must not send a whole fleet to the few that it was given.
_LISTED_TRIES = 4
_FIRST_RETURN_WAIT = 5.0
_LONGEST_RETURN_WAIT = 60.0


class Addresses:
    def __init__(self, settings: Settings) -> None:
        self._given = settings.addresses
        self.learned = settings.learned or Learned()
        self._nodes = settings.nodes
        self._avoided_until: dict[str, float] = {}
        self._invitation = ""
        #: When a client that prefers its given addresses, and is at another, tries one again.
        self._return_at = NEVER
        self._return_wait = _FIRST_RETURN_WAIT
        #: A copy begins at a given address, unless the listed ones are known to be in reach.
        self._listed_failures = 0 if self.learned.listed_were_reached else 1
        #: Since the last welcome from the client's own cluster.
        self._unreached: set[str] = set()
        self._foreign: set[str] = set()
        self._met_namesake = False

    @property
    def _known(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys([*self._given, *self.learned.nodes]))

    def learn(self, welcomer: str, listed: list[str]) -> None:
        self._unreached.clear()
        self._foreign.clear()
        self._met_namesake = False
        self.learned.listed_were_reached |= welcomer not in self._given
        self._listed_failures = 0
        if self.learns_nodes():
            self.learned.nodes = tuple(dict.fromkeys([welcomer, *listed]))

    def learn_foreign(self, welcomer: str, listed: list[str], namesake: bool) -> None:
        """The welcomer and the nodes that it lists are in another cluster, which may have the name of our own."""
        self._foreign.update([welcomer, *listed])
        self._met_namesake |= namesake

    def is_cluster_replaced(self) -> bool:
        """One address that has gone to another cluster proves nothing while our own may be at the others."""
        all_tried = (self._foreign | self._unreached).issuperset(self._known)
        return all_tried and (self._met_namesake or self._foreign.issuperset(self._given))

    def are_many(self) -> bool:
        """More than a group's replicas, so that the cluster may well serve with two of them silent."""
        return len(self._known) > 3

    def learns_nodes(self) -> bool:
        return self._nodes != "only-given"

    def invited(self, address: str) -> None:
        if self._nodes == "any" or address in self._given:
            self._invitation = address

    def settled_at(self, home: str, now: float) -> None:
        self._invitation = ""
        is_away = self._nodes == "prefer-given" and home not in self._given
        self._return_at = now + self._return_wait if is_away else NEVER

    def better_at(self) -> float:
        """From when there is a node to try, although the present one answers."""
        return -NEVER if self._invitation else self._return_at

    def take_better(self, now: float) -> str:
        better, self._invitation = self._invitation, ""
        if better:
            return better
        self._return_wait = min(2 * self._return_wait, _LONGEST_RETURN_WAIT)
        self._return_at = now + self._return_wait
        return self._given[draw(len(self._given))]

    def has_choice(self) -> bool:
        return len(self._known) > 1

    def suspect(self, address: str, now: float) -> None:
        self._avoided_until[address] = now + _AVOIDED_FOR

    def could_not_reach(self, address: str, now: float) -> None:
        """Nodes may list addresses that cannot be reached from here, so when those fail a given one is next."""
        self.suspect(address, now)
        self._unreached.add(address)
        self._listed_failures = 0 if address in self._given else self._listed_failures + 1

    def choose(self, in_use: list[str], now: float) -> str | None:
        """A node that is not in use and, if there is any such, not under suspicion."""
        candidates = [address for address in self._given if address not in in_use]
        listed_failed = self._listed_failures >= (_LISTED_TRIES if self.learned.listed_were_reached else 1)
        back_to_given = listed_failed or (self._nodes == "prefer-given" and self._trusted(candidates, now))
        if not (candidates and back_to_given):
            candidates = [address for address in self._known if address not in in_use]
        trusted = self._trusted(candidates, now)
        if trusted:
            return trusted[draw(len(trusted))]
        return min(candidates, key=self._avoided_until.__getitem__, default=None)

    def spread(self, first: str, listed: list[str], now: float) -> str | None:
        """Where to go from the first node, if anywhere, so that clients given few addresses spread evenly."""
        if self._nodes != "any" or len(self._given) >= len(listed):
            return None
        trusted = self._trusted(listed, now)
        drawn = trusted[draw(len(trusted))] if trusted else first
        return None if drawn == first else drawn

    def _trusted(self, candidates: Sequence[str], now: float) -> list[str]:
        return [address for address in candidates if now >= self._avoided_until.get(address, -NEVER)]
