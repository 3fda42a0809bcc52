"""The manual's reference pages keep up with the source."""

import ast
import re
import runpy

import pytest
from conftest import ROOT

import muster

ERRORS = (ROOT / "docs/errors.md").read_text(encoding="utf-8")

#: The client catches these itself.
NEVER_SEEN = {"Closed", "MalformedError", "NoNumberError", "RequestFailedError"}


@pytest.mark.slow
@pytest.mark.parametrize("page", ["python-api.md", "commands.md"])
def test_a_page_that_is_made_from_the_source_is_current(page):
    made = runpy.run_path(str(ROOT / "python/write_reference.py"))["PAGES"][page]()
    assert (ROOT / "docs" / page).read_text(encoding="utf-8") == made, "run `python python/write_reference.py`"


def test_the_index_leads_to_every_page():
    index = (ROOT / "docs/README.md").read_text(encoding="utf-8")
    assert {path.name for path in ROOT.glob("docs/*.md")} - set(re.findall(r"]\(([\w-]+\.md)", index)) == {"README.md"}


def lacking_advice(names):
    """Those that do not head a row of a table whose last cell says what to do."""
    assert names
    heads = re.findall(r"(?m)^\| ([^|]+) \| [^|]+ \| [^|]+ \|$", ERRORS)
    return set(names) - set(re.findall(r"`(?:[\w.]+\.)?(\w+)`", " ".join(heads)))


def java_sources(*folders):
    return [path.read_text(encoding="utf-8") for folder in folders for path in (ROOT / folder).rglob("*.java")]


def test_every_status_is_explained():
    source = (ROOT / "protocol/src/main/java/io/muster/protocol/Status.java").read_text(encoding="utf-8")
    names = set(re.findall(r"(\w+)\(\d+, Outcome\.", source))
    assert names == {status.name for status in muster.Status}
    assert not lacking_advice(names - {"OK"})


def test_every_exception_of_the_python_package_is_explained():
    names = {
        node.name
        for path in (ROOT / "python/src/muster").rglob("*.py")
        for node in ast.walk(ast.parse(path.read_text(encoding="utf-8")))
        if isinstance(node, ast.ClassDef)
        and not node.name.startswith("_")
        and any(re.search(r"(Error|Exception|Warning|BrokenExecutor)$", ast.unparse(base)) for base in node.bases)
    }
    assert not lacking_advice(names - NEVER_SEEN)


def test_every_exception_of_the_java_client_is_explained():
    assert not lacking_advice(
        {path.stem for path in ROOT.glob("client/src/main/java/io/muster/client/*Exception.java")}
    )


def test_every_error_of_the_redis_port_is_explained():
    sources = java_sources("ext/src/main/java/io/muster/ext/redis", "server/src/main/java/io/muster/server/redis")
    assert not lacking_advice({word for source in sources for word in re.findall(r'"-?([A-Z]{3,}) [A-Za-z]', source)})


def test_every_exit_status_is_explained():
    source = "".join(java_sources("cli/src/main", "server/src/main"))
    listed, halts = re.findall(r'"([1-9]\d*):[a-z]', source), re.findall(r"EXIT_STATUS = (\d+)", source)
    assert not lacking_advice(listed)
    assert not lacking_advice(halts)
