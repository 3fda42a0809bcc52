"""Arguments and results: a tag byte, then the value."""

from __future__ import annotations

import struct
from collections.abc import Iterable, Mapping
from math import prod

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
from .vectors import FLOAT64, INT8, INT64, Sparse, SparseArray

NULL, FALSE, TRUE, LONG, DOUBLE, TEXT, BYTES, LONGS, DOUBLES, SPARSE_LONGS, SPARSE_DOUBLES, LIST, MAP = range(13)
ARRAY, PACKED = 13, 14

#: How arrays are written: whole, packed, or packed with integers of 8 and 16 bits as int64.
WHOLE, PACK, PACK_FOR_SUM = range(3)

_DOUBLE = struct.Struct("<d")
_CANONICAL_NAN = struct.pack("<Q", 0x7FF8 << 48)


def encode(arguments: Iterable[object], prefix: bytes = b"", arrays: int = PACK) -> bytes:
    """Copies each argument once, so that its owner may change it afterwards. Raises DidNotHappenError."""
    parts: list[Bytes] = [prefix]
    try:
        for argument in arguments:
            _write(parts, argument, 0, arrays)
    except UnicodeEncodeError as error:
        raise bad_argument(f"text must be valid Unicode: {error.reason}") from None
    check_size("the arguments' size in bytes", sum(map(len, parts)) - len(prefix), MAX_PAYLOAD_BYTES)
    return b"".join(parts)


def read(reader: Reader, numpy: Any, depth: int = 0) -> Any:
    """Arrays become those of `numpy`, the module, or the standard library's if that is None."""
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
    if tag in (LONGS, DOUBLES):
        return _read_vector(reader, numpy, INT64 if tag == LONGS else FLOAT64)
    if tag == ARRAY:
        return vectors.read_elements(reader, numpy, *vectors.read_layout(reader)[:2])
    if tag == PACKED:
        return vectors.read_blocks(reader, numpy)
    if tag in (SPARSE_LONGS, SPARSE_DOUBLES):
        length, indices = reader.varint(), _read_vector(reader, numpy, INT64)
        return Sparse(length, indices, _read_vector(reader, numpy, INT64 if tag == SPARSE_LONGS else FLOAT64))
    if depth > MAX_NESTING:
        raise MalformedError(f"a value is nested more than {MAX_NESTING} deep")
    if tag == LIST:
        return [read(reader, numpy, depth + 1) for _ in range(reader.varint())]
    if tag == MAP:
        return {reader.text(): read(reader, numpy, depth + 1) for _ in range(reader.varint())}
    raise MalformedError(f"unknown value tag {tag}")


def _read_vector(reader: Reader, numpy: Any, element_type: int) -> Any:
    return vectors.read_elements(reader, numpy, element_type, (reader.varint(),))


def _write(parts: list[Bytes], value: Any, depth: int, arrays: int) -> None:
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
    elif isinstance(value, memoryview) and value.format == "B" and value.ndim == 1:
        _write(parts, value.tobytes(), depth, arrays)
    elif vectors.is_array(value):
        _write_array(parts, arrays, *vectors.layout_of(value), value)
    elif isinstance(value, SparseArray):
        _write_array(parts, arrays, *vectors.filled(value))
    elif isinstance(value, Sparse):
        _write_sparse(parts, value)
    elif isinstance(value, list):
        parts += BYTE[LIST], varint(len(value))
        for item in value:
            _write(parts, item, depth + 1, arrays)
    elif isinstance(value, Mapping):
        parts += BYTE[MAP], varint(len(value))
        for key in sorted(value, key=_key_order):
            parts.append(text(key))
            _write(parts, value[key], depth + 1, arrays)
    else:
        _write(parts, _plain(value), depth, arrays)


def _write_array(parts: list[Bytes], arrays: int, element_type: int, shape: tuple[int, ...], value: Any) -> None:
    if element_type >= INT8 and arrays == PACK_FOR_SUM:
        vectors.check_shape(shape, 8)
        element_type, value = INT64, vectors.as_int64(value)
    if arrays != WHOLE and prod(shape) >= vectors.LEAST_PACKED_LENGTH:
        parts.append(BYTE[PACKED])
        vectors.write_layout(parts, element_type, shape)
        vectors.write_blocks(parts, value, element_type)
        return
    if len(shape) == 1 and element_type in (INT64, FLOAT64):
        parts += BYTE[LONGS if element_type == INT64 else DOUBLES], varint(shape[0])
    else:
        parts.append(BYTE[ARRAY])
        vectors.write_layout(parts, element_type, shape)
    vectors.write_elements(parts, value, element_type)


def _write_sparse(parts: list[Bytes], sparse: Sparse) -> None:
    """The node checks that the indices rise."""
    wide = vectors.widened(sparse.values)
    element_type, shape = vectors.layout_of(wide)
    if not len(sparse.indices) == shape[0] <= sparse.length:
        raise bad_argument("a sparse vector needs one index for each value, and no more than its length")
    check_size("a vector's length", sparse.length, MAX_VECTOR_LENGTH)
    parts += BYTE[SPARSE_LONGS if element_type == INT64 else SPARSE_DOUBLES], varint(int(sparse.length))
    vectors.write_indices(parts, sparse.indices)
    parts.append(varint(shape[0]))
    vectors.write_elements(parts, wide, element_type)


def _key_order(key: object) -> bytes:
    """By UTF-16 code units, so that an equal map is equal bytes in every client."""
    if not isinstance(key, str):
        raise bad_argument(f"a map's keys must be str, not {type(key).__name__}")
    return key.encode("utf-16-be")


def _plain(value: Any) -> object:
    if isinstance(value, tuple):
        raise bad_argument("a tuple would come back as a list: send a list")
    numpy = vectors.imported_numpy()
    if numpy is not None and isinstance(value, numpy.generic) and value.dtype.kind in "biuf" and value.itemsize <= 8:
        return value.item()
    raise bad_argument(f"a {type(value).__name__} cannot be sent as a value")
