"""Gives a worker's calls the folder, path, command line and variables that their driver had."""

from __future__ import annotations

import os
import pickle
import sys
import tempfile
import threading
from collections.abc import Iterator, Mapping
from importlib.machinery import ModuleSpec
from typing import Any, Optional

from .._import_witness import import_check
from .code import current_folders
from .decimals import use_context
from .generators import Place, Streams
from .messages import Setting, digest_of_arguments
from .pickling import Loader, Parts

#: By name, a variable's value, or None for one that is not set.
Variables = dict[str, Optional[str]]


class VariablesFile:
    """The driver's command line and changes to its environment, which may be secrets, for its local workers.

    It begins with the names of the modules that the driver had imported when it opened the run.
    """

    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        self._first = dict(os.environ)
        self._length_of_names = self._file.write(pickle.dumps(set(sys.modules.copy())))
        self._latest: tuple[object, tuple[int, int]] = None, (0, 0)
        self._lock = threading.Lock()

    def fileno(self) -> int:
        return self._file.fileno()

    def look(self) -> tuple[int, int]:
        """The length and the start of the present changes in the file."""
        if self._latest[0] != (_encoded_variables(), sys.argv):
            with self._lock:
                encoded, now, command_line = dict(_encoded_variables()), dict(os.environ), [*sys.argv]
                changed = {name: now.get(name) for name, _ in now.items() ^ self._first.items()}
                packed = pickle.dumps((changed, command_line, self._length_of_names))
                start = self._file.seek(0, os.SEEK_END)
                self._file.write(packed)
                self._file.flush()
                self._latest = (encoded, command_line), (len(packed), start)
        return self._latest[1]

    def close(self) -> None:
        self._file.close()


def _encoded_variables() -> dict[bytes, bytes]:
    """Decoding them would take longer than an empty call."""
    return os.environ._data  # type: ignore[attr-defined, no-any-return]


class _CommandLine(list[str]):
    """Notes whether anything has looked past the program's name, since results may then depend on the rest."""

    was_read = False

    def __getitem__(self, index: Any) -> Any:
        self.was_read |= index != 0
        return super().__getitem__(index)

    def __iter__(self) -> Iterator[str]:
        self.was_read = True
        return super().__iter__()

    def __len__(self) -> int:
        self.was_read = True
        return super().__len__()

    def __contains__(self, argument: object) -> bool:
        self.was_read = True
        return super().__contains__(argument)

    def __reduce__(self) -> tuple[Any, ...]:
        return list, ([*self],)

    def copy(self) -> list[str]:
        return [*self]


class Surroundings:
    """One worker's. Its event's `follows` names what the worker shares with its driver: `folder`, `path` or both."""

    def __init__(self, event: Mapping[str, Any]) -> None:
        self._variables_file = int(event.get("variables_file", -1))
        #: Workers on other threads share their process with a program of the user's.
        self._owns_process = threading.current_thread() is threading.main_thread()
        # A launcher on the driver's machine passes on whichever folder the driver is in just then.
        has_inherited = self._owns_process and event.get("drivers_folder") == name_of_present_folder()
        self._follows = event.get("follows", "folder" * has_inherited).split()
        self._setting: Setting | None = None
        self._path = current_folders()[1:]
        #: The device and the inode of the folder that it entered last, unless that was gone.
        self._entered: tuple[int, int] | None = None
        self._own_variables: Variables = {}
        self._own_command_line = sys.argv
        self._command_line = _CommandLine()
        self._decimals = b""
        self._changed: Variables = {}
        self._early_modules: set[str] = set()
        self._arguments = ""

    def enter(self, setting: Setting) -> None:
        """An earlier call may have moved to another folder."""
        earlier, self._setting = self._setting, setting
        if "folder" in self._follows and (setting is not earlier or self._entered != _present_folder()):
            self._enter_folder(setting.folders[0])
        if setting is earlier or not self._owns_process:
            return
        if "path" in self._follows:
            self._use_path(setting.folders[1:])
        self._changed, command_line = {}, setting.command_line or self._own_command_line[:1]
        if self._variables_file >= 0:
            self._changed, command_line, length = pickle.loads(os.pread(self._variables_file, *setting.variables))
            self._early_modules = self._early_modules or pickle.loads(os.pread(self._variables_file, length, 0))
        self._set_variables({**setting.client_variables, **self._changed})
        list.__setitem__(self._command_line, slice(None), command_line)
        sys.argv, self._arguments = self._command_line, digest_of_arguments(command_line)

    def load(self, loader: Loader, pickled: Parts) -> Any:
        """A module that the driver imported before it opened the run must not see later changes to the environment."""
        if not self._changed or self._setting is None:
            return loader.load(pickled)
        check, first, is_early = import_check.get(), self._setting.client_variables, False

        def use_variables(early: bool) -> None:
            nonlocal is_early
            if early != is_early:
                is_early = early
                self._set_variables({**first, **({} if early else self._changed)})

        def before_import(spec: ModuleSpec, by_path: bool) -> None:
            use_variables(spec.name in self._early_modules)
            check(spec, by_path)

        outer = import_check.set(before_import)
        try:
            return loader.load(pickled)
        finally:
            import_check.reset(outer)
            use_variables(False)

    def drawing_from(self, streams: dict[Place, object]) -> Streams:
        return Streams(streams if self._owns_process else {})

    def follows(self) -> str:
        return " ".join(self._follows)

    def use_decimals(self, packed: bytes) -> None:
        """An earlier call or an import may have changed the context."""
        if self._owns_process and (packed or self._decimals):
            use_context(packed)
            self._decimals = packed

    def leave(self) -> None:
        self.use_decimals(b"")
        if self._owns_process:
            self._set_variables({})
            sys.argv = self._own_command_line

    def arguments_read(self) -> str | None:
        """Their digest. A module may keep what it has read, so this holds for all later calls."""
        return self._arguments if self._command_line.was_read else None

    def _enter_folder(self, folder: bytes) -> None:
        try:
            if current_folders()[0] != folder or not folder:  # One may be in a folder without the right to enter it.
                os.chdir(folder)
            self._entered = _present_folder()
        except OSError:
            # In any folder but a deleted one, relative paths would lead to the wrong files.
            with tempfile.TemporaryDirectory() as stand_in:
                os.chdir(stand_in)
            self._entered = None

    def _use_path(self, path: list[bytes]) -> None:
        drivers = [os.fsdecode(each) for each in (*self._path, *path)]
        added_by_calls = [each for each in sys.path if each not in drivers and isinstance(each, str)]
        sys.path[:], self._path = [*map(os.fsdecode, path), *added_by_calls], path

    def _set_variables(self, variables: Variables) -> None:
        own = {**{name: os.environ.get(name) for name in variables}, **self._own_variables}
        for name, value in {**own, **variables}.items():
            os.environ.pop(name, None) if value is None else os.environ.update({name: value})
        self._own_variables = {name: own[name] for name in variables}


def name_of_present_folder() -> str:
    return "{}:{}:{}".format(os.uname().nodename, *_present_folder())


def _present_folder() -> tuple[int, int]:
    try:
        found = os.stat(".")
    except OSError:
        return 0, 0
    return found.st_dev, found.st_ino
