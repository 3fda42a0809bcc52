"""Workers as the tasks of Slurm's job arrays."""

from __future__ import annotations

import os
import shlex
from collections.abc import Collection
from contextlib import suppress
from functools import cache

from .._fleet import Event, present_path, variables_of, worker_command
from .._fleet.launcher import Cause, Launcher, fleet_of, ticket_of, with_ticket
from ._commands import IDLE_SECONDS, output_of, require

#: `%A` is the array's job id. A file for each worker would make thousands.
_OUTPUT = "muster-%A.out"
_BYTES_OF_OUTPUT = 2000
_INDEX = "$SLURM_ARRAY_TASK_ID"
_ENDED = {
    "BOOT_FAIL",
    "CANCELLED",
    "COMPLETED",
    "DEADLINE",
    "FAILED",
    "NODE_FAIL",
    "OUT_OF_MEMORY",
    "PREEMPTED",
    "TIMEOUT",
}
#: Reasons for which a job waits until someone changes it or the cluster's settings, and what they mean.
_HOPELESS = {
    **dict.fromkeys(
        ("PartitionConfig", "PartitionNodeLimit", "PartitionTimeLimit"),
        "it asks for more time or resources than its partition allows",
    ),
    **dict.fromkeys(
        ("AssocMaxWallDurationPerJobLimit", "QOSMaxWallDurationPerJobLimit"),
        "it asks for more time than its account or QOS allows",
    ),
    "BadConstraints": "no node meets its constraints",
    "DependencyNeverSatisfied": "it depends on a job that has failed",
    "InvalidAccount": "its account is not valid",
    "InvalidQOS": "its QOS is not valid",
}
#: Slurm 22.05 does not yet tell a job of its end.
_SCRIPT = """#!/bin/sh
{exports}
export OMP_NUM_THREADS="${{OMP_NUM_THREADS:-${{SLURM_CPUS_PER_TASK:-1}}}}"
[ -z "$SLURM_JOB_END_TIME" ] || export MUSTER_SECONDS=$((SLURM_JOB_END_TIME - $(date +%s)))
exec {command}
"""


def slurm(*options: str, python: str | None = None, idle: float = IDLE_SECONDS) -> Launcher:
    """Starts each worker as a job, which makes each call in the folder that the driver was in.

    Args:
        options: For `sbatch`, such as `"--partition=short", "--time=30", "--mem=2G"`.
        python: The interpreter on the compute nodes. Default: the driver's, with its `sys.path`.
        idle: After how many seconds without a call a worker leaves.
    """
    for option in options:
        if not isinstance(option, str) or not option.startswith("-"):
            raise ValueError(f"give each option of sbatch as one string, such as '--time=30', not {option!r}")
    require("sbatch")
    return _Slurm(options, python, float(idle))


class _Slurm(Launcher):
    """A fleet's jobs have its name, and an array has its request's name as its comment."""

    most_in_request = 1000  # By default Slurm's arrays end at this index.
    sees_its_queue = True

    def __init__(self, options: tuple[str, ...], python: str | None, idle: float) -> None:
        self._options = options
        self._python = python
        self._idle = idle
        self.shares_folder = not any(option.startswith(("--chdir", "-D")) for option in options)

    def start(self, event: Event, request: str, count: int) -> None:
        follows = "folder " * self.shares_folder + "path" * (self._python is None)
        variables = variables_of({"idle": str(self._idle), "follows": follows, **with_ticket(event, request, _INDEX)})
        if self._python is None:
            variables.update(present_path())
        script = _SCRIPT.format(
            exports="\n".join(f"export {name}={_word(name, value)}" for name, value in variables.items()),
            command=shlex.join([self._python, "-m", "muster.worker"] if self._python else worker_command()),
        )
        defaults = f"--output={_OUTPUT}", "--open-mode=append", "--no-requeue"
        own = f"--job-name={fleet_of(request)}", f"--comment={request}", f"--array=0-{count - 1}"
        output_of("sbatch", *defaults, *self._options, *own, given=script)

    def failures(self, event: Event, fleet: str, tickets: Collection[str]) -> dict[str, Cause]:
        found: dict[str, Cause] = dict.fromkeys(tickets, "made a job that Slurm no longer lists")
        listed = output_of(
            "squeue", "--noheader", "--all", "--array", "--states=all", f"--name={fleet}", "--format=%k|%F|%K|%T|%P|%r"
        )
        hopeless, last_words = [], cache(_last_words)
        for line in listed.splitlines():
            request, array, index, state, partitions, reason = line.split("|", 5)
            ticket = ticket_of(request, index)
            if found.pop(ticket, None) is None:
                continue
            if state in _ENDED:
                found[ticket] = f"made the job {array}_{index}, which ended as {state}{last_words(array)}"
            elif state == "PENDING" and reason in _HOPELESS:
                if "," in partitions and reason.startswith("Partition"):  # It shows one's reason, and another may do.
                    continue
                found[ticket] = f"made the job {array}_{index}, which cannot start: {_HOPELESS[reason]} ({reason})"
                hopeless.append(f"{array}_{index}")
        if hopeless:
            output_of("scancel", *hopeless)
        return found

    def withdraw(self, fleet: str) -> None:
        output_of("scancel", "--state=PENDING", f"--name={fleet}")


def _word(name: str, value: str) -> str:
    """The shell expands nothing but the index at a ticket's end."""
    if name == "MUSTER_TICKET" and value.endswith(_INDEX):
        return shlex.quote(value.removesuffix(_INDEX)) + _INDEX
    return shlex.quote(value)


def _last_words(array: str) -> str:
    path = _OUTPUT.replace("%A", array)
    with suppress(OSError, IndexError), open(path, "rb") as output:
        output.seek(max(0, os.path.getsize(path) - _BYTES_OF_OUTPUT))
        return f". {path} ends with: {output.read().decode(errors='replace').strip().splitlines()[-1]}"
    return ""
