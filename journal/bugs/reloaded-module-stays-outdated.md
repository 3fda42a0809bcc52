# A reloaded module stayed outdated if the edit removed an alias

**Found by** the independent test of runs, in the case `reloaded-module-stays-outdated`. It came with the fix for [edits before a run](module-edited-before-run.md), and was never released.

**How it showed.** An edit changed a function and renamed its alias. Calls failed with `ImportError` however often the driver reloaded the module.

**Cause.** Reloading leaves the old function under the old alias, and it was compared with the file's new function.

**Fix.** At first, only functions and classes that were bound under their own names were compared. Now none is, since [the reload itself is witnessed](module-edited-before-run.md).

**Tests.** `test_aliases_that_a_reload_leaves_behind_do_not_make_a_module_outdated` in `python/tests/test_run_drivers.py`.
