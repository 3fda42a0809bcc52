# Workers ran newer code than the driver, after an edit before the run opened

**Found by** the independent test of clients, in the case `module-edited-before-run`.

**How it showed.** A function gave 6 in the driver and 600 as a call, with no error.

**Cause.** The driver hashed each file when it first looked, and took that for what it had imported.

**First fix.** A changed file was compiled, and compared with the cached bytecode and with the module's plain functions. Python keeps nothing of a module's top-level code,
so that missed an edited constant if no bytecode was cached, or if another process had replaced it. It has been deleted.

**Fix.** `import muster` puts a finder first on `sys.meta_path`. It chooses nothing, but notes the digest of each of the program's files as that is imported or reloaded, in drivers and workers alike.
A module that it did not see is trusted only if its file has not changed since the interpreter started. Otherwise it equals no other process's version, and a call that uses it gets an `ImportError` that says to reload it.

The start of the process is too early for `sh -c 'git pull && python driver.py'`, where the shell becomes the interpreter and a restart would not help. The system keeps no time of an `exec`,
so the wheel has a line in `muster.pth` that notes when Python starts. Without that, the time is the start of the process, or on Linux of the one from which it was forked.
An audit hook would see the very code that runs, but slows every audited call of every program, and cannot be removed.

**Cost.** Each of the program's modules is read twice, and a search for a missing module is made twice. A file that was written or touched after Python started, and imported before `muster` or past the finder, needs a reload though it may be sound.
The finder reads a file just before Python does. If it is saved in between, a driver's calls fail, and a worker takes it for the earlier version.

**Tests.** In `python/tests/test_run_drivers.py`: `test_an_edit_before_the_run_opens_is_noticed`, `test_an_edit_is_noticed_in_a_module_that_was_imported_before_muster`
and `test_a_module_that_its_process_wrote_before_python_started_is_trusted`.
