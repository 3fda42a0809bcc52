"""Where a named client stands in its program."""

from __future__ import annotations

import os
from collections import Counter, OrderedDict
from itertools import takewhile

from .._errors import MusterError, OutcomeUnknownError, Status
from .._typing import Any, NamedTuple, Protocol
from .._wire import primitives
from .._wire.frames import Result
from . import outcomes
from .eras import SeenEras
from .fork_results import ForkResults
from .items import AttemptsSoFar, Received, Unconfirmed
from .keys import Keys, key_of
from .procedures import Course, Procedure, Procedures, RequestFailedError, misuse
from .release_notes import ReleaseNotes
from .request import Request
from .timing import NEVER


class LastCheckpoint(NamedTuple):
    """The last that a run has stored or loaded. At the same number, it may replace no other."""

    number: int
    serial: int = 0
    #: The digests of the states that it has sent under the next serial. Any one of them may be stored.
    sent_states: frozenset[bytes] = frozenset()


class OpenLoop(Protocol):
    #: That of its set of tasks.
    name: str

    def ending(self) -> bytes | None: ...
    def is_left(self) -> bool: ...


class Program:
    """Its calls are numbered in one series. Only the run that has the name's latest turn may add to that."""

    def __init__(self, name: str, seen_eras: SeenEras, release_notes: ReleaseNotes, so_far: AttemptsSoFar) -> None:
        self.name = name
        self.seen_eras = seen_eras
        self.fork_results = ForkResults()
        self.release_notes = release_notes
        self.encoded_name = primitives.name("a client's name", name)
        #: In a forked child or a pickled copy, whose calls would take the numbers of the original's.
        self.inherited = False
        #: Whether a caller has been left without the outcome of a call, which it may repeat to find out.
        self.left_in_doubt = False
        #: Whether a caller missed an outcome that later calls have built on. Only `resume` can find the place again.
        self.is_lost = False
        self.next = self.floor = 1
        self.last_checkpoint = LastCheckpoint(1)
        self.unconfirmed: Unconfirmed | None = None
        self.unconfirmed_steps: OrderedDict[str, Unconfirmed] = OrderedDict()
        #: The requests that wait for those to be recorded, which the first of them does.
        self.recorders: OrderedDict[Procedure, None] = OrderedDict()
        #: By a step's key, how many unconfirmed items have been recorded under it.
        self.spent_attempts: Counter[int] = Counter()
        #: How many of the original's resumes have changed those, as far as this copy knows.
        self.resumes = 0
        self.job = ""
        #: Each fork and each unpickling has its own.
        self.try_id = ""
        #: How often it has moved on, or has stored or loaded its place.
        self.moves = 0
        #: None until the run has begun. Under turn 0, a call only looks for its record.
        self.turn: int | None = None
        #: How many of earlier runs' records it must still be given before it may use its turn.
        self.unseen = 0
        self.turns_lost = 0
        #: How often the connection had broken when the turn came.
        self.breaks_at_turn = 0
        #: Of the steps and loops since the last numbered call. They enter the next one's fingerprint.
        self.keys = Keys()
        #: The last request that was sent with the next number.
        self.doubt: object = None
        self.given_up_steps: dict[str, None] = {}
        #: The requests that have yet to end, in the order of their asking, and those of them that wait.
        self.line: OrderedDict[InLine, None] = OrderedDict()
        self.waits: OrderedDict[InLine, None] = OrderedDict()
        #: Open loops over tasks, and items that are received but not confirmed. Each run gets other tasks and items,
        #: so the calls that it makes for them can have no numbers.
        self.loops: set[OpenLoop] = set()
        self.items: OrderedDict[object, Received] = OrderedDict()
        #: The latest that was received under a number.
        self.numbered_item: object = None
        #: Items whose confirms have given their callers no outcome, and so may be repeated.
        self.unanswered_confirms: dict[object, Received] = {}
        self.begin_job(so_far)

    def begin_job(self, so_far: AttemptsSoFar) -> None:
        """An earlier job in this process counts only by its notes, as one in any other does."""
        for step, item in self.unconfirmed_steps.copy().items():
            if item.note is not None:
                del self.unconfirmed_steps[step]
        for step, fields in so_far.unnoted:
            self.unconfirmed_steps.setdefault(step, Unconfirmed.from_fields(fields))
        self.job, self.resumes, self.spent_attempts = so_far.job, so_far.resumes, Counter(so_far.spent)
        self.try_id = os.urandom(8).hex()

    def attempts_so_far(self) -> AttemptsSoFar:
        """Any thread may call this."""
        unnoted = tuple(
            (step, item.fields()) for step, item in self.unconfirmed_steps.copy().items() if item.note is None
        )
        return AttemptsSoFar(os.urandom(8).hex(), self.resumes, tuple(self.spent_attempts.copy().elements()), unnoted)

    def drop_turn(self) -> None:
        """The take-over before its next new call will fence its own late copies, and count the records afresh."""
        self.turn, self.unseen = None if self.turn is None else 0, 0

    def drop_turn_if_broken(self, breaks: int) -> None:
        """A run whose connection broke may be a snapshot's clone, whose original has gone on with the same turn."""
        if breaks != self.breaks_at_turn:
            self.drop_turn()

    def numbers_calls(self) -> bool:
        return not (self.items or self.loops)

    def end_loop(self, loop: OpenLoop) -> None:
        """Any thread may call this, more than once. An item's confirm must have the keys that its receive had."""
        if loop in self.loops and not self.items:
            self.keys.has_loop = True
            if (ending := loop.ending()) is not None:
                self.keys.passed.add(key_of(ending, loop.name))
        self.loops.discard(loop)

    def end_left_loops(self) -> None:
        for loop in self.loops.copy():
            if loop.is_left():
                self.end_loop(loop)

    def go_on_without(self, item: Received) -> None:
        if item.if_unconfirmed is None:
            return
        if item.options.step is None:
            self.unconfirmed = item.if_unconfirmed
        else:
            self.unconfirmed_steps[item.options.step] = item.if_unconfirmed

    def take_up_again(self, item: Received) -> None:
        """Its caller has missed the news that it was lost."""
        if item.options.step is not None:
            self.unconfirmed_steps.pop(item.options.step, None)
        elif self.unconfirmed is item.if_unconfirmed:
            self.unconfirmed = None

    def drop_left_items(self) -> None:
        """Up to the first that is still held, since no call has a number until that has gone too."""
        while self.items:
            name, item = next(iter(self.items.items()))
            if item.is_left is None or not item.is_left():
                return
            # A caller that an interrupt has kept from seeing a confirmed item repeats its receive.
            if not item.was_confirmed or (item.is_read is not None and item.is_read()):
                self.go_on_without(item)
            del self.items[name]


