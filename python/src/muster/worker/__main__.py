"""`python -m muster.worker`. It takes no secret as an argument, since other users can read those."""

from __future__ import annotations

import argparse
import math
import os
import sys
import threading

from .._errors import MusterError, Status
from .._run.fleet import CANNOT_JOIN
from . import IDLE_SECONDS, handler


def _end_with_parent() -> None:
    """The parent holds the other end of this process's input."""
    lifeline = os.dup(0)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)

    def watch() -> None:
        os.read(lifeline, 1)
        os._exit(0)

    threading.Thread(target=watch, name="muster-parent", daemon=True).start()


def _main() -> None:
    parser = argparse.ArgumentParser(
        "python -m muster.worker",
        description="Makes the calls of the run whose token is MUSTER_NAMESPACE, in the cluster at MUSTER_CLUSTER.",
        argument_default=argparse.SUPPRESS,
    )
    parser.add_argument("--seconds", type=float, help="its time limit, within which it plans to leave")
    parser.add_argument("--idle", type=float, help=f"it leaves after so many idle seconds (default {IDLE_SECONDS:g})")
    parser.add_argument("--with-parent", action="store_true", help="it stays until its standard input ends")
    options = vars(parser.parse_args())
    if options.pop("with_parent", False):
        _end_with_parent()
        options.setdefault("idle", math.inf)
    given = {key[len("MUSTER_") :].lower(): value for key, value in os.environ.items() if key.startswith("MUSTER_")}
    try:
        handler({**given, **options})
    except (MusterError, ValueError) as error:
        print(f"muster.worker: {error}", file=sys.stderr)
        sys.exit(1 if getattr(error, "status", None) is Status.NO_ANSWER else CANNOT_JOIN)


if __name__ == "__main__":
    _main()
