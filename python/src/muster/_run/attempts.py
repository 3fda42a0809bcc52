"""How a worker turns a call into its outcome."""

from __future__ import annotations

import os
import sys
import time
import traceback
import uuid
from contextlib import suppress
from functools import partial
from typing import Any

from .._run_token import without_signatures
from .board import Board, Call, Outcome, patiently
from .cache import Cache
from .cancelling import RunCancelled
from .code import Imports, current_folders
from .data import Store
from .pickling import Classes, Loader, Parts, Pickle, ResultPickler, digest_of

_LONGEST_TRACEBACK = 20_000


class Attempts:
    """One worker's attempts at one driver's calls."""

    def __init__(self, board: Board, driver: int, is_local: bool) -> None:
        self.driver = driver
        self._board = board
        self._is_local = is_local
        self._first_folders = self._folders = current_folders()
        self._classes = Classes()
        self._cache = Cache()
        self._imports = Imports()
        self._stored_code = ""
        self._inputs = Store(board, None, driver)

    def make(self, call: Call) -> Outcome:
        self._inputs = Store(self._board, call.folder, self.driver)
        loader = Loader(self._classes, self._inputs.read, partial(self._cache.read, self._inputs.read))
        began = time.time()
        try:
            try:
                self._enter_folders(call.drivers_folders or self._first_folders)
                function, arguments, keywords = loader.load(call.pickled)
                self._imports.look(began)
                result = ResultPickler(self._classes).pickle(function(*arguments, **keywords))
            finally:
                self._imports.look(began)
            loader.require_no_lost_writes()
            return self._store(call, result, None)
        except (KeyboardInterrupt, RunCancelled):
            raise
        except BaseException as error:
            return self.fail(call, error)

    def fail(self, call: Call, error: BaseException) -> Outcome:
        text = "".join(traceback.format_exception(type(error), error, error.__traceback__))
        sendable = without_signatures(text.encode(errors="backslashreplace")).decode()[-_LONGEST_TRACEBACK:]
        return self._store(call, self._pickle_failure(error), sendable)

    def fetch(self, shared: Parts) -> Any:
        """For the call that is being made: a shared value that is not among its arguments, and is not cached."""
        return Loader(self._classes, self._inputs.read).load(shared)

    def _enter_folders(self, folders: list[bytes]) -> None:
        if self._is_local and folders and folders != self._folders:
            os.chdir(folders[0])
            sys.path[:] = map(os.fsdecode, folders[1:])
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

    def _store(self, call: Call, made: Pickle, trace: str | None) -> Outcome:
        packed, attempt = self._imports.packed(), uuid.uuid4().hex[:16]
        if (code := digest_of(packed)) != self._stored_code:
            patiently(self._board.codes(self.driver).set, code, packed)
            self._stored_code = code
        store = Store(self._board, call.folder, self.driver, attempt)
        store.require_within_quota(made.data)
        try:
            for digest, data in made.data.items():
                store.write(digest, data)
        except Exception:
            store.free(made.parts)
            raise
        return Outcome(made.parts, trace, self.driver, call.folder, attempt, code)
