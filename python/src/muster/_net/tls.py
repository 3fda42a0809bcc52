"""Whom a client trusts. Imported only when TLS is wanted, since `ssl` is slow to load."""

from __future__ import annotations

import base64
import contextlib
import os
import re
import ssl
from functools import cache
from weakref import WeakKeyDictionary

from .._errors import without_secrets
from .._followed_file import Followed

#: In every node's certificate, wherever the node runs.
NODE_NAME = "node.muster.internal"
#: The standby is sent them with every grant and renewal.
_MOST_COPIED_BYTES = 32 << 10
#: In an order in which they can be set.
_POLICY = ("check_hostname", "verify_mode", "verify_flags", "hostname_checks_common_name", "options")
#: Lets a certificate that is no authority's be trusted. Python 3.9 has no name for it.
_PARTIAL_CHAIN = 0x80000
_VERSIONS = ("minimum_version", "maximum_version")

#: For each of the user's own contexts, the certificate that it last accepted at each address.
_accepted: WeakKeyDictionary[ssl.SSLContext, dict[str, bytes]] = WeakKeyDictionary()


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


class _Likeness:
    """Is unpickled as a context with all that a user's own reveals. That leaves out a certificate for the client."""

    def __init__(self, context: ssl.SSLContext) -> None:
        authorities = set(context.get_ca_certs(binary_form=True))
        self._file = None
        if sum(map(len, authorities)) > _MOST_COPIED_BYTES:
            file = ssl.get_default_verify_paths().cafile
            if file and _authorities_in(file) <= authorities:
                self._file, authorities = file, authorities - _authorities_in(file)
        self.authorities = b"".join(authorities)
        self._policy = {name: getattr(context, name) for name in (*_POLICY, *_VERSIONS)}
        self._ciphers = ":".join(cipher["name"] for cipher in context.get_ciphers())

    def __reduce__(self) -> tuple[object, ...]:
        return _context_with, (self._file, self.authorities, self._policy, self._ciphers)


class _Pins:
    """Is unpickled as a context that trusts only the very certificates that a user's own has accepted."""

    def __init__(self, context: ssl.SSLContext) -> None:
        self.certificates = b""
        for certificate in set(_accepted.get(context, {}).copy().values()):
            if len(self.certificates) + len(certificate) <= _MOST_COPIED_BYTES:
                self.certificates += certificate

    def __reduce__(self) -> tuple[object, ...]:
        policy = {"check_hostname": False, "verify_flags": _PARTIAL_CHAIN}
        return _context_with, (None, self.certificates, policy, "DEFAULT")


def note_accepted(context: ssl.SSLContext | None, address: str, connection: ssl.SSLSocket) -> None:
    if context is not None and not can_be_pickled(context) and (certificate := connection.getpeercert(True)):
        _accepted.setdefault(context, {})[address] = certificate


def for_standby(context: ssl.SSLContext) -> object | None:
    """What to pickle in its place, if anything."""
    if can_be_pickled(context):
        return context
    if _reveals_its_checks(context) and len((likeness := _Likeness(context)).authorities) <= _MOST_COPIED_BYTES:
        return likeness
    pins = _Pins(context)
    return pins if pins.certificates else None


def _reveals_its_checks(context: ssl.SSLContext) -> bool:
    """A subclass may make checks of its own, and Python lists only the certificates of authorities."""
    if type(context) not in ssl.SSLContext.__mro__:  # Eventlet and gevent replace the class with their subclasses.
        return False
    counts = context.cert_store_stats()
    return counts["crl"] == 0 and counts["x509"] == counts["x509_ca"]


@cache
def _authorities_in(file: str) -> frozenset[bytes]:
    return frozenset(ssl.create_default_context(cafile=file).get_ca_certs(binary_form=True))


def _context_with(file: str | None, authorities: bytes, policy: dict[str, object], ciphers: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    if file or authorities:
        context.load_verify_locations(cafile=file, cadata=authorities or None)
    for name, value in policy.items():
        setattr(context, name, value)
    context.set_ciphers(ciphers)
    return context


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
