"""The two functions through which LightGBM's C++ code reaches other ranks."""

from __future__ import annotations

import ctypes
import math
import struct
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from ctypes import CFUNCTYPE, POINTER, c_int, c_void_p
from typing import Any, Callable

import lightgbm
import numpy
from numpy.typing import NDArray

from ._rounds import DivergedError, Rounds

_INTS = POINTER(ctypes.c_int32)
_REDUCER = CFUNCTYPE(None, ctypes.c_char_p, c_void_p, c_int, c_int)
_REDUCE_SCATTER = CFUNCTYPE(None, c_void_p, c_int, c_int, _INTS, _INTS, c_int, c_void_p, c_int, POINTER(_REDUCER))
_ALLGATHER = CFUNCTYPE(None, c_void_p, c_int, _INTS, _INTS, c_int, c_void_p, c_int)

#: How a proposed split begins: its feature, two counts of rows, and its gain.
_SPLIT = struct.Struct("<i8xd")
#: What it takes before four bytes for each of `max_cat_threshold` categories, and the first version in which it does.
_SPLIT_BYTES = 94
_FIRST_VERSION = (4, 6)

_OUT_OF_STEP = "the ranks are at different steps: all must have the same features, and stop together"


def require_known_layout() -> None:
    """The extra's requirement does not bind a LightGBM that was installed by itself."""
    if tuple(map(int, lightgbm.__version__.split(".")[:2])) < _FIRST_VERSION:
        raise ImportError(f"muster.lightgbm needs LightGBM 4.6 or later, not {lightgbm.__version__}")


class Network:
    """No exception can pass through LightGBM. After one, these functions only let it reach the end of its iteration."""

    def __init__(self, rounds: Rounds, max_cat_threshold: int, on_failure: Callable[[BaseException], None]) -> None:
        self.failed = False
        self._rounds = rounds
        self._on_failure = on_failure
        self._is_iterating = False
        self._proposal_bytes = 2 * (_SPLIT_BYTES + 4 * max_cat_threshold)
        #: Where the last call had its histogram, if it was a sum.
        self._histogram_at: int | None = None

    @contextmanager
    def installed(self, verbosity: bytes) -> Iterator[None]:
        """LightGBM's network belongs to the thread that installs it, and so do its logger and its verbosity."""
        library = vars(lightgbm.basic)["_LIB"]
        library.LGBM_RegisterLogCallback(library.callback)
        # Any call that takes parameters sets the verbosity, and this one does nothing else.
        library.LGBM_GetSampleCount(1, verbosity, ctypes.byref(c_int()))
        functions = _REDUCE_SCATTER(self._reduce_scatter), _ALLGATHER(self._allgather)
        if library.LGBM_NetworkInitWithFunctions(self._rounds.ranks, self._rounds.rank, *functions):
            raise lightgbm.basic.LightGBMError(library.LGBM_GetLastError().decode())
        try:
            yield
        finally:
            library.LGBM_NetworkFree()

    def require_sound(self) -> None:
        if self.failed:
            raise InterruptedError

    def before_iteration(self) -> None:
        self.require_sound()
        self._is_iterating = True
        self._rounds.between_steps()

    def _reduce_scatter(
        self, source: int, size: int, width: int, starts: Any, lengths: Any, _: int, target: int, __: int, reducer: Any
    ) -> None:
        start, length = starts[self._rounds.rank], lengths[self._rounds.rank]
        total = None
        try:
            if not self.failed and size and width != ctypes.sizeof(ctypes.c_double):
                total = self._reduce_by(reducer[0], ctypes.string_at(source, size), width)
            elif not self.failed and size:
                in_place = memoryview((ctypes.c_char * size).from_address(source))
                total = self._rounds.sum(numpy.frombuffer(in_place, numpy.float64))
                # LightGBM writes its proposal here next, and would send what it leaves of the histogram with it.
                ctypes.memset(source, 0, min(size, self._proposal_bytes))
                self._histogram_at = source
        except BaseException as error:
            self._fail(error)
        if total is None:
            ctypes.memset(target, 0, length)
        else:
            ctypes.memmove(target, total.ctypes.data + start, length)

    def _reduce_by(self, reducer: Any, own: bytes, width: int) -> NDArray[Any] | None:
        """For counts and proposals of 4 KiB or more. LightGBM gathers the result next, so a replay needs none."""
        self._histogram_at = None
        gathered = self._rounds.gather(own, lambda _: b"")
        if not gathered:
            return None
        if len(gathered) != len(own) * self._rounds.ranks:
            raise DivergedError(_OUT_OF_STEP)
        total = numpy.frombuffer(gathered, numpy.uint8, len(own)).copy()
        for start in range(len(own), len(gathered), len(own)):
            reducer(gathered[start : start + len(own)], total.ctypes.data, width, len(own))
        return total

    def _allgather(self, source: int, size: int, _: Any, __: Any, ranks: int, target: int, all_size: int) -> None:
        own = ctypes.string_at(source, size) if size else b""
        is_proposal = source == self._histogram_at and size == self._proposal_bytes
        self._histogram_at = None
        try:
            if not self.failed:
                gathered = self._rounds.gather(own, _best_proposal if is_proposal else b"".join)
                if is_proposal and len(gathered) == size:
                    gathered *= ranks
                if len(gathered) != all_size:
                    raise DivergedError(_OUT_OF_STEP)
                ctypes.memmove(target, gathered, all_size)
                return
        except BaseException as error:
            self._fail(error)
        if not self._is_iterating:
            threading.Event().wait()  # It is reading other ranks' bins, and would crash on any that were made up.
        ctypes.memmove(target, (own * ranks).ljust(all_size, b"\0"), all_size)

    def _fail(self, error: BaseException) -> None:
        self.failed = True
        self._on_failure(error)


def _best_proposal(proposals: list[bytes]) -> bytes:
    """Each rank proposes a split for two leaves. Only the winners matter to a rerun."""
    half = len(proposals[0]) // 2
    winners = []
    for at in (0, half):
        splits = [_SPLIT.unpack_from(proposal, at) for proposal in proposals]
        if any(math.isnan(gain) for _, gain in splits):
            return b"".join(proposals)
        order = [(-gain, math.inf if feature < 0 else feature) for feature, gain in splits]
        winners.append(proposals[order.index(min(order))][at : at + half])
    return b"".join(winners)
