"""Where a named client stands in its program."""

from __future__ import annotations

from collections import OrderedDict
from itertools import takewhile

from .._errors import MusterError, OutcomeUnknownError, Status
from .._typing import Any, NamedTuple
from .._wire import primitives
from .._wire.frames import Result
from . import outcomes
from .procedures import Course, Procedure, Procedures, RequestFailedError, misuse
from .request import Request
from .timing import NEVER

#: What a key stands for.
STEP, TASKS_DONE, TASKS_FAILED = b"\0", b"\1", b"\2"


def key_of(kind: bytes, name: str) -> int:
    from hashlib import sha256

    return int.from_bytes(sha256(kind + name.encode()).digest()[:8], "little")


class CheckpointPlace(NamedTuple):
    number: int
    #: Counts the checkpoints at that number.
    serial: int


class Unconfirmed(NamedTuple):
    """What a rerun must be given at a receive whose item was released or lost.

    It is recorded only if the run goes on, so that the rerun of a worker which died of an item receives afresh.
    """

    number: int
    keys: set[int]
    lease: int
    operation: bytes

    @staticmethod
    def is_record(recorded: list[Any]) -> bool:
        """Tells such a record, which has False after the lease and the item, from that of a confirm."""
        return len(recorded) > 2

    def is_settled_by(self, recorded: Result) -> bool:
        """Not by a confirm of the same lease: that item has left its queue, so to pass it would be to lose it."""
        if recorded.status:
            return recorded.status is Status.WRONG_TYPE  # The queue is gone, and its name has another use.
        return bool(recorded.value) and self.is_record(recorded.value) and recorded.value[0] == self.lease


class Program:
    """Its calls are numbered in one series. Only the run that has the name's latest turn may add to that."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.encoded_name = primitives.name("a client's name", name)
        #: In a forked child or a pickled copy, whose calls would take the numbers of the original's.
        self.inherited = False
        #: Whether a caller has been left without the outcome of a call, which it may repeat to find out.
        self.left_in_doubt = False
        #: Whether a caller missed an outcome that later calls have built on. Only `resume` can find the place again.
        self.is_lost = False
        self.next = self.floor = 1
        self.last_checkpoint = CheckpointPlace(1, 0)
        #: The place, keys and state of the last checkpoint, unless it is known to be stored.
        self.unanswered_store: object = None
        self.unconfirmed: Unconfirmed | None = None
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
        self.keys: set[int] = set()
        #: The last request that was sent with the next number.
        self.doubt: object = None
        self.given_up_steps: dict[str, None] = {}
        #: The requests that have yet to end, in the order of their asking, and those of them that wait.
        self.line: OrderedDict[InLine, None] = OrderedDict()
        self.waits: OrderedDict[InLine, None] = OrderedDict()
        #: Open loops over tasks, and items that are received but not confirmed. Each run gets other tasks and items,
        #: so the calls that it makes for them can have no numbers.
        self.scopes: dict[object, Any] = {}
        #: Items whose confirms have given their callers no outcome, and so may be repeated.
        self.unanswered_confirms: dict[object, Any] = {}

    def drop_turn(self) -> None:
        """The take-over before its next new call will fence its own late copies, and count the records afresh."""
        self.turn, self.unseen = None if self.turn is None else 0, 0

    def drop_turn_if_broken(self, breaks: int) -> None:
        """A run whose connection broke may be a snapshot's clone, whose original has gone on with the same turn."""
        if breaks != self.breaks_at_turn:
            self.drop_turn()

    def holds_item(self) -> bool:
        return any(self.scopes.values())

    def end_loop(self, loop: object, tasks: str, ending: bytes | None) -> None:
        """Any thread may call this, more than once. An item's confirm must have the keys that its receive had."""
        if loop in self.scopes and ending is not None and not self.holds_item():
            self.keys.add(key_of(ending, tasks))
        self.scopes.pop(loop, None)


class InLine(Procedure):
    """A request that has a place in its program's order."""

    #: Those that it has taken from the program, if it queues. It gives them back unless it is settled.
    keys: set[int] | None = None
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

    def join(self) -> None:
        self.program.line[self] = None
        if self.request.may_wait():
            self.program.waits[self] = None

    def take_keys(self) -> None:
        if self.keys is None:
            self.keys = self.program.keys
        if self.keys is self.program.keys:
            self.program.keys = set()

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
        if self.keys and not self.is_settled:
            program.keys |= self.keys
        program.waits.pop(self, None)
        del program.line[self]
        if program.line:
            self.procedures.woken.append(next(iter(program.line)))


class Recorded(InLine):
    """A request whose outcome the cluster keeps for reruns, under a number or a step key."""

    def work(self) -> Course[Any]:
        yield from self.enter()
        return self.settle((yield from self.record(self.request.operation, self.request.wait_limit_at)))

    def wind_up(self) -> Course[None] | None:
        self.leave(has_failed=self.is_abandoned or not self.is_settled)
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

    def is_in_doubt(self) -> bool:
        return self.is_abandoned or isinstance(self.request.error, OutcomeUnknownError)
