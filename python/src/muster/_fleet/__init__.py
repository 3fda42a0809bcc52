"""The ways to keep a run's workers alive. A fleet is tended from one thread."""

from __future__ import annotations

import json
import os
import subprocess
import sys

from .. import _run_token

#: What a worker is told. As a variable of its environment, a key is in capitals after `MUSTER_`.
Event = dict[str, str]

#: Holds a local worker's whole event, so that its calls see the driver's own variables.
WHOLE_EVENT = "MUSTER_EVENT"
#: Unlike `PYTHONPATH`, it does not reach the programs that calls start, which may run on another Python.
_PATH = "MUSTER_PYTHON_PATH"
#: As `-m` would, but with only the given path.
_RUN_MODULE = f"""import os, sys
sys.path[:] = os.environ.pop("{_PATH}").split(os.pathsep)
import runpy
runpy.run_module(sys.argv.pop(1), run_name="__main__", alter_sys=True)"""
#: The keys that mean nothing to a client.
_OF_WORKER = (
    "namespace",
    "nodes",
    "known_nodes",
    "driver",
    "workers",
    "ticket",
    "idle",
    "seconds",
    "follows",
    "drivers_folder",
)


def variables_of(event: Event) -> dict[str, str]:
    return {f"MUSTER_{key.upper()}": value for key, value in event.items()}


def take_event() -> Event:
    """Removes it from this process's environment, where calls' own clients and runs would take it for theirs."""
    if WHOLE_EVENT in os.environ:
        return dict(json.loads(os.environ.pop(WHOLE_EVENT)))
    event = {key[len("MUSTER_") :].lower(): value for key, value in os.environ.items() if key.startswith("MUSTER_")}
    has_run_token = _run_token.namespace_of(event.get("token", "")) is not None
    for name in variables_of(dict.fromkeys((*_OF_WORKER, *(("token", "tls_ca") if has_run_token else ())), "")):
        os.environ.pop(name, None)
    return event


def worker_command() -> list[str]:
    """For a worker with this process's interpreter and flags. It needs the variable of `present_path`."""
    flags = subprocess._args_from_interpreter_flags()  # type: ignore[attr-defined]  # As multiprocessing does.
    return [sys.executable, *flags, "-u", "-c", _RUN_MODULE, "muster.worker"]


def present_path() -> dict[str, str]:
    return {_PATH: os.pathsep.join(map(os.path.abspath, sys.path))}
