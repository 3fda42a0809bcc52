"""What a caller asked for."""

from __future__ import annotations

from contextvars import ContextVar

from .._errors import DidNotHappenError, Status
from .._typing import TYPE_CHECKING, Any, Callable, Generic, Literal, NamedTuple, TypeVar, cast
from .effect import MethodEffect
from .timing import NEVER

if TYPE_CHECKING:
    from .progress import ChainProgress

T = TypeVar("T")

#: How a request is recorded, timed and resumed. A "read" is recorded only for a named client. A "wait" has no deadline
#: by default, and an equal request resumes it after its caller gave up; a "bounded wait" keeps the default deadline.
#: "ready" sends nothing, and succeeds when it could have been sent. "closed" succeeds when closing is over.
Kind = Literal["change", "read", "unrecorded", "wait", "bounded wait", "checkpoint", "resume", "ready", "closed"]
WAITS = ("wait", "bounded wait")
#: Who the cluster is told is calling.
Identity = Literal["none", "generated", "program order", "explicit"]

#: The loops over tasks that this thread or coroutine has entered. Some may have ended.
ENTERED_LOOPS: ContextVar[frozenset[object]] = ContextVar("muster_task_loops", default=frozenset())


class Options(NamedTuple):
    """What a view of a client changes about its calls. A sequence of 0 leaves the numbering to the client."""

    deadline: float | None = None
    wait_limit: float | None = None
    step: bytes | None = None
    sequence: int = 0


class Part(NamedTuple):
    """What a position depends on, of a call or of one of a chain's."""

    object_name: str
    effect: MethodEffect
    operation: bytes
    caller: object


class Request(Generic[T]):
    """One use of a method, and in the end its outcome."""

    #: The call that it began or resumed, which only the tracker looks at.
    call: object = None
    #: The only cluster to which it may be sent.
    cluster_id: str | None = None
    object_name = ""
    effect: MethodEffect = "change"
    #: Set if its kind is a guess: the deployed type and the method.
    guessed_for: tuple[str, str] | None = None
    asked_kind_at = 0.0
    #: A chain's calls, in place of the one operation.
    links: tuple[Request[Any], ...] = ()
    #: In a chain: whether it runs side by side with the next.
    beside_next = False
    #: Of a chain that has been begun. The result that it lacks at the end is the value.
    progress: ChainProgress | None = None
    #: Set if it does not follow from the client and the options.
    identity: Identity | None = None
    #: Of an arrival, or a named client's request: the thread or task that made it.
    caller: object = None
    deadline = NEVER
    wait_limit_at = NEVER
    done = False
    value: Any = None
    error: Exception | None = None
    _convert: Callable[[Any], Any] | None = None
    _at_wait_limit: tuple[Any] | None = None

    def __init__(self, kind: Kind, options: Options, operation: bytes = b"", system: bool = False) -> None:
        self.kind = kind
        self.options = options
        #: For a checkpoint, only its state: the rest depends on the number that it gets.
        self.operation = operation
        self.system = system
        self.loops = ENTERED_LOOPS.get()

    def then(self, convert: Callable[[Any], T]) -> Request[T]:
        self._convert = convert
        return self

    def or_at_wait_limit(self, result: T) -> Request[T]:
        if self.options.wait_limit is not None:
            self._at_wait_limit = (result,)
        return self

    def may_wait(self) -> bool:
        """Whether its wait limit can matter. A named client never asks which deployed methods wait."""
        if self.links:
            return any(link.may_wait() for link in self.links)
        return self.kind in WAITS or self.guessed_for is not None

    def as_part(self) -> Part:
        return Part(self.object_name, self.effect, self.operation, self.caller)

    def finish(self, value: Any, error: Exception | None) -> None:
        self.value = value
        self.error = error
        self.done = True

    def outcome(self) -> T:
        error = self.error
        if error is None:
            return cast("T", self.value if self._convert is None else self._convert(self.value))
        if self._at_wait_limit and isinstance(error, DidNotHappenError) and error.status is Status.WAIT_LIMIT:
            return cast("T", self._at_wait_limit[0])
        raise error
