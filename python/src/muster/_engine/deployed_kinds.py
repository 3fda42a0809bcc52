"""Which methods of deployed types wait, for the generic calls that do not say."""

from __future__ import annotations

from .._typing import Any
from .._wire import frames
from .._wire.primitives import Reader
from .calls import Call
from .request import Kind, Options, Request


class DeployedKinds:
    """A client asks before it first sends one, since the cluster may be out of reach when the call is given up."""

    def __init__(self) -> None:
        self._known: dict[tuple[str, str], Kind] = {}

    def correct(self, request: Request[Any]) -> bool:
        """Replaces a guess if its method is known, and says whether the request's kind is now sure."""
        if request.guessed_for is None:
            return True
        request.kind = self._known.get(request.guessed_for, request.kind)
        return request.guessed_for in self._known

    def answered(self, request: Request[Any], answer: frames.Result) -> None:
        if request.guessed_for is not None and isinstance(answer.value, bool):
            self._known[request.guessed_for] = "bounded wait" if answer.value else "change"
            self.correct(request)

    def gave_up(self, call: Call) -> None:
        """A generic repeat must not be told that it did not happen because its question went unanswered."""
        if call.is_deployed_wait():
            reader = Reader(call.operation)
            type_name, _, method = reader.text(), reader.text(), reader.text()
            self._known.setdefault((type_name, method), "bounded wait")


def question_about(request: Request[Any]) -> Call:
    assert request.guessed_for is not None
    _, method = request.guessed_for
    operation = frames.operation(frames.target_of(request.operation), "$waits", (method,))
    question = Call("none", Request("unrecorded", Options(), operation))
    question.asks_kind = True
    return question
