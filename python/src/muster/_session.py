"""A client's shared part. Its settings cross into another process, and its connection, id and calls do not."""

from __future__ import annotations

import os
from _thread import allocate_lock
from contextlib import AbstractContextManager, closing, nullcontext

from ._engine.engine import Engine
from ._typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    import ssl

    from ._engine.request import Request
    from ._engine.settings import Settings
    from ._net.driver import Driver
    from ._renewals import Renewals
    from ._task_history import Trail
    from ._wire.frames import Result

#: A pool's worker unpickles a client again for each task. Its latest copies are kept, to use their connections again.
_KEPT_COPIES = 16

_copies: dict[object, Session] = {}
_lock = allocate_lock()
os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release)


class Session:
    """What a client shares with its views and handles."""

    def __init__(self, driver: Driver, origin: bytes | None = None) -> None:
        self._driver = driver
        self._origin = origin or os.urandom(16)
        self._renewals: Renewals | None = None
        self.task_history: dict[int, list[Trail]] = {}

    def __reduce__(self) -> tuple[object, ...]:
        return copy_from, (blueprint_of(self._origin, self.driver()),)

    def driver(self) -> Driver:
        if self._driver.pid != os.getpid():
            self._driver = self._driver.for_child()
        return self._driver

    def run(self, request: Request[Any]) -> Any:
        return self.driver().run(request)

    def spare_driver(self) -> AbstractContextManager[Driver]:
        """A blocking driver with a connection of its own, which needs no event loop and outlives the client."""
        from ._net.blocking import BlockingDriver

        driver = self.driver()
        engine = driver.engine.successor()
        engine.refusal = None
        return closing(BlockingDriver(engine, driver.tls))

    def renewals(self, blocking: bool) -> Renewals:
        if self._renewals is None or self._renewals.pid != os.getpid():
            from ._renewals import Renewals

            self._renewals = Renewals((lambda: nullcontext(self.driver())) if blocking else self.spare_driver)
        return self._renewals


class Blueprint(NamedTuple):
    #: The same for all copies of one client.
    origin: bytes
    driver_class: type[Driver]
    settings: Settings
    tls: ssl.SSLContext | None
    refusal: Result | None


def blueprint_of(origin: bytes, driver: Driver) -> Blueprint:
    if driver.tls is not None:
        from ._net.tls import can_be_pickled

        if not can_be_pickled(driver.tls):
            raise TypeError("a client with an SSLContext cannot be pickled: give it `credentials`, or a file as `tls`")
    return Blueprint(origin, type(driver), driver.engine.successor().settings, driver.tls, driver.engine.refusal)


def copy_from(blueprint: Blueprint) -> Session:
    """This process's copy of the client, which is a new one if the last has been closed."""
    settings = blueprint.settings
    key = blueprint.origin, settings.cluster_id, settings.namespace, blueprint.refusal
    with _lock:
        session = _copies.pop(key, None)
        if session is None or session.driver().engine.refusal is not None:
            engine = Engine(settings).successor()
            engine.refusal = blueprint.refusal
            session = Session(blueprint.driver_class(engine, blueprint.tls), blueprint.origin)
        _copies[key] = session
        if len(_copies) > _KEPT_COPIES:
            del _copies[next(iter(_copies))]
    return session
