"""Gives each call random numbers of its own, which depend only on the driver's generator and the order of the calls.

The first call since the driver has seeded or drawn from a generator gets a copy of it. Each later one gets a
generator that is seeded from that state and the call's turn.
"""

from __future__ import annotations

import hashlib
import importlib
import pickle
import sys
import threading
from collections import OrderedDict
from contextlib import suppress
from functools import partial
from random import Random
from typing import Any, Callable

#: A library's module, and its generator's name there. `from random import choice` is a method of the first.
_OF_LIBRARIES = ("random", "_inst"), ("numpy.random.mtrand", "_rand")
_MOST_STATES = 4096

Place = tuple[str, str]

#: By the digests of generators' states, how many calls have had them.
_turns: OrderedDict[bytes, int] = OrderedDict()
_lock = threading.Lock()


def is_generator(value: object) -> bool:
    kind, numpy = type(value), sys.modules.get("numpy.random")
    return kind is Random or (
        kind.__name__ in ("RandomState", "Generator") and kind is getattr(numpy, kind.__name__, 0)
    )


def place_of(value: object) -> Place | None:
    """Of a library's own generator."""
    if type(value).__name__ in ("Random", "RandomState"):
        for module, name in _OF_LIBRARIES:
            if getattr(sys.modules.get(module), name, None) is value:
                return module, name
    return None


def found_at(module: str, name: str) -> Any:
    return getattr(importlib.import_module(module), name)


def next_stream(generator: Any) -> tuple[Callable[..., Any], tuple[Any, ...]]:
    """What makes the next call's generator, and its arguments."""
    with _lock:
        state = pickle.dumps(generator, 5)
        if (digest := hashlib.sha256(state).digest()) in _turns:
            turn = _turns[digest] = _turns.pop(digest) + 1
            seed = int.from_bytes(hashlib.sha256(b"%b%d" % (digest, turn)).digest(), "big")
            if type(generator) is Random:
                return Random, (seed,)
            return _seeded, (type(generator), type(_bits_of(generator)), seed)
        _mark(generator)
        _turns[hashlib.sha256(pickle.dumps(generator, 5)).digest()] = 0
        if len(_turns) > _MOST_STATES:
            _turns.popitem(last=False)
        return pickle.loads, (state,)


def _seeded(kind: type, kind_of_bits: type, seed: int) -> object:
    return kind(kind_of_bits(seed))


def _bits_of(generator: Any) -> Any:
    return getattr(generator, "bit_generator", None) or generator._bit_generator


def _mark(generator: Any) -> None:
    """Flips a bit that no draw depends on. Nothing else would show that the generator is later given the same seed.

    Once a Mersenne Twister is past its first word, it uses only that word's top bit. NumPy's other generators have
    room for half a word, which is mostly empty.
    """
    if type(generator) is Random:
        version, words, spare_normal = generator.getstate()
        generator.setstate((version, (words[0] ^ (words[-1] > 0), *words[1:]), spare_normal))
        return
    with (bits := _bits_of(generator)).lock:
        state = bits.state
        if state["bit_generator"] == "MT19937":
            state["state"]["key"][0] ^= state["state"]["pos"] > 0
        elif state.get("has_uint32") == 0:
            state["uinteger"] ^= 1
        bits.state = state


class Streams:
    """While it is entered, the libraries' own generators go on from a call's, so that the call may also seed them."""

    def __init__(self, by_place: dict[Place, Any]) -> None:
        self._by_place = by_place
        self._restoring: list[Callable[[], None]] = []

    def __enter__(self) -> None:
        for place, stream in self._by_place.items():
            own = found_at(*place)
            self._restoring.append(partial(_set_state, own, _state_of(own)))
            with suppress(ValueError):  # The driver has given NumPy another kind of bit generator.
                _set_state(own, _state_of(stream))

    def __exit__(self, *_: object) -> None:
        for restore in self._restoring:
            restore()


def _state_of(generator: Any) -> object:
    return generator.getstate() if type(generator) is Random else generator.get_state(legacy=False)


def _set_state(generator: Any, state: Any) -> None:
    generator.setstate(state) if type(generator) is Random else generator.set_state(state)
