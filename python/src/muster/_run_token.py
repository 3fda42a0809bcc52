"""A token that reaches one namespace: the namespace's name, signed with another token."""

from __future__ import annotations

from ._namespaces import Namespace


def derive(parent: str, namespace: Namespace) -> str:
    import base64
    import hmac

    if not parent or namespace_of(parent) is not None:
        raise ValueError("a run token is made from a worker's or an operator's token")
    claim = "run." + base64.urlsafe_b64encode(namespace.token.encode()).decode().rstrip("=")
    return f"{claim}.{hmac.new(parent.encode(), claim.encode(), 'sha256').hexdigest()}"


def without_signatures(data: bytes) -> bytes:
    """Blanks the secret part of each run token. The length stays, so that a pickle still loads."""
    import re

    return re.sub(rb"(run\.[\w-]+\.)[0-9a-f]{64}", rb"\1" + b"*" * 64, data)


def namespace_of(token: str) -> Namespace | None:
    """The namespace that a token claims, if it has a run token's form."""
    parts = token.split(".")
    if len(parts) != 3 or parts[0] != "run" or len(parts[2]) != 64:
        return None
    import base64

    try:
        return Namespace.parse(base64.urlsafe_b64decode(parts[1] + "==").decode())
    except ValueError:
        return None
