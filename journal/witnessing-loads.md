# Who pays for knowing the driver's code

## The problem

Workers must run the versions of modules that the driver has. Python keeps no record of the source that it read, so `import muster` puts a finder on `sys.meta_path` and patches two methods of `SourceFileLoader`.
A program that only calls a counter has its interpreter's loader changed for a feature that it never uses. The aim was that only a program that uses `Run` should pay.

The price in time is small. These are µs of CPU to import one of the program's own small modules from its bytecode, in five alternate runs of 1,000 on a busy machine:

| Nothing | The finder | The finder and the patch |
|---|---|---|
| 43-60 | 57-70 | 76-96 |

## Options

| Option | Verdict |
|---|---|
| Install nothing until `Run` is named | Not built. A file that is newer than the interpreter would count as doubtful. In a notebook that is every module that was saved before its import. |
| An audit hook | Not built. It slows every audited event of every program, and cannot be removed. |
| The finder gives each of the program's modules a loader of its own class | Not built. It is exact for modules that are found by name, but sees no load by path. |
| Look for the name `Run` in the importing code | Not built. A wrong guess would change what is promised without a sign. |
| Keep the finder, patch when `Run` is first named, and judge the time between by the files | Built in 14ab1679, and taken back. |
| **Patch at `import muster`** | Kept. |

## Why the late patch failed

Until the patch, a module can be run unseen: lazily, once more from its old spec, or by its path. The trial went through `sys.modules` when `Run` was first named. A module kept the finder's note if its file's digest and time of change were the same,
and one that no finder had seen counted if its file was older than the interpreter. All the existing tests passed. An independent test of 37 programs, with the earlier build as its control, found that it was wrong in both directions.

| Before `Run` is named | With the early patch | With the late one |
|---|---|---|
| A module is loaded by its path, and a deployment then turns a link, or renames a folder, to older files | Refused | **The other release's answer** |
| An imported module's file is touched, linked, given other rights or saved with the same text | Works | Refused |

Reading found two more. A file that the program wrote and then loaded by its path was refused. And a module that was loaded by its path and replaced itself with an object went unseen, if its name found no file in the driver.

Each wrong answer can be made a refusal, by doubting every load by path and every object without a spec. That would refuse plug-ins and stubs that work today. Each refusal can be lifted, by trusting the digest alone, which misses a file that was edited, run again and put back.
No rule avoids both, since the evidence is gone by then. So the patch stays where it was.

## What was kept

The trial showed two wrong answers of the old code, both for a module that was imported before `muster`. `test_no_edit_is_missed_before_the_program_names_run` has both.

- If it had put another object in its place, it was in nobody's list. The file that its name finds now stands for it.
- If a link above it had been turned to older files, those passed for what had been imported. The links' own times now count too.

A loader that runs another file into an imported module gave a wrong answer too, so the digest is now that of the loader's file.

A folder above such a module that is renamed after `import muster` is seen too, since that import notes the digests of the program's earlier modules. For one that is renamed before it, see [the bug](bugs/swapped-folder-runs-other-code.md).
