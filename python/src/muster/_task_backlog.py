"""The finishes that a worker has sent and gone on from, so that it computes while they are committed."""

from __future__ import annotations

import os
from contextlib import suppress

from ._engine.request import Options, Request
from ._errors import DidNotHappenError, MusterError
from ._net.turns import REENTERED
from ._typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    from ._net.driver import Driver
    from ._renewals import Renewals
    from ._task_worker import Finish, Worker

#: Those of all loops in the process that are running ahead.
BACKLOGS: dict[Backlog, None] = {}


class Footprint(NamedTuple):
    """What a task's writes touch."""

    names: frozenset[str]
    #: If so, their order among other sums cannot matter.
    only_sums: bool

    def commutes_with(self, other: Footprint) -> bool:
        return (self.only_sums and other.only_sums) or self.names.isdisjoint(other.names)


class Backlog:
    """Keeps the worker from noticing: what could see or overtake those writes first waits for them."""

    def __init__(self, worker: Worker, driver: Driver, renewals: Renewals) -> None:
        self._worker = worker
        self._renewals = renewals
        self._driver = driver
        #: Never changed in place, as other threads read it.
        self._finishes: dict[Finish, Footprint] = {}
        self._is_closed = False

    def is_empty(self) -> bool:
        return not self._finishes

    def is_over(self) -> bool:
        """For the driver, which then gives up what is left."""
        return self._is_closed

    def lets_pass(self, next_one: Footprint) -> bool:
        return all(map(next_one.commutes_with, self._finishes.values()))

    def send(self, finish: Finish, footprint: Footprint) -> None:
        self._finishes = {**self._finishes, finish: footprint}
        BACKLOGS[self] = None
        self._renewals.add(finish)
        self._driver.send_ahead([finish.request], self)
        self._driver.keep_in_touch()

    def precede(self, request: Request[Any]) -> None:
        """Waits for the writes that the request must follow. The worker was alone, so any thread acts for its body."""
        name = request.object_name
        is_housekeeping = request.is_clients_own and (name == self._worker.name or request.kind != "wait")
        if is_housekeeping or self._driver.pid != os.getpid():
            return
        reads_one_object = request.effect == "read" and not request.system and name != self._worker.name
        earlier = [
            finish
            for finish, footprint in self._finishes.items()
            if not finish.request.done and (not reads_one_object or name in footprint.names)
        ]
        if earlier:
            self._worker.trail.may_run_ahead = False
            try:
                self._await(earlier, request.options.deadline, hurries=True)
            except DidNotHappenError as error:
                why = f"it was waiting for an earlier task's writes ({error.message})"
                raise DidNotHappenError(error.status, f"{request.describe()} did not happen: {why}") from None
            except RuntimeError as error:
                if error.args != (REENTERED,):  # A signal handler may still use a client of its own.
                    raise

    def precede_fork(self) -> None:
        if self._driver.pid == os.getpid():
            self.await_all(hurries=True)

    def await_all(self, hurries: bool) -> None:
        self._await(list(self._finishes), float("inf"), hurries)

    def await_all_but_last(self) -> None:
        """Each keeps its writes, which may have to be sent again, so a body runs beside only one."""
        self._await(list(self._finishes)[:-1], float("inf"), hurries=False)

    def take_answered(self) -> list[Finish]:
        answered = [finish for finish in self._finishes if finish.request.done]
        self._finishes = {finish: footprint for finish, footprint in self._finishes.items() if finish not in answered}
        for finish in answered:
            self._renewals.discard(finish)
            self._driver.forget(finish.request)
            if finish.request.error is not None:
                with suppress(MusterError):  # The lease then lapses.
                    self._driver.run(finish.release())
        return answered

    def close(self, patience: float) -> None:
        """A run that ends with an error still lets its earlier tasks count, if that takes no longer than this."""
        try:
            with suppress(MusterError):
                self._await(list(self._finishes), patience, hurries=True)
            self.take_answered()
        finally:
            self._is_closed = True
            BACKLOGS.pop(self, None)
            for finish in self._finishes:
                self._renewals.discard(finish)

    def _await(self, finishes: list[Finish], deadline: float | None, hurries: bool) -> None:
        """It must hurry if the worker holds a task, since a wave would otherwise wait for that."""

        def are_answered() -> bool:
            return all(finish.request.done for finish in finishes)

        if are_answered():
            return
        hurry = self._worker.hurry()
        if hurries and any(footprint.only_sums for footprint in self._finishes.values()):
            self._driver.send_ahead([hurry], self)
        answers: Request[None] = Request("ready", Options(deadline=deadline))
        answers.begins_when = are_answered
        self._driver.run(answers)
        self._driver.forget(hurry)


def _before_fork() -> None:
    for backlog in BACKLOGS.copy():
        with suppress(MusterError, RuntimeError):  # The client is closed, or a signal handler forks in mid-call.
            backlog.precede_fork()


os.register_at_fork(before=_before_fork)
