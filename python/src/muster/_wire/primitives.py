"""Varints, blobs and texts, and the limits on their sizes."""

from __future__ import annotations

from functools import lru_cache

from .._errors import DidNotHappenError, Status
from .._typing import Union

Bytes = Union[bytes, bytearray, memoryview]

MAX_PAYLOAD_BYTES = (64 << 20) + (64 << 10)
MAX_FRAME_BYTES = MAX_PAYLOAD_BYTES + (8 << 10)
MAX_NAME_BYTES = 1024
MAX_VECTOR_LENGTH = 8 << 20
MAX_NARROW_ARRAY_LENGTH = 16 << 20
MAX_NESTING = 32
MAX_CHAIN_CALLS = 1024

BYTE = [bytes([value]) for value in range(256)]


class MalformedError(Exception):
    """The bytes are not Muster's protocol."""


@lru_cache(maxsize=1024)  # Most numbers recur, and a hit runs no Python.
def varint(value: int) -> bytes:
    if value < 0x80:
        return BYTE[value]
    groups = []
    while value >= 0x80:
        groups.append(value & 0x7F | 0x80)
        value >>= 7
    groups.append(value)
    return bytes(groups)


def blob(data: bytes) -> bytes:
    return varint(len(data)) + data


def text(value: str) -> bytes:
    return blob(value.encode())


def name(what: str, value: str) -> bytes:
    if not isinstance(value, str):
        raise TypeError(f"{what} must be a str, not {type(value).__name__}")
    data = value.encode()
    if not 0 < len(data) <= MAX_NAME_BYTES:
        raise ValueError(f"{what} must be 1 to {MAX_NAME_BYTES} bytes, not {len(data)}")
    return blob(data)


def bad_argument(message: str) -> DidNotHappenError:
    return DidNotHappenError(Status.BAD_ARGUMENT, message)


def too_large(what: str, size: int, limit: int) -> DidNotHappenError:
    return DidNotHappenError(Status.TOO_LARGE, f"{what} is {size}, over the limit of {limit}")


def check_size(what: str, size: int, limit: int) -> None:
    if size > limit:
        raise too_large(what, size, limit)


class Reader:
    """Reads one frame without copying it. Reading past its end raises MalformedError."""

    __slots__ = ("_data", "position")

    def __init__(self, data: Bytes, position: int = 0) -> None:
        self._data = memoryview(data)
        self.position = position

    def has_more(self) -> bool:
        return self.position < len(self._data)

    def byte(self) -> int:
        position = self.position
        self.position = position + 1
        try:
            return self._data[position]
        except IndexError:
            raise MalformedError("a frame ends too soon") from None

    def varint(self) -> int:
        data, position = self._data, self.position
        try:
            value = data[position]
            if value < 0x80:
                self.position = position + 1
                return value
            for shift in (7, 14, 21, 28, 35, 42, 49, 56, 63):
                position += 1
                group = data[position]
                value += group - 1 << shift  # The 1 cancels the last group's top bit.
                if group < 0x80:
                    self.position = position + 1
                    return value
        except IndexError:
            pass
        raise MalformedError("a varint does not end")

    def raw(self, count: int) -> memoryview:
        start = self.position
        end = self.position = start + count
        if end > len(self._data):
            raise MalformedError(f"needed {count} bytes, but {len(self._data) - start} are left")
        return self._data[start:end]

    def text(self) -> str:
        return str(self.raw(self.varint()), "utf-8", "replace")

    def rest_as_text(self) -> str:
        return str(self._data[self.position :], "utf-8", "replace")
