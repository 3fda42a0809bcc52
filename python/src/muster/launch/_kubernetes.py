"""Workers as the pods of Kubernetes' indexed Jobs."""

from __future__ import annotations

import json
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from typing import Any

from .._fleet import Event, variables_of
from .._fleet.launcher import Cause, Launcher, fleet_of, request_of, ticket_of, with_ticket
from ._commands import IDLE_SECONDS, CommandError, output_of, require

_FLEET_LABEL = "muster.io/fleet"
_INDEX = "batch.kubernetes.io/job-completion-index"
#: For a Job that its driver did not live to delete.
_SECONDS_KEPT = 600
_CANNOT_START = {
    "CreateContainerConfigError",
    "CreateContainerError",
    "ImagePullBackOff",
    "InvalidImageName",
    "ErrImageNeverPull",
}
#: A line for each pod, since their whole text is tens of megabytes in a large fleet.
_POD_LINES = (
    "jsonpath={range .items[*]}{.metadata.name} {.metadata.labels.job-name} "
    "{.metadata.annotations." + _INDEX.replace(".", r"\.") + '} {.status.containerStatuses[0].state}{"\\n"}{end}'
)


def kubernetes(
    image: str,
    *,
    namespace: str | None = None,
    context: str | None = None,
    cpu: float | str = 1,
    memory: int | str = "2Gi",
    pod: Mapping[str, Any] | None = None,
    container: Mapping[str, Any] | None = None,
    idle: float = IDLE_SECONDS,
) -> Launcher:
    """Starts each worker as a pod, through `kubectl`.

    Args:
        image: One in which `python -m muster.worker` runs.
        namespace: Kubernetes', not the run's. Default: that of kubectl's context.
        context: Default: kubectl's current one.
        cpu: What each worker requests.
        memory: What each worker requests, which is also its limit.
        pod: Further fields of the pods' `spec`, such as `serviceAccountName` or `nodeSelector`.
        container: Further fields of their container, such as `env` or `volumeMounts`.
        idle: After how many seconds without a call a worker leaves.
    """
    if not isinstance(image, str) or not image:
        raise TypeError(f"kubernetes needs an image's name, not {image!r}")
    require("kubectl")
    where = [f"--{name}={value}" for name, value in {"namespace": namespace, "context": context}.items() if value]
    worker = {
        "name": "worker",
        "image": image,
        "command": ["python", "-m", "muster.worker"],
        "resources": {"requests": {"cpu": str(cpu), "memory": str(memory)}, "limits": {"memory": str(memory)}},
        "terminationMessagePolicy": "FallbackToLogsOnError",
        **(container or {}),
    }
    # A Service named muster would otherwise set variables that begin with MUSTER_.
    return _Kubernetes(where, {"enableServiceLinks": False, **(pod or {})}, worker, float(idle))


