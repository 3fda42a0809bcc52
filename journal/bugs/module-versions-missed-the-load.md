# A module that was run again, or loaded lazily, kept the version that it had when found

**Found by** the tester of clients and connectors, in `w-clients-module-run-again-leaves-workers-old` and `w-clients-edited-module-goes-unnoticed`.

**How it showed.** After an edit and a second `spec.loader.exec_module(module)`, or a lazy module's first use, the driver computed 70 and its worker answered 7 with no error.

**Cause.** The version was noted when a spec was found or its module created, and cached by the spec's identity. Neither is when Python reads the source.

**Fix.** It is noted in `SourceFileLoader.get_code`, when `exec_module` calls that, which replaces the wrapper of `create_module`. Other callers, such as `runpy`, leave the note alone.
`Imports` compares the notes before it uses its cache.

**Tests.** `test_workers_follow_a_module_that_is_run_again_from_its_old_spec` and `test_a_lazy_module_has_the_version_that_it_loaded` fail without it.
