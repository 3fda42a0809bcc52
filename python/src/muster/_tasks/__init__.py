"""Sets of tasks, and the loop in which a worker claims, does and finishes them."""

from .sets import Tasks
from .task import Task
from .teams import Team

__all__ = ["Task", "Tasks", "Team"]
