"""How a worker turns a call into its outcome."""

from __future__ import annotations

import os
import sys
import tempfile
import time
import traceback
import uuid
from contextlib import suppress
from functools import partial
from importlib.machinery import ModuleSpec
from typing import Any, NamedTuple

from .._errors import without_secrets
from .._run_token import without_signatures
from .batches import Batch, Outcome, verdict_key
from .board import Board, patiently, persistently
from .cache import Cache
from .cancelling import RunCancelled
from .code import Code, Imports, current_folders
from .data import Store
from .pickling import Classes, Loader, Parts, Pickle, ResultPickler
from .versions import ImportGuard, other_version_error

_LONGEST_TRACEBACK = 20_000
#: Its key names only the release.
_NO_CODE = Code({})


class Made(NamedTuple):
    """A call's result or exception, which is yet to be stored."""

    pickle: Pickle
    traceback: str | None
    #: The modules that the worker had by then.
    code: Code


class Attempts:
    """One worker's attempts at one driver's calls."""

    def __init__(self, board: Board, driver: int, is_local: bool, earlier: Attempts | None = None) -> None:
        self.driver = driver
        self._board = board
        self._is_local = is_local
        self._first_folders = self._folders = current_folders()
        self._folder_was_gone = False
        self._classes = Classes()
        self._cache = Cache()
        self._imports = Imports(with_installed=True)
        self._first_modules: set[str] = earlier._first_modules if earlier else set(sys.modules)
        #: The modules that it has refused to import. That may have left the packages that wanted them half imported.
        self._refused: dict[str, ModuleSpec] = earlier._refused if earlier else {}
        self._drivers_codes: dict[str, Code] = {}
        self._stored_codes: set[str] = set()
        #: A worker's code and a driver's, and the modules of which they have other versions.
        self._compared: tuple[Code | None, Code | None, list[str]] = None, None, []
        self._inputs = Store(board, None, driver)

    def is_outdated_for(self, batch: Batch) -> bool:
        """Whether earlier calls have left it with other versions of modules, which a new worker would be without."""
        if names := self._other_versions(batch, self._imports.look()):
            return self._first_modules.isdisjoint(names)
        return not all(map(self._drivers_code(batch).differs_from_file, self._refused.values()))

    def make(self, batch: Batch, call: Parts) -> Made:
        """Nothing shows which of the imported modules a call has used, so all of them count."""
        made = self._call(batch, call)
        if names := self._other_versions(batch, made.code):
            return self.fail(other_version_error(names[0], self._drivers_code(batch)))
        return made

    def judge(self, code: str) -> None:
        """Tells the driver whether an earlier worker's code is what this worker would use."""
        codes, key = self._board.codes(self.driver), verdict_key(code, self.driver)
        if patiently(codes.get, key) is None and (packed := patiently(codes.get, code)):
            patiently(codes.put_if_absent, key, Code.unpack(packed).is_on_workers_disk())

    def fail(self, error: BaseException) -> Made:
        text = "".join(traceback.format_exception(type(error), error, error.__traceback__))
        sendable = without_secrets(text)[-_LONGEST_TRACEBACK:].encode(errors="backslashreplace").decode()
        return Made(self._pickle_failure(error), sendable, self._imports.look())

    def store(self, batch: Batch, pickled: Parts, made: list[Made], state: Any, failure: str | None = None) -> Any:
        """Makes this the batch's outcome, unless another worker's came first or none is wanted. Returns the state."""
        data = made[-1].pickle.data if made else {}
        self._inputs.require_within_quota(data)
        for code in {each.code for each in made}:
            if code.key not in self._stored_codes:
                patiently(self._board.codes(self.driver).set, code.key, code.packed)
                self._stored_codes.add(code.key)
        return patiently(self._store, batch, pickled, failure, data, state)

    def outcome(self, batch: Batch, pickled: Parts, failure: str | None = None, attempt: str = "") -> list[Any]:
        return list(Outcome(pickled, failure, self.driver, batch.folder, attempt, _NO_CODE.key))

    def fetch(self, shared: Parts) -> Any:
        """For the call that is being made: a shared value that is not among its arguments, and is not cached."""
        return Loader(self._classes, self._inputs.read).load(shared)

    def _other_versions(self, batch: Batch, own: Code) -> list[str]:
        drivers = self._drivers_code(batch)
        if self._compared[:2] != (own, drivers):
            self._compared = own, drivers, own.other_versions(drivers)
        return self._compared[2]

    def _drivers_code(self, batch: Batch) -> Code:
        if batch.code not in self._drivers_codes:
            packed = patiently(self._board.codes(self.driver).get, batch.code)
            if packed is None:  # The run has ended, so nobody wants the call.
                return Code({})
            self._drivers_codes[batch.code] = Code.unpack(packed)
        return self._drivers_codes[batch.code]

    def _call(self, batch: Batch, call: Parts) -> Made:
        self._inputs = Store(self._board, batch.folder, self.driver)
        read_shared = partial(self._cache.read, self._inputs.read)
        loader = Loader(self._classes, self._inputs.read, read_shared, batch.tracking_ids)
        drivers, began = self._drivers_code(batch), time.time()
        try:
            try:
                self._enter_folders(batch.drivers_folders or self._first_folders)
                with ImportGuard(drivers, self._refused):
                    function, arguments, keywords = loader.load(call)
                    self._imports.look(began)
                    result = ResultPickler(self._classes).pickle(function(*arguments, **keywords))
            finally:
                code = self._imports.look(began)
            loader.require_no_lost_writes()
            return Made(result, None, code)
        except (KeyboardInterrupt, RunCancelled):
            raise
        except BaseException as error:
            return self.fail(error)

    def _enter_folders(self, folders: list[bytes]) -> None:
        if self._is_local and folders and (folders != self._folders or self._folder_was_gone):
            try:
                os.chdir(folders[0])
                self._folder_was_gone = False
            except FileNotFoundError:
                # In any folder but a deleted one, relative paths would lead to the wrong files.
                with tempfile.TemporaryDirectory() as stand_in:
                    os.chdir(stand_in)
                self._folder_was_gone = True
            drivers = [os.fsdecode(each) for each in (*self._folders[1:], *folders[1:])]
            added_by_calls = [each for each in sys.path if each not in drivers and isinstance(each, str)]
            sys.path[:] = [*map(os.fsdecode, folders[1:]), *added_by_calls]
            self._folders = folders

    def _pickle_failure(self, error: BaseException) -> Pickle:
        with suppress(Exception, SystemExit):
            made = ResultPickler(self._classes).pickle(error, without_signatures)
            self._inputs.require_within_quota(made.data)
            Loader(self._classes, lambda digest, _: made.data[digest]).load(made.parts)
            return made
        text = "".join(traceback.format_exception_only(type(error), error)).strip()[:_LONGEST_TRACEBACK]
        stand_in = RuntimeError(f"the call raised an exception that cannot be pickled or is too large: {text}")
        return ResultPickler(self._classes).pickle(stand_in, without_signatures)

    def _store(self, batch: Batch, pickled: Parts, failure: str | None, data: dict[str, memoryview], state: Any) -> Any:
        """Gives the data's room back if it is refused, since other workers may be waiting for just that."""
        attempt = uuid.uuid4().hex[:16] if data else ""
        store, states = Store(self._board, batch.folder, self.driver, attempt), self._board.states(self.driver)
        outcome = self.outcome(batch, pickled, failure, attempt)

        def free_unless_stored() -> None:
            if data and patiently(states.get, batch.key) != outcome:
                store.free(pickled)

        try:
            for digest, part in data.items():
                store.write(digest, part)
            while not persistently(states.compare_and_set, batch.key, state, outcome):
                if not isinstance(state := persistently(states.get, batch.key), int):
                    free_unless_stored()
                    return state
        except Exception:
            free_unless_stored()
            raise
        return outcome
