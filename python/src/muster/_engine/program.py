"""The numbering of a named client's calls."""

from __future__ import annotations

from .._errors import DidNotHappenError, MisuseError, OutcomeUnknownError, Status
from .._typing import Any
from .._wire import frames, primitives
from .._wire.frames import Result
from .._wire.primitives import MAX_CHAIN_CALLS, MAX_PAYLOAD_BYTES, Reader
from . import carried
from .calls import Call
from .numbering import Numbering
from .positions import READS, hash_of_name
from .request import ENTERED_LOOPS, Request
from .step_sums import Step, StraySteps
from .survey import Survey

#: More than a chained call's header takes, apart from the client's name. Every client counts it alike.
_HEADER_BYTES = 48
#: Added to the floor that a checkpoint stores. Version 1's lack it, and give the floor 0, which groups refuse.
_POSITIONAL = 1 << 62
#: Of all clients.
_OPEN_LOOPS: set[object] = set()


class TaskScope:
    """Stands for one loop over tasks."""

    #: False from the end of a task's block until the next task.
    has_task = True


class ProgramOrder:
    """Gives a call the same position in every run, whichever calls went unanswered and wherever the run resumed."""

    def __init__(self, name: str | None) -> None:
        self.name = name
        self.encoded_name = b"" if name is None else primitives.name("a client's name", name)
        #: In a forked child or a pickled copy, whose calls would take the numbers of the original's.
        self.inherited = False
        #: Calls that ended without a recorded outcome. Only repeating them lets the program go on.
        self._unsettled: dict[int, Call] = {}
        self.stray_steps = StraySteps()
        self._numbering = Numbering(1, 1, self.stray_steps)
        self._carried: carried.Carried = []
        #: The objects that were changed before the first resume, if that found no checkpoint. None until then.
        self._changed_before_resume: set[str] | None = None
        #: Follows the numbers of those changes, or a group would take them for a run that went past a checkpoint.
        self._first_change = 1
        self._task_loops: set[TaskScope] = set()
        self._calls_made = 0
        #: The number, among those made, of the latest settled call that has a change recorded.
        self._last_changed = 0
        self._under_way = 0
        #: The request that no call may pass.
        self._busy_with: str | None = None
        self._is_lost = False

    def lose_place(self) -> None:
        """An exception may have cut the numbering of a call short. Only `resume` can find the place again."""
        self._is_lost = self.name is not None
        self._under_way, self._busy_with = 0, None
        self._unsettled.clear()

    def begin_tasks(self) -> TaskScope:
        """Returns a token for the loop that this thread or coroutine now enters."""
        loop = TaskScope()
        self._task_loops.add(loop)
        ENTERED_LOOPS.set(frozenset([loop, *(outer for outer in ENTERED_LOOPS.get() if outer in _OPEN_LOOPS)]))
        _OPEN_LOOPS.add(loop)
        return loop

    def end_tasks(self, loop: TaskScope, wait: bytes, all_done: bool) -> None:
        """Takes the operation that waits for the whole set."""
        if loop in self._task_loops and self.name is not None:
            self._numbering.in_turn(lambda positions: (positions.waited_for if all_done else positions.diverged)(wait))
        self._task_loops.discard(loop)
        _OPEN_LOOPS.discard(loop)

    def is_for_task(self, request: Request[Any]) -> bool:
        """Each run of a worker gets other tasks, so the calls that it makes for them have no place in its program.

        A read on any thread may be a task's, and a rerun is free to skip reads.
        """
        if not self._task_loops:
            return False
        only_reads = not request.links and (request.kind == "read" or request.effect in ("read", "watch"))
        loops = self._task_loops & request.loops
        if loops and not only_reads and self.name is not None and not any(loop.has_task for loop in loops):
            # The caller may be in the loop still, or may have left it by `break` and kept its iterator.
            raise MisuseError(
                f"client {self.name} cannot tell whether a rerun should repeat a change between two tasks: make it "
                "in the task's block, give it a `step`, or first close the iterator over the tasks"
            )
        return only_reads or bool(loops)

    def diverged(self, wait: bytes) -> None:
        self._numbering.in_turn(lambda positions: positions.diverged(wait))

    def begin_step(self, request: Request[Any]) -> Step | None:
        """Takes a request with a step key or a number. Returns None if it can alter no read."""
        if request.effect in ("read", "renew") or self._task_loops & request.loops:
            return None
        step = Step(request, _hash_of_step(request), self._place_of_step())
        self.stray_steps.begun(step)
        self._numbering.in_turn(lambda positions: positions.begun(step))
        return step

    def end_step(self, step: Step, has_outcome: bool) -> None:
        self._numbering.in_turn(lambda positions: positions.ended(step, has_outcome))

    def require_name(self, feature: str) -> None:
        if self.name is None:
            raise MisuseError(f"{feature} needs a named client: pass name= when making the client")

    def check_chain(self, operations: list[bytes]) -> None:
        self.require_name("a chain")
        size = sum(map(len, operations)) + len(operations) * (_HEADER_BYTES + len(str(self.name).encode()))
        if len(operations) > MAX_CHAIN_CALLS or size > MAX_PAYLOAD_BYTES:
            raise DidNotHappenError(
                Status.TOO_LARGE,
                f"a chain of {len(operations)} calls and {size} bytes is over the limit of "
                f"{MAX_CHAIN_CALLS} calls or {MAX_PAYLOAD_BYTES} bytes",
            )

    def number(self, request: Request[Any]) -> Call:
        """The unsettled call that the request repeats, or else a call at the next position."""
        self._require_place()
        if self._busy_with is not None:
            raise MisuseError(f"a named client cannot make calls until {self._busy_with} has returned")
        call = self._repeated(request) if self._unsettled else self._fresh(request)
        self._under_way += 1
        return call

    def lets_pass(self, request: Request[Any]) -> bool:
        """For a call on a lease: whether it goes under a generated id, since a position would refuse or delay it."""
        if self._is_lost or self._unsettled:
            return self._busy_with is not None or not any(
                call.is_repeated_by(request) for call in self._unsettled.values()
            )
        if self._numbering.open_chain is None:
            return False
        self._numbering.in_turn(lambda positions: positions.take(request.as_part()))
        return True

    def survey(self) -> Survey | None:
        """A checkpoint may be what makes room. So it may give up calls that found none, if no run has made them."""
        self._require_quiet("checkpoint")
        self._require_place()
        calls = self._unsettled.values()
        if not calls or not all(call.found_no_room and call.kind != "checkpoint" for call in calls):
            return None
        # A state that says to go on from the refused call would have a rerun make the later changes again.
        if self._last_changed > min(self._unsettled) or any(map(carried.would_carry_lease, calls)):
            return None
        floor = self._numbering.positions.floor
        unmade = sum(
            part.effect not in READS and (call.progress is None or place not in call.progress.results)
            for call in calls
            for place, part in call.parts.items()
        )
        self._busy_with = "checkpoint"
        return Survey(str(self.name), floor, self._numbering.next_sequence() - floor - unmade)

    def survey_ended(self) -> None:
        self._busy_with = None

    def unsettled(self) -> list[Call]:
        return [self._unsettled[number] for number in sorted(self._unsettled)]

    def checkpoint(self, request: Request[Any], after_survey: bool = False) -> Call:
        """The save is a change like any other, and names the number after its own, where a rerun goes on."""
        repeated = any(call.kind == "checkpoint" for call in self._unsettled.values())
        floor, sequence = self._numbering.positions.floor, self._numbering.next_sequence()
        next_floor = floor if repeated else sequence + 1
        half_done = self._carried + carried.carried_by(self.unsettled() if after_survey else [])
        self._address(request, "save", _POSITIONAL + next_floor, carried.saved_form(request.operation, half_done))
        if after_survey:
            self._numbering, self._carried = Numbering(floor, sequence, self.stray_steps), half_done
            self._unsettled.clear()
        elif repeated:
            self._replace_refused_checkpoint(request)
        call = self.number(request)
        if not repeated:
            self.stray_steps.checkpoint_begun()
            self._follow(call, next_floor)
        return call

    def resume(self, request: Request[Any]) -> Call:
        """The read has no position: how often a worker resumed must not shift its calls."""
        self._require_quiet("resume")
        self._address(request, "get")
        self._busy_with = "resume"
        return Call("none", request)

    def resumed(self, result: Result | None) -> None:
        """Goes back to the checkpoint, or without one to the beginning."""
        self._busy_with = None
        if result is not None and not result.status:
            number, saved = result.value or (1, b"")
            if self._changed_before_resume is None:
                self._first_change = self._numbering.next_sequence() if number == 1 else 1
                self._changed_before_resume = self._numbering.changed_objects() if number == 1 else set()
            floor = 1 if number == 1 else max(0, number - _POSITIONAL)
            self.stray_steps.resumed()
            self._numbering = Numbering(floor, self._first_change if number == 1 else floor, self.stray_steps)
            self._carried = carried.parts_of(saved)[1]
            self._unsettled.clear()
            self._is_lost = False

    def ended(self, call: Call, settled: bool) -> None:
        self._under_way -= 1
        if settled:
            last_begun = 0 if call.progress is None else call.progress.last_begun()
            for place, part in call.parts.items():
                if place <= last_begun and part.effect not in READS:
                    self._last_changed = max(self._last_changed, call.sequence)
            self._numbering.settled(call)
        else:
            self.must_repeat(call)

    def must_repeat(self, call: Call) -> None:
        self._unsettled[call.sequence] = call

    def _place_of_step(self) -> int:
        if self.inherited or self._is_lost or self._numbering.open_chain is not None:
            return 0
        return self._numbering.positions.place(self._changed_before_resume is not None)

    def _follow(self, checkpoint: Call, floor: int) -> None:
        self._numbering = Numbering(floor, floor, self.stray_steps)
        self._numbering.prerequisites.add(checkpoint, [])

    def _replace_refused_checkpoint(self, request: Request[Any]) -> None:
        """A smaller state may fit. It has the same position, so only one of the two can be saved."""
        refused, *others = self._unsettled.values()
        if not others and refused.found_no_room and not refused.is_repeated_by(request):
            call = self._unsettled[refused.sequence] = Call("program order", request)
            call.sequence, call.positions, call.nonce = refused.sequence, refused.positions, refused.nonce
            self._follow(call, self._numbering.positions.floor)

    def _fresh(self, request: Request[Any]) -> Call:
        for part in request.links or (request,):
            # Nothing tells whether those changes were a first attempt, which is now repeated, or were setting up.
            if part.object_name in (self._changed_before_resume or ()) and part.effect not in READS:
                raise MisuseError(
                    f"{part.object_name!r} was changed before the first resume, so this call may or may not repeat "
                    "that change: call resume before a worker's other calls"
                )
        call = Call("program order", request)
        self._calls_made = call.sequence = self._calls_made + 1
        if call.progress is None:
            call.parts = {0: request.as_part()}
        else:
            if self._carried and request.progress is None:
                carried.take_up(self._carried, call)
            call.parts = {
                place: call.links[place].as_part()._replace(caller=request.caller)
                for place in call.progress.remaining()
            }
        self._numbering.add(call)
        return call

    def _repeated(self, request: Request[Any]) -> Call:
        numbers = sorted(self._unsettled)
        for number in numbers:
            call = self._unsettled[number]
            if call.is_repeated_by(request) and not any(
                first.sequence in self._unsettled for first in call.prerequisites
            ):
                return self._unsettled.pop(number)
        raise DidNotHappenError(
            Status.CONFLICT,
            f"a call of client {self.name}, {self._unsettled[numbers[0]].describe()}, "
            "has no recorded outcome: make that call again before any other, or start the worker again",
        )

    def _require_place(self) -> None:
        if self.inherited:
            raise MisuseError(f"client {self.name} numbers its calls in the original: use `step` here, or another name")
        if self._is_lost:
            raise OutcomeUnknownError(
                Status.NOT_SENT,
                f"an interrupt made client {self.name} lose its place, and an earlier copy of this call may have got "
                "through: resume, or start the worker again",
            )

    def _require_quiet(self, feature: str) -> None:
        self.require_name(feature)
        if self._task_loops:
            raise MisuseError(f"{feature} must wait until the loop over tasks has ended")
        if self._under_way or self._busy_with:
            raise MisuseError(f"{feature} must wait until the client's earlier calls have finished")

    def _address(self, request: Request[Any], method: str, *arguments: object) -> None:
        request.object_name = f"$checkpoint/{self.name}"
        if len(request.object_name.encode()) > primitives.MAX_NAME_BYTES:
            raise MisuseError(f"the name of client {self.name} is too long for its checkpoint's object")
        request.operation = frames.operation(frames.target("checkpoint", request.object_name), method, arguments)


def _hash_of_step(request: Request[Any]) -> int:
    step = request.options.step
    return hash_of_name(str(request.options.sequence) if step is None else Reader(step).text())
