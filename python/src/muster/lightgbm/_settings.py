"""The parameters that make a rerun repeat its first run."""

from __future__ import annotations

import json
import os
from collections.abc import Iterable, Mapping
from typing import Any

import lightgbm

_ALIASES = {
    "tree": "tree_learner",
    "tree_type": "tree_learner",
    "tree_learner_type": "tree_learner",
    "num_machine": "num_machines",
    "is_pre_partition": "pre_partition",
    "device": "device_type",
    "extra_tree": "extra_trees",
    "linear_trees": "linear_tree",
}
_SAME_VALUES = {"data_parallel": "data", "+": "true", "-": "false"}
_OWN_NETWORK = ("machines", "workers", "nodes", "machine_list_filename", "machine_list_file", "machine_list", "mlist")
_THREADS = ("num_threads", "num_thread", "nthread", "nthreads", "n_jobs")
#: May differ between ranks and between runs.
_LOCAL = (*_THREADS, "verbosity", "verbose")


def for_ranks(params: Mapping[str, Any], ranks: int) -> dict[str, Any]:
    """Adds what is needed, and refuses what contradicts it."""
    required = {
        "tree_learner": ("data", "only the data-parallel learner can be replayed"),
        "num_machines": (ranks, "that is the number of ranks"),
        "pre_partition": (True, "each rank's Dataset holds its own rows"),
        "deterministic": (True, "a rerun must repeat its first run"),
        "device_type": ("cpu", "only the CPU is deterministic"),
        "extra_trees": (False, "its random draws depend on histograms, which a rerun skips"),
        "use_quantized_grad": (False, "LightGBM's data-parallel learner then crashes or trains a useless model"),
        "linear_tree": (False, "LightGBM would train each rank by itself"),
    }
    chosen = {}
    for key, value in params.items():
        name = _ALIASES.get(key, key)
        if name in _OWN_NETWORK:
            raise ValueError(f"leave out {key}: the ranks find each other through Muster")
        if name.startswith("cegb_"):
            raise ValueError(f"{key} cannot be used: its penalties depend on histograms, which a rerun skips")
        if name == "interaction_constraints" and value:
            raise ValueError(f"{key} cannot be used: LightGBM's data-parallel learner crashes on them")
        if name not in required:
            chosen[key] = value
        elif _text(value) != _text(required[name][0]):
            raise ValueError(f"{key} must be {required[name][0]}, not {value}: {required[name][1]}")
    chosen.update((name, value) for name, (value, _) in required.items())
    # Left to itself, LightGBM times both ways of building histograms, and they round differently.
    chosen["force_col_wise"] = _text(chosen.get("force_row_wise")) != "true"
    return chosen


def threads(params: Mapping[str, Any]) -> int:
    """About as many as LightGBM would take. It matters only that a rerun takes the same."""
    given = [*(params.get(key) for key in _THREADS), os.environ.get("OMP_NUM_THREADS")]
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return next((int(str(count)) for count in given if str(count).isdecimal() and int(str(count))), cores)


def with_threads(params: dict[str, Any], count: int) -> dict[str, Any]:
    """GOSS samples within each thread's block of rows, and row-wise and sparse histograms are added up by those."""
    return {**{key: value for key, value in params.items() if key not in _THREADS}, "num_threads": count}


def verbosity(params: Mapping[str, Any]) -> bytes:
    """As LightGBM's C functions take parameters."""
    return " ".join(f"{key}={params[key]}" for key in ("verbosity", "verbose") if key in params).encode()


def value_of(params: Mapping[str, Any], name: str, default: Any) -> Any:
    """Under any of its aliases."""
    given = (params.get(key) for key in (name, *sorted(_aliases(name))))
    return next((value for value in given if value is not None), default)


def replaced(params: Mapping[str, Any], **values: object) -> dict[str, Any]:
    aliases = {alias for name in values for alias in _aliases(name)}
    return {**{key: value for key, value in params.items() if key not in aliases}, **values}


def is_true(value: object) -> bool:
    return _text(value) == "true"


def most_bins(params: Mapping[str, Any]) -> int:
    """Of any feature."""
    return max(map(int, [value_of(params, "max_bin", 255), *_items(value_of(params, "max_bin_by_feature", ""))]))


def categories(params: Mapping[str, Any], given: Any, names: Any) -> set[int]:
    """The numbers of the features that a `Dataset`'s `categorical_feature` or else the parameters name."""
    if not isinstance(given, list) or not given:
        return {int(item) for item in _items(value_of(params, "categorical_feature", "")) if item.isdecimal()}
    return {names.index(own) if isinstance(own, str) and own in names else own for own in given}


def shared_part(params: Mapping[str, Any]) -> bytes:
    """One line that must be the same on every rank and in every run."""
    shared = {key: "a function" if callable(value) else value for key, value in params.items() if key not in _LOCAL}
    return json.dumps(shared, sort_keys=True, default=_plain).encode() + b"\n"


def first_difference(ours: bytes, theirs: bytes) -> str | None:
    own, other = json.loads(ours), json.loads(theirs)
    for key in sorted(own.keys() | other.keys()):
        if repr(own.get(key)) != repr(other.get(key)):
            return f"{key} is {own.get(key)!r} here, but {other.get(key)!r}"
    return None


def _aliases(name: str) -> set[str]:
    return set(vars(lightgbm.basic)["_ConfigAliases"].get(name))


def _items(value: Any) -> list[str]:
    """Of a parameter that is a collection, one number, or a text with commas."""
    items = value if isinstance(value, Iterable) and not isinstance(value, str) else str(value).split(",")
    return [text for item in items if (text := str(item).strip())]


def _text(value: object) -> str:
    return _SAME_VALUES.get(str(value).lower(), str(value).lower())


def _plain(value: Any) -> object:
    if isinstance(value, (set, frozenset)):
        return sorted(value)
    return value.tolist() if hasattr(value, "tolist") else str(value)
