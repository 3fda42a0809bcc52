"""Launchers for `muster.Run(name, workers, launch=...)`, which start its workers on a platform."""

from .._fleet.launcher import Launcher
from ._aws_lambda import aws_lambda
from ._kubernetes import kubernetes
from ._slurm import slurm

__all__ = ["Launcher", "aws_lambda", "kubernetes", "slurm"]
