"""Categories' values and tallies are the largest things that the front of a fit sends, and they shrink to a quarter."""

from __future__ import annotations

import pickle
from typing import Any

_CODEC = "zstd"


class Compressed(list[Any]):
    """A list that travels compressed, in a result or in a pickle of terms."""

    def __reduce__(self) -> Any:
        pickled = pickle.dumps(list(self), pickle.HIGHEST_PROTOCOL)
        return _unpickled, (compressed(pickled), len(pickled))


def compressed(data: bytes) -> bytes:
    import pyarrow

    return bytes(pyarrow.compress(data, _CODEC, asbytes=True))


def expanded(data: bytes | memoryview, size: int) -> bytes:
    import pyarrow

    return bytes(pyarrow.decompress(data, size, _CODEC))


def _unpickled(data: bytes, size: int) -> Compressed:
    return Compressed(pickle.loads(expanded(data, size)))
