"""Which methods of deployed types wait, for the generic calls that do not say."""

from __future__ import annotations

from .._typing import Any
from .._wire import frames
from .calls import Call
from .ledger import Ledger
from .request import Kind, Options, Request

#: How long after asking a client goes by the answer. A deploy that changes an answer waits as long before it returns.
_ANSWER_LASTS = 1.0


class DeployedKinds:
    """A client asks before it sends one, since the cluster may be out of reach when the call is given up."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._known: dict[tuple[str, str], tuple[Kind, float]] = {}

    def correct(self, request: Request[Any], now: float) -> bool:
        """Improves a guess, and says whether the request's kind is now sure."""
        if request.guessed_for is None:
            return True
        # A repeat must not be told that it did not happen because its question went unanswered.
        if self._ledger.is_in_doubt(request.operation):
            request.kind = "bounded wait"
            return True
        request.kind, expires_at = self._known.get(request.guessed_for, (request.kind, now))
        return now < expires_at

    def answered(self, request: Request[Any], answer: frames.Result) -> None:
        if request.guessed_for is not None and isinstance(answer.value, bool):
            request.kind = "bounded wait" if answer.value else "change"
            self._known[request.guessed_for] = request.kind, request.asked_kind_at + _ANSWER_LASTS


def question_about(request: Request[Any], now: float) -> Call:
    request.asked_kind_at = now
    assert request.guessed_for is not None
    _, method = request.guessed_for
    operation = frames.operation(frames.target_of(request.operation), "$waits", (method,))
    question = Call("none", Request("unrecorded", Options(), operation))
    question.asks_kind = True
    return question
