# A module that was written and then loaded by its path was refused

**Found by** the tester of the fixes to runs, in the case `v-runs-generated-module-loaded-by-path-is-refused`. It was never released.

**How it showed.** Every call that used the module got `ImportError`, though its file had only ever had one version.

**Cause.** Since 7a71f40af a finder notes versions, and importlib's recipe for loading a file asks no finder. A file that is newer than the process then counts as doubtful.

**Fix.** `SourceFileLoader.create_module`, which that recipe does call, notes the version too. It has returned before the module's code runs, so tracebacks and warnings are unchanged. An audit hook would need no
patch of the library, but would slow every audited event for the life of the process. A bytecode file is no proof, since another process may have written it.

The note has since moved to `get_code`: see [module-versions-missed-the-load.md](module-versions-missed-the-load.md).

**Test.** `test_the_version_of_a_module_that_was_loaded_by_its_path_is_known` fails without it.
