"""A client of Lambda's API, as the driver and its helpers make and use it."""

from __future__ import annotations

import json
import resource
from typing import Any

from .._fleet import Event

#: Each takes a descriptor for its socket and one for its line to a helper. macOS allows a process 256 by default.
CONNECTIONS = 64 if 0 <= resource.getrlimit(resource.RLIMIT_NOFILE)[0] < 1024 else 256


def new_session() -> Any:
    try:
        import botocore.session
    except ModuleNotFoundError as error:
        raise ImportError("muster.launch.aws_lambda needs botocore: install the extra muster[aws]") from error
    return botocore.session.get_session()


def new_client(session: Any, **settings: str | None) -> Any:
    """The fleet backs off as a whole, where botocore would repeat each request by itself."""
    from botocore.config import Config

    config = Config(max_pool_connections=CONNECTIONS, retries={"total_max_attempts": 1})
    return session.create_client("lambda", config=config, **settings)


def invoke(client: Any, function: str, how: str, event: Event) -> str | None:
    """Returns the function's error."""
    answer = client.invoke(FunctionName=function, InvocationType=how, Payload=json.dumps(event))
    payload = answer["Payload"].read()  # Which frees the connection for the next request.
    if "FunctionError" not in answer:
        return None
    error = json.loads(payload)
    return f"{error.get('errorType', 'an error')}: {error.get('errorMessage')}"
