"""What a caller asked for."""

from __future__ import annotations

from .._errors import DidNotHappenError, Status
from .._typing import TYPE_CHECKING, Any, Callable, Generic, Literal, NamedTuple, TypeVar, cast
from .._wire import frames
from .effect import READS, MethodEffect
from .timing import NEVER

if TYPE_CHECKING:
    from .progress import ChainProgress

T = TypeVar("T")

#: A "read" is recorded only for a named client. A "wait" has no deadline by default, while a "bounded wait" keeps the
#: default one. "ready" sends nothing, and succeeds when it could have been sent. "closed" succeeds after closing.
Kind = Literal["change", "read", "unrecorded", "wait", "bounded wait", "checkpoint", "resume", "ready", "closed"]
WAITS = ("wait", "bounded wait")


class Options(NamedTuple):
    """What a view of a client changes about its calls. A sequence of 0 leaves the numbering to the client."""

    deadline: float | None = None
    wait_limit: float | None = None
    step: str | None = None
    sequence: int = 0
    records_reads: bool = True


class Request(Generic[T]):
    """One use of a method, and in the end its outcome."""

    #: What carries it out, which only the tracker looks at.
    procedure: Any = None
    #: The only cluster to which it may be sent.
    cluster_id: str | None = None
    object_name = ""
    type_and_method = "", ""
    effect: MethodEffect = "change"
    #: Whether the client makes it for itself. A rerun must not be told the same, so it never has a name.
    is_clients_own = False
    #: Whether it hands in what a worker holds, and so goes on when its caller gives up.
    hands_in = False
    arguments: tuple[Any, ...] = ()
    #: A chain's calls, in place of the one operation.
    links: tuple[Request[Any], ...] = ()
    #: In a chain: whether it runs side by side with the next.
    beside_next = False
    #: Of a chain that has been begun.
    progress: ChainProgress | None = None
    #: Whether the program has stopped waiting for the thread that makes it, if that can be seen.
    is_left: Callable[[], bool] | None = None
    deadline = NEVER
    wait_limit_at = NEVER
    #: From then on, the grant that is its value may have expired.
    good_until = NEVER
    #: Has the lease that it is granted renewed from then on.
    keep_lease: Callable[[Any], None] | None = None
    #: Is told of each lease that it asks for.
    note_lease: Callable[[Any], None] | None = None
    #: How many exceptions signal handlers had raised when it was asked for, and whether they run on that thread.
    signals_raised = 0
    meets_signals = False
    #: The queue of an item that its caller holds through an unnamed client, and that a rerun need not get.
    holds_item_of: str | None = None
    done = False
    value: Any = None
    error: Exception | None = None
    _convert: Callable[[Any], Any] | None = None
    _at_wait_limit: tuple[Any] | None = None
    #: Added to the message of a refusal as TOO_LARGE.
    if_too_large = ""

    def __init__(self, kind: Kind, options: Options, operation: bytes = b"", system: bool = False) -> None:
        self.kind = kind
        self.options = options
        self.operation = operation
        self.system = system

    def then(self, convert: Callable[[Any], T]) -> Request[T]:
        """The caller runs this on the value, as it takes the outcome."""
        earlier = self._convert
        self._convert = convert if earlier is None else lambda value: convert(earlier(value))
        return self

    def or_at_wait_limit(self, result: T) -> Request[T]:
        if self.options.wait_limit is not None:
            self._at_wait_limit = (result,)
        return self

    def may_need_place(self) -> bool:
        """Whether it can depend on where a named client stands in its program."""
        is_step = self.options.step is not None or self.options.sequence
        return self.kind in ("checkpoint", "resume") or not (is_step or self.is_clients_own)

    def may_wait(self) -> bool:
        return any(link.kind in WAITS for link in self.links) if self.links else self.kind in WAITS

    def changes(self) -> list[bytes]:
        """Those of its operations that may change something."""
        return [each.operation for each in self.links or (self,) if each.effect not in READS]

    def longest_wait(self) -> float:
        """Each of a chain's waits may take the whole limit."""
        limit = self.options.wait_limit
        return limit * max(1, sum(link.kind in WAITS for link in self.links)) if limit else 0

    def current(self) -> Request[Any]:
        """Of a chain, the call that is under way or has failed."""
        return self.links[0 if self.progress is None else self.progress.current] if self.links else self

    def describe(self) -> str:
        operation = self.current().operation
        if not operation:
            return "connecting" if self.kind == "ready" else self.kind
        return ("a chain at " if self.links else "") + frames.describe(operation)

    def finish(self, value: Any, error: Exception | None) -> None:
        if self.if_too_large and isinstance(error, DidNotHappenError) and error.status is Status.TOO_LARGE:
            error = DidNotHappenError(error.status, error.message + self.if_too_large)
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
