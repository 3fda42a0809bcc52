"""How a worker turns a call into its outcome."""

from __future__ import annotations

import os
import pickle
import sys
import time
import traceback
import uuid
from contextlib import suppress
from functools import partial
from importlib.machinery import ModuleSpec
from typing import Any, Callable, NamedTuple

from .._engine import settings as client_settings
from .._errors import DidNotHappenError, MusterError, Status, without_secrets
from .._record.printed import Printed
from .._run_token import without_signatures
from .board import Board, patiently, persistently
from .cache import Cache
from .code import Code, Imports
from .data import Store
from .inert import is_marked
from .limits import Asker
from .messages import Order, Outcome, Setting, pack
from .pickling import Classes, Loader, Parts, Pickle, ResultPickler
from .storage import trust
from .surroundings import Surroundings
from .versions import ImportGuard, other_version_error

_LONGEST_TRACEBACK = 20_000
#: Its key names only the release.
_NO_CODE = Code({})

#: Calls a function with its arguments and keywords.
Runner = Callable[[Callable[..., Any], tuple[Any, ...], dict[str, Any]], Any]


def own_name() -> str:
    return f"{os.uname().nodename}:{os.getpid()}"


class Interruption(BaseException):
    """Like KeyboardInterrupt, it passes a function's own handlers of errors."""


class Made(NamedTuple):
    outcome: Outcome
    #: Its large parts, which are yet to be stored.
    data: dict[str, memoryview]

    def packed(self) -> bytes:
        return pack(self.outcome)


