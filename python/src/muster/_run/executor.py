"""A `concurrent.futures.Executor` whose calls run on a run's workers."""

from __future__ import annotations

import concurrent.futures
import pickle
import threading
import time
from collections import Counter
from concurrent.futures import BrokenExecutor, Future
from contextlib import suppress
from functools import partial
from typing import Any, Callable, TypeVar
from weakref import WeakValueDictionary

from .._errors import MusterError, Status
from .._release import RELEASE
from .board import NOT_BEGUN, Board, Call, Outcome, follows_unfinished, patiently
from .code import Code, Imports, current_folders
from .data import Inputs
from .intake import Intake, Load
from .pickling import Access, CallPickler, Classes, Pickle, digest_of
from .results import Ending, Results
from .reuse import Reuse, key_prefix_for
from .threads import Threads

T = TypeVar("T")

_BYTES_PER_CALL = 800
_LOOK_EVERY_SECONDS = 1


class RemoteFuture(Future[T]):
    def __init__(self, executor: Executor, key: str, function: str) -> None:
        super().__init__()
        self._executor = executor
        self._key = key
        self._function = function
        #: The digests of the data that its call holds.
        self._held: list[str] = []
        #: Whether workers may have its call, and whether its ending is decided. The executor's lock guards both.
        self._is_posted = self._is_decided = False
        #: Held from the removal of its call's state until that has decided it.
        self._withdrawing = threading.RLock()

    def cancel(self) -> bool:
        if not self.done() and self._executor._withdraw(self) and super().cancel():
            self.set_running_or_notify_cancel()
        return self.cancelled()

    def running(self) -> bool:
        return self._is_posted and not self.done() and bool(self._executor._own_state(self._key))

    def add_done_callback(self, fn: Callable[[Future[T]], object]) -> None:
        """A callback may wait for another future, so it must not hold up the thread that collects results."""
        was_done, threads = self.done(), self._executor._callbacks
        super().add_done_callback(lambda done: fn(done) if was_done or done.cancelled() else threads.run(fn, done))


