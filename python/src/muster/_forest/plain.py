"""Values as bytes that can only be data, so that whoever supplies them runs no code on the driver.

The bytes are the length of a head, that head in JSON, and buffers. In the head each list begins with its kind.
"""

from __future__ import annotations

import importlib
import json
import re
import sys
from collections import Counter
from fractions import Fraction
from typing import Any

import numpy

from .compressed import Compressed, compressed, expanded

#: No pickle begins so.
MAGIC = b"MPLN"
_START_BYTES = len(MAGIC) + 8
_SCALARS = {type(None), bool, int, float, str}
_COLLECTIONS: dict[str, Any] = {"list": list, "tuple": tuple, "set": set, "frozenset": frozenset}
_MAPPINGS: dict[str, Any] = {"dict": dict, "Counter": Counter}
_OF_RECORDS = re.compile(r"muster\._(categories|forest|lake|model|teams)\.[a-z_]+")


def dumps(value: object) -> bytes:
    """It takes Python's plain values, the arrays of NumPy and Arrow, and a forest's named tuples."""
    writer = _Writer()
    head = json.dumps(writer.node_of(value), separators=(",", ":")).encode()
    return b"".join([MAGIC, len(head).to_bytes(8, "little"), head, *writer.buffers])


def loads(data: bytes) -> Any:
    if not data.startswith(MAGIC):
        raise ValueError("a worker has given something other than plain data")
    end = _START_BYTES + int.from_bytes(data[len(MAGIC) : _START_BYTES], "little")
    return _Reader(memoryview(data)[end:]).value_of(json.loads(data[_START_BYTES:end]))


class _Writer:
    def __init__(self) -> None:
        self.buffers: list[Any] = []
        self._size = 0

    def node_of(self, value: Any) -> Any:
        kind = type(value)
        if kind in _SCALARS:
            return value
        if kind in _COLLECTIONS.values():
            if _SCALARS.issuperset(map(type, value)):
                return ["scalars", kind.__name__, *value]
            return [kind.__name__, *map(self.node_of, value)]
        if kind in _MAPPINGS.values():
            return [kind.__name__, self.node_of(list(value)), self.node_of(list(value.values()))]
        if isinstance(value, tuple) and _OF_RECORDS.fullmatch(kind.__module__):
            return ["record", kind.__module__, kind.__name__, *map(self.node_of, value)]
        if isinstance(value, numpy.ndarray):
            return self._of_array(value)
        if isinstance(value, numpy.generic):
            return ["element", self._of_array(numpy.asarray(value))]
        if isinstance(value, numpy.dtype):
            return ["dtype", value.str]
        if kind is bytes:
            return ["bytes", self._span_of(value)]
        if kind is Fraction:
            return ["fraction", value.numerator, value.denominator]
        if kind is Compressed:
            return ["compressed", len(plain := dumps(list(value))), self._span_of(compressed(plain))]
        return self._of_arrows(value)

    def _of_array(self, array: Any) -> list[Any]:
        if array.dtype == object:
            return ["objects", array.shape, self.node_of(array.ravel().tolist())]
        if array.dtype.names or array.dtype.hasobject:
            raise TypeError(f"an array of {array.dtype} cannot be a part of a forest's result")
        order = "F" if numpy.isfortran(array) else "C"
        return ["array", array.dtype.str, array.shape, order, self._span_of(array.ravel(order).view(numpy.uint8))]

    def _of_arrows(self, value: Any) -> list[Any]:
        pyarrow = sys.modules.get("pyarrow")
        if pyarrow and isinstance(value, pyarrow.Schema):
            return ["schema", self._span_of(value.serialize())]
        if pyarrow and isinstance(value, pyarrow.Array):
            batch, sink = pyarrow.RecordBatch.from_arrays([value], [""]), pyarrow.BufferOutputStream()
            with pyarrow.ipc.new_stream(sink, batch.schema) as stream:
                stream.write_batch(batch)
            return ["column", self._span_of(sink.getvalue())]
        raise TypeError(f"a {type(value).__qualname__} cannot be a part of a forest's result")

    def _span_of(self, buffer: Any) -> tuple[int, int]:
        self.buffers.append(buffer)
        self._size += len(buffer)
        return self._size - len(buffer), self._size


class _Reader:
    def __init__(self, buffers: memoryview) -> None:
        self._buffers = buffers

    def value_of(self, node: Any) -> Any:
        if type(node) is not list:
            return node
        kind, *parts = node
        if kind in _COLLECTIONS:
            return _COLLECTIONS[kind](map(self.value_of, parts))
        if kind in _MAPPINGS:
            return _MAPPINGS[kind](dict(zip(*map(self.value_of, parts))))
        return getattr(self, f"_read_{kind}")(*parts)

    def _read_scalars(self, kind: str, *items: object) -> Any:
        return _COLLECTIONS[kind](items)

    def _read_record(self, module: str, name: str, *fields: object) -> Any:
        """None of the class's own code runs."""
        kind: Any = vars(importlib.import_module(module)).get(name) if _OF_RECORDS.fullmatch(module) else None
        is_record = isinstance(kind, type) and issubclass(kind, tuple) and kind.__module__ == module
        if not is_record or len(fields) != len(kind._fields):
            raise ValueError(f"a worker has given a {module}.{name}, which is not plain data")
        return tuple.__new__(kind, map(self.value_of, fields))

    def _read_array(self, dtype: str, shape: list[int], order: Any, span: list[int]) -> Any:
        return numpy.frombuffer(self._at(span), dtype).copy().reshape(shape, order=order)

    def _read_objects(self, shape: list[int], items: Any) -> Any:
        return numpy.fromiter(self.value_of(items), object).reshape(shape)

    def _read_element(self, array: Any) -> Any:
        return self.value_of(array)[()]

    def _read_dtype(self, name: str) -> Any:
        return numpy.dtype(name)

    def _read_bytes(self, span: list[int]) -> bytes:
        return bytes(self._at(span))

    def _read_fraction(self, numerator: int, denominator: int) -> Fraction:
        return Fraction(numerator, denominator)

    def _read_compressed(self, size: int, span: list[int]) -> Compressed:
        return Compressed(loads(expanded(self._at(span), size)))

    def _read_schema(self, span: list[int]) -> Any:
        import pyarrow

        return pyarrow.ipc.read_schema(pyarrow.py_buffer(self._read_bytes(span)))

    def _read_column(self, span: list[int]) -> Any:
        import pyarrow

        column = pyarrow.ipc.open_stream(self._read_bytes(span)).read_next_batch().column(0)
        column.validate(full=True)
        return column

    def _at(self, span: list[int]) -> memoryview:
        return self._buffers[slice(*span)]
