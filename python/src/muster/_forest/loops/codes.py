"""The loops that shorten moved rows. Each byte of a record has a prefix code of its own, whose first bit is lowest.

A coded row is a byte that has its length in units, and then its bytes' codes. So many rows can be decoded side by side.
"""

from __future__ import annotations

from numba import int64, uint64

from .compiling import compiled, inlined, load_word, store_word
from .layout import Array

LONGEST_CODE = 11
#: So many codes fit one word. A record's size is a multiple.
CODES_AT_ONCE = 4
#: Both loops touch so many bytes beyond the last row.
SLACK = 8


@inlined
def _unit(width: int) -> int:
    return width * LONGEST_CODE // (8 * 253) + 1


@compiled
def encode(records: Array, codes: Array, out: Array, at: int) -> int:
    """Returns where they end. `codes` has each place's 256 codes, above four bits for their lengths."""
    width = records.shape[1]
    unit = _unit(width)
    for row in range(len(records)):
        record, start, word, bits = records[row], at, 0, 8
        for first in range(0, width, CODES_AT_ONCE):
            for step in range(CODES_AT_ONCE):
                code = int64(codes[uint64((first + step << 8) + record[uint64(first + step)])])
                word |= code >> 4 << bits
                bits += code & 15
            store_word(out, at, word)
            at, word, bits = at + (bits >> 3), word >> (bits & 56), bits & 7
        out[uint64(start)] = units = (at + (bits > 0) - start + unit - 1) // unit
        at = start + units * unit
    return at


@compiled
def decode(coded: Array, meanings: Array, places: Array, records: Array) -> None:
    """`meanings` has, for each place and its next bits, the byte above the code's length. `places` is room."""
    width, at, mask = records.shape[1], 0, (1 << LONGEST_CODE) - 1
    unit = _unit(width)
    for tile in range(0, len(records), len(places)):
        count = min(len(places), len(records) - tile)
        for row in range(count):
            places[row], at = 8 * at + 8, at + coded[uint64(at)] * unit
        for first in range(0, width, CODES_AT_ONCE):
            own = meanings[first << LONGEST_CODE :]
            for row in range(uint64(count)):
                bit, record = places[row], records[uint64(tile) + row]
                word = load_word(coded, bit >> 3) >> (bit & 7)
                for step in range(CODES_AT_ONCE):
                    meaning = int64(own[uint64((step << LONGEST_CODE) + (word & mask))])
                    record[uint64(first + step)] = meaning >> 8
                    word, bit = word >> (meaning & 63), bit + (meaning & 63)
                places[row] = bit
