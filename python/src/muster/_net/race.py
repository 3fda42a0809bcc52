"""Connects a channel to whichever of a name's addresses first sends a welcome."""

from __future__ import annotations

from .._engine.channel import Channel
from .._engine.timing import NEVER, draw
from .._errors import Status
from .._typing import TYPE_CHECKING, Callable, cast
from .._wire import frames
from .._wire.primitives import MalformedError, Reader
from . import names

if TYPE_CHECKING:
    from typing import Protocol

    from .._engine.channel import Keeper
    from .._engine.engine import Engine

    class Links(Protocol):
        """What a race needs of its driver."""

        engine: Engine

        def open_link(self, channel: Channel, place: names.Place) -> None: ...

        def close_link(self, channel: Channel) -> None: ...

        def finish_race(self, channel: Channel, winner: Channel) -> None: ...


#: After this the engine is free to try other addresses, while the look-up runs on.
_LOOKUP_PATIENCE = 0.2
#: Polling needs no way to wake the driver, whichever threads or event loop it runs on.
_LOOKUP_POLL = 0.001
_WAVE = 0.25
#: How long a refusal is held back in the hope that a silent address will do better.
_WAVES_AFTER_REFUSAL = 4
_TYPE_OFFSET = 4
_MAX_FIRST_FRAME_BYTES = 4096


class Race:
    """A mere connection does not win, since a frozen or starting node accepts those too.

    Addresses are tried in waves that double in size, and one that fails is replaced at once.
    """

    def __init__(self, channel: Channel, driver: Links, now: float) -> None:
        self.channel = channel
        self.due = now
        self.hello = channel.take_output()
        self._driver = driver
        self._known: set[names.Place] = set()
        self._untried: list[names.Place] = []
        self._running: list[_Contender] = []
        #: Each tells the engine what became of a contender, which matters only if no other wins.
        self._refusal: Callable[[float], None] | None = None
        self._failure: Callable[[float], None] | None = None
        self._waves_since_refusal = 0
        self._lookup: names.Lookup | None = names.look_up(channel.address)
        self._step_at = now + _LOOKUP_PATIENCE

    def advance(self, now: float) -> None:
        if self._lookup is not None and (self._lookup.done or now >= self._step_at):
            self._take_addresses(self._lookup, now)
        elif now >= self._step_at:
            self._on_wave_due(now)
        while lost := [contender for contender in self._running if not contender.open]:
            for contender in lost:
                self._running.remove(contender)
                self._driver.close_link(contender)
            self._start(len(lost))
        report = self._refusal or self._failure
        if report is not None and (not self._running or self._waves_since_refusal >= _WAVES_AFTER_REFUSAL):
            report(now)
        self.due = self._step_at if self._lookup is None else now + _LOOKUP_POLL

    def win(self, winner: _Contender) -> None:
        self._running.remove(winner)
        self.channel.reached_address = names.as_text(winner.place)
        self._driver.finish_race(self.channel, winner)

    def lose(self, contender: _Contender, refused: bool, report: Callable[[float], None]) -> None:
        contender.open = False
        self.due = -NEVER
        if refused:
            self._refusal = report
        else:
            self._failure = report

    def close(self) -> None:
        for contender in self._running:
            contender.open = False
            self._driver.close_link(contender)

    def _take_addresses(self, lookup: names.Lookup, now: float) -> None:
        self._lookup = None
        self._untried += set(lookup.places()) - self._known
        self._known.update(self._untried)
        if self._known:
            self._start_wave(now)
        else:
            self._failure = lambda now: self.channel.keeper.failed(self.channel, lookup.problem, now)

    def _on_wave_due(self, now: float) -> None:
        if self._untried:
            self._start_wave(now)
        else:
            self._waves_since_refusal += self._refusal is not None
            self._lookup = names.look_up(self.channel.address)  # It may have moved on from addresses that are silent.
            self._step_at = now + _LOOKUP_PATIENCE

    def _start_wave(self, now: float) -> None:
        self._step_at = now + _WAVE
        self._start(len(self._running) + 1)

    def _start(self, count: int) -> None:
        for _ in range(min(count, len(self._untried))):
            contender = _Contender(self, self._driver, self._untried.pop(draw(len(self._untried))))
            self._running.append(contender)
            self._driver.open_link(contender, contender.place)


class _Contender(Channel):
    """Stands in for the channel, and for its keeper, until the first frame shows what is at one address."""

    def __init__(self, race: Race, driver: Links, place: names.Place) -> None:
        super().__init__(race.channel.address, cast("Keeper", self), driver.engine, race.channel.opened_at)
        self.place = place
        self._race = race
        self._real = race.channel
        self._home = driver.engine.home
        self._first = b""
        self.send(race.hello)

    def received(self, data: bytes, now: float) -> None:
        first = self._first = self._first + data
        if len(first) <= _TYPE_OFFSET:
            return
        size = int.from_bytes(first[:_TYPE_OFFSET], "little")
        frame_type = first[_TYPE_OFFSET]
        if frame_type not in (frames.WELCOME, frames.GOODBYE) or not 0 < size <= _MAX_FIRST_FRAME_BYTES:
            self.failed(self, "it does not speak Muster's protocol", now)
        elif len(first) >= _TYPE_OFFSET + size:
            if frame_type == frames.WELCOME and self._is_ours(first[_TYPE_OFFSET + 1 : _TYPE_OFFSET + size]):
                self._race.win(self)
                self._real.received(first, now)
            else:
                self._race.lose(self, True, lambda now: self._real.received(first, now))

    def _is_ours(self, welcome: bytes) -> bool:
        """A stale address may have gone to a node of another cluster."""
        try:
            return self._home.cluster_id in (None, frames.read_welcome(Reader(memoryview(welcome))).cluster_id)
        except MalformedError:
            return False

    def heard(self, channel: Channel, now: float) -> None:
        pass

    def refused(self, channel: Channel, status: Status, message: str, now: float) -> None:
        self._race.lose(self, True, lambda now: self._real.keeper.refused(self._real, status, message, now))

    def failed(self, channel: Channel, reason: str, now: float) -> None:
        self._race.lose(self, False, lambda now: self._real.keeper.failed(self._real, reason, now))
