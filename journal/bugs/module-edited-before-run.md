# Workers ran newer code than the driver, after an edit before the run opened

**Found by** the independent test of clients, in the case `module-edited-before-run`.

**How it showed.** A function gave 6 in the driver and 600 as a call, with no error.

**Cause.** The driver hashed each file when it first looked, and took that for what it had imported.

**Fix.** If one of the program's files has changed since the process began, it is compiled, and compared with the bytecode that its import cached and with the module's plain functions and methods.
A module that differs counts as another version than any file's. Refusing by the file's time alone was rejected, since a notebook may write a module and then import it.

**Still open.** Python keeps nothing of a module's top-level code. An edit to a constant is missed if no bytecode was cached, or another process has replaced it. One variant of the test is expected to fail for that reason.

**Tests.** `test_an_edit_before_the_run_opens_is_noticed` in `python/tests/test_run_drivers.py`.
