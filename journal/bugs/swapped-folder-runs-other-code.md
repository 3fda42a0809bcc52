# Workers ran other code after a folder was swapped before `import muster`

**Found by** the review of what the manual admits (A28), and shown in `suspects/swapped-folder-runs-other-code`.

**How it showed.** The driver's function gave 2, and its worker's gave 1.

**Cause.** A module that was imported before `muster` was trusted if its file was older than the process. Renaming a folder leaves no time on its files.

**Fix.** A rename moves the folder's `ctime` and its parent's `mtime`. If both have moved since the start, and nothing in the folder has changed, the version is doubtful. If something has, that may be the whole reason, as when an overlay copies the folder up,
so the module's functions and literal constants are compared with the file's. Noting loads from `muster.pth` was not chosen: it would slow every Python program on the machine, and misses a client that is on `PYTHONPATH`.

**Not seen.** A swap, then a change in the swapped folder, where the versions differ only in what their top level computes. Python keeps no record of that code.

**Cost.** A few `stat` calls for each such module, once. A folder whose rights change while its parent gains a file is doubted needlessly, and the error says what to do.

**Test.** Five rows of `test_run_drivers.py::test_no_edit_is_missed_before_the_program_names_run`.