class Executor(concurrent.futures.Executor):
    """A call is run again if its worker dies, and the first outcome that is stored is its only one."""

    def __init__(self, board: Board, inputs: Inputs, driver: int, has_local_workers: bool, reuse: bool) -> None:
        self._has_local_workers = has_local_workers
        self._board = board
        self._inputs = inputs
        self._driver = driver
        self._states = board.states(driver)
        self._classes = Classes()
        self._imports = Imports(with_installed=False)
        #: By key, those that calls have been submitted with, or None for one that is in the cluster.
        self._codes: dict[str, Code | None] = {}
        self._first_folders = current_folders()
        self._intake = Intake(board, inputs, self._is_taken, lambda: self._results.kept_bytes)
        self._reuse = Reuse(reuse)
        self._results: Results = Results(board, driver, self._classes, self._imports, self._reuse, self._intake.room)
        self._callbacks = Threads("muster-callbacks")
        self._freeing = Threads("muster-freeing")
        self._lock = threading.Condition()
        self._pending: dict[str, RemoteFuture[Any]] = {}
        #: A cancelled call stays until a worker has taken it from the queue, since it takes room for so long.
        self._posted: dict[str, tuple[RemoteFuture[Any], Call]] = {}
        self._equal_calls: Counter[str] = Counter()
        self._refusal: BaseException | None = None
        self._ended = False
        self._refusals_seen = 0
        if follows_unfinished(driver):
            self._results.inherit()
        threading.Thread(target=self._collect, name="muster-results", daemon=True).start()

    def submit(self, function: Callable[..., T], /, *arguments: Any, **keywords: Any) -> Future[T]:
        return self._submit(function, self._pickle((function, arguments, keywords)))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._refusal = self._refusal or RuntimeError("cannot schedule new futures after shutdown")
            futures = list(self._pending.values())
        if cancel_futures:
            for future in reversed(futures):
                future.cancel()
        if wait:
            with self._lock:
                self._lock.wait_for(lambda: not self._pending)
            self._callbacks.join()

    def _pickle(self, call: tuple[Any, ...], access_by_size: Callable[[int], Access] | None = None) -> Pickle:
        self._require_open()
        # The release gives the call a key of its own, and a shape that keeps a worker of 0.6.0 from making it.
        return CallPickler(self._classes, access_by_size).pickle((RELEASE, *call))

    def _submit(self, function: Callable[..., Any], made: Pickle) -> Future[Any]:
        while isinstance(function, partial):
            function = function.func
        name = str(getattr(function, "__qualname__", type(function).__qualname__))[:200]
        code = self._imports.look()
        self._codes.setdefault(code.key, code)
        store, folders = self._inputs.store, current_folders()
        store.require_within_quota(made.data)
        calls_folder = folders[:1] if self._has_local_workers else []
        key = key_prefix_for(function) + self._numbered(digest_of(pickle.dumps([*made.parts, *calls_folder])))
        changed_folders = [] if folders == self._first_folders else folders
        call = Call(key, name, made.parts, store.folder, changed_folders, made.tracking_ids, code.key)
        future: RemoteFuture[Any] = RemoteFuture(self, key, name)
        try:
            with self._lock:
                self._require_open()
                self._inputs.hold([*made.data, *made.needs])
                future._held = [*made.data, *made.needs]
                self._pending[key] = future
            self._admit(future, call, made)
        except BaseException as error:
            self._settle(future, Ending(failure=error))
            self._freeing.run(self._abandon, future)  # An interrupt must not wait for a cluster that is away.
            raise
        return future

    def _admit(self, future: RemoteFuture[Any], call: Call, made: Pickle) -> None:
        data = made.data
        if call.folder:  # Files take none of the cluster's room, so they need not wait in the driver's memory.
            self._inputs.write(data)
            data = {}
        own_bytes = made.inline_bytes + sum(map(len, call.drivers_folders)) + _BYTES_PER_CALL
        own_bytes += sum(len(name) + len(tracking_id) for name, tracking_id in call.tracking_ids.items())
        load = Load(own_bytes, {digest: len(view) for digest, view in data.items()})
        if self._intake.admit_at_once(call.key, load):
            self._send(future, call, data)
        else:
            copies = {digest: _copy_of(digest, view) for digest, view in data.items()}
            self._intake.admit_later(call.key, load, partial(self._send_or_fail, future, call, copies), self._break)

    def _send_or_fail(self, future: RemoteFuture[Any], call: Call, data: dict[str, memoryview]) -> None:
        try:
            self._send(future, call, data)
        except BaseException as error:
            self._settle(future, Ending(failure=error))
            self._abandon(future)
            if getattr(error, "status", None) is Status.FULL:  # Or each waiting call would wait for minutes in turn.
                self._break(error)

    def _send(self, future: RemoteFuture[Any], call: Call, data: dict[str, memoryview]) -> None:
        earlier = patiently(self._states.put_if_absent, call.key, NOT_BEGUN)
        if earlier and self._end_or_reset(future, earlier):
            return
        self._inputs.write(data)
        if (code := self._codes[call.code]) is not None:
            patiently(self._board.codes(self._driver).set, code.key, code.packed)
            self._codes[code.key] = None
        with self._lock:
            if not future._is_decided:
                future._is_posted, self._posted[call.key] = True, (future, call)
        if future._is_posted:
            patiently(self._board.calls(self._driver).put, list(call))
        else:
            self._abandon(future)

    def _end_or_reset(self, future: RemoteFuture[Any], state: Any) -> bool:
        """Says whether the state has ended the future. If not, the call is to be given to a worker."""
        outcome = Outcome(*state) if isinstance(state, list) else None
        if outcome is not None and self._results.awaits_verdict(future._key, outcome):
            return False
        ending = None if outcome is None else self._results.read(future._key, outcome)
        if ending is None or ending.failure is not None:
            self._require_latest()  # Or it may be a successor's state, or have failed for the data that it cleared.
        if outcome is None or ending is None:
            if patiently(self._states.compare_and_set, future._key, state, NOT_BEGUN) and outcome:
                self._results.free_data(outcome)
            return False
        is_mine = self._decide(future)
        if is_mine and outcome.driver != self._driver:
            self._reuse.count(future._function)
        try:
            self._free(future)
            self._results.keep(future._key, outcome)
        finally:
            if is_mine:
                self._announce(future, ending)
        return True

    def _settle(self, future: RemoteFuture[Any], ending: Ending) -> None:
        if self._decide(future):
            self._announce(future, ending)

    def _decide(self, future: RemoteFuture[Any]) -> bool:
        """Says whether the caller is the one to end the future."""
        with self._lock:
            was_decided, future._is_decided = future._is_decided, True
            return not was_decided

    def _announce(self, future: RemoteFuture[Any], ending: Ending) -> None:
        if not future.done():
            future.set_result(ending.value) if ending.failure is None else future.set_exception(ending.failure)
        self._forget(future)

    def _forget(self, future: RemoteFuture[Any]) -> None:
        with self._lock:
            self._pending.pop(future._key, None)
            self._lock.notify_all()

    def _free(self, future: RemoteFuture[Any]) -> None:
        with self._lock:
            self._posted.pop(future._key, None)
            held, future._held = future._held, []
        self._inputs.release(held)
        self._intake.leave(future._key)

    def _release_soon(self, digests: list[str]) -> None:
        def release() -> None:
            with suppress(MusterError):  # The run is over, and its data goes with it.
                self._inputs.release(digests)

        if digests:
            self._freeing.run(release)

    def _abandon(self, future: RemoteFuture[Any]) -> None:
        try:
            if not self._ended:
                self._require_latest()
                patiently(self._states.remove, future._key)
                self._free(future)
        except Exception as error:
            self._break(error)

    def _withdraw(self, future: RemoteFuture[Any]) -> bool:
        key, states = future._key, self._states
        with self._lock:
            is_posted = future._is_posted
            is_withdrawn = not is_posted and self._decide(future)
        if is_posted:
            with future._withdrawing:
                state = patiently(states.get, key)
                if self._is_inherited(state) and patiently(states.compare_and_set, key, state, None):
                    self._results.free_data(Outcome(*state))
                gone = patiently(states.compare_and_set, key, NOT_BEGUN, None) or patiently(states.get, key) is None
                is_withdrawn = gone and self._decide(future)
        if is_withdrawn:
            self._forget(future)
            if self._intake.withdraw(key):
                self._freeing.run(self._abandon, future)
        return is_withdrawn

    def _is_taken(self, key: str) -> bool:
        return key in self._posted and self._own_state(key) != NOT_BEGUN

    def _own_state(self, key: str) -> Any:
        """A call that has only an earlier driver's outcome may still be in the queue."""
        state = patiently(self._states.get, key)
        return NOT_BEGUN if self._is_inherited(state) else state

    def _is_inherited(self, state: Any) -> bool:
        return isinstance(state, list) and Outcome(*state).driver < self._driver

    def _require_open(self) -> None:
        if self._refusal is not None:
            raise self._refusal

    def _require_latest(self) -> None:
        self._board.require_latest(self._driver)

    def _numbered(self, digest: str) -> str:
        """Tells this driver's equal pieces of work apart, as the next driver will."""
        with self._lock:
            self._equal_calls[digest] += 1
            return f"{digest}-{self._equal_calls[digest]}"

    def _unfinished(self) -> int:
        return len(self._pending)

    def _end(self, reason: BaseException) -> None:
        """Fails the futures that are left. Their calls may still run, for a later driver."""
        with self._lock:
            self._refusal, self._ended = self._refusal or reason, True
            futures = list(self._pending.values())
        self._intake.withdraw_all()
        for future in futures:
            self._settle(future, Ending(failure=reason))
        self._reuse.report()

    def _break(self, error: BaseException) -> None:
        broken = BrokenExecutor(f"the run cannot go on: {error}")
        broken.__cause__ = error
        self._end(broken)

    def _collect(self) -> None:
        try:
            while not self._ended:
                for key in self._keys_to_look_at():
                    self._look_at(key)
                self._results.free_oldest()
        except BaseException as error:
            self._break(error)

    def _keys_to_look_at(self) -> list[str]:
        keys = []
        try:
            if key := self._board.finished(self._driver).take(limit=_LOOK_EVERY_SECONDS):
                return [key]
            keys = self._unannounced()
        except MusterError as error:
            if error.status is Status.FULL:  # There is no room even to wait, but reads need none.
                time.sleep(_LOOK_EVERY_SECONDS)
            elif error.status not in (Status.NO_ANSWER, Status.EXPIRED, Status.DELETED):
                raise
            keys = list(self._posted)
        self._require_latest()
        return keys

    def _unannounced(self) -> list[str]:
        """A result may take the room that its announcement needs. Reading every state is too slow to do unasked."""
        refusals = patiently(self._board.refusals.get)
        if refusals == self._refusals_seen:
            return []
        self._refusals_seen = refusals
        return [key for key in list(self._posted) if isinstance(self._own_state(key), list)]

    def _look_at(self, key: str) -> None:
        if posted := self._posted.get(key):
            future, call = posted
            state = patiently(self._states.get, key)
            if state is None and future._is_decided:
                self._free(future)
            elif state is None or (isinstance(state, list) and not self._end_or_reset(future, state)):
                self._post_again(future, call)

    def _post_again(self, future: RemoteFuture[Any], call: Call) -> None:
        """An earlier driver that was paused may have removed the call's state, or its worker stored an outcome."""
        with future._withdrawing:
            if not future._is_decided:
                self._require_latest()
                patiently(self._states.put_if_absent, call.key, NOT_BEGUN)
        patiently(self._board.calls(self._driver).put, list(call))


_copies: WeakValueDictionary[str, memoryview] = WeakValueDictionary()


def _copy_of(digest: str, data: memoryview) -> memoryview:
    """A call gets its arguments as they were when it was submitted. Waiting calls share a copy of equal ones."""
    return _copies.get(digest) or _copies.setdefault(digest, memoryview(bytes(data)))
