"""Categories' values and tallies are the largest things that the front of a fit sends, and they shrink to a quarter."""

from __future__ import annotations

import pickle
from typing import Any

import pyarrow

_CODEC = "zstd"


class Compressed(list[Any]):
    """A list whose pickle is compressed."""

    def __reduce__(self) -> Any:
        pickled = pickle.dumps(list(self), pickle.HIGHEST_PROTOCOL)
        return _expanded, (pyarrow.compress(pickled, _CODEC, asbytes=True), len(pickled))


def _expanded(data: bytes, size: int) -> Compressed:
    return Compressed(pickle.loads(pyarrow.decompress(data, size, _CODEC)))