class InLine(Procedure):
    """A request that has a place in its program's order."""

    #: Those that it has taken from the program, if it queues. It gives them back unless it is settled.
    keys: Keys | None = None
    is_settled = False

    def __init__(self, request: Request[Any], procedures: Procedures, program: Program) -> None:
        Procedure.__init__(self, request, procedures)
        self.program = program

    def queue(self) -> Course[None]:
        """Returns when all that was asked for before it has ended."""
        line = self.program.line
        if self not in line:
            self.check()
        self.join()
        self.take_keys()
        while next(iter(line)) is not self:
            yield

    def check(self) -> None:
        program = self.program
        if program.inherited:
            raise misuse(f"client {program.name} numbers its calls in the original: use `step` here, or another name")
        if program.waits:
            raise misuse(
                f"{self.request.describe()} cannot queue behind {next(iter(program.waits)).request.describe()}, "
                "which is waiting: a named client makes one call at a time. Wait for that first, give the calls of "
                "concurrent jobs step keys, or give each job a name of its own"
            )
        if program.is_lost and self.request.kind != "resume":
            raise RequestFailedError(self.lost_place())

    def lost_place(self) -> MusterError:
        return OutcomeUnknownError(
            Status.NOT_SENT,
            f"an interrupt made client {self.program.name} lose its place, and an earlier copy of this call may have "
            "got through: resume, or start the worker again",
        )

    def is_in_doubt(self) -> bool:
        return self.is_abandoned or isinstance(self.request.error, OutcomeUnknownError)

    def join(self) -> None:
        self.program.line[self] = None
        if self.request.may_wait():
            self.program.waits[self] = None

    def take_keys(self) -> None:
        if self.keys is None:
            self.keys = self.program.keys
        if self.keys is self.program.keys:
            self.program.keys = Keys()

    def queued_behind(self) -> list[InLine]:
        behind = takewhile(lambda later: later is not self, reversed(self.program.line))
        return [later for later in behind if later.keys is not None][::-1]

    def fail_those_behind(self) -> None:
        why = f"it follows {self.request.describe()}, which has no outcome"
        for later in self.queued_behind():
            self.procedures.fail(later, later.unanswered(why))
            later.step_out()

    def step_out(self) -> None:
        program = self.program
        if self not in program.line:
            return
        if not self.is_settled:
            program.keys.update(self.keys)
        program.waits.pop(self, None)
        del program.line[self]
        if program.line:
            self.procedures.woken.append(next(iter(program.line)))


class Recorded(InLine):
    """A request whose outcome the cluster keeps for reruns, under a number or a step key."""

    #: Whether it had been abandoned when it last left the program.
    _has_left_as: bool | None = None

    def work(self) -> Course[Any]:
        yield from self.enter()
        return self.settle((yield from self.record(self.request.operation, self.request.wait_limit_at)))

    def wind_up(self) -> Course[None] | None:
        """An interrupt starts it again, perhaps long after later requests have built on how it left the program."""
        if self._has_left_as is not self.is_abandoned:
            self.leave_program()
            self._has_left_as = self.is_abandoned
        return self.give_back()

    def leave_program(self) -> None:
        self.leave(has_failed=self.is_abandoned or not self.is_settled)

    def give_back(self) -> Course[None] | None:
        """Ends any lease that its caller does not get."""
        return None

    def may_have_happened(self) -> bool:
        """An earlier run may have made a call that this run never sent."""
        return True

    def enter(self) -> Course[None]:
        raise NotImplementedError

    def cannot_have_record(self) -> bool:
        return False

    def record(self, operation: bytes, wait_limit_at: float = NEVER) -> Course[Result]:
        """Makes a call under its identity. Returns a recorded answer or LEASE_LOST, and fails the request otherwise."""
        raise NotImplementedError

    def settle(self, result: Result) -> Any:
        """Takes the recorded answer, and returns the request's value."""
        self.is_settled = True
        if result.status:
            raise RequestFailedError(outcomes.failure(self.request, result, False))
        return result.value

    def leave(self, has_failed: bool) -> None:
        self.program.left_in_doubt |= has_failed and self.is_in_doubt()
