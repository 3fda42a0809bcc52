"""Notices addresses that lead to two clusters, between which workers would otherwise split in silence."""

from __future__ import annotations

from .._errors import Status
from .._wire import frames
from .channel import Channel, Sender
from .timing import NEVER, draw

_MOST_ASKED = 3
#: More than a load balancer that takes its backends in turn gives to the nodes of a small cluster.
_REPEATS = 6
_PATIENCE = 0.25
_FIRST_GAP = 1.0
_LONGEST_GAP = 32.0


class ClusterCheck:
    """Asks a client's other addresses which cluster they are in, a few at a time, until all have answered.

    Calls are held back for the first answers, and for those that should have been asked for while the client was idle.
    """

    def __init__(self, sender: Sender, changed: list[Channel]) -> None:
        #: Whether some address has yet to answer.
        self.is_open = False
        self.holds_calls = False
        self._asked: list[Channel] = []
        self._sender = sender
        self._changed = changed
        self._first_address = self._cluster_id = ""
        self._unanswered: list[str] = []
        self._repeats_left = 0
        self._is_first_round = True
        self._holds_until = self._next_round_at = NEVER
        self._gap = _FIRST_GAP

    def begin(self, first: Channel, welcome: frames.Welcome, now: float) -> None:
        """The nodes that the welcome lists are in its cluster, so those need not be asked."""
        self._first_address, self._cluster_id = first.address, welcome.cluster_id
        known = {first.address, *welcome.nodes}
        others = dict.fromkeys([*self._sender.settings.addresses, *first.other_addresses])
        self._unanswered = [address for address in others if address not in known]
        self._repeats_left = _REPEATS if first.is_indirect else 0
        self.is_open = bool(self._unanswered or self._repeats_left)
        self._ask(True, now)

    def maintain(self, busy: bool, now: float) -> float:
        """Returns when it next needs a turn."""
        self.holds_calls &= now < self._holds_until
        if now >= self._next_round_at:
            self.close()
            if not busy:
                return NEVER
            self._is_first_round = False
            self._ask(now - self._next_round_at >= _FIRST_GAP, now)
        return self._holds_until if self.holds_calls else self._next_round_at

    def close(self) -> None:
        while self._asked:
            self._dismiss(self._asked[0])

    def start_over(self) -> None:
        """Forgets its channels, whose sockets the driver has closed, and asks again before the next call."""
        self._asked.clear()
        self._next_round_at = -NEVER

    def _ask(self, holds: bool, now: float) -> None:
        self._holds_until, self._next_round_at = now + _PATIENCE, now + self._gap
        self._gap = min(2 * self._gap, _LONGEST_GAP)
        others = list(self._unanswered)
        chosen = [others.pop(draw(len(others))) for _ in range(min(len(others), _MOST_ASKED))]
        for address in chosen + [self._first_address] * self._repeats_left:
            channel = Channel(address, self, self._sender, now)
            channel.send(frames.hello(self._sender.settings.token()))
            self._asked.append(channel)
            self._changed.append(channel)
        self.holds_calls = holds and bool(self._asked)

    def welcomed(self, channel: Channel, welcome: frames.Welcome, now: float) -> None:
        if welcome.cluster_id == self._cluster_id:
            self._on_answer(channel, welcome.nodes)
            return
        both = f"{self._cluster_id} at {self._first_address}, and {welcome.cluster_id} at {channel.address}"
        why = f"the client's addresses lead to two clusters: {both}"
        if not (self._is_first_round and self.holds_calls):
            self._sender.fail_all(why)
        self._sender.refuse_all(Status.NO_NAMESPACE, why)

    def refused(self, channel: Channel, status: Status, message: str, now: float) -> None:
        """A cluster that turns this client away turns away its fellows too, unless it is only full."""
        if status in (Status.DENIED, Status.MALFORMED):
            self._on_answer(channel, [])
        else:
            self._dismiss(channel)

    def _on_answer(self, channel: Channel, listed: list[str]) -> None:
        self._repeats_left -= channel.address == self._first_address
        self._unanswered = [address for address in self._unanswered if address not in (channel.address, *listed)]
        self._dismiss(channel)
        if not (self._unanswered or self._repeats_left):
            self.is_open = False
            self.close()

    def failed(self, channel: Channel, reason: str, now: float) -> None:
        self._dismiss(channel)

    def heard(self, channel: Channel, now: float) -> None:
        pass

    def told_to_move(self, channel: Channel, nodes: list[str], now: float) -> None:
        pass

    def _dismiss(self, channel: Channel) -> None:
        if channel.open:
            channel.open = False
            self._changed.append(channel)
            self._asked.remove(channel)
            self.holds_calls &= bool(self._asked)
