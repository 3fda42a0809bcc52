"""Vectors to and from NumPy arrays and array.array, with no loop over their elements."""

from __future__ import annotations

import sys
from array import array

from .._typing import Any, NamedTuple
from .primitives import BYTE, MAX_VECTOR_LENGTH, Bytes, MalformedError, Reader, bad_argument, check_size, varint

if sys.byteorder != "little":
    raise ImportError("muster needs a little-endian machine")

# By width in bytes. NumPy and the array module agree on these codes.
_INTEGER_CODES = {1: "B", 2: "h", 4: "i", 8: "q"}
_SIGN_FILL = bytes(128) + b"\xff" * 128


class Sparse(NamedTuple):
    """A vector of `length` elements, of which only those at `indices`, in rising order, are not zero.

    `indices` and `values` are NumPy arrays or array.array.
    """

    length: int
    indices: Any
    values: Any


def is_vector(value: object) -> bool:
    numpy = sys.modules.get("numpy")
    return isinstance(value, array) or (numpy is not None and isinstance(value, numpy.ndarray))


def holds_floats(vector: Any) -> bool:
    """Says which kind of vector this is, or refuses one whose shape or elements would not survive the trip."""
    if not is_vector(vector):
        raise bad_argument(f"a vector must be a NumPy array or an array.array, not {type(vector).__name__}")
    if isinstance(vector, array):
        if vector.typecode in "uw":
            raise bad_argument("an array of characters is not a vector")
        floats = vector.typecode in "fd"
    elif vector.ndim != 1:
        raise bad_argument(f"a vector has one dimension, not the shape {vector.shape}: send array.ravel()")
    elif vector.dtype.kind not in "biuf" or vector.itemsize > 8:
        raise bad_argument(f"a vector holds integers or floats of up to 64 bits, not {vector.dtype}")
    elif hasattr(vector, "mask"):
        raise bad_argument("a vector has no mask: send array.filled(0)")
    else:
        floats = vector.dtype.kind == "f"
    check_size("a vector's length", len(vector), MAX_VECTOR_LENGTH)
    return floats


def write_doubles(parts: list[Bytes], vector: Any) -> None:
    if isinstance(vector, array):
        doubles = vector if vector.typecode == "d" else array("d", vector)
    else:
        doubles = vector.astype("d", order="C", copy=False)
    parts += varint(len(doubles)), _bytes_of(doubles)


def write_longs(parts: list[Bytes], vector: Any) -> None:
    """Writes at the narrowest width that holds every element, as every client must for reruns to match."""
    try:
        packed = _narrow_array(vector) if isinstance(vector, array) else _narrow_numpy(vector)
    except OverflowError:
        raise bad_argument("a vector's integers must fit in 64 signed bits") from None
    parts += varint(len(packed)), BYTE[packed.itemsize], _bytes_of(packed)


def read_doubles(reader: Reader, numpy: Any) -> Any:
    data = reader.raw(8 * reader.varint())
    return numpy.frombuffer(data, "d").copy() if numpy else _array_of("d", data)


def read_longs(reader: Reader, numpy: Any) -> Any:
    count, width = reader.varint(), reader.byte()
    if width not in _INTEGER_CODES:
        raise MalformedError(f"a vector's width must be 1, 2, 4 or 8, not {width}")
    data = reader.raw(count * width)
    if numpy:
        return numpy.frombuffer(data, _INTEGER_CODES[width]).astype("int64")
    return _array_of("q", data if width == 8 else _widen(bytes(data), width))


def _narrow_numpy(vector: Any) -> Any:
    low, high = (int(vector.min()), int(vector.max())) if len(vector) else (0, 0)
    for width, code in _INTEGER_CODES.items():
        least = 0 if width == 1 else -(1 << 8 * width - 1)
        if least <= low and high < least + (1 << 8 * width):
            return vector.astype(code, order="C", copy=False)
    raise OverflowError


def _narrow_array(vector: array[int]) -> array[int]:
    """Cuts the elements down to each width in turn, until widening them again loses nothing."""
    longs = vector if vector.itemsize == 8 and vector.typecode.islower() else array("q", vector)
    data = _bytes_of(longs)
    for width in (1, 2, 4):
        narrow = _array_of(_INTEGER_CODES[width], data)[:: 8 // width]
        if _widen(narrow.tobytes(), width) == data:
            return narrow
    return longs


def _widen(data: bytes, width: int) -> bytearray:
    """Copies a byte position of all elements at a time."""
    wide = bytearray(len(data) // width * 8)
    for position in range(width):
        wide[position::8] = data[position::width]
    if width > 1:
        fill = data[width - 1 :: width].translate(_SIGN_FILL)
        for position in range(width, 8):
            wide[position::8] = fill
    return wide


def _array_of(code: str, data: Bytes) -> array[Any]:
    result = array(code)
    result.frombytes(data)
    return result


def _bytes_of(vector: Any) -> Bytes:
    return memoryview(vector).cast("B") if len(vector) else b""
