"""The blocking and asyncio clients, and their settings."""

from __future__ import annotations

import os
from collections.abc import Sequence
from contextlib import AbstractAsyncContextManager, AbstractContextManager

from . import _run_token
from ._chain import AsyncChainBlock, BlockingChainBlock, Chain
from ._engine.engine import Engine
from ._engine.request import Options, Request
from ._engine.settings import Nodes, Settings, cluster_and_addresses, numpy_finder
from ._errors import MusterError, remember_token, without_secrets
from ._followed_file import Followed
from ._handle import Asyncio, Blocking, Form, Handle, checked_deadline, millis, remote, with_wait_limit
from ._namespaces import Namespace, Namespaces
from ._objects import Objects
from ._session import Session
from ._tasks import Tasks, Team
from ._tasks.worker import Terms
from ._typing import TYPE_CHECKING, Literal, cast
from ._wire import frames, primitives

if TYPE_CHECKING:
    import ssl

    from typing_extensions import Self

    from ._net.driver import Driver
    from ._net.evented import AsyncioDriver


class BaseClient(Objects[Form]):
    def __init__(
        self,
        cluster: str | Sequence[str] | None = None,
        *,
        name: str | None = None,
        namespace: Namespace | str | None = None,
        deadline: float | None = None,
        credentials: str | os.PathLike[str] | None = None,
        token: str | None = None,
        tls: ssl.SSLContext | str | os.PathLike[str] | None = None,
        nodes: Nodes = "any",
        vectors: Literal["auto", "numpy", "array"] = "auto",
    ) -> None:
        """Makes a client that connects when it is first used.

        Args:
            cluster: Any live nodes, as [ID@]HOST:PORT[,HOST:PORT...]. Default: MUSTER_CLUSTER, or else 127.0.0.1:7400.
                An address that is no member's own, such as a load balancer's, needs the cluster's ID, or a token.
            name: Makes a named client: a rerun under this name that makes the same calls gets the original results.
                It holds no lease, and cannot be pickled or used in a fork.
            namespace: Give workers its token: a bare name is refused if an earlier namespace had it too.
            deadline: How many seconds a call that is not a wait may go unanswered. Default: 30, and longer while
                an overloaded node says that the call is in line.
            credentials: The `worker` folder from `muster secure` for `tls` and `token`. Default: MUSTER_CREDENTIALS.
            token: The auth token, which is sent only over TLS. Default: MUSTER_TOKEN. A run token also gives the
                default namespace.
            tls: The cluster's authority as a PEM file or PEM text, or a context. Default: MUSTER_TLS_CA, or no TLS.
            nodes: Whether the client spreads to "any" node, goes to others only when those given fail, or never does.
            vectors: What arrays come back as. "auto" is NumPy's if that is imported, or else the standard library's.
        """
        tls, current_token = _credentials(credentials, tls, token)
        remember_token(token := current_token())
        if len(token.encode()) > frames.MAX_TOKEN_BYTES:
            raise ValueError(f"an auth token can have {frames.MAX_TOKEN_BYTES} bytes at most")
        if namespace is None:
            namespace = _run_token.namespace_of(token)
        if not tls:
            current_token = Followed("")  # Anyone on the way could read it, and a node without TLS asks for none.
        if nodes not in ("any", "prefer-given", "only-given"):
            raise ValueError(f"nodes must be 'any', 'prefer-given' or 'only-given', not {nodes!r}")
        deadline = None if deadline is None else checked_deadline(deadline)
        token_cluster, namespace_name, generation = _scope(namespace)
        cluster_id, addresses = cluster_and_addresses(_written_addresses(cluster), token_cluster)
        settings = Settings(
            addresses,
            nodes,
            current_token,
            name,
            deadline,
            numpy_finder(vectors),
            cluster_id,
            namespace_name,
            generation,
            unproven=() if cluster_id else addresses,
        )
        context = _tls_context(tls)
        self._session = Session(self._driver_class()(Engine(settings), context))
        super().__init__(self._session, Options())

    @property
    def namespaces(self) -> Namespaces[Form]:
        return Namespaces(self, self._session)

    @property
    def cluster_id(self) -> str | None:
        """The id of the cluster that this client is bound to, once it knows one."""
        return self._session.driver().engine.home.cluster_id

    @property
    def node(self) -> str | None:
        """The address of the node that this client is connected to just now."""
        channel = self._session.driver().engine.home.current
        return None if channel is None else channel.address

    def run_token(self, namespace: Namespace | str) -> str:
        """A secret for a run's workers to pass as `token=`, which reaches this namespace's objects and nothing else.

        It is good for as long as the namespace lives and the nodes accept this client's token.
        """
        run = namespace if isinstance(namespace, Namespace) else Namespace.parse(namespace)
        return _run_token.derive(self._session.driver().engine.settings.token(), run)

    def tasks(
        self,
        name: str,
        count: int,
        *,
        lease: float = 10.0,
        batch: int = 1,
        duplicates: bool = True,
        max_attempts: int | None = None,
        holder: str | None = None,
        overlap: bool = False,
        job: str | None = None,
        limit: float | None = None,
    ) -> Tasks[Form]:
        """The tasks numbered from 0 to `count` - 1. A set is done once, so give each level or round its own name.

        Args:
            lease: How many seconds a silent worker keeps its tasks. A live worker's client renews the lease.
            batch: How many tasks to claim at a time, up to 1,000. With `overlap`, tiny ones finish together.
            duplicates: Whether idle workers may run the slowest tasks again, before their leases have lapsed.
            max_attempts: The set is aborted when a task has failed this many times. Default: 10.
            holder: What `status` calls this worker. Default: the client's name, or else HOST/PID.
            overlap: Takes the next task as soon as the home node holds the last one's large sums, or at once after a
                tiny task of a batch. A task may then miss the writes of this worker's earlier ones.
            job: Describes all that decides the tasks' results. The set refuses workers with another than its first's.
            limit: After so many seconds of a loop, the worker begins no task and stops waiting for the others.
        """
        if max_attempts is not None and max_attempts < 1:
            raise ValueError(f"a task needs at least one attempt, not {max_attempts}")
        if not isinstance(job, (str, type(None))):
            raise TypeError(f"job must be a str, not a {type(job).__name__}")
        holder = holder or self._session.driver().engine.settings.client_name or ""
        terms = Terms(count, millis(lease) or 0, batch, duplicates, max_attempts or 0, holder, overlap, job, limit)
        return Tasks(self, name, terms, isinstance(self, Client))

    def team(
        self,
        name: str,
        parts: int,
        *,
        room: int = 1,
        lease: float = 10.0,
        duplicates: bool = True,
        max_attempts: int | None = None,
        holder: str | None = None,
        overlap: bool = False,
        job: str | None = None,
    ) -> Team[Form]:
        """One worker's place in a team, whose tasks stay with their holders. The other options are those of `tasks`.

        Args:
            parts: How many parts the data has, up to 8,192. Each level has one task for each.
            room: How many parts this worker can hold at a time, up to 1,000.
        """
        levels = self.tasks(
            name,
            parts,
            lease=lease,
            duplicates=duplicates,
            max_attempts=max_attempts,
            holder=holder,
            overlap=overlap,
            job=job,
        )
        return Team(self, name, levels._terms, room, isinstance(self, Client))

    @remote
    def ready(self) -> Request[None]:
        """Connects if need be, and returns once the client has a node and has found its namespace."""
        return Request("ready", self._options)

    @remote
    def checkpoint(self, state: bytes) -> Request[None]:
        """Saves a named client's small state with its place in the program, which frees its earlier results.

        It may come anywhere, and runs need not save the same ones.
        """
        request: Request[None] = Request("checkpoint", self._options)
        request.arguments = (memoryview(state).tobytes(),)
        return request

    @remote
    def resume(self) -> Request[bytes | None]:
        """Returns the state of a named client's last checkpoint, or None, and counts further calls from there.

        The program must carry on from just after the `checkpoint` call that saved it, or after None from its beginning.
        After a signal handler's exception, this must come before the next call that has no step key.
        """
        return Request("resume", self._options)

    def unrecorded(self) -> Self:
        """A view of this named client whose reads see the present in every run, so a rerun may skip or add them."""
        return self._view(self._options._replace(records_reads=False))

    def step(self, key: str) -> Self:
        """A view of this named client for one call, which is known by `key` and not by its place in the program."""
        primitives.name("a step key", key)
        return self._view(self._options._replace(step=key, sequence=0, records_reads=True))

    def with_sequence(self, sequence: int) -> Self:
        """A view of this named client for one call, which has this number. Its name can have no calls in order."""
        if not isinstance(sequence, int) or not 0 < sequence < 1 << 63:
            raise ValueError(f"a sequence number is an int from 1 that fits in 63 bits, not {sequence!r}")
        return self._view(self._options._replace(step=None, sequence=sequence, records_reads=True))

    def with_deadline(self, seconds: float) -> Self:
        """A view of this client whose calls, waits too, stop waiting for an answer after this long."""
        return self._view(self._options._replace(deadline=checked_deadline(seconds)))

    def with_wait_limit(self, seconds: float) -> Self:
        """A view of this client whose waits are withdrawn by the cluster after this long."""
        return self._view(with_wait_limit(self._options, seconds))

    def close(self) -> None:
        """Closes the client and all its views. Calls without an answer fail; arrivals that were made still count.

        Leases without a time to live are released, and items that were taken for callers who had given up are put back.
        If that fails, this raises OutcomeUnknownError. Inside an event loop, use `AsyncClient.aclose`, which can wait.
        """
        try:
            self._session.close_loops()
        finally:
            self._session.driver().close()

    def _view(self, options: Options) -> Self:
        view = type(self).__new__(type(self))
        view._session = self._session
        Handle.__init__(view, self._session, options)
        return view

    @staticmethod
    def _driver_class() -> type[Driver]:
        raise NotImplementedError


