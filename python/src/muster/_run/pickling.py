"""Pickles whose large parts are set apart and named by their contents, and whose classes stay the driver's."""

from __future__ import annotations

import hashlib
import io
import mmap
import operator
import os
import pickle
import sys
import threading
from abc import ABCMeta
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import MISSING
from types import BuiltinMethodType, FunctionType, MethodType, ModuleType
from typing import Any, Callable, Literal, NamedTuple, TypeVar
from weakref import WeakKeyDictionary, WeakValueDictionary

import cloudpickle

from .._engine.settings import numpy_finder
from .._wire.vectors import imported_numpy
from .generators import Place, found_at, is_generator, next_stream, place_of

#: Shorter data travels inside its call or result.
LARGE_BYTES = 256 << 10
#: Each buffer that is stored apart takes calls of its own, which only sharing repays.
_LARGE_RESULT_BUFFER_BYTES = 2 << 20

_HOLD_NO_GENERATOR = frozenset([ModuleType, FunctionType, type(None), bool, int, float, str])

#: A pickle's stream and then its buffers. Each is bytes, or else `[digest, size]`.
Parts = list[Any]
#: What a call may do to its copy of an array. A change to a watched one fails the call, since it was meant for others.
Access = Literal["read-only", "writable", "watched"]
Read = Callable[[str, int], memoryview]

#: The classes that calls were pickled with, by process id and tracking id.
_sent: WeakValueDictionary[tuple[int, str], type] = WeakValueDictionary()
#: The attributes that each copy of a driver's class was made with, less those that it has ever been filled with.
_innate: WeakKeyDictionary[type, set[str]] = WeakKeyDictionary()


class Shared:
    """Stands for a value in a call's arguments, at any depth. The function gets the value, with read-only arrays."""

    def __init__(self, pickled: Parts, classes: Sequence[type], access: Access = "read-only") -> None:
        self.pickled = pickled
        #: The digests of the stored data that it needs.
        self.needs: list[str] = []
        #: They travel with each call, which so gets them as they are then.
        self._classes = classes
        self._access = access

    def __reduce__(self) -> tuple[Any, ...]:
        return _load_shared, (self.pickled, self._classes, self._access)


class Pickle(NamedTuple):
    parts: Parts
    #: The large parts, by their digests. They are views of the value's own memory.
    data: dict[str, memoryview]
    #: The digests that the shared values in it need.
    needs: list[str]
    #: Those that a shared value refers to by number.
    classes: list[type]
    #: By name, what other cloudpickles call its classes. These ids are random, so they stay out of the parts.
    tracking_ids: dict[str, str]

    @property
    def inline_bytes(self) -> int:
        return sum(len(part) for part in self.parts if isinstance(part, bytes))


class Classes:
    """One driver's classes that travel by value. Their names, unlike cloudpickle's, are the next driver's too."""

    def __init__(self) -> None:
        self.by_name: dict[str, type] = {}
        self.names: dict[int, str] = {}
        #: The `id` of each that is no copy, because this worker is a thread of the driver.
        self.originals: set[int] = set()
        self._namesakes: Counter[str] = Counter()
        self._lock = threading.Lock()

    def name(self, kind: type) -> str:
        with self._lock:
            if id(kind) not in self.names:
                self._namesakes[kind.__qualname__] += 1
                self.add(f"{kind.__qualname__}-{self._namesakes[kind.__qualname__]}", kind)
            return self.names[id(kind)]

    def add(self, name: str, kind: type) -> None:
        self.by_name[name], self.names[id(kind)] = kind, name


def digest_of(data: bytes | memoryview) -> str:
    return hashlib.sha256(data).hexdigest()[:32]


def digest_of_joined(pieces: Iterable[bytes]) -> str:
    """The same, of data that need not be in memory all at once."""
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.hexdigest()[:32]


def size_of(pickled: Parts) -> int:
    return sum(len(part) if isinstance(part, bytes) else part[1] for part in pickled)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Each makes one pickle."""

    def __init__(self, large_buffer_bytes: int = LARGE_BYTES) -> None:
        buffers: list[memoryview] = []

        def keeps_inside(buffer: pickle.PickleBuffer) -> bool:
            if buffer.raw().nbytes < large_buffer_bytes:
                return True
            buffers.append(buffer.raw())
            return False

        self._stream, self._buffers, self._made = io.BytesIO(), buffers, Pickle([], {}, [], [], {})
        super().__init__(self._stream, protocol=5, buffer_callback=keeps_inside)

    def pickle(self, value: object, edit: Callable[[bytes], bytes] = bytes, large_bytes: int = LARGE_BYTES) -> Pickle:
        self.dump(value)
        for data in (memoryview(edit(self._stream.getvalue())), *self._buffers):
            if data.nbytes < large_bytes:
                self._made.parts.append(bytes(data))
            else:
                digest = digest_of(data)
                self._made.data[digest] = data
                self._made.parts.append([digest, data.nbytes])
        return self._made


class ResultPickler(_Pickler):
    """Only names the driver's classes. Loading a copy of one would overwrite it."""

    def __init__(self, classes: Classes) -> None:
        super().__init__(_LARGE_RESULT_BUFFER_BYTES)
        self._classes = classes

    def reducer_override(self, value: Any) -> Any:
        name = self._classes.names.get(id(value))
        return super().reducer_override(value) if name is None else (_named_class, (name,))


