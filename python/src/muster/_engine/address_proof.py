"""Keeps a client that was not told its cluster's id away from objects, unless all its addresses are members' own.

Any other address may lead its fellow workers to another cluster, and nothing would show it.
"""

from __future__ import annotations

from .._errors import Status
from .._wire import frames
from .._wire.primitives import text, varint
from .channel import Channel
from .settings import Settings


class AddressProof:
    def __init__(self, settings: Settings) -> None:
        #: While there are any, calls on objects wait for the node's answer, or get the refusal.
        self.unproven = settings.unproven
        self.refusal: frames.Result | None = None
        self._given = settings.addresses

    def on_welcome(self, welcome: frames.Welcome) -> None:
        self.unproven = tuple(each for each in self.unproven if each != welcome.sender and each not in welcome.nodes)

    def on_new_home(self, home: Channel) -> None:
        """The last home may not have heard of a new member, so its refusal ends with it."""
        self.refusal = None
        if self.unproven:
            home.send(frames.frame(frames.ADDRESSES, varint(len(self.unproven)) + b"".join(map(text, self.unproven))))

    def on_answer(self, strangers: list[str], cluster_id: str | None) -> None:
        if not strangers:
            self.unproven = ()
            return
        self.refusal = frames.Result(
            Status.NO_NAMESPACE,
            f"{strangers[0]} is not the address of a member of the cluster that answered, so workers could be split "
            "between two clusters. If this is the right one, give its id with the addresses: "
            f"{cluster_id}@{','.join(self._given)}",
        )
