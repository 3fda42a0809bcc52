# A worker imported a module with a later environment than its driver had

**Found by** a new independent test of runs, in `workers-import-sees-other-settings`. No release had it.

**How it showed.** `config.STAGE` was read from the environment at import, and the driver changed that variable after it had opened the run. The driver and 0.7.0 gave `prod`, and calls `test`.

**Cause.** The worker took on the driver's changes before it imported anything.

**Fix.** While it loads a call, a module that the driver had imported before it opened the run is imported without those changes.

**What is left.** An `import` statement inside the call's own code sees the call's environment. Nothing tells a worker when such an import ends.

**Cost.** The names of the driver's modules are written to a file, once for each run.

**Test.** `test_run_surroundings.py::test_a_worker_imports_a_module_in_the_environment_that_its_driver_did`.
