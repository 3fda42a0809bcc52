"""The client's lists of what the built-in methods do, beside the table that the Java code is also held to."""

import re

from conftest import ROOT

from muster import _errors
from muster._engine import effect
from muster._wire import frames
from muster._wire.primitives import text

ROWS = [
    line.split() for line in (ROOT / "testing/method-traits.txt").read_text().splitlines() if not line.startswith("#")
]
TRAITS = {(type_name, method): traits for type_name, method, _, _, *traits in ROWS}


def having(*wanted):
    return {method for method, traits in TRAITS.items() if set(wanted) & set(traits)}


def effects_allowed(type_name, method, declared, handling):
    if handling == "work":
        return {"watch", "named arrival"}
    if handling != "own":
        return {handling.replace("-", " ")}
    if (type_name, method) in having("requests-lease", "holds-lease"):
        return {"bare lease"}
    return {"change", "read"} if declared == "reads" else {"change"}


def test_each_method_is_handled_as_the_table_says():
    for type_name, method, declared, handling, *_ in ROWS:
        found = effect.effect_of(type_name, method, (), "change")
        assert found in effects_allowed(type_name, method, declared, handling), (type_name, method)
    assert effect._EFFECTS.keys() <= TRAITS.keys()


def test_the_waits_are_the_tables():
    assert {(type_name, method) for type_name, methods in effect._WAITS.items() for method in methods} == having(
        "waits"
    )
    assert {method for method in TRAITS if effect.may_wait(*method)} == having("waits", "own-wait")


def test_the_methods_of_version_7_are_the_java_clients():
    source = (ROOT / "protocol/src/main/java/io/muster/protocol/BuiltInMethods.java").read_text()
    listed = re.search(r"SINCE_VERSION_7 =([^;]*);", source)[1]
    assert set(_errors._SINCE_VERSION_7) == set(re.findall(r'"(.*?)"', listed))


def test_the_merges_are_the_tables():
    assert {
        method: (text(type_name), int(trait.removeprefix("op=")))
        for (type_name, method), traits in TRAITS.items()
        for trait in traits
        if trait.startswith("op=")
    } == frames._MERGES
