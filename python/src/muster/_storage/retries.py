"""Which failures of storage may pass, and for how long a request is tried again."""

from __future__ import annotations

import errno
import logging
import time
import zlib
from random import SystemRandom
from typing import Callable, Literal, TypeVar

from .._errors import without_secrets
from .systems import System

T = TypeVar("T")

#: Where no request has succeeded yet, a refusal more likely means wrong credentials than expired ones. A hasty
#: request is one that somebody else will make again, or can do without.
Patience = Literal["full", "until refused", "hasty"]

SECONDS_OF_TRYING = 60.0
#: A store that answers other requests is busy, and not away.
_TIMES_LONGER_IF_BUSY = 5
_FIRST_PAUSE_SECONDS, _LONGEST_PAUSE_SECONDS = 0.1, 5.0
#: Waiting mends none of these. Each file system has its own kinds of all the rest.
_LASTING = (
    *(ValueError, TypeError, ImportError, MemoryError, NotImplementedError, zlib.error),
    *(FileNotFoundError, FileExistsError, IsADirectoryError, NotADirectoryError),
)
#: By name, since their modules need not be installed or imported.
_OF_ARCHIVES, _OF_CREDENTIALS = {"BadZipFile", "ReadError"}, {"NoCredentialsError", "PartialCredentialsError"}
_NO_ROOM = {errno.ENOSPC, errno.EDQUOT}
#: A local path may lead to a network's file system.
_PASSING_ON_DISKS = {errno.EIO, errno.ESTALE, errno.EAGAIN, errno.EBUSY, errno.EMFILE, errno.ENFILE, *_NO_ROOM}


class LostError(FileNotFoundError):
    """Something that Muster has stored is gone, or fails its check."""


def despite_failures(system: System, doing: str, request: Callable[[], T], patience: Patience) -> T:
    """The time counts from the request's start. One that fails only late, as a long upload may, gets half as much."""
    start, end, pause, was_refused = time.monotonic(), None, _FIRST_PAUSE_SECONDS, False
    while True:
        try:
            return request()
        except Exception as caught:
            error, now = _unmasked(caught), time.monotonic()
            is_refusal = _is_refusal(error)
            is_believed = is_refusal and patience == "until refused" and (was_refused or system.is_on_disk)
            if is_believed or patience == "hasty" or not _may_pass(error, system.is_on_disk):
                raise error from error.__cause__
            told = without_secrets(f"{type(error).__name__}({error})")  # Its repr may have the request's headers.
            if end is None:
                end = max(start + SECONDS_OF_TRYING, now + SECONDS_OF_TRYING / 2)
                if not (is_refusal and patience == "until refused"):  # The next refusal is raised.
                    logging.getLogger("muster").warning("Trying again after %s in %s", told, without_secrets(doing))
            if not is_refusal:
                busy_end = min(
                    system.answered_at + SECONDS_OF_TRYING, start + SECONDS_OF_TRYING * _TIMES_LONGER_IF_BUSY
                )
                end = max(end, busy_end)
            if now >= end:
                raise OSError(f"{doing} has failed for {now - start:.0f} s: {told}") from error
            was_refused |= is_refusal
            # S3 answers a HEAD that has an expired token with a bare 400.
            system.recover(needs_credentials=is_refusal or getattr(error, "errno", None) == errno.EINVAL)
        time.sleep(min(end - now, pause * SystemRandom().uniform(0.5, 1.5)))
        pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)


def _unmasked(error: Exception) -> Exception:
    """fsspec says that a file on a web server or an FTP server is missing whatever went wrong."""
    cause = error.__cause__
    if (
        type(error) is FileNotFoundError
        and isinstance(cause, Exception)
        and type(cause).__module__.startswith(("aiohttp", "ftplib"))
    ):
        is_missing = getattr(cause, "status", None) in (404, 410) or type(cause).__name__ == "error_perm"
        error = error if is_missing else cause
    return PermissionError(str(error)) if getattr(error, "status", None) in (401, 403) else error


def _is_refusal(error: Exception) -> bool:
    is_forbidden = isinstance(error, PermissionError) or type(error).__name__ in _OF_CREDENTIALS
    return is_forbidden or getattr(error, "errno", None) in _NO_ROOM


def _may_pass(error: Exception, is_on_disk: bool) -> bool:
    if is_on_disk:
        return isinstance(error, (ConnectionError, TimeoutError)) or getattr(error, "errno", None) in _PASSING_ON_DISKS
    code = repr(error.__cause__)
    if "NoSuchUpload" in code:  # The upload was completed, but the answer to that was lost.
        return True
    is_past_end = "InvalidRange" in code or getattr(error, "status", None) == 416
    return not (is_past_end or isinstance(error, _LASTING) or type(error).__name__ in _OF_ARCHIVES)