class Client(BaseClient[Blocking]):
    """A client whose calls block. It is thread-safe, holds one connection, and retries and reconnects by itself."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        try:
            self.close()
        except MusterError as failure:
            _raise_unless_it_hides(error, failure)

    def chain(self) -> AbstractContextManager[Chain, None]:
        """Collects a named client's calls, and at the end of the block makes them one after another, in one round trip.

        Raises ChainBrokenError if one did not happen after others had. After an unknown outcome, repeat all of it.
        """
        return BlockingChainBlock(self._session, self._options)

    @staticmethod
    def _driver_class() -> type[Driver]:
        from ._net.blocking import BlockingDriver

        return BlockingDriver


class AsyncClient(BaseClient[Asyncio]):
    """A client whose calls are coroutines. Any number of tasks share its one connection."""

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        try:
            await self.aclose()
        except MusterError as failure:
            _raise_unless_it_hides(error, failure)

    async def aclose(self) -> None:
        """As `close`, and waits until the cluster has the client's leases and items back."""
        try:
            await self._session.close_loops_async()
        finally:
            await cast("AsyncioDriver", self._session.driver()).close_and_wait()

    def chain(self) -> AbstractAsyncContextManager[Chain, None]:
        """As `Client.chain`. The calls inside the block are not awaited."""
        return AsyncChainBlock(self._session, self._options)

    @staticmethod
    def _driver_class() -> type[Driver]:
        from ._net.evented import AsyncioDriver

        return AsyncioDriver


