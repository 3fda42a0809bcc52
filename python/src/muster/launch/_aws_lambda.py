"""Workers as invocations of an AWS Lambda function."""

from __future__ import annotations

import json
from collections.abc import Collection
from typing import Any

from .._fleet import Event
from .._fleet.launcher import Cause, Launcher, with_ticket

_CONNECTIONS = 32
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
    return _Lambda(function, _client_for(function) if client is None else client)


def _client_for(function: str) -> Any:
    try:
        import botocore.config
        import botocore.session
    except ModuleNotFoundError as error:
        raise ImportError("muster.launch.aws_lambda needs botocore: install the extra muster[aws]") from error
    region = function.split(":")[3] if function.startswith("arn:") and function.count(":") >= 6 else None
    # The fleet backs off as a whole, where botocore would repeat each request by itself.
    config = botocore.config.Config(max_pool_connections=_CONNECTIONS, retries={"total_max_attempts": 1})
    return botocore.session.get_session().create_client("lambda", region_name=region, config=config)


class _Lambda(Launcher):
    looks_by_starting_one = True

    def __init__(self, function: str, client: Any) -> None:
        self._function = function
        self._client = client
        self.most_at_once = client.meta.config.max_pool_connections

    def start(self, event: Event, request: str, count: int) -> None:
        self._invoke("Event", with_ticket(event, request, 0))

    def failures(self, event: Event, fleet: str, tickets: Collection[str]) -> dict[str, Cause]:
        """Lambda tells only a caller that waits why its function fails. A worker with no time joins and leaves."""
        if not tickets:
            return {}
        try:
            error = self._invoke("RequestResponse", {**event, "seconds": "0"})
        except self._client.exceptions.ClientError as refusal:
            if refusal.response["Error"]["Code"] in _PASSING:
                raise
            return dict.fromkeys(tickets, refusal)
        cause = (
            f"invoked {self._function}, which cannot start or cannot join the cluster at {event['cluster']}: {error}"
        )
        return {} if error is None else dict.fromkeys(tickets, cause)

    def _invoke(self, how: str, event: Event) -> str | None:
        """Returns the function's error."""
        answer = self._client.invoke(FunctionName=self._function, InvocationType=how, Payload=json.dumps(event))
        payload = answer["Payload"].read()  # Which frees the connection for the next request.
        if "FunctionError" not in answer:
            return None
        error = json.loads(payload)
        return f"{error.get('errorType', 'an error')}: {error.get('errorMessage')}"
