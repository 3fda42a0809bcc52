"""Keeps a client connected to a node that answers."""

from __future__ import annotations

from collections.abc import Callable

from .._errors import FIRST_UNKNOWN, Status, remember_token
from .._wire import frames
from .address_proof import AddressProof
from .addresses import Addresses
from .calls import GeneratedId
from .channel import Channel, Sender
from .silence import Silence
from .timing import NEVER, backoff, draw

_HEDGE_AFTER = 0.4
#: What took one node of many may have taken others, and the extra handshakes are spread thinly.
_QUICK_HEDGE_AFTER = 0.1
_QUICK_HEDGES = 5
_ATTEMPT_LIMIT = 10.0
_STABLE_AFTER = 1.0
#: How long a move that is not urgent waits for a moment when no call would have to be sent again.
_QUIET_MOVE_LIMIT = 0.2
#: Long enough for a new token or certificate to reach the nodes and the client's own files.
_LOCKED_OUT_AFTER = 15.0
#: The pace at which a client takes its calls round nodes that all send it on.
_RESENT_BYTES_PER_SECOND = 10_000
_LONGEST_STAY = 15.0
_MAX_ATTEMPTS = 3
_IDLE_TRIES = 3


class Home:
    """A doubtful connection is kept until a better one has been welcomed, and a slow attempt runs on beside the next.

    So a wrong guess costs a handshake, and never a place in a queue.
    """

    def __init__(self, sender: Sender) -> None:
        self.cluster_id = sender.settings.cluster_id
        self.current: Channel | None = None
        self.silence = Silence()
        #: Channels that have been opened or closed, for the driver to do likewise with their sockets.
        self.changed: list[Channel] = []
        self.proof = AddressProof(sender.settings)
        #: Oldest first. One that has been welcomed stays here until it becomes the current channel.
        self._attempts: list[Channel] = []
        self._sender = sender
        #: A named client keeps its turn only on an heir, so a move that can wait does.
        self._wants_heir = sender.settings.client_name is not None
        self._addresses = Addresses(sender.settings)
        self.learned = self._addresses.learned
        self._foreign_welcome = ""
        #: The first node to refuse the client's credentials since it was last welcomed, and when.
        self._denied: tuple[str, float] | None = None
        self._has_spread = False
        self._told_to_move = False
        self._setbacks = 0
        self._quick_hedges_left = 0
        self._next_attempt_at = -NEVER
        self._last_problem = "no node has answered yet"

    def describe(self) -> str:
        """For the message of a call that went unanswered."""
        if self.current is None:
            return self._last_problem
        return f"{'silence from' if self.silence.alarmed else 'connected to'} {self.current.address}"

    def maintain(self, busy: bool, now: float) -> float:
        """Runs at the end of every turn, and returns when it next needs one."""
        due = self._review_attempts(busy, now) if self._attempts else NEVER
        if self._needs_node() if busy else self._told_to_move and self._setbacks <= _IDLE_TRIES:
            if now >= self._next_attempt_at:
                self._attempt(now)
            due = min(due, self._next_attempt_at)
        elif busy and not self._attempts and now >= self._addresses.better_at() and not self.silence.upload_patience():
            self._open(self._addresses.take_better(now), now)
            due = now + _ATTEMPT_LIMIT
        if busy and self.current is not None:
            self.silence.expect_answer(now)
        return due

    def tick(self, late: bool, is_move_costly: Callable[[], bool], now: float) -> None:
        if late:
            self.silence.excuse(now)
        if self.current is None or now < self.silence.due:
            return
        if self.silence.check(self.current, not self._addresses.has_choice() or is_move_costly(), now):
            self._addresses.suspect(self.current.address, now)

    def renew(self, channel: Channel, now: float) -> None:
        """Moves to a new connection, for the sake of the new id that comes with it."""
        if not self._attempts and now >= self._next_attempt_at:
            self._open(channel.address, now)

    def heard(self, channel: Channel, now: float) -> None:
        if channel is self.current:
            if self.silence.alarmed and not self._told_to_move:
                self._close_attempts()
            self.silence.broken(now)
            self.silence.keep_talking(channel, now)

    def welcomed(self, channel: Channel, welcome: frames.Welcome, now: float) -> None:
        if self.cluster_id is not None and self.cluster_id != welcome.cluster_id:
            message = f"it is in cluster {welcome.cluster_id}, not {self.cluster_id}"
            self._foreign_welcome = f"{channel.address}: {message}"
            namesake = self.cluster_id.partition(":")[0] == welcome.cluster_id.partition(":")[0]
            self._addresses.learn_foreign(channel.address, welcome.nodes, namesake)
            self.failed(channel, message, now)
            return
        self.proof.on_welcome(welcome)
        self.cluster_id = welcome.cluster_id
        self._denied = None
        channel.id = GeneratedId(welcome.client_id)
        channel.cluster_time = welcome.cluster_time
        channel.welcomed_at = channel.cluster_time_at = now
        self._addresses.learn(channel.address, welcome.nodes)
        if self._takes_any_node(now):
            self._adopt(channel, now)
        elif self._wants_heir and self.current is not None and not self._needs_node():
            self.current.send(frames.frame(frames.ECHO, welcome.client_id))
        self.learned.was_welcomed = True
        if not self._has_spread:
            self._has_spread = True
            fairer = self._addresses.spread(channel.address, welcome.nodes, now)
            if fairer is not None:
                self._open(fairer, now)

    def echoed(self, client_id: bytes) -> None:
        for attempt in self._attempts:
            attempt.is_heir |= attempt.id is not None and attempt.id.encoded == client_id

    def invited(self, address: str) -> None:
        self._addresses.invited(address)

    def told_to_move(self, channel: Channel, nodes: list[str], now: float) -> None:
        if nodes:
            self._addresses.learn(channel.address, nodes)
        if channel is not self.current:
            self.failed(channel, "it is stopping or cut off", now)
        elif not self._told_to_move:
            self._told_to_move = True
            self._set_back(channel, now)

    def refused(self, channel: Channel, status: Status, message: str, now: float) -> None:
        """A refusal from the first node is the user's mistake, and final. Later, it must last and be shared."""
        self.failed(channel, message, now)
        if not self.learned.was_welcomed and 0 < status < FIRST_UNKNOWN and status is not Status.FULL:
            self._sender.refuse_all(status, self._last_problem)
        elif status is Status.CONFLICT:
            self._sender.fail_all(self._last_problem)
            self._sender.refuse_all(Status.NO_NAMESPACE, self._last_problem)
        elif status is Status.DENIED and self.current is None:
            first, since = self._denied = self._denied or (channel.address, now)
            if now >= since + _LOCKED_OUT_AFTER and not (first == channel.address and self._addresses.has_choice()):
                self._sender.fail_all(f"the nodes no longer let this client in ({self._last_problem})")

    def failed(self, channel: Channel, reason: str, now: float) -> None:
        self._last_problem = f"{channel.address}: {reason}"
        self._close(channel)
        self._set_back(channel, now)
        if self.current is None and self._addresses.is_cluster_replaced():
            why = self._foreign_welcome
            if self.learned.was_welcomed:
                why = f"the client's cluster is gone, and the one in its place needs a new client ({why})"
                self._sender.fail_all(why)
            self._sender.refuse_all(Status.NO_NAMESPACE, why)

    def told_of_strangers(self, strangers: list[str]) -> None:
        self.proof.on_answer(strangers, self.cluster_id)

    def start_over(self) -> None:
        """Forgets its channels, whose sockets the driver has closed, and keeps what it knows of the cluster."""
        self._attempts.clear()
        self.changed.clear()
        self.current = None
        self.silence.reset()
        self._next_attempt_at = -NEVER

    def close(self) -> None:
        self._close_attempts()
        if self.current is not None:
            self._close(self.current)

    def _needs_node(self) -> bool:
        return self.current is None or self._told_to_move or self.silence.alarmed

    def _takes_any_node(self, now: float) -> bool:
        """If not, a move waits for the end of this read, in case the new node sends the client on too.

        After a restart of all they all do, and a backlog that went round them would keep them from recovering.
        """
        if self.current is None or self.silence.alarmed:
            return True
        stay = min(self.current.sent_bytes / _RESENT_BYTES_PER_SECOND, _LONGEST_STAY)
        return self._told_to_move and now - self.current.welcomed_at >= stay

    def _set_back(self, channel: Channel, now: float) -> None:
        """Connections that end as soon as they begin count as failures, so that they too are spaced out."""
        if channel.id is None:
            self._addresses.could_not_reach(channel.address, now)
        else:
            self._addresses.suspect(channel.address, now)
            if now - channel.welcomed_at >= _STABLE_AFTER:
                self._setbacks = 0
        self._setbacks += 1
        self._next_attempt_at = now + backoff(self._setbacks)

    def _review_attempts(self, busy: bool, now: float) -> float:
        due = NEVER
        for attempt in list(self._attempts):
            if attempt.id is not None:
                if self._wants_heir and not attempt.is_heir and not self._needs_node():
                    continue
                if not busy or self._needs_node() or now >= attempt.welcomed_at + _QUIET_MOVE_LIMIT:
                    self._adopt(attempt, now)
                    return NEVER
                due = min(due, attempt.welcomed_at + _QUIET_MOVE_LIMIT)
            elif now >= attempt.opened_at + _ATTEMPT_LIMIT:
                self.failed(attempt, "no welcome in time", now)
            else:
                due = min(due, attempt.opened_at + _ATTEMPT_LIMIT)
        return due

    def _adopt(self, channel: Channel, now: float) -> None:
        self._addresses.settled_at(channel.address, now)
        self._attempts.remove(channel)
        self.close()
        channel.send(frames.frame(frames.ERAS_WANTED))
        self.proof.on_new_home(channel)
        self.current = channel
        self._quick_hedges_left = _QUICK_HEDGES if self._addresses.are_many() else 0
        self._told_to_move = False
        self._next_attempt_at = -NEVER

    def _attempt(self, now: float) -> None:
        self._next_attempt_at = now + _HEDGE_AFTER
        slow = [attempt.address for attempt in self._attempts]
        if slow:
            self._addresses.could_not_reach(slow[-1], now)
        current = self.current
        is_old = current is not None and now >= current.welcomed_at + _STABLE_AFTER
        may_lead_elsewhere = current is not None and current.is_indirect and (self.silence.alarmed or is_old)
        address = self._addresses.choose(
            slow if current is None or may_lead_elsewhere else [*slow, current.address], now
        )
        # A gateway may have dropped only this connection. Or the cluster has grown, as a new welcome would show.
        may_do_better = self.silence.alarmed or (self._told_to_move and self._addresses.learns_nodes() and is_old)
        if address is None and current is not None and current.address not in slow and may_do_better:
            address = current.address
        if address is not None:
            self._open(address, now)

    def _open(self, address: str, now: float) -> None:
        if len(self._attempts) == _MAX_ATTEMPTS:
            self._close(self._attempts[0])
        hedge = _HEDGE_AFTER * (1 << len(self._attempts))
        if self._quick_hedges_left > 0 and self._needs_node():
            self._quick_hedges_left -= 1
            hedge = _QUICK_HEDGE_AFTER
        self._next_attempt_at = now + hedge * (1000 + draw(250)) / 1000
        channel = Channel(address, self, self._sender, now)
        remember_token(token := self._sender.settings.token())  # Its file may have changed.
        channel.send(frames.hello(token))
        self._attempts.append(channel)
        self.changed.append(channel)

    def _close_attempts(self) -> None:
        while self._attempts:
            self._close(self._attempts[0])

    def _close(self, channel: Channel) -> None:
        channel.open = False
        self.changed.append(channel)
        if channel is self.current:
            self.current = None
            self.silence.reset()
        else:
            self._attempts.remove(channel)
