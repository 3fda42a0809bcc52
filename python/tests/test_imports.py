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


def package_of(module):
    return ".".join(MODULES[module].parent.relative_to(SOURCES).parts)


def test_no_packages_import_each_other():
    """The top package's modules that import no others, such as its errors, count as lying below all the packages."""
    imports = {module: set(imports_of(path)) for module, path in MODULES.items()}
    shared = {module for module, used in imports.items() if not used and package_of(module) == "muster"}
    packages = {package_of(module): set() for module in MODULES}
    del imports["muster"]  # It only exports, and lies above them all.
    for module, used in imports.items():
        packages[package_of(module)] |= {package_of(other) for other in used - shared} - {package_of(module)}
    order = list(graphlib.TopologicalSorter(packages).static_order())
    assert order.index("muster._wire") < order.index("muster._engine") < order.index("muster")
