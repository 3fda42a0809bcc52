"""The clients that a run gives to its driver and its calls."""

from __future__ import annotations

from typing import Any

from .._client import Client
from .._engine.request import Options
from .._errors import DidNotHappenError, Status
from .._handle import Blocking
from .._tasks import Tasks
from .board import patiently

#: For each set of tasks that has no job, the last driver that began it.
_SETS = "run/sets"


class _OwnSet:
    """Refuses a set in which an earlier driver has done tasks, since nothing shows that their input was the same."""

    def __init__(self, client: Client, name: str, driver: int, may_inherit: bool) -> None:
        self._client, self._name, self._driver, self._may_inherit = client, name, driver, may_inherit
        self._owners = client.map(_SETS)
        self._has_passed = False

    def __call__(self, tasks: Tasks[Any]) -> None:
        if self._has_passed:
            return
        if (owner := patiently(self._owners.get, self._name)) is None or owner < self._driver:
            done = 0 if owner is None or self._may_inherit else self._done_in(tasks)
            if done and patiently(self._owners.get, self._name) == owner:  # Or this driver's workers did them.
                raise DidNotHappenError(
                    Status.FAILED,
                    f"an earlier driver of the run has done {done} tasks of {self._name!r}, perhaps with other "
                    "input. If the input is the same, open the run with reuse=True. If not, give the run a new name, "
                    "or call run.cancel() first. A set whose job= describes its input needs neither",
                )
            patiently(self._owners.set, self._name, self._driver)
        self._has_passed = True

    def _done_in(self, tasks: Tasks[Any]) -> int:
        """A team's level may be untouched, but its first level shows whether any is."""
        sets = [tasks]
        if tasks.name != self._name:
            sets.append(Client.tasks(self._client, f"{self._name}/0", tasks._terms.count_of_tasks))
        return max(int((patiently(each.status) or {}).get("done", 0)) for each in sets)


class RunClient(Client):
    """It knows the driver that it works for, and so do its views and copies."""

    _driver = 0
    _may_inherit = False

    def working_for(self, driver: int, may_inherit: bool, kind: type[RunClient] | None = None) -> RunClient:
        view = object.__new__(kind or type(self))
        vars(view).update(vars(self), _driver=driver, _may_inherit=may_inherit)
        return view

    def tasks(self, name: str, count: int, **terms: Any) -> Tasks[Blocking]:
        tasks = super().tasks(name, count, **terms)
        if self._driver and tasks._terms.job is None and not name.startswith("run/"):
            plain = self._view(Options())
            tasks._terms = tasks._terms._replace(check=_OwnSet(plain, name, self._driver, self._may_inherit))
        return tasks

    def _view(self, options: Options) -> Any:
        return super()._view(options).working_for(self._driver, self._may_inherit)


class LentClient(RunClient):
    def close(self) -> None:
        """The worker needs the connection for its next call."""
