"""Writes the manual's pages that are made from the source. `tests/test_reference.py` fails while one is out of date."""

from __future__ import annotations

import os
import re
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import griffe

ROOT = Path(__file__).resolve().parents[1]
NOTICE = "This page is made from the source by `python python/write_reference.py`, so do not edit it."

PYTHON_HEAD = f"""# Python reference

These are the signatures of all that the package `muster` offers. [The Python client](python-client.md) explains how to
use it, and [Errors](errors.md) what it raises.

Times are in seconds. Results are shown as a `Client` returns them. An `AsyncClient`'s calls to the cluster return
coroutines instead, and calls inside a chain return a [`Pending`](#musterpending).

{NOTICE}
"""

COMMANDS_HEAD = f"""# Every command

This is what `--help` prints for each command. [The command line](command-line.md) explains what they have in common,
such as exit statuses and how to write values. Each also takes `--help` and `--version`.

{NOTICE}
"""

SECTIONS = {
    "Clients": "Client AsyncClient Chain Pending",
    "Runs": "Run launch worker",
    "Forests and boosting": "sklearn lightgbm",
    "Tasks": "Tasks Task Team",
    "Objects": "Counter Map Latch Barrier Allreduce Value Queue Semaphore Object",
    "Namespaces": "Namespaces Namespace NamespaceLimits",
    "Exceptions": "MusterError DidNotHappenError OutcomeUnknownError ChainBrokenError",
}
#: A task hands these out, but the package does not export their names.
WRITERS = ["MapWriter", "CounterWriter", "ValueWriter", "QueueWriter", "Contributor"]
#: They differ from a class that comes earlier only in their own members.
WITHOUT_INHERITED = {"AsyncClient", "Chain"}
WIDTH = 110


def python_page() -> str:
    source = ROOT / "python/src"
    package = griffe.load("muster", search_paths=[source], try_relative_path=False)
    sections = {title: names.split() for title, names in SECTIONS.items()}
    placed = {name for names in sections.values() for name in names}
    modules = [name for name, member in package.members.items() if not member.is_alias and member.is_module]
    offered = {*map(str, package.exports), *(name for name in modules if not name.startswith("_"))}
    sections["Other names"] = sorted(offered - placed)

    blocks = [PYTHON_HEAD.strip(), " · ".join(f"[{title}](#{title.lower().replace(' ', '-')})" for title in sections)]
    for title, names in sections.items():
        blocks.append(f"## {title}")
        for name in names:
            blocks += described(f"muster.{name}", package[name])
            if name == "Task":
                for writer in WRITERS:
                    blocks += described(writer, package[f"_tasks.task.{writer}"])
    return "\n\n".join(blocks) + "\n"


def described(path: str, thing: griffe.Object) -> Iterator[str]:
    yield f"### `{path}`"
    if thing.is_function:
        yield f"```python\n{signature(path, thing)}\n```"
    yield from prose(thing)
    if thing.is_module:
        for name in map(str, thing.exports):
            yield from described(f"{path}.{name}", thing[name])
    elif thing.is_class:
        members = thing.members if thing.name in WITHOUT_INHERITED else thing.all_members
        # Without a docstring, a constructor of the client's own is one that only the client calls.
        constructor = members.get("__init__")
        if constructor and constructor.is_function and (constructor.docstring or "sklearn" in path):
            yield f"```python\n{signature(path, constructor).removesuffix(' -> None')}\n```"
            yield from prose(constructor)
        public = [member for name, member in members.items() if not name.startswith("_")]
        if fields := [f"`{each.name}`" for each in public if each.is_attribute and "property" not in each.labels]:
            yield f"Attributes: {', '.join(fields)}."
        if methods := [each for each in public if each.is_function or "property" in each.labels]:
            yield "**Methods and properties**"
        for member in methods:
            text = "\n\n".join([f"`{signature(member.name, member, wraps=False)}`", *prose(member)])
            yield "- " + re.sub(r"\n(?=.)", "\n  ", text)


def signature(name: str, member: griffe.Object, wraps: bool = True) -> str:
    if member.is_attribute:
        return f"{name}: {shown(member.annotation)}"
    kinds, parts = griffe.ParameterKind, []
    for each in member.parameters:
        if each.name in ("self", "cls"):
            continue
        if each.kind is kinds.keyword_only and not any(part.startswith("*") for part in parts):
            parts.append("*")
        stars = {kinds.var_positional: "*", kinds.var_keyword: "**"}.get(each.kind, "")
        annotation = f": {shown(each.annotation)}" if each.annotation else ""
        default = f" = {value_of(each.default, member)}" if each.default is not None and not stars else ""
        parts.append(f"{stars}{each.name}{annotation}{default}")
    listed = ", ".join(parts)
    if wraps and len(name) + len(listed) > WIDTH:
        listed = "\n" + "".join(f"    {part},\n" for part in parts)
    return f"{name}({listed})" + (f" -> {shown(member.returns)}" if member.returns else "")


def value_of(default: object, function: griffe.Object) -> object:
    """A constant's name would mean nothing to a reader who does not have the source."""
    if isinstance(default, griffe.ExprName) and default.name.isupper():
        return function.modules_collection[default.canonical_path].value
    return default


def shown(annotation: object) -> str:
    """A method that is declared to return a `Request` returns its result, once `remote` has wrapped it."""
    return re.sub(r"^Request\[(.*)\]$", r"\1", str(annotation)).replace("[Form]", "")


def prose(thing: griffe.Object) -> Iterator[str]:
    """The docstring's paragraphs, with a section such as `Args:` as a list."""
    for paragraph in thing.docstring.value.split("\n\n") if thing.docstring else []:
        if re.match(r"[A-Z]\w+:\n    [\w*]+:", paragraph):
            items = re.sub(r"(?m)^    ([\w*]+):", r"- `\1`:", re.sub(r"\n {8}", " ", paragraph))
            yield items.removeprefix("Args:\n")
        elif paragraph.startswith("with "):
            yield f"```python\n{paragraph}\n```"
        else:
            yield paragraph


def commands_page() -> str:
    with ThreadPoolExecutor(4) as pool:
        groups = list(pool.map(helps, [[name] for name in subcommands(help_of([]))]))
    found = [each for group in groups for each in group]
    links = " · ".join(f"[{' '.join(words)}](#muster-{'-'.join(words)})" for words, _ in found)
    blocks = [f"## muster {' '.join(words)}\n\n```text\n{text}\n```" for words, text in found]
    return "\n\n".join([COMMANDS_HEAD.strip(), links, *blocks]) + "\n"


def helps(words: list[str]) -> list[tuple[list[str], str]]:
    text = help_of(words)
    return [(words, text), *(each for name in subcommands(text) for each in helps([*words, name]))]


def help_of(words: list[str]) -> str:
    """Without the lines that every command prints."""
    environment = {**os.environ, "JAVA_TOOL_OPTIONS": f"-Dpicocli.usage.width={WIDTH}"}
    text = subprocess.run(
        [ROOT / "muster", *words, "--help"], env=environment, check=True, capture_output=True, text=True
    ).stdout
    return re.sub(r"(?m)^ +(-h, |-V, )?--(help|version) .*\n", "", text.partition("\nExit status:")[0]).rstrip()


def subcommands(text: str) -> list[str]:
    return [name for name in re.findall(r"(?m)^  ([a-z-]+) ", text.partition("\nCommands:")[2]) if name != "help"]


PAGES = {"python-api.md": python_page, "commands.md": commands_page}

if __name__ == "__main__":
    for page, make in PAGES.items():
        (ROOT / "docs" / page).write_text(make(), encoding="utf-8")
