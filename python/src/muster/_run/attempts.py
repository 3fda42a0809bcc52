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
from .._release import RELEASE
from .._run_token import without_signatures
from .board import Board, Call, Outcome, patiently, persistently
from .cache import Cache
from .cancelling import RunCancelled
from .code import Code, Imports, current_folders
from .data import Store
from .pickling import Classes, Loader, Parts, Pickle, ResultPickler
from .versions import ImportGuard, other_release_error, other_version_error, release_of

_LONGEST_TRACEBACK = 20_000


class Answer(NamedTuple):
    """An outcome that is yet to be stored."""

    made: Pickle
    traceback: str | None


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
        self._stored_code = ""
        self._inputs = Store(board, None, driver)

    def is_outdated_for(self, call: Call) -> bool:
        """Whether earlier calls have left it with other versions of modules, which a new worker would be without."""
        if names := self._other_versions(call):
            return self._first_modules.isdisjoint(names)
        return not all(map(self._drivers_code(call).differs_from_file, self._refused.values()))

    def make(self, call: Call) -> Answer:
        """Nothing shows which of the imported modules a call has used, so all of them count."""
        if (drivers := release_of(call.code)) != RELEASE:
            return self.fail(other_release_error(RELEASE, drivers))
        answer = self._call(call)
        if names := self._other_versions(call):
            return self.fail(other_version_error(names[0], self._drivers_code(call)))
        return answer

    def judge(self, outcome: Outcome) -> None:
        """Tells the driver whether an earlier one's outcome was made with the modules that this worker would use."""
        codes, key = self._board.codes(self.driver), outcome.verdict_key(self.driver)
        is_wanted = outcome.driver < self.driver and patiently(codes.get, key) is None
        if is_wanted and (packed := patiently(codes.get, outcome.code)):
            patiently(codes.put_if_absent, key, Code.unpack(packed).is_on_workers_disk())

    def fail(self, error: BaseException) -> Answer:
        text = "".join(traceback.format_exception(type(error), error, error.__traceback__))
        sendable = without_secrets(text)[-_LONGEST_TRACEBACK:].encode(errors="backslashreplace").decode()
        return Answer(self._pickle_failure(error), sendable)

    def store(self, call: Call, answer: Answer, state: int) -> None:
        """Makes the answer the call's outcome, unless that has one already or is no longer wanted."""
        try:
            self._inputs.require_within_quota(answer.made.data)
            patiently(self._store, call, answer, state)
        except Exception as error:
            if not answer.made.data:
                raise
            patiently(self._store, call, self.fail(error), state)

    def fetch(self, shared: Parts) -> Any:
        """For the call that is being made: a shared value that is not among its arguments, and is not cached."""
        return Loader(self._classes, self._inputs.read).load(shared)

    def _other_versions(self, call: Call) -> list[str]:
        return self._imports.look().other_versions(self._drivers_code(call))

    def _drivers_code(self, call: Call) -> Code:
        if call.code not in self._drivers_codes:
            packed = patiently(self._board.codes(self.driver).get, call.code)
            if packed is None:  # The run has ended, so nobody wants the call.
                return Code({})
            self._drivers_codes[call.code] = Code.unpack(packed)
        return self._drivers_codes[call.code]

    def _call(self, call: Call) -> Answer:
        self._inputs = Store(self._board, call.folder, self.driver)
        read_shared = partial(self._cache.read, self._inputs.read)
        loader = Loader(self._classes, self._inputs.read, read_shared, call.tracking_ids)
        drivers, began = self._drivers_code(call), time.time()
        try:
            try:
                self._enter_folders(call.drivers_folders or self._first_folders)
                with ImportGuard(drivers, self._refused):
                    _, function, arguments, keywords = loader.load(call.pickled)
                    self._imports.look(began)
                    result = ResultPickler(self._classes).pickle(function(*arguments, **keywords))
            finally:
                self._imports.look(began)
            loader.require_no_lost_writes()
            return Answer(result, None)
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

    def _store(self, call: Call, answer: Answer, state: Any) -> None:
        """Gives the answer's room back if it is refused, since other workers may be waiting for just that."""
        code, attempt = self._imports.look(), uuid.uuid4().hex[:16]
        if code.key != self._stored_code:
            persistently(self._board.codes(self.driver).set, code.key, code.packed)
            self._stored_code = code.key
        store, states = Store(self._board, call.folder, self.driver, attempt), self._board.states(self.driver)
        outcome = list(Outcome(answer.made.parts, answer.traceback, self.driver, call.folder, attempt, code.key))

        def free_unless_stored() -> None:
            if answer.made.data and patiently(states.get, call.key) != outcome:
                store.free(answer.made.parts)

        try:
            for digest, data in answer.made.data.items():
                store.write(digest, data)
            while isinstance(state, int):
                if persistently(states.compare_and_set, call.key, state, outcome):
                    return
                state = persistently(states.get, call.key)
        except Exception:
            free_unless_stored()
            raise
        free_unless_stored()
