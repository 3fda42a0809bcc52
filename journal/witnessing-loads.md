# Who pays for knowing the driver's code

## The problem

Workers must run the versions of modules that the driver has. Python keeps no record of the source that it read, so `import muster` put a finder on `sys.meta_path` and patched two methods of `SourceFileLoader`.
A program that only calls a counter had its interpreter's loader changed for a feature that it never uses.

## Options

All were thought through, and only the last was built.

| Option | Verdict |
|---|---|
| Install nothing until `Run` is named | A file that is newer than the interpreter would count as doubtful. In a notebook that is every module that was saved before its import, so most calls would be refused. |
| An audit hook | It slows every audited event of every program, and cannot be removed. |
| The finder gives each of the program's modules a loader of its own class | It is exact for modules that are found by name. But loads by path still need the patch, so there would be two mechanisms, and `type(loader)` would change. |
| Look for the name `Run` in the importing code | It guesses, and a wrong guess changes what is promised without a sign. |
| **Keep the finder, patch when `Run` or `muster.worker` is first imported, and judge the time between by the files** | Chosen. |

## The rule

Until the patch, a module can be run unseen: lazily, once more from its old spec, or by its path. So at that moment `_run/load_witness.py` goes through `sys.modules` once.

| The module | Its version |
|---|---|
| The finder saw it, and its file's digest and time of change are still the same | As noted. The time is needed, since a file can be edited, run again and put back. |
| The finder saw it, and its file has changed | Doubtful, so calls that use it are refused until it is reloaded. |
| It was loaded by its path | As for one that was imported before `muster`: its file counts if that is older than the interpreter. |
| It has put another object in its place, unseen | The file that its name finds stands for it. That counts if the module came before `muster` and the file is older than the interpreter. Otherwise it is doubtful. |

The last row also mends a wrong answer. Such a module that was imported before `muster` was in nobody's list, so an edit to it went unnoticed.

## The cost

Two things that worked are now refused if they happen before `Run` is named: loading a file by its path that the program has just written, and editing an imported module while launched workers keep the old copy.
The error says what to do.

One case is no longer seen: before `Run` is named, a module is loaded by its path and replaces itself with an object, and its name finds no file in the driver, or was imported from another before.
Calling every such object doubtful would refuse a driver that has a stub for a package which only its workers have.

`test_no_edit_is_missed_before_the_program_names_run` has each row.