class _Reduced:
    """Loads as what its function returns. `depth` is 1 where the script's variables begin, and -1 where they end."""

    def __init__(self, function: Callable[..., Any], arguments: tuple[Any, ...], depth: int = 0) -> None:
        self.reduced, self.depth = (function, arguments), depth


def _as_scripts(variables: object) -> _Reduced:
    return _Reduced(operator.getitem, ((variables, _Reduced(tuple, (), -1)), 0), 1)


class SharedPickler(_Pickler):
    """A generator in an argument is copied. One that is in the script's variables is the call's to draw from."""

    def __init__(self) -> None:
        super().__init__()
        self._depth = 0
        #: What stands for generators, by their ids.
        self._streams: dict[int, object] = {}

    def reducer_override(self, value: Any) -> Any:
        if type(value) is FunctionType and value.__module__ == cloudpickle.Pickler.__module__:
            return NotImplemented  # Each function that goes by value needs several of these, which go by name.
        if value is imported_numpy:
            return numpy_finder, ("auto",)
        if type(value) is _Reduced:
            self._depth += value.depth
            return value.reduced
        if value is MISSING:
            return found_at, ("dataclasses", "MISSING")
        if type(value) in (MethodType, BuiltinMethodType) and place_of(value.__self__):
            return getattr, (self._stream_of(value.__self__), value.__name__)
        if self._depth and place_of(value):
            return operator.getitem, ((self._stream_of(value),), 0)
        if type(value) is Shared:
            self._made.needs.extend(value.needs)
        elif type(value) is TypeVar:
            make, (*arguments, _random_id) = self.dispatch_table[TypeVar](value)
            return make, (*arguments, None)
        elif _is_array(value) and (access := self._access_if_apart(value)):
            array = _ArrayPickler().pickle(value)
            self._made.data.update(array.data)
            return Shared(array.parts, array.classes, access).__reduce__()
        reduced = super().reducer_override(value)
        if type(value) is FunctionType and reduced is not NotImplemented:
            state = reduced[2][1]
            own = {
                name: self._stream_of(each) if is_generator(each) else each
                for name, each in state["__globals__"].items()
            }
            state["__globals__"] = own if _HOLD_NO_GENERATOR.issuperset(map(type, own.values())) else _as_scripts(own)
        is_class_by_value = issubclass(type(value), type) and reduced is not NotImplemented and len(reduced) > 2
        return self._reduce_class(value, reduced) if is_class_by_value else reduced

    def _stream_of(self, generator: object) -> object:
        if id(generator) not in self._streams:
            self._streams[id(generator)] = self._new_stream(generator, place_of(generator))
        return self._streams[id(generator)]

    def _new_stream(self, generator: object, place: Place | None) -> object:
        """Many calls load a shared value, so none can have a stream of its own."""
        return _Reduced(found_at, place) if place else generator

    def _access_if_apart(self, array: Any) -> Access | None:
        return "watched" if _is_shared_memory(array) else None

    def _reduce_class(self, kind: type, _by_value: tuple[Any, ...]) -> tuple[Any, ...]:
        self._made.classes.append(kind)
        return _numbered_class, (len(self._made.classes) - 1,)


class _ArrayPickler(SharedPickler):
    def _access_if_apart(self, array: Any) -> None:
        return None


class CallPickler(SharedPickler):
    def __init__(self, classes: Classes, access_by_size: Callable[[int], Access] | None = None) -> None:
        """With `access_by_size`, workers cache each large array as if it had been shared."""
        super().__init__()
        self._classes = classes
        self._access_by_size = access_by_size

    def _new_stream(self, generator: object, place: Place | None) -> object:
        stream = _Reduced(*next_stream(generator))
        return _Reduced(_librarys_generator, (place, stream)) if place else stream

    def _access_if_apart(self, array: Any) -> Access | None:
        access = super()._access_if_apart(array)
        if access is None and self._access_by_size and array.nbytes >= LARGE_BYTES:
            return self._access_by_size(array.nbytes)
        return access

    def _reduce_class(self, kind: type, by_value: tuple[Any, ...]) -> tuple[Any, ...]:
        make, (*arguments, tracking_id, extra), state, _, _, fill = by_value
        if _declares_slots(kind):
            # cloudpickle's copy would have no slots, so its instances would come back with another kind of state.
            arguments[-1]["__slots__"] = vars(kind)["__slots__"]
        name = self._classes.name(kind)
        self._made.tracking_ids[name] = tracking_id
        _sent[os.getpid(), tracking_id] = kind
        return _define_class, (name, make, tuple(arguments), extra), (fill, _as_scripts(state)), None, None, _fill_class


