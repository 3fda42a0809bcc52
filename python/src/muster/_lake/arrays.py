"""Between Arrow's arrays and NumPy's. PyArrow's own ways import pandas, which takes a worker 0.4 s."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy
import pyarrow
from numpy.typing import NDArray

Array = NDArray[Any]


def as_array(column: Any, dtype: Any, gap: float = 0) -> Array:
    """Of a column that has this type, or of truths. It may share the column's memory."""
    parts = [_values_of(chunk, dtype, gap) for chunk in getattr(column, "chunks", [column]) if len(chunk)]
    return parts[0] if len(parts) == 1 else numpy.concatenate([numpy.empty(0, dtype), *parts])


def as_texts(texts: Sequence[str | None]) -> Any:
    encoded = [(text or "").encode() for text in texts]
    ends = numpy.cumsum([0, *map(len, encoded)], dtype=numpy.int64)
    validity = numpy.packbits(numpy.array([text is not None for text in texts], bool), bitorder="little")
    buffers = map(pyarrow.py_buffer, (ends, b"".join(encoded), validity))
    return pyarrow.LargeStringArray.from_buffers(len(texts), *buffers)


def as_column(numbers: Array) -> Any:
    buffer = pyarrow.py_buffer(numpy.ascontiguousarray(numbers))
    return pyarrow.Array.from_buffers(pyarrow.from_numpy_dtype(numbers.dtype), len(numbers), [None, buffer])


def taken(values: Any, places: Array) -> Any:
    return values.take(as_column(numpy.asarray(places, numpy.int64)))


def _values_of(chunk: Any, dtype: Any, gap: float) -> Array:
    validity, data = chunk.buffers()
    end = chunk.offset + len(chunk)
    values = (_bits_in(data, end) if dtype is bool else numpy.frombuffer(data, dtype, end))[chunk.offset :]
    if not chunk.null_count:
        return values
    return numpy.where(_bits_in(validity, end)[chunk.offset :], values, numpy.array(gap, dtype))


def _bits_in(buffer: Any, count: int) -> Array:
    return numpy.unpackbits(numpy.frombuffer(buffer, numpy.uint8), count=count, bitorder="little").view(bool)
