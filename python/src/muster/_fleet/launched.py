"""Workers that a platform starts."""

from __future__ import annotations

import atexit
import logging
import math
import os
import threading
import time
import traceback
from collections import deque
from concurrent.futures import BrokenExecutor
from contextlib import suppress
from dataclasses import dataclass
from itertools import count, takewhile
from typing import Callable

from .._errors import MusterError, without_secrets
from . import Event, pace
from .board import Board
from .launcher import Cause, Launcher, UsersLauncher, new_fleet_name, ticket_of
from .requests import Answer, Requests
from .senders import Senders

_MOST_REFUSALS = 8
#: Fewer, since each may have waited its turn in a queue.
_MOST_FALSE_STARTS = 3
#: A request that takes longer may be one that returns only when its worker has.
_SECONDS_TO_ANSWER = 0.25
_SHORTEST_GAP_BETWEEN_LOOKS = 1.0
_LONGEST_GAP_BETWEEN_LOOKS = 30.0
#: Listing the tickets takes about a twentieth of this for each, so a large fleet's arrival cannot keep the driver busy.
_GAP_FOR_EACH_LISTED_TICKET = 50e-6
#: A fleet that lacks more at once is likely to need all its workers, though their calls are still being submitted.
_WAVE = 100
#: How long launches of which nothing can be learned may bring no worker.
_SECONDS_IN_THE_DARK = 24 * 3600

_log = logging.getLogger("muster")


class LaunchTraceback(Exception):
    """Stands for the exception that a launch raised, which may quote the run's token."""


@dataclass
class _Launch:
    asked_at: float
    is_repeat: bool
    is_accepted: bool = False


