"""Whether a module's folder was replaced by an older one before `import muster`, which leaves no time on its file."""

from __future__ import annotations

import ast
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from importlib.machinery import ModuleSpec, SourceFileLoader
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

from .._import_witness import constants_on_arrival


def may_be_swapped(spec: ModuleSpec, since: float) -> bool:
    """A rename changes the folder's inode and its parent's entries, but so may making files in each.

    If anything in the folder has changed too, the module is compared with its file.
    """
    path = Path(str(spec.origin))
    folders = {*path.parents, *path.resolve().parents}
    changed = [each for each in folders if min(each.stat().st_ctime, each.parent.stat().st_mtime) > since]
    if not all(_has_changed_inside(each, since) for each in changed):
        return True
    return bool(changed) and type(spec.loader) is SourceFileLoader and not _is_like_file(path, spec)


def _has_changed_inside(folder: Path, since: float) -> bool:
    """A container's file system also changes a folder's inode when something deep inside it is first written."""
    try:
        return folder.stat().st_mtime > since or any(each.lstat().st_ctime > since for each in folder.iterdir())
    except OSError:
        return True


def _is_like_file(path: Path, spec: ModuleSpec) -> bool:
    module = sys.modules.get(spec.name)
    variables = vars(module) if type(module) is ModuleType else {}  # Looking into a lazy one would load it.
    try:
        tree = ast.parse(path.read_bytes())
        in_file = set(_codes_in(compile(tree, path, "exec", dont_inherit=True)))
    except (SyntaxError, ValueError):
        return False
    loaded = [each for each in _functions_among(variables.values(), spec.name) if each.co_filename == spec.origin]
    kept = constants_on_arrival.get(spec.origin, {})
    return in_file.issuperset(loaded) and all(kept.get(name, value) == value for name, value in _constants(tree))


def _codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _codes_in(inner)


def _functions_among(values: Iterable[Any], module: str, outer: tuple[type, ...] = ()) -> Iterator[CodeType]:
    for value in list(values):
        kind = type(value)
        if kind is FunctionType:
            yield value.__code__
            yield from _functions_among([vars(value).get("__wrapped__")], module)
        elif kind in (staticmethod, classmethod, property):
            yield from _functions_among([value.fget if kind is property else value.__func__], module)
        elif issubclass(kind, type) and vars(value).get("__module__") == module and value not in outer:
            yield from _functions_among(vars(value).values(), module, (*outer, value))


def _constants(tree: ast.Module) -> Iterator[tuple[str, object]]:
    """The names that the file binds just once, to a number or a text."""
    bindings = Counter(each.id for each in ast.walk(tree) if isinstance(each, ast.Name) and type(each.ctx) is ast.Store)
    for each in tree.body:
        if isinstance(each, (ast.Assign, ast.AnnAssign)) and isinstance(each.value, ast.Constant):
            for target in each.targets if isinstance(each, ast.Assign) else [each.target]:
                if isinstance(target, ast.Name) and bindings[target.id] == 1:
                    yield target.id, each.value.value