def _declares_slots(kind: type) -> bool:
    """Other metaclasses, like the one that makes a NamedTuple, may add slots themselves and refuse given ones."""
    return "__slots__" in vars(kind) and type(kind) in (type, ABCMeta) and not issubclass(kind, tuple)


def _is_array(value: object) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("numpy"), "ndarray", ()))


def _is_shared_memory(array: Any) -> bool:
    """Whether other processes would see a write to it."""
    owner = array if array.flags.writeable else None
    while owner is not None and not isinstance(owner, mmap.mmap):
        if type(owner).__name__ == "memmap" and owner.mode == "c":
            return False
        owner = owner.obj if isinstance(owner, memoryview) else getattr(owner, "base", None)
    return owner is not None


def _digest_of_values(array: Any) -> str:
    """Leaves out the padding of records, which numpy need not copy."""
    if array.dtype.names is None:
        return digest_of(array.tobytes())
    return "".join(_digest_of_values(array[name]) for name in array.dtype.names)


class Loader:
    """Loads one call or result. Each `Read` must give memory that nobody else has."""

    def __init__(
        self, classes: Classes, read: Read, read_shared: Read | None = None, tracking_ids: dict[str, str] | None = None
    ) -> None:
        self.classes = classes
        self.tracking_ids = tracking_ids or {}
        self._read = read
        self._read_shared = read_shared or read
        self._watched: list[tuple[Any, str]] = []
        #: What the libraries' generators are to go on from during the call.
        self.streams: dict[Place, object] = {}
        #: Whether a class has got its `__hash__` only after some of its instances may have been used as keys.
        self.has_late_hash = False

    def load(self, pickled: Parts) -> Any:
        value = self._load(pickled, self._read, ())
        if self.has_late_hash:
            self.has_late_hash, self._watched, value = False, [], None
            value = self._load(pickled, self._read, ())
        return value

    def load_shared(self, pickled: Parts, classes: Sequence[type], access: Access) -> Any:
        def read(digest: str, size: int) -> memoryview:
            data = self._read_shared(digest, size)
            return data.toreadonly() if access == "read-only" else data

        value = self._load(pickled, read, classes)
        if access == "watched":
            self._watched.append((value, _digest_of_values(value)))
        return value

    def require_no_lost_writes(self) -> None:
        if any(_digest_of_values(array) != digest for array, digest in self._watched):
            raise ValueError("the call wrote to a memory-mapped array, of which it has only a copy: return the values")

    def _load(self, pickled: Parts, read: Read, classes: Sequence[type]) -> Any:
        stream, *buffers = [part if isinstance(part, bytes) else read(*part) for part in pickled]
        outer = _loading.set((self, classes))
        try:
            return pickle.loads(stream, buffers=buffers)
        finally:
            _loading.reset(outer)


_loading: ContextVar[tuple[Loader, Sequence[type]]] = ContextVar("the loader at work, and its pickle's classes")


def _load_shared(pickled: Parts, classes: Sequence[type], access: Access) -> Any:
    loading = _loading.get(None)
    return Shared(pickled, classes, access) if loading is None else loading[0].load_shared(pickled, classes, access)


def _librarys_generator(place: Place, stream: object) -> object:
    _loading.get()[0].streams[place] = stream
    return found_at(*place)


def _numbered_class(number: int) -> type:
    return _loading.get()[1][number]


def _named_class(name: str) -> type:
    return _loading.get()[0].classes.by_name[name]


def _define_class(name: str, make: Callable[..., type], arguments: tuple[Any, ...], extra: object) -> type:
    loader = _loading.get()[0]
    classes, tracking_id = loader.classes, loader.tracking_ids[name]
    if name not in classes.by_name:
        classes.add(name, make(*arguments, tracking_id, extra))
        if (os.getpid(), tracking_id) in _sent:
            classes.originals.add(id(classes.by_name[name]))
    return classes.by_name[name]


def _fill_class(kind: type, filling: tuple[Callable[[type, Any], object], Any]) -> None:
    """Each call gets the class as the driver had it, without anything that earlier calls have added."""
    (fill, state), loader = filling, _loading.get()[0]
    if id(kind) not in loader.classes.originals:
        loader.has_late_hash |= state[0].get("__hash__") is not None and vars(kind).get("__hash__") is None
        innate = _innate[kind] = _innate.get(kind, set(vars(kind))).difference(state[0])
        for added in set(vars(kind)).difference(innate, state[0]):
            with suppress(AttributeError, TypeError):  # No class can be without some.
                type.__delattr__(kind, added)
        fill(kind, state)
