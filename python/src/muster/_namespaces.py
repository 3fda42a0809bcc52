"""Namespaces, each of which scopes the objects and client names of one run."""

from __future__ import annotations

from ._engine.engine import NAMESPACES
from ._engine.request import Request
from ._errors import without_secrets
from ._handle import Form, Handle, Target, given, millis, remote
from ._session import Session
from ._typing import Any, NamedTuple

_UNLIMITED = (1 << 63) - 1


class Namespace(NamedTuple):
    """One life of a namespace in one cluster. A name that is dropped and created again gets another generation."""

    cluster_id: str
    name: str
    generation: int

    @property
    def token(self) -> str:
        """What a driver hands to its workers, to pass as `namespace=`."""
        return f"{self.cluster_id}/{self.name}/{self.generation}"

    @staticmethod
    def parse(token: str) -> Namespace:
        cluster_id, _, rest = token.partition("/")
        name, _, generation = rest.rpartition("/")
        if not (cluster_id and name and generation.isdecimal() and 0 < int(generation) < 10**18):
            raise ValueError(f"a namespace token is CLUSTER_ID/NAME/GENERATION, not {without_secrets(token)!r}")
        return Namespace(cluster_id, name, int(generation))


class NamespaceLimits(NamedTuple):
    """How long a namespace may live and how much it may hold. None means that there is no such limit."""

    namespace: Namespace
    #: In seconds.
    time_left: float | None
    #: In bytes, of one replica of its objects and of the results that are kept for its clients.
    quota: int | None


class Namespaces(Target[Form]):
    """The cluster's namespaces."""

    def __init__(self, parent: Handle[Any], session: Session) -> None:
        super().__init__(parent, *NAMESPACES)
        self._session = session

    @remote
    def create(self, name: str, *, ttl: float | None = None, quota: int | None = None) -> Request[Namespace]:
        """Creates a namespace that is dropped after `ttl` seconds, if given. Raises FAILED if the name is taken.

        Once it holds more than `quota` bytes, its calls are refused as on a full node.
        """
        if "/" in name:
            raise ValueError(f"a namespace's name cannot hold '/', which marks a token: {name!r}")
        if name.startswith("run.") and name.count(".") == 2 and without_secrets(name).endswith("." + "*" * 64):
            raise ValueError(f"a namespace's name is public, so it cannot be the run token {without_secrets(name)}")
        limits = given(millis(ttl)) if quota is None else (_or_unlimited(millis(ttl)), quota)
        request = self._request("change", "create", name, *limits)
        return request.then(lambda generation: self._namespace(name, generation))

    @remote
    def find(self, name: str) -> Request[Namespace | None]:
        """Returns the namespace that has this name now, or None."""
        return self._request("read", "find", name).then(lambda found: found and self._namespace(name, found))

    @remote
    def drop(self, namespace: Namespace | str) -> Request[bool]:
        """Frees all in a namespace, wakes its waiters, and says whether it existed. A bare name is any generation."""
        if isinstance(namespace, str):
            if "/" not in namespace:
                return self._request("change", "drop", namespace)
            namespace = Namespace.parse(namespace)
        request = self._request("change", "drop", namespace.name, namespace.generation)
        request.cluster_id = namespace.cluster_id
        return request

    @remote
    def all(self) -> Request[list[Namespace]]:
        """Returns all namespaces."""
        return self._request("read", "list").then(lambda found: [self._namespace(*item) for item in found.items()])

    @remote
    def extend(self, namespace: Namespace | str, ttl: float | None) -> Request[NamespaceLimits]:
        """Keeps a namespace for at least `ttl` seconds from now, or with None until it is dropped."""
        return self._change(namespace, "extend", millis(ttl))

    @remote
    def set_quota(self, namespace: Namespace | str, quota: int | None) -> Request[NamespaceLimits]:
        """Sets, raises or lowers a namespace's quota, in bytes. None takes it away."""
        return self._change(namespace, "set-quota", quota)

    @remote
    def limits(self) -> Request[list[NamespaceLimits]]:
        """Returns the time left and the quota of every namespace."""
        # Through the log, as only that brings the clock up to date.
        return self._request("change", "limits").then(lambda rows: [self._limits(*row) for row in rows])

    def _change(self, namespace: Namespace | str, method: str, limit: int | None) -> Request[NamespaceLimits]:
        if isinstance(namespace, str) and "/" in namespace:
            namespace = Namespace.parse(namespace)
        if isinstance(namespace, str):
            request = self._request("change", method, namespace, 0, _or_unlimited(limit))
        else:
            request = self._request("change", method, namespace.name, namespace.generation, _or_unlimited(limit))
            request.cluster_id = namespace.cluster_id
        return request.then(lambda rows: self._limits(*rows[0]))

    def _limits(self, name: str, generation: int, millis_left: int, quota: int) -> NamespaceLimits:
        time_left = None if millis_left < 0 else millis_left / 1000
        return NamespaceLimits(self._namespace(name, generation), time_left, None if quota < 0 else quota)

    def _namespace(self, name: str, generation: int) -> Namespace:
        cluster_id = self._session.driver().engine.home.cluster_id
        assert cluster_id is not None
        return Namespace(cluster_id, name, generation)


def _or_unlimited(limit: int | None) -> int:
    return _UNLIMITED if limit is None else limit
