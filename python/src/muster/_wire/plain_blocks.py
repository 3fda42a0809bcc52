"""Packs and unpacks without NumPy. It works on planes, each of which is one byte of every element, to avoid loops."""

from __future__ import annotations

from array import array
from itertools import compress
from operator import lt

from .._typing import Any
from .blocks import BITMAP, BLOCK_LENGTH, DENSE, EMPTY, INTEGER_LETTERS, Block, bits_letter, form_for, head, misplaced
from .primitives import BYTE, Bytes

_SIGN_FILL = bytes(128) + b"\xff" * 128
_TO_DIGIT = b"0" + b"1" * 255
_FROM_DIGIT = bytes.maketrans(b"01", b"\0\1")


def pack(parts: list[Bytes], elements: Bytes, letter: str, full_width: int) -> None:
    for start in range(0, len(elements), BLOCK_LENGTH * full_width):
        data = bytes(elements[start : start + BLOCK_LENGTH * full_width])
        length = len(data) // full_width
        if letter in "fd" and 2 * data[full_width - 1 :: full_width].count(0) < length:
            parts += head(DENSE, length, full_width, False, full_width), data
            continue
        planes = [data[position::full_width] for position in range(full_width)]
        signed = letter in "hiq" and not planes[-1].isascii()
        width = _least_width(planes, signed) if letter in "hHiq" else full_width
        mask = _union(planes[:width])
        count = length - mask.count(0)
        form = form_for(count, length)
        if form == EMPTY:
            parts.append(BYTE[EMPTY])
            continue
        parts.append(head(form, count, width, signed, full_width))
        values = array(INTEGER_LETTERS[0][width], data)[:: full_width // width]
        if form == BITMAP:
            parts.append(int(mask[::-1].translate(_TO_DIGIT), 2).to_bytes((length + 7) // 8, "little"))
        elif form != DENSE:
            parts.append(array("H", compress(range(length), mask)).tobytes())
        parts.append((values if form == DENSE else array(values.typecode, compress(values, mask))).tobytes())


def unpack(blocks: list[Block], size: int, letter: str, full_width: int) -> Bytes:
    elements = bytearray(size * full_width)
    bits: Any = bits_letter(letter)
    row = memoryview(elements).cast(bits)
    for block in blocks:
        part = row[block.start : block.start + block.length]
        if block.form == DENSE:
            part[:] = memoryview(widen(block.values, full_width)).cast(bits)
        else:
            for place, value in zip(_places(block), block.values):
                part[place] = value
    return elements


def widen(integers: memoryview, full_width: int) -> Bytes:
    data, width = integers.tobytes(), integers.itemsize
    if width == full_width:
        return data
    wide = bytearray(len(integers) * full_width)
    for position in range(width):
        wide[position::full_width] = data[position::width]
    if integers.format.islower():
        fill = data[width - 1 :: width].translate(_SIGN_FILL)
        for position in range(width, full_width):
            wide[position::full_width] = fill
    return wide


def _least_width(planes: list[bytes], signed: bool) -> int:
    for width in 1, 2, 4:
        fill = planes[width - 1].translate(_SIGN_FILL) if signed else bytes(len(planes[0]))
        if all(plane == fill for plane in planes[width:]):
            return width
    return 8


def _union(planes: list[bytes]) -> bytes:
    """A byte for each element, which is zero only if all of the element's are."""
    if len(planes) == 1:
        return planes[0]
    bits = 0
    for plane in planes:
        bits |= int.from_bytes(plane, "little")
    return bits.to_bytes(len(planes[0]), "little")


def _places(block: Block) -> list[int]:
    if block.form == BITMAP:
        mask = format(int.from_bytes(block.where, "little"), "b").encode()[::-1].translate(_FROM_DIGIT)
        places = list(compress(range(len(mask)), mask))
        fit = len(places) == len(block.values)
    else:
        places = memoryview(block.where).cast("H").tolist()
        fit = all(map(lt, places, places[1:]))
    if not fit or (places and places[-1] >= block.length):
        raise misplaced(block)
    return places
