"""Packs and unpacks with NumPy, a block at a time, so that only the first pass over each leaves the cache."""

from __future__ import annotations

from functools import cache
from math import prod

from .._typing import Any
from .blocks import BITMAP, BLOCK_LENGTH, DENSE, EMPTY, INTEGER_LETTERS, Block, bits_letter, form_for, head, misplaced
from .primitives import BYTE, Bytes

#: Just under the most that glibc learns from.
_REUSED_BYTES = 30 << 20


def pack(parts: list[Bytes], numpy: Any, row: Any, letter: str) -> None:
    """Dense blocks that cannot be narrowed are added as views of the row."""
    row = row.view(bits_letter(letter))
    if len(row) > BLOCK_LENGTH:
        _have_freed_arrays_reused()
    full_width, narrows = row.itemsize, letter in "hHiq"
    for start in range(0, len(row), BLOCK_LENGTH):
        values = row[start : start + BLOCK_LENGTH]
        mask = values != 0
        count = int(numpy.count_nonzero(mask))
        form, where, signed = form_for(count, len(mask)), b"", False
        if form == EMPTY:
            parts.append(BYTE[EMPTY])
            continue
        if form != DENSE:
            places = _marked(numpy, mask, count)
            values = values.take(places, mode="wrap")  # No place is out of range, and this mode checks least.
            where = (numpy.packbits(mask, bitorder="little") if form == BITMAP else places.astype("H")).tobytes()
        if narrows:
            values, signed = _narrowed(numpy, values)
        parts += head(form, count, values.itemsize, signed, full_width), where, values.view("B").data


def unpack(blocks: list[Block], numpy: Any, shape: tuple[int, ...], letter: str) -> Any:
    is_dense = sum(block.length for block in blocks if block.form == DENSE) == prod(shape)
    whole = (numpy.empty if is_dense else numpy.zeros)(shape, "int64" if letter == "q" else letter)
    row = whole.ravel().view(bits_letter(letter))
    for block in blocks:
        part = row[block.start : block.start + block.length]
        part[... if block.form == DENSE else _places(numpy, block)] = numpy.asarray(block.values)
    return whole


@cache
def _have_freed_arrays_reused() -> None:
    """Packing reads every page, and a fresh page costs more to map than to pack.

    glibc keeps freed memory up to twice the largest block that it has seen freed. This one is never touched.
    """
    bytes(_REUSED_BYTES)


def _narrowed(numpy: Any, values: Any) -> tuple[Any, bool]:
    # Every width's limit is a power of two, so one pass tells as much as the largest value, unless one is negative.
    bits = int(numpy.bitwise_or.reduce(values))
    signed = bits < 0
    if signed:
        bits = max(~int(values.min()), int(values.max())) << 1
    width = 1 if bits < 1 << 8 else 2 if bits < 1 << 16 else 4 if bits < 1 << 32 else 8
    return values.astype(INTEGER_LETTERS[signed][width]) if width < values.itemsize else values, signed


def _marked(numpy: Any, mask: Any, count: int) -> Any:
    # Up to a tenth, `nonzero` branches on each element, which pays only below a fortieth. Padding avoids that.
    if len(mask) < 40 * count <= 4 * len(mask):
        mask = numpy.concatenate((mask, numpy.ones(len(mask) // 8, "?")))
    return mask.nonzero()[0][:count]


def _places(numpy: Any, block: Block) -> Any:
    if block.form == BITMAP:
        mask = numpy.unpackbits(numpy.frombuffer(block.where, "B"), bitorder="little").view("?")
        places = _marked(numpy, mask, numpy.count_nonzero(mask))
        fit = len(places) == len(block.values)
    else:
        places = numpy.frombuffer(block.where, "H").astype(numpy.intp)
        fit = not numpy.count_nonzero(places[1:] <= places[:-1])
    if not fit or (len(places) and places[-1] >= block.length):
        raise misplaced(block)
    return places
