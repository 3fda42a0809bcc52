"""Packed arrays: independent blocks, each empty, dense, or the places of its nonzero values and then those."""

from __future__ import annotations

from .._typing import Any, NamedTuple
from .primitives import BYTE, Bytes, MalformedError, Reader

BLOCK_LENGTH = 1 << 16
EMPTY, DENSE, BITMAP, PLACES = 0x00, 0x20, 0x40, 0x60
_SIGNED = 0x10
_MAX_BLOCKS = 4096

#: By whether it is signed, and then by width. NumPy, memoryview and the array module agree on these letters.
INTEGER_LETTERS = {1: "B", 2: "H", 4: "I", 8: "Q"}, {1: "b", 2: "h", 4: "i", 8: "q"}


class Block(NamedTuple):
    """One that is not empty, as it was read. Floats are given as the signed integers that have their bits."""

    start: int
    length: int
    form: int
    #: The bitmap or the places.
    where: Bytes
    values: Any


def form_for(count: int, length: int) -> int:
    """A block that is over half full stays dense, which is added many times as fast and is under twice as long."""
    return EMPTY if not count else DENSE if 2 * count > length else PLACES if 16 * count < length else BITMAP


def head(form: int, count: int, width: int, signed: bool, full_width: int) -> bytes:
    first = BYTE[form | width | (_SIGNED if signed and width < full_width else 0)]
    return first if form == DENSE else first + count.to_bytes(2, "little")


def bits_letter(letter: str) -> str:
    """The integers as which elements are packed."""
    return {"?": "B", "f": "i", "d": "q"}.get(letter, letter)


def read_all(reader: Reader, letter: str, full_width: int, size: int, block_length: int) -> list[Block]:
    """Checks all but the bitmaps and the places."""
    if size > _MAX_BLOCKS * block_length:
        raise MalformedError(f"an array has at most {_MAX_BLOCKS} blocks")
    found = []
    for start in range(0, size, block_length):
        first = reader.byte()
        if first == EMPTY:
            continue
        form, width, length = first & 0xE0, first & 0x0F, min(block_length, size - start)
        sent: Any = _sent_letter(first, letter, full_width)
        count = length if form == DENSE else reader.byte() | reader.byte() << 8
        where = reader.raw((length + 7) // 8 if form == BITMAP else 2 * count if form == PLACES else 0)
        values = reader.raw(count * width)
        if letter == "?" and bytes(values).strip(b"\0\1"):
            raise MalformedError("each byte of an array of bool must be 0 or 1")
        found.append(Block(start, length, form, where, values.cast(sent)))
    return found


def misplaced(block: Block) -> MalformedError:
    return MalformedError(f"a block must name {len(block.values)} rising places below {block.length}")


def _sent_letter(first: int, letter: str, full_width: int) -> str:
    width, signed = first & 0x0F, bool(first & _SIGNED)
    if DENSE <= first & 0xE0 <= PLACES:
        if width == full_width and not signed:
            return bits_letter(letter)
        if width < full_width and width in (1, 2, 4) and letter in ("hiq" if signed else "Hhiq"):
            return INTEGER_LETTERS[signed][width]
    raise MalformedError(f"no block of this type begins with the byte {first}")
