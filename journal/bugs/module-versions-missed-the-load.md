# A module that was run again, or loaded lazily, kept the version that it had when found

**Found by** the tester of clients and connectors, in `w-clients-module-run-again-leaves-workers-old` and `w-clients-edited-module-goes-unnoticed`.

**How it showed.** After an edit and a second `spec.loader.exec_module(module)`, or a lazy module's first use, the driver computed 70 and its worker answered 7 with no error.

**Cause.** The version was noted when a spec was found or its module created, and cached by the spec's identity. Neither is when Python reads the source.

**Fix.** It is noted in `SourceFileLoader.get_code`, when `exec_module` calls that, which is when the source is read. Other callers, such as `runpy`, leave the note alone.
`Imports` compares the notes before it uses its cache.

**Tests.** `test_workers_follow_a_module_that_is_run_again_from_its_old_spec` and `test_a_lazy_module_has_the_version_that_it_loaded` fail without it.

## What the first fix broke

The tester of that fix found three regressions and one more case, none of them released. Each has a test in `test_run_drivers.py` that failed before its repair.

| Case | Cause | Repair |
|---|---|---|
| `x-runs-private-copy-changes-modules-version` | A copy made from an imported module's spec overwrote the spec's one note, so a worker with the edited file passed. | A spec has a note for each module that was run from it. |
| `x-runs-plugin-under-a-borrowed-name-is-refused` | The guard judged a file that was loaded by its path by its name alone. | It stops such a load only if the path is the driver's too. Any other is still compared after the call, so on a machine with other paths the call is made before it fails. |
| `x-runs-loader-with-own-get-code-is-not-noted` | Such a loader never reached the wrapper, which also misnamed a parameter and lengthened tracebacks. | `create_module` notes a first version again, and `get_code` is a descriptor that gives Python's own method. |
| `x-runs-self-replacing-module-by-path-goes-unnoticed` | Only the finder recorded specs by name. | A load does so too. |

That tester also saw, by reading, that the blocks of [compressed streams](many-compressed-streams-take-quadratic-time.md) would need an HTTP server that serves ranges. The file is read whole again, which has no test.

The tester of those repairs found two more. A private copy of a module that was imported before `muster` gave it the edited version (`y-last-private-copy-of-early-module`). `create_module` now notes nothing for a copy, which `test_nor_does_a_private_copy_hide_that_edit` checks. A borrowed name replaces the spec of a module that replaced itself (`y-last-borrowed-name-replaces-witness`). That is a refusal where there was a wrong answer, and stays open with an expected failure.