class _Kubernetes(Launcher):
    """Each request is a Job, and a Secret with the event that lasts as long as the Job. Both have its name."""

    most_in_request = 1000
    most_at_once = 4
    sees_its_queue = True

    def __init__(self, where: list[str], pod: dict[str, Any], container: dict[str, Any], idle: float) -> None:
        self._where = where
        self._pod = pod
        self._container = container
        self._idle = idle

    def start(self, event: Event, request: str, count: int) -> None:
        job = self._job(request, count, with_ticket(event, request, "$(WORKER_INDEX)").get("ticket"))
        uid = self._kubectl("create", "--filename=-", "--output=jsonpath={.metadata.uid}", given=job)
        owner = {"apiVersion": "batch/v1", "kind": "Job", "name": request, "uid": uid}
        secret = {
            "apiVersion": "v1",
            "kind": "Secret",
            "metadata": {"name": request, "ownerReferences": [owner]},
            "immutable": True,
            "stringData": variables_of({"idle": str(self._idle), **event}),
        }
        try:
            self._kubectl("create", "--filename=-", given=secret)
            self._kubectl("patch", "job", request, "--type=merge", '--patch={"spec": {"suspend": false}}')
        except CommandError:
            with suppress(CommandError):
                self._kubectl("delete", "job", request, "--wait=false")
            raise

    def failures(self, event: Event, fleet: str, tickets: Collection[str]) -> dict[str, Cause]:
        selector, awaited = f"--selector={_FLEET_LABEL}={fleet}", set(tickets)
        jobs = {job["metadata"]["name"]: job["status"] for job in self._items("jobs", selector)}
        found: dict[str, Cause] = {t: "made a Job that has been deleted" for t in awaited if request_of(t) not in jobs}
        for job, status in jobs.items():
            for index in _indexes(status.get("failedIndexes"), status.get("completedIndexes")):
                found[ticket_of(job, index)] = f"made a pod of the Job {job}, which ended before it joined the run"
        found.update(self._failed_pods(selector, awaited))
        podless = {job for job, status in jobs.items() if not status.keys() & {"active", "failed", "succeeded"}}
        for job, refusal in self._refusals(podless.intersection(map(request_of, awaited))).items():
            self._kubectl("delete", "job", job, "--wait=false")
            cause = f"made the Job {job}, whose pods were refused: {refusal}"
            found.update({ticket: cause for ticket in awaited if request_of(ticket) == job})
        return {ticket: cause for ticket, cause in found.items() if ticket in awaited}

    def withdraw(self, fleet: str) -> None:
        self._kubectl("delete", "jobs", f"--selector={_FLEET_LABEL}={fleet}", "--wait=false")

    def _job(self, name: str, count: int, ticket: str | None) -> dict[str, Any]:
        """It is suspended until its Secret is there."""
        labels = {_FLEET_LABEL: fleet_of(name)}
        index = {"name": "WORKER_INDEX", "valueFrom": {"fieldRef": {"fieldPath": f"metadata.annotations['{_INDEX}']"}}}
        variables = [] if ticket is None else [index, {"name": "MUSTER_TICKET", "value": ticket}]
        container = {
            **self._container,
            "env": [*self._container.get("env", []), *variables],
            "envFrom": [*self._container.get("envFrom", []), {"secretRef": {"name": name}}],
        }
        pod = {**self._pod, "restartPolicy": "Never", "containers": [container]}
        return {
            "apiVersion": "batch/v1",
            "kind": "Job",
            "metadata": {"name": name, "labels": labels},
            "spec": {
                "suspend": True,
                "completionMode": "Indexed",
                "completions": count,
                "parallelism": count,
                "backoffLimitPerIndex": 0,  # The fleet replaces a worker, if there is still work for it.
                "ttlSecondsAfterFinished": _SECONDS_KEPT,
                "template": {"metadata": {"labels": labels}, "spec": pod},
            },
        }

    def _failed_pods(self, selector: str, awaited: set[str]) -> dict[str, Cause]:
        found: dict[str, Cause] = {}
        stuck = []
        phases = "--field-selector=status.phase!=Running,status.phase!=Succeeded"
        for line in self._kubectl("get", "pods", selector, phases, f"--output={_POD_LINES}").splitlines():
            name, job, index, text = line.split(" ", 3)
            state, ticket = json.loads(text or "{}"), ticket_of(job, index)
            is_stuck = state.get("waiting", {}).get("reason") in _CANNOT_START
            if ticket in awaited and (is_stuck or "terminated" in state):
                why = state["waiting" if is_stuck else "terminated"]
                message = why.get("message", "").strip()
                found[ticket] = f"made the pod {name}, which failed ({why.get('reason')}): {message}"
                stuck += [name] * is_stuck
        if stuck:
            self._kubectl("delete", "pods", *stuck, "--wait=false", "--ignore-not-found")
        return found

    def _refusals(self, jobs: set[str]) -> dict[str, str]:
        """A quota that is used up is only a queue."""
        events = self._items("events", "--field-selector=reason=FailedCreate") if jobs else []
        messages = {event["involvedObject"]["name"]: event["message"] for event in events}
        return {job: messages[job] for job in jobs & messages.keys() if "exceeded quota" not in messages[job]}

    def _items(self, kind: str, selector: str) -> list[dict[str, Any]]:
        return list(json.loads(self._kubectl("get", kind, selector, "--output=json"))["items"])

    def _kubectl(self, *arguments: str, given: object = None) -> str:
        return output_of("kubectl", *self._where, *arguments, given="" if given is None else json.dumps(given))


def _indexes(*lists: str | None) -> Iterator[int]:
    """Each list is like "1,3-5,7"."""
    for text in filter(None, lists):
        for span in text.split(","):
            first, _, last = span.partition("-")
            yield from range(int(first), int(last or first) + 1)
