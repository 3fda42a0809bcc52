"""The hash of whole numbers behind a forest's lots. It decides models, so it is the same on every machine."""

from __future__ import annotations

from typing import Any

import numpy
from numpy.typing import NDArray


def scramble(numbers: NDArray[Any]) -> NDArray[Any]:
    for factor in (0x9E3779B97F4A7C15, 0xD6E8FEB86659FD93):
        numbers = numbers * numpy.uint64(factor)
        numbers ^= numbers >> 32
    return numbers
