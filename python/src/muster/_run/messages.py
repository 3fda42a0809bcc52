"""What a driver and its workers send each other. A message begins with a key that names its sender's release."""

from __future__ import annotations

import hashlib
import pickle
from typing import Any, NamedTuple

from .._release import RELEASE
from .inert import data_in
from .pickling import Parts, digest_of
from .versions import release_of


class Setting(NamedTuple):
    """What many calls have in common. It is stored once, among the run's codes."""

    #: The program's modules, packed, as the driver had them when it submitted the calls.
    code: bytes
    #: The driver's current folder and `sys.path`.
    folders: list[bytes]
    #: Whether the run's workers enter that folder.
    shares_folder: bool
    #: None if the run has local workers, since it may hold secrets.
    command_line: list[str] | None
    #: The length and the start, in the local workers' file, of the driver's command line and changed variables.
    variables: tuple[int, int]
    #: The driver's variables that a worker's event may have replaced.
    client_variables: dict[str, str]
    #: The run's `vectors` and `reuse`, and whether the driver has imported NumPy.
    vectors: str
    reuse: bool
    has_numpy: bool
    #: Where large data is, and results' is to go, if not in the cluster.
    storage: str | None
    #: A longer pickle is stored apart.
    inline_bytes: int
    call_limit: float
    duplicates: bool

    def packed(self) -> tuple[str, bytes]:
        packed = pack(self)
        return f"{RELEASE}-{digest_of(packed)}", packed

    def digest_of_call(self, pickled: Parts, decimals: bytes) -> str:
        """A later driver finds a call's result by this."""
        digest = hashlib.sha256()
        for part in (*pickled, decimals, *self.folders[: self.shares_folder]):
            digest.update(b"%d:%b" % (len(part), part) if isinstance(part, bytes) else part[0].encode())
        return digest.hexdigest()[:32]


class Order(NamedTuple):
    """One call, as a worker gets it."""

    setting: str
    pickled: Parts
    #: cloudpickle's ids of its classes, by their names.
    tracking_ids: dict[str, str]
    #: Whether any later driver may reuse its result.
    is_pure: bool
    #: The driver's `decimal` context, packed.
    decimals: bytes
    #: The key of an earlier worker's code. If this worker's files equal that, the call has a result and is not made.
    question: str


class Outcome(NamedTuple):
    """How one call ended."""

    #: The key, among the run's codes, of the modules that its worker had imported.
    code: str
    #: The result, or the exception if there is a traceback. It is empty if the answer to the order's question is yes.
    pickled: Parts
    traceback: str | None = None
    digest: str = ""
    is_pure: bool = False
    storage: str | None = None
    #: Names its large data.
    attempt: str = ""
    #: For a failure: where the call was made, and the last lines that it printed.
    worker: str = ""
    printed: str = ""
    #: The digest of the driver's arguments, if the result may depend on them.
    arguments: str | None = None


def digest_of_arguments(command_line: list[str]) -> str:
    return digest_of(ascii(command_line[1:]).encode())


def pack(message: tuple[Any, ...]) -> bytes:
    return pickle.dumps(tuple(message), 5)


def unpack(packed: bytes) -> tuple[Any, ...] | str:
    """Returns the fields, or else the other release that has sent them."""
    fields: tuple[Any, ...] = data_in(packed)
    release = release_of(fields[0])
    return fields if release == RELEASE else release
