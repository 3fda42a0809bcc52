"""Arrays to and from NumPy, array.array and memoryview, with no loop over their elements."""

from __future__ import annotations

import sys
from array import array
from math import prod
from operator import index, lt

from .._typing import Any, NamedTuple
from . import blocks, numpy_blocks, plain_blocks
from .primitives import (
    BYTE,
    MAX_NARROW_ARRAY_LENGTH,
    MAX_VECTOR_LENGTH,
    Bytes,
    MalformedError,
    Reader,
    bad_argument,
    check_size,
    varint,
)

if sys.byteorder != "little":
    raise ImportError("muster needs a little-endian machine")

#: The types of elements, by their codes on the wire.
BOOL, INT32, INT64, FLOAT32, FLOAT64, INT8, UINT8, INT16, UINT16 = range(9)
#: Shorter arrays are written whole, which is quicker for so few.
LEAST_PACKED_LENGTH = 64

_MAX_DIMENSIONS = 32
# By type. NumPy, memoryview and the array module agree on these letters.
_LETTERS = "?iqfdbBhH"
_WIDTHS = 1, 4, 8, 4, 8, 1, 1, 2, 2
_TYPE_BY_LETTER_AND_WIDTH = {
    **{(letter, width): code for code, (letter, width) in enumerate(zip(_LETTERS, _WIDTHS))},
    ("l", 4): INT32,
    ("l", 8): INT64,
}
_LONGS_LETTER_BY_WIDTH = {1: "B", 2: "h", 4: "i", 8: "q"}


class Sparse(NamedTuple):
    """A vector of `length` elements, of which only those at `indices`, in rising order, are not zero.

    `indices` and `values` are NumPy arrays or array.array. The values are sent as int64 or float64.
    """

    length: int
    indices: Any
    values: Any


class SparseArray(NamedTuple):
    """An array of any type and shape, given by some of its elements. It is read back as the whole array.

    `indices` are rising places in the flattened array, as from `numpy.flatnonzero`. The array has the type of `values`.
    """

    shape: tuple[int, ...]
    indices: Any
    values: Any


def imported_numpy() -> Any:
    """The module, or None. While another thread is importing it, it is listed but lacks its names."""
    numpy = sys.modules.get("numpy")
    return None if numpy is None or getattr(numpy.__spec__, "_initializing", False) else numpy


def is_array(value: object) -> bool:
    numpy = imported_numpy()
    return isinstance(value, (array, memoryview)) or (numpy is not None and isinstance(value, numpy.ndarray))


def layout_of(value: Any) -> tuple[int, tuple[int, ...]]:
    """An array's type and shape. Refuses one that would not come back as it is."""
    letter, shape = _letter_and_shape(value)
    element_type = _TYPE_BY_LETTER_AND_WIDTH.get((letter, value.itemsize))
    if element_type is None:
        raise bad_argument(
            "an array holds bool, int8, uint8, int16, uint16, int32, int64, float32 or float64, "
            f"not {_name_of_elements(value)}: convert it to one of those, or send its bytes"
        )
    return element_type, shape


def widened(row: Any) -> Any:
    """A sparse vector's values as int64 or float64, which hold them exactly."""
    letter, shape = _letter_and_shape(row)
    if letter not in tuple("?bBhHiIlLqQefd") or len(shape) != 1:
        raise bad_argument(f"a sparse vector's values are a row of numbers, not {_name_of_elements(row)}")
    wide = "d" if letter in "efd" else "q"
    if letter in "LQ" and any(int(value) >> 63 for value in row):
        raise bad_argument("a sparse vector's integers must fit in 64 signed bits")
    return array(wide, row) if isinstance(row, (array, memoryview)) else row.astype(wide, copy=False)


def as_int64(value: Any) -> Any:
    """The integers of an array, in a row."""
    if isinstance(value, (array, memoryview)):
        letter: Any = _letter_and_shape(value)[0]
        return _array_of("q", plain_blocks.widen(memoryview(_bytes_of(value)).cast(letter), 8))
    return value.astype("q").ravel()


