import ast
import graphlib
from importlib.util import resolve_name
from pathlib import Path

import muster

SOURCES = Path(muster.__file__).parents[1]
MODULES = {
    ".".join(path.relative_to(SOURCES).with_suffix("").parts).removesuffix(".__init__"): path
    for path in (SOURCES / "muster").rglob("*.py")
}


def imports_of(path):
    """Those inside functions and for type checkers count too."""
    package = ".".join(path.parent.relative_to(SOURCES).parts)
    for node in ast.walk(ast.parse(path.read_text(encoding="utf-8"))):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names if alias.name in MODULES)
        elif isinstance(node, ast.ImportFrom) and (node.level or node.module in MODULES):
            module = resolve_name("." * node.level + (node.module or ""), package)
            for alias in node.names:
                yield f"{module}.{alias.name}" if f"{module}.{alias.name}" in MODULES else module


def test_no_modules_import_each_other():
    imports = {module: set(imports_of(path)) for module, path in MODULES.items()}
    order = list(graphlib.TopologicalSorter(imports).static_order())
    assert order.index("muster._errors") < order.index("muster._client")


def part_of(module):
    package = ".".join(MODULES[module].parent.relative_to(SOURCES).parts)
    return module if package == "muster" else package


def test_no_packages_import_each_other():
    """Each of the top package's own modules counts as a package, since handles lie below tasks and clients above."""
    parts = {part_of(module): set() for module in MODULES}
    for module, path in MODULES.items():
        parts[part_of(module)] |= set(map(part_of, imports_of(path))) - {part_of(module)}
    list(graphlib.TopologicalSorter(parts).static_order())
    below = {"muster._errors", "muster._typing", "muster._followed_file"}
    for layer in "muster._wire", "muster._engine", "muster._net":
        assert parts[layer] <= below, layer
        below.add(layer)
