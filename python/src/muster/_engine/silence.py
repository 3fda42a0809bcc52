"""Decides when a quiet node is pinged, and when it has been quiet for too long.

A long wait pings more and more rarely, so a node that falls silent lengthens it by half at most, and thousands that
wait at a barrier cost little.
"""

from __future__ import annotations

from .._typing import Callable
from .._wire import frames
from .channel import Channel
from .timing import NEVER

_PING_AFTER = 0.2
#: A node renews a waiting client's leases only while it has heard from it within 3 s.
_LONGEST_REST = 1.5
_LONGEST_LISTENING = 1.0
_PATIENCE = 0.45
#: For a node that has answered every ping promptly of late. By then its own groups have elected other primaries.
_SHORT_PATIENCE = 0.34
_PROMPT = 0.05
_LATENESS_REMEMBERED = 5.0
#: A node that has no stand-in gets this many times the usual patience.
_LENIENCE = 4
_AFTER_OWN_PAUSE = 0.15
_ALARM_FORGOTTEN_AFTER = 5.0
_MAX_ALARMS = 5
_MAX_EXCUSES = 3


class Silence:
    def __init__(self) -> None:
        self._recent_alarms = 0
        self._last_alarm_at = 0.0
        self._last_call_at = self._last_ping_at = 0.0
        self._punctual_from = -NEVER
        self.upload_patience: Callable[[], float] = float
        self.reset()

    def reset(self) -> None:
        self.alarmed = False
        #: When `check` next has something to do.
        self.due = NEVER
        #: In the future during a rest.
        self._since = NEVER
        self._pinged = False
        self._excuses = 0

    def broken(self, now: float) -> None:
        """An answer that only the raised patience waited for keeps it raised."""
        if self._pinged and now - self._since > _PING_AFTER + _PROMPT:
            self._punctual_from = now + _LATENESS_REMEMBERED
        if self._pinged and now - self._since > _PATIENCE:
            self._recent_alarms = self._alarms_remembered(now)
            self._last_alarm_at = now
        self.reset()

    def keep_talking(self, channel: Channel, now: float) -> None:
        """A node takes a client that only listens for gone, however much it has to tell it."""
        if now - max(self._last_call_at, self._last_ping_at) > _LONGEST_LISTENING:
            self._send_ping(channel, now)

    def expect_answer(self, now: float) -> None:
        """The clock runs on if the caller gives up, or short deadlines would hide a dead node."""
        if self._since == NEVER:
            self._since = now + max(0.0, min((now - self._last_call_at) / 2 - _PING_AFTER, _LONGEST_REST))
            self.due = self._since + _PING_AFTER

    def call_sent(self, now: float) -> None:
        self._last_call_at = now
        if now < self._since:
            self._since = now
            self.due = now + _PING_AFTER

    def ping(self, channel: Channel, now: float) -> None:
        if not self._pinged:
            self._send_ping(channel, now)
            if channel.is_congested():  # The ping waits behind an upload.
                self._punctual_from = now + _LATENESS_REMEMBERED
            self._pinged = True
            self._since = min(self._since, now)
            self.due = max(now, self._since + _PING_AFTER) + self._patience(now) - _PING_AFTER

    def excuse(self, now: float) -> None:
        """This process was paused, so the answer may be waiting unread. One that is always late must still get on."""
        if self._pinged and self.due < now + _AFTER_OWN_PAUSE and self._excuses < _MAX_EXCUSES:
            self._excuses += 1
            self.due = now + _AFTER_OWN_PAUSE

    def check(self, channel: Channel, lenient: bool, now: float) -> bool:
        """Pings or raises the alarm, if either is due, and says whether it raised the alarm."""
        if now < self.due:
            return False
        if not self._pinged:
            self.ping(channel, now)
        elif now < self._since + max(self.upload_patience(), lenient * _LENIENCE * max(_PATIENCE, self._patience(now))):
            self.due = now + _AFTER_OWN_PAUSE
        else:
            self._recent_alarms = min(self._alarms_remembered(now) + 1, _MAX_ALARMS)
            self._last_alarm_at = now
            self.due = NEVER
            self.alarmed = True
        return self.alarmed

    def _send_ping(self, channel: Channel, now: float) -> None:
        self._last_ping_at = now
        channel.send(frames.frame(frames.PING))

    def _patience(self, now: float) -> float:
        """One alarm is a node's failure. Several in a row mean overload, which more connections would make worse."""
        alarms = self._alarms_remembered(now)
        if alarms == 0 and now >= self._punctual_from:
            return _SHORT_PATIENCE
        return _PATIENCE * (1 << max(0, alarms - 1))

    def _alarms_remembered(self, now: float) -> int:
        return max(0, self._recent_alarms - int((now - self._last_alarm_at) / _ALARM_FORGOTTEN_AFTER))