class LaunchedFleet:
    """Workers that a platform starts when it is asked to: perhaps late, twice or never.

    Each launch has a ticket in the cluster, which its worker removes. Other threads talk to the platform.
    """

    def __init__(
        self, workers: int, event: Callable[[], Event], board: Board, launch: Callable[[Event], object]
    ) -> None:
        self._workers = workers
        self._event = event
        self._board = board
        self._launcher = launch if isinstance(launch, Launcher) else UsersLauncher(launch)
        self._name = new_fleet_name()
        self._numbers = count()
        self._places = board.places(workers)
        self._board.patiently(self._places.init, workers)
        self._arrivals = self._board.patiently(board.arrivals.get)
        self._working = 0
        #: By ticket, oldest first.
        self._coming: dict[str, _Launch] = {}
        self._false_starts: deque[tuple[str, Cause]] = deque()
        self._after_refusal, self._after_false_start = pace.Backoff(), pace.Backoff()
        self._window, self._repeats = pace.Window(), pace.Repeats()
        self._repeats_due = 0
        self._requests = Requests(self._launcher)
        self._chores = Senders(2)
        self._is_looking = False
        self._looked_at = self._listed_at = self._asked_at = -math.inf
        #: When a worker last came or was at work, or none was needed.
        self._content_at = time.monotonic()
        self._warns_after = pace.SECONDS_TO_COME
        self._pid = os.getpid()
        self._stopping = threading.Lock()
        atexit.register(self.stop)

    def tend(self, unfinished: int) -> None:
        if not unfinished:
            self._be_content()
            return
        # In this order. A worker takes its place, removes its ticket and counts itself, and only then can it end.
        answers = self._requests.take_answers()
        false_starts = [self._false_starts.popleft() for _ in range(len(self._false_starts))]
        self._note_arrivals(must_list=bool(false_starts) or any(error for _, error in answers))
        self._note_working(self._workers - self._board.patiently(self._places.available))
        self._note_answers(answers)
        for ticket, cause in false_starts:
            self._fail(ticket, cause, self._after_false_start, _MOST_FALSE_STARTS)
        self._look_for_failures()
        self._mind_the_wait()
        # While workers fail as they start, one at a time is enough to see whether that lasts.
        self._top_up((1 if self._after_false_start.in_a_row else min(self._workers, unfinished)) - self._working)

    def stop(self) -> None:
        """Workers that have come leave by themselves."""
        if self._pid != os.getpid():
            return
        with self._stopping:
            was_stopped, self._requests.is_stopped = self._requests.is_stopped, True
            if not was_stopped and self._launcher.sees_its_queue and math.isfinite(self._asked_at):
                self._requests.join()
                try:
                    self._launcher.withdraw(self._name)
                except Exception as error:
                    _log.warning("The jobs of %s could not be withdrawn: %s", self._name, without_secrets(str(error)))
        atexit.unregister(self.stop)

    def _be_content(self) -> None:
        self._content_at, self._warns_after = time.monotonic(), pace.SECONDS_TO_COME
        self._after_refusal.in_a_row = self._after_false_start.in_a_row = 0

    def _note_arrivals(self, must_list: bool) -> None:
        arrivals = self._board.patiently(self._board.arrivals.get)
        is_too_soon = time.monotonic() < self._listed_at + _GAP_FOR_EACH_LISTED_TICKET * len(self._coming)
        if (arrivals == self._arrivals or is_too_soon) and not must_list:
            return
        self._listed_at = time.monotonic()
        awaited = set(self._board.patiently(self._board.launches.keys)) if self._coming else set()
        come = [self._coming.pop(ticket) for ticket in list(self._coming) if ticket not in awaited]
        if come or arrivals != self._arrivals:
            self._be_content()
            self._after_false_start.shorten()
        self._arrivals, late = arrivals, len(self._late())
        for launch in come:
            self._accept(launch)
            if time.monotonic() < launch.asked_at + pace.SECONDS_TO_COME:
                self._repeats.note_prompt_worker(launch.is_repeat, late)

    def _note_working(self, working: int) -> None:
        if working < self._working:  # So the platform has room again.
            self._after_refusal.shorten()
        self._working = working
        if working:
            self._be_content()

    def _note_answers(self, answers: list[Answer]) -> None:
        """A few refusals among many requests are no reason to slow down."""
        refusals = sum(error is not None for _, error in answers)
        is_throttled = self._requests.is_throttled or 2 * refusals >= len(answers)
        for tickets, error in answers:
            for ticket in filter(self._coming.__contains__, tickets):
                if error is None:
                    self._accept(self._coming[ticket])
                elif is_throttled:
                    self._fail(ticket, error, self._after_refusal, _MOST_REFUSALS)
                else:
                    self._give_up_on(ticket)

    def _accept(self, launch: _Launch) -> None:
        if not launch.is_accepted:
            launch.is_accepted = True
            self._window.widen(launch.asked_at)
            self._after_refusal.shorten()
            self._after_refusal.in_a_row = 0

    def _fail(self, ticket: str, cause: Cause, backoff: pace.Backoff, most: int) -> None:
        if ticket not in self._coming:  # Its worker came, and ended later.
            return
        now = time.monotonic()
        asked_at = self._give_up_on(ticket).asked_at
        if not backoff.fail(asked_at, now):
            return
        self._window.narrow(now)
        words = without_secrets(cause if isinstance(cause, str) else f"raised {cause!r}")
        others_wait = any(other.is_accepted or other.asked_at < asked_at for other in self._coming.values())
        if self._working or (backoff is self._after_refusal and others_wait):  # The platform may just be full.
            backoff.in_a_row -= 1
        if backoff.in_a_row >= most:
            broken = BrokenExecutor(f"{most} launches in a row have failed, and the last {words}")
            if isinstance(cause, Exception):
                lines = traceback.format_exception(type(cause), cause, cause.__traceback__)
                broken.__cause__ = LaunchTraceback(without_secrets("\n" + "".join(lines).rstrip()))
            raise broken
        if backoff.is_worth_a_warning(now):
            _log.warning("A launch %s", words)

    def _give_up_on(self, ticket: str) -> _Launch:
        def remove() -> None:
            with suppress(MusterError):  # The run is over.
                self._board.launches.remove(ticket)

        self._chores.run(remove)
        return self._coming.pop(ticket)

    def _look_for_failures(self) -> None:
        def look(event: Event, tickets: list[str]) -> None:
            try:
                self._false_starts.extend(self._launcher.failures(event, self._name, tickets).items())
            except Exception as error:
                if not self._requests.is_stopped:
                    _log.warning("The run could not ask about its launches: %s", without_secrets(str(error)))
            finally:
                self._looked_at, self._is_looking = time.monotonic(), False

        now = time.monotonic()
        oldest = next(iter(self._coming.values()), None)
        if oldest is None or self._is_looking:
            return
        gap = min(max((now - oldest.asked_at) / 4, _SHORTEST_GAP_BETWEEN_LOOKS), _LONGEST_GAP_BETWEEN_LOOKS)
        quiet_since = self._content_at if self._launcher.looks_by_starting_one else -math.inf
        if now > max(self._looked_at, oldest.asked_at, quiet_since) + gap:
            self._is_looking = True
            accepted = [ticket for ticket, launch in self._coming.items() if launch.is_accepted]
            self._chores.run(look, self._event(), accepted)

    def _mind_the_wait(self) -> None:
        waited = time.monotonic() - self._content_at
        if waited > _SECONDS_IN_THE_DARK and not self._launcher.sees_its_queue:
            raise BrokenExecutor("no launch has brought a worker for a day: look at the platform's queue and logs")
        if waited > self._warns_after and self._coming:
            self._warns_after *= 2
            _log.warning(
                "No worker has come for %.0f s. The run is waiting for %d launches, which may be in the platform's "
                "queue. If they have started, their output says why they did not join",
                *(waited, len(self._coming)),
            )

    def _late(self) -> list[str]:
        before = time.monotonic() - pace.SECONDS_TO_COME
        return list(takewhile(lambda ticket: self._coming[ticket].asked_at < before, self._coming))

    def _top_up(self, lacking: int) -> None:
        now = time.monotonic()
        if lacking <= 0 or not (self._after_refusal.is_over(now) and self._after_false_start.is_over(now)):
            return
        if not self._launcher.sees_its_queue:
            needless = max(0, len(self._coming) - lacking)
            late = self._late()
            if repeats := self._repeats.take(max(0, len(late) - needless), now):
                self._repeats_due += repeats
                for ticket in late[: needless + repeats]:
                    self._give_up_on(ticket)
        recent = takewhile(lambda launch: launch.asked_at > now - _SECONDS_TO_ANSWER, reversed(self._coming.values()))
        room = self._window.size - sum(not launch.is_accepted for launch in recent)
        if (workers := min(lacking - len(self._coming), room)) > 0:
            self._launcher.expect(self._workers - self._working - len(self._coming) if workers > _WAVE else workers)
            self._ask_for(workers)

    def _ask_for(self, workers: int) -> None:
        event, most = {**self._event(), "workers": str(self._workers)}, self._launcher.most_in_request
        requests = {}
        for first in range(0, workers, most):
            request = f"{self._name}-{next(self._numbers)}"
            requests[request] = [ticket_of(request, index) for index in range(min(most, workers - first))]
        tickets = [ticket for own in requests.values() for ticket in own]
        self._board.patiently(self._board.launches.merge_all, dict.fromkeys(tickets, 1))
        self._asked_at = time.monotonic()
        for number, ticket in enumerate(tickets):
            self._coming[ticket] = _Launch(self._asked_at, is_repeat=number < self._repeats_due)
        self._repeats_due = max(0, self._repeats_due - workers)
        self._requests.send(event, requests)
