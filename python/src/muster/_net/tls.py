"""Whom a client trusts. Imported only when TLS is wanted, since `ssl` is slow to load."""

from __future__ import annotations

import base64
import contextlib
import os
import re
import ssl

from .._errors import without_secrets
from .._followed_file import Followed

#: In every node's certificate, wherever the node runs.
NODE_NAME = "node.muster.internal"


class _ClusterTrust(ssl.SSLContext):
    """Trusts a cluster's own authority, which signs only for its nodes."""

    source: Followed
    certificates: str

    def __reduce__(self) -> tuple[object, ...]:
        return _trusting, (self.source,)


def trusting(authority: str | os.PathLike[str]) -> ssl.SSLContext:
    """Takes a PEM file, or PEM text."""
    is_text = isinstance(authority, str) and "-----BEGIN " in authority
    try:
        return _trusting(Followed(str(authority)) if is_text else Followed.file(authority))
    except (OSError, ValueError) as error:
        source = "the PEM text" if is_text else repr(os.fspath(authority))
        raise ValueError(without_secrets(f"cannot read certificates from {source}: {error}")) from None


def refreshed(context: ssl.SSLContext) -> ssl.SSLContext:
    """A new context if the authority's file has been replaced by a usable one."""
    if isinstance(context, _ClusterTrust) and context.source() != context.certificates:
        with contextlib.suppress(OSError, ValueError):
            return _trusting(context.source)
    return context


def _tidied(pem: str) -> str:
    """Stores of secrets and their forms often turn line breaks into spaces or escapes, so only the Base64 is read."""
    blocks = re.findall("-----BEGIN CERTIFICATE-----([^-]*)-----END CERTIFICATE-----", re.sub(r"\\[rn]", "", pem))
    if not blocks:
        raise ValueError("it holds none")
    return "".join(ssl.DER_cert_to_PEM_cert(base64.b64decode(block)) for block in blocks)


def _trusting(source: Followed) -> ssl.SSLContext:
    context = _ClusterTrust(ssl.PROTOCOL_TLS_CLIENT)
    context.source = source
    context.certificates = source()
    context.load_verify_locations(cadata=_tidied(context.certificates))
    return context


def can_be_pickled(context: ssl.SSLContext) -> bool:
    return isinstance(context, _ClusterTrust)


def certificates_of(context: ssl.SSLContext) -> str:
    """The authorities that a new connection would trust, as PEM text."""
    return "".join(map(ssl.DER_cert_to_PEM_cert, refreshed(context).get_ca_certs(binary_form=True)))


def file_of(context: ssl.SSLContext) -> str | None:
    return context.source.path if isinstance(context, _ClusterTrust) else None


def name_to_verify(context: ssl.SSLContext, host: str) -> str:
    return NODE_NAME if isinstance(context, _ClusterTrust) else host


def refusal_in(error: ssl.SSLError) -> str | None:
    """Why a handshake failed, if trying again would not help."""
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"its certificate is not trusted: {error.verify_message}"
    if error.reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
        return "it does not speak TLS: leave the credentials out, or secure the node"
    return None
