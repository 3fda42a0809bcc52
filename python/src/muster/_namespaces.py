"""Namespaces, each of which scopes the objects and client names of one run."""

from __future__ import annotations

from ._engine.engine import NAMESPACES
from ._engine.request import Request
from ._handle import Form, Handle, Session, Target, given, millis, remote
from ._typing import Any, NamedTuple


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
            raise ValueError(f"a namespace token is CLUSTER_ID/NAME/GENERATION, not {token!r}")
        return Namespace(cluster_id, name, int(generation))


class Namespaces(Target[Form]):
    """The cluster's namespaces."""

    def __init__(self, parent: Handle[Any], session: Session) -> None:
        super().__init__(parent, *NAMESPACES)
        self._session = session

    @remote
    def create(self, name: str, *, ttl: float | None = None) -> Request[Namespace]:
        """Creates a namespace that is dropped after `ttl` seconds, if given. Raises FAILED if the name is taken."""
        if "/" in name:
            raise ValueError(f"a namespace's name cannot hold '/', which marks a token: {name!r}")
        request = self._request("change", "create", name, *given(millis(ttl)))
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

    def _namespace(self, name: str, generation: int) -> Namespace:
        cluster_id = self._session.driver().engine.home.cluster_id
        assert cluster_id is not None
        return Namespace(cluster_id, name, generation)
