"""How the loops are compiled and cached, and a few instructions that Numba has no name for."""

from __future__ import annotations

import hashlib
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, TypeVar, cast

import numba
from llvmlite import ir
from numba.core.caching import CompileResultCacheImpl, FunctionCache
from numba.extending import intrinsic

F = TypeVar("F", bound=Callable[..., Any])

#: Numba's own stamp misses a change to the loops that a loop calls, and may follow times that an image rounds.
_SOURCES = hashlib.sha256(b"".join(map(Path.read_bytes, sorted(Path(__file__).parent.glob("*.py"))))).hexdigest()
#: Without Numba's runtime, passing an array counts no references.
_OPTIONS = {"nogil": True, "error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}


def _stamped(locator: type, may_be_read_only: bool) -> type:
    changes: dict[str, Any] = {"get_source_stamp": lambda _: _SOURCES}
    if may_be_read_only:
        changes["ensure_cache_path"] = lambda _: None
    return type(locator.__name__, (locator,), changes)


class _Folders(CompileResultCacheImpl):  # type: ignore[misc]
    """Numba's first choice is the user's folder, which may have been filled when an image was built."""

    _users, *_others = CompileResultCacheImpl._locator_classes
    _locator_classes = (
        _stamped(_users, True),
        *(_stamped(locator, False) for locator in _others),
        *(_stamped(locator, True) for locator in _others),
    )


class _Cache(FunctionCache):  # type: ignore[misc]
    """It only saves time, so no fault of it fails a call.

    Numba neither syncs nor locks its files, so a power cut can empty one, and two writers can mix theirs up.
    """

    _impl_class = _Folders

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        """Numba would first load all that it needs to compile, which takes half a second. These loops call none."""
        try:
            loaded = self._load_overload(sig, target_context)
        except Exception:  # Unpickling damaged bytes can raise anything.
            with suppress(OSError):
                self.flush()
            return None
        return loaded if loaded is not None and loaded.signature.args == tuple(sig) else None

    def save_overload(self, sig: Any, data: Any) -> None:
        with suppress(Exception):  # It reads the index first, which may be damaged and beyond repair.
            Path(self.cache_path).mkdir(parents=True, exist_ok=True)
            super().save_overload(sig, data)


def compiled(function: F) -> F:
    """For a loop that Python calls."""
    loop = numba.njit(**_OPTIONS)(function)
    loop._cache = _Cache(function)
    return cast(F, loop)


def inlined(function: F) -> F:
    """For a step that only loops call."""
    return cast(F, numba.njit(**_OPTIONS, forceinline=True, no_cpython_wrapper=True)(function))


def _address(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    """Of an element, counting through all of an array's dimensions."""
    return builder.gep(context.make_array(signature.args[0])(context, builder, arguments[0]).data, [arguments[1]])


@intrinsic  # type: ignore[untyped-decorator]
def prefetch(_: Any, array: Any, index: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address = builder.bitcast(_address(context, builder, signature, arguments), ir.IntType(8).as_pointer())
        word = ir.IntType(32)
        kind = ir.FunctionType(ir.VoidType(), [address.type, word, word, word])
        function = builder.module.declare_intrinsic("llvm.prefetch", [address.type], kind)
        builder.call(function, [address, word(0), word(3), word(1)])

    return numba.void(array, index), emit


@intrinsic  # type: ignore[untyped-decorator]
def take_marks(_: Any, array: Any, index: Any) -> Any:
    """Clears 64 bytes, and gives a bit for each that was not zero."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        zeros = ir.Constant(ir.VectorType(ir.IntType(8), 64), None)
        address = builder.bitcast(_address(context, builder, signature, arguments), zeros.type.as_pointer())
        are_marked = builder.icmp_unsigned("!=", builder.load(address, align=1), zeros)
        builder.store(zeros, address, align=1)
        return builder.bitcast(are_marked, ir.IntType(64))

    return numba.uint64(array, index), emit


@intrinsic  # type: ignore[untyped-decorator]
def transpose_square(_: Any, source: Any, start: Any, step: Any, out: Any, out_start: Any, out_step: Any) -> Any:
    """Of 8 by 8 bytes, whose lines begin a step apart."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        word, words, square = ir.IntType(64), ir.VectorType(ir.IntType(64), 8), ir.VectorType(ir.IntType(8), 64)

        def line(first: int, number: int) -> Any:
            array, start, step = arguments[first : first + 3]
            data = context.make_array(signature.args[first])(context, builder, array).data
            index = builder.add(start, builder.mul(step, word(number)))
            return builder.bitcast(builder.gep(data, [index]), word.as_pointer())

        lines = ir.Constant(words, None)
        for number in range(8):
            lines = builder.insert_element(lines, builder.load(line(0, number), align=1), word(number))
        order = ir.Constant(ir.VectorType(ir.IntType(32), 64), [place % 8 * 8 + place // 8 for place in range(64)])
        lines = builder.bitcast(lines, square)
        lines = builder.bitcast(builder.shuffle_vector(lines, lines, order), words)
        for number in range(8):
            builder.store(builder.extract_element(lines, word(number)), line(3, number), align=1)

    return numba.void(source, numba.int64, numba.int64, out, numba.int64, numba.int64), emit


@intrinsic  # type: ignore[untyped-decorator]
def load_word(_: Any, array: Any, index: Any) -> Any:
    """The eight bytes that begin at any element."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = builder.bitcast(_address(context, builder, signature, arguments), ir.IntType(64).as_pointer())
        return builder.load(address, align=1)

    return numba.int64(array, numba.int64), emit


@intrinsic  # type: ignore[untyped-decorator]
def store_word(_: Any, array: Any, index: Any, word: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address = builder.bitcast(_address(context, builder, signature, arguments), ir.IntType(64).as_pointer())
        builder.store(arguments[2], address, align=1)

    return numba.void(array, numba.int64, numba.int64), emit
