"""One rank's collectives: made live, or replayed from what the cluster keeps for a rerun.

A histogram serves only to propose a split, and the ranks then gather their proposals. So a rerun needs no histogram of
a finished tree, just what was gathered. Rank 0 stores that at checkpoints, and frees the rounds before them.
"""

from __future__ import annotations

import io
import struct
import zlib
from typing import Any, Callable

import numpy
from numpy.typing import NDArray

from .._client import Client
from .._errors import DidNotHappenError, Status

#: A checkpoint comes before the first iteration by which either has been reached.
_CHECKPOINT_BYTES = 32 << 20
_CHECKPOINT_ROUNDS = 1024
#: From all the ranks, in one round of a large gathering.
_GATHERED_BYTES = 4 << 20
#: In a checkpoint, before each gathered value: its round and its length.
_ENTRY = struct.Struct("<qi")
_LENGTH = struct.Struct("<q")
_CHECKSUM = struct.Struct("<I")


class DivergedError(RuntimeError):
    """The ranks disagree, or a rerun did not repeat its first run. This rank has no model."""


class Rounds:
    def __init__(self, client: Client, name: str, rank: int, ranks: int) -> None:
        self.rank = rank
        self.ranks = ranks
        self._ring = client.allreduce(name, ranks)
        self._checkpoints = client.map(f"{name}/checkpoints")
        self._round = 0
        #: Of every histogram that this rank has built, by which a rerun knows that it is repeating itself.
        self._checksum = 0
        self._checkpoint = 0
        self._begin_stretch()
        self._ring.keep_from(0)
        self._load()

    def sum(self, histogram: NDArray[Any]) -> NDArray[Any] | None:
        """Returns the sum of all ranks' histograms, or None in a replay."""
        number = self._next_round()
        self._bytes += histogram.nbytes
        self._checksum = zlib.crc32(histogram.data, self._checksum)
        if self._replayed is None:
            try:
                return numpy.asarray(self._ring.reduce(self.rank, number, histogram))
            except DidNotHappenError as error:
                if error.status is not Status.FAILED:
                    raise
                if not self._load():
                    raise self.not_repeated() from error
        return None

    def gather(self, own: bytes, shorten: Callable[[list[bytes]], bytes] = b"".join) -> bytes:
        """Returns all ranks' bytes, joined. A replay returns what `shorten` made of them."""
        number = self._next_round()
        if self._replayed is None:
            try:
                blocks = self._gather_live(number, own)
            except DidNotHappenError as error:
                if error.status is not Status.FAILED or not self._load():
                    raise
            else:
                if self.rank == 0:
                    kept = shorten(blocks)
                    self._entries += _ENTRY.pack(number, len(kept)), kept
                return b"".join(blocks)
        if self._replayed is None or number not in self._replayed:
            raise self.not_repeated()
        return self._replayed[number]

    def gather_large(self, own: bytes) -> list[bytes]:
        """Returns each rank's bytes, which may pass the limit of a value or of a checkpoint."""
        lengths = [length for (length,) in _LENGTH.iter_unpack(self.gather(_LENGTH.pack(len(own))))]
        found, step = [bytearray() for _ in lengths], max(1, _GATHERED_BYTES // self.ranks)
        for start in range(0, max(lengths), step):
            gathered = io.BytesIO(self.gather(own[start : start + step]))
            for each, length in zip(found, lengths):
                each.extend(gathered.read(min(step, length - len(each))))
            self._bytes += gathered.tell()
            self.between_steps()
        return list(map(bytes, found))

    def between_steps(self, is_due: bool = False) -> None:
        if is_due or self._bytes >= _CHECKPOINT_BYTES or self._round - self._first_round >= _CHECKPOINT_ROUNDS:
            was_replayed = self._replayed is not None
            self.checkpoint()
            if was_replayed:
                self._load()

    def checkpoint(self) -> None:
        """The gathering shows that every rank is past the rounds that it frees."""
        own = _CHECKSUM.pack(self._checksum)
        if self.gather(own)[self.rank * len(own) :][: len(own)] != own:
            raise self.not_repeated()
        if self.rank == 0:
            if self._replayed is None:
                self._checkpoints.set(str(self._checkpoint), zlib.compress(b"".join(self._entries), 1))
            self._ring.keep_from(self._round)
        self._checkpoint += 1
        self._begin_stretch()

    def _begin_stretch(self) -> None:
        self._first_round = self._round
        #: Of histograms and large gatherings. A replay shortens others, and all ranks must count alike.
        self._bytes = 0
        self._entries: list[bytes] = []
        #: What was gathered up to the next checkpoint, if that has been stored already.
        self._replayed: dict[int, bytes] | None = None

    def _next_round(self) -> int:
        self._round += 1
        return self._round - 1

    def _gather_live(self, number: int, own: bytes) -> Any:
        try:
            return self._ring.allgather(self.rank, number, own)
        except DidNotHappenError as error:
            if error.status is not Status.FAILED:
                raise
            # LightGBM sends its structures' padding, which differs from run to run.
            blocks = self._ring.total(number)
            if not isinstance(blocks, list) or len(blocks) != self.ranks:
                raise self.not_repeated() from error
            return blocks

    def _load(self) -> bool:
        """Looks for the next checkpoint. Rank 0 may store it, and free its rounds, while a rerun is in them."""
        stored = self._checkpoints.get(str(self._checkpoint))
        if stored is not None:
            data, at, self._replayed = zlib.decompress(stored), 0, {}
            while at < len(data):
                number, length = _ENTRY.unpack_from(data, at)
                at += _ENTRY.size + length
                self._replayed[number] = data[at - length : at]
        return stored is not None

    def not_repeated(self) -> DivergedError:
        return DivergedError(
            f"rank {self.rank} is not repeating an earlier run of {self._ring.name!r}: a rerun needs the same rows in "
            "the same order, and a new training needs another name or a fresh namespace"
        )