class Attempts:
    """One worker's attempts at one driver's calls."""

    def __init__(self, board: Board, driver: int, surroundings: Surroundings, earlier: Attempts | None = None) -> None:
        self.driver = driver
        #: For the client of the call that is being made: the run's `vectors` and `reuse`.
        self.vectors, self.reuse = "auto", False
        self._board = board
        self._surroundings = surroundings
        self._classes = Classes()
        self.cache = Cache()
        self._printed = Printed()
        self._imports = Imports(with_installed=True)
        self._first_modules: set[str] = earlier._first_modules if earlier else set(sys.modules)
        #: The modules that it has refused to import. That may have left the packages that wanted them half imported.
        self._refused: dict[str, ModuleSpec] = earlier._refused if earlier else {}
        self._settings: dict[str, tuple[Setting, Code]] = {}
        self._verdicts: dict[str, bool] = {}
        self._stored_codes: set[str] = set()
        #: A worker's code and a driver's, and the modules of which they have other versions.
        self._compared: tuple[Code | None, Code | None, list[str]] = None, None, []
        self._inputs = Store(board, None, driver)

    def setting_of(self, order: Order) -> Setting:
        if order.setting not in self._settings:
            packed = patiently(self._board.codes(self.driver).get, order.setting)
            if packed is None:
                raise DidNotHappenError(Status.ABORTED, "the run has ended")
            setting = Setting(*pickle.loads(packed))
            self._settings[order.setting] = setting, Code.unpack(setting.code)
        return self._settings[order.setting][0]

    def is_outdated_for(self, order: Order) -> bool:
        """Whether earlier calls have left it with other versions of modules, which a new worker would be without."""
        drivers = self._settings[order.setting][1]
        if names := self._other_versions(drivers, self._imports.look()):
            return self._first_modules.isdisjoint(names)
        return not all(map(drivers.differs_from_file, self._refused.values()))

    def make(self, order: Order, run: Runner) -> Made:
        """Nothing shows which of the imported modules a call has used, so all of them count."""
        setting, drivers = self._settings[order.setting]
        trust(setting.storage)
        self._inputs = Store(self._board, setting.storage, self.driver)
        try:
            with self._printed:
                self._surroundings.enter(setting)
                if order.question and self._has_code(order.question):
                    return Made(Outcome(_NO_CODE.key, []), {})
                result, code = self._call(order, setting, drivers, run)
            self._inputs.require_fitting(result.data)
        except (KeyboardInterrupt, Interruption):
            raise
        except BaseException as error:
            result, code, failure = None, self._imports.look(), self.fail(error)
        if names := self._other_versions(drivers, code):
            return self.fail(other_version_error(names[0], drivers))
        if result is None:
            return failure
        if code.key not in self._stored_codes:
            self._store_code(code)
        digest = setting.digest_of_call(order.pickled, order.decimals)
        arguments = None if order.is_pure else self._surroundings.arguments_read()
        return Made(Outcome(code.key, result.parts, None, digest, order.is_pure, arguments=arguments), result.data)

    def fail(self, error: BaseException) -> Made:
        text = "".join(traceback.format_exception(type(error), error, error.__traceback__))
        sendable = without_secrets(text)[-_LONGEST_TRACEBACK:].encode(errors="backslashreplace").decode()
        failure = self._pickle_failure(error)
        outcome = Outcome(_NO_CODE.key, failure.parts, sendable, worker=own_name(), printed=self._printed.last_lines())
        return Made(outcome, failure.data)

    @staticmethod
    def refuse_release() -> Made:
        """A driver of another release reads no further than the key."""
        return Made(Outcome(_NO_CODE.key, []), {})

    def store(self, made: Made, report: Callable[[bytes], bool]) -> None:
        """Writes an outcome's large data and reports it. `report` says whether it was the call's first."""
        asker = Asker(self._board, sum(map(len, made.data.values())))

        def attempt() -> None:
            nonlocal made
            try:
                self._store(made, report)
            except MusterError as error:
                if (
                    error.status is Status.FULL
                    and made.data
                    and not self._inputs.folder
                    and (final := asker.after_refusal())
                ):
                    made = self.fail(final)
                raise

        try:
            patiently(attempt)
        except Exception as error:
            if getattr(error, "status", None) is Status.ABORTED:
                raise
            patiently(self._store, self.fail(error), report)

    def fetch(self, shared: Parts) -> Any:
        """For the call that is being made: a shared value that is not among its arguments, and is not cached."""
        return Loader(self._classes, self._inputs.read).load(shared)

    def _store_code(self, code: Code) -> None:
        """Most workers have the same, and thousands of copies would all pass through one group's log."""
        codes = self._board.codes(self.driver)
        if patiently(codes.keys, code.key[:-1], 1) != [code.key]:
            self._board.asking_for_room(codes.set, code.key, code.packed)
        self._stored_codes.add(code.key)

    def _has_code(self, key: str) -> bool:
        """Whether an earlier worker's code is what this worker would use."""
        if key not in self._verdicts:
            packed = patiently(self._board.codes(self.driver).get, key)
            self._verdicts[key] = packed is not None and Code.unpack(packed).is_on_workers_disk()
        return self._verdicts[key]

    def _other_versions(self, drivers: Code, own: Code) -> list[str]:
        if self._compared[:2] != (own, drivers):
            self._compared = own, drivers, own.other_versions(drivers)
        return self._compared[2]

    def _call(self, order: Order, setting: Setting, drivers: Code, run: Runner) -> tuple[Pickle, Code]:
        client_settings.expects_numpy, inline_bytes = setting.has_numpy, setting.inline_bytes
        self.cache.begin_call()
        read_shared = partial(self.cache.read, self._inputs.read)
        loader, began = Loader(self._classes, self._inputs.read, read_shared, order.tracking_ids), time.time()
        try:
            with ImportGuard(drivers, self._refused):
                function, arguments, keywords = self._surroundings.load(loader, order.pickled)
                self._surroundings.use_decimals(order.decimals)
                self.vectors, self.reuse = "auto" if is_marked(function) else setting.vectors, setting.reuse
                self._imports.look(began)
                with self._surroundings.drawing_from(loader.streams):
                    value = run(function, arguments, keywords)
                result = ResultPickler(self._classes).pickle(value, bytes, inline_bytes)
        finally:
            code = self._imports.look(began)
        loader.require_no_lost_writes()
        return result, code

    def _pickle_failure(self, error: BaseException) -> Pickle:
        with suppress(Exception, SystemExit):
            made = ResultPickler(self._classes).pickle(error, without_signatures)
            self._inputs.require_fitting(made.data)
            Loader(self._classes, lambda digest, _: made.data[digest]).load(made.parts)
            return made
        text = "".join(traceback.format_exception_only(type(error), error)).strip()[:_LONGEST_TRACEBACK]
        stand_in = RuntimeError(f"the call raised an exception that cannot be pickled or is too large: {text}")
        return ResultPickler(self._classes).pickle(stand_in, without_signatures)

    def _store(self, made: Made, report: Callable[[bytes], bool]) -> None:
        """Gives the data's room back if it is refused, since other workers may be waiting for just that."""
        attempt = uuid.uuid4().hex[:16] if made.data else ""
        outcome = made.outcome._replace(storage=self._inputs.folder, attempt=attempt)
        store, tries = Store(self._board, outcome.storage, self.driver, attempt), 0

        def counted() -> bool:
            nonlocal tries
            tries += 1
            return report(pack(outcome))

        is_first = False
        try:
            for digest, part in made.data.items():
                store.write(digest, part)
            is_first = persistently(counted)
        except Exception as error:
            if tries:
                self._board.count_if_refusal(error)
            raise
        finally:
            if not is_first and tries <= 1 and not isinstance(sys.exc_info()[1], (KeyboardInterrupt, Interruption)):
                store.free(outcome.pickled)  # After an unknown outcome it stays until the run ends.
