"""The client of Muster, a replicated store of live objects whose calls run exactly once.

with muster.Client("10.0.0.1:7400,10.0.0.2:7400") as client:
    tree = client.counter("trees").get_and_add(1)
    client.map("stats").merge("root", histogram)
    client.barrier("step", 6000).wait()
"""

from . import _import_witness  # noqa: F401  # First, so that it sees the others.
from ._chain import Chain
from ._client import AsyncClient, Client
from ._errors import ChainBrokenError, DidNotHappenError, MusterError, OutcomeUnknownError, Status
from ._exit_witness import final_exits as _final_exits  # noqa: F401  # It must be there before a run is.
from ._handle import Asyncio, Blocking, Chained, Pending
from ._leased import Delivery
from ._leases import reaping as _reaping  # noqa: F401  # A process may adopt standbys though it holds no lease itself.
from ._namespaces import Namespace, NamespaceLimits, Namespaces
from ._objects import Allreduce, Barrier, Counter, Latch, Map, Object, Page, Queue, Semaphore, Value
from ._release import RELEASE as __version__  # noqa: F401
from ._tasks import Task, Tasks, Team
from ._typing import TYPE_CHECKING
from ._wire.vectors import Sparse, SparseArray

__all__ = [
    "Allreduce",
    "AsyncClient",
    "Asyncio",
    "Barrier",
    "Blocking",
    "Chain",
    "ChainBrokenError",
    "Chained",
    "Client",
    "Counter",
    "Delivery",
    "DidNotHappenError",
    "Latch",
    "Map",
    "MusterError",
    "Namespace",
    "NamespaceLimits",
    "Namespaces",
    "Object",
    "OutcomeUnknownError",
    "Page",
    "Pending",
    "Queue",
    "Semaphore",
    "Sparse",
    "SparseArray",
    "Status",
    "Task",
    "Tasks",
    "Team",
    "Value",
]

if TYPE_CHECKING:
    from . import launch as launch
    from ._run.run import Run as Run
else:

    def __getattr__(name):
        """`Run` needs cloudpickle, and takes longer to import than all the rest."""
        if name == "launch":
            from importlib import import_module

            return import_module("muster.launch")
        if name != "Run":
            raise AttributeError(f"module 'muster' has no attribute {name!r}")
        try:
            from ._run.run import Run
        except ModuleNotFoundError as error:
            raise ImportError(f"muster.Run needs {error.name}: install the extra muster[run]") from error
        return Run
