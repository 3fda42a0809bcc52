"""How a call can end, and what its caller may conclude."""

from __future__ import annotations

from enum import IntEnum


class Status(IntEnum):
    """Codes 1-31 mean that a call did not happen, 32-63 that its outcome is unknown, and 64 up to send it again."""

    OK = 0
    WRONG_TYPE = 1
    NO_SUCH_METHOD = 2
    BAD_ARGUMENT = 3
    OVERFLOW = 4
    TOO_LARGE = 5
    FAILED = 6
    WAIT_LIMIT = 7
    ABORTED = 8
    DELETED = 9
    FULL = 10
    CONFLICT = 11
    DENIED = 12
    NO_NAMESPACE = 13
    MALFORMED = 14
    WITHDRAWN = 15
    LEASE_LOST = 16
    DIVERGED = 17
    EXPIRED = 32
    SUPERSEDED = 33
    NO_ROOM = 34
    NO_ANSWER = 35
    DROPPED = 36
    CONFIRM = 37
    NOT_YOURS = 39
    NOT_SENT = 64
    LATER = 65
    WRONG_GROUP = 66
    PARKED = 67
    RESEND = 68
    RESEND_ALONE = 69
    REPEATED = 70
    LOCKED = 71
    FENCED = 72


#: A named client's rerun gets the statuses up to this one again.
LAST_RECORDED = 10
FIRST_UNKNOWN = 32
FIRST_SEND_AGAIN = 64

#: Any part of a run token's signature that is long enough to matter, or most of any other token.
_TOKEN = r"(run\.[\w-]+\.|(?<![0-9a-f])[0-9a-f]{6}(?=[0-9a-f]{58}))([0-9a-f]{32,})"
_DIGITS_TO_ZERO = str.maketrans("123456789abcdef", "0" * 15)


#: No node takes a shorter token, and a short word would be found everywhere.
_SHORTEST_TOKEN = 16
#: The tokens that this process has held and that their form does not give away, the longest first.
_known_tokens: list[str] = []


def remember_token(token: str) -> None:
    """Has it hidden from now on, whatever its form, also in all that the package logs."""
    if len(token) >= _SHORTEST_TOKEN:
        from ._masked_log import mask_the_log

        mask_the_log(without_secrets)
        if not without_secrets(token).endswith("*" * 58) and token not in _known_tokens:
            # A token may hold a quote or a backslash, which an error's repr escapes.
            _known_tokens[:] = sorted({*_known_tokens, token, repr(token)[1:-1]}, key=len, reverse=True)


def without_secrets(text: str) -> str:
    """Errors often quote what they were given. A token looks like a digest, so six digits stay to tell that by."""
    for token in _known_tokens[:]:
        text = text.replace(token, "*" * len(token))
    if "0" * 32 not in text.translate(_DIGITS_TO_ZERO):  # Which spares most programs the import.
        return text
    import re

    return re.sub(_TOKEN, lambda found: found[1] + "*" * len(found[2]), text)


_SINCE_VERSION_7 = (
    "map get-all",
    "queue forfeit",
    "queue put-all",
    "queue receive-many",
    "queue try-receive-many",
    "tasks alive",
    "tasks vacate",
    "tasks forfeit",
    "tasks handover",
)
_NEEDS_RAISE = (
    "{} needs a later version than the cluster's: run release 0.8.0 on every node, and then `muster upgrade finish`"
)
#: What a node of release 0.6.0 makes of a team's claim.
_REFUSAL_OF_TEAM = "claim: HINT must be a vector of longs, not bytes"


def _explained(message: str) -> str:
    """Release 0.6.0 knows nothing of version 7's methods, and until the raise a group must refuse them in its words."""
    if "' has no method '" in message:
        for names in map(str.split, _SINCE_VERSION_7):
            needs_raise = _NEEDS_RAISE.format("the method '{1}' of type '{0}'".format(*names))
            message = message.replace("type '{}' has no method '{}'".format(*names), needs_raise)
    return message.replace(_REFUSAL_OF_TEAM, _NEEDS_RAISE.format("a team"))


class MisuseError(RuntimeError):
    """A request that the client cannot make. Its own class tells it from what a signal handler may raise."""


class MusterError(Exception):
    """A call failed. The subclasses say whether it can have taken effect."""

    def __init__(self, status: Status, message: str) -> None:
        message = without_secrets(_explained(message))
        super().__init__(status, message)
        self.status = status
        self.message = message

    def __str__(self) -> str:
        return f"{self.status.name}: {self.message}"


class DidNotHappenError(MusterError):
    """The call took no effect and never will, except that an allreduce's may have failed its round."""


class ChainBrokenError(MusterError):
    """`calls_done` of a chain's calls took effect: its first, unless it broke among calls that ran side by side."""

    def __init__(self, status: Status, message: str, calls_done: int) -> None:
        super().__init__(status, message)
        self.args = (status, self.message, calls_done)
        self.calls_done = calls_done

    def __str__(self) -> str:
        return f"the chain broke after {self.calls_done} of its calls: {super().__str__()}"


class OutcomeUnknownError(MusterError):
    """The call may have taken effect, or may still.

    A named client finds out by making the same call again.
    """

    #: From `take`, `poll` or `close`: the items that may be gone from their queues, though no caller got them.
    #: The client does not put these back.
    items: tuple[object, ...] = ()
