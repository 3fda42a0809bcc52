"""Notices addresses that lead to two clusters, between which workers would otherwise split in silence."""

from __future__ import annotations

from .._errors import Status
from .._wire import frames
from .channel import Channel, Sender
from .timing import NEVER, draw

_MOST_ASKED = 3
_PATIENCE = 0.25


class ClusterCheck:
    """Holds back a client's first calls until a few of its other addresses have said which cluster they are in."""

    def __init__(self, sender: Sender, changed: list[Channel]) -> None:
        #: No call may be sent while there are any.
        self.asked: list[Channel] = []
        self._sender = sender
        self._changed = changed
        self._first_address = self._cluster_id = ""
        self._gives_up_at = NEVER

    def begin(self, first: Channel, welcome: frames.Welcome, now: float) -> None:
        """The nodes that the welcome lists are in its cluster, so those need not be asked."""
        self._first_address, self._cluster_id, self._gives_up_at = first.address, welcome.cluster_id, now + _PATIENCE
        settings = self._sender.settings
        known = {first.address, *welcome.nodes}
        others = [address for address in (*settings.addresses, *first.other_addresses) if address not in known]
        while others and len(self.asked) < _MOST_ASKED:
            channel = Channel(others.pop(draw(len(others))), self, self._sender, now)
            channel.send(frames.hello(settings.token()))
            self.asked.append(channel)
            self._changed.append(channel)

    def maintain(self, now: float) -> float:
        """Returns when it next needs a turn."""
        if now >= self._gives_up_at:
            self.close()
        return self._gives_up_at if self.asked else NEVER

    def close(self) -> None:
        while self.asked:
            self._dismiss(self.asked[0])

    def welcomed(self, channel: Channel, welcome: frames.Welcome, now: float) -> None:
        self._dismiss(channel)
        if welcome.cluster_id != self._cluster_id:
            both = f"{self._cluster_id} at {self._first_address}, and {welcome.cluster_id} at {channel.address}"
            self._sender.refuse_all(Status.NO_NAMESPACE, f"the client's addresses lead to two clusters: {both}")

    def refused(self, channel: Channel, status: Status, message: str, now: float) -> None:
        self._dismiss(channel)

    def failed(self, channel: Channel, reason: str, now: float) -> None:
        self._dismiss(channel)

    def heard(self, channel: Channel, now: float) -> None:
        pass

    def told_to_move(self, channel: Channel, now: float) -> None:
        pass

    def _dismiss(self, channel: Channel) -> None:
        if channel.open:
            channel.open = False
            self._changed.append(channel)
            self.asked.remove(channel)
