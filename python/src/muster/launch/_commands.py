"""Runs a platform's own commands."""

from __future__ import annotations

import shutil
import subprocess

#: A worker that has waited for its turn in a queue stays through the driver's pauses.
IDLE_SECONDS = 60.0
_SECONDS_FOR_COMMAND = 120


class CommandError(RuntimeError):
    """A platform's command has failed, and this is what it printed."""


def require(command: str) -> None:
    if shutil.which(command) is None:
        raise FileNotFoundError(f"this launcher needs the command {command}, which is not on the driver's PATH")


def output_of(*command: str, given: str = "") -> str:
    """Secrets go in `given`, its input, since other users can read a command's arguments."""
    # In a session of its own, so that Ctrl-C does not leave it unknown whether a job was made.
    done = subprocess.run(
        command, input=given, capture_output=True, text=True, timeout=_SECONDS_FOR_COMMAND, start_new_session=True
    )
    if done.returncode:
        raise CommandError(done.stderr.strip() or f"{command[0]} ended with the status {done.returncode}")
    return done.stdout