def filled(sparse: SparseArray) -> tuple[int, tuple[int, ...], Any]:
    """The type and shape of the whole array, and its elements in a row."""
    element_type, count = layout_of(sparse.values)
    try:
        shape = tuple(map(index, sparse.shape))
    except TypeError:
        raise bad_argument(f"a shape is a tuple of integers, not {sparse.shape!r}") from None
    check_shape(shape, _WIDTHS[element_type])
    if _shape_of_indices(sparse.indices) != count or min(shape, default=0) < 0:
        raise bad_argument("a sparse array needs one index for each value, and no size below 0")
    size, indices, numpy = prod(shape), sparse.indices, imported_numpy()
    rise = numpy.less(indices[:-1], indices[1:]).all() if numpy else all(map(lt, indices, indices[1:]))
    if not rise or (len(indices) and not 0 <= int(indices[0]) <= int(indices[-1]) < size):
        raise bad_argument(f"a sparse array's indices must rise from 0 and stay below {size}")
    letter: Any = blocks.bits_letter(_LETTERS[element_type])
    values = memoryview(_bytes_of(sparse.values)).cast(letter)
    if numpy:
        row = numpy.zeros(size, letter)
        row[numpy.asarray(indices)] = values
    else:
        row = array(letter, [0]) * size
        for place, value in zip(indices, values):
            row[place] = value
    return element_type, shape, row


def check_shape(shape: tuple[int, ...], width: int) -> None:
    check_size("an array's number of dimensions", len(shape), _MAX_DIMENSIONS)
    check_size("a vector's length", _extent(shape), _max_length(width))


def write_layout(parts: list[Bytes], element_type: int, shape: tuple[int, ...]) -> None:
    parts += BYTE[element_type], BYTE[len(shape)], *map(varint, shape)


def read_layout(reader: Reader) -> tuple[int, tuple[int, ...], int]:
    """The type, the shape, and the length of a block."""
    halvings, element_type = divmod(reader.byte(), 16)
    shape = tuple(reader.varint() for _ in range(reader.byte()))
    if element_type > UINT16 or len(shape) > _MAX_DIMENSIONS or _extent(shape) > _max_length(_WIDTHS[element_type]):
        raise MalformedError(f"no array has the type {element_type} and the shape {shape}")
    return element_type, shape, blocks.BLOCK_LENGTH >> halvings


def write_blocks(parts: list[Bytes], value: Any, element_type: int) -> None:
    numpy, letter = imported_numpy(), _LETTERS[element_type]
    if not numpy:
        plain_blocks.pack(parts, _bytes_of(value), letter, _WIDTHS[element_type])
    elif isinstance(value, numpy.ndarray):
        numpy_blocks.pack(parts, numpy, numpy.asarray(value).ravel(), letter)
    else:
        numpy_blocks.pack(parts, numpy, numpy.frombuffer(_bytes_of(value), letter), letter)


def read_blocks(reader: Reader, numpy: Any) -> Any:
    """Reads what follows the tag of a packed array, and gives what `read_elements` would."""
    element_type, shape, block_length = read_layout(reader)
    letter, width, size = _LETTERS[element_type], _WIDTHS[element_type], prod(shape)
    found = blocks.read_all(reader, letter, width, size, block_length)
    if numpy:
        return numpy_blocks.unpack(found, numpy, shape, letter)
    return _without_numpy(element_type, plain_blocks.unpack(found, size, letter, width), shape)


def write_elements(parts: list[Bytes], value: Any, element_type: int) -> None:
    """Adds a view of the elements where they lie, unless they must be narrowed or put in row order."""
    if element_type == INT64:
        _write_longs(parts, value)
    else:
        parts.append(_bytes_of(value))


def write_indices(parts: list[Bytes], indices: Any) -> None:
    parts.append(varint(_shape_of_indices(indices)[0]))
    try:
        _write_longs(parts, array("q", indices) if isinstance(indices, (array, memoryview)) else indices)
    except OverflowError:
        raise bad_argument("a sparse vector's indices must fit in 64 signed bits") from None


def read_elements(reader: Reader, numpy: Any, element_type: int, shape: tuple[int, ...]) -> Any:
    """Without NumPy, gives an array.array if that can hold the type and shape, and otherwise a memoryview."""
    letter, width = _LETTERS[element_type], _WIDTHS[element_type]
    sent_letter: Any = letter
    if element_type == INT64:
        width = reader.byte()
        if width not in _LONGS_LETTER_BY_WIDTH:
            raise MalformedError(f"a vector's width must be 1, 2, 4 or 8, not {width}")
        sent_letter = _LONGS_LETTER_BY_WIDTH[width]
    data = reader.raw(width * prod(shape))
    if numpy:
        return numpy.ndarray(shape, sent_letter, data).astype("int64" if element_type == INT64 else letter)
    wide = data if sent_letter == letter else plain_blocks.widen(data.cast(sent_letter), 8)
    return _without_numpy(element_type, wide, shape)


