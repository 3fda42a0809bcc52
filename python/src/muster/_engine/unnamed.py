"""Requests that are one call, which no rerun will ask for."""

from __future__ import annotations

from .._typing import Any
from .._wire import frames
from .calls import Call
from .procedures import Course, Procedure, Procedures
from .request import Request


class SingleCall(Procedure):
    """It is forgotten if its caller gives up."""

    def __init__(self, request: Request[Any], procedures: Procedures, flags: int = frames.GENERATED) -> None:
        Procedure.__init__(self, request, procedures)
        call = self.call = Call(request.operation, flags)
        if request.system:
            call.system, call.cluster_id = True, request.cluster_id

    def work(self) -> Course[Any]:
        call = self.call
        if call.flags != frames.UNRECORDED:
            call.wait_limit_at = self.request.wait_limit_at
        self.send(call)
        while call.result is None:
            yield
        return self.value_of(call)

    def may_be_waiting(self) -> bool:
        return self.call.result is None and self.call.may_have_happened()


class Watch(SingleCall):
    """A wait that changes nothing. If its caller gives up, it is not left in its object."""

    def work(self) -> Course[Any]:
        if self.request.effect == "watch":
            self.call.result_use = "shared"
        return super().work()

    def wind_up(self) -> Course[None]:
        procedures = self.procedures
        limit = procedures.now + procedures.default_deadline
        while self.may_be_waiting() and self.is_before(limit) and not procedures.is_closing:
            procedures.calls.end_wait(self.call)
            yield
