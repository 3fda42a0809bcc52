"""The numbering of a named client's calls."""

from __future__ import annotations

from .._errors import DidNotHappenError, Status
from .._typing import Any
from .._wire import frames, primitives
from .._wire.primitives import MAX_CHAIN_CALLS, MAX_PAYLOAD_BYTES
from .calls import Call
from .request import Request

#: More than a chained call's header takes, apart from the client's name. Every client counts it alike.
_HEADER_BYTES = 48


class ProgramOrder:
    """Gives a call the same number in every run, whichever calls went unanswered and wherever the run resumed."""

    def __init__(self, name: str | None) -> None:
        self.name = name
        self.encoded_name = b"" if name is None else primitives.name("a client's name", name)
        self.floor = 0
        #: In a forked child, whose calls would take the numbers of its parent's.
        self.inherited = False
        #: Calls that ended without a recorded outcome. Only repeating them lets the program go on.
        self._unsettled: dict[int, Call] = {}
        self._next = 1
        self._under_way = 0
        self._resuming = False

    def require_name(self, feature: str) -> None:
        if self.name is None:
            raise RuntimeError(f"{feature} needs a named client: pass name= when making the client")

    def check_chain(self, operations: tuple[bytes, ...]) -> None:
        self.require_name("a chain")
        size = sum(map(len, operations)) + len(operations) * (_HEADER_BYTES + len(str(self.name).encode()))
        if len(operations) > MAX_CHAIN_CALLS or size > MAX_PAYLOAD_BYTES:
            raise DidNotHappenError(
                Status.TOO_LARGE,
                f"a chain of {len(operations)} calls and {size} bytes is over the limit of "
                f"{MAX_CHAIN_CALLS} calls or {MAX_PAYLOAD_BYTES} bytes",
            )

    def number(self, request: Request[Any]) -> Call:
        """The unsettled call that the request repeats, or else a call with the next number."""
        if self.inherited:
            raise RuntimeError(f"client {self.name} numbers its calls in the parent process: make another in the child")
        if self._resuming:
            raise RuntimeError("a named client cannot make calls until resume has returned")
        if self._unsettled:
            call = self._repeated(request)
        else:
            call = Call("program order", request)
            call.sequence = self._next
            self._next += len(request.chain) or 1
        self._under_way += 1
        return call

    def checkpoint(self, request: Request[Any]) -> Call:
        """The save has a number like any call, and names the one after it, where a rerun goes on."""
        self._require_quiet("checkpoint")
        own = min(self._unsettled, default=self._next)
        request.operation = self._checkpoint_operation("save", own + 1, request.operation)
        return self.number(request)

    def resume(self, request: Request[Any]) -> Call:
        """The read has no number: how often a worker resumed must not shift its calls."""
        self._require_quiet("resume")
        request.operation = self._checkpoint_operation("get")
        self._resuming = True
        return Call("none", request)

    def resumed(self, saved: list[Any] | None) -> None:
        self._resuming = False
        if saved is not None:
            self._unsettled.clear()
            self._next = self.floor = saved[0]

    def recorded(self, call: Call, status: Status) -> None:
        self._under_way -= 1
        if call.kind == "checkpoint" and status is Status.OK:
            self.floor = call.sequence + 1

    def not_recorded(self, call: Call) -> None:
        self._under_way -= 1
        self.must_repeat(call)

    def must_repeat(self, call: Call) -> None:
        self._unsettled[call.sequence] = call

    def _repeated(self, request: Request[Any]) -> Call:
        numbers = sorted(self._unsettled)
        for number in numbers:
            if self._unsettled[number].is_repeated_by(request):
                return self._unsettled.pop(number)
        raise DidNotHappenError(
            Status.CONFLICT,
            f"call {numbers[0]} of client {self.name}, {self._unsettled[numbers[0]].describe()}, "
            "has no recorded outcome: make that call again before any other, or start the worker again",
        )

    def _require_quiet(self, feature: str) -> None:
        self.require_name(feature)
        if self._under_way or self._resuming:
            raise RuntimeError(f"{feature} must wait until the client's earlier calls have finished")

    def _checkpoint_operation(self, method: str, *arguments: object) -> bytes:
        return frames.operation(frames.target("checkpoint", f"$checkpoint/{self.name}"), method, arguments)