def _without_numpy(element_type: int, data: Bytes, shape: tuple[int, ...]) -> Any:
    if len(shape) == 1 and element_type != BOOL:
        return _array_of(_LETTERS[element_type], data)
    return _view_of(_LETTERS[element_type], data, shape)


def _shape_of_indices(indices: Any) -> tuple[int, ...]:
    """Takes integers of any width, since they only name places."""
    letter, shape = _letter_and_shape(indices)
    if letter not in tuple("bBhHiIlLqQ") or len(shape) != 1:
        raise bad_argument(f"a sparse vector's indices are a row of integers, not {_name_of_elements(indices)}")
    return shape


def _letter_and_shape(value: Any) -> tuple[str, tuple[int, ...]]:
    """The letter is empty for elements in the other byte order."""
    shape: tuple[int, ...]
    if isinstance(value, array):
        letter, shape = str(value.typecode), (len(value),)
    elif isinstance(value, memoryview):
        letter, shape = value.format.lstrip("@=<"), value.shape or ()
    elif not is_array(value):
        raise bad_argument(f"expected a NumPy array or an array.array, not a {type(value).__name__}")
    elif type(value) in (sys.modules["numpy"].ndarray, sys.modules["numpy"].memmap):
        letter, shape = value.dtype.char if value.dtype.isnative else "", value.shape
    else:
        way = "array.filled(0)" if hasattr(value, "mask") else "numpy.asarray(array)"
        raise bad_argument(f"a {type(value).__name__} would come back as a plain array: send {way}")
    check_shape(shape, value.itemsize)
    return letter, shape


def _max_length(width: int) -> int:
    return MAX_VECTOR_LENGTH if width == 8 else MAX_NARROW_ARRAY_LENGTH


def _extent(shape: tuple[int, ...]) -> int:
    return shape[0] if len(shape) == 1 else prod(size or 1 for size in shape)


def _name_of_elements(value: Any) -> str:
    if isinstance(value, (array, memoryview)):
        return f"the type code {value.typecode if isinstance(value, array) else value.format!r}"
    return str(value.dtype)


def _write_longs(parts: list[Bytes], value: Any) -> None:
    """Writes at the narrowest width that holds every element, as every client must for reruns to match."""
    packed = _narrow_bytes(_bytes_of(value)) if isinstance(value, (array, memoryview)) else _narrow_numpy(value)
    parts += BYTE[packed.itemsize], _bytes_of(packed)


def _narrow_numpy(vector: Any) -> Any:
    # Every width's limit is a power of two, so one pass tells as much as the largest element, unless one is negative.
    low, high = 0, int(sys.modules["numpy"].bitwise_or.reduce(vector, None))
    if high < 0:
        low, high = int(vector.min()), int(vector.max())
    for width, letter in _LONGS_LETTER_BY_WIDTH.items():
        least = 0 if width == 1 else -(1 << 8 * width - 1)
        if least <= low and high < least + (1 << 8 * width):
            return vector.astype(letter, order="C", copy=False)
    raise OverflowError


def _narrow_bytes(longs: Bytes) -> array[int]:
    """Cuts the elements down to each width in turn, until widening them again loses nothing."""
    for width in (1, 2, 4):
        narrow = _array_of(_LONGS_LETTER_BY_WIDTH[width], longs)[:: 8 // width]
        if plain_blocks.widen(memoryview(narrow), 8) == longs:
            return narrow
    return _array_of("q", longs)


def _array_of(letter: str, data: Bytes) -> array[Any]:
    result = array(letter)
    result.frombytes(data)
    return result


def _view_of(letter: Any, data: Bytes, shape: tuple[int, ...]) -> Any:
    if 0 not in shape:
        return memoryview(bytearray(data)).cast(letter, shape)
    import ctypes  # A view cannot be cast to a shape with no elements.

    names = "bool", "int32", "int64", "float", "double", "int8", "uint8", "int16", "uint16"
    kind = getattr(ctypes, "c_" + names[_LETTERS.index(letter)])
    for size in reversed(shape):
        kind *= size
    return memoryview(kind())


def _bytes_of(value: Any) -> Bytes:
    view = memoryview(value)
    if not view.nbytes:
        return b""
    if view.c_contiguous:
        return view.cast("B")
    return value.tobytes()  # type: ignore[no-any-return]
