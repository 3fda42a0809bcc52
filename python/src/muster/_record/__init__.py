"""The record that a driver keeps of its run, for the status page, `muster runs` and its own log."""

from .._errors import without_secrets


def showable_end(text: str, length: int) -> str:
    """Secrets go first, since a part of one would not be recognized."""
    return without_secrets(text)[-length:].encode(errors="backslashreplace").decode()
