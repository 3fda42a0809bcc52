# Carrying a driver's assignments broke programs that 0.7.0 got right

**Found by** a new independent test of runs, in `flag-travels-without-its-table`, `import-in-call-undoes-its-settings`, `assignment-is-missed-when-id-recurs` and `plain-settings-stay-behind`. No release had it.

**How it showed.** Calls answered from an empty table whose "loaded" flag had come from the driver. An import inside a call undid what the call had set. Other assignments travelled only sometimes.

**Cause.** The fix for [calls that missed their driver's settings](calls-miss-drivers-settings.md) guessed from bytecode which variables were settings.

**Fix.** It is undone. [What a call sees](../what-a-call-sees.md) says why.

**Cost.** A driver's assignment to a module does not reach its calls, as in 0.7.0.

**Test.** In `test_run_surroundings.py`: `test_a_worker_loads_for_itself_what_its_driver_has_loaded_lazily` and the two tests of an import in a call.
