"""What a client was made with."""

from __future__ import annotations

from .._typing import Any, Callable, Literal, NamedTuple
from .._wire.vectors import imported_numpy

Nodes = Literal["any", "prefer-given", "only-given"]


class Settings(NamedTuple):
    addresses: tuple[str, ...]
    nodes: Nodes
    #: Asked for each new connection.
    token: Callable[[], str]
    client_name: str | None
    #: None unless the user chose one.
    deadline: float | None
    #: Gives the NumPy module, or None for array.array.
    numpy: Callable[[], Any]
    cluster_id: str | None
    namespace_name: str | None
    #: None until `namespace_name` has been looked up.
    namespace: int | None
    #: How far the nodes' disks had got, as the client that this one is a copy of last heard.
    progress_seen: bytes = b""

    def __repr__(self) -> str:
        """Leaves the token out, since error reporters print the variables of a traceback."""
        return f"Settings(addresses={self.addresses!r}, ...)"


class AddressError(ValueError):
    pass


def host_and_port(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
        raise AddressError(f"an address is HOST:PORT, not {address!r}")
    return host.strip("[]"), int(port)


def numpy_finder(vectors: str) -> Callable[[], Any]:
    """For `Settings.numpy`. These functions have names so that they can be pickled."""
    if vectors not in ("auto", "numpy", "array"):
        raise ValueError(f"vectors must be 'auto', 'numpy' or 'array', not {vectors!r}")
    finder = {"auto": imported_numpy, "numpy": _numpy, "array": _no_numpy}[vectors]
    finder()  # A missing NumPy is reported now, and not with the first reply.
    return finder


def _numpy() -> Any:
    return __import__("numpy")


def _no_numpy() -> Any:
    return None