def _raise_unless_it_hides(error: BaseException | None, failure: MusterError) -> None:
    """Items must reach the program, so their error takes the place of the block's, which becomes its context."""
    if error is None or getattr(failure, "items", None):
        raise failure
    from ._net.driver import report

    report(failure)


def _written_addresses(cluster: str | Sequence[str] | None) -> list[str]:
    if cluster is None:
        cluster = os.environ.get("MUSTER_CLUSTER") or "127.0.0.1:7400"
    return cluster.split(",") if isinstance(cluster, str) else list(cluster)


def _scope(namespace: Namespace | str | None) -> tuple[str | None, str | None, int | None]:
    """The cluster's id, the namespace's name and its generation, as far as they are known."""
    if namespace is None:
        return None, None, frames.DEFAULT_NAMESPACE
    if isinstance(namespace, Namespace):
        return namespace
    primitives.name("a namespace's name", namespace)
    return Namespace.parse(namespace) if "/" in namespace else (None, namespace, None)


def _tls_context(tls: ssl.SSLContext | str | os.PathLike[str] | None) -> ssl.SSLContext | None:
    if not isinstance(tls, (str, os.PathLike)):
        return tls
    from ._net.tls import trusting

    return trusting(tls)


def _credentials(
    folder: str | os.PathLike[str] | None, tls: ssl.SSLContext | str | os.PathLike[str] | None, token: str | None
) -> tuple[ssl.SSLContext | str | os.PathLike[str] | None, Followed]:
    """Arguments come before the environment, and in each a file and a token come before a folder."""
    remember_token(os.environ.get("MUSTER_TOKEN", "").strip())  # A worker may have its driver's there.
    if folder is None:
        token = os.environ.get("MUSTER_TOKEN") or None if token is None else token
        if tls is None:
            tls = os.environ.get("MUSTER_TLS_CA") or None
            folder = None if tls else os.environ.get("MUSTER_CREDENTIALS") or None
    if folder is None:
        return tls, Followed((token or "").strip())
    try:
        current = Followed.file(os.path.join(folder, "token")) if token is None else Followed(token.strip())
        return tls or os.path.join(folder, "ca.pem"), current
    except OSError as error:
        raise ValueError(without_secrets(f"cannot read a worker's or an operator's credentials: {error}")) from None
