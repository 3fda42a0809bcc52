"""Makes many calls of one method in one round trip, in any order."""

from __future__ import annotations

from collections.abc import Sequence
from copy import copy
from typing import Any, cast

from .._engine.request import Request
from .._errors import MusterError
from .._handle import Blocking, Handle
from .._leases.renewals import send_together
from .._session import Session
from .board import patiently


class _Describer:
    def run(self, request: Request[Any]) -> Request[Any]:
        return request


def together(handle: Handle[Blocking], method: str, arguments: Sequence[tuple[Any, ...]]) -> list[Any]:
    """Returns each call's result or error. The method must hand out no lease, since nobody would renew that."""
    describing = copy(handle)
    describing._runner = _Describer()
    requests = [getattr(describing, method)(*each) for each in arguments]
    if requests:
        send_together(requests, cast("Session", handle._runner).driver())
    return [request.error or request.value for request in requests]


def patiently_together(handle: Handle[Blocking], method: str, arguments: Sequence[tuple[Any, ...]]) -> None:
    """For calls that do no harm if they run twice."""
    for each, result in zip(arguments, together(handle, method, arguments)):
        if isinstance(result, MusterError):
            patiently(getattr(handle, method), *each)
