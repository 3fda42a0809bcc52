"""Tells whether a module's file was edited after its import. Python keeps no record of the source that it read."""

from __future__ import annotations

import inspect
import marshal
import os
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import MAGIC_NUMBER
from types import CodeType, FunctionType

_BYTECODE_HEADER_BYTES = 16


def was_edited_since_import(spec: ModuleSpec) -> bool:
    loader, path = spec.loader, str(spec.origin)
    if type(loader) is not SourceFileLoader:  # Others may rewrite the code.
        return False
    try:
        if os.stat(path).st_ctime < _start_of_process():
            return False
        current = compile(loader.get_data(path), path, "exec", dont_inherit=True)
    except OSError:
        return False
    except (SyntaxError, ValueError):
        return True
    return _bytecode_of(spec) not in (None, current) or _has_other_function(spec, current)


def _bytecode_of(spec: ModuleSpec) -> object:
    """What the import cached. A cache that it could not write may be older."""
    if spec.cached and not sys.dont_write_bytecode and os.access(os.path.dirname(spec.cached), os.W_OK):
        with suppress(OSError, EOFError, ValueError), open(spec.cached, "rb") as file:
            if file.read(_BYTECODE_HEADER_BYTES).startswith(MAGIC_NUMBER):
                return marshal.load(file)
    return None


def _has_other_function(spec: ModuleSpec, current: CodeType) -> bool:
    """One that the file lacks shows nothing, since reloading leaves it in the module."""
    in_file: dict[str, list[CodeType]] = {}
    for name, code in _definitions(current, ""):
        in_file.setdefault(name, []).append(code)
    for function in _functions_under_own_names(spec):
        code = function.__code__
        is_as_written = code.co_filename == spec.origin and code.co_name == function.__name__ != "<lambda>"
        if is_as_written and code not in in_file.get(function.__qualname__, [code]):
            return True
    return False


def _functions_under_own_names(spec: ModuleSpec) -> Iterator[FunctionType]:
    """An alias shows nothing: if the file no longer has it, reloading leaves the old function or class there."""
    for name, value in list(object.__getattribute__(sys.modules.get(spec.name, spec), "__dict__").items()):
        is_class = issubclass(type(value), type)
        for each in list(vars(value).values()) if is_class else [value]:
            if type(each) is FunctionType:
                defined_under = each.__qualname__.rpartition(".")[0] if is_class else each.__qualname__
                if defined_under == name:
                    yield each


def _definitions(outer: CodeType, prefix: str) -> Iterator[tuple[str, CodeType]]:
    for code in filter(inspect.iscode, outer.co_consts):
        yield prefix + code.co_name, code
        yield from _definitions(code, f"{prefix}{code.co_name}.")


@cache
def _start_of_process() -> float:
    """By the wall clock, and rather too early. A forked child keeps its parent's, if that has asked."""
    if sys.platform == "linux":
        with suppress(OSError), open("/proc/self/stat", "rb") as file:
            since_boot = int(file.read().rpartition(b")")[2].split()[19]) / os.sysconf("SC_CLK_TCK")
            return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + since_boot - 1
    return 0.0
