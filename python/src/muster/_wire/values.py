"""Arguments and results: a tag byte, then the value."""

from __future__ import annotations

import struct
import sys
from collections.abc import Iterable, Mapping

from .._typing import Any
from . import vectors
from .primitives import (
    BYTE,
    MAX_NESTING,
    MAX_PAYLOAD_BYTES,
    MAX_VECTOR_LENGTH,
    Bytes,
    MalformedError,
    Reader,
    bad_argument,
    check_size,
    text,
    varint,
)
from .vectors import Sparse

NULL, FALSE, TRUE, LONG, DOUBLE, TEXT, BYTES, LONGS, DOUBLES, SPARSE_LONGS, SPARSE_DOUBLES, LIST, MAP = range(13)

_DOUBLE = struct.Struct("<d")
_CANONICAL_NAN = struct.pack("<Q", 0x7FF8 << 48)


def encode(arguments: Iterable[object], prefix: bytes = b"") -> bytes:
    """Copies each argument once, so that its owner may change it afterwards. Raises DidNotHappenError."""
    parts: list[Bytes] = [prefix]
    try:
        for argument in arguments:
            _write(parts, argument, 0)
    except UnicodeEncodeError as error:
        raise bad_argument(f"text must be valid Unicode: {error.reason}") from None
    check_size("the arguments' size in bytes", sum(map(len, parts)) - len(prefix), MAX_PAYLOAD_BYTES)
    return b"".join(parts)


def read(reader: Reader, numpy: Any, depth: int = 0) -> Any:
    """Vectors become arrays of `numpy`, the module, or array.array if that is None."""
    tag = reader.byte()
    if tag == LONG:
        zigzag = reader.varint()
        return (zigzag >> 1) ^ -(zigzag & 1)
    if tag <= TRUE:
        return None if tag == NULL else tag == TRUE
    if tag == BYTES:
        return bytes(reader.raw(reader.varint()))
    if tag == TEXT:
        return reader.text()
    if tag == DOUBLE:
        return _DOUBLE.unpack(reader.raw(8))[0]
    if tag == LONGS:
        return vectors.read_longs(reader, numpy)
    if tag == DOUBLES:
        return vectors.read_doubles(reader, numpy)
    if tag in (SPARSE_LONGS, SPARSE_DOUBLES):
        read_values = vectors.read_longs if tag == SPARSE_LONGS else vectors.read_doubles
        return Sparse(reader.varint(), vectors.read_longs(reader, numpy), read_values(reader, numpy))
    if depth > MAX_NESTING:
        raise MalformedError(f"a value is nested more than {MAX_NESTING} deep")
    if tag == LIST:
        return [read(reader, numpy, depth + 1) for _ in range(reader.varint())]
    if tag == MAP:
        return {reader.text(): read(reader, numpy, depth + 1) for _ in range(reader.varint())}
    raise MalformedError(f"unknown value tag {tag}")


def _write(parts: list[Bytes], value: Any, depth: int) -> None:
    if depth > MAX_NESTING:
        raise bad_argument(f"a value is nested more than {MAX_NESTING} deep")
    if isinstance(value, str):
        data = value.encode()
        parts += BYTE[TEXT], varint(len(data)), data
    elif isinstance(value, bool):
        parts.append(BYTE[TRUE if value else FALSE])
    elif isinstance(value, int):
        if not -(1 << 63) <= value < 1 << 63:
            raise bad_argument("an integer must fit in 64 signed bits")
        parts += BYTE[LONG], varint((value << 1) ^ (value >> 63))
    elif value is None:
        parts.append(BYTE[NULL])
    elif isinstance(value, (bytes, bytearray)):
        parts += BYTE[BYTES], varint(len(value)), value
    elif isinstance(value, float):
        parts += BYTE[DOUBLE], _DOUBLE.pack(value) if value == value else _CANONICAL_NAN
    elif vectors.is_vector(value):
        floats = vectors.holds_floats(value)
        parts.append(BYTE[DOUBLES if floats else LONGS])
        (vectors.write_doubles if floats else vectors.write_longs)(parts, value)
    elif isinstance(value, Sparse):
        _write_sparse(parts, value)
    elif isinstance(value, (list, tuple)):
        parts += BYTE[LIST], varint(len(value))
        for item in value:
            _write(parts, item, depth + 1)
    elif isinstance(value, Mapping):
        parts += BYTE[MAP], varint(len(value))
        for key in sorted(value, key=_key_order):
            parts.append(text(key))
            _write(parts, value[key], depth + 1)
    else:
        _write(parts, _plain(value), depth)


def _write_sparse(parts: list[Bytes], sparse: Sparse) -> None:
    """The node checks that the indices rise."""
    floats = vectors.holds_floats(sparse.values)
    if vectors.holds_floats(sparse.indices) or not len(sparse.indices) == len(sparse.values) <= sparse.length:
        raise bad_argument("a sparse vector needs one integer index for each value, and no more than its length")
    check_size("a vector's length", sparse.length, MAX_VECTOR_LENGTH)
    parts += BYTE[SPARSE_DOUBLES if floats else SPARSE_LONGS], varint(int(sparse.length))
    vectors.write_longs(parts, sparse.indices)
    (vectors.write_doubles if floats else vectors.write_longs)(parts, sparse.values)


def _key_order(key: object) -> bytes:
    """By UTF-16 code units, so that an equal map is equal bytes in every client."""
    if not isinstance(key, str):
        raise bad_argument(f"a map's keys must be str, not {type(key).__name__}")
    return key.encode("utf-16-be")


def _plain(value: Any) -> object:
    if isinstance(value, memoryview):
        return value.tobytes()
    numpy = sys.modules.get("numpy")
    if numpy is not None and isinstance(value, numpy.generic) and value.dtype.kind in "biuf" and value.itemsize <= 8:
        return value.item()
    raise bad_argument(f"a {type(value).__name__} cannot be sent as a value")
