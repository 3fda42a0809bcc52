"""Workers as invocations of an AWS Lambda function."""

from __future__ import annotations

from collections.abc import Collection
from typing import Any

from .._fleet import Event
from .._fleet.cores import own_cores
from .._fleet.launcher import Cause, Launcher, with_ticket
from ._lambda_client import invoke, new_client, new_session
from ._lambda_helpers import Helpers

#: A helper's start takes about as much CPU as this many invocations.
_LAUNCHES_FOR_EACH_HELPER = 500
_MOST_HELPERS = 12
#: Handing each to a helper by itself would fill the driver's core. A refusal has the fleet ask for all of them again.
_IN_REQUEST_TO_HELPER = 4
#: Lambda keeps an event that meets one of these in its queue.
_PASSING = {"EC2ThrottledException", "ServiceException", "TooManyRequestsException"}


def aws_lambda(function: str, *, client: Any = None) -> Launcher:
    """Starts each worker as an asynchronous invocation.

    Args:
        function: The name or ARN of a function whose handler is `muster.worker.handler`, perhaps with `:ALIAS`.
        client: A Lambda client of boto3 or botocore. Default: one with AWS's usual settings and credentials.
    """
    if not isinstance(function, str) or not function:
        raise TypeError(f"aws_lambda needs a function's name or ARN, not {function!r}")
    if client is not None:
        return _Lambda(function, client, None)
    session = new_session()
    region = function.split(":")[3] if function.startswith("arn:") and function.count(":") >= 6 else None
    client = new_client(session, region_name=region)
    return _Lambda(function, client, Helpers(function, session, client))


class _Lambda(Launcher):
    looks_by_starting_one = True

    def __init__(self, function: str, client: Any, helpers: Helpers | None) -> None:
        self._function = function
        self._helpers = helpers
        self._client = client
        self.most_at_once = client.meta.config.max_pool_connections

    def expect(self, launches: int) -> None:
        count = min(launches // _LAUNCHES_FOR_EACH_HELPER, own_cores(), _MOST_HELPERS)
        if self._helpers is not None:
            if count > 1:
                self._helpers.summon(count)
            is_flood = self._helpers.are_alive() and launches > self.most_at_once
            self.most_in_request = _IN_REQUEST_TO_HELPER if is_flood else 1

    def start(self, event: Event, request: str, count: int) -> None:
        events = [with_ticket(event, request, index) for index in range(count)]
        if not (self._helpers is not None and self._helpers.invoke(events)):
            for each in events:
                invoke(self._client, self._function, "Event", each)

    def failures(self, event: Event, fleet: str, tickets: Collection[str]) -> dict[str, Cause]:
        """Lambda tells only a caller that waits why its function fails. A worker with no time joins and leaves."""
        if not tickets:
            return {}
        try:
            error = invoke(self._client, self._function, "RequestResponse", {**event, "seconds": "0"})
        except self._client.exceptions.ClientError as refusal:
            if refusal.response["Error"]["Code"] in _PASSING:
                raise
            return dict.fromkeys(tickets, refusal)
        cause = (
            f"invoked {self._function}, which cannot start or cannot join the cluster at {event['cluster']}: {error}"
        )
        return {} if error is None else dict.fromkeys(tickets, cause)
